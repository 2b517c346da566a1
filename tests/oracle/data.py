"""A consortium's folder: the variant list, and each site's genotypes and phenotypes."""

import os
from functools import cached_property
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pandas as pd

from .readers import genotype_files


class Variant(NamedTuple):
    """What variants match on."""

    chromosome: str
    position: int
    ref: str
    alt: str

    @classmethod
    def of(cls, chromosome, position, ref, alt):
        chromosome = chromosome.removeprefix("chr")
        return cls({"23": "X"}.get(chromosome, chromosome), int(position), ref, alt)

    def swapped(self):
        return self._replace(ref=self.alt, alt=self.ref)


class Site:
    def __init__(self, folder: Path):
        self.folder = folder
        self.files = genotype_files(folder)
        self.people = list(self.files[0].people)
        if any(list(file.people) != self.people for file in self.files):
            raise ValueError(f"the files in {folder} do not list the same people in one order")
        self.places = {
            Variant.of(*variant): (file, number)
            for file in self.files
            for number, variant in enumerate(file.variants)
        }
        self._opened = {}

    def has(self, name):
        return name in pd.read_csv(self.folder / "phenotypes.tsv", sep="\t", nrows=0)

    def phenotypes(self, names):
        """These columns, in the order of the genotypes."""
        table = pd.read_csv(
            self.folder / "phenotypes.tsv",
            sep="\t",
            usecols=["IID", *names],
            dtype={"IID": str},
            na_values=["NA"],
            keep_default_na=False,
        )
        return table.set_index("IID").reindex(self.people)

    def dosages(self, variant: Variant):
        """Everyone's dosage of the variant's ALT, or None if the site's files lack it."""
        if variant in self.places:
            return self._read(*self.places[variant])
        if variant.swapped() in self.places:
            return 2 - self._read(*self.places[variant.swapped()])
        return None

    def _read(self, file, number):
        key = (os.getpid(), file)
        if key not in self._opened:
            self._opened[key] = file.open()
        return self._opened[key](number)


class Data:
    def __init__(self, folder):
        self.folder = Path(folder)
        self.sites = {path.name: Site(path) for path in sorted((self.folder / "sites").iterdir())}

    @cached_property
    def listed(self):
        """Each variant of `variants.tsv` with its id, or None if there is no such file."""
        path = self.folder / "variants.tsv"
        if not path.exists():
            return None
        with open(path) as lines:
            rows = (line.split() for line in lines if not line.startswith(("#", "CHROM\t")))
            return {Variant.of(chrom, pos, ref, alt): id_ for chrom, pos, id_, ref, alt in rows}

    def dosages(self, variant: Variant):
        """Each site's dosages, all NaN where its files lack the variant."""
        found = {name: site.dosages(variant) for name, site in self.sites.items()}
        return {
            name: np.full(len(self.sites[name].people), np.nan) if dosages is None else dosages
            for name, dosages in found.items()
        }
