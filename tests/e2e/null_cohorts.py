"""Simulates cohorts in which no variant has an effect, and tests each variant's table of alleles as the tools do."""

import numpy as np
import pandas as pd
from scipy import special, stats

TOOLS = ["regenie", "regenie_firth_se", "saige", "plink2", "plink2_firth", "wald", "ssf_of_regenie"]


def deviance(ill, carried, cases, alleles):
    """Returns the likelihood-ratio statistic of `carried` alleles, `ill` of which are among the cases' `cases`."""

    def fit(some, of):
        return special.xlogy(some, some / of) + special.xlogy(of - some, 1 - some / of)

    return 2 * (fit(ill, carried) + fit(cases - ill, alleles - carried) - fit(cases, alleles))


def common_deviance(tables):
    """Returns that statistic for one odds ratio in several tables, each of which has its own intercept."""

    def likelihood(beta, ill, carried, cases, alleles):
        # The fitted odds of the other allele solve a quadratic equation.
        ratio, others = np.exp(beta), alleles - carried
        a, b = ratio * (alleles - cases), ratio * (carried - cases) + others - cases
        odds = (np.sqrt(b * b + 4 * a * cases) - b) / (2 * a)
        fitted = carried * np.log1p(odds * ratio) + others * np.log1p(odds)
        return ill * beta + cases * np.log(odds) - fitted

    def total(beta):
        return sum(likelihood(beta, *table) for table in tables)

    low, high = (np.full(len(tables[0][0]), end) for end in (-12.0, 12.0))
    for _ in range(50):
        left, right = (2 * low + high) / 3, (low + 2 * high) / 3
        rises = total(left) < total(right)
        low, high = np.where(rises, left, low), np.where(rises, high, right)
    return 2 * (total(low) - total(0 * low)).clip(0)


def _fit(ill, carried, cases, alleles, added):
    """Returns BETA and SE, with a count `added` to each cell. A half gives Firth's fit."""
    a, b = ill + added, carried - ill + added
    c, d = cases - ill + added, alleles - carried - cases + ill + added
    return np.log(a * d / (b * c)), np.sqrt(1 / a + 1 / b + 1 / c + 1 / d)


def _firth_statistic(ill, carried, cases, alleles):
    return deviance(ill + 0.5, carried + 1, cases + 1, alleles + 2)


def _mid_p(ill, carried, cases, alleles):
    """Returns the exact test that a saddlepoint approximates."""
    law = stats.hypergeom(alleles, cases, carried)
    same = law.pmf(ill) / 2
    return np.clip(2 * np.minimum(law.cdf(ill) - same, law.sf(ill) + same), 1e-300, 1)


def cohort(tool, variants, frequencies, people, cases, random, odds_ratio=1.0):
    """Returns a tool's table for `variants`, the counts of their alleles in cases, and those in everybody."""
    alleles, cases = 2 * people, 2 * cases
    raised = frequencies * odds_ratio / (1 + frequencies * (odds_ratio - 1))
    ill = random.binomial(cases, raised)
    carried = ill + random.binomial(alleles - cases, frequencies)
    table, share = (ill, carried, cases, alleles), cases / alleles
    with np.errstate(all="ignore"):
        variance = carried * (1 - carried / alleles) * share * (1 - share)
        beta, se = (ill - carried * share) / variance, variance**-0.5
        chisq = (beta / se) ** 2
        is_corrected, firth = chisq > 3.84, _fit(*table, 0.5)
        if tool == "saige":
            exact = stats.norm.isf(
                _mid_p(ill[is_corrected], carried[is_corrected], cases, alleles) / 2
            )
            chisq[is_corrected] = exact**2
        elif "regenie" in tool:
            corrected = [*firth, _firth_statistic(*table)]
            beta, se, chisq = np.where(is_corrected, corrected, [beta, se, chisq])
        elif tool != "score":
            is_firth = (ill == 0) | (ill == carried) | (tool == "plink2_firth")
            beta, se = np.where(is_firth & (tool != "wald"), firth, _fit(*table, 0))
            chisq = (beta / se) ** 2
        if tool in ("saige", "regenie_firth_se"):
            se = np.where(is_corrected, abs(beta) / np.sqrt(chisq), se)
    rows = variants[["CHROM", "POS"]].assign(
        EA=variants.ALT, OA=variants.REF, EAF=carried / alleles
    )
    rows = rows.assign(BETA=beta, SE=se, P=stats.chi2.sf(chisq, 1))
    if "plink2" in tool:
        rows = rows.assign(OBS_CT=people, **{"FIRTH?": np.where(is_firth, "Y", "N")})
    else:
        rows = rows.assign(N=people, **({"CHISQ": chisq} if tool.startswith("regenie") else {}))
    return pd.DataFrame(rows[np.isfinite(se) & (carried > 0)]), ill, carried
