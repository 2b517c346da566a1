"""Ten cohorts of several ancestries, and their true genotypes, which come from the coalescent."""

from concurrent.futures import ProcessPoolExecutor
from typing import Any

import msprime
import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]

# Each site's people by population. FIN is a founder population. AAM (African American), HIS
# (Hispanic) and MIX (recently mixed) are admixed.
SITES = {
    "biobank": {"EUR": 6800, "SAS": 500, "AFR": 400, "EAS": 100, "MIX": 200},
    "founder": {"FIN": 3500},
    "families": {"EUR": 2475, "MIX": 25},
    "veterans": {"EUR": 1900, "AAM": 800, "HIS": 300},
    "women": {"EUR": 700, "AAM": 350, "HIS": 150},
    "eastasia1": {"EAS": 2000},
    "eastasia2": {"EAS": 1200},
    "southasia": {"SAS": 1000},
    "africanam": {"AAM": 700},
    "cardiac": {"EUR": 870, "MIX": 30},
}
SHARE_IN_SIBSHIPS = {"families": 0.8, "southasia": 0.6, "africanam": 0.5, "founder": 0.2}
SIBSHIP_SIZE = 4
VARIANTS_PER_CHROMOSOME = 200
MIN_POOLED_ALLELES = 40
PROCESSES = 4

# Each population's present size, and its growth in a generation.
POPULATIONS = {
    "AFR": (3e4, 0),
    "EUR": (2e5, 0.003),
    "EAS": (2e5, 0.0035),
    "SAS": (1e5, 0.002),
    "FIN": (5e4, 0.04),
    "AAM": (1e5, 0),
    "HIS": (1e5, 0),
    "MIX": (1e5, 0),
}
MIGRATION_RATES = {"AFR EUR": 2.5e-5, "AFR EAS": 1e-5, "EUR EAS": 3e-5, "EUR SAS": 6e-5}
# Each admixed population's age in generations, and its sources.
ADMIXTURES = {
    "MIX": (3, {"EUR": 0.5, "AFR": 0.2, "SAS": 0.2, "EAS": 0.1}),
    "AAM": (10, {"AFR": 0.8, "EUR": 0.2}),
    "HIS": (14, {"EUR": 0.55, "EAS": 0.35, "AFR": 0.1}),
}

# These arrays have an entry for each person, as all others over people do.
SITE = np.array([site for site, sizes in SITES.items() for n in sizes.values() for _ in range(n)])
POPULATION = np.array([it for sizes in SITES.values() for it, n in sizes.items() for _ in range(n)])
PEOPLE = len(SITE)


def demography() -> msprime.Demography:
    model = msprime.Demography()
    for name, (size, growth) in POPULATIONS.items():
        model.add_population(
            name=name, initial_size=size, growth_rate=growth, initially_active=True
        )
    model.add_population(name="OOA", initial_size=2500)
    model.add_population(name="ANC", initial_size=12_000)
    for pair, rate in MIGRATION_RATES.items():
        model.set_symmetric_migration_rate(pair.split(), rate)
    for name, (age, sources) in ADMIXTURES.items():
        model.add_admixture(
            age, derived=name, ancestral=[*sources], proportions=[*sources.values()]
        )
    model.add_population_split(100, derived=["FIN"], ancestral="EUR")
    model.add_population_split(1300, derived=["EUR", "EAS", "SAS"], ancestral="OOA")
    model.add_population_split(2500, derived=["OOA", "AFR"], ancestral="ANC")
    return model


def first_siblings() -> Array:
    """Returns the first member of each person's sibship, who may be that person."""
    first = np.arange(PEOPLE)
    for site, share in SHARE_IN_SIBSHIPS.items():
        people = np.flatnonzero(SITE == site)
        siblings = people[: int(len(people) * share) // SIBSHIP_SIZE * SIBSHIP_SIZE]
        first[siblings] = np.repeat(siblings[::SIBSHIP_SIZE], SIBSHIP_SIZE)
    return first


def simulate_chromosome(seed: int) -> Array:
    """Returns the genotypes of variants that are drawn from one region of 100 kb."""
    random = np.random.default_rng(seed)
    names, sizes = np.unique(POPULATION, return_counts=True)
    trees = msprime.sim_ancestry(
        dict(zip(names.tolist(), sizes.tolist())),
        demography=demography(),
        sequence_length=1e5,
        recombination_rate=1e-8,
        random_seed=seed,
    )
    trees = msprime.sim_mutations(
        trees, 1.3e-8, model=msprime.BinaryMutationModel(), discrete_genome=False, random_seed=seed
    )
    counts = np.array(
        [tree.num_samples(it.mutations[0].node) for tree in trees.trees() for it in tree.sites()]
    )
    eligible = np.flatnonzero(np.minimum(counts, 2 * PEOPLE - counts) >= MIN_POOLED_ALLELES)
    chosen = random.choice(eligible, VARIANTS_PER_CHROMOSOME, replace=False)
    trees = trees.delete_sites(np.setdiff1d(np.arange(trees.num_sites), chosen))
    haplotypes = np.empty((len(chosen), PEOPLE, 2), np.int8)
    by_population = np.argsort(POPULATION, kind="stable")
    haplotypes[:, by_population] = trees.genotype_matrix().reshape(haplotypes.shape)

    # Siblings draw each haplotype from one of the sibship's first two members.
    first = first_siblings()
    has_siblings = np.bincount(first)[first] > 1
    donors = first + has_siblings * random.integers(0, 2, (2, PEOPLE))
    return np.add(haplotypes[:, donors[0], 0], haplotypes[:, donors[1], 1])


def simulate_genotypes(chromosomes: int, random: np.random.Generator) -> Array:
    """Returns a row for each variant, with each person's number of ALT alleles."""
    seeds = random.integers(1, 2**31, chromosomes).tolist()
    with ProcessPoolExecutor(PROCESSES) as pool:
        return np.vstack(list(pool.map(simulate_chromosome, seeds)))
