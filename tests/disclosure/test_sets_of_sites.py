"""A row is withheld if a sum that follows from it would be nearly one site's own."""

import numpy as np
import pandas as pd
import pytest
from e2e.cluster import ConfirmingCluster
from known_issues.study import Study, snps, variant_id

VARIANTS = snps(30)
ONE, OTHER = VARIANTS[:2]
MODEL = ("--pheno", "y", "--site-intercepts")


def withheld(cluster, *words):
    rows = pd.read_csv(cluster.scan(*MODEL, *words), sep="\t")
    return list(rows.ID[rows.STATUS != "OK"])


def assert_held_for_one_site(cluster, *words):
    """One variant is over 1% of so short a list."""
    status = cluster.outcome(cluster.submit(*MODEL, *words))
    assert status["state"] == "held" and "mostly at one site" in status["reason"], status


def test_a_row_that_a_large_site_lacks_is_not_everyone_less_one_stratum(tmp_path):
    study = Study(tmp_path, VARIANTS, people=1000)
    study.table["sex"] = 2 - (study.table.index % 1000 < np.where(study.at("ab"), 500, 10))
    study.dosages[ONE][study.at("b")] = study.dosages[OTHER][study.at("c")] = np.nan
    with ConfirmingCluster(study.write(), tmp_path / "state", {}) as cluster:
        assert withheld(cluster) == []
        assert_held_for_one_site(cluster, "--stratum", "sex=2")
        assert_held_for_one_site(cluster, "--keep-if", "sex!=1")
    with ConfirmingCluster(study.data, tmp_path / "other order", {}) as cluster:
        withheld(cluster, "--stratum", "sex=2")
        assert_held_for_one_site(cluster)


@pytest.mark.parametrize(("factors", "digits"), [((3, 2), 9), ((2.05, 2), 9), ((2.54, 0.4536), 1)])
def test_a_variant_needs_three_carrying_sites_for_each_formula_of_a_covariate(
    factors, digits, tmp_path
):
    study = Study(tmp_path, VARIANTS, sites=6)
    study.table["derived"] = (np.where(study.at("abc"), *factors) * study.table.age).round(digits)
    study.dosages[ONE][study.at("bc")] = 0
    with ConfirmingCluster(study.write(), tmp_path / "state", {}) as cluster:
        assert withheld(cluster, "--covar", "derived") == []
        assert withheld(cluster, "--covar", "age,derived") == [variant_id(ONE)]
        scan = cluster.submit(*MODEL, "--covar", "age,derived", "--condition", variant_id(ONE))
        assert cluster.outcome(scan)["state"] == "refused"


@pytest.mark.parametrize("trait", ["y", "ill"])
def test_age_and_its_square_cost_rows_only_where_the_sites_have_other_decades(trait, tmp_path):
    """At all but the last three sites, the slope of the square on age rounds to the same label."""
    study = Study(tmp_path, VARIANTS, sites=8)
    study.table["ill"] = 1 * (study.table.y > 0.5)
    study.table["age"] = 50 + study.table.index % 10 + 0.5 * study.at("fgh")
    study.table["onset"] = 50 + study.table.index % 7 + 6 * study.at("fgh")
    study.dosages[ONE][study.at("gh")] = 0
    with ConfirmingCluster(study.write(), tmp_path / "state", {}) as cluster:
        for name, expected in ("age", []), ("onset", [variant_id(ONE)]):
            words = ("--pheno", trait, "--site-intercepts", "--covar", f"{name},{name}^2")
            rows = pd.read_csv(cluster.scan(*words), sep="\t")
            assert list(rows.ID[rows.STATUS != "OK"]) == expected


def test_the_alleles_of_each_group_must_be_shared(tmp_path):
    study = Study(tmp_path, VARIANTS, sites=10, people=600)
    study.dosages[ONE][study.at("acde")] = study.table.index[:2400] % 150 == 0
    study.table["y"] = 1 * (study.table.index % 100 < np.where(study.at("b"), 3, 40))
    with ConfirmingCluster(study.write(), tmp_path / "state", {}, groups="most") as cluster:
        assert withheld(cluster) == [variant_id(ONE)]


def test_a_site_weighs_its_events_in_a_cox_model(tmp_path):
    study = Study(tmp_path, VARIANTS, sites=6, people=1000)
    study.table["y"] = 1 * (study.table.index % 100 < np.repeat([93, 2, 2, 2, 60, 60], 1000))
    study.table["time"] = 1 + study.table.index * 37 % 1000
    study.dosages[ONE][study.at("ef")] = np.nan
    with ConfirmingCluster(study.write(), tmp_path / "state", {}) as cluster:
        assert withheld(cluster, "--model", "cox", "--time", "time") == [variant_id(ONE)]


def test_a_site_with_most_events_needs_no_consent_and_keeps_its_founder_variants(tmp_path):
    study = Study(tmp_path, VARIANTS, sites=6, people=1000)
    study.table["y"] = 1 * (study.table.index % 100 < np.where(study.at("a"), 30, 4))
    study.table["time"] = 1 + study.table.index * 37 % 1000
    study.dosages[ONE][1000:] = np.arange(5000) % 130 == 0
    with ConfirmingCluster(study.write(), tmp_path / "state", {}) as cluster:
        assert withheld(cluster, "--model", "cox", "--time", "time") == [variant_id(ONE)]


def test_a_binary_trait_is_weighed_among_those_who_have_calls(tmp_path):
    study = Study(tmp_path, VARIANTS, sites=6, people=1000)
    study.table["batch"] = batch = 1 * (~study.at("a") & (study.table.index % 2 == 1))
    study.table["y"] = 1 * (study.table.index % 200 < np.where(study.at("a") | batch, 100, 1))
    for variant in VARIANTS[:5]:
        study.dosages[variant][batch == 1] = np.nan
    with ConfirmingCluster(study.write(), tmp_path / "state", {}) as cluster:
        assert withheld(cluster, "--covar", "batch") == [*map(variant_id, VARIANTS[:5])]


def test_missing_calls_do_not_hide_that_a_proxy_differs_at_one_site(tmp_path):
    study = Study(tmp_path, VARIANTS, sites=6, people=1000)
    lead = study.random.binomial(2, np.repeat(np.linspace(0.2, 0.35, 6), 1000)) * 1.0
    lead[study.random.random(6000) < 0.4] = np.nan
    lead[:12] = 0
    study.dosages[ONE], study.dosages[OTHER] = lead, lead + (study.table.index < 12)
    study.dosages[lone := VARIANTS[2]][:300] = np.nan
    with ConfirmingCluster(study.write(), tmp_path / "state", {}) as cluster:

        def statuses(given, *words):
            table = cluster.scan(*MODEL, "--condition", variant_id(given), *words)
            return list(pd.read_csv(table, sep="\t").STATUS[:3])

        assert statuses(ONE) == ["COLLINEAR", "COLLINEAR", "OK"]
        assert statuses(ONE, "--coding", "recessive") == ["OK", "WITHHELD", "OK"]
        assert statuses(lone, "--coding", "recessive") == ["OK"] * 3


def test_the_sites_at_which_a_trait_differs_must_carry_a_variant(tmp_path):
    study = Study(tmp_path, VARIANTS, sites=6)
    study.table["earlier"] = np.where(study.at("abc"), study.normal(), study.table.y)
    study.dosages[ONE][study.at("bc")] = study.dosages[OTHER][study.at("abc")] = 0
    with ConfirmingCluster(study.write(), tmp_path / "state", {}) as cluster:
        cluster.scan("--pheno", "earlier")
        assert_held_for_one_site(cluster)
