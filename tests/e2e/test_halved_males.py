"""A site whose men are halved on X adds nothing there, and any other keeps its X."""

import numpy as np
import pytest
from known_issues.study import Study, snps, write_records

from .cohorts import declare
from .input_contract import assert_not_misread

ON_X = snps(10, "X", 5_000_000)


def write_with_sexes(study, own_genotypes=""):
    study.write(own_genotypes)
    for site in study.sites:
        declare(study.file("", site), sex="phenotypes.tsv")


@pytest.mark.parametrize(
    ("prefix", "has_sex", "cause"),
    [
        ("0/", True, "the test `scale`"),
        ("0/", False, '`sex = "FILE"`'),
        ("", False, '`sex = "FILE"`'),
        ("", True, None),
    ],
)
def test_halved_males_on_a_few_variants_are_not_used(tmp_path, prefix, has_sex, cause):
    """Even rows are males, whose one allele on X follows `prefix` at site a."""
    study = Study(tmp_path, snps(30) + ON_X)
    study.table["sex"] = 1 + study.table.index % 2
    for variant in ON_X:
        study.dosages[variant][::2] = 2 * (study.random.random(750) < 0.3)
    records = study.calls()
    for variant in ON_X:
        records[variant][::2] = [prefix + call[-1] for call in records[variant][::2]]
        if cause:
            study.dosages[variant][study.at("a")] = np.nan
    write_with_sexes(study, own_genotypes="a")
    write_records(study.file("genotypes.vcf.gz"), study.ids(), records)
    if not has_sex:
        declare(study.file(""))
    assert_not_misread(study, cause)


def test_women_of_two_ancestries_keep_their_x(tmp_path):
    study = Study(tmp_path, snps(30) + ON_X, sites=3)
    study.table["sex"], frequencies = "F", np.where(np.arange(900) < 60, 0.08, 0.2)
    for variant in ON_X:
        study.dosages[variant] = 1.0 * study.random.binomial(2, frequencies)
    write_with_sexes(study)
    assert_not_misread(study)


def test_men_are_diploid_in_the_pseudoautosomal_region(tmp_path):
    study = Study(tmp_path, snps(30) + snps(10, "X", 600_000) + ON_X, sites=3)
    study.table["sex"] = 1 + study.table.index % 2
    for variant in ON_X:
        study.dosages[variant][::2] = 2 * (study.random.random(450) < 0.3)
    write_with_sexes(study)
    assert_not_misread(study)
