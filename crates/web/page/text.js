// Builds DOM elements and formats numbers. Names come from sites and analysts, so no text is ever
// parsed as HTML.

export const byId = (id) => document.getElementById(id);

export function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children.flat().filter((child) => child || child === 0));
  return made;
}

export const fill = (id, ...children) => patch(byId(id), element("div", {}, ...children));

/** Replaces only the nodes that have changed, so that a refresh preserves clicks, focus and selection. */
function patch(parent, freshParent) {
  const [olds, freshes] = [[...parent.childNodes], [...freshParent.childNodes]];
  olds.slice(freshes.length).forEach((old) => old.remove());
  freshes.forEach((fresh, index) => {
    const old = olds[index];
    if (!old) parent.append(fresh);
    else if (old.isEqualNode(fresh)) return;
    else if (!fresh.onclick && old.cloneNode().isEqualNode(fresh.cloneNode())) patch(old, fresh);
    else old.replaceWith(fresh);
  });
}

/** Builds a table. Each of `columns` is [heading, item => cell, className]. */
export function table(columns, items, rowProperties = () => ({})) {
  const cells = (tag, content) =>
    columns.map((column) => element(tag, { className: column[2] ?? "" }, content(column)));
  const row = (item) => element("tr", rowProperties(item), cells("td", ([, cell]) => cell(item)));
  return element("table", {}, element("tr", {}, cells("th", ([heading]) => heading)), items.map(row));
}

export const badge = (text, kind = text) => element("span", { className: `badge ${kind}` }, text);

/** For each value of a scan's `rows` that its state does not show, the style of its badge. */
const ROW_MARKS = { doubted: "bad", retired: "warn" };

export const stateText = ({ state, rows, was_reduced: wasReduced, unconfirmed }) =>
  [state, rows in ROW_MARKS && rows, wasReduced && "reduced", unconfirmed && "unconfirmed"].filter(Boolean).join(", ");
export const stateBadge = (scan) => badge(stateText(scan), ROW_MARKS[scan.rows] ?? (scan.rows === "reduced" ? "warn" : scan.state));

/** Returns a variant's status in a scan. Only a scan that is getting more rows has pending ones. */
export function rowStatus({ status, set_aside: setAside }, { id, state }) {
  if (setAside) return `${status}, without the dosages of ${setAside.join(", ")}`;
  if (status === "UNASKED") return "Not part of this scan";
  if (status !== "PENDING" || ["running", "queued"].includes(state)) return status;
  return state === "cancelled" ? `Not run; cofit scan resume ${id} continues the scan` : "Not run";
}

export const count = (number) => Math.round(number).toLocaleString("en");
export const real = (number) => number?.toPrecision(3).replace("-", "−") ?? "NA";

export function duration(seconds) {
  const minutes = Math.round(seconds / 60);
  if (seconds < 90) return `${seconds} s`;
  return minutes < 90 ? `${minutes} min` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

export function bytes(number) {
  const power = Math.max(0, Math.min(4, Math.floor(Math.log10(number) / 3)));
  const scaled = number / 1000 ** power;
  return `${scaled.toFixed(power && scaled < 10 ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

/** Formats a p-value from its -log10, which stays correct where p itself would underflow. */
export function pValue(log10p) {
  if (log10p == null) return "NA";
  if (log10p < 3) return (10 ** -log10p).toPrecision(2);
  let exponent = Math.ceil(log10p);
  let digits = (10 ** (exponent - log10p)).toFixed(1);
  if (digits === "10.0") [digits, exponent] = ["1.0", exponent - 1];
  return [`${digits}×10`, element("sup", {}, `−${exponent}`)];
}
