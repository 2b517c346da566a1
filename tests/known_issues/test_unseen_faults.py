"""Faults of one site's files that leave a trace which no check looks for."""

import numpy as np
from e2e.cohorts import declare, write_sexes

from .marker import known_issue, require
from .study import Study, snps, write_records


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


@known_issue("a separator of thousands is doubted only beside smaller numbers")
def test_grams_with_a_separator_are_not_read_as_kilograms(start, tmp_path):
    study = Study(tmp_path, sites=3)
    study.table["grams"] = [f"{3.3 + 0.4 * it:.2f}0" for it in study.normal()]
    cluster = start(study.write())
    status = cluster.outcome(cluster.submit("--pheno", "grams"))
    require(status["state"] != "complete", "3.150 is read as 3.15")
