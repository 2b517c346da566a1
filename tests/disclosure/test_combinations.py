"""No column differs from a combination of other scans' columns in only a few people."""

import numpy as np
import pytest
from e2e.cluster import Cluster
from e2e.genetic_cohort import GeneticCohort
from known_issues.study import Study

STANDARD = {}


def outcome(cluster, words):
    return cluster.outcome(cluster.submit("--pheno", *words.split()))


def test_site_covariates_of_two_scans_do_not_mark_one_person(tmp_path):
    study = Study(tmp_path)
    study.table["first"], study.table["second"] = study.normal(), study.normal()
    study.table.loc[study.at("a"), "second"] = study.table["first"] + (study.table.index == 0)
    with Cluster(study.write(), tmp_path / "state", STANDARD) as cluster:
        assert outcome(cluster, "y --site-covar first")["state"] == "complete"
        status = outcome(cluster, "y --site-covar second")
    assert status["state"] == "held" and "the site covariate second" in status["reason"], status


def test_a_formula_of_two_traits_runs_unless_it_adds_one_person(tmp_path):
    study = Study(tmp_path)
    table = study.table
    table["z"] = study.normal()
    table["exact"] = (2 * table.y - table.z / 3).round(2)
    table["marked"] = (3 * table.y - table.z + (table.index == 7)).round(4)
    with Cluster(study.write(), tmp_path / "state", STANDARD) as cluster:
        for trait in ["y", "z", "exact"]:
            assert outcome(cluster, trait)["state"] == "complete"
        scan = cluster.submit("--pheno", "marked")
        assert "distance check" in cluster.outcome(scan)["reason"]
        cluster.approve(scan)
        assert cluster.outcome(scan)["state"] == "complete"


@pytest.mark.parametrize("last", [0, 2, 24], ids=["cox", "early risk set", "last risk set"])
def test_many_logistic_scans_do_not_leave_the_case_who_is_alone_at_risk(tmp_path, last):
    study = Study(tmp_path, people=1000)
    place = study.table.index % 1000
    study.table["exit"], study.table["chd"] = place % 25, 1 * ((place % 25 > 0) & (place < 250))
    study.table.loc[1, "exit"] = 25
    scans = ["chd --model cox --time exit"]
    for time in range(1, 25):
        study.table[f"at{time}"] = study.table.chd * (study.table.exit == time)
        scans.append(f"at{time} --keep-if exit>={time} --site-intercepts")
    scans.append(scans.pop(last))
    with Cluster(study.write(), tmp_path / "state", STANDARD) as cluster:
        ids = [cluster.submit("--pheno", *words.split()) for words in scans]
        reasons = [cluster.outcome(scan)["reason"] for scan in ids]
    assert not any(reasons[:12]), reasons
    assert any("distance check" in reason for reason in reasons if reason), reasons


def test_a_polygenic_repeat_needs_an_approval_after_each_change_of_genotypes(tmp_path):
    cohort = GeneticCohort(tmp_path, a=1000, b=900, c=840, d=300, e=260)
    with cohort.start() as cluster:
        cohort.scan("height --polygenic")
        for person, trait in enumerate(["height", "height", "rint(height)"]):
            cohort.dosages[person, 10:30] = 2 - cohort.dosages[person, 10:30]
            cluster.down()
            cohort.write("a")
            cluster.up()
            cohort.scan("height")
            held = cohort.submit(f"{trait} --polygenic")
            status = cluster.outcome(held)
            assert status["state"] == "held" and "Leave out --polygenic" in status["reason"], status
            cluster.approve(held)
            cluster.wait(held)
            cohort.scan(f"{trait} --polygenic")


def test_one_approval_covers_a_case_without_a_time(tmp_path):
    study = Study(tmp_path, sites=6, people=200)
    row, table = study.table.index, study.table
    table["event"] = 1 * (row % 25 == 0)
    times = np.where(table.event == 1, study.random.uniform(1, 9, len(row)).round(2), 10)
    table["years"] = np.where((row % 25 == 1) | (row == 0), np.nan, times)
    with Cluster(study.write(), tmp_path / "state", {"policy": "standard"}) as cluster:
        cluster.scan("--pheno", "event")
        scan = cluster.submit("--pheno", "event", "--model", "cox", "--time", "years")
        assert cluster.outcome(scan)["state"] == "held"
        cluster.approve(scan)
        assert cluster.outcome(scan)["state"] == "complete"
