"""What `scan loci --stepwise` should give for a linear scan, by `docs/results.md`."""

from collections.abc import Iterator

import numpy as np
from analyses import LOCUS_GAP, LOCUS_LOG10P, _dosages
from oracle import Data, Design, Model
from oracle.fill import filled
from scipy import special, stats

# A signal's lead, and the members of its credible set with their probabilities.
Signal = tuple[str, dict[str, float]]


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


def expected(data: Data, model: Model, estimates: list[dict]) -> Iterator[Signal]:
    """`estimates` are those of a complete scan of one chromosome. Only the regions come from them."""
    design, spans = Design(data, model, data.sites), []
    for hit in (int(row["POS"]) for row in estimates if float(row["LOG10P"]) >= LOCUS_LOG10P):
        start = spans.pop()[0] if spans and hit - LOCUS_GAP <= spans[-1][1] else hit - LOCUS_GAP
        spans.append((start, hit + LOCUS_GAP))
    for start, end in spans:
        rows = [row for row in estimates if start <= int(row["POS"]) <= end]
        dosages = (np.concatenate(_dosages(data, design, row)) for row in rows)
        genotypes = np.array([filled(values, design.groups) for values in dosages])
        yield from _search(design, [row["ID"] for row in rows], genotypes)


def _search(design: Design, names: list[str], dosages: np.ndarray) -> Iterator[Signal]:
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
        chisq, variance = scan([other for other in leads if other != lead])
        ratio = 50 * first / variance
        logs = (chisq * ratio / (1 + ratio) - np.log1p(ratio)) / 2
        pips = special.softmax(np.nan_to_num(logs, nan=-np.inf))
        members = (at for at, pip in enumerate(pips) if pips[pips > pip].sum() < 0.95)
        yield names[lead], {names[at]: pips[at] for at in members}
