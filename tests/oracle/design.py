"""Who is in a pooled fit, and their outcome and covariates."""

from dataclasses import dataclass
from typing import NamedTuple, Optional, Sequence

import numpy as np
import pandas as pd

from . import tails
from .separation import separated

COLLINEAR_BELOW = 1e-10
ML_BOUND = 5


@dataclass(frozen=True)
class Scan:
    """The options of `cofit scan submit` that bear on the answer, and the carrier filter."""

    pheno: str
    covar: Sequence[str] = ()
    model: Optional[str] = None
    site_intercepts: bool = False
    sites: Optional[Sequence[str]] = None
    min_carriers: int = 20
    # The privacy groups, from `local status`. They decide which rare variants are withheld.
    groups: Sequence[Sequence[str]] = ()
    test: Optional[str] = None
    site_covar: Sequence[str] = ()
    site_cat_covar: Sequence[str] = ()
    # Whether the policy has checks, so that a variant needs three of each column's voters.
    needs_voters: bool = False
    firth: Optional[str] = None

    @property
    def own(self):
        return [*self.site_covar, *self.site_cat_covar]

    def arguments(self):
        """The same scan, as `cofit scan submit` takes it."""
        words = ["--pheno", self.pheno]
        words += ["--covar", ",".join(self.covar)] if self.covar else []
        words += ["--site-covar", ",".join(self.site_covar)] if self.site_covar else []
        words += ["--site-cat-covar", ",".join(self.site_cat_covar)] if self.site_cat_covar else []
        words += ["--model", self.model] if self.model else []
        words += ["--test", self.test] if self.test else []
        words += ["--firth", self.firth] if self.firth else []
        words += ["--sites", ",".join(self.sites)] if self.sites else []
        return words + (["--site-intercepts"] if self.site_intercepts else [])


class Fit(NamedTuple):
    method: str
    beta: float
    se: float
    # Twice the gain in log likelihood, with the method's penalty. Least squares has none.
    likelihood_ratio: Optional[float] = None


class NobodyLeft(ValueError):
    """Everybody lacks a value or is separated, so the model has no fit."""


class Design:
    """
    sites      the site set
    analysed   for each site with anyone in the fit, which of its people
    counted    the same for those in N, who include the people that a site's own columns separate
    y          the analysed people's outcomes, site after site
    groups     for each of them, which intercept is theirs; a missing dosage takes its group's mean
    offset     added to their log odds; zero unless a model option sets it
    x          one row for each intercept and each covariate that was kept, standardised
    basis      orthonormal rows that span the same space
    own        for each site that has site covariates, their columns, with a row for each person
    voters     if the scan needs them, the sites at which each shared column is not aliased

    `more_columns` gives further shared columns for the people in a design.
    """

    def __init__(self, data, scan: Scan, sites, more_columns=lambda design: []):
        self.sites = sorted(sites)
        names = list(dict.fromkeys([scan.pheno, *scan.covar]))
        tables = {site: data.sites[site].phenotypes(names) for site in self.sites}
        binary = all(table[scan.pheno].dropna().isin([0, 1]).all() for table in tables.values())
        self.logistic = scan.model == "logistic" or (scan.model is None and binary)

        self.tests_by_ratio = self.logistic and scan.test != "wald"
        self.falls_back_to_firth = scan.firth not in (None, "off")

        self.own, chosen = {}, {}
        for site, table in tables.items():
            own = _site_covariates(data.sites[site], scan)
            chosen[site] = table.notna().all(axis=1).to_numpy()
            if own is not None:
                self.own[site] = own
                chosen[site] = chosen[site] & ~np.isnan(own).any(axis=1)
        self.counted = dict(chosen)
        if self.logistic and (scan.site_intercepts or scan.own):
            chosen = {
                site: self._with_weight(site, tables[site][scan.pheno], chosen[site])
                for site in chosen
            }
        weightless = {site: self.counted[site] & ~chosen[site] for site in chosen}
        with_weight = dict(chosen)
        while True:
            self.analysed = {site: people for site, people in chosen.items() if people.any()}
            if not self.analysed:
                raise NobodyLeft
            self._build(scan, tables, more_columns)
            if not (self.logistic and (left_out := separated(self.x, self.y)).any()):
                break
            for site, part in self.by_site(left_out).items():
                chosen[site] = chosen[site].copy()
                chosen[site][np.flatnonzero(chosen[site])[part]] = False
        if any(people.any() for people in weightless.values()):
            stays = _outside_emptied_levels(tables, scan.covar, with_weight, chosen)
            weightless = {site: weightless[site] & stays[site] for site in chosen}
        counted = {site: chosen[site] | weightless[site] for site in chosen}
        self.counted = {site: people for site, people in counted.items() if people.any()}
        self.counted_y = self.of_counted({site: tables[site][scan.pheno] for site in self.counted})

    def _with_weight(self, site, trait, people):
        """Those of a site's people whose status does not follow from its own columns."""
        people = people.copy()
        while people.any():
            own = self.own[site][people].T if site in self.own else []
            varying = [(it - it.mean()) / it.std() for it in own if np.ptp(it) > 0]
            x = np.vstack([np.ones(people.sum()), *varying])
            if not (lost := separated(x, trait.to_numpy(float)[people])).any():
                break
            people[np.flatnonzero(people)[lost]] = False
        return people

    def of_counted(self, by_site):
        """Pools the values of the people in N."""
        parts = [np.asarray(by_site[site], float)[people] for site, people in self.counted.items()]
        return np.concatenate(parts)

    def _build(self, scan, tables, more_columns):
        pooled = pd.concat([tables[site][chosen] for site, chosen in self.analysed.items()])
        self.y = pooled[scan.pheno].to_numpy(float)
        self.offset = np.zeros(len(self.y))

        sizes = [chosen.sum() for chosen in self.analysed.values()]
        has_own_columns = scan.site_intercepts or bool(scan.own)
        groups = sizes if has_own_columns else [len(self.y)]
        self.groups = np.repeat(np.arange(len(groups)), groups)
        self.x = np.repeat(np.eye(len(groups)), groups, axis=1)
        self.basis = self.x / np.sqrt(groups)[:, None]
        for site, places in self.by_site(np.arange(len(self.y))).items():
            for values in self.own[site][self.analysed[site]].T if site in self.own else ():
                column = np.zeros(len(self.y))
                column[places] = values - values[0]
                self._add(column)

        self.own_basis = own_basis = self.basis[: len(self.basis) * has_own_columns]
        levels = [_numeric(pooled[name]) for name in scan.covar]
        shared = [*(column for columns in levels for column in columns), *more_columns(self)]
        for column in shared:
            self._add(column)
        voters = (self._voters(column, own_basis) for column in shared if scan.needs_voters)
        self.voters, self.has_checks = [sites for sites in voters if sites], scan.needs_voters
        varying = [site for site, y in self.by_site(self.y).items() if np.ptp(y) > 0]
        if scan.needs_voters and 3 <= len(varying) < len(self.analysed):
            self.voters.append(varying)

    def by_site(self, values):
        ends = np.cumsum([chosen.sum() for chosen in self.analysed.values()])
        return dict(zip(self.analysed, np.split(values, ends[:-1])))

    def _voters(self, column, own_basis):
        whole, left = self.by_site(column), self.by_site(column - own_basis @ column @ own_basis)
        return [s for s in whole if left[s] @ left[s] > COLLINEAR_BELOW * (whole[s] @ whole[s])]

    def _add(self, column):
        residual = self.residual(column)
        if residual is not None:
            self.x = np.vstack([self.x, (column - column.mean()) / column.std()])
            self.basis = np.vstack([self.basis, residual / np.linalg.norm(residual)])

    def residual(self, column):
        """What the columns so far leave of this one, or None if it is collinear with them."""
        if np.ptp(column) == 0:
            return None
        residual = centred = column - column.mean()
        for _ in range(2):  # The second pass removes the rounding errors of the first.
            residual = residual - (self.basis @ residual) @ self.basis
        return None if residual @ residual < COLLINEAR_BELOW * (centred @ centred) else residual

    def chisq(self, fit: Fit):
        """The statistic of the scan's test."""
        return max(fit.likelihood_ratio, 0) if self.tests_by_ratio else (fit.beta / fit.se) ** 2

    def log10p(self, chisq):
        root = np.sqrt(chisq)
        return tails.normal(root) if self.logistic else tails.student(root, self.degrees_of_freedom)

    @property
    def degrees_of_freedom(self):
        return len(self.y) - len(self.x) - 1


def _outside_emptied_levels(tables, covariates, before, after):
    """Whether each person has the value of every column that a separation left constant at 0, 1 or 2."""
    pooled = pd.concat([tables[site] for site in before])
    was, remains = (np.concatenate([it[site] for site in before]) for it in (before, after))
    stays = np.ones(len(pooled), bool)
    for column in (column for name in covariates for column in _numeric(pooled[name])):
        for code in 0, 1, 2:
            if (column[remains] == code).all() and (column[was] != code).any():
                stays &= column == code
    ends = np.cumsum([len(people) for people in before.values()])
    return dict(zip(before, np.split(stays, ends[:-1])))


def _numeric(column: pd.Series):
    """A column of numbers as it is, and one of labels as an indicator for each."""
    if pd.api.types.is_numeric_dtype(column):
        return [column.to_numpy(float)]
    return pd.get_dummies(column.astype(str)).to_numpy(float).T


def _site_covariates(site, scan):
    """The columns of those that the site has values for, NaN where missing; or None."""
    names = [name for name in scan.own if site.has(name)]
    table = site.phenotypes(names).dropna(axis=1, how="all") if names else pd.DataFrame()
    columns = []
    for name, values in table.items():
        each = _numeric(values.astype(str) if name in scan.site_cat_covar else values)
        columns += [np.where(values.isna(), np.nan, column) for column in each]
    return np.array(columns).T if columns else None
