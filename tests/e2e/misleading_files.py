"""Writes genotype files that are well formed but easy to misread.

Each case writes one site, with its fault or without, and returns the dosages that a scan must use.
"""

import gzip
import shutil

import numpy as np
import pandas as pd

from . import cohorts
from .awkward_cohort import VARIANTS, People, is_mirrored, needs_ref, write_list, write_records
from .cohorts import plink2, tool, write_sexes

COMPLEMENT = str.maketrans("ACGT", "TGCA")
CASES = {}


def case(warning=None, chromosomes="1X"):
    """`warning` is part of the notice that the fault must give scans of these chromosomes."""

    def register(write):
        CASES[write.__name__] = (write, warning, chromosomes)
        return write

    return register


def declare(site, **settings):
    """Every site names its table of sexes, unless `sex` is None."""
    settings = {"sex": "sex.tsv"} | settings
    cohorts.declare(site, **{name: it for name, it in settings.items() if it is not None})


def write(site, people, records, name="genotypes.vcf"):
    return write_records(site / name, people.ids, records)


def without(dosages, is_lost):
    return {variant: row for variant, row in dosages.items() if not is_lost(variant)}


def sexes_of(site, people):
    return str(write_sexes(site / "sex.tsv", people.ids, people.is_male))


def through_plink2(site, people, dosages, *output):
    source = write(site, people, people.records_of(dosages), "source.vcf")
    reading = ["--vcf", source, "dosage=DS", "--psam", sexes_of(site, people)]
    plink2(*reading, *output, "--out", site / "genotypes")


@case()
def ref_last(site, people, fault):
    through_plink2(
        site, people, people.dosages(), "--export", "bgen-1.2", *["ref-first"] * (not fault)
    )
    declare(site, ref="last" if fault else "first")
    return people.dosages()


@case("the site should declare `ref")
def minor_allele_first(site, people, fault):
    dosages = people.dosages()
    turned = {v: fault and row.mean() > 1 and not is_mirrored(v) for v, row in dosages.items()}
    held = {
        (*v[:2], v[3], v[2]) if turned[v] else v: 2 - d if turned[v] else d
        for v, d in dosages.items()
    }
    write(site, people, people.records_of(held))
    declare(site, ref="unknown" if fault else "first", strand="forward")
    return without(dosages, lambda variant: fault and needs_ref(variant))


@case("which makes them other variants")
def only_the_mirror(site, people, fault):
    """The site has the insertion C>CAG where the list has the deletion CAG>C."""
    records = people.records_of(people.dosages())
    mirrored = [r.where(alleles=("C", "CAG")) if r.alleles[0] == "CAG" else r for r in records]
    write(site, people, mirrored if fault else records)
    return without(people.dosages(), lambda variant: fault and variant[2] == "CAG")


@case()
def unsplit(site, people, fault):
    write(site, people, people.calls() if fault else people.records_of(people.dosages()))
    return people.dosages()


@case()
def allele_zero(site, people, fault):
    dosages = people.dosages()
    # Everybody has the allele that is commoner elsewhere, or the sites' vote would set these SNPs aside.
    means = [dosages[variant].mean() for variant in VARIANTS[:7]]
    all_ref, all_alt = np.argmin(means), np.argmax(means)
    dosages[VARIANTS[all_ref]][:], dosages[VARIANTS[all_alt]][:] = 0, 2
    through_plink2(site, people, dosages, "--make-bed")
    declare(site, ref="last")
    if fault:
        stem = site / "genotypes"
        rows = [line.split() for line in stem.with_suffix(".bim").read_text().splitlines()]
        rows[all_ref][4] = rows[all_alt][5] = "0"
        stem.with_suffix(".bim").write_text("".join("\t".join(row) + "\n" for row in rows))
    return dosages


@case("unplaced variants")
def unplaced(site, people, fault):
    records = people.records_of(people.dosages())
    lost = [r.where(chromosome="0", position=0, alleles=("A", "G")) for r in records[:9]]
    write(site, people, lost * fault + records)
    return people.dosages()


@case("waived the import's test `duplicates`")
def duplicates(site, people, fault):
    records = people.records_of(people.dosages())
    second = records[0].where(id="other", cells=records[40 if fault else 0].cells)
    write(site, people, [second, *records])
    declare(site, accept=["duplicates"] * fault)
    dosages = people.dosages()
    dosages[VARIANTS[0]][dosages[VARIANTS[0]] != dosages[VARIANTS[40 * fault]]] = np.nan
    return dosages


@case()
def uncalled_males(site, people, fault):
    dosages = people.uncertain_dosages() if fault else people.dosages()
    through_plink2(site, people, dosages, "--export", "vcf-4.2", "vcf-dosage=DS")
    assert ("\t.:0.8" in (site / "genotypes.vcf").read_text()) == fault
    # plink2 writes no DS if all dosages are whole, and its bare calls show no strand.
    declare(site, haploid_ds="0-1", strand=None if fault else "forward")
    return dosages


def halved(people, dosages):
    return {variant: row * people.ploidies(variant[0]) / 2 for variant, row in dosages.items()}


def without_x(people, fault):
    return without(people.dosages(), lambda variant: fault and variant[0] == "X")


@case("the test `scale`", chromosomes="X")
def no_gt(site, people, fault):
    dosages = halved(people, people.dosages()) if fault else people.dosages()
    people.write_expected(site, dosages)
    declare(site, sex=sexes_of(site, people), haploid_ds="0-2")
    return without_x(people, fault)


@case('`sex = "FILE"`', chromosomes="X")
def fixploidy(site, people, fault):
    source = write(site, people, people.records_of(people.dosages()), "source.vcf")
    command, options = ("+fixploidy", ["--", "-f", 2]) if fault else ("view", [])
    tool("bcftools", command, source, "-Ob", "-o", site / "genotypes.bcf", *options)
    declare(site, sex=None if fault else "sex.tsv")
    return without_x(people, fault)


@case("their alleles are codes")
def coded_indels(site, people, fault):
    def is_coded(variant):
        return fault and variant[2:] == ("CAG", "C")

    def coded(record):
        return record.where(alleles=("I", "D")) if is_coded((0, 0, *record.alleles)) else record

    write(site, people, map(coded, people.calls()))
    return without(people.dosages(), is_coded)


def with_males_written(site, people, as_text):
    def rewritten(record):
        cells = [cell if "|" in cell else as_text.format(cell) for cell in record.cells]
        return record.where(cells=cells)

    write(site, people, [rewritten(record) for record in people.calls()])


@case("the test `scale`", chromosomes="X")
def heterozygous_males(site, people, fault):
    with_males_written(site, people, "0|{0}" if fault else "{0}|{0}")
    declare(site, sex=sexes_of(site, people))
    return without_x(people, fault)


@case("the test `scale`", chromosomes="X")
def heterozygous_males_in_a_pgen(site, people, fault):
    with_males_written(site, people, "0|{0}" if fault else "{0}")
    source = (site / "genotypes.vcf").rename(site / "source.vcf")
    plink2("--vcf", source, "--make-pgen", "--out", site / "genotypes")
    declare(site, sex=sexes_of(site, people), strand="forward")
    return without_x(people, fault)


@case('`sex = "FILE"`', chromosomes="X")
def half_calls(site, people, fault):
    with_males_written(site, people, "{0}/." if fault else "{0}")
    declare(site, sex=None if fault else "sex.tsv")
    return without_x(people, fault)


@case()
def file_per_sex(site, people, fault):
    records = people.calls()
    write(site, people, [r for r in records if r.chromosome == "1" or not fault])
    for name, is_here in [("males", people.is_male), ("females", ~people.is_male)] * fault:
        own = [r.where(cells=np.array(r.cells)[is_here]) for r in records if r.chromosome == "X"]
        write_records(site / f"genotypes.{name}.vcf", np.array(people.ids)[is_here], own)
    declare(site, sex="ploidy")
    return people.dosages()


@case("many of its people", chromosomes="X")
def batches(site, people, fault):
    """With the fault, the second batch has no chromosome X."""
    for name, batch in [("a", slice(0, 60)), ("b", slice(60, None))]:
        kept = [r for r in people.calls() if r.chromosome == "1" or name == "a" or not fault]
        own = [r.where(cells=r.cells[batch]) for r in kept]
        write_records(site / f"genotypes.{name}.vcf", people.ids[batch], own)
    dosages = people.dosages()
    for variant, row in dosages.items():
        row[60:] = np.nan if fault and variant[0] == "X" else row[60:]
    return dosages


@case("no file that covers a long stretch", chromosomes="1")
def cut_batch(site, people, fault):
    """With the fault, the second batch's copy lacks the second half of chromosome 1."""

    def is_lost(variant):
        return fault and variant[0] == "1" and variant[1] > 5_180_000

    for name, batch in [("a", slice(0, 90)), ("b", slice(90, None))]:
        kept = [r for r in people.calls() if name == "a" or not is_lost((r.chromosome, r.position))]
        own = [r.where(cells=r.cells[batch]) for r in kept]
        write_records(site / f"genotypes.{name}.vcf", people.ids[batch], own)
    dosages = people.dosages()
    for variant in filter(is_lost, dosages):
        dosages[variant][90:] = np.nan
    return dosages


@case()
def merged_arrays(site, people, fault):
    """Two arrays had other ids for a SNP, so each batch has its calls in a record of its own."""
    first, *others = people.calls()
    absent = ["./."] * len(people.ids)
    halves = [[*first.cells[:60], *absent[60:]], [*absent[:60], *first.cells[60:]]]
    records = [first.where(cells=cells) for cells in halves] if fault else [first]
    write(site, people, records + others)
    return people.dosages()


def flipped(record):
    is_snp = len("".join(record.alleles)) == 2
    return (
        record.where(alleles=[a.translate(COMPLEMENT) for a in record.alleles])
        if is_snp
        else record
    )


@case("waived the import's test `ref`")
def partly_other_strand(site, people, fault):
    lost = [v for v in VARIANTS[:30] if fault and v[2:] in [("A", "C"), ("C", "T")]]
    records = zip(VARIANTS, people.records_of(people.dosages()))
    write(site, people, [flipped(r) if variant in lost else r for variant, r in records])
    declare(site, accept=["ref"] * fault)
    lost += [v for v in VARIANTS if fault and v[2:] in [("A", "T"), ("C", "G")]]
    return without(people.dosages(), lambda variant: variant in lost)


@case("another genome build", chromosomes="X")
def other_build(site, people, fault):
    shifts = {"1": 0, "X": 17 * fault}
    write(
        site, people, [r.where(position=r.position + shifts[r.chromosome]) for r in people.calls()]
    )
    return without(people.dosages(), lambda variant: fault and variant[0] == "X")


@case("lack much of the variant list on", chromosomes="X")
def forgotten_file(site, people, fault):
    write(site, people, [r for r in people.calls() if r.chromosome == "1" or not fault])
    return without(people.dosages(), lambda variant: fault and variant[0] == "X")


@case("it adds only to the variants that it has", chromosomes="X")
def thinner_file(site, people, fault):
    """It lacks two variants in three, as a site of another ancestry may."""
    lacked = {r.position for at, r in enumerate(people.calls()) if at % 3 and r.chromosome == "X"}
    is_lacked = lambda chromosome, position: fault and chromosome == "X" and position in lacked
    write(site, people, [r for r in people.calls() if not is_lacked(r.chromosome, r.position)])
    return without(people.dosages(), lambda variant: is_lacked(*variant[:2]))


@case()
def odd_records(site, people, fault):
    """The file also has a byte-order mark, and no line break at its end."""
    records = people.records_of(people.dosages())
    if fault:
        records[0].cells[3] = "0/0/1:1"
        records[1] = records[1].where(format="DP", cells=["7"] * len(people.ids))
        records[2].position = -records[2].position
    text = write(site, people, records, "source.vcf").read_text()
    text = "\ufeff" + text.rstrip() if fault else text
    (site / "genotypes.vcf.gz").write_bytes(gzip.compress(text.encode()))
    dosages = without(people.dosages(), lambda variant: fault and variant in VARIANTS[1:3])
    dosages[VARIANTS[0]][3] = np.nan if fault else dosages[VARIANTS[0]][3]
    return dosages


@case()
def excluded(site, people, fault):
    write(site, people, people.calls())
    if fault:
        (site / "exclude.txt").write_text("chr%s:%s:%s:%s\n" % VARIANTS[5])
    return without(people.dosages(), lambda variant: fault and variant == VARIANTS[5])


@case()
def repeated_iids(site, people, fault):
    through_plink2(site, people, people.dosages(), "--make-bed")
    table = pd.read_csv(site / "phenotypes.tsv", sep="\t", dtype=str)
    table.insert(0, "FID", [f"family{k // 3}" for k in range(len(table))])
    table["IID"] = [str(k % 3 + 1) for k in range(len(table))] if fault else table["IID"]
    table[::-1].to_csv(site / "phenotypes.tsv", sep="\t", index=False)
    rows = zip(table["FID"], table["IID"], people.is_male)
    lines = [f"{family} {id_} 0 0 {2 - male} -9\n" for family, id_, male in rows]
    (site / "genotypes.fam").write_text("".join(lines))
    declare(site, ref="last", sex=None)
    return people.dosages()


def write_sites(folder, fault, names=CASES):
    data, expected = folder / "data", folder / "expected"
    write_list(expected)
    write_list(data)
    for seed, name in enumerate(names):
        people, site = People(name, seed), data / "sites" / name
        people.write_phenotypes(site)
        shutil.copytree(site, expected / "sites" / name)
        declare(site, sex=sexes_of(site, people))
        people.write_expected(expected / "sites" / name, CASES[name][0](site, people, fault))
    return data, expected
