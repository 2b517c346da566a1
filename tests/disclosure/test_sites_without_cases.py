"""A site or a batch without cases counts in N and ALT_FREQ, so a register's endpoints have the same people."""

import numpy as np
import pandas as pd
import pytest
from e2e.cluster import Cluster
from known_issues.study import Study, snps, variant_id
from oracle import read_results
from oracle.options import Model, compare_model

VARIANTS, PEOPLE = snps(24), 900
# The sites at which each endpoint has no case.
ENDPOINTS = {"common": "", "not_a": "a", "not_b": "b", "not_ab": "ab", "with_options": "c"}


@pytest.fixture(scope="module")
def study(tmp_path_factory):
    study = Study(tmp_path_factory.mktemp("endpoints"), VARIANTS, sites=7, people=PEOPLE)
    random, table, size = study.random, study.table, len(study.home)
    table["age"], table["sex"] = random.normal(55, 8, size).round(1), random.integers(1, 3, size)
    table["batch"] = np.arange(size) % 3

    def endpoint(is_spared):
        return ((random.random(size) < 0.1) & ~is_spared) * 1

    for name, sites in ENDPOINTS.items():
        table[name] = endpoint(np.isin(study.home, list(sites)))
    table["not_batch"] = endpoint(study.at("d") & (table.batch == 0))
    table["only_cases"] = endpoint(study.at("e")) | study.at("e")
    for k, variant in enumerate(VARIANTS):
        dosages = random.binomial(2, np.where(study.at("a"), 0.5, 0.25)) * 1.0
        if k % 2:
            dosages = (dosages + random.normal(0, 0.1, size)).clip(0, 2).round(3)
        is_missing = [False, random.random(size) < 0.05, study.at("a")][k % 3]
        study.dosages[variant] = np.where(is_missing, np.nan, dosages)
    study.dosages[VARIANTS[-1]] = table.sex.to_numpy(float)
    study.truth = study.accept()
    return study


@pytest.fixture(scope="module")
def cluster(study):
    with Cluster(
        study.truth.folder, study.truth.folder.parent / "state", register="sex,batch"
    ) as up:
        yield up


def scan(study, cluster, model, hold=None):
    scan_id = cluster.submit(*model.arguments())
    if hold:
        assert hold in cluster.outcome(scan_id)["reason"]
        cluster.approve(scan_id)
    status = cluster.outcome(scan_id)
    assert status["state"] == "complete", status["reason"]
    assert status["people"] == len(study.home) and status["cases"] == study.table[model.pheno].sum()
    path = cluster.results(scan_id)
    compare_model(study.truth, model, read_results(path)).require()
    return pd.read_csv(path, sep="\t", index_col="ID")


def test_rare_endpoints_are_not_held_and_have_the_same_frequencies(study, cluster):
    options = {"covar": ["age", "sex"], "site_intercepts": True, "needs_voters": True}
    models = [Model(name, **options) for name in ["common", "not_a", "not_b", "only_cases"]]
    models.append(Model("not_ab", firth="all", info=True, **options))
    models.append(Model("not_batch", site_cat_covar=["batch"], **options))
    first, *others = (scan(study, cluster, model) for model in models)
    assert (first.STATUS == "OK").sum() == len(VARIANTS) - 1
    for rows in others:
        columns = ["N", "N_CALLED", "ALT_FREQ", "STATUS", "SITES"]
        pd.testing.assert_frame_equal(rows[columns], first[columns], atol=1.1e-6)


def test_the_frequencies_of_cases_and_controls_add_up_to_that_of_everybody(study, cluster):
    model = Model("with_options", site_intercepts=True, needs_voters=True, case_freq=True)
    # With the score, the cases' alleles give those of site c, which has no case.
    rows = scan(study, cluster, model, hold="The sites concerned are c.")
    is_case = study.table.with_options == 1
    for variant in VARIANTS[:-1:3]:
        row, dosages = rows.loc[variant_id(variant)], study.dosages[variant]
        assert row.ALT_FREQ_CASES == pytest.approx(dosages[is_case].mean() / 2, abs=5e-3)
        assert row.ALT_FREQ_CONTROLS == pytest.approx(dosages[~is_case].mean() / 2, abs=5e-4)


def test_a_group_whose_only_carriers_have_no_weight_withholds_the_row(tmp_path):
    study = Study(tmp_path, snps(2), sites=10, people=400)
    table, row = study.table, study.table.index
    table["half"] = row % 2
    table["ill"] = ((study.random.random(len(row)) < 0.2) & ~study.at("a")) * 1
    with_groups = {"groups": "2"}
    with Cluster(study.write(), tmp_path / "trial", **with_groups) as cluster:
        (group,) = [it for it in cluster.status()["groups"] if "a" in it]
    # Everybody's carriers are at all sites, but the stratum's at no other site of a's group.
    first, _ = study.dosages
    study.dosages[first][study.at("".join(group)) & ~study.at("a") & (table.half == 1)] = 0
    with Cluster(study.write(), tmp_path / "state", **with_groups) as cluster:
        rows = read_results(
            cluster.scan("--pheno", "ill", "--stratum", "half=1", "--site-intercepts")
        )
    assert [it["STATUS"] for it in rows] == ["WITHHELD", "OK"]


@pytest.fixture
def equal_rates(tmp_path):
    """Site a has no case, and half of every other site's people are cases."""
    study = Study(tmp_path, snps(10), sites=7, people=900)
    table, person = study.table, np.arange(len(study.home))
    table["ill"] = ((person % 2 == 0) & ~study.at("a")) * 1
    table["half"], table["q0"], table["q1"] = person // 20 % 2, study.normal(), study.normal()
    table["most"] = (table.ill == 1) * (person % 200 != 0) * 1
    with Cluster(study.write(), tmp_path / "state") as cluster:
        yield cluster


def is_held_for_site_a(cluster, *options):
    status = cluster.outcome(cluster.submit(*options, "--site-intercepts"))
    return status["state"] == "held" and "The sites concerned are a." in status["reason"]


def test_strata_of_the_cases_do_not_show_a_site_without_any(equal_rates):
    cases = ["--keep-if", "ill==1", "--stratum"]
    equal_rates.scan("--pheno", "ill", "--site-intercepts")
    assert is_held_for_site_a(equal_rates, "--pheno", "q0", "--keep-if", "most==1")
    equal_rates.scan("--pheno", "q0", *cases, "half=0", "--site-intercepts")
    assert is_held_for_site_a(equal_rates, "--pheno", "q1", *cases, "half=1")


def test_a_consent_to_the_cases_of_one_variant_does_not_cover_the_others(equal_rates):
    model, one = ["--pheno", "ill", "--case-freq"], ["--region", "1:1000000-1000001"]
    narrow = equal_rates.submit(*model, *one, "--site-intercepts")
    assert equal_rates.outcome(narrow)["state"] == "held"
    equal_rates.approve(narrow)
    assert equal_rates.outcome(narrow)["state"] == "complete"
    equal_rates.scan(*model, *one, "--site-intercepts")
    assert is_held_for_site_a(equal_rates, *model)
    assert equal_rates.outcome(wide := equal_rates.submit(*model, "--site-intercepts"))["hold"]
    equal_rates.approve(wide)
    assert equal_rates.outcome(wide)["state"] == "complete"
    equal_rates.scan(*model, "--site-intercepts")
