"""An estimate counts the right allele in the right people, or leaves a doubtful record out."""

import numpy as np
import pytest
from e2e.cluster import until
from e2e.cohorts import export, plink2
from e2e.faulty_arrays import short_x
from e2e.test_faulty_arrays import Imputation
from oracle import Variant

from .marker import known_issue, require
from .study import MODEL, Study, call, snps, write_records
from .support import estimates

GENOTYPES = "genotypes.vcf.gz"


def test_sound_files_give_the_fit_that_these_tests_expect(start, tmp_path):
    study = Study(tmp_path)
    rows = estimates(start(study.write()), *MODEL.arguments())
    assert len(rows) == 30 and not study.first_wrong(rows)


def write_with(study, records, **options):
    """Writes the study, with these records at site a."""
    study.write(own_genotypes="a")
    write_records(study.file(GENOTYPES), study.ids(), records, **options)


def sound_vcf(study):
    return write_records(study.folder / "sound.vcf.gz", study.ids(), study.calls())


# Which allele is counted


@known_issue("a few mirrored frequencies may be due to ancestry")
def test_a_few_palindromic_snps_on_the_other_strand_are_not_used(start, tmp_path):
    flipped = [Variant("1", 2_000_000 + 1000 * k, *("AT", "CG")[k]) for k in range(2)]
    study = Study(tmp_path, snps(200) + flipped)
    other_strand = {v: list(map(call, 2 - study.dosages[v][study.at("a")])) for v in flipped}
    write_with(study, study.calls() | other_strand)
    study.accept_without(flipped)
    study.start_and_check(start)


@known_issue("a SNP on the haplotypes of a deletion has the same records")
def test_a_snp_is_not_counted_with_a_minor_ref_that_the_list_has_as_alt(start, tmp_path):
    listed = Variant("1", 2_000_000, "AT", "A")
    study = Study(tmp_path, [*snps(30), listed])
    # The record A>AT,G was split, and the major insertion was put first, as it is in the list.
    third = (study.dosages[listed][study.at("a")] < 2) * (np.arange(300) % 10 == 0)
    with_third = study.dosages[listed][study.at("a")] + third
    own = {listed: with_third, Variant("1", 2_000_000, "A", "G"): third}
    write_with(study, study.calls() | {v: list(map(call, d)) for v, d in own.items()})
    study.accept_without([listed])
    study.start_and_check(start)


@known_issue("the record could be a probe on the other strand")
def test_a_snp_whose_third_allele_is_the_major_one_is_kept(start, tmp_path):
    listed = Variant("1", 2_000_000, "A", "G")
    study = Study(tmp_path, [*snps(30), listed])
    # At site a nobody has A, and most alleles are T, which its own record has first.
    third = list(map(call, study.dosages[listed][study.at("a")]))
    own = {listed.swapped(): ["0/0"] * 300, listed._replace(ref="T"): third}
    write_with(study, {v: calls for v, calls in study.calls().items() if v != listed} | own)
    study.start_and_check(start)


@pytest.mark.parametrize("format_", ["bed", "vcf"])
@known_issue("a sound file of a common deletion has the same records")
def test_an_insertion_with_a_false_ref_is_not_taken_for_the_deletion(start, tmp_path, format_):
    insertion, deletion = Variant("1", 2, "A", "AT"), Variant("1", 2, "AT", "A")
    others = [Variant("2", position, "A", "C") for position in range(1, 101)]
    study = Study(tmp_path, [insertion, deletion, *others])
    for major in [insertion, *others[:30]]:
        study.dosages[major] = 2 - study.dosages[major]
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
    study.start_and_check(start)


@known_issue("third alleles are sought only in a record's own file")
def test_a_third_allele_in_another_file_is_not_counted_with_ref(start, tmp_path):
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
    study.start_and_check(start)


# Files that are cut


@known_issue("a short gap may be meant")
def test_a_compressed_file_that_lacks_its_last_variants_gives_a_notice(start, tmp_path):
    study = Study(tmp_path, snps(500))
    write_with(study, dict(list(study.calls().items())[:460]))
    cluster = start(study.data)
    cluster.wait(scan := cluster.submit(*MODEL.arguments()))
    notices = cluster.scan_status(scan)["notices"]
    require(any(notice.startswith("site a") for notice in notices), "no notice names the site")


# Which dosage a record gives


def halve_males(tmp_path, first_halved, variants=200):
    """Even rows are males. At site a, those from this row on are written 0/1 and not 1 on X."""
    on_x = snps(variants, "X", 5_000_000)
    study = Study(tmp_path, snps(30) + on_x)
    for variant in on_x:
        study.dosages[variant][::2] = 2 * (study.random.random(750) < 0.3)
    records = study.calls()
    for variant in on_x:
        for row in range(0, 300, 2):
            records[variant][row] = "0/" * (row >= first_halved) + records[variant][row][-1]
    write_with(study, records)
    study.accept_without(on_x)
    return study


@known_issue("on a few variants, females are never homozygous either")
def test_halved_males_of_unknown_sex_are_not_used(start, tmp_path):
    halve_males(tmp_path, first_halved=0, variants=10).start_and_check(start)


@known_issue("0 beside 1 can mean a male")
def test_women_of_unknown_sex_and_another_ancestry_are_not_declined(start, tmp_path):
    on_x = snps(60, "X", 5_000_000)
    study = Study(tmp_path, snps(30) + on_x, sites=3)
    is_unknown = np.arange(900) < 60
    study.table["sex"] = np.where(is_unknown, 0, 1)
    for variant in on_x:
        study.dosages[variant] = 1.0 * study.random.binomial(2, np.where(is_unknown, 0.08, 0.2))
    cluster = start(study.write())
    scan = cluster.submit(*MODEL.arguments())

    def is_complete():
        status = cluster.scan_status(scan)
        require("by its column" not in str(status), "a site of women declined its sound X")
        return status["state"] == "complete"

    until(is_complete, "the scan's end")


@known_issue("a short stretch has few haplotypes")
def test_women_on_a_short_x_are_imputed(tmp_path):
    imputation = Imputation(tmp_path)
    on_20 = [record for record in imputation.population.real if record.chromosome == "20"]
    done = imputation.run(on_20 + short_x(imputation.population))
    require("was not imputed" not in done.stderr, "a sound X was left out")


@known_issue("a .bed has no checksum, and no fix is known")
def test_a_changed_bit_in_a_bed_file_is_not_used(start, tmp_path):
    study = Study(tmp_path)
    study.dosages[snps(1)[0]][0] = 0
    study.write(own_genotypes="a")
    export(["--vcf", sound_vcf(study), "--double-id"], study.file(""), "bed")
    bed = bytearray(study.file("genotypes.bed").read_bytes())
    bed[3] ^= 1
    study.file("genotypes.bed").write_bytes(bed)
    study.start_and_check(start)
