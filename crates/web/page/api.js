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
export const consortium = async () => (await request("consortium")).json();
export const traits = async () => (await request("traits")).json();
export const genes = async (region) => (await request(`genes?${new URLSearchParams(region)}`)).json();
export const searchAll = async (query, id) => (await request(`search?${new URLSearchParams({ query, ...(id && { id }) })}`)).json();
export const scan = async (id) => (await ofScan(id)).json();
export const variant = async (id, number) => (await ofScan(id, "/variant", { number })).json();
export const search = async (id, query) => (await ofScan(id, "/search", { query })).json();
export const signals = async (id, locus) => (await ofScan(id, "/signals", { locus })).json();
export const points = async (id, view) => (await ofScan(id, "/points", view)).arrayBuffer();

/** Starts a download, with a one-time token because a navigation cannot carry the session token. */
export async function download(id, file) {
  const token = await (await request("ticket", { method: "POST" })).text();
  const href = `download/${encodeURIComponent(id)}/${file}?ticket=${token}`;
  Object.assign(document.createElement("a"), { href, download: "" }).click();
}
