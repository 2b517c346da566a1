#!/usr/bin/env python3
"""Measures the CPU time of all nodes for pools, masks and scores, under the default policy.

bench/gene_costs.py genes [--people 620000] [--genes 300] [--cofit PROGRAM] [--data DIR]
bench/gene_costs.py scores [--people 620000] [--variants 4000]

Each cost is the difference from the same request without the thing measured, once the null fit is known.
"""

import argparse
import sys
import tempfile
import time
from pathlib import Path

import pandas as pd

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from e2e.cluster import COFIT, Cluster, synth
from genes import VARIANTS_PER_GENE
from meter import cpu_seconds
from scan import machine

MODEL = ("--covar", "age,sex", "--site-covar", "PC1-PC9", "--site-intercepts")


def cost(cluster: Cluster, *options: str | Path) -> tuple[str, float, float]:
    """Returns a scan's id, and its CPU and wall seconds."""
    pids = [node["pid"] for node in cluster.nodes()]
    before, began = sum(map(cpu_seconds, pids)), time.monotonic()
    if cluster.outcome(scan := cluster.submit(*options))["state"] == "held":
        cluster.as_approver(
            "scan", "approve", scan, "--reason", "a benchmark", "--few-people", check=False
        )
    cluster.wait(scan)
    return scan, sum(map(cpu_seconds, pids)) - before, time.monotonic() - began


def genes(cluster: Cluster, scratch: Path) -> None:
    names, out = scratch / "names.txt", scratch / "masks.tsv"
    for trait in "apob", "disease", "rare_disease":
        model = ("--pheno", trait, *MODEL)
        rows = pd.read_csv(cluster.results(cost(cluster, *model)[0]), sep="\t")
        pools = rows.ID[rows.REF == "N"]
        seconds = []
        for chosen in 3 * [pools[::10], pools]:
            names.write_text("\n".join(chosen))
            seconds.append(cost(cluster, *model, "--extract", names)[1])
        of_pool = (sum(seconds[1::2]) - sum(seconds[::2])) / (3 * 0.9 * len(pools))
        plain = cost(cluster, *model)
        scan, cpu, wall = cost(cluster, *model, "--masks")
        cluster.run("scan", "genes", scan, "--out", scratch / "genes.tsv", "--masks-out", out)
        masks = pd.read_csv(out, sep="\t")
        masks = masks[masks.UNITS.str.contains(",")]
        print(
            f"{trait}: {plain[1]:.1f} s for {len(rows)} rows,",
            f"{1000 * of_pool:.2f} ms a pool,",
            f"{1000 * (cpu - plain[1]) / len(masks):.1f} ms a mask; {len(masks)} masks of",
            f"{masks.UNITS.str.count(',').mean() + 1:.1f} units in {wall - plain[2]:.1f} s,",
            f"{masks.BETA.isna().sum()} without an estimate",
            flush=True,
        )


def scores(cluster: Cluster, scratch: Path) -> None:
    base = cost(cluster, "--pheno", "height", *MODEL)[0]
    rows = pd.read_csv(cluster.results(base), sep="\t").dropna(subset="BETA")
    names = {"CHROM": "hm_chr", "POS": "hm_pos", "ALT": "effect_allele", "REF": "other_allele"}
    public = rows[list(names)].rename(columns=names).assign(effect_weight=rows.BETA.abs() ** 0.1)
    public.to_csv(scratch / "public.txt", sep="\t", index=False)
    (weights := cluster.data / "scores/PGS.weights").unlink(missing_ok=True)
    weights.parent.mkdir(exist_ok=True)
    cluster.run("score", "prepare", scratch / "public.txt", "--scan", base, "--out", weights)
    count, seconds = len(pd.read_csv(weights, sep="\t", comment="#")), []
    cluster.up()
    for trait, covariates in [
        ("height", "age"),
        ("height", "age,PGS"),
        ("disease", "age"),
        ("disease", "age,PGS"),
        ("disease", "sex"),
        ("disease", "sex,PGS"),
    ]:
        seconds.append(
            cost(
                cluster,
                "--pheno",
                trait,
                "--covar",
                covariates,
                "--site-intercepts",
                "--no-variants",
            )[1]
        )
    weights.unlink()
    uses = ["its first use", "other people", "the same people"]
    print(f"a score of {count} variants, where a fit takes {seconds[2]:.1f} s:")
    for use, without, with_score in zip(uses, seconds[::2], seconds[1::2], strict=True):
        print(f"{use}: {1000 * (with_score - without) / count:.2f} ms a variant", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("what", choices=["genes", "scores"])
    parser.add_argument("--people", type=int, default=620_000)
    parser.add_argument("--genes", type=int, default=300)
    parser.add_argument("--variants", type=int, default=4000, help="for scores")
    parser.add_argument("--threads", type=int, default=2, help="of each site's worker")
    parser.add_argument("--cofit", type=Path, default=COFIT)
    parser.add_argument("--data", type=Path, help="keep the cohorts here, for the next run")
    args = parser.parse_args()
    print(*machine().values(), f"{args.people} people", sep="; ", flush=True)
    with tempfile.TemporaryDirectory() as name:
        scratch = Path(name)
        data = args.data or scratch / "data"
        if not data.exists() and args.what == "genes":
            size = {"people": args.people, "variants": VARIANTS_PER_GENE * args.genes}
            synth(data, args.cofit, "--genes", format="bed", **size)
        elif not data.exists():
            synth(data, args.cofit, people=args.people, variants=args.variants)
        with Cluster(
            data, scratch / "state", {}, args.cofit, None, threads=args.threads
        ) as cluster:
            {"genes": genes, "scores": scores}[args.what](cluster, scratch)


if __name__ == "__main__":
    main()
