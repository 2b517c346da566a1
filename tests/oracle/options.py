"""The pooled fit under the model options of docs/models.md, by statsmodels and brglm2."""

import copy
import gzip
from dataclasses import dataclass, replace
from itertools import groupby
from typing import Optional, Sequence

import numpy as np
import pandas as pd
from threadpoolctl import threadpool_limits

from . import reference, tails
from .comparison import Report, _agrees, _check_row, _list_problems, _name, _variant, read_results
from .design import Design, Scan
from .fill import filled
from .rows import Expected, exposes_a_group, passes_carrier_filter
from .shares import Shares

# X between its pseudoautosomal regions, in GRCh38.
HEMIZYGOUS = range(2_781_480, 155_701_383)


@dataclass(frozen=True)
class Model(Scan):
    cat_covar: Sequence[str] = ()
    stratum: Optional[str] = None
    condition: Sequence[str] = ()
    offsets: Optional[str] = None
    males: Optional[str] = None
    info: bool = False
    # `tests/e2e/test_codings.py` has the pooled fits under these two.
    coding: Optional[str] = None
    case_freq: bool = False

    def arguments(self):
        options = {
            "--cat-covar": ",".join(self.cat_covar),
            "--stratum": self.stratum,
            "--condition": ",".join(self.condition),
            "--offsets": self.offsets,
            "--coding": self.coding,
        }
        words = [word for pair in options.items() if pair[1] for word in pair]
        words += ["--x-males", "0/1", "--males", self.males, "--build", "b38"] if self.males else []
        words += ["--case-freq"] if self.case_freq else []
        return super().arguments() + words + (["--info"] if self.info else [])


def compare_model(data, model: Model, results, every=1):
    """Like `compare`, for a complete scan. Refits one row in `every`."""
    rows = results if isinstance(results, list) else read_results(results)
    report = Report(problems=list(_list_problems(data, rows, partial=False)))
    fit = _PooledFit(data, model, {row["ID"]: _variant(row) for row in rows})
    with threadpool_limits(1):
        for chromosome, part in groupby(rows[::every], lambda row: _variant(row).chromosome):
            part, design = list(part), fit.design_for(chromosome)
            for row, (expected, info) in zip(part, fit.rows(design, map(_variant, part))):
                _check_row(row, expected, design, report)
                if ("INFO" in row) != model.info or model.info and not _agrees(row["INFO"], info):
                    report.problems.append(f"{_name(row)}: INFO is {row.get('INFO')}, not {info}")
    return report


class _Site:
    """Stands in for a site, with columns that the options have made."""

    def __init__(self, table):
        self.table = table

    def has(self, name):
        return name in self.table

    def phenotypes(self, names):
        return self.table[names]


class _PooledFit:
    def __init__(self, data, model, variants_by_id):
        self.data, self.model = data, model
        self.sites = {name: _Site(self._table(site)) for name, site in data.sites.items()}
        scan = replace(model, covar=[*model.covar, *model.cat_covar])

        def conditioning(design):
            self.design = design
            return [self._genotype(variants_by_id[id_]) for id_ in model.condition]

        self.design = Design(self, scan, model.sites or data.sites, conditioning)
        self.conditioning = conditioning(self.design)
        self.shares = Shares(self.design, model.groups)

    def _table(self, site):
        model = self.model
        own = [name for name in model.own if site.has(name)]
        table = site.phenotypes([model.pheno, *model.covar, *model.cat_covar, *own])
        for name in model.cat_covar:
            table[name] = table[name].map("level {}".format, na_action="ignore")
        extra = pd.DataFrame(index=table.index)
        if model.stratum:
            extra["in stratum"] = _indicator(site, model.stratum).replace(0, np.nan)
        if model.males:
            extra["is male"] = _indicator(site, model.males)
        if model.offsets:
            extra = extra.join(_predictions(site, model))
        table.loc[extra.isna().any(axis=1), model.pheno] = np.nan
        return table.join(extra)

    def _pooled(self, by_site):
        chosen = self.design.analysed
        return np.concatenate([np.asarray(by_site[site], float)[chosen[site]] for site in chosen])

    def _column(self, name):
        return self._pooled({site: self.sites[site].table[name] for site in self.sites})

    def _halves(self, variant):
        return self.model.males and variant.chromosome == "X" and variant.position in HEMIZYGOUS

    def _genotype(self, variant):
        dosages = filled(self._pooled(self.data.dosages(variant)), self.design.groups)
        return dosages * (1 - self._column("is male") / 2) if self._halves(variant) else dosages

    def design_for(self, chromosome):
        design = copy.copy(self.design)
        if self.model.offsets:
            offset = self._column(f"chromosome {chromosome.replace('X', '23')}")
            if design.logistic:
                design.offset = offset
            else:
                spread = np.linalg.norm(design.residual(design.y))
                design.y = design.y - offset * spread / np.sqrt(len(design.y) - len(design.x))
        return design

    def _passes_carrier_filter(self, variant):
        analysed, dosages = self.design.analysed, self.data.dosages(variant)
        parts = [analysed]
        for sex in (0, 1) if self._halves(variant) else ():
            is_sex = {
                site: self.sites[site].table["is male"].to_numpy() == sex for site in analysed
            }
            parts.append({site: analysed[site] & is_sex[site] for site in analysed})
        parts = [part for part in parts if any(chosen.any() for chosen in part.values())]
        least, own = self.model.min_carriers, self.design.own
        return all(passes_carrier_filter(dosages, part, least, own) for part in parts)

    def _status_by_shares(self, variant):
        if not (self.design.has_checks and self.model.min_carriers > 0):
            return None
        dosages = self.data.dosages(variant)
        is_reducible = not exposes_a_group(dosages, self.model.groups)
        male = self._column("is male") if self._halves(variant) else None
        return self.shares.status(self._pooled(dosages), is_reducible, self.conditioning, male)

    def rows(self, design, variants):
        """Each variant's `Expected` and INFO."""
        rows, infos, genotypes = [], [], {}
        for variant in variants:
            passes = self._passes_carrier_filter(variant)
            status = self._status_by_shares(variant) if passes else "WITHHELD"
            if status == "WITHHELD":
                rows.append(Expected("WITHHELD"))
                infos.append("NA")
                continue
            called = self.design.of_counted(self.data.dosages(variant))
            called = called[~np.isnan(called)]
            frequency, genotype = called.mean() / 2, self._genotype(variant)
            if not status and design.residual(genotype) is not None:
                genotypes[len(rows)] = genotype
            rows.append(Expected("COLLINEAR", len(called), frequency))
            info = called.var() / (2 * frequency * (1 - frequency))
            infos.append("NA" if self._halves(variant) else info)

        fits = dict(zip(genotypes, reference.fit_all(design, list(genotypes.values()))))
        again = [place for place, fit in fits.items() if self._wants_firth(fit)]
        if again:
            fits.update(zip(again, reference.firth_all(design, [genotypes[at] for at in again])))
        for place, fit in fits.items():
            rows[place] = rows[place]._replace(status="OK" if fit else "NO_CONVERGENCE", fit=fit)
        return zip(rows, infos)

    def _wants_firth(self, fit):
        if self.model.firth in (None, "off", "fallback") or not (fit and fit.method == "ML"):
            return False
        threshold = self.model.firth
        return threshold == "all" or tails.normal(fit.beta / fit.se) > -np.log10(float(threshold))


def _indicator(site, level):
    name, value = level.split("=")
    column = site.phenotypes([name])[name]
    wanted = float(value) if pd.api.types.is_numeric_dtype(column) else value
    return (column == wanted).astype(float).where(column.notna())


def _predictions(site, model):
    """By IID, which in these tests holds no underscore."""
    lines = (site.folder / f"{model.offsets}_pred.list").read_text().splitlines()
    path = site.folder / dict(line.split() for line in lines)[model.pheno]
    with (gzip.open if path.suffix == ".gz" else open)(path, "rt") as file:
        table = pd.read_csv(file, sep=r"\s+", index_col=0).T
    return table.rename(index=lambda name: name.split("_")[-1], columns="chromosome {}".format)
