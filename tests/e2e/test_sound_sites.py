"""Quality control names the sites whose files are wrong, and no others."""

import numpy as np
import pytest
from known_issues.study import Study, snps
from known_issues.support import finish
from known_issues.test_disclosure import MODEL, STANDARD

from .cluster import Cluster
from .cohorts import declare, write_sexes


def with_chromosome_x(folder, pseudoautosomal=0):
    on_x = [it._replace(position=3_000_000 + 60_000 * k) for k, it in enumerate(snps(150, "X"))]
    study = Study(folder, snps(150) + snps(pseudoautosomal, "X") + on_x, people=500)
    is_male = np.arange(2500) % 2
    for variant in on_x:
        haploid = 2 * study.random.binomial(1, 0.3, 2500)
        study.dosages[variant] = np.where(is_male, haploid, study.dosages[variant])
    for site in study.sites:
        declare(study.data / "sites" / site, sex="sexes.tsv")
        write_sexes(study.file("sexes.tsv", site), study.ids(site), is_male[study.at(site)])
    return study, is_male


def notices(study, *words):
    with Cluster(study.write(), study.folder / "state", STANDARD) as cluster:
        return " ".join(cluster.scan_status(finish(cluster, *MODEL, *words))["notices"])


def test_an_unused_column_with_sex_in_its_name_accuses_no_site(tmp_path):
    study, is_male = with_chromosome_x(tmp_path)
    study.table["sex"] = is_male
    study.table["sex_hormone_use"] = study.random.binomial(1, 0.1, 2500)
    said = notices(study, "--covar", "sex")
    assert "sex" not in said, said


@pytest.mark.parametrize("pseudoautosomal", [0, 900])
def test_a_scan_fails_if_its_label_for_males_names_the_females(tmp_path, pseudoautosomal):
    study, is_male = with_chromosome_x(tmp_path, pseudoautosomal)
    study.table["sex"] = 1 - is_male
    words = (*MODEL, "--x-males", "0/1", "--build", "b38", "--males")
    with Cluster(study.write(), study.folder / "state", STANDARD) as cluster:
        status = cluster.outcome(cluster.submit(*words, "sex=1"))
        assert status["state"] == "failed" and "names the females" in status["reason"]
        finish(cluster, *words, "sex=0")


def test_a_scan_of_one_ancestry_does_not_accuse_a_sound_site(tmp_path):
    study = Study(tmp_path, snps(400), people=[3400, *[330] * 4])
    place = study.table.groupby(study.home).cumcount().to_numpy()
    is_african = place < np.where(study.at("a"), 680, 30)
    study.table["ancestry"] = np.where(is_african, "AFR", "EUR")
    for marker in snps(400)[::10]:
        study.dosages[marker] = 1.0 * study.random.binomial(2, np.where(is_african, 0.3, 0.15))
    assert "wrong sign" not in notices(study, "--stratum", "ancestry=AFR")


def test_reversed_alleles_are_named_although_the_stratum_has_few_of_the_sites_people(tmp_path):
    study = Study(tmp_path, snps(400), people=500)
    place = study.table.groupby(study.home).cumcount().to_numpy()
    study.table["smokes"] = 1 * (place < np.where(study.at("a"), 25, 200))
    # Site a opposes half of the middling frequencies too, or the freeze would set the reversed ones aside.
    for place, marker in enumerate(snps(400)):
        own, others = (0.85, 0.22) if place % 10 == 0 else ((0.33, 0.67)[place % 2], 0.33)
        study.dosages[marker] = 1.0 * study.random.binomial(2, np.where(study.at("a"), own, others))
    assert "wrong sign" in notices(study, "--stratum", "smokes=1")
