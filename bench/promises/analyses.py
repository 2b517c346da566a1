"""What `--coding`, `--case-freq` and `--heterogeneity` should give, by `docs/models.md`.

Where these options withhold a number, that is not judged. `reach` counts the numbers that were.
"""

import copy
from collections.abc import Iterator
from dataclasses import replace

import numpy as np
import statsmodels.api as sm
from oracle import Data, Design, Model, Report, Variant, compare
from oracle.fill import filled

CODINGS = {"dominant": lambda d: np.minimum(d, 1), "recessive": lambda d: np.maximum(d - 1, 0)}
LOCUS_LOG10P, LOCUS_GAP = -np.log10(5e-8), 500_000


def refit(data: Data, model: Model, rows: list[dict]) -> Report:
    """Compares every column of `rows` with the pooled fit on the sites that each declares."""
    report, estimates = Report(), [row for row in rows if row["STATUS"] == "OK"]
    site_sets = {row["SITES"] for row in estimates if model.coding or model.case_freq}
    if any(set(sites.split(",")) - data.sites.keys() for sites in site_sets):
        return Report([f"{row['ID']}: not all of {row['SITES']} are members" for row in rows])
    designs = {sites: Design(data, model, sites.split(",")) for sites in site_sets}
    for row in estimates if model.case_freq else []:
        report.problems += _case_frequencies(data, designs[row["SITES"]], row)
    if code := CODINGS.get(model.coding):
        additive, data, rows = data, copy.copy(data), []
        data.dosages = lambda variant: {s: code(d) for s, d in additive.dosages(variant).items()}
        model = replace(model, min_carriers=0, groups=(), needs_voters=False)
        for row in estimates:
            # The oracle expects the coded frequency, so the row gets that plus its own error.
            dosages = np.concatenate(_dosages(additive, designs[row["SITES"]], row))
            shift = np.nanmean(code(dosages) - dosages) / 2
            rows.append({**row, "ALT_FREQ": str(float(row["ALT_FREQ"]) + shift)})
    report.add(compare(data, model, rows, site_sets="any", partial=True, jobs=1))
    return report


def _dosages(data: Data, design: Design, row: dict) -> list[np.ndarray]:
    found = data.dosages(Variant.of(row["CHROM"], row["POS"], row["REF"], row["ALT"]))
    return [found[site][chosen] for site, chosen in design.analysed.items()]


def _case_frequencies(data: Data, design: Design, row: dict) -> Iterator[str]:
    dosages = np.concatenate(_dosages(data, design, row))
    dosages = filled(dosages, design.groups, no_call=np.nanmean(dosages))
    for status, name in enumerate(["ALT_FREQ_CONTROLS", "ALT_FREQ_CASES"]):
        part = dosages[design.y == status]
        alleles = float(row[name].replace("NA", "nan")) * 2 * len(part)
        if abs(alleles - part.sum()) >= len(design.analysed):
            yield f"{row['ID']}: {name} is {row[name]}, not {part.mean() / 2}"


def heterogeneity_problems(data: Data, model: Model, rows: list[dict]) -> Iterator[str]:
    """`rows` has the significant and the tested rows of a complete linear scan."""
    design, leads = Design(data, model, list(data.sites)), _leads(rows)
    for row in rows:
        terms = list(_site_statistics(data, model, design, row)) if row in leads else []
        expected = [np.minimum(terms, 9).round().sum(), len(terms) - 1] if len(terms) >= 8 else []
        found = [float(row[name]) for name in ("HET_Q", "HET_DF") if row[name] != "NA"]
        if found != expected:
            yield f"{row['ID']} has HET_Q and HET_DF {found}, not {expected}"


def _leads(rows: list[dict]) -> list[dict]:
    loci: list[list[dict]] = []
    last = {"CHROM": None}
    for row in (row for row in rows if float(row["LOG10P"]) >= LOCUS_LOG10P):
        if row["CHROM"] != last["CHROM"] or int(row["POS"]) - int(last["POS"]) > LOCUS_GAP:
            loci.append([])
        loci[-1].append(last := row)
    return [max(locus, key=lambda row: float(row["LOG10P"])) for locus in loci]


def _site_statistics(data: Data, model: Model, design: Design, lead: dict) -> Iterator[float]:
    by_site = _dosages(data, design, lead)
    genotypes = design.by_site(filled(np.concatenate(by_site), design.groups))
    for (site, chosen), dosages in zip(design.analysed.items(), by_site):
        called = dosages[~np.isnan(dosages)]
        if np.sum(abs(called - 2 * (called.sum() > len(called))) >= 0.5) < 20:
            continue
        table = data.sites[site].phenotypes([model.pheno, *model.covar])[chosen]
        genotype = genotypes[site]
        covariates = sm.add_constant(table[[c for c in model.covar if table[c].nunique() > 1]])
        fit = sm.GLM(table[model.pheno], covariates, offset=float(lead["BETA"]) * genotype).fit()
        yield fit.score_test(exog_extra=genotype[:, None])[0].item()
