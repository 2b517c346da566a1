"""One genotype file: its people, its variants, and exact dosages of ALT with NaN for missing.

Each reader has `people`, `variants` as (chromosome, position, ref, alt), and `open()`, which gives
a function from a variant's number to its dosages. Every process opens for itself.
"""

import os
from pathlib import Path

import bgen
import cyvcf2
import numpy as np
import pgenlib


def _fields(path):
    with open(path) as lines:
        return [line.split() for line in lines if line.strip() and not line.startswith("##")]


def _columns(path, names):
    header, *rows = _fields(path)
    places = [[name.lstrip("#") for name in header].index(name) for name in names]
    return [tuple(row[place] for place in places) for row in rows]


class Plink:
    def __init__(self, path):
        self.path = path
        if path.suffix == ".bed":
            self.people = [row[1] for row in _fields(path.with_suffix(".fam"))]
            self.variants = [(r[0], r[3], r[5], r[4]) for r in _fields(path.with_suffix(".bim"))]
        else:
            self.people = [iid for (iid,) in _columns(path.with_suffix(".psam"), ["IID"])]
            self.variants = _columns(path.with_suffix(".pvar"), ["CHROM", "POS", "REF", "ALT"])

    def open(self):
        reader = pgenlib.PgenReader(os.fsencode(self.path), raw_sample_ct=len(self.people))

        def read(number):
            dosages = np.empty(len(self.people))
            reader.read_dosages(number, dosages)
            dosages[dosages < 0] = np.nan
            return dosages

        return read


class Bgen:
    def __init__(self, path):
        self.path = path
        self.people = [row[1] for row in _fields(path.with_suffix(".sample"))[2:]]
        with bgen.BgenReader(str(path)) as file:
            self.variants = [(v.chrom, v.pos, *v.alleles) for v in file]

    def open(self):
        file = bgen.BgenReader(str(self.path))

        def read(number):
            variant = file[number]
            counts, certain = _whole_numbers(variant.probabilities.astype(float))
            if variant.is_phased:
                return (counts[:, 1] + counts[:, 3]) / certain
            return (counts[:, 1] + 2 * counts[:, 2]) / certain

        return read


def _whole_numbers(probabilities):
    """The file holds integers over 2^bits - 1, which the library has rounded to single precision."""
    for bits in [8, 16, *range(1, 21)]:
        certain = 2**bits - 1
        counts = np.rint(probabilities * certain)
        if not np.any(np.abs(counts / certain - probabilities) > 2e-7):
            return counts, certain
    raise ValueError("BGEN probabilities of over 20 bits cannot be recovered exactly")


class Htslib:
    def __init__(self, path):
        self.path = path
        self.people = cyvcf2.VCF(str(path)).samples
        records = cyvcf2.VCF(str(path), samples=self.people[:1])
        self.variants = [(r.CHROM, r.POS, r.REF, ",".join(r.ALT)) for r in records]

    def open(self):
        records, at, record = None, np.inf, None

        def read(number):
            nonlocal records, at, record
            if number < at:
                records, at = enumerate(cyvcf2.VCF(str(self.path))), -1
            while at < number:
                at, record = next(records)
            return self._dosages(record)

        return read

    def _dosages(self, record):
        if "DS" not in record.FORMAT:
            alleles = record.genotype.array()[:, :2]
            return np.where((alleles < 0).any(axis=1), np.nan, alleles.sum(axis=1))
        with np.errstate(invalid="ignore"):  # A missing value is a signalling NaN.
            dosages = record.format("DS")[:, 0].astype(float)
        if self.path.suffix == ".bcf":
            return dosages
        # The text held decimals, which the library has rounded to single precision.
        decimals = dosages.round(6)
        return np.where(decimals.astype(np.float32) == dosages, decimals, dosages)


_READERS = {".pgen": Plink, ".bed": Plink, ".bgen": Bgen, ".vcf.gz": Htslib, ".bcf": Htslib}


def genotype_files(folder: Path):
    paths = sorted(folder.glob("genotypes*"))
    return [
        kind(path) for path in paths for end, kind in _READERS.items() if path.name.endswith(end)
    ]
