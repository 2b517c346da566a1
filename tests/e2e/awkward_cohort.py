"""A cohort with chromosome X, indels, mirrored indels and multiallelic records, as phased calls."""

from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
import pandas as pd

from .cohorts import write_phenotypes

HEADER = [
    "##fileformat=VCFv4.2",
    *(f"##contig=<ID={name}>" for name in ["0", "1", "X"]),
    '##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">',
    '##FORMAT=<ID=DS,Number=A,Type=Float,Description="Dosage">',
    '##FORMAT=<ID=DP,Number=1,Type=Integer,Description="Depth">',
]
SNPS = ["AC", "GA", "CT", "TG", "AT", "CG", "AG"]


def _records():
    for chromosome, count in [("1", 120), ("X", 90)]:
        for k in range(count):
            position = 5_000_000 + 3000 * k
            if k % 30 == 7:
                alleles = [("A", "AT"), ("AT", "A")]
            elif k % 30 == 13:
                alleles = [("AT", "GT", "A")]
            elif k % 30 == 19:
                alleles = [("CAG", "C")]
            else:
                alleles = [tuple(SNPS[k % len(SNPS)])]
            yield from ((chromosome, position, one) for one in alleles)


RECORDS = list(_records())


def trimmed(ref, alt):
    while min(len(ref), len(alt)) > 1 and ref[-1] == alt[-1]:
        ref, alt = ref[:-1], alt[:-1]
    return ref, alt


# The consortium's variants, as (chromosome, position, ref, alt).
VARIANTS = [(c, at, *trimmed(ref, alt)) for c, at, (ref, *alts) in RECORDS for alt in alts]


def is_mirrored(variant):
    return (*variant[:2], variant[3], variant[2]) in VARIANTS


def needs_ref(variant):
    """Whether a file of unknown REF loses it under a list that is not anchored."""
    return len(variant[2]) != len(variant[3])


@dataclass
class Record:
    chromosome: str
    position: int
    alleles: tuple
    format: str
    cells: list
    id: str = "."

    def where(self, **changes):
        return replace(self, **changes)


def write_records(path: Path, people, records):
    lines = [*HEADER, "\t".join(["#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT", *people])]
    for r in records:
        fixed = [r.chromosome, r.position, r.id, r.alleles[0], ",".join(r.alleles[1:])]
        lines.append("\t".join(map(str, [*fixed, ".", ".", ".", r.format, *r.cells])))
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("\n".join(lines) + "\n")
    return path


def write_list(data: Path, rows=VARIANTS):
    data.mkdir(parents=True, exist_ok=True)
    lines = [f"{c}\t{at}\tv{k}\t{ref}\t{alt}\n" for k, (c, at, ref, alt) in enumerate(rows)]
    (data / "variants.tsv").write_text("CHROM\tPOS\tID\tREF\tALT\n" + "".join(lines))


class People:
    """Haplotypes are noisy copies of 30 founders', so that tools can impute them."""

    def __init__(self, name, seed, count=102):
        founding, self.random = np.random.default_rng(0), np.random.default_rng(seed)
        self.ids = [f"{name.replace('_', '')}x{k}" for k in range(count)]
        self.is_male = np.arange(count) % 2 == 0
        copied, self.haplotypes = self.random.integers(0, 30, (count, 2)), []
        for _, _, alleles in RECORDS:
            founders = founding.integers(1, len(alleles), 30)
            founders *= founding.permutation(30) < founding.integers(6, 22)
            jumps = self.random.random(copied.shape) < 0.1
            copied = np.where(jumps, self.random.integers(0, 30, copied.shape), copied)
            self.haplotypes.append(founders[copied])

    def ploidies(self, chromosome):
        return np.where(self.is_male & (chromosome == "X"), 1, 2)

    def calls(self):
        """Unsplit records with GT, haploid for males on X."""
        records = []
        for (chromosome, position, alleles), pairs in zip(RECORDS, self.haplotypes):
            own = zip(pairs, self.ploidies(chromosome))
            cells = ["|".join(map(str, pair[:ploidy])) for pair, ploidy in own]
            records.append(Record(chromosome, position, alleles, "GT", cells, f"r{len(records)}"))
        return records

    def dosages(self):
        """Each of the consortium's variants with everyone's copies of ALT, males on X doubled."""
        rows = []
        for (chromosome, _, alleles), pairs in zip(RECORDS, self.haplotypes):
            for copies in (pairs == allele for allele in range(1, len(alleles))):
                rows.append(
                    np.where(self.ploidies(chromosome) == 1, 2 * copies[:, 0], copies.sum(1))
                )
        return {variant: row.astype(float) for variant, row in zip(VARIANTS, rows)}

    def uncertain_dosages(self):
        """As `dosages`, moved towards 1 by multiples of 1/8, which every format holds exactly."""
        return {
            variant: row + np.sign(1 - row) * self.random.choice([0, 0, 0.125, 0.375], len(row))
            for variant, row in self.dosages().items()
        }

    def records_of(self, dosages, format_="GT:DS"):
        """Split records as imputation servers write them, with males' DS on X from 0 to 1."""
        records = []
        for (chromosome, position, *alleles), row in dosages.items():
            cells = []
            for dosage, ploidy in zip(row, self.ploidies(chromosome)):
                call = str(int(dosage > 1)) if ploidy == 1 else ["0/0", "0/1", "1/1"][round(dosage)]
                fields = {"GT": call, "DS": f"{dosage * ploidy / 2:g}"}
                cells.append(":".join(fields[key] for key in format_.split(":")))
            records.append(
                Record(chromosome, position, tuple(alleles), format_, cells, f"s{len(records)}")
            )
        return records

    def write_phenotypes(self, site: Path):
        signal = sum(self.dosages()[variant] for variant in VARIANTS[::20])
        table = pd.DataFrame({"IID": self.ids, "male": self.is_male.astype(int)})
        table["level"] = 0.3 * signal + self.random.normal(size=len(signal))
        write_phenotypes(site, table)

    def write_expected(self, site: Path, dosages):
        """Writes the dosages that cofit must have read, in a plain form for the outside fit."""
        records = [
            Record(c, at, (ref, alt), "DS", ["." if np.isnan(d) else f"{d:.9g}" for d in row])
            for (c, at, ref, alt), row in dosages.items()
        ]
        write_records(site / "genotypes.vcf", self.ids, records).rename(site / "genotypes.vcf.gz")
