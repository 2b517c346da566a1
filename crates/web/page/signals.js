// Shows the independent signals and credible sets of the locus that holds the chosen variant.

import * as api from "./api.js";
import { variantName } from "./links.js";
import { badge, count, element, fill, pValue, table } from "./text.js";

/** The most variants of a credible set that are listed. */
const MAX_LISTED = 20;

/** The scan and the number of the locus that is shown. */
let shown = null;

export function hideSignals() {
  shown = null;
  fill("signals");
}

/** Shows the signals around `row`, if it is in a locus. `onPick` gets the number of a clicked variant. */
export async function showSignals(scan, row, onPick) {
  const holdsRow = ({ variants }) => row && variants.start <= row.number && row.number < variants.end;
  const locus = 1 + (scan.results?.regions ?? []).findIndex(holdsRow);
  if (shown?.scan !== scan || shown.locus !== locus) hideSignals();
  if (!locus || shown?.isFinal) return;
  const asked = (shown = { scan, locus });
  const found = await api.signals(scan.id, locus).catch((error) => ({ error }));
  if (asked !== shown || !found) return;
  const note = (text) => element("p", { className: "muted" }, text);
  if (found.error) return fill("signals", note(`Cannot show the signals: ${api.explain(found.error)}`));
  asked.isFinal = true;
  const member = ({ number, id, pip }) => [element("button", { onclick: () => onPick(number) }, `${id} ${pip.toFixed(2)}`), " "];
  const members = ({ set }) => [...set.slice(0, MAX_LISTED).flatMap(member), set.length > MAX_LISTED && "…"];
  const columns = [
    ["Signal", (signal) => 1 + found.signals.indexOf(signal)],
    ["Lead", ({ lead }) => variantName(lead)],
    ["Unconditioned p", ({ lead }) => pValue(lead.estimate?.log10p), "number"],
    ["Set size", ({ set }) => (set.length ? count(set.length) : "NA"), "number"],
    ["Flags", ({ flags }) => flags.flatMap((flag) => [badge(flag, "warn"), " "])],
    ["May lack", (signal) => element("span", { title: signal.lacking.join(", ") }, count(signal.lacking_count)), "number"],
    ["95% credible set, with probabilities", members, "members"],
  ];
  fill("signals", table(columns, found.signals), found.caveats.map((caveat) => note(`Locus ${locus} ${caveat}.`)));
}
