// Shows the independent signals and credible sets of the locus that holds the chosen variant.

import * as api from "./api.js";
import { variantName } from "./links.js";
import { badge, byId, count, element, fill, pValue, real, table } from "./text.js";

/** The most variants of a credible set that are listed. */
const MAX_LISTED = 20;

/** The scan and the number of the locus that is shown. */
let shown = null;
/** The scans with which it may be colocalised. */
let searched = [];

const note = (text) => element("p", { className: "muted" }, text);

export function hideSignals() {
  shown = null;
  byId("coloc").hidden = true;
  byId("coloc-scan").value = "";
  fill("signals");
  fill("coloc-pairs");
}

/** Shows the signals around `row`, if it is in a locus. `onPick` gets the number of a clicked variant. */
export async function showSignals(scan, row, onPick) {
  const holdsRow = ({ variants }) => row?.number != null && variants.start <= row.number && row.number < variants.end;
  const locus = 1 + (scan.results?.regions ?? []).findIndex(holdsRow);
  if (shown?.scan !== scan || shown.locus !== locus) hideSignals();
  if (!locus || shown?.isFinal) return;
  const asked = (shown = { scan, locus });
  const found = await api.signals(scan.id, locus).catch((error) => ({ error }));
  if (asked !== shown) return;
  if (!found) return fill("signals", note(`This locus has not been searched for signals at the usual thresholds; run cofit scan loci ${scan.id} --stepwise.`));
  if (found.error) return fill("signals", note(`Cannot show the signals: ${api.explain(found.error)}`));
  asked.isFinal = true;
  const member = ({ number, id, pip }) => [element("button", { onclick: () => onPick(number) }, `${id} ${pip.toFixed(2)}`), " "];
  const members = ({ set }) => [...set.slice(0, MAX_LISTED).flatMap(member), set.length > MAX_LISTED && "…"];
  const columns = [
    ["Signal", (signal) => 1 + found.signals.indexOf(signal)],
    ["Lead", ({ lead }) => variantName(lead)],
    ["Unconditioned p", ({ lead }) => pValue(lead.estimate?.log10p), "number"],
    ["Conditional beta", ({ conditional }) => real(conditional?.beta), "number"],
    ["Conditional p", ({ conditional }) => pValue(conditional?.log10p), "number"],
    ["Set size", ({ set }) => (set.length ? count(set.length) : "NA"), "number"],
    ["Flags", ({ flags }) => flags.flatMap((flag) => [badge(flag, "warn"), " "])],
    ["May lack", (signal) => element("span", { title: signal.lacking.join(", ") }, count(signal.lacking_count)), "number"],
    ["95% credible set, with probabilities", members, "members"],
  ];
  fill("signals", table(columns, found.signals), found.caveats.map((caveat) => note(`Locus ${locus} ${caveat}.`)));
  showChoiceOfScans();
}

/** Notes which of the `traits` have had `steps` towards their signals. */
export function noteSearches(traits, steps) {
  const ids = new Set(steps.map((step) => step.name.split(" of ")[1]));
  searched = traits.filter((scan) => ids.has(scan.id));
  if (shown?.isFinal) showChoiceOfScans();
}

function showChoiceOfScans() {
  const others = searched.filter((scan) => scan.id !== shown.scan.id);
  const option = (scan) => element("option", { value: scan.id }, `${scan.name ?? scan.phenotype} (${scan.id})`);
  byId("coloc").hidden = !others.length;
  fill("coloc-scan", element("option", { value: "" }, "another scan…"), others.map(option));
}

async function showColoc() {
  const [asked, other] = [shown, byId("coloc-scan").value];
  fill("coloc-pairs");
  if (!other) return;
  const pairs = await api.coloc(asked.scan.id, asked.locus, other).catch((error) => ({ error }));
  if (asked !== shown || other !== byId("coloc-scan").value) return;
  if (pairs?.error) return fill("coloc-pairs", note(`Cannot colocalise: ${api.explain(pairs.error)}`));
  if (!pairs) return fill("coloc-pairs", note(`Run cofit scan coloc ${asked.scan.id} ${other} first.`));
  const columns = [
    ["This scan's lead", ({ leads }) => leads[0]],
    ["The other's lead", ({ leads }) => leads[1]],
    ["Distinct variants (H3)", ({ posteriors }) => posteriors?.[3].toFixed(3) ?? "NA", "number"],
    ["One variant (H4)", ({ posteriors }) => posteriors?.[4].toFixed(3) ?? "NA", "number"],
    ["Flags", ({ flags }) => flags.flatMap((flag) => [badge(flag, "warn"), " "])],
  ];
  fill("coloc-pairs", pairs.length ? table(columns, pairs) : note("That scan has no locus here."));
}

byId("coloc-scan").onchange = showColoc;
