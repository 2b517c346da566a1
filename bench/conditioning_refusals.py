"""Counts how often the rules for conditioning variants stop `cofit scan loci --stepwise`.

    python bench/conditioning_refusals.py FOLDER [--people 30000] [--traits 30] [--kb 300]

All traits have three causal variants of their own in one locus, so the history fills with its leads.
The genotypes are error-free calls from msprime's coalescent, which is the hardest case.
"""

import argparse
import sys
from pathlib import Path

import msprime
import numpy as np
from meter import Meter

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))
from e2e.cluster import Cluster
from known_issues.study import Study
from oracle import Variant

SITES, CAUSAL, CAUSAL_CHISQ, MIN_FREQUENCY = 6, 3, 80, 0.005


def simulate(people: int, bases: int) -> dict[Variant, np.ndarray]:
    trees = msprime.sim_ancestry(
        people,
        population_size=10_000,
        sequence_length=bases,
        recombination_rate=1e-8,
        random_seed=1,
    )
    trees = msprime.sim_mutations(trees, 1.25e-8, model="binary", random_seed=1)
    return {
        Variant("1", 10**6 + int(it.site.position), "A", "G"): it.genotypes.reshape(-1, 2).sum(1)
        for it in trees.variants(copy=False)
        if MIN_FREQUENCY < it.genotypes.mean() < 1 - MIN_FREQUENCY
    }


def write_study(folder: Path, people: int, traits: int, bases: int) -> None:
    study = Study(folder, [], sites=SITES, people=people // SITES)
    study.dosages = simulate(len(study.home), bases)
    columns = list(study.dosages.values())
    for trait in range(traits):
        causal = [columns[it] for it in study.random.choice(len(columns), CAUSAL, replace=False)]
        effects = study.random.choice([-1, 1], CAUSAL) * (CAUSAL_CHISQ / people) ** 0.5
        genetic = sum(by * it / it.std() for by, it in zip(effects, causal, strict=True))
        study.table[f"y{trait}"] = study.normal() + genetic
    study.write()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    for name, default in ("people", 30_000), ("traits", 30), ("kb", 300):
        parser.add_argument(f"--{name}", type=int, default=default)
    args = parser.parse_args()
    if not (data := args.folder / "data").exists():
        write_study(args.folder, args.people, args.traits, 1000 * args.kb)
    with Cluster(data, args.folder / "state") as cluster:
        print("trait\tsignals\tsubstitutes\trefused\tcpu_seconds")
        for trait in range(args.traits):
            cluster.wait(scan := cluster.submit("--pheno", f"y{trait}"))
            out = args.folder / f"signals{trait}.tsv"
            with Meter(cluster.nodes()) as meter:
                notices = cluster.run("scan", "loci", scan, "--stepwise", "--out", out).stderr
            counts = [notices.count(words) for words in ("in place of", "from a combination")]
            signals, cpu = len(out.read_text().splitlines()) - 1, sum(meter.cpu.values())
            print(trait, signals, *counts, f"{cpu:.2f}", sep="\t", flush=True)


if __name__ == "__main__":
    main()
