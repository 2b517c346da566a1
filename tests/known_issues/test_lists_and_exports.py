"""Sound files keep their variants, and other programs read the exports."""

import pandas as pd
from e2e.cluster import Failed, cofit
from e2e.cohorts import declare, export, plink2, write_sexes
from oracle import Variant

from .marker import known_issue, require
from .study import Study, snps, write_records
from .support import estimates


def test_a_list_from_a_bgen_has_its_deletion_after_anchoring(tmp_path):
    records = {Variant("1", 3, "CAT", "C"): ["0/0", "0/1"]}
    vcf = write_records(tmp_path / "a.vcf.gz", ["p", "q"], records)
    plink2("--vcf", vcf, "--export", "bgen-1.2", "--out", tmp_path / "a")
    (fasta := tmp_path / "genome.fa").write_text(">1\nGGCATGGTCAGG\n")
    cofit("variants", "list", tmp_path / "a.bgen", "--out", listed := tmp_path / "variants.tsv")
    cofit("variants", "anchor", listed, "--fasta", fasta, "--out", listed)
    rows = [line.split("\t") for line in listed.read_text().splitlines()]
    alleles = [row[3:5] for row in rows if row[:2] == ["1", "3"]]
    assert alleles
    require(["CAT", "C"] in alleles, f"the list has only {alleles}")


def write_x(folder, build, second_region):
    """Half of the variants are in the second pseudoautosomal region, where men are diploid."""
    middle = snps(10, "X", first=50_000_000)
    study = Study(folder, middle + snps(10, "X", first=second_region), sites=3)
    is_male = study.table.index % 2 == 0
    for variant in middle:
        study.dosages[variant][is_male] = 2 * (study.normal()[is_male] > 0.5)
    listed = study.write() / "variants.tsv"
    listed.write_text(f"##reference={build}\n{listed.read_text()}")
    for site in study.sites:
        write_sexes(study.file("sexes.tsv", site), study.ids(site), is_male[study.at(site)])
        declare(study.file("", site), sex="sexes.tsv")
    return study.data


def test_a_grch38_list_that_is_not_anchored_keeps_all_of_x(start, tmp_path):
    assert len(estimates(start(write_x(tmp_path, "GRCh38", 155_800_000)), "--pheno", "y")) == 20


def test_a_t2t_list_that_is_not_anchored_keeps_all_of_x(start, tmp_path):
    try:
        cluster = start(write_x(tmp_path, "T2T-CHM13v2.0", 154_000_000))
    except Failed as refusal:
        require("by the test `scale`" not in str(refusal), refusal)
        raise
    rows = estimates(cluster, "--pheno", "y")
    require(len(rows) == 20, f"only {len(rows)} of 20 variants have an estimate")


@known_issue("N_CASES is NA for a quantitative trait")
def test_a_quantitative_export_has_no_na_in_a_column_that_ldsc_reads(start, tmp_path):
    """LDSC is not among the suite's tools. Its munge_sumstats.py drops every such row."""
    rows = pd.read_csv(start(Study(tmp_path, sites=3).write()).scan("--pheno", "y"), sep="\t")
    assert (rows.STATUS == "OK").all()
    read = rows.filter(["ID", "REF", "ALT", "N", "N_CASES", "BETA", "Z", "P"])
    require(len(read.dropna()) == len(rows), f"{list(read.columns[read.isna().any()])} are NA")


@known_issue("the list has no frequencies that would tell a deletion from its mirror image")
def test_a_file_of_unknown_ref_keeps_a_deletion(start, tmp_path):
    study = Study(tmp_path, [*snps(30), Variant("1", 2_000_000, "CAT", "C")])
    study.write()
    vcf = study.file("genotypes.vcf.gz").rename(tmp_path / "source.vcf.gz")
    export(["--vcf", vcf], study.file(""), "bed")
    *others, deletion = (row["N_CALLED"] for row in estimates(start(study.data), "--pheno", "y"))
    assert others == ["1500"] * 30
    require(deletion == "1500", "the deletion is missing at site a")
