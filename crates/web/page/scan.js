// Shows the selected scan: its progress, plot, search box and downloads.

import * as api from "./api.js";
import { bottleneck, isOpen } from "./consortium.js";
import { showGenes, whyNoGenes } from "./genes.js";
import { acrossLink, fragment, fragmentOf, geneLinks, placeOf, studyLink, variantName, whyNotFound } from "./links.js";
import { Plot } from "./plot.js";
import { hideSignals, showSignals } from "./signals.js";
import { showTerms } from "./terms.js";
import { byId, count, duration, element, fill, pValue, real, rowStatus, stateBadge, table } from "./text.js";

const CAVEATS = { FewerSites: "Run on fewer sites", Refused: "Refused", Pending: "Not in yet" };
/** Whether the page can read the rows of a scan, for each kind of rows. */
const HAS_ROWS = { dry_run: false, fit: false, never_ran: false, retired: false, growing: true, stopped: true, reduced: true, whole: true };
/** How much to show on either side of a variant, in bases. */
const FLANK_BASES = 500_000;

/** The displayed scan: its `id` and `status`, its `results` once they have begun to load, the `chosen` row and the `focus` whose signals are shown. */
let shown = {};

const plot = new Plot(byId("plot"), {
  points: (view) => api.points(shown.id, view),
  onMove: (place) => {
    fill("place", place);
    showGenes(plot, shown.why_no_genes);
  },
  onHover: showTip,
  onPick: pickNumber,
});

export function hideScan() {
  shown = {};
  plot.clear();
  document.title = "cofit";
  byId("scan").hidden = byId("leads").hidden = true;
}

/** Shows a scan, and zooms in on the address's query when that is new. `stepStates` changes whenever its signals can. */
export async function showScan(status, stepStates) {
  const hasRows = HAS_ROWS[status.rows_despite_checks] && status.published + status.refused > 0;
  if (status.id !== shown.id || (shown.results && !hasRows)) {
    shown = { id: status.id, at: null };
    plot.clear();
    hideSignals();
    ["chosen", "miss", "loci", "legend", "genes"].forEach((id) => fill(id));
  }
  const scan = Object.assign(shown, { status, hasRows });
  showStatus(status);
  showTerms(status);
  if (!hasRows) return;
  Object.assign(scan, await api.scan(scan.id));
  if (scan !== shown) return;
  showStatus(status);
  if (scan.hasFailure) showMiss();
  if (scan.results) showResults(status, scan.results);
  if (stepStates !== scan.stepStates) {
    scan.stepStates = stepStates;
    focusOn(scan.focus);
  }
  const at = fragment().get("at");
  if (scan.results && at !== scan.at) {
    scan.at = at;
    byId("query").value = at ?? "";
    if (at) await find(at);
  }
  const { chosen } = scan;
  if (["PENDING", "REFUSED"].includes(chosen?.status)) {
    await lookUp(chosen.number, (row) => scan.chosen === chosen && choose(row));
  }
}

function showStatus(status) {
  const { results, hasRows, trouble: staleReason } = shown;
  document.title = `${status.name ?? status.phenotype} · cofit`;
  byId("scan").hidden = false;
  byId("explorer").hidden = !hasRows;
  byId("downloads").hidden = !hasRows || status.rows === "doubted";
  byId("leads").hidden = !results;
  fill("phenotype", status.phenotype);
  fill("name", status.name !== status.phenotype && status.name);
  fill("state", stateBadge(status));
  fill("model", describe(status));
  Object.assign(byId("progress"), { max: status.variants || 1, value: status.published });
  const figure = ([name, value]) => element("div", {}, element("dt", {}, name), element("dd", {}, value));
  fill("figures", figures(status, results).filter(Boolean).map(figure));
  const approvals = status.approvals.map((approval) => `Approved by ${approval}`);
  const staleness = staleReason && `The plot is not up to date: ${staleReason}`;
  const retirement =
    status.rows_despite_checks === "retired" &&
    `The scan's rows are retired to archives, so they cannot be shown. An approver brings them back with cofit ledger recall ${status.id}.`;
  const others = status.notices.filter((notice) => !status.why_doubted?.includes(notice));
  const notices = [status.why_doubted, retirement, status.reason, results?.scope, staleness, ...approvals, ...joinedBySite(others)];
  fill("notices", notices.filter(Boolean).map((notice) => element("p", {}, notice)));

  // A running scan is always a little ahead of its plot.
  const share = (results?.loaded ?? 0) / status.published;
  byId("loading").hidden = Boolean(results) && !(share < (isOpen(status) ? 0.7 : 1));
  fill("loading", `Checking the sites' signatures: ${Math.floor(100 * (share || 0))}%`);
}

/** Makes one notice of those that differ only in their site. */
function joinedBySite(notices) {
  const parts = notices.map((notice) => notice.match(/^site (\S+?)(: .*| has no column .*)$/s)?.slice(1) ?? [null, notice]);
  return [...Map.groupBy(parts, ([, text]) => text)].map(([text, same]) => {
    const sites = same.map(([site]) => site).filter(Boolean);
    if (sites.length < 2) return sites.length ? `site ${sites[0]}${text}` : text;
    return `each of the sites ${sites.join(", ")}${text}`;
  });
}

function describe({ model, study, id, analyst }) {
  const parts = model.replaceAll(",", ", ").replaceAll("; ", " · ");
  return [parts, ...(study ? [" · study ", studyLink(study)] : []), ` · scan ${id} by ${analyst}`];
}

function figures(status, results) {
  const { published, variants, refused, seconds_left, variants_per_second } = status;
  const { people, cases, controls, estimates } = status;
  const withheld = status.withheld ?? results?.tally.withheld;
  if (status.dry_run) return [["Dry run", status.state === "complete" ? "The sites would admit it" : status.state]];
  return [
    variants > 0 && ["Variants published", count(published) + (published < variants ? ` of ${count(variants)}` : "")],
    seconds_left != null && ["Time left", duration(seconds_left)],
    variants_per_second && ["Variants a second", count(variants_per_second)],
    isOpen(status) && bottleneck(status),
    refused && ["Refused", count(refused)],
    people && ["People", count(people)],
    cases != null && ["Cases", count(cases)],
    controls != null && ["Controls", count(controls)],
    published && estimates != null && ["Estimates", count(estimates)],
    withheld && ["Withheld", element("span", { title: results?.withheld_reason ?? "" }, count(withheld))],
    published && !isOpen(status) && ["Checks", element("span", { title: status.checks }, status.checks.split(/[,;]/)[0])],
    results?.inflation && ["Inflation λ", results.inflation.toFixed(3)],
  ];
}

const VARIANT = [
  ["Variant", (row) => row.id],
  ["Position", (row) => `${row.chromosome}:${count(row.position)}`],
  ["Ref/Alt", (row) => `${row.reference}/${row.alternate}`],
  ["Alt freq.", (row) => real(row.calls?.alt_frequency), "number"],
  ["Beta", (row) => real(row.estimate?.beta), "number"],
  ["p", (row) => pValue(row.estimate?.log10p), "number"],
];
const HETEROGENEITY = ["Heterogeneity p", (row) => pValue(row.heterogeneity_log10p), "number"];
const METHODS = { MaximumLikelihood: "ML", LogF: "LOGF", Firth: "FIRTH", LeastSquares: "OLS" };
const WHOLE_ROW = VARIANT.toSpliced(5, 0, ["SE", (row) => real(row.estimate?.se), "number"]).concat([
  ["Called", (row) => (row.calls ? count(row.calls.people) : "NA"), "number"],
  ["Sites", (row) => element("span", { title: row.sites?.join(", ") }, row.sites?.length ?? "NA"), "number"],
  ["Method", (row) => METHODS[row.estimate?.method] ?? "NA"],
  ["Status", (row) => rowStatus(row, shown.status)],
  ["", (row) => acrossLink(row, "In all scans")],
]);
const BY_STATUS = [
  ["In cases", (row) => real(row.ALT_FREQ_CASES), "number"],
  ["In controls", (row) => real(row.ALT_FREQ_CONTROLS), "number"],
];
const withCases = (columns, rows) => (rows.some((row) => "ALT_FREQ_CASES" in row) ? columns.toSpliced(4, 0, ...BY_STATUS) : columns);
const withGenes = (columns, rows) => (rows.some((row) => row.gene) ? [...columns, ["Nearest gene", geneLinks]] : columns);
const rowTable = (rows) => table(withGenes(withCases(WHOLE_ROW, rows), rows), rows);

function showResults(status, results) {
  const leads = results.loci.map((locus) => locus.lead);
  plot.show(results.genome, results.bands, leads, results.loaded);
  const caveats = [...new Set(results.bands.map((band) => band.caveat))];
  const labels = isOpen(status) ? CAVEATS : { ...CAVEATS, Pending: "Not run" };
  fill("legend", caveats.map((caveat) => element("span", { className: `swatch ${caveat}` }, labels[caveat])));

  const loci = results.locus_count;
  const cut = loci > leads.length ? `the strongest ${leads.length} of ` : "";
  fill("lead-note", `${cut}${count(loci)} ${loci === 1 ? "locus" : "loci"} with p < 5×10`, element("sup", {}, "−8"));
  const opens = (lead) => ({
    tabIndex: 0,
    onclick: () => pick(lead, goTo),
    onkeydown: (event) => event.key === "Enter" && pick(lead, goTo),
  });
  const columns = leads.some((lead) => "heterogeneity_log10p" in lead) ? [...VARIANT, HETEROGENEITY] : VARIANT;
  fill("loci", leads.length ? table(withGenes(withCases(columns, leads), leads), leads, opens) : element("p", { className: "muted" }, "None."));
  showGeneTests(results.gene_tests ?? [], opens);
}

/** Lists the strongest genes. `opens` gives the properties of a row that leads to a variant. */
function showGeneTests(genes, opens) {
  const effect = (name, { beta, se }) => `${name}: ${real(beta)} (${real(se)})`;
  const columns = [
    ["Gene", ({ test }) => test.gene],
    ["Units", ({ test }) => count(test.units), "number"],
    ["Withheld", ({ test }) => count(test.withheld), "number"],
    ["Best unit: effect (SE)", ({ unit }) => effect(variantName(unit), unit.estimate)],
    ...(genes.some(({ test }) => test.best_mask) ? [["Best mask: effect (SE)", ({ test }) => (test.best_mask ? effect(...test.best_mask) : "NA")]] : []),
    ["p", ({ test }) => pValue(test.log10p), "number"],
  ];
  const rows = element("div", { className: "scroll" }, table(columns, genes, ({ unit }) => opens(unit)));
  fill("gene-tests", genes.length ? [element("h2", {}, "Strongest genes"), rows] : []);
}

/** Puts a query in the address, so that a reload or a copied link returns to it. */
function remember(at) {
  shown.at = at;
  history.replaceState(null, "", fragmentOf({ scan: shown.id, at }));
}

function pick(row, show = choose) {
  remember(placeOf(row));
  show(row);
}

/** Picks a clicked variant, unless something else has been clicked or searched for when its row arrives. */
function pickNumber(number) {
  const { at } = Object.assign(shown, { clicked: number });
  lookUp(number, (row) => shown.clicked === number && shown.at === at && pick(row));
}

function focusOn(row) {
  shown.focus = row;
  showSignals(shown, row, pickNumber);
}

function choose(row) {
  shown.chosen = row;
  plot.mark(row);
  focusOn(row);
  fill("chosen", row && rowTable([row]));
}

function goTo(row) {
  choose(row);
  plot.moveTo(plot.placeOf(row) - FLANK_BASES, plot.placeOf(row) + FLANK_BASES);
  byId("plot").scrollIntoView({ block: "nearest", behavior: "smooth" });
}

async function lookUp(number, use) {
  const scan = shown;
  const row = await api.variant(scan.id, number).catch(() => null);
  if (row && scan === shown) use(row);
}

let hovered = null;

function showTip(dot) {
  if (dot?.number === hovered) return;
  hovered = dot?.number ?? null;
  const tip = byId("tip");
  tip.hidden = true;
  if (!dot) return;
  lookUp(dot.number, (row) => {
    if (hovered !== row.number) return;
    const place = ` ${row.chromosome}:${count(row.position)}, p = `;
    fill("tip", element("b", {}, row.id), place, pValue(row.estimate?.log10p));
    tip.hidden = false;
    const half = tip.offsetWidth / 2;
    const left = Math.max(half, Math.min(dot.x, byId("plot").clientWidth - half));
    Object.assign(tip.style, { left: `${left}px`, top: `${dot.y}px` });
  });
}

/** Shows a message beside the search box. That of a failed request goes at the next good refresh. */
function showMiss(message, hasFailure = false) {
  shown.hasFailure = hasFailure;
  fill("miss", message);
}

async function find(query) {
  const scan = shown;
  const answer = await api.search(scan.id, query).catch((error) => ({ error }));
  // A later search or click has changed `at`, and its answer may have come first.
  if (scan !== shown || !scan.results || scan.at !== query) return;
  const { variant, region, alleles, error } = answer;
  if (error) {
    choose(null);
    return showMiss(`Cannot search: ${api.explain(error)}`, true);
  }
  showMiss(!variant && !region && whyNotFound(query, answer, whyNoGenes));
  if (variant) goTo(variant);
  else choose(null);
  if (!region) return;
  plot.moveTo(...region);
  if (alleles.length) fill("chosen", rowTable(alleles));
  const leads = scan.results.loci.map((locus) => locus.lead);
  const isInside = (lead) => region[0] <= plot.placeOf(lead) && plot.placeOf(lead) <= region[1];
  focusOn(leads.find(isInside) ?? answer.middle);
}

byId("search").onsubmit = (event) => {
  event.preventDefault();
  remember(byId("query").value);
  find(shown.at);
};
byId("zoom-in").onclick = () => plot.zoomIn(1 / 3);
byId("zoom-out").onclick = () => plot.zoom(3);
byId("zoom-all").onclick = () => plot.moveTo(-Infinity, Infinity);
byId("downloads").onclick = ({ target: { dataset } }) =>
  dataset.file &&
  api.download(shown.id, dataset.file).catch((error) => showMiss(`Cannot download: ${api.explain(error)}`, true));
