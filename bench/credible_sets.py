"""Measures how often the 95% credible sets of `cofit scan loci --stepwise` hold a causal variant.

    .venv/bin/python bench/credible_sets.py [--traits 10] [--seed 1]

Each trait has one to three causal variants in each of 20 loci of linked variants.
"""

import argparse
import sys
import tempfile
from pathlib import Path

import numpy as np
import pandas as pd
from scipy.special import expit

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))
from e2e.cluster import COFIT, NO_ADMISSION, Cluster
from e2e.test_signals import linked_alleles, stepwise
from known_issues.study import Study, snps, variant_id

LOCI = [snps(30, str(chromosome)) for chromosome in range(1, 21)]
# A causal variant's expected Z score is drawn from this range, before the other loci dilute it.
Z_SCORES = 5, 12


def plant(study: Study, trait: str, is_binary: bool) -> dict[str, set[str]]:
    """Adds a trait, and returns the ids of its causal variants on each chromosome."""
    random, score, causal = study.random, np.zeros(len(study.home)), {}
    for locus in LOCI:
        chosen = [locus[it] for it in random.choice(len(locus), random.integers(1, 4), False)]
        causal[locus[0].chromosome] = set(map(variant_id, chosen))
        for variant in chosen:
            centred = study.dosages[variant] - study.dosages[variant].mean()
            z = random.choice([-1, 1]) * random.uniform(*Z_SCORES)
            score += z * centred / np.linalg.norm(centred)
    is_case = random.random(len(score)) < expit(2 * score)
    study.table[trait] = 1 * is_case if is_binary else (score + study.normal()).round(4)
    return causal


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cofit", type=Path, default=COFIT)
    parser.add_argument("--traits", type=int, default=10, help="of each model")
    parser.add_argument("--seed", type=int, default=1)
    args, sets = parser.parse_args(), []
    with tempfile.TemporaryDirectory(prefix="cofit-sets-") as scratch:
        study = Study(folder := Path(scratch), [], sites=4, people=5000)
        study.random = np.random.default_rng(args.seed)
        for locus in LOCI:
            for variant, alleles in linked_alleles(study.random, locus, (2, len(study.home))):
                study.dosages[variant] = alleles.sum(axis=0) * 1.0
        traits = {
            (model, f"{model}{number}"): plant(study, f"{model}{number}", model == "logistic")
            for model in ("linear", "logistic")
            for number in range(args.traits)
        }
        with Cluster(study.write(), folder / "state", NO_ADMISSION, args.cofit, 1800) as cluster:
            for (model, trait), causal in traits.items():
                cluster.wait(scan := cluster.submit("--pheno", trait, "--covar", "age"))
                for row in stepwise(cluster, scan, folder)[0].itertuples():
                    planted, members = causal[row.CHROM], str(row.CREDIBLE_SET).split(",")
                    covers = np.nan if pd.isna(row.CREDIBLE_SET) else any(planted & {*members})
                    sets.append((model, len(planted), float(covers), len(members)))
    table = pd.DataFrame(sets, columns=["model", "causal", "covers", "members"])
    columns = {"signals": "size", "sets": "count", "coverage": "mean"}
    print(table.groupby(["model", "causal"]).covers.agg(**columns).round(3))
    print(f"{table.covers.mean():.1%} of {table.covers.count()} sets hold a causal variant")
    print(f"a set has {table.dropna().members.mean():.1f} variants on average")


if __name__ == "__main__":
    main()
