"""Measures the calibration of `cofit fit` under the null, with a registered score.

    PYTHONPATH=bench:tests python bench/null_fits.py [--traits 200] [--seed 1] [--cofit PROGRAM]

No trait depends on the score, but each depends on age, and its mean differs between the sites. For
Mendelian randomisation, each shares a confounder with an exposure that the score raises.
"""

import argparse
import tempfile
import time
from pathlib import Path

import numpy as np
import pandas as pd
from e2e.cluster import COFIT, Cluster, synth
from e2e.cohorts import edit_phenotypes
from scipy import special, stats

MODEL = ["--covar", "age,rint(PGS)", "--site-intercepts"]
KINDS = ["linear", "logistic", "cox"]


def with_null_traits(table: pd.DataFrame, count: int, random: np.random.Generator) -> pd.DataFrame:
    people, columns = len(table), {}
    risk = 0.02 * (table.age.fillna(55) - 55)
    for number in range(count):
        level, confounder = risk + random.normal(0, 0.2), random.normal(size=people)
        columns[f"exposure{number}"] = (table.biomarker + confounder).round(4)
        columns[f"linear{number}"] = (level + 0.5 * confounder + random.normal(size=people)).round(
            4
        )
        columns[f"logistic{number}"] = 1 * (random.random(people) < special.expit(level - 2.5))
        onset, end = random.exponential(60 * np.exp(-level)), random.uniform(1, 15, people)
        columns[f"cox{number}"] = 1 * (onset < end)
        columns[f"years{number}"] = np.minimum(onset, end).round(2) + 0.01
    return pd.concat([table, pd.DataFrame(columns)], axis=1)


def calibration(p: pd.Series) -> dict[str, float]:
    return {
        "tests": len(p),
        "mean chi-square": stats.chi2.isf(p, 1).mean(),
        "under 0.05": (p < 0.05).mean(),
        "Kolmogorov-Smirnov p": stats.kstest(p, "uniform").pvalue,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cofit", type=Path, default=COFIT)
    parser.add_argument("--traits", type=int, default=200, help="of each kind")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="cofit-fits-") as scratch:
        folder, random = Path(scratch), np.random.default_rng(args.seed)
        data = synth(
            folder / "data", args.cofit, "--biomarker", sites=5, people=8000, seed=args.seed
        )
        edit_phenotypes(data, lambda _, table: with_null_traits(table, args.traits, random))
        plan, out = ["name,pheno,model,time"], folder / "fits.tsv"
        for number in range(args.traits):
            plan += [f"{kind}{number},{kind}{number},," for kind in KINDS[:2]]
            plan.append(f"cox{number},cox{number},cox,years{number}")
        (folder / "plan.csv").write_text("\n".join(plan))
        with Cluster(data, folder / "state", {}, args.cofit, 3600, register="age") as cluster:
            cluster.wait(base := cluster.submit("--pheno", "height", "--site-intercepts"))
            weights = "--out", data / "scores/PGS.weights"
            cluster.run("score", "prepare", data / "scores/biomarker.txt", "--scan", base, *weights)
            cluster.up()
            start = time.monotonic()
            cluster.run(
                "study", "submit", folder / "plan.csv", "--name=all", "--no-variants", *MODEL
            )
            cluster.run("fit", "--study", "all", "--out", out)
            print(f"{len(plan) - 1} fits took {time.monotonic() - start:.0f} s")
            fits = pd.read_csv(out, sep="\t").query("TERM == 'rint(PGS)'")
            found = {kind: fits.P[fits.NAME.str.startswith(kind)] for kind in KINDS}
            causal = ["--covar=age", "--site-intercepts", "--instrument=PGS"]
            rows = []
            for number in range(args.traits):
                columns = f"--pheno=linear{number}", f"--exposure=exposure{number}"
                cluster.run("fit", *columns, *causal, "--out", out)
                rows.append(pd.read_csv(out, sep="\t"))
            found["Mendelian randomisation"] = pd.concat(rows).P
    print(pd.DataFrame({kind: calibration(p) for kind, p in found.items()}).T.round(3).to_string())


if __name__ == "__main__":
    main()
