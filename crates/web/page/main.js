// Signs in, and refreshes the page every second while it is visible.

import { showAcross } from "./across.js";
import * as api from "./api.js";
import { inQueueOrder, isOpen, showScans, showSites } from "./consortium.js";
import { setWhyNoGenes } from "./genes.js";
import { fragment, fragmentOf, noteModels } from "./links.js";
import { hideScan, showScan } from "./scan.js";
import { noteSearches } from "./signals.js";
import { byId, fill } from "./text.js";
import { showTraits } from "./traits.js";

const REFRESH_MS = 1000;

const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

async function redeemToken() {
  const given = fragment();
  const token = given.get("ticket");
  if (!token) return;
  given.delete("ticket");
  history.replaceState(null, "", `#${given}`);
  // A link that was already used still opens the page in a browser that has a session token.
  await api.signIn(token).catch(() => {});
}

function showAccess(isGranted) {
  byId("denied").hidden = isGranted;
  byId("app").hidden = byId("account").hidden = byId("search-all").hidden = !isGranted;
}

/** Shows what the URL's fragment asks for: `traits`, `study=NAME`, `find=QUERY`, or `scan=ID` with an optional `at=QUERY`. */
function showView({ scans: all, shown, why_no_genes: whyNoGenes }) {
  const scans = inQueueOrder(all);
  const traits = scans.filter((scan) => !scan.is_step);
  noteModels(traits);
  noteSearches(traits, all.filter((scan) => scan.is_step));
  const given = fragment();
  const [id, query, isTraits] = [given.get("scan"), given.get("find"), given.has("traits") || given.has("study")];
  const isScan = !query && !isTraits;
  // There can be dozens of dry runs and of steps towards signals, which are of no interest once they end.
  const isLasting = (scan) => !scan.dry_run && (!scan.is_step || scan.state === "held");
  const listed = scans.filter((scan) => isLasting(scan) || isOpen(scan) || scan.id === id);
  const chosen = isScan && (id ? scans.find((scan) => scan.id === id) : listed.find((scan) => !scan.is_step));
  if (!chosen) hideScan();
  else if (chosen.id !== shown?.id) {
    // Only the scan that the fragment named has its whole status.
    if (!id) history.replaceState(null, "", fragmentOf({ scan: chosen.id }));
    return api.consortium(chosen.id).then(showView);
  }
  byId("empty").hidden = Boolean(!isScan || chosen || id);
  byId("unknown").hidden = Boolean(!isScan || chosen || !id);
  byId("traits").hidden = !isTraits;
  byId("across").hidden = isTraits || !query;
  byId("site-card").hidden = !isScan;
  fill("unknown-id", id);
  showScans(listed, chosen);
  if (isTraits) return showTraits(traits, given.get("study"));
  if (query) return showAcross(query, given.get("id"), traits, whyNoGenes);
  return chosen && showScan(shown, all.filter((scan) => scan.is_step).map((scan) => scan.state).join());
}

async function refresh() {
  let outage = "";
  try {
    await redeemToken();
    const consortium = await api.consortium(fragment().get("scan"));
    showAccess(true);
    fill("consortium", consortium.name);
    fill("analyst", consortium.analyst);
    showSites(consortium.sites);
    setWhyNoGenes(consortium.why_no_genes);
    // A new link may have been pasted meanwhile. Showing a scan would overwrite its token.
    if (!fragment().has("ticket")) await showView(consortium);
  } catch (error) {
    if (error instanceof api.Unauthorised) showAccess(false);
    else outage = `Not up to date: ${api.explain(error)}. Still trying.`;
  }
  byId("outage").hidden = !outage;
  fill("outage", outage);
}

byId("sign-out").onclick = () => {
  api.signOut();
  location.reload();
};
byId("search-all").onsubmit = (event) => {
  event.preventDefault();
  location.hash = fragmentOf({ find: byId("query-all").value.trim() });
};
window.onhashchange = () => {
  scrollTo(0, 0);
  refresh();
};

for (;;) {
  await refresh();
  do await pause(REFRESH_MS);
  while (document.hidden);
}
