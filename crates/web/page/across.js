// Shows one variant in all scans (a PheWAS), or each scan's strongest variant in a gene or region.

import * as api from "./api.js";
import { GENOME_WIDE_LOG10P } from "./drawing.js";
import { acrossLink, briefModel, geneLinks, placeOf, scanLink, variantName, whyNotFound } from "./links.js";
import { badge, count, element, fill, pValue, real, rowStatus, table } from "./text.js";

/** How long an answer is kept while only running scans can have changed it. */
const RUNNING_REFRESH_MS = 15_000;

let shown = {};

/** Searches again if the query is new, a scan has changed its state, or rows may have come in. */
export async function showAcross(query, id, scans, whyNoGenes) {
  const basis = JSON.stringify([id, whyNoGenes, scans.map((scan) => [scan.id, scan.state, scan.rows])]);
  const isRunning = scans.some((scan) => scan.state === "running");
  const isDue = isRunning ? performance.now() - shown.at > RUNNING_REFRESH_MS : shown.unindexed > 0;
  if (query === shown.query && basis === shown.basis && !isDue) return;
  if (query !== shown.query) show(query, "Searching…");
  const asked = (shown = { query, basis, at: performance.now() });
  const matches = await api.searchAll(query, id).catch((error) => ({ error }));
  if (asked !== shown) return;
  if (matches.error) {
    shown.basis = null;
    return show(query, `Cannot search: ${api.explain(matches.error)}`);
  }
  shown.unindexed = matches.unindexed;
  if (!matches.is_found) return show(query, whyNotFound(query, matches, whyNoGenes) + leftOutNote(matches));
  const byId = new Map(scans.map((scan) => [scan.id, scan]));
  const rows = matches.rows.map((row) => ({ ...row, scan: byId.get(row.scan) })).filter((row) => row.scan);
  rows.sort((a, b) => (b.estimate?.log10p ?? -1) - (a.estimate?.log10p ?? -1));
  if (matches.variant) showVariant(matches, rows);
  else showRegion(query, matches, rows);
}

function show(title, note, rows) {
  fill("across-title", title);
  fill("across-note", note);
  fill("across-rows", rows);
}

const scanColumns = (at) => [
  ["Scan", (row) => scanLink(row.scan, at(row))],
  ["Model", (row) => briefModel(row.scan), "wide"],
];

/** Returns the columns of p and of a bar for -log10 p, in which a tick marks genome-wide significance. */
function significanceColumns(rows) {
  const top = Math.max(10, rows[0]?.estimate?.log10p ?? 0);
  const share = (log10p) => `${100 * Math.sqrt(log10p / top)}%`;
  const bar = ({ estimate }) => {
    if (!estimate) return null;
    const length = element("i", { className: estimate.log10p >= GENOME_WIDE_LOG10P ? "significant" : "" });
    const tick = element("b", { title: "p = 5e-8" });
    length.style.width = share(estimate.log10p);
    tick.style.left = share(GENOME_WIDE_LOG10P);
    return element("div", { className: "bar" }, length, tick);
  };
  return [["p", (row) => pValue(row.estimate?.log10p), "number"], ["−log₁₀ p, square-root scale", bar]];
}

const siteShare = ({ sites, of }) => `${sites} of ${of} sites`;
const warnings = (texts) => texts.filter(Boolean).flatMap((text) => [" ", badge(text, "warn")]);

/** Says what a scan lacks in a region, since a stronger variant may be among those. */
function regionStatus({ scan, estimate, gaps: { variants, asked, missing, reduced } }) {
  const gaps = warnings([
    missing > 0 && `${scan.state}: no row for ${count(missing)} of ${count(asked)} variants`,
    ...reduced.map(([share, rows]) => `${siteShare(share)} at ${count(rows)} variants`),
    asked < variants && `covers ${count(asked)} of ${count(variants)} variants`,
  ]);
  return gaps.length ? gaps : estimate ? "OK" : "No variant has an estimate";
}

function leftOutNote({ retired, doubted }) {
  const note = (scans, why) => (scans ? ` Scans that ${why} are left out: ${count(scans)}.` : "");
  return note(retired, "are retired to archives") + note(doubted, "failed a check of the sites' data");
}

function buildNote({ build, on_other_build: others, ...matches }) {
  const note = others ? ` Scans on another genome build${build ? ` than ${build}` : ""} are left out: ${count(others)}.` : "";
  return note + leftOutNote(matches);
}

function showVariant(matches, rows) {
  const { variant } = matches;
  const published = rows.filter((row) => row.sites).length;
  const isOtherwiseListed = (row) => row.id !== variant.id || row.position !== variant.position;
  const { chromosome, position, reference, alternate, gene } = variant;
  const note = [
    `${chromosome}:${count(position)} ${reference}/${alternate} · effects are of ${alternate}`,
    ...(gene ? [" · nearest gene ", ...geneLinks(variant)] : []),
    ` · published in ${count(published)} ${published === 1 ? "scan" : "scans"}.${buildNote(matches)}`,
  ];
  const columns = [
    ...scanColumns(placeOf),
    ...(rows.some(isOtherwiseListed) ? [["Listed as", (row) => `${row.id} at ${row.chromosome}:${count(row.position)}`]] : []),
    ["Called", (row) => (row.calls ? count(row.calls.people) : "NA"), "number"],
    ["Alt freq.", (row) => real(row.calls?.alt_frequency), "number"],
    ["Beta", (row) => real(row.estimate?.beta), "number"],
    ["SE", (row) => real(row.estimate?.se), "number"],
    ...significanceColumns(rows),
    ["Status", (row) => [rowStatus(row, row.scan), ...warnings(row.gaps.reduced.map(([share]) => siteShare(share)))]],
  ];
  show(variantName(variant), note, [table(columns, rows), ...strataTests(matches.strata)]);
}

/** Returns the tests between the strata of each study that has some. */
function strataTests(studies) {
  const effect = (it) => (it ? `${real(it.beta)} (${real(it.se)})` : "NA");
  const columns = [
    ["Study", (row) => row.study],
    ["Strata", (row) => `${row.trait} by ${row.column ?? "scan"}: ${row.labels.join(", ")}`, "wide"],
    ["Interaction (SE)", (row) => effect(row.interaction), "number"],
    ["p", (row) => pValue(row.interaction?.log10p), "number"],
    ["Heterogeneity p", (row) => pValue(row.heterogeneity_log10p), "number"],
    ["Joint p", (row) => pValue(row.joint_log10p), "number"],
    ["Fixed effects (SE)", (row) => effect(row.fixed_effects), "number"],
    ["p", (row) => pValue(row.fixed_effects?.log10p), "number"],
  ];
  const note = element("p", { className: "muted" }, "These tests combine the strata's rows, and are no pooled fit.");
  return studies.length ? [element("h2", {}, "Between strata"), note, table(columns, studies)] : [];
}

function showRegion(query, matches, rows) {
  const { gene_region: geneRegion, unindexed } = matches;
  const where = geneRegion ? `this gene and its flanks, ${geneRegion}` : "this region";
  const lacking = unindexed ? ` Scans that are still running or being summarised are left out: ${count(unindexed)}.` : "";
  const columns = [
    ...scanColumns(() => query),
    ["Top variant", (row) => (row.estimate ? acrossLink(row) : "NA")],
    ["Position", (row) => (row.estimate ? `${row.chromosome}:${count(row.position)}` : "NA")],
    ...significanceColumns(rows),
    ["Status", regionStatus],
  ];
  const alleles = matches.alleles.flatMap((row) => [" ", acrossLink(row, `${row.reference}/${row.alternate}`)]);
  const note = [`Each scan's strongest variant in ${where}.${lacking}${buildNote(matches)}`, alleles.length > 0 && " Each allele's rows:", ...alleles];
  show(query, note, table(columns, rows));
}
