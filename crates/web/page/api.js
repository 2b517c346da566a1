// Talks to the coordinator. The pass lives in localStorage, which unlike a cookie is kept from the
// host's other ports, and goes only where this script sends it.

export class Denied extends Error {}

async function request(path, { method = "GET", secret = localStorage.getItem("pass") } = {}) {
  const headers = secret ? { Authorization: `Bearer ${secret}` } : {};
  const response = await fetch(`api/${path}`, { method, headers, signal: AbortSignal.timeout(20_000) });
  if (response.status === 401) throw new Denied();
  if (!response.ok) throw new Error(await response.text());
  return response;
}

const ofScan = (id, path = "", query = {}) =>
  request(`scans/${encodeURIComponent(id)}${path}?${new URLSearchParams(query)}`);

export async function signIn(ticket) {
  const response = await request("pass", { method: "POST", secret: ticket });
  localStorage.setItem("pass", await response.text());
}

export const signOut = () => localStorage.removeItem("pass");
export const consortium = async () => (await request("consortium")).json();
export const scan = async (id) => (await ofScan(id)).json();
export const variant = async (id, number) => (await ofScan(id, "/variant", { number })).json();
export const search = async (id, query) => (await ofScan(id, "/search", { query })).json();
export const points = async (id, view) => (await ofScan(id, "/points", view)).arrayBuffer();

export async function download(id, file) {
  const ticket = await (await request("ticket", { method: "POST" })).text();
  const href = `download/${encodeURIComponent(id)}/${file}?ticket=${ticket}`;
  Object.assign(document.createElement("a"), { href, download: "" }).click();
}
