"""What `--site-pcs`, `--polygenic` and `--model cox` should give, by `docs/models.md`.

The principal components are computed here, from the input files. The offsets are those that the
sites were seen to keep, since they depend on secret dithers.
"""

import copy
from collections.abc import Iterable
from dataclasses import dataclass, replace
from itertools import groupby

import numpy as np
import pandas as pd
from e2e.survival import PooledCox, at_risk
from oracle import Data, Design, Model, Report, Variant
from oracle.comparison import TOLERANCE, _check_row, _variant
from oracle.data import Site
from oracle.fill import filled
from oracle.rows import expected_rows

COMPONENTS = ["own1", "own2"]
MIN_FREQUENCY, MAX_SQUARED_CORRELATION, WINDOW_VARIANTS = 0.05, 0.1, 100

# For each site, each chromosome's offsets.
Offsets = dict[str, dict[str, list[float]]]


@dataclass(frozen=True)
class FurtherModel(Model):
    site_pcs: bool = False
    polygenic: bool = False


def with_site_pcs(data: Data, model: Model, withdrawn: list[str]) -> tuple[Data, Model]:
    """Gives every site its principal components, as site covariates."""
    data = copy.copy(data)
    data.sites = {name: copy.copy(site) for name, site in data.sites.items()}
    for site in data.sites.values():
        own = components(site, data.listed, withdrawn)
        table = site.phenotypes([model.pheno, *model.covar]).join(own)
        site.has, site.phenotypes = table.__contains__, table.__getitem__
    return data, replace(model, site_covar=tuple(COMPONENTS))


_components: dict[tuple, pd.DataFrame] = {}


def components(site: Site, listed: Iterable[Variant], withdrawn: list[str]) -> pd.DataFrame:
    people = ~np.isin(site.people, withdrawn)
    key = ((site.folder / "genotypes.pgen").read_bytes(), people.tobytes())
    if key not in _components:
        z = _unlinked_dosages(site, listed, people)
        vectors = np.linalg.eigh(z.T @ z)[1][:, -len(COMPONENTS) :]
        _components[key] = pd.DataFrame(vectors, np.array(site.people)[people], COMPONENTS)
    return _components[key]


def _unlinked_dosages(site: Site, listed: Iterable[Variant], people: np.ndarray) -> np.ndarray:
    """Counts the list's ALT allele, since a fill of exactly half a step is rounded towards it."""
    kept, window = [], np.zeros((WINDOW_VARIANTS, people.sum()))
    for dosages in (it for it in map(site.dosages, listed) if it is not None):
        steps = (127 * dosages[people].astype(float)).round()
        if np.isnan(total := steps.sum()) and not (missing := np.isnan(steps)).all():
            steps[missing] = np.floor(steps[~missing].mean() + 0.5)
            total = steps.sum()
        if MIN_FREQUENCY < (frequency := total / len(steps) / 254) < 1 - MIN_FREQUENCY:
            centred = steps - 254 * frequency
            unit = centred / (np.sqrt(centred @ centred) or 1)
            if abs(window @ unit).max() ** 2 <= MAX_SQUARED_CORRELATION:
                window[len(kept) % WINDOW_VARIANTS] = unit
                kept.append(centred / np.sqrt(frequency * (1 - frequency)))
    return np.array(kept)


def refit_polygenic(data: Data, model: Model, rows: list[dict], offsets: Offsets) -> Report:
    """Compares the rows of a linear scan with the pooled fit, given the `offsets`."""
    report, plain = Report(), Design(data, model, data.sites)
    # The offsets vary at only these sites, so a variant needs carriers at three of them.
    plain.voters.append(list(offsets))
    unit = np.linalg.norm(plain.residual(plain.y)) / np.sqrt(len(plain.y) - len(plain.x))
    for chromosome, part in groupby(rows, lambda row: row["CHROM"]):
        part, design, pooled = list(part), copy.copy(plain), []
        for site, chosen in plain.analysed.items():
            values = offsets[site][chromosome] if site in offsets else np.zeros(len(chosen))
            pooled.extend(np.array(values)[chosen])
            if np.array(values)[~chosen].any():
                report.problems.append(f"{site} has offsets for people whom it must not analyse")
        design.y = plain.y - unit * np.array(pooled)
        options = {"min_carriers": model.min_carriers, "jobs": 1, "groups": model.groups}
        for row, wanted in zip(
            part, expected_rows(data, design, [*map(_variant, part)], **options)
        ):
            _check_row(row, wanted, design, report)
    return report


def refit_cox(data: Data, model: Model, rows: list[dict]) -> Report:
    """Compares the estimates with the pooled fit. Which rows are withheld is not judged."""
    report, estimates = Report(), [row for row in rows if row["STATUS"] == "OK"]
    report.problems += [f"{r['ID']} has no fit" for r in rows if r["STATUS"] == "NO_CONVERGENCE"]
    for declared in {row["SITES"] for row in estimates}:
        if set(sites := declared.split(",")) - data.sites.keys():
            return Report([f"{row['ID']}: not all of {declared} are members" for row in rows])
        names = [model.pheno, "age_in", "age_out", *model.covar]
        tables = (data.sites[site].phenotypes(names).assign(site=site) for site in sites)
        table = at_risk(pd.concat(tables, ignore_index=True).dropna(), "age_in")
        pooled = PooledCox(table, table[[*model.covar]].to_numpy(float))
        for row in (row for row in estimates if row["SITES"] == declared):
            found = data.dosages(_variant(row))
            dosages = np.concatenate([found[site] for site in sites])[table.index]
            method, beta, se, chisq = pooled.fit(filled(dosages, table.site))
            error = max(abs(float(row["BETA"]) - beta), abs(float(row["SE"]) - se))
            wanted = [method, str(len(table)), str(round(table.chd.sum()))]
            is_close = error <= TOLERANCE and abs(float(row["CHISQ"]) - chisq) < 1e-4 * (1 + chisq)
            if not is_close or [row["METHOD"], row["N"], row["N_CASES"]] != wanted:
                report.problems.append(f"{row} should have {wanted}, {beta}, {se} and {chisq}")
            report.worst = max(report.worst, error)
    return report
