// Shows the covariates' estimates of a fit, which is a scan of no variants.

import * as api from "./api.js";
import { element, fill, pValue, real, table } from "./text.js";

/** The id of the scan whose terms are shown, or being fetched. */
let shown = null;

const isFit = (scan) => !scan.variants && !scan.dry_run;

export async function showTerms(status) {
  const id = isFit(status) && status.state === "complete" ? status.id : null;
  if (id === shown) return;
  shown = id;
  fill("terms");
  if (!id) return;
  const terms = await api.terms(id).catch((error) => ({ error }));
  if (id !== shown) return;
  if (terms.error) {
    shown = undefined;
    return fill("terms", element("p", { className: "muted" }, `Cannot show the fit: ${api.explain(terms.error)}`));
  }
  const columns = [
    ["Term", ([name]) => name],
    ["Beta", ([, estimate]) => real(estimate?.beta), "number"],
    ["SE", ([, estimate]) => real(estimate?.se), "number"],
    ["p", ([, estimate]) => pValue(estimate?.log10p), "number"],
  ];
  fill("terms", table(columns, terms));
}
