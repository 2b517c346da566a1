"""Who is in a pooled fit, and their outcome and covariates."""

from dataclasses import dataclass
from typing import NamedTuple, Optional, Sequence

import numpy as np
import pandas as pd

from . import tails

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
    # The privacy groups, from `local status`. They bear only on fits that leave some sites out.
    groups: Sequence[Sequence[str]] = ()
    test: Optional[str] = None

    def arguments(self):
        """The same scan, as `cofit scan submit` takes it."""
        words = ["--pheno", self.pheno]
        words += ["--covar", ",".join(self.covar)] if self.covar else []
        words += ["--model", self.model] if self.model else []
        words += ["--test", self.test] if self.test else []
        words += ["--sites", ",".join(self.sites)] if self.sites else []
        return words + (["--site-intercepts"] if self.site_intercepts else [])


class Fit(NamedTuple):
    method: str
    beta: float
    se: float
    # Twice the gain in log likelihood, penalised in Firth's fit. Least squares has none.
    likelihood_ratio: Optional[float] = None


class Design:
    """
    sites      the site set
    analysed   for each site with anyone in the fit, which of its people
    y          their outcomes, site after site
    offset     added to their log odds; zero unless a model option sets it
    x          one row for each intercept and each covariate that was kept, standardised
    basis      orthonormal rows that span the same space
    """

    def __init__(self, data, scan: Scan, sites):
        self.sites = sorted(sites)
        names = list(dict.fromkeys([scan.pheno, *scan.covar]))
        tables = {site: data.sites[site].phenotypes(names) for site in self.sites}
        binary = all(table[scan.pheno].dropna().isin([0, 1]).all() for table in tables.values())
        self.logistic = scan.model == "logistic" or (scan.model is None and binary)

        self.tests_by_ratio = self.logistic and scan.test != "wald"

        self.analysed = {}
        for site, table in tables.items():
            complete = table.notna().all(axis=1).to_numpy()
            outcomes_needed = 2 if self.logistic and scan.site_intercepts else 1
            if table[scan.pheno][complete].nunique() >= outcomes_needed:
                self.analysed[site] = complete
        pooled = pd.concat([tables[site][chosen] for site, chosen in self.analysed.items()])
        self.y = pooled[scan.pheno].to_numpy(float)
        self.offset = np.zeros(len(self.y))

        sizes = [chosen.sum() for chosen in self.analysed.values()]
        groups = sizes if scan.site_intercepts else [len(self.y)]
        self.x = np.repeat(np.eye(len(groups)), groups, axis=1)
        self.basis = self.x / np.sqrt(groups)[:, None]
        for name in scan.covar:
            for column in _numeric(pooled[name]):
                self._add(column)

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


def _numeric(column: pd.Series):
    """A column of numbers as it is, and one of labels as indicators."""
    if pd.api.types.is_numeric_dtype(column):
        return [column.to_numpy(float)]
    return pd.get_dummies(column.astype(str)).to_numpy(float).T[1:]
