"""Levels of covariates that two scans do not compare."""

import numpy as np

from .marker import known_issue, require
from .study import Study
from .test_disclosure import STANDARD


@known_issue("a column of three values or more has sets only for the values 0, 1 and 2")
def test_two_scans_do_not_differ_in_one_person_with_another_grade(start, tmp_path):
    study = Study(tmp_path, people=600)
    row = study.table.index
    study.table["old"] = 1 * (row % 5 > 0)
    study.table["grade"] = np.where(row == 5, 4, 3 + row % 5)
    cluster = start(study.write(), STANDARD, register="age,grade")
    cluster.scan("--pheno", "y", "--covar", "grade")
    scan = cluster.submit("--pheno", "y", "--covar", "grade", "--keep-if", "old=1")
    state = cluster.outcome(scan)["state"]
    assert state in ("held", "complete")
    require(state == "held", "all the young but one have the same grade")


def with_young_users(folder, users):
    """A quarter of the people are young, and of those only the rows in `users` take the drug."""
    study = Study(folder, people=400)
    row = study.table.index
    study.table["old"] = 1 * (row % 4 > 0)
    study.table["drug"] = 1 * ((row % 4 == 1) | row.isin(users))
    return study


def adjusted(cluster, trait, *options):
    """Returns the status of a scan that adjusts for the drug, once it has ended or is held."""
    scan = cluster.submit("--pheno", trait, "--covar", "drug", "--site-intercepts", *options)
    status = cluster.outcome(scan)
    assert status["state"] in ("held", "complete")
    return status


@known_issue("the comparison of levels counts people, and no sites")
def test_a_level_does_not_differ_at_only_one_site(start, tmp_path):
    cluster = start(with_young_users(tmp_path, range(0, 80, 4)).write(), STANDARD, register="drug")
    assert adjusted(cluster, "y")["state"] == "complete"
    state = adjusted(cluster, "y", "--keep-if", "old=1")["state"]
    require(state == "held", "the two scans differ in twenty users, who are all at one site")


@known_issue("the uses of a registered covariate are compared only in pairs")
def test_three_fits_do_not_leave_one_person_of_a_level(start, tmp_path):
    study = with_young_users(tmp_path, [4])
    study.table["band"] = study.table.old * study.random.integers(1, 3, len(study.table))
    cluster = start(study.write(), STANDARD, register="drug")
    filters = [], ["--keep-if", "band=1"], ["--keep-if", "band=2"]
    *states, last = (adjusted(cluster, "y", "--no-variants", *it)["state"] for it in filters)
    assert states == ["complete"] * 2
    require(last == "held", "everybody less the two bands leaves one user")


@known_issue("whether a use of a covariate is a repeat does not depend on the trait")
def test_the_approval_of_a_level_covers_no_other_trait(start, tmp_path):
    study = with_young_users(tmp_path, [4])
    study.table["other"] = study.normal()
    cluster = start(study.write(), STANDARD, register="drug")
    both = ["--no-variants"], ["--no-variants", "--keep-if", "old=1"]
    first, second = (adjusted(cluster, "y", *it) for it in both)
    assert (first["state"], second["state"]) == ("complete", "held")
    cluster.as_approver("scan", "approve", second["id"], "--reason", "minute 4")
    cluster.wait(second["id"])
    states = [adjusted(cluster, "other", *it)["state"] for it in both]
    require("held" in states, "the two fits give the young user's other trait")


@known_issue("each level needs ten of the people by whom two scans differ")
def test_a_trait_with_35_missing_values_can_be_adjusted_for_smoking(start, tmp_path):
    study = Study(tmp_path, people=400)
    row = study.table.index
    study.table["sex"], study.table["smokes"] = row % 2, 1 * (row % 7 == 0)
    study.table["ldl"] = np.where(row.isin(range(0, 35 * 57, 57)), np.nan, study.normal())
    cluster = start(study.write(), STANDARD, register="sex,smokes")
    model = "--covar", "sex,smokes", "--site-intercepts"
    cluster.scan("--pheno", "y", *model)
    status = cluster.outcome(cluster.submit("--pheno", "ldl", *model))
    assert status["state"] == "complete" or "smokes" in status["reason"]
    require(status["state"] == "complete", "five of the 35 people smoke")
