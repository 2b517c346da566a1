"""Counts the rows that the rule on sites' shares withholds, by the oracle's copy of it.

    ./test.sh --setup
    .venv/bin/python bench/founder_variants.py DATA TRAIT [GROUP ...]

DATA is a folder from `cofit synth`, and each privacy GROUP lists its sites with commas.
"""

import sys
from collections import Counter
from pathlib import Path

import numpy as np

sys.path.insert(1, str(Path(__file__).resolve().parents[1] / "tests"))

from oracle import Data, Scan, Variant  # noqa: E402
from oracle.design import Design  # noqa: E402
from oracle.rows import exposes_a_group, passes_carrier_filter  # noqa: E402
from oracle.shares import Shares  # noqa: E402


def count(data: Data, trait: str, groups: list[list[str]]) -> Counter[str]:
    design = Design(data, Scan(trait, site_intercepts=True), data.sites)
    whole, grouped = Shares(design), Shares(design, groups)

    def judge(variant: Variant) -> str:
        dosages = data.dosages(variant)
        if not passes_carrier_filter(dosages, design.analysed, 20):
            return "too few carriers"
        pooled = np.concatenate([dosages[site][rows] for site, rows in design.analysed.items()])
        if whole.status(pooled):
            return "withheld"
        is_reducible = not exposes_a_group(dosages, groups)
        return "withheld for a group" if grouped.status(pooled, is_reducible) else "published"

    return Counter(map(judge, data.listed))


if __name__ == "__main__":
    folder, trait, *groups = sys.argv[1:]
    for verdict, number in count(Data(folder), trait, [it.split(",") for it in groups]).items():
        print(number, verdict)
