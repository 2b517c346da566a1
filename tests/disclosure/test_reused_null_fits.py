"""A model that is scanned again reuses its null fit, and passes every check again."""

import shutil

import pandas as pd
import pytest
from e2e.cluster import SMALL_GROUPS, Cluster, cofit, until
from e2e.settings import amend, settings_of
from operating.test_charter import is_accepted, new_analyst

from .cohort import (
    consent,
    correct,
    edit,
    is_held,
    passes,
    restart,
    runs_once_approved,
    withdraw,
    write_cohorts,
)


@pytest.fixture
def cluster(tmp_path):
    data = write_cohorts(tmp_path / "data", 300, ["y", "z"])
    with Cluster(data, tmp_path / "state", SMALL_GROUPS, workers=1) as cluster:
        yield cluster


def is_reused(cluster, status):
    lines = cluster.log("b-gateway").splitlines()
    return any("reuses the null fit" in line and status["id"] in line for line in lines)


def rows(cluster, status):
    table = pd.read_csv(cluster.results(status["id"]), sep="\t")
    return table[["ID", "N", "BETA", "SE", "STATUS"]]


@pytest.fixture
def first(cluster):
    """The first scan of a model whose second has reused its fit."""
    first, second = passes(cluster, "y"), passes(cluster, "y")
    assert not is_reused(cluster, first) and is_reused(cluster, second)
    pd.testing.assert_frame_equal(rows(cluster, first), rows(cluster, second))
    return first


def test_a_site_that_has_lost_the_fit_makes_all_fit_again(cluster, first):
    restart(cluster, ["a"])
    assert is_reused(cluster, passes(cluster, "y"))
    shutil.rmtree(cluster.state / "state/a-gateway/null-fits")
    again = passes(cluster, "y")
    assert not is_reused(cluster, again)
    pd.testing.assert_frame_equal(rows(cluster, first), rows(cluster, again))
    assert is_reused(cluster, passes(cluster, "y"))


def test_edited_files_are_checked_and_fitted_again(cluster, first):
    correct(cluster, "a", "y")
    is_held(cluster, "pair check", "y")
    correct(cluster, "cdef", "y")
    is_held(cluster, "for all but a few people", "y")

    def correct_many(table):
        table.loc[:20, "y"] += 0.5

    edit(cluster, "abcdef", correct_many)
    again = passes(cluster, "y")
    assert not is_reused(cluster, again)
    assert not rows(cluster, first).BETA.equals(rows(cluster, again).BETA)


def test_a_withdrawal_is_checked_again(cluster, first):
    withdraw(cluster, "a7")
    is_held(cluster, "pair check", "y")


def test_an_approved_difference_waits_for_its_sites_consent(cluster):
    amend(cluster.config("a-gateway"), delegate_consent=False)
    restart(cluster, ["a"])
    passes(cluster, "y")
    assert is_reused(cluster, passes(cluster, "y"))
    correct(cluster, "a", "y")
    scan = is_held(cluster, "pair check", "y")
    cluster.approve(scan)
    status = cluster.outcome(scan)
    assert status["state"] == "held" and "cofit history consent" in status["reason"]
    consent(cluster, "a", scan)
    until(lambda: cluster.scan_status(scan)["state"] == "complete", "the scan")
    assert not is_reused(cluster, {"id": scan})


def test_a_new_freeze_gives_the_scan_its_own_variants(cluster, first):
    cluster.run("freeze", "--variants", cluster.state / "variants.tsv")
    again = passes(cluster, "y", "--region", "1:3-6")
    assert is_reused(cluster, again)
    expected = rows(cluster, first)[2:].reset_index(drop=True)
    pd.testing.assert_frame_equal(rows(cluster, again), expected)


def test_another_site_set_has_its_own_fit(cluster, first):
    group = next(group for group in cluster.status()["groups"] if "b" in group)
    part = passes(cluster, "y", "--sites", ",".join(group))
    assert not is_reused(cluster, part) and part["people"] == first["people"] // 2


def test_an_amended_charter_has_its_own_fit_and_a_revoked_key_none(cluster, first):
    charter = cluster.state / "charter.toml"
    ben = new_analyst(cluster, "ben", charter)
    until(lambda: is_accepted(ben), "the new analyst to be accepted")
    assert not is_reused(cluster, passes(cluster, "y", "--profile", ben))
    key = cofit("key", "show", settings_of(ben)["key"]).stdout.strip()
    cofit("charter", "revoke", charter, key)
    until(lambda: not is_accepted(ben), "the key to be revoked")
    words = ("scan", "submit", "--pheno", "y", "--covar", "age", "--profile", ben)
    assert cluster.run(*words, check=False).returncode != 0


def test_an_approval_does_not_follow_the_fit_to_other_variants(cluster):
    def add_outlier(table):
        table.loc[3, "z"] = 200.0

    edit(cluster, "a", add_outlier)
    runs_once_approved(cluster, is_held(cluster, "outlier", "z", "--region", "1:1-3"))
    assert is_reused(cluster, passes(cluster, "z", "--region", "1:3-3"))
    is_held(cluster, "outlier", "z", "--region", "1:4-6")


def test_a_site_that_no_longer_allows_the_trait_refuses_it(cluster, first):
    config = cluster.config("a-gateway")
    restart(cluster, ["a"], lambda: amend(config, allowed_columns=["age", "z"]))
    status = cluster.outcome(cluster.submit("--pheno", "y", "--covar", "age"))
    assert status["state"] == "refused" and "does not allow column y" in status["reason"]
