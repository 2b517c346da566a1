// Shows the queue of scans and the table of sites.

import { briefModel } from "./links.js";
import { badge, bytes, count, duration, element, fill, stateBadge, table } from "./text.js";

/** The number of recent refreshes over which rates and shares are computed. */
const MAX_SAMPLES = 10;
const samples = [];

export const isOpen = (scan) => ["running", "queued"].includes(scan.state);

/** Sorts scans: running, then queued in the order in which they will start, then held, then the rest, newest first. */
export function inQueueOrder(scans) {
  const byPriority = scans.toSorted((a, b) => b.priority - a.priority);
  const inState = (state) => byPriority.filter((scan) => scan.state === state);
  const ended = scans.filter((scan) => !isOpen(scan) && scan.state !== "held");
  return [...inState("running"), ...inState("queued"), ...inState("held"), ...ended.reverse()];
}

export function showScans(scans, chosen) {
  const inState = (state) => scans.filter((scan) => scan.state === state).length;
  const counts = ["running", "queued", "held"].filter(inState).map((state) => `${inState(state)} ${state}`);
  fill("queue", counts.join(", "));
  fill("scans", scans.map((scan) => entry(scan, scan === chosen)));
}

function entry(scan, isChosen) {
  const facts = [
    scan.study?.name,
    scan.name && scan.name !== scan.phenotype && scan.phenotype,
    scan.dry_run ? "dry run" : scan.analyst,
    scan.seconds_left == null ? scan.id : `${duration(scan.seconds_left)} left`,
    isOpen(scan) && scan.priority && `priority ${scan.priority}`,
  ];
  return element(
    "a",
    { href: `#scan=${scan.id}`, className: isChosen ? "current" : "" },
    element("div", { className: "row" }, element("b", {}, scan.name ?? scan.phenotype), stateBadge(scan)),
    !scan.name && element("div", {}, element("small", {}, briefModel(scan))),
    element("small", {}, facts.filter(Boolean).join(" · ")),
    scan.state === "running" && element("progress", { max: scan.variants || 1, value: scan.published }),
  );
}

function fault(site) {
  if (site.other_protocol != null && !site.worker_threads) return "another release";
  if (!site.reachable) return "unreachable";
  if (site.has_disk_trouble) return "disk trouble";
  return site.worker_threads ? null : "no workers";
}

/** Returns a site's share of all sites' pending rounds, over the recent samples. */
function waitShare(index) {
  const sum = (pending) => samples.reduce((total, { sites }) => total + pending(sites), 0);
  const all = sum((sites) => sites.reduce((total, site) => total + site.owed_rounds, 0));
  return all && sum((sites) => sites[index]?.owed_rounds ?? 0) / all;
}

function rate(index, counter) {
  const [first, last] = [samples[0], samples.at(-1)];
  const gain = last.sites[index][counter] - first.sites[index]?.[counter];
  return gain > 0 ? (1000 * gain) / (last.at - first.at) : 0;
}

/** Returns a label and the site that delays a scan: one with a fault, or else the slowest recently. */
export function bottleneck(scan) {
  const sites = samples.at(-1).sites.map((site, index) => ({ ...site, share: waitShare(index) }));
  const faulty = sites.find((site) => site.name === scan.waiting_for && fault(site));
  if (faulty) return ["Waiting for", `${faulty.name}, ${fault(faulty)}`];
  const [slowest] = sites.filter((site) => site.name in scan.bytes_up).sort((a, b) => b.share - a.share);
  return scan.state === "running" && slowest?.share ? ["Slowest site", slowest.name] : null;
}

export function showSites(sites) {
  samples.push({ at: performance.now(), sites });
  if (samples.length > MAX_SAMPLES) samples.shift();
  const health = (site) => (fault(site) ? badge(fault(site), "bad") : badge("ready", "good"));
  const share = (value) => element("progress", { value, title: `${count(100 * value)}% of the waiting` });
  const columns = [
    ["Site", (index) => sites[index].name],
    ["Health", (index) => health(sites[index])],
    ["Threads", (index) => sites[index].worker_threads, "number"],
    ["Rounds/s", (index) => count(rate(index, "useful_uploads")), "number"],
    ["Upload", (index) => `${bytes(rate(index, "bytes_up"))}/s`, "number"],
    ["Waited for", (index) => share(waitShare(index))],
  ];
  fill("site-note", `${sites.filter((site) => !fault(site)).length} of ${sites.length} ready`);
  fill("sites", table(columns, [...sites.keys()]));
}
