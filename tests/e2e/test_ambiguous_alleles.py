"""An estimate counts the right allele, or leaves out a record that could count another."""

import numpy as np
import pytest
from known_issues.study import Study, call, snps, variant_id, write_records
from oracle import Variant

from .cohorts import export, plink2
from .input_contract import assert_not_misread

GENOTYPES = "genotypes.vcf.gz"


def list_frequencies(study):
    """Writes the list as `cofit variants anchor --frequencies` does."""
    lines = ["##reference=test", "CHROM\tPOS\tID\tREF\tALT\tSHIFT\tAF"]
    for v, dosages in study.dosages.items():
        cells = [*v[:2], variant_id(v), v.ref, v.alt, 0, round(np.nanmean(dosages) / 2, 3)]
        lines.append("\t".join(map(str, cells)))
    (study.data / "variants.tsv").write_text("\n".join(lines) + "\n")


def write_with(study, records, **options):
    """Writes the study, with these records at site a."""
    study.write(own_genotypes="a")
    write_records(study.file(GENOTYPES), study.ids(), records, **options)


def sound_vcf(study):
    return write_records(study.folder / "sound.vcf.gz", study.ids(), study.calls())


def test_a_few_palindromic_snps_on_the_other_strand_are_not_used(tmp_path):
    flipped = [Variant("1", 2_000_000 + 1000 * k, *("AT", "CG")[k]) for k in range(2)]
    study = Study(tmp_path, snps(200) + flipped)
    other_strand = {v: list(map(call, 2 - study.dosages[v][study.at("a")])) for v in flipped}
    write_with(study, study.calls() | other_strand)
    study.accept_without(flipped)
    list_frequencies(study)
    assert_not_misread(study, "the opposite of the list's")


def test_a_snp_is_not_counted_with_a_minor_ref_that_the_list_has_as_alt(tmp_path):
    listed = Variant("1", 2_000_000, "AT", "A")
    study = Study(tmp_path, [*snps(30), listed])
    # The record A>AT,G was split, and the major insertion was put first, as it is in the list.
    third = (study.dosages[listed][study.at("a")] < 2) * (np.arange(300) % 10 == 0)
    with_third = study.dosages[listed][study.at("a")] + third
    own = {listed: with_third, Variant("1", 2_000_000, "A", "G"): third}
    write_with(study, study.calls() | {v: list(map(call, d)) for v, d in own.items()})
    source = study.file(GENOTYPES).rename(tmp_path / GENOTYPES)
    export(["--vcf", source], study.file(""), "bed")
    study.accept_without([listed])
    assert_not_misread(study, "mirrored indels")


def test_a_snp_whose_third_allele_is_the_major_one_is_not_counted_with_it(tmp_path):
    listed = Variant("1", 2_000_000, "A", "G")
    study = Study(tmp_path, [*snps(30), listed])
    # At site a nobody has A, and most alleles are T, which its own record has first.
    third = list(map(call, study.dosages[listed][study.at("a")]))
    own = {listed.swapped(): ["0/0"] * 300, listed._replace(ref="T"): third}
    write_with(study, {v: calls for v, calls in study.calls().items() if v != listed} | own)
    study.dosages[listed][study.at("a")] = np.nan
    assert_not_misread(study, "another record has their position")


@pytest.mark.parametrize("format_", ["bed", "vcf"])
def test_an_insertion_with_a_false_ref_is_not_taken_for_the_deletion(tmp_path, format_):
    insertion, deletion = Variant("1", 2, "A", "AT"), Variant("1", 2, "AT", "A")
    others = [Variant("2", position, "A", "C") for position in range(1, 101)]
    study = Study(tmp_path, [insertion, deletion, *others])
    for major in [insertion, *others[:30]]:
        study.dosages[major] = 2 - study.dosages[major]
    # Only a frequency can show that a VCF states a false REF.
    study.dosages[insertion] = 1.0 * study.random.binomial(2, 0.57, 1500)
    study.dosages[deletion] = 1.0 * study.random.binomial(2, 0.05, 1500)
    study.dosages[deletion][study.at("a")] = np.nan
    study.write(own_genotypes="a")
    (genome := tmp_path / "genome.fa").write_text(f">1\nCATTTG\n>2\n{'A' * 100}\n")
    major_first = tmp_path / "major-first"
    plink2("--vcf", sound_vcf(study), "--maj-ref", "force", "--make-bed", "--out", major_first)
    # The genome corrects the SNPs, but fits both alleles of the insertion.
    export(["--bfile", major_first, "--fa", genome, "--ref-from-fa"], study.file(""), "bed")
    if format_ == "vcf":
        # With this option plink2 states every REF as a fact.
        export(["--bfile", study.file("genotypes"), "--real-ref-alleles"], study.file(""), "vcf")
        study.file("genotypes.bed").unlink()
    study.accept_without([insertion])
    list_frequencies(study)
    cause = "could be read both ways" if format_ == "bed" else "the opposite of the list's"
    assert_not_misread(study, cause)


def test_a_third_allele_in_another_file_is_not_counted_with_ref(tmp_path):
    listed = Variant("1", 3_000_000, "G", "A")
    study = Study(tmp_path, [*snps(100), listed])
    study.write(own_genotypes="a")
    # The genome has A, and every second person has T in the place of G.
    records, copies = study.calls("a"), 2 - study.dosages[listed][study.at("a")]
    third = copies * (np.arange(len(copies)) % 2)
    del records[listed]
    records[listed.swapped()] = list(map(call, copies - third))
    write_records(study.file("genotypes.1.vcf.gz"), study.ids("a"), records)
    records = {listed._replace(ref="A", alt="T"): list(map(call, third))}
    write_records(study.file("genotypes.2.vcf.gz"), study.ids("a"), records)
    study.accept_without([listed])
    assert_not_misread(study, "another record has their position")
