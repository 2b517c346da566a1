// Shows the table of traits: every scan that has results or is held, or else all of one study's, with its strongest variant.

import * as api from "./api.js";
import { acrossLink, briefModel, geneLinks, scanLink, studyLink, variantName } from "./links.js";
import { showStudy } from "./study.js";
import { byId, count, element, fill, pValue, stateBadge, stateText, table } from "./text.js";

/** The values of `rows` with which a scan's hits are left out of every list. */
const UNLISTED = ["doubted", "retired"];

function people({ people: most, fewest_people: fewest }) {
  return most != null && (fewest < most ? `${count(fewest)} to ${count(most)}` : count(most));
}

/** Each column is a heading, a cell, a class and the value by which it sorts. */
const COLUMNS = [
  ["Scan", (scan) => scanLink(scan), "", (scan) => scan.name ?? scan.phenotype],
  ["Model", briefModel, "wide", (scan) => scan.model],
  ["Study", (scan) => scan.study && studyLink(scan.study), "", (scan) => scan.study?.name],
  ["State", (scan) => stateBadge(scan), "", stateText],
  ["People", people, "number", (scan) => scan.people],
  ...[
    ["Cases", (scan) => scan.cases],
    ["Variants", (scan) => scan.published],
    ["Loci", (scan) => scan.locus_count],
  ].map(([heading, value]) => [heading, (scan) => value(scan) != null && count(value(scan)), "number", value]),
  ["λ", (scan) => scan.inflation?.toFixed(3), "number", (scan) => scan.inflation],
  ["Top p", (scan) => scan.top && pValue(scan.top.estimate.log10p), "number", (scan) => scan.top?.estimate.log10p],
  ["Top variant", (scan) => scan.top && acrossLink(scan.top), "", (scan) => scan.top && variantName(scan.top)],
  ["Nearest gene", (scan) => scan.top && geneLinks(scan.top), "", (scan) => scan.top?.gene],
];

let [traits, order] = [[], { heading: "Top p", sign: -1 }];

/** Shows the table, with only the scans of the named `study` if that is not null. */
export async function showTraits(scans, study) {
  const headlines = await api.traits();
  const isShown = (scan) =>
    study == null ? scan.published || (scan.state === "held" && scan.variants) : scan.study?.name === study && !scan.dry_run;
  traits = scans.filter(isShown).map((scan) => ({ ...scan, ...(!UNLISTED.includes(scan.rows) && headlines.get(scan.id)) }));
  fill("trait-title", study == null ? "Traits" : `Study ${study}`);
  draw();
  await showStudy(study, traits);
}

function draw() {
  const words = byId("filter").value.toLowerCase().split(/\s+/);
  const text = (scan) => [scan.name, scan.model, scan.study?.name, scan.top?.gene, stateText(scan), scan.id].join(" ").toLowerCase();
  // A word must not follow a letter, or "male" would find "female".
  const has = (whole, word) => whole.split(word).slice(0, -1).some((before) => !/^\p{L}/u.test(word) || !/\p{L}$/u.test(before));
  const kept = traits.filter((scan) => words.every((word) => has(text(scan), word)));
  const value = COLUMNS.find(([heading]) => heading === order.heading)[3];
  const compare = (a, b) => (typeof a === "string" ? a.localeCompare(b, "en", { numeric: true }) : a - b);
  kept.sort((first, second) => {
    const [a, b] = [value(first), value(second)];
    return a == null || b == null ? (a == null) - (b == null) : order.sign * compare(a, b);
  });
  const sorter = (heading, kind) => {
    const isCurrent = heading === order.heading;
    const onclick = () => {
      order = { heading, sign: isCurrent ? -order.sign : kind === "number" ? -1 : 1 };
      draw();
    };
    return element("button", { onclick }, heading, isCurrent && (order.sign > 0 ? " ↑" : " ↓"));
  };
  const filled = COLUMNS.filter(([, , , value]) => traits.some((scan) => value(scan) != null));
  const [keptCount, all] = [kept, traits].map((scans) => scans.filter((scan) => scan.published).length);
  const held = kept.filter((scan) => !scan.published && scan.state === "held").length;
  const waiting = traits.filter((scan) => scan.published && scan.locus_count == null && !UNLISTED.includes(scan.rows)).length;
  const note = `${count(keptCount)} of ${count(all)} scans with results`;
  fill("trait-note", note, held > 0 && `; ${count(held)} held`, waiting > 0 && `; ${count(waiting)} still running or being summarised`);
  fill("trait-table", table(filled.map(([heading, cell, kind]) => [sorter(heading, kind), cell, kind]), kept));
}

byId("filter").oninput = draw;
