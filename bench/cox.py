"""Measures the cost of `--model cox` over all nodes, and its calibration when events are rare.

    python bench/cox.py FOLDER [--people 620000] [--variants 4000] [--rates 0.1 0.002]

The events depend on age, sex and site, and on no variant. Each rate is scanned on one variant and then on
all, and the difference is projected to 9 million variants.
"""

import argparse
import sys
from pathlib import Path

import numpy as np
import pandas as pd
from heterogeneity import cpu_seconds

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))
from e2e.cluster import Cluster, synth
from e2e.cohorts import COVARIATES, edit_phenotypes


def add_events(table: pd.DataFrame, rates: list[float], seed: bytes) -> pd.DataFrame:
    random, size = np.random.default_rng(list(seed)), len(table)
    table["age_in"] = (table.age + random.random(size)).round(3)
    risk = np.exp(0.06 * (table.age - table.age.mean()) + 0.5 * (table.sex - table.sex.mean()))
    for k, rate in enumerate(rates):
        wait = random.exponential(size=size) * random.uniform(8, 16) / (rate * risk)
        follow_up = random.uniform(5, 15, size)
        table[f"age_out{k}"] = (table.age_in + np.minimum(wait, follow_up) + 0.001).round(3)
        table[f"event{k}"] = (wait < follow_up) * 1
    return table


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--rates", type=float, nargs="+", default=[0.1, 0.002])
    for name, default in ("people", 620_000), ("variants", 4000), ("sites", 14):
        parser.add_argument(f"--{name}", type=int, default=default)
    args = parser.parse_args()
    size = {"sites": args.sites, "people": args.people, "variants": args.variants}
    if not (data := args.folder / "data").exists():
        synth(data, format="pgen", **size)
    edit_phenotypes(data, lambda site, table: add_events(table, args.rates, site.encode()))
    with Cluster(data, args.folder / "state", timeout=3600, threads=1) as cluster:
        first = pd.read_csv(data / "variants.tsv", sep="\t", nrows=1).iloc[0]
        for k, rate in enumerate(args.rates):
            model = f"--model cox --pheno event{k} --time age_out{k} --entry age_in".split()
            costs = []
            for region in ["--region", f"{first.CHROM}:{first.POS}-{first.POS}"], []:
                before = cpu_seconds(cluster)
                scan = cluster.submit(*model, "--covar", ",".join(COVARIATES), *region)
                cluster.wait(scan)
                sent = max(cluster.scan_status(scan)["bytes_up"].values())
                costs.append([sum(dict(cpu_seconds(cluster) - before).values()), sent])
            hours, gigabytes = np.diff(costs, axis=0)[0] * 9e6 / args.variants / [3600, 1e9]
            rows = pd.read_csv(cluster.results(scan), sep="\t", dtype={"CHROM": str})
            print(
                f"rate {rate}: {rows.N_CASES.max()} events, {costs[0][0]:.0f} s to start,", end=""
            )
            print(f" {hours:.1f} core-hours, {gigabytes:.1f} GB a site")
            print("  rows:", rows.METHOD.fillna(rows.STATUS).value_counts().to_dict())
            below = {level: int((rows.P < level).sum()) for level in (1e-2, 1e-3, 1e-4, 1e-5)}
            print(f"  of {rows.P.count()} p-values, below:", below, flush=True)


if __name__ == "__main__":
    main()
