"""The combination of log odds ratios that `docs/strata.md` defines, in plain SciPy."""

from typing import NamedTuple

import numpy as np
from scipy import optimize, special


class Row(NamedTuple):
    """One input's estimate. `method` is ML, LOGF, FIRTH or SCORE, and `chisq` is NaN for a Wald test."""

    beta: float
    se: float
    chisq: float
    method: str
    frequency: float
    case_share: float


def _log_f(beta):
    return -np.log(np.cosh(beta / 2)), -np.tanh(beta / 2) / 2, np.cosh(beta / 2) ** -2 / 4


def _curve(row):
    """Returns a point of the unpenalised log likelihood, and its slope, information and skewness there."""
    beta, rarity, weight = row.beta, 1 - 2 * row.frequency, row.se**-2

    def risk(at):
        return special.expit(special.logit(row.case_share) + rarity * at)

    def skewness_at(at):
        return rarity * (1 - 2 * risk(at))

    if row.method == "SCORE":
        return 0, weight * beta, weight, skewness_at(0)
    growth = np.log(risk(beta) * (1 - risk(beta)) / (risk(0) * (1 - risk(0))))
    penalties = {"LOGF": _log_f(beta), "FIRTH": (growth / 2, skewness_at(beta) / 2, 0)}
    value, slope, information = penalties.get(row.method, (0, 0, 0))
    weight -= information

    def excess(skewness):
        # This function is 2 (exp(t) - 1 - t) / t^2.
        fall = weight * beta**2 * special.hyp1f1(1, 3, -skewness * beta)
        return fall + 2 * (value - slope * beta) - row.chisq

    if abs(beta) < 0.05:
        skewness = skewness_at(beta / 2)
    elif not abs(row.chisq * (row.se / beta) ** 2 - 1) > 1e-4:
        skewness = growth / beta
    elif excess(-2) * excess(2) > 0:
        skewness = min([-2, 2], key=lambda end: abs(excess(end)))
    else:
        skewness = optimize.brentq(excess, -2, 2, xtol=1e-15)
    return beta, -slope, weight, skewness


def common_effect(rows):
    """Returns BETA, SE and the test statistic of two rows or more."""
    at, slope, weight, skewness = np.transpose([*map(_curve, rows)])
    skewness /= np.maximum(1, -skewness * slope / weight)

    def fit(penalty):
        def total(beta):
            away = beta - at
            value = slope * away - weight * away**2 / 2 * special.hyp1f1(1, 3, skewness * away)
            score = slope - weight * away * special.exprel(skewness * away)
            return np.sum([value, score, weight * np.exp(skewness * away)], axis=1) + penalty(beta)

        if total(-30)[1] * total(30)[1] > 0:
            return np.nan, np.inf, np.nan
        beta = optimize.brentq(lambda it: total(it)[1], -30, 30, xtol=1e-15)
        return beta, total(beta)[2] ** -0.5, 2 * (total(beta)[0] - total(0)[0])

    beta, se, statistic = plain if (plain := fit(lambda _: 0))[1] ** -2 >= 0.75 else fit(_log_f)
    weights = np.array([row.se**-2 for row in rows])
    if (len(rows) - 1 + sum(row.method == "FIRTH" for row in rows)) * weights.sum() ** -0.5 <= 0.5:
        beta, se = np.average([row.beta for row in rows], weights=weights), weights.sum() ** -0.5
    return beta, se, statistic
