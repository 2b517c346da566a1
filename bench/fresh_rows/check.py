"""Compares all of a scan's rows with the pooled fits."""

from pathlib import Path

import numpy as np
import oracle.design
from oracle import Data, Model, Report, Variant
from oracle.comparison import _check_row, _variant
from oracle.design import Design, Fit, NobodyLeft
from oracle.options import _PooledFit
from oracle.rows import Expected, passes_carrier_filter
from pooled import Floats, PooledFits, quickly_separated

oracle.design.separated = quickly_separated

# The variants that are fitted at once have about this many dosages, so that they stay in the cache.
BLOCK_DOSAGES = 60_000
# Beyond this BETA or SE, the float64 fits here are too coarse. `bench/rounding.py` checks such rows.
MAX_SIZE = 1e5
# From this SE on, docs/models.md allows a row to have no estimate.
MIN_SE_WITHOUT_ESTIMATE = 300


class Checker:
    """Holds a cohort's dosages as its files have them, read by other people's libraries."""

    def __init__(self, folder: Path):
        self.data = Data(folder)
        self.data.dosages = {it: self.data.dosages(it) for it in self.data.listed}.__getitem__
        self.variants = {id_: variant for variant, id_ in self.data.listed.items()}
        for site in self.data.sites.values():
            names = (site.folder / "phenotypes.tsv").open().readline().split()
            table = site.phenotypes([name for name in names if name != "IID"])
            site.has = table.__contains__
            site.phenotypes = lambda names, table=table: table[list(names)].copy()

    def has_model(self, model: Model, min_carriers: int) -> bool:
        """Whether a scan must complete. A small stratum of a rare trait can be without anybody who
        is not separated, or without enough carriers of a conditioning variant."""
        try:
            design = _PooledFit(self.data, model, self.variants).design
        except NobodyLeft:
            return False
        given = (self.data.dosages(self.variants[id_]) for id_ in model.condition)
        return all(
            passes_carrier_filter(it, design.analysed, min_carriers, design.own) for it in given
        )

    def check(self, model: Model, rows: list[dict[str, str]]) -> Report:
        """The carrier filter is not checked, and withheld rows are not counted."""
        report, pooled = Report(), _PooledFit(self.data, model, self.variants)
        if [row["ID"] for row in rows] != list(self.variants):
            report.problems.append("the rows are not those of the variant list")
        rows = [row for row in rows if row["STATUS"] != "WITHHELD"]
        for chromosome in sorted({row["CHROM"] for row in rows}):
            design = pooled.design_for(chromosome)
            fits, size = PooledFits(design), max(4, BLOCK_DOSAGES // len(design.y))
            part = [row for row in rows if row["CHROM"] == chromosome]
            for start in range(0, len(part), size):
                block = part[start : start + size]
                calls, genotypes = zip(*(self._genotype(pooled, _variant(row)) for row in block))
                for row, called, fit in zip(block, calls, fits.fit(np.array(genotypes))):
                    _judge(row, called, fit, design, report)
        return report

    def _genotype(self, pooled: _PooledFit, variant: Variant) -> tuple[Expected, Floats]:
        dosages = pooled._pooled(self.data.dosages(variant))
        is_called = ~np.isnan(dosages)
        frequency = dosages[is_called].mean() / 2
        return Expected("OK", is_called.sum(), frequency), pooled._genotype(variant)


def _judge(
    row: dict[str, str], called: Expected, fit: Fit | str, design: Design, report: Report
) -> None:
    if fit == "NO_CONVERGENCE":
        report.problems.append(f"{row['ID']}: the pooled fit did not converge")
    elif isinstance(fit, str):
        _check_row(row, called._replace(status=fit), design, report)
    elif row["STATUS"] == "NO_CONVERGENCE" and fit.se > MIN_SE_WITHOUT_ESTIMATE:
        print(f"{row['ID']} has no estimate, and its SE is {fit.se:.2g}", flush=True)
        _check_row(row, called._replace(status="NO_CONVERGENCE"), design, report)
    elif max(abs(fit.beta), fit.se) < MAX_SIZE:
        _check_row(row, called._replace(fit=fit), design, report)
