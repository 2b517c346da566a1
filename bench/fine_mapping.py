"""Measures the search for signals and `scan coloc` on ten sites of several ancestries.

    PYTHONPATH=bench:tests python bench/fine_mapping.py [--pairs 3] [--seed 1] [--cofit PROGRAM]

The cohorts are those of `bench/paper`, whose sites lack the variants that they hardly carry. In each
pair of traits, the first has a strong causal variant on every chromosome, and a weaker one on every
second. The other trait has the same strong variant on every third, and another variant on the rest.
So a further signal on an odd chromosome is false, and so is a shared one on the rest.
"""

import argparse
import tempfile
from pathlib import Path

import numpy as np
import pandas as pd
from e2e.cluster import COFIT, Cluster
from e2e.cohorts import read_phenotypes, write_phenotypes
from e2e.test_signals import stepwise
from paper import cohorts, people

CHROMOSOMES = 22
# The expected Z scores of the strong and the weak variants, before the other loci dilute them.
STRONG, WEAK = (15, 45), (8, 14)

Causal = dict[int, list[int]]


def plant(dosages: people.Array, random: np.random.Generator) -> list[tuple[people.Array, Causal]]:
    """Returns two traits, each with its causal variants by chromosome, the strong one first."""
    is_common = abs(dosages.mean(axis=1) / 2 - 0.5) < 0.45
    first: Causal = {}
    second: Causal = {}
    for chromosome, common in enumerate(is_common.reshape(CHROMOSOMES, -1)):
        chosen = random.choice(np.flatnonzero(common) + chromosome * len(common), 3, replace=False)
        first[chromosome + 1] = list(chosen[: 1 + chromosome % 2])
        second[chromosome + 1] = [chosen[2 if chromosome % 3 else 0]]
    return [(trait(dosages, causal, random), causal) for causal in (first, second)]


def trait(dosages: people.Array, causal: Causal, random: np.random.Generator) -> people.Array:
    values = random.normal(size=people.PEOPLE)
    for variants in causal.values():
        for variant, z_scores in zip(variants, [STRONG, WEAK]):
            centred = dosages[variant] - dosages[variant].mean()
            z = random.choice([-1, 1]) * random.uniform(*z_scores)
            values += z * centred / np.linalg.norm(centred)
    return values.round(4)


def judge(table: pd.DataFrame, causal: Causal) -> pd.DataFrame:
    def holds_causal(row: pd.Series) -> bool:
        planted = {f"v{variant}" for variant in causal[int(row.CHROM)]}
        return bool(planted & set(str(row.CREDIBLE_SET).split(",")))

    is_extra = table.SIGNAL.astype(int) > table.CHROM.map(lambda it: len(causal[int(it)]))
    flags = table.FLAGS.fillna("").str.contains("NO_STEP_ROW|UNADJUSTED|UNFINISHED|FEW_CALLS")
    return pd.DataFrame(
        {
            "signals": 1,
            "sets": table.CREDIBLE_SET.notna(),
            "hold a causal variant": table.apply(holds_causal, axis=1),
            "beyond the planted number": is_extra,
            "flagged": flags,
        }
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cofit", type=Path, default=COFIT)
    parser.add_argument("--pairs", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--no-coloc", action="store_true", help="for releases up to 0.4.0")
    args, signals, pairs = parser.parse_args(), [], []
    with tempfile.TemporaryDirectory(prefix="cofit-signals-") as scratch:
        folder, random = Path(scratch), np.random.default_rng(args.seed)
        (data := folder / "data").mkdir()
        dosages = cohorts.generate(data, args.seed, CHROMOSOMES).genotypes.astype(np.float32)
        traits = [it for _ in range(args.pairs) for it in plant(dosages, random)]
        for site in people.SITES:
            table = read_phenotypes(data / "sites" / site)
            for number, (values, _) in enumerate(traits):
                table[f"trait{number}"] = values[people.SITE == site]
            write_phenotypes(data / "sites" / site, table)
        (data / "dictionary.tsv").unlink(missing_ok=True)
        with Cluster(data, folder / "state", {}, args.cofit, 1800, register="PC1-PC10") as cluster:
            for number, (_, causal) in enumerate(traits):
                name = f"trait{number}"
                cluster.wait(
                    cluster.submit("--pheno", name, "--site-covar=PC1-PC10", "--name", name)
                )
                signals.append(judge(stepwise(cluster, name, folder)[0], causal))
                if number % 2 and not args.no_coloc:
                    out = folder / "coloc.tsv"
                    cluster.run("scan", "coloc", f"trait{number - 1}", name, "--out", out)
                    pairs.append(pd.read_csv(out, sep="\t"))
    print(pd.concat(signals).groupby("flagged").sum().to_string())
    if pairs:
        table = pd.concat(pairs)
        chromosome = table.LEAD_1.str[1:].astype(int) // people.VARIANTS_PER_CHROMOSOME
        is_shared = (chromosome % 3 == 0) & (table.SIGNAL_1 == 1) & (table.SIGNAL_2 == 1)
        found = (table.PP_H4 > 0.8).groupby(is_shared.rename("planted as shared"))
        print(found.agg(pairs="size", **{"PP_H4 > 0.8": "sum"}).to_string())


if __name__ == "__main__":
    main()
