"""Measures the CPU time that `--polygenic` adds to a scan, over all nodes.

    python bench/polygenic.py FOLDER [--people 620000] [--variants 3000] [--repeats 3]

Scans with and without the option take turns. The time for each variant of the source scan comes from two
runs with different numbers of variants, since the 22 null fits and their models cost the same in both.
"""

import argparse
import sys
import time
from pathlib import Path

import pandas as pd
from heterogeneity import cpu_seconds

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))
from e2e.cluster import Cluster, synth
from e2e.cohorts import COVARIATES


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    for name, default in ("people", 620_000), ("variants", 3000), ("repeats", 3):
        parser.add_argument(f"--{name}", type=int, default=default)
    args = parser.parse_args()
    size = {"sites": 14, "people": args.people, "variants": args.variants}
    data = synth(args.folder / "data", format="pgen", **size)
    model = ("--covar", ",".join(COVARIATES), "--site-intercepts")
    with Cluster(data, args.folder / "state", timeout=3600) as cluster:
        for trait in "height", "disease":
            for option in [[], ["--polygenic"]] * args.repeats:
                before, start = cpu_seconds(cluster), time.monotonic()
                cluster.wait(scan := cluster.submit("--pheno", trait, *model, *option))
                used = {role: round(s, 1) for role, s in (cpu_seconds(cluster) - before).items()}
                used["wall"] = round(time.monotonic() - start, 1)
                rows = pd.read_csv(cluster.results(scan), sep="\t", dtype={"CHROM": str})
                common = rows.ALT_FREQ.between(0.01, 0.99).sum()
                print(trait, *option, common, "common variants", used, flush=True)


if __name__ == "__main__":
    main()
