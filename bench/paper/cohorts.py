"""Writes the files that each site would have, and keeps the truth that they were made from."""

from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pandas as pd
import pgenlib

from .people import SITE, SITES, VARIANTS_PER_CHROMOSOME, Array, simulate_genotypes
from .traits import LACKING_COLUMNS, Columns, Simulator

SITES_WITHOUT_INDELS = {"families", "eastasia2", "cardiac"}
SITES_WITH_HARD_CALLS = {"cardiac"}
# A site's files lack the variants that it hardly carries.
MIN_ALLELES_IN_A_FILE = 3
# The share of the variants that have each REF and ALT.
ALLELES = {"A G": 0.2, "C T": 0.2, "G A": 0.2, "T C": 0.2, "A C": 0.14, "CA C": 0.03, "T TG": 0.03}
PGEN_DENOMINATOR = 16_384


@dataclass
class Cohorts:
    """Each matrix has a row for each variant, and a column for each person."""

    genotypes: Array
    # These are as in the files, and zero where a site lacks the variant.
    dosages: Array
    columns: Columns


def generate(folder: Path, seed: int, chromosomes: int) -> Cohorts:
    """Simulates the cohorts, and writes them to `folder` as `cofit local up` takes them."""
    random = np.random.default_rng(seed)
    genotypes = simulate_genotypes(chromosomes, random)
    columns = Simulator(genotypes, random).columns()
    cohorts = Cohorts(genotypes, np.zeros(genotypes.shape, np.float32), columns)
    numbers = np.arange(len(genotypes))
    alleles = random.choice([*ALLELES], len(numbers), p=[*ALLELES.values()])
    variants = pd.DataFrame(
        {
            "#CHROM": 1 + numbers // VARIANTS_PER_CHROMOSOME,
            "POS": 20_000_000 + 500 * (numbers % VARIANTS_PER_CHROMOSOME),
            "ID": [f"v{number}" for number in numbers],
            "REF": [pair.split()[0] for pair in alleles],
            "ALT": [pair.split()[1] for pair in alleles],
        }
    )
    for site in SITES:
        (folder / "sites" / site).mkdir(parents=True)
        write_genotypes(folder / "sites" / site, cohorts, variants, random)
        write_phenotypes(folder / "sites" / site, columns)
    return cohorts


def write_genotypes(
    folder: Path, cohorts: Cohorts, variants: pd.DataFrame, random: np.random.Generator
) -> None:
    """Writes the genotypes of the site that `folder` is named after, and notes them in `cohorts`."""
    people = np.flatnonzero(SITE == folder.name)
    dosages: Array = cohorts.genotypes[:, people].astype(np.float32)
    total = dosages.sum(axis=1, keepdims=True)
    is_held = np.minimum(total, 2 * len(people) - total)[:, 0] >= MIN_ALLELES_IN_A_FILE
    if folder.name in SITES_WITHOUT_INDELS:
        is_held &= (variants.REF.str.len() == variants.ALT.str.len()).to_numpy()
    if folder.name not in SITES_WITH_HARD_CALLS:
        # Imputation pulls some dosages towards the mean.
        strength, draw = random.random((2, *dosages.shape), np.float32)
        dosages += 0.3 * strength * (draw < 0.15) * (total / len(people) - dosages)
        dosages = np.round(PGEN_DENOMINATOR * dosages) / PGEN_DENOMINATOR
    held = np.flatnonzero(is_held)
    cohorts.dosages[np.ix_(held, people)] = dosages[held]
    path, options = (
        bytes(folder / "genotypes.pgen"),
        {"nonref_flags": False, "dosage_present": True},
    )
    with pgenlib.PgenWriter(path, len(people), len(held), **options) as writer:
        writer.append_dosages_batch(np.ascontiguousarray(dosages[held]))
    write_table(folder / "genotypes.pvar", variants.iloc[held])


def write_phenotypes(folder: Path, columns: Columns) -> None:
    table = pd.DataFrame({"IID": [f"p{person}" for person in range(len(SITE))], **columns})
    table = table[SITE == folder.name].drop(columns=LACKING_COLUMNS.get(folder.name, "").split())
    write_table(folder / "phenotypes.tsv", table)
    write_table(folder / "genotypes.psam", pd.DataFrame({"#IID": table.IID, "SEX": table.sex}))


def write_table(path: Path, table: pd.DataFrame) -> None:
    table.to_csv(path, sep="\t", index=False, na_rep="NA", float_format="%.10g")
