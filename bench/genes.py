#!/usr/bin/env python3
"""Measures the false positives of gene tests, over nominal.

bench/genes.py [--traits 20] [--genes 2000]
"""

import argparse
import sys
import tempfile
from pathlib import Path

import numpy as np
import pandas as pd

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from e2e.cluster import Cluster, synth
from scan import machine
from strata import NULLS

# `cofit synth --genes` makes one gene for each this many variants.
VARIANTS_PER_GENE = 48


def calibration(scratch: Path, traits: int, genes: int) -> None:
    size = {"sites": 4, "people": 20_000, "variants": VARIANTS_PER_GENE * genes}
    data, random = synth(scratch / "data", None, "--genes", **size), np.random.default_rng(1)
    nulls = {"normal": lambda z, random: z + random.normal(size=len(z)), **NULLS}
    for path in sorted(data.glob("sites/*/phenotypes.tsv")):
        table = pd.read_csv(path, sep="\t")
        drawn = {
            f"y{kind}_{number}": draw((table.age - 55) / 10, random)
            for kind, draw in enumerate(nulls.values())
            for number in range(traits)
        }
        table.join(pd.DataFrame(drawn)).to_csv(path, sep="\t", index=False, na_rep="NA")
    print("| null | test | genes | at 1e-2 | at 1e-3 | at 1e-4 |\n" + "|---" * 6 + "|")
    with Cluster(data, scratch / "state", timeout=None, policy="none") as cluster:
        for kind, null in enumerate(nulls):
            tables = []
            for number in range(traits):
                scan = cluster.submit("--pheno", f"y{kind}_{number}", "--covar", "age", "--masks")
                cluster.wait(scan)
                cluster.run("scan", "genes", scan, "--out", scratch / "genes.tsv")
                tables.append(pd.read_csv(scratch / "genes.tsv", sep="\t"))
            for column, found in pd.concat(tables).filter(like="LOG10P").items():
                if len(found := found.dropna()):
                    ratios = [f"{(found > it).mean() * 10**it:.2f}" for it in (2, 3, 4)]
                    print("", null, column, len(found), *ratios, "", sep=" | ", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--traits", type=int, default=20, help="null traits of each kind")
    parser.add_argument("--genes", type=int, default=2000)
    options = parser.parse_args()
    print(*machine().values(), sep="; ", flush=True)
    with tempfile.TemporaryDirectory() as scratch:
        calibration(Path(scratch), options.traits, options.genes)


if __name__ == "__main__":
    main()
