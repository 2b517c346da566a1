"""Faults of one site's files that leave a trace which no check looks for."""

import numpy as np
from e2e.cohorts import declare, write_sexes

from .marker import known_issue, require
from .study import MODEL, Study, snps, write_records


@known_issue("made-up calls are found only in a header, or in many neighbouring people")
def test_calls_that_were_filled_in_for_scattered_people_are_not_used(start, tmp_path):
    study = Study(tmp_path, snps(200))
    records, untyped = study.calls(), list(study.dosages)[::2]
    for variant in untyped:
        records[variant][::10] = ["0/0"] * 30
        study.dosages[variant][:300:10] = np.nan
    study.write(own_genotypes="a")
    write_records(study.file("genotypes.vcf.gz"), study.ids(), records)
    study.accept_without(untyped)
    study.start_and_check(start)


@known_issue("recorded sexes that contradict X do not stop an import")
def test_people_in_another_order_than_their_genotypes_are_not_scanned(start, tmp_path):
    study = Study(tmp_path, snps(30) + (x := snps(200, "X", first=50_000_000)), sites=3)
    is_male = study.normal() > 0
    for variant in x:
        study.dosages[variant][is_male] = 2 * (study.normal()[is_male] > 0.5)
    listed = study.write() / "variants.tsv"
    listed.write_text(f"##reference=GRCh38\n{listed.read_text()}")
    for site in study.sites:
        write_sexes(study.file("sexes.tsv", site), study.ids(site), is_male[study.at(site)])
        declare(study.file("", site), sex="sexes.tsv")
    write_records(study.file("genotypes.vcf.gz"), study.ids()[::-1], study.calls())
    study.start_and_check(start)


@known_issue("a file need not end its last line")
def test_a_value_that_is_cut_to_a_plausible_one_is_not_used(start, tmp_path):
    study = Study(tmp_path, sites=3)
    study.table["age"] = study.table.pop("age") * 3 - 90
    study.table.loc[299, "age"] = 115
    study.write()
    (path := study.file("phenotypes.tsv")).write_text(path.read_text().removesuffix("5\n"))
    cluster = start(study.data)
    status = cluster.outcome(cluster.submit(*MODEL.arguments(), "--site-timeout", "1h"))
    require(status["state"] != "complete", "115 is read as 11")


@known_issue("a number that only one or two people have is taken for an outlier")
def test_an_unusual_code_in_two_people_is_not_used(start, tmp_path):
    study = Study(tmp_path, sites=3)
    study.table["height"] = (170 + 9 * study.normal()).round(1)
    study.table.loc[[5, 6], "height"] = 0
    cluster = start(study.write())
    status = cluster.outcome(cluster.submit("--pheno", "y", "--covar", "height"))
    require(status["state"] != "complete", "a height of 0 counts as a value")


@known_issue("a separator of thousands is doubted only beside smaller numbers")
def test_grams_with_a_separator_are_not_read_as_kilograms(start, tmp_path):
    study = Study(tmp_path, sites=3)
    study.table["grams"] = [f"{3.3 + 0.4 * it:.2f}0" for it in study.normal()]
    cluster = start(study.write())
    status = cluster.outcome(cluster.submit("--pheno", "grams"))
    require(status["state"] != "complete", "3.150 is read as 3.15")
