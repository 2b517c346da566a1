"""What a review of `--model cox` found. The tests without a marker are of bugs that are fixed."""

import numpy as np
import pandas as pd
import pytest
from e2e.cluster import SMALL_GROUPS
from e2e.survival import PooledCox, at_risk

from .marker import known_issue, require
from .study import Study, snps

COX = ("--model", "cox", "--pheno", "chd", "--time", "age_out")
LOGISTIC = ("--pheno", "chd", "--site-intercepts")


@pytest.fixture
def study(tmp_path):
    """Every fifth person has the event, starting with each site's first."""
    study = Study(tmp_path, snps(60), people=200)
    table = study.table
    table["chd"] = 1.0 * (table.index % 5 == 0)
    table["age_out"] = study.random.integers(50, 56, len(table))
    return study


def scan(cluster, *words):
    return pd.read_csv(cluster.scan(*words), sep="\t")


def outcome(cluster, *words):
    return cluster.outcome(cluster.submit(*words))


def test_a_site_covariate_that_no_risk_set_varies_in_changes_nothing(start, tmp_path):
    study = Study(tmp_path, snps(60), sites=8, people=80)
    table = study.table
    table["chd"] = 1.0 * (table.index % 5 == 0)
    table["wave"] = study.random.integers(0, 3, len(table))
    table["age_in"] = 100 * table.wave + study.random.integers(0, 3, len(table))
    table["age_out"] = table.age_in + study.random.integers(1, 120, len(table)) / 8
    study.write()
    study.file("withdrawn.txt").write_text("a0\n")
    rows = scan(start(study.data), *COX, "--entry", "age_in", "--site-covar", "wave,y")
    table = at_risk(table.assign(site=study.home).drop(0), "age_in")
    pooled = PooledCox(table, np.column_stack([table.y * (table.site == s) for s in study.sites]))
    expected = np.array([pooled.fit(g[table.index])[1:3] for g in study.dosages.values()])
    assert rows[["BETA", "SE"]].to_numpy() == pytest.approx(expected, abs=1e-6)


@pytest.mark.parametrize("late", [[0], range(0, 100, 5)], ids=["one case", "one site's cases"])
def test_times_by_which_a_logistic_scan_differs_in_few_people_are_held(start, study, late):
    table = study.table
    table["age_out"] = 1 * (study.at("bcde") & (table.index % 50 == 1))
    table.loc[late, "age_out"] = 1
    cluster = start(study.write(), SMALL_GROUPS)
    cluster.scan(*LOGISTIC)
    status = outcome(cluster, *COX)
    assert status["state"] == "held" and "cumulative hazard" in status["reason"], status


def test_three_scans_do_not_show_the_case_who_is_alone_at_risk(start, study):
    table = study.table
    table["early"] = table.index % 2
    table["age_out"] = 1 - table.early
    table.loc[[0, 202, 402, 602], "age_out"] = 2
    cluster = start(study.write(), SMALL_GROUPS)

    def score(*words):
        rows = scan(cluster, *words)
        return 1.5 * rows.CHISQ / rows.BETA - 0.5 * rows.BETA / rows.SE**2

    first = score("--pheno", "chd*early", "--site-intercepts")
    second = score(*LOGISTIC, "--keep-if", "early=0")
    if outcome(cluster, *COX)["state"] != "held":
        guess = (first + second - score(*COX) + 0.6).round()
        right = (guess == [g[0] for g in study.dosages.values()]).mean()
        require(right < 0.8, f"{right:.0%} of one person's genotypes are shown")


def test_a_first_event_with_an_extreme_covariate_is_fitted(start, study):
    table = study.table
    table.loc[0, "age_out"] = 40
    names = [f"x{digits}" for digits in range(4, 10)]
    for digits, name in enumerate(names, 4):
        table[name] = (table.y + table.chd).round(4).mask(table.index == 0, 0.81235 * 10**digits)
    cluster = start(study.write())
    without = scan(cluster, *COX, "--site-covar", "x4", "--keep-if", "age_out>40")
    for name in names:
        rows = scan(cluster, *COX, "--site-covar", name)
        assert list(rows.BETA) == pytest.approx(list(without.BETA), abs=1e-6)


def test_an_approved_value_near_1e12_does_not_drop_its_covariate(start, study):
    table = study.table
    table["x"] = (table.y + table.chd).round(4)
    table.loc[0, ["age_out", "x"]] = 40, 8.1235e11
    cluster = start(study.write(), SMALL_GROUPS)
    status = outcome(cluster, *COX, "--site-covar", "x")
    assert status["state"] == "held"
    while status["state"] == "held":
        cluster.approve(status["id"])
        status = cluster.outcome(status["id"])
    assert status["state"] == "failed" and "extreme values" in status["reason"], status


def assert_pooled(rows, study, table, covariates):
    pooled = PooledCox(table, np.column_stack(covariates))
    expected = np.array([pooled.fit(g[table.index])[1:3] for g in study.dosages.values()])
    assert rows[["BETA", "SE"]].to_numpy() == pytest.approx(expected, abs=1e-6)


def test_a_small_site_whose_only_event_has_its_largest_covariate_is_fitted(start, study):
    table, here = study.table, study.at("e")
    table.loc[here, "chd"] = 1.0 * (table.y == table.y[here].max())
    rows = scan(start(study.write()), *COX, "--site-covar", "y")
    table = at_risk(table.assign(site=study.home)[~here], None)
    assert_pooled(rows, study, table, [table.y * (table.site == site) for site in "abcd"])


@pytest.mark.parametrize("sites", ["e", "abcde"])
def test_a_site_where_everybody_has_the_event_is_analysed(start, study, sites):
    study.table.loc[study.at(sites), "chd"] = 1
    rows = scan(start(study.write(), SMALL_GROUPS), *COX, "--covar", "y")
    table = at_risk(study.table.assign(site=study.home), None)
    assert set(zip(rows.N, rows.N_CASES, rows.SITES)) == {(1000, table.chd.sum(), "a,b,c,d,e")}
    assert_pooled(rows, study, table, [table.y])


@known_issue("people who leave before their site's first event are not analysed")
def test_one_person_who_leaves_early_does_not_hold_a_scan(start, study):
    study.table.loc[1, "age_out"] = 40
    status = outcome(start(study.write(), SMALL_GROUPS), *COX)
    require(status["state"] == "complete", status.get("reason"))
