"""The rule that no row may be nearly one or two sites' own, from docs/disclosure.md."""

from functools import cached_property

import numpy as np
from scipy.special import expit

from .fast import _maximum_likelihood

GRID = 1.2


def rounded(weight):
    return GRID ** np.round(np.log(weight) / np.log(GRID)) if weight > 0 else 0


def exposed(parts):
    """The sites that have nearly all of a sum, by limits that allow for rounded weights."""
    total = sum(parts.values())
    dominant = {site for site, own in parts.items() if GRID * own > 9 * (total - own)}
    counting = {site for site, own in parts.items() if own > GRID * 0.005 * total}
    return dominant, counting if len(counting) < 3 else dominant


def squares(dosages, columns=()):
    """What an intercept and `columns` leave of the dosages, with their mean for missing ones."""
    if np.isnan(dosages).all():
        return 0
    left = np.nan_to_num(dosages - np.nanmean(dosages))
    x = np.array([(it - it.mean()) / it.std() for it in columns if np.ptp(it) > 0]).T
    if x.size:
        left = left - x @ np.linalg.lstsq(x, left, rcond=1e-7)[0]
    return left @ left if left @ left > 1e-8 * len(left) else 0


class Shares:
    """`consenting` sites allow founder variants. One that dominates a scan has consented too."""

    def __init__(self, design, groups=(), consenting=()):
        self.design, outcomes = design, design.by_site(design.y)
        self.people, self.trait = (
            {site: rounded(len(y) * each(y)) * (len(y) >= 5) for site, y in outcomes.items()}
            for each in (lambda y: 1, lambda y: np.var(y - y[0]))
        )
        self.consenting = {*consenting, *exposed(self.people)[1], *exposed(self.trait)[1]}
        self.groups = groups if len(groups) > 1 else ()

    def weightings(self, weights, is_reducible):
        """The weights of all sites, and of each group that another scan could leave out."""
        within = ({site: weights.get(site, 0) for site in group} for group in self.groups)
        return [weights, *(it for it in within if is_reducible and not exposed(it)[1])]

    @cached_property
    def residual_weights(self):
        """The sites' weights in the null fit without offsets, on the scale of the trait."""
        design, y = self.design, self.design.y
        if design.logistic:
            fit = _maximum_likelihood(design.basis, y, np.zeros(len(design.basis)), steps=300)
            if fit is None:
                return self.trait
            fitted = expit(fit.coefficients @ design.basis)
            scale = y.var() / np.mean(fitted * (1 - fitted))
        else:
            fitted, own = design.basis @ y @ design.basis, design.own_basis
            scale = np.var(y - own @ y @ own) / np.var(y - fitted)
        left = design.by_site(y - fitted).items()
        return {site: rounded(scale * len(it) * it.var()) * (len(it) >= 5) for site, it in left}

    def allows(self, parts):
        dominant, few = exposed(parts)
        return (dominant or few) <= self.consenting

    def status(self, dosages, is_reducible=True, conditioning=(), male=None):
        """The status of a row that the rule keeps from being fitted, or None.

        The vectors are pooled, and `male` is given where males' dosages are halved.
        """
        here = self.design.by_site(dosages).items()
        alleles = ({site: np.nansum(abs(d - zero)) / len(d) for site, d in here} for zero in (0, 2))
        adjusted = self._variances(dosages, male)
        by_people, weightings = (
            self.weightings(it, is_reducible) for it in (self.people, self.trait)
        )
        weightings += [
            {site: self.residual_weights.get(site, 0) for site in it} for it in weightings
        ]

        def parts(weights, variances):
            return {site: weights.get(site, 0) * variances[site] for site in variances}

        def is_shared(variances):
            return all(self.allows(parts(weights, variances)) for weights in weightings)

        frequencies = (parts(weights, it) for it in alleles for weights in by_people if self.groups)
        if not (all(map(self.allows, frequencies)) and is_shared(adjusted)):
            return "WITHHELD"
        if not conditioning or is_shared(left := self._variances(dosages, male, conditioning)):
            return None
        before, after = (sum(parts(self.trait, it).values()) for it in (adjusted, left))
        return "COLLINEAR" if after < 0.1 * before else "WITHHELD"

    def _variances(self, dosages, male, conditioning=()):
        design, variances = self.design, {}
        male = np.zeros(len(dosages)) if male is None else male
        for site, rows in design.by_site(np.arange(len(dosages))).items():
            own = design.own[site][design.analysed[site]].T if site in design.own else ()
            columns = [*own, *(it[rows] for it in conditioning)]
            columns += [1.0 * np.isnan(dosages[rows])] if conditioning else []
            sexes = ((male[rows] == sex, factor) for sex, factor in ((0, 1), (1, 0.25)))
            sums = (by * squares(dosages[rows][it], [c[it] for c in columns]) for it, by in sexes)
            variances[site] = sum(sums) / len(rows)
        return variances
