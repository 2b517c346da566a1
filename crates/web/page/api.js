// Calls the coordinator's HTTP API. The session token is kept in localStorage. Unlike a cookie,
// that is hidden from the host's other ports, and is sent only where this script sends it.

/** Thrown when the session token is missing or invalid, or has expired. */
export class Unauthorised extends Error {}

/** Says in plain words why a request failed. */
export function explain(error) {
  if (error instanceof Unauthorised) return "you are signed out";
  const isUnreachable = error.name === "TimeoutError" || error instanceof TypeError;
  return isUnreachable ? "the coordinator does not answer" : error.message;
}

async function request(path, { method = "GET", secret = localStorage.getItem("pass") } = {}) {
  const headers = secret ? { Authorization: `Bearer ${secret}` } : {};
  const response = await fetch(`api/${path}`, { method, headers, signal: AbortSignal.timeout(20_000) });
  if (response.status === 401) throw new Unauthorised();
  if (!response.ok) throw new Error(await response.text());
  return response;
}

const ofScan = (id, path = "", query = {}) =>
  request(`scans/${encodeURIComponent(id)}${path}?${new URLSearchParams(query)}`);

/** Exchanges the one-time token of a link for a session token. */
export async function signIn(token) {
  const response = await request("pass", { method: "POST", secret: token });
  localStorage.setItem("pass", await response.text());
}

export const signOut = () => localStorage.removeItem("pass");

/** The page's copies of the lists whose changes the coordinator sends. */
const lists = Object.fromEntries(["sites", "scans", "headlines"].map((name) => [name, { version: 0, items: new Map() }]));

/** Applies changes to the copy that a request has named. Copies never change, so requests may overlap. */
function applied(known, { version, is_whole: isWhole, items: changes }) {
  const items = new Map(isWhole ? [] : known.items);
  changes.forEach(([id, fields]) => items.set(id, { id, ...items.get(id), ...fields }));
  return { version, items };
}

/** Returns the sites, a short status of each scan, and as `shown` the whole status of the scan `id`. */
export async function consortium(id) {
  const { sites, scans } = lists;
  const query = new URLSearchParams({ sites: sites.version, scans: scans.version, scan: id ?? "" });
  const answer = await (await request(`consortium?${query}`)).json();
  Object.assign(lists, { sites: applied(sites, answer.sites), scans: applied(scans, answer.scans) });
  return { ...answer, sites: [...lists.sites.items.values()], scans: [...lists.scans.items.values()] };
}

/** Returns each scan's headline, by its id. */
export async function traits() {
  const { headlines } = lists;
  lists.headlines = applied(headlines, await (await request(`traits?headlines=${headlines.version}`)).json());
  return lists.headlines.items;
}

export const genes = async (region) => (await request(`genes?${new URLSearchParams(region)}`)).json();
export const searchAll = async (query, id) => (await request(`search?${new URLSearchParams({ query, ...(id && { id }) })}`)).json();
export const scan = async (id) => (await ofScan(id)).json();
export const variant = async (id, number) => (await ofScan(id, "/variant", { number })).json();
export const search = async (id, query) => (await ofScan(id, "/search", { query })).json();
export const signals = async (id, locus) => (await ofScan(id, "/signals", { locus })).json();
export const coloc = async (id, locus, other) => (await ofScan(id, "/coloc", { locus, other })).json();
export const terms = async (id) => (await ofScan(id, "/terms")).json();
export const points = async (id, view) => (await ofScan(id, "/points", view)).arrayBuffer();

/** Starts a download, with a one-time token because a navigation cannot carry the session token. */
export async function download(id, file) {
  const token = await (await request("ticket", { method: "POST" })).text();
  const href = `download/${encodeURIComponent(id)}/${file}?ticket=${token}`;
  Object.assign(document.createElement("a"), { href, download: "" }).click();
}
