// Shows the loci of all of a study's scans in one table, as `cofit study report` writes them.

import * as api from "./api.js";
import { acrossLink, geneLinks, placeOf, scanLink } from "./links.js";
import { count, element, fill, pValue, real, table } from "./text.js";

const MAX_ROWS = 2000;
/** The most scans whose loci one refresh fetches. */
const MAX_FETCHES = 16;

const COLUMNS = [
  ["Variant", ({ lead }) => acrossLink(lead)],
  ["Position", ({ lead }) => `${lead.chromosome}:${count(lead.position)}`],
  ["Nearest gene", ({ lead }) => geneLinks(lead)],
  ["Scan", ({ scan, lead }) => scanLink(scan, placeOf(lead))],
  ["Alt", ({ lead }) => lead.alternate],
  ["Effect", ({ lead }) => real(lead.estimate.beta), "number"],
  ["SE", ({ lead }) => real(lead.estimate.se), "number"],
  ["p", ({ lead }) => pValue(lead.estimate.log10p), "number"],
];

/** The leads of the shown study's scans, by `keyOf`. */
let leads = new Map();
/** Counts the calls, so that a slow one does not replace what a later one has shown. */
let calls = 0;

const keyOf = (scan) => `${scan.id} ${scan.published}`;

/** Shows the loci of the `scans` of the study `name`, or nothing if that is null. Only indexed scans are read. */
export async function showStudy(name, scans) {
  const call = ++calls;
  if (name == null) return fill("study");
  if (!scans.length) return fill("study", element("p", { className: "muted" }, "No study has this name."));
  const withLoci = scans.filter((scan) => scan.locus_count > 0);
  leads = new Map(withLoci.map((scan) => [keyOf(scan), leads.get(keyOf(scan))]));
  const fetchLeads = async (scan) => leads.set(keyOf(scan), (await api.scan(scan.id)).results?.loci.map((locus) => locus.lead));
  await Promise.all(withLoci.filter((scan) => !leads.get(keyOf(scan))).slice(0, MAX_FETCHES).map(fetchLeads));
  if (call !== calls) return;

  const rows = withLoci.flatMap((scan) => (leads.get(keyOf(scan)) ?? []).map((lead) => ({ scan, lead })));
  const strongest = rows.sort((a, b) => b.lead.estimate.log10p - a.lead.estimate.log10p).slice(0, MAX_ROWS);
  const all = withLoci.reduce((total, scan) => total + scan.locus_count, 0);
  const note = `${strongest.length < all ? `${count(strongest.length)} of ` : ""}${count(all)} with p < 5×10`;
  const unread = scans.filter((scan) => scan.variants && scan.locus_count == null).length;
  fill(
    "study",
    element("h2", {}, "Loci ", element("small", {}, note, element("sup", {}, "−8"), unread > 0 && `, without those of ${count(unread)} of the scans`)),
    element("p", { className: "muted" }, "For all tables, figures and the deposit, run ", element("code", {}, `cofit study report ${name} --out FOLDER`)),
    strongest.length > 0 && element("div", { className: "listing" }, table(COLUMNS, strongest.sort((a, b) => a.lead.number - b.lead.number))),
  );
}
