"""A fit on a score is judged as the rows of its variants would be."""

import numpy as np
import pytest
from e2e.cluster import Cluster
from e2e.test_score_rules import register
from known_issues.study import Study, snps

VARIANTS = snps(40)


@pytest.fixture
def study(tmp_path):
    study = Study(tmp_path, VARIANTS, people=400)
    study.table["ldl"] = study.normal()
    return study


def fit(cluster, *options):
    return cluster.outcome(cluster.submit("--no-variants", "--site-intercepts", *options))


def approve(cluster, status):
    assert status["state"] == "held"
    cluster.as_approver("scan", "approve", status["id"], "--reason", "minute 4")
    cluster.wait(status["id"])


def test_the_approval_of_a_level_covers_no_further_score(study):
    row = study.table.index
    study.table["old"] = 1 * (row % 4 > 0)
    study.table["drug"] = 1 * ((row % 4 == 1) | (row == 4))
    with Cluster(study.write(), study.folder / "state", register="age,drug") as cluster:
        register(cluster, {"PGS": VARIANTS[:30]})
        everybody, old = ("--covar", "drug"), ("--covar", "drug", "--keep-if", "old=1")
        assert fit(cluster, "--pheno", "ldl", *everybody)["state"] == "complete"
        approve(cluster, fit(cluster, "--pheno", "ldl", *old))
        assert fit(cluster, "--pheno", "ldl", *old, "--name", "again")["state"] == "complete"
        states = [fit(cluster, "--pheno", "PGS", *it)["state"] for it in (everybody, old)]
        assert "held" in states


def test_a_set_that_was_approved_with_a_score_keeps_its_twin_from_those_variants(study):
    study.table["fasting"] = study.table["confirmed"] = study.random.binomial(1, 0.6, 2000)
    firsts = study.table[study.table.fasting == 1].groupby(study.table.IID.str[0]).head(1)
    study.table.loc[firsts.index[:3], "confirmed"] = 0
    with Cluster(study.write(), study.folder / "state") as cluster:
        register(cluster, {"PGS": VARIANTS[:30]})
        first, second = (
            ("--pheno", "ldl", "--keep-if", f"{it}=1") for it in ("fasting", "confirmed")
        )
        assert fit(cluster, *first)["state"] == "complete"
        approve(cluster, fit(cluster, *second, "--covar", "PGS"))
        assert fit(cluster, *first, "--covar", "age")["state"] == "complete"
        assert fit(cluster, *first, "--covar", "PGS")["state"] == "held"
        rows = cluster.submit(*first, "--site-intercepts")
        assert cluster.outcome(rows)["state"] == "held"


def test_a_score_cannot_give_a_row_that_rests_on_few_people(study):
    row = study.table.index
    for variant in VARIANTS[:3]:
        study.dosages[variant][row % 400 >= 60] = np.nan
    # One person has a tenth of the variance among everybody, and over 40% where few have calls.
    study.table["weight"] = np.where(row == 7, 15, study.normal())
    with Cluster(study.write(), study.folder / "state") as cluster:
        register(cluster, {"PGS": VARIANTS[2:30]})
        status = fit(cluster, "--pheno", "weight", "--covar", "PGS")
        assert "would withhold 1 of the variants" in (status["reason"] or "")
        assert fit(cluster, "--pheno", "ldl", "--covar", "PGS")["state"] == "complete"
