"""Compares `--site-pcs --polygenic` with BOLT-LMM on the pooled data, in families with coalescent LD.

    python bench/families.py FOLDER [--people 12000] [--traits 4] [--methods plain,pcs,both,bolt]

It needs msprime, plink2 and BOLT-LMM's `bolt`. Three populations (FST about 0.01) mix differently at each of
six sites. Half of the people are in families of two parents and two children. The traits depend on ancestry and
on the family, and on variants of the odd chromosomes only, so the even ones show the calibration.
A second run in the same folder reuses the data and the finished methods.
"""

import argparse
import subprocess
import sys
from pathlib import Path

import msprime
import numpy as np
import pandas as pd
from scipy.stats import chi2

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))
from e2e.cluster import Cluster
from e2e.cohorts import export, plink2, write_phenotypes

SITE_SHARES = [0.3, 0.2, 0.15, 0.15, 0.1, 0.1]
CHROMOSOMES, BASES, VARIANTS_EACH = 22, 4_000_000, 1000
CAUSAL_VARIANTS = 300
# The shares of the liability's variance, and the share of cases.
GENETIC, ANCESTRY, FAMILY, CASES = 0.4, 0.03, 0.05, 0.1
OPTIONS = {
    "plain": ["--site-intercepts"],
    "pcs": ["--site-pcs", "4"],
    "both": ["--site-pcs", "4", "--polygenic"],
}


def founder_haplotypes(
    populations: np.ndarray, rng: np.random.Generator
) -> tuple[np.ndarray, np.ndarray]:
    """Returns some common variants' positions, and each founder's two haplotypes there."""
    demography = msprime.Demography.isolated_model([10_000] * 4)
    demography.add_population_split(time=200, derived=[0, 1, 2], ancestral=3)
    counts, seed = dict(enumerate(np.bincount(populations).tolist())), rng.integers(1, 2**31)
    trees = msprime.sim_ancestry(
        counts,
        demography=demography,
        sequence_length=BASES,
        recombination_rate=1e-8,
        random_seed=seed,
    )
    trees = msprime.sim_mutations(trees, 3e-9, model="binary", random_seed=seed)
    common = [
        (int(it.site.position) + 1, it.genotypes.astype(np.int8))
        for it in trees.variants(copy=False)
        if 0.01 < it.genotypes.mean() < 0.99
    ]
    chosen = np.sort(rng.choice(len(common), VARIANTS_EACH, replace=False))
    positions, alleles = map(np.array, zip(*(common[index] for index in chosen), strict=True))
    haplotypes = np.empty((len(populations), 2, VARIANTS_EACH), np.int8)
    haplotypes[np.argsort(populations, kind="stable")] = alleles.T.reshape(haplotypes.shape)
    return positions, haplotypes


def gametes(parents: np.ndarray, positions: np.ndarray, rng: np.random.Generator) -> np.ndarray:
    """Draws one haplotype of each parent, with a crossover at a rate of 1e-8 a base."""
    is_beyond = positions > rng.exponential(1e8, (len(parents), 1))
    return np.where(is_beyond ^ (rng.random((len(parents), 1)) < 0.5), parents[:, 0], parents[:, 1])


def write_cohort(folder: Path, people: int, traits: int) -> None:
    rng, person = np.random.default_rng(1), np.arange(people)
    site = np.searchsorted(np.cumsum(SITE_SHARES), (person // 8 * 8 + 0.5) / people)
    # Of each eight people, the first four are a family.
    family, is_child = (
        np.where(person % 8 < 4, person // 8 * 8, person),
        np.isin(person % 8, [2, 3]),
    )
    mixes = rng.dirichlet([3] * 3, len(SITE_SHARES))
    population = rng.multinomial(1, mixes[site]).argmax(1)[family]
    calls, lines = [], []
    for chromosome in range(1, CHROMOSOMES + 1):
        haplotypes = np.empty((people, 2, VARIANTS_EACH), np.int8)
        positions, haplotypes[~is_child] = founder_haplotypes(population[~is_child], rng)
        for parent in 0, 1:
            haplotypes[is_child, parent] = gametes(
                haplotypes[family[is_child] + parent], positions, rng
            )
        calls.append(haplotypes.sum(1, dtype=np.int8).T)
        lines += [f"{chromosome}\tv{chromosome}_{at}\t{at / 1e8}\t{at}\tG\tA\n" for at in positions]
    calls = np.concatenate(calls)
    codes = np.uint8([3, 2, 0])[calls].reshape(-1, 4) @ np.uint8([1, 4, 16, 64])
    (folder / "pooled.bed").write_bytes(b"\x6c\x1b\x01" + codes.tobytes())
    (folder / "pooled.bim").write_text("".join(lines))
    (folder / "pooled.fam").write_text("".join(f"0 p{it} 0 0 0 -9\n" for it in person))

    table, causal = pd.DataFrame({"FID": 0, "IID": [f"p{it}" for it in person], "site": site}), []
    on_odd = np.flatnonzero(np.arange(len(calls)) // VARIANTS_EACH % 2 == 0)
    for trait in range(traits):
        causal.append(chosen := rng.choice(on_odd, CAUSAL_VARIANTS, replace=False))
        parts = [
            (GENETIC, rng.normal(size=len(chosen)) / calls[chosen].std(1) @ calls[chosen]),
            (ANCESTRY, rng.normal(size=3)[population]),
            (FAMILY, rng.normal(size=people)[family]),
            (1 - GENETIC - ANCESTRY - FAMILY, rng.normal(size=people)),
        ]
        liability = sum(share**0.5 * (it - it.mean()) / it.std() for share, it in parts)
        table[f"quantitative{trait}"] = liability.round(5)
        table[f"binary{trait}"] = 1 * (liability > np.quantile(liability, 1 - CASES))
    for number, own in table.groupby("site"):
        own[["FID", "IID"]].to_csv(folder / "keep", sep="\t", index=False, header=False)
        out = folder / f"data/sites/site{number}"
        export(["--bfile", folder / "pooled", "--keep", folder / "keep"], out, "pgen")
        write_phenotypes(out, own.drop(columns=["FID", "site"]))
    pooled = ("--bfile", folder / "pooled", "--out", folder / "pooled")
    plink2(*pooled, "--maf", 0.05, "--indep-pairwise", "1000kb", 0.1)
    plink2(*pooled, "--extract", folder / "pooled.prune.in", "--pca", 4, "approx", "--seed", 1)
    components = pd.read_csv(folder / "pooled.eigenvec", sep="\t").filter(like="PC")
    table.join(components).to_csv(folder / "pooled.tsv", sep="\t", index=False)
    np.save(folder / "causal.npy", causal)


def run_cofit(folder: Path, method: str, traits: list[str]) -> None:
    with Cluster(folder / "data", folder / f"state-{method}", timeout=3600) as cluster:
        scans = {trait: cluster.submit("--pheno", trait, *OPTIONS[method]) for trait in traits}
        for trait, scan in scans.items():
            cluster.wait(scan)
            cluster.results(scan, folder / f"{method}-{trait}.tsv")


def run_bolt(folder: Path, trait: str) -> None:
    """Runs the infinitesimal model, with the site and four joint PCs as covariates."""
    command = "bolt --bfile pooled --phenoFile pooled.tsv --covarFile pooled.tsv --covarCol site"
    command += f" --qCovarCol PC{{1:4}} --phenoCol {trait} --lmmInfOnly --LDscoresUseChip"
    command += f" --verboseStats --numThreads 1 --statsFile bolt-{trait}.tsv"
    with open(folder / f"bolt-{trait}.log", "w") as log:
        subprocess.run(command.split(), cwd=folder, stdout=log, check=True)


def summarise(path: Path, causal: np.ndarray) -> dict[str, float]:
    rows = pd.read_csv(path, sep="\t")
    rows = rows.rename(columns={"CHISQ_BOLT_LMM_INF": "CHISQ", "CHR": "CHROM"})
    null = rows.CHISQ[rows.CHROM % 2 == 0].dropna()
    return {
        "null mean": null.mean(),
        "null P<1e-3, per 1000": 1000 * (null > chi2.isf(1e-3, 1)).mean(),
        "causal mean": rows.CHISQ[causal].mean(),
        "causal P<5e-8": (rows.CHISQ[causal] > chi2.isf(5e-8, 1)).sum(),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--people", type=int, default=12_000, help="a multiple of 8")
    parser.add_argument("--traits", type=int, default=4)
    parser.add_argument("--methods", default="plain,pcs,both,bolt")
    args = parser.parse_args()
    (folder := args.folder).mkdir(parents=True, exist_ok=True)
    if not (folder / "causal.npy").exists():
        write_cohort(folder, args.people, args.traits)
    causal, found = np.load(folder / "causal.npy"), []
    traits = {
        f"{kind}{it}": (kind, it)
        for kind in ("quantitative", "binary")
        for it in range(args.traits)
    }
    for method in args.methods.split(","):
        lacking = [trait for trait in traits if not (folder / f"{method}-{trait}.tsv").exists()]
        if method == "bolt":
            for trait in lacking:
                run_bolt(folder, trait)
        elif lacking:
            run_cofit(folder, method, lacking)
        for trait, (kind, number) in traits.items():
            figures = summarise(folder / f"{method}-{trait}.tsv", causal[number])
            found.append({"trait": kind, "method": method, **figures})
    print(
        pd.DataFrame(found).groupby(["trait", "method"]).agg(["mean", "sem"]).round(3).to_string()
    )


if __name__ == "__main__":
    main()
