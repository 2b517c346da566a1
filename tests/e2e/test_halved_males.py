"""A site whose column for sex shows halved males takes no part in scans of X."""

import numpy as np
import pytest
from known_issues.study import MODEL, Study, snps, write_records
from oracle import read_results

from .cluster import NO_ADMISSION, Cluster, until


def study_with_males(tmp_path, prefix, others=()):
    """Even rows are males, whose one allele on X follows `prefix` at site a."""
    on_x = snps(10, "X", 5_000_000)
    study = Study(tmp_path, [*snps(30), *others, *on_x], sites=3)
    study.table["sex"] = 1 + study.table.index % 2
    for variant in on_x:
        study.dosages[variant][::2] = 2 * (study.random.random(450) < 0.3)
    records = study.calls()
    for variant in on_x:
        records[variant][::2] = [prefix + call[-1] for call in records[variant][::2]]
    study.write(own_genotypes="a")
    write_records(study.file("genotypes.vcf.gz"), study.ids(), records)
    return study


def test_halved_males_on_a_few_variants_are_not_used(tmp_path):
    study = study_with_males(tmp_path, "0/", others=snps(10, "X", 600_000))
    with Cluster(study.data, tmp_path / "state", NO_ADMISSION) as cluster:
        rows = read_results(cluster.scan(*MODEL.arguments(), "--chr", "1"))
        assert len(rows) == 30 and not study.first_wrong(rows)
        scan = cluster.submit(*MODEL.arguments())

        def is_declined():
            status = cluster.scan_status(scan)
            assert status["published"] == 0
            return "by its column sex" in str(status)

        until(is_declined, "a decline")


@pytest.mark.parametrize("labels", [("Man", "Kvinna"), ("Homme", "F")])
def test_halved_males_are_found_whatever_the_sexes_are_called(tmp_path, labels):
    study = study_with_males(tmp_path, "0/")
    study.table["sex"] = np.resize(labels, len(study.table))
    with Cluster(study.write(own_genotypes="a"), tmp_path / "state", NO_ADMISSION) as cluster:
        scan = cluster.submit(*MODEL.arguments())

        def is_declined():
            status = cluster.scan_status(scan)
            assert status["published"] == 0
            return "by its column sex" in str(status)

        until(is_declined, "a decline")


def test_a_site_of_women_goes_on_once_it_declares_its_code_for_an_unknown_sex(tmp_path):
    on_x = snps(60, "X", 5_000_000)
    study = Study(tmp_path, snps(30) + on_x, sites=3)
    is_unknown = np.arange(900) < 60
    study.table["sex"] = np.where(is_unknown, 0, 1)
    for variant in on_x:
        study.dosages[variant] = 1.0 * study.random.binomial(2, np.where(is_unknown, 0.08, 0.2))
    with Cluster(study.write(), tmp_path / "state", NO_ADMISSION) as cluster:
        scan = cluster.submit(*MODEL.arguments())
        until(lambda: "by its column sex" in str(cluster.scan_status(scan)), "a decline")
        assert "`sex 0=NA` in `recode.txt`" in str(cluster.scan_status(scan))
        study.file("recode.txt").write_text("sex 0=NA\n")
        until(lambda: cluster.scan_status(scan)["state"] == "complete", "the scan's end")
        rows = read_results(cluster.results(scan))
    assert len(rows) == 90 and not study.first_wrong(rows)


def test_sound_males_on_a_few_variants_are_used(tmp_path):
    study = study_with_males(tmp_path, "")
    with Cluster(study.data, tmp_path / "state", NO_ADMISSION) as cluster:
        rows = read_results(cluster.scan(*MODEL.arguments()))
        assert len(rows) == 40 and not study.first_wrong(rows)


def test_sexes_of_different_ancestry_may_differ_in_the_pseudoautosomal_region(tmp_path):
    on_x = snps(10, "X", 600_000)
    study = Study(tmp_path, snps(30) + on_x, sites=3)
    study.table["sex"] = 1 + study.table.index % 2
    for variant in on_x:
        study.dosages[variant] = 1.0 * study.random.binomial(2, np.tile([0.2, 0.08], 450))
    study.write()
    with Cluster(study.data, tmp_path / "state", NO_ADMISSION) as cluster:
        scan = cluster.submit(*MODEL.arguments())

        def is_complete():
            status = cluster.scan_status(scan)
            assert "halved" not in str(status)
            return status["state"] == "complete"

        until(is_complete, "the scan's end")
        rows = read_results(cluster.results(scan))
        assert len(rows) == 40 and not study.first_wrong(rows)
