"""Measures the false positives of `--model cox` when events and carriers are both rare.

    python bench/cox_calibration.py FOLDER [--people 30000] [--variants 100000] [--rate 0.003]

The variants are independent hard calls, and no event depends on any. The table has the observed number of
p-values below each level over the expected number, for the default test and for Wald's.
"""

import argparse
import sys
from pathlib import Path

import numpy as np
import pandas as pd
from cox import add_events
from scipy.stats import chi2

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))
from e2e.cluster import NO_ADMISSION, Cluster
from e2e.cohorts import declare, write_phenotypes

FREQUENCIES = [0.001, 0.005, 0.02, 0.2]
SITES = "abc"
# The two bits of a .bed file for 0, 1 and 2 copies of the first allele.
BED_CODES = np.array([3, 2, 0], np.uint8)


def write_genotypes(folder: Path, people: list[str], variants: int) -> None:
    random = np.random.default_rng([*folder.name.encode(), 0])
    (folder / "genotypes.fam").write_text("".join(f"0 {person} 0 0 0 -9\n" for person in people))
    lines = (f"1\tv{k}\t0\t{1000 * (k + 1)}\tG\tA\n" for k in range(variants))
    (folder / "genotypes.bim").write_text("".join(lines))
    with open(folder / "genotypes.bed", "wb") as bed:
        bed.write(b"\x6c\x1b\x01")
        for k in range(variants):
            codes = BED_CODES[random.binomial(2, FREQUENCIES[k % 4], (4, len(people) // 4))]
            bed.write((codes[0] | codes[1] << 2 | codes[2] << 4 | codes[3] << 6).tobytes())
    declare(folder, strand="forward")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    for name, default in ("people", 30_000), ("variants", 100_000), ("rate", 0.003):
        parser.add_argument(f"--{name}", type=type(default), default=default)
    args = parser.parse_args()
    data, size = args.folder / "data", args.people // (4 * len(SITES)) * 4
    for site in SITES:
        order = np.arange(size)
        table = pd.DataFrame({"IID": [f"{site}{k}" for k in order]})
        table = table.assign(age=40 + order % 31, sex=1 + order % 2)
        write_phenotypes(data / "sites" / site, add_events(table, [args.rate], site.encode()))
        write_genotypes(data / "sites" / site, list(table.IID), args.variants)
    model = "--model cox --pheno event0 --time age_out0 --entry age_in --covar age,sex"
    with Cluster(data, args.folder / "state", NO_ADMISSION, timeout=3600, threads=2) as cluster:
        rows = pd.read_csv(cluster.scan(*model.split()), sep="\t")
    print(rows.N_CASES.max(), "events;", rows.METHOD.fillna(rows.STATUS).value_counts().to_dict())
    rows = rows.assign(WALD=chi2.sf(rows.Z**2, 1), FREQ=np.resize(FREQUENCIES, len(rows)))
    rows = rows[rows.STATUS == "OK"]
    levels = [(test, level) for test in ("P", "WALD") for level in (1e-2, 1e-3, 1e-4)]
    ratios = pd.DataFrame({(test, level): (rows[test] < level) / level for test, level in levels})
    print(ratios.groupby(rows.FREQ).mean().round(2))


if __name__ == "__main__":
    main()
