"""What a single database would give for a scan of the plan: its people, frequencies and fits."""

import numpy as np
import statsmodels.api as sm
from scipy.stats import norm, rankdata

from .cohorts import Cohorts
from .people import SITE, SITES, Array
from .study import Scan
from .traits import PCS


class PooledScan:
    def __init__(self, cohorts: Cohorts, scan: Scan) -> None:
        self.cohorts, self.scan, self.trait = cohorts, scan, evaluate(cohorts, scan["pheno"])
        self.covariates = np.column_stack([evaluate(cohorts, x) for x in scan["covar"].split(",")])
        is_binary = np.isin(self.trait[~np.isnan(self.trait)], [0, 1]).all()
        self.is_logistic = is_binary and scan["model"] != "cox"
        self.is_analysed = ~np.isnan(self.trait) & ~np.isnan(self.covariates).any(axis=1)
        for condition in filter(None, [scan["stratum"], scan["keep-if"]]):
            name, value = condition.split("=")
            self.is_analysed &= cohorts.columns[name] == (int(value) if value.isdigit() else value)
        # A site's batch without cases, or without controls, has no weight in a logistic fit.
        for batch in self.batches() if self.is_logistic else []:
            self.is_analysed[batch] = np.ptp(self.trait[batch]) > 0

    def batches(self) -> list[Array]:
        """Returns the analysed people of each batch of each site."""
        labels = np.char.add(SITE, self.cohorts.columns["batch"])
        return [self.is_analysed & (labels == it) for it in np.unique(labels[self.is_analysed])]

    def minor_alleles(self) -> tuple[Array, Array]:
        """Returns each variant's true minor allele frequency, and its number of carriers."""
        genotypes = self.cohorts.genotypes[:, self.is_analysed]
        frequency = genotypes.mean(axis=1) / 2
        commonest = np.where(frequency <= 0.5, 0, 2).astype(np.int8)
        return np.minimum(frequency, 1 - frequency), (genotypes != commonest[:, None]).sum(axis=1)

    def fit(self, variant: int) -> Array:
        """Returns BETA and SE. A site's intercept absorbs whatever fills a variant that it lacks."""
        trait, own_columns = self.trait.copy(), []
        covariates = self.covariates - self.covariates[self.is_analysed].mean(axis=0)
        components = 100 * np.column_stack([self.cohorts.columns[name] for name in PCS])
        batches = np.column_stack(self.batches())
        for here in (self.is_analysed & (SITE == site) for site in SITES):
            if not here.any():
                continue
            own = np.column_stack([batches[:, batches[here].any(axis=0)], components])
            own_columns.append(own * here[:, None])
            if self.scan["rint-residuals"] == "yes":
                local = np.column_stack([own, covariates])[here]
                left = trait[here] - local @ np.linalg.lstsq(local, trait[here])[0]
                trait[here] = norm.ppf((rankdata(left) - 0.5) / len(left))
        design = np.column_stack([self.cohorts.dosages[variant], covariates, *own_columns])
        model = sm.Logit if self.is_logistic else sm.OLS
        fitted = model(trait[self.is_analysed], design[self.is_analysed]).fit(disp=False)
        return np.array([fitted.params[0], fitted.bse[0]])


def evaluate(cohorts: Cohorts, expression: str) -> Array:
    """Computes one of the few kinds of expression that the plan has."""
    if expression.startswith("log("):
        return np.log(cohorts.columns[expression[4:-1]], dtype=float)
    return np.power(cohorts.columns[expression.removesuffix("^2")], 1 + expression.endswith("^2"))
