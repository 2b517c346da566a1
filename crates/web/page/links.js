// Builds the links between the page's views. A view's whole state is in the URL's fragment.

import { element } from "./text.js";

export const fragment = () => new URLSearchParams(location.hash.slice(1));
export const fragmentOf = (parts) => `#${new URLSearchParams(parts)}`;

/** Returns the query that finds exactly this variant, since an ID may be shared. */
export const placeOf = (row) => `${row.chromosome}:${row.position}:${row.reference}:${row.alternate}`;
export const variantName = (row) => (row.id === "." ? placeOf(row) : row.id);

/** Links to a scan, zoomed in on the query `at` if there is one. */
export const scanLink = (scan, at) =>
  element("a", { href: fragmentOf({ scan: scan.id, ...(at && { at }) }), title: scan.model }, scan.name ?? scan.phenotype);

export const studyLink = ({ name }) => element("a", { href: fragmentOf({ study: name }) }, name);

const isCovariates = (part) => part.startsWith("covariates ");
const withoutCovariates = (model) => model.split("; ").filter((part) => !isCovariates(part)).join(" · ");
const covariatesOf = (model) => model.split("; ").find(isCovariates)?.replace("covariates ", "").split(",") ?? [];

/** For each model without its covariates, the covariates that all of its unnamed scans have. */
let commonCovariates = new Map();

export function noteModels(scans) {
  commonCovariates = new Map();
  for (const { model } of scans.filter((scan) => !scan.name)) {
    const [key, own] = [withoutCovariates(model), covariatesOf(model)];
    commonCovariates.set(key, (commonCovariates.get(key) ?? own).filter((name) => own.includes(name)));
  }
}

/** Shows a model with only the covariates that tell unnamed scans apart, since all would crowd out the stratum. Hovering gives it whole. */
export function briefModel({ model, name }) {
  const brief = withoutCovariates(model);
  const own = name ? [] : covariatesOf(model).filter((it) => commonCovariates.get(brief)?.includes(it) === false);
  return element("span", { title: model }, brief, own.length > 0 && ` · with ${own.join(", ")}`);
}

/** Links to a variant's results in all scans. Another build may have another variant at its place. */
export const acrossLink = (row, text = variantName(row)) => element("a", { href: fragmentOf({ find: placeOf(row), id: row.id }) }, text);

export const geneLink = (name) => element("a", { href: fragmentOf({ find: name }) }, name);
export const geneLinks = (row) => (row.gene?.split(",") ?? []).flatMap((name, index) => [index > 0 && ", ", geneLink(name)]);

/**
 * Says why a search found nothing. If the query is a gene, the answer has its region, or why that cannot be used.
 * `whyNoGeneFile` says why the coordinator knows no genes at all.
 */
export function whyNotFound(query, { gene_region: geneRegion, why_no_genes: whyNoGenes }, whyNoGeneFile) {
  if (whyNoGenes) return `Genes cannot be searched: ${whyNoGenes}.`;
  if (geneRegion) return `There is no variant in this gene or its flanks, ${geneRegion}.`;
  if (/:.*\d\s*([km]b?|bp)\b/i.test(query)) return "Write positions in bases and without a unit, as in 6:25000000-35000000.";
  if (whyNoGeneFile) return `No such variant, or no variant there. Genes cannot be searched: ${whyNoGeneFile}.`;
  return "No such variant or gene, or no variant there.";
}
