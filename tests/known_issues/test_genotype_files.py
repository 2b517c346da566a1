"""An estimate counts the right allele in the right people, or leaves a doubtful record out."""

import numpy as np
from e2e.cluster import Failed
from e2e.cohorts import export, plink2, tool
from oracle import Variant

from .marker import known_issue, require
from .study import FIELDS, MODEL, Study, call, snps, variant_id, write_records
from .support import estimates, finish, published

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


@known_issue("a record without ALT is matched to an indel, as if its alleles were swapped")
def test_a_record_without_alt_is_not_a_deletion(start, tmp_path):
    deletion = Variant("1", 900_000, "AT", "A")
    study = Study(tmp_path, [deletion, *snps(30)])
    study.dosages[deletion][study.at("a")] = 0
    records = study.calls()
    records[deletion._replace(ref="A", alt=".")] = records.pop(deletion)
    write_with(study, records)
    study.accept_without([deletion])
    study.start_and_check(start)


@known_issue("a file without SNPs has no orientation, so its indels match in either order")
def test_a_file_of_indels_alone_keeps_mirrored_indels_apart(start, tmp_path):
    insertions = [Variant("1", 900_000 + 100 * k, "A", "AT") for k in range(10)]
    study = Study(tmp_path, insertions + snps(30))
    records = study.calls()
    indels = {variant: records.pop(variant) for variant in insertions}
    indels[insertions[0].swapped()] = indels.pop(insertions[0])
    study.dosages[insertions[0]][study.at("a")] = np.nan
    write_with(study, records)
    write_records(study.file("genotypes.indels.vcf.gz"), study.ids(), indels)
    study.accept_without(insertions)
    study.start_and_check(start)


@known_issue("a swapped multi-allelic record is read as two less the other allele")
def test_a_third_allele_is_not_counted_as_the_effect_allele(start, tmp_path):
    listed = Variant("1", 900_000, "A", "G")
    study = Study(tmp_path, [listed, *snps(30)])
    records = study.calls()
    as_swapped = {"0/0": "1/2", "0/1": "0/1", "1/1": "0/0"}
    records[listed._replace(ref="G", alt="A,T")] = [as_swapped[c] for c in records.pop(listed)]
    write_with(study, records)
    study.accept_without([listed])
    study.start_and_check(start)


@known_issue("A/T and C/G SNPs on the other strand are used, whatever their frequency")
def test_palindromic_snps_on_the_other_strand_are_not_used(start, tmp_path):
    flipped = [Variant("1", 2_000_000 + 1000 * k, *("AT", "CG")[k % 2]) for k in range(40)]
    study = Study(tmp_path, snps(200) + flipped)
    other_strand = {v: list(map(call, 2 - study.dosages[v][study.at("a")])) for v in flipped}
    write_with(study, study.calls() | other_strand)
    study.accept_without(flipped)
    study.start_and_check(start)


@known_issue("a variant list that was written by hand is taken as it is")
def test_a_snp_that_the_list_has_in_both_orders_gives_one_row(start, tmp_path):
    study, twice = Study(tmp_path), snps(30)[-1]
    study.write()
    other = twice.swapped()
    with open(study.data / "variants.tsv", "a") as listed:
        print(*other[:2], variant_id(other), other.ref, other.alt, sep="\t", file=listed)
    try:
        scan = finish(cluster := start(study.data), *MODEL.arguments())
    except Failed:
        return
    rows = [row for row in published(cluster, scan) if row["POS"] == str(twice.position)]
    require(len(rows) == 1, f"the SNP has {len(rows)} rows")


# Whose genotypes they are


@known_issue("a header in a .fam is taken for a person")
def test_a_header_in_a_fam_file_does_not_shift_the_people(start, tmp_path):
    study = Study(tmp_path, people=302)  # The .bed has the same size for 303 people.
    study.write(own_genotypes="a")
    export(["--vcf", sound_vcf(study), "--double-id"], study.file(""), "bed")
    fam = study.file("genotypes.fam")
    fam.write_text("FID\tIID\tPAT\tMAT\tSEX\tPHENO\n" + fam.read_text())
    study.start_and_check(start)


@known_issue("a BGEN's own ids are not compared with the column ID_1")
def test_a_reordered_sample_file_is_not_used(start, tmp_path):
    study = Study(tmp_path)
    study.write(own_genotypes="a")
    ids = [f"chip{k}_{person}" for k, person in enumerate(study.ids())]
    source = write_records(tmp_path / "source.vcf.gz", ids, study.calls())
    how = ["--export", "bgen-1.2", "bits=8", "ref-first", "id-paste=fid"]
    plink2("--vcf", source, "--id-delim", *how, "--out", study.file("genotypes"))
    lines = study.file("genotypes.sample").read_text().splitlines(keepends=True)
    study.file("genotypes.sample").write_text("".join(lines[:2] + sorted(lines[2:])))
    study.start_and_check(start)


# Which dosage a record gives


def halve_males(tmp_path, first_halved):
    """Even rows are males. At site a, those from this row on are written 0/1 and not 1 on X."""
    on_x = snps(200, "X", 5_000_000)
    study = Study(tmp_path, snps(30) + on_x)
    study.table["sex"] = 1 + study.table.index % 2
    for variant in on_x:
        study.dosages[variant][::2] = 2 * (study.random.random(750) < 0.3)
    records = study.calls()
    for variant in on_x:
        for row in range(0, 300, 2):
            records[variant][row] = "0/" * (row >= first_halved) + records[variant][row][-1]
    write_with(study, records)
    study.accept_without(on_x)
    return study


@known_issue("halved males on X are published, with a warning")
def test_halved_males_are_not_used(start, tmp_path):
    halve_males(tmp_path, first_halved=0).start_and_check(start)


@known_issue("a few haploid males hide the halved ones")
def test_halved_males_in_one_batch_are_not_used(start, tmp_path):
    halve_males(tmp_path, first_halved=225).start_and_check(start)


@known_issue("ploidy is learnt on X and applied to MT")
def test_uncertain_dosages_on_mt_are_doubled_for_females_too(start, tmp_path):
    on_mt = snps(10, "MT", 100)
    study = Study(tmp_path, snps(30, "X", 5_000_000) + on_mt)
    study.write(own_genotypes="a")
    records = {}
    for variant, dosages in study.dosages.items():
        records[variant] = []
        for row in range(300):
            copies = 1 if variant in on_mt or row % 2 else 2
            alleles = study.random.choice([0, 0, 0, 1, 1, 0.25, 0.75], copies)
            dosages[row] = 2 * alleles.mean()
            records[variant].append("/".join(f"{a:.0f}" for a in alleles) + f":{alleles.sum()}")
    source = write_records(tmp_path / "source.vcf.gz", study.ids(), records, FIELDS)
    sexes = "".join(f"{person}\t{2 - row % 2}\n" for row, person in enumerate(study.ids()))
    (tmp_path / "source.psam").write_text("#IID\tSEX\n" + sexes)
    source = ["--vcf", source, "dosage=DS", "--psam", tmp_path / "source.psam"]
    plink2(*source, "--export", "vcf", "bgz", "vcf-dosage=DS", "--out", study.file("genotypes"))
    study.accept_without(on_mt)
    study.start_and_check(start)


@known_issue("a BCF's GP of type String is skipped, and the hard calls are used")
def test_a_bcf_with_probabilities_as_text_gives_their_dosages(start, tmp_path):
    study = Study(tmp_path)
    study.write(own_genotypes="a")
    cells = {"0/0": "0/0:0.75,0.25,0", "0/1": "0/1:0,1,0", "1/1": "1/1:0,0,1"}
    records = {v: [cells[c] for c in calls] for v, calls in study.calls().items()}
    for dosages in study.dosages.values():
        dosages[study.at("a") & (dosages == 0)] = 0.25
    fields = {"GT": FIELDS["GT"], "GP": "Number=.,Type=String"}
    source = write_records(tmp_path / "source.vcf.gz", study.ids(), records, fields)
    tool("bcftools", "view", "-Ob", "-o", study.file("genotypes.bcf"), source)
    study.start_and_check(start)


@known_issue("ploidy is taken from the length of GP, although GT is diploid")
def test_three_probabilities_for_two_alts_are_not_a_haploid_call(start, tmp_path):
    pair = [Variant("1", 900_000, "A", alt) for alt in "GT"]
    study = Study(tmp_path, pair + snps(30))
    study.dosages[pair[1]][study.at("a")] = 0
    cells = {"0/0": "0/0:1,0,0", "0/1": "0/1:0,1,0", "1/1": "1/1:0,0,1"}
    records = {v: [cells[c] for c in calls] for v, calls in study.calls().items() if v != pair[1]}
    records[pair[0]._replace(alt="G,T")] = records.pop(pair[0])
    write_with(study, records, fields={"GT": FIELDS["GT"], "GP": "Number=3,Type=Float"})
    study.accept_without(pair)
    study.start_and_check(start)


# Records that are lost unnoticed


@known_issue("a record without ALT can stand for only one listed variant")
def test_a_record_without_alt_counts_for_both_listed_alts(start, tmp_path):
    pair = [Variant("1", 900_000, "A", alt) for alt in "GC"]
    study = Study(tmp_path, pair + snps(30))
    for variant in pair:
        study.dosages[variant][study.at("a")] = 0
    records = study.calls()
    del records[pair[1]]
    records[pair[0]._replace(alt=".")] = records.pop(pair[0])
    write_with(study, records)
    study.start_and_check(start)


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
