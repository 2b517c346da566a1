"""What `scan loci --stepwise` and `scan coloc` should give for linear scans, by `docs/fine-mapping.md`."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from analyses import LOCUS_GAP, LOCUS_LOG10P, _dosages
from oracle import Data, Design, Model
from oracle.fill import filled
from scipy import special, stats

# A signal's lead, and the members of its credible set with their probabilities.
Signal = tuple[str, dict[str, float]]
# The prior probabilities that a variant is causal for one of two traits, and for both.
PRIOR_OF_ONE, PRIOR_OF_BOTH = 1e-4, 1e-5


class Evidence(NamedTuple):
    """A signal's lead, its region's listed variants, and the log Bayes factor of each variant that has a row."""

    lead: str
    region: set[str]
    logs: dict[str, float]
    # The leads on which it is conditioned.
    given: list[str]

    def signal(self) -> Signal:
        pips = dict(zip(self.logs, special.softmax([*self.logs.values()])))
        larger = lambda pip: sum(other for other in pips.values() if other > pip)
        return self.lead, {name: pip for name, pip in pips.items() if larger(pip) < 0.95}


def posteriors(first: Evidence, second: Evidence) -> np.ndarray:
    """H0 to H4, by summing over every pair of variants. NaN if a signal lies mostly elsewhere."""
    sides = [it.logs | dict.fromkeys(it.given, 0.0) for it in (first, second)]
    shared = [name for name in sides[0] if name in sides[1]]
    one, two = (np.array([side[name] for name in shared]) for side in sides)
    totals = [special.logsumexp(it) for it in (one, two)]
    if any(a - special.logsumexp([*b.values()]) < np.log(0.5) for a, b in zip(totals, sides)):
        return np.full(5, np.nan)
    pairs, is_same = np.add.outer(one, two), np.eye(len(shared), dtype=bool)
    sums = [0, *totals, special.logsumexp(pairs[~is_same]), special.logsumexp(pairs[is_same])]
    priors = [1, PRIOR_OF_ONE, PRIOR_OF_ONE, PRIOR_OF_ONE**2, PRIOR_OF_BOTH]
    return special.softmax(np.log(priors) + sums)


def wrong_pairs(rows: list[dict], first: list[Evidence], second: list[Evidence]) -> Iterator[str]:
    wanted = {
        (a.lead, b.lead): posteriors(a, b) for a in first for b in second if a.region & b.region
    }
    cells = lambda row: [float(row[f"PP_H{it}"].replace("NA", "nan")) for it in range(5)]
    found = {(row["LEAD_1"], row["LEAD_2"]): cells(row) for row in rows}
    if len(rows) != len(wanted) or found.keys() != wanted.keys():
        yield f"the pairs are {[*found]}, not {[*wanted]}"
    for leads in found.keys() & wanted.keys():
        if not np.allclose(found[leads], wanted[leads], rtol=0, atol=1e-3, equal_nan=True):
            yield f"{leads} have {found[leads]}, not {wanted[leads]}"


def reported(rows: list[dict]) -> Iterator[Signal]:
    for row in rows:
        members = zip(row["CREDIBLE_SET"].split(","), row["PIP"].split(","))
        yield row["ID"], {name: float(pip) for name, pip in members if pip != "NA"}


def agree(found: list[Signal], wanted: list[Signal]) -> bool:
    return len(found) == len(wanted) and all(
        (lead, pips.keys()) == (other, others.keys())
        and all(abs(pips[name] - others[name]) < 1e-3 for name in pips)
        for (lead, pips), (other, others) in zip(found, wanted)
    )


def expected(data: Data, model: Model, estimates: list[dict]) -> Iterator[Evidence]:
    """`estimates` are those of a complete scan of one chromosome. Only the regions come from them."""
    design, spans = Design(data, model, data.sites), []
    for hit in (int(row["POS"]) for row in estimates if float(row["LOG10P"]) >= LOCUS_LOG10P):
        start = spans.pop()[0] if spans and hit - LOCUS_GAP <= spans[-1][1] else hit - LOCUS_GAP
        spans.append((start, hit + LOCUS_GAP))
    for start, end in spans:
        rows = [row for row in estimates if start <= int(row["POS"]) <= end]
        dosages = (np.concatenate(_dosages(data, design, row)) for row in rows)
        genotypes = np.array([filled(values, design.groups) for values in dosages])
        places = (it for it in data.listed.items() if it[0].chromosome == rows[0]["CHROM"])
        region = {name for variant, name in places if start <= variant.position <= end}
        yield from _search(design, region, [row["ID"] for row in rows], genotypes)


def _search(
    design: Design, region: set[str], names: list[str], dosages: np.ndarray
) -> Iterator[Evidence]:
    def scan(given: list[int]) -> tuple[np.ndarray, np.ndarray]:
        """Each variant's chi-square and squared standard error, or NaN if it is collinear."""
        basis = np.linalg.qr(np.r_[design.x, dosages[given]].T)[0]
        y, g = design.y - design.y @ basis @ basis.T, dosages - dosages @ basis @ basis.T
        squares = np.where((g**2).sum(1) > 1e-7, (g**2).sum(1), np.nan)
        explained = (g @ y) ** 2 / squares
        scale = (y @ y - explained) / (design.degrees_of_freedom - len(given))
        return explained / scale, scale / squares

    leads, first = [], scan([])[1]
    while True:
        chisq, variance = scan(leads)
        best = np.where(variance < 10 * first, chisq, 0).argmax()
        if not stats.f.sf(chisq[best], 1, design.degrees_of_freedom - len(leads)) < 1e-6:
            break
        leads.append(best)
    for lead in leads:
        chisq, variance = scan(given := [other for other in leads if other != lead])
        ratio = 50 * first / variance
        logs = (chisq * ratio / (1 + ratio) - np.log1p(ratio)) / 2
        logs = {name: log for name, log in zip(names, logs) if not np.isnan(log)}
        yield Evidence(names[lead], region, logs, [names[at] for at in given])
