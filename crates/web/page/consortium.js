// The queue and the sites.

import { badge, bytes, count, duration, element, fill, table } from "./text.js";

/** Rates and shares are over this many refreshes. */
const SAMPLES = 10;
const samples = [];

export const isOpen = (scan) => ["running", "queued"].includes(scan.state);

/** Running scans, then those that wait in the order they will start, then the rest, newest first. */
export function inQueueOrder(scans) {
  const byPriority = scans.toSorted((a, b) => b.priority - a.priority);
  const inState = (state) => byPriority.filter((scan) => scan.state === state);
  return [...inState("running"), ...inState("queued"), ...scans.filter((scan) => !isOpen(scan)).reverse()];
}

export function showScans(scans, chosen) {
  const inState = (state) => scans.filter((scan) => scan.state === state).length;
  const counts = ["running", "queued"].filter(inState).map((state) => `${inState(state)} ${state}`);
  fill("queue", counts.join(", "));
  fill("scans", scans.map((scan) => entry(scan, scan === chosen)));
}

function entry(scan, isChosen) {
  const facts = [
    scan.variants ? scan.analyst : "dry run",
    scan.seconds_left == null ? scan.id : `${duration(scan.seconds_left)} left`,
    isOpen(scan) && scan.priority && `priority ${scan.priority}`,
  ];
  return element(
    "a",
    { href: `#scan=${scan.id}`, className: isChosen ? "current" : "" },
    element("div", { className: "row" }, element("b", {}, scan.phenotype), badge(scan.state)),
    element("small", {}, facts.filter(Boolean).join(" · ")),
    scan.state === "running" && element("progress", { max: scan.variants, value: scan.published }),
  );
}

function fault(site) {
  if (!site.reachable) return "unreachable";
  if (site.has_disk_trouble) return "disk trouble";
  return site.worker_threads ? null : "no workers";
}

/** A site's share of the rounds that were waiting for anybody. */
function waitShare(place) {
  const sum = (owed) => samples.reduce((total, { sites }) => total + owed(sites), 0);
  const all = sum((sites) => sites.reduce((total, site) => total + site.owed_rounds, 0));
  return all && sum((sites) => sites[place]?.owed_rounds ?? 0) / all;
}

function rate(place, counter) {
  const [first, last] = [samples[0], samples.at(-1)];
  const gain = last.sites[place][counter] - first.sites[place]?.[counter];
  return gain > 0 ? (1000 * gain) / (last.at - first.at) : 0;
}

/** Which site holds a scan up, and why: one in trouble, or else the slowest of late. */
export function holdUp(scan) {
  const sites = samples.at(-1).sites.map((site, place) => ({ ...site, share: waitShare(place) }));
  const troubled = sites.find((site) => site.name === scan.waiting_for && fault(site));
  if (troubled) return ["Waiting for", `${troubled.name}, ${fault(troubled)}`];
  const [slowest] = sites.filter((site) => site.name in scan.bytes_up).sort((a, b) => b.share - a.share);
  return scan.state === "running" && slowest?.share ? ["Slowest site", slowest.name] : null;
}

export function showSites(sites) {
  samples.push({ at: performance.now(), sites });
  if (samples.length > SAMPLES) samples.shift();
  const health = (site) => (fault(site) ? badge(fault(site), "bad") : badge("ready", "good"));
  const share = (value) => element("progress", { value, title: `${count(100 * value)}% of the waiting` });
  const columns = [
    ["Site", (place) => sites[place].name],
    ["Health", (place) => health(sites[place])],
    ["Threads", (place) => sites[place].worker_threads, "number"],
    ["Rounds/s", (place) => count(rate(place, "useful_uploads")), "number"],
    ["Upload", (place) => `${bytes(rate(place, "bytes_up"))}/s`, "number"],
    ["Waited for", (place) => share(waitShare(place))],
  ];
  fill("site-note", `${sites.filter((site) => !fault(site)).length} of ${sites.length} ready`);
  fill("sites", table(columns, [...sites.keys()]));
}
