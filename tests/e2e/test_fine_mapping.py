"""Conditional estimates, thresholds and `scan coloc` equal pooled fits, also where data are lacking."""

import json

import numpy as np
import pandas as pd
import pytest
import statsmodels.api as sm
from known_issues.study import Study, snps, variant_id
from scipy import special
from selenium.webdriver.support.select import Select
from threadpoolctl import threadpool_limits

from .browser import Browser, fetch, login_link, sign_in
from .cluster import Cluster, Failed, until
from .test_python import Analyst
from .test_signals import (
    assert_same_signals,
    linked_alleles,
    pooled_bayes_factors,
    pooled_signals,
    stepwise,
)

# Both traits have signals in the first two regions, and only `y` in the third.
REGIONS = [snps(20, chromosome) for chromosome in "123"]
POSTERIORS = [f"PP_H{number}" for number in range(5)]


def draw(folder):
    study = Study(folder, [*sum(REGIONS, []), *snps(60, "4")], people=800)
    dosages, shape = study.dosages, (2, len(study.home))
    for region in REGIONS:
        for variant, alleles in linked_alleles(study.random, region, shape):
            dosages[variant] = alleles.sum(axis=0) * 1.0
    first, second, third = ([dosages[variant] for variant in region] for region in REGIONS)
    score = 0.35 * first[2] - 0.17 * first[17] + 0.25 * second[6] + 0.25 * third[3]
    study.table["y"] = (score + study.normal()).round(4)
    risk = special.expit(0.5 * first[2] + 0.45 * second[9] - 1)
    study.table["ill"] = 1 * (study.random.random(shape[1]) < risk)
    return study


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("fine-mapping")
    study = draw(folder)
    with Cluster(study.write(), folder / "state") as cluster, threadpool_limits(1):
        cluster.study, cluster.ids = study, {}
        for trait in "y", "ill":
            cluster.ids[trait] = cluster.submit("--pheno", trait, "--covar", "age", "--name", trait)
            cluster.wait(cluster.ids[trait])
        yield cluster


def coloc(cluster, folder, *arguments):
    cluster.run("scan", "coloc", *arguments, "--out", folder / "coloc.tsv")
    return pd.read_csv(folder / "coloc.tsv", sep="\t", dtype={"LEAD_1": str, "LEAD_2": str})


def scan_names(cluster):
    return [it["name"] for it in json.loads(cluster.run("scan", "list", "--json").stdout)["scans"]]


def posteriors(one, other, p1=1e-4, p2=1e-4, p12=1e-5):
    """Adds up every configuration of causal variants, as Giambartolomei et al. (2014) define them."""
    # What a scan lacks here is its conditioning variants, which add nothing to its model.
    one, other = one.align(other, fill_value=0)
    both = np.add.outer(one.to_numpy(), other.to_numpy())
    distinct = both[~np.eye(len(one), dtype=bool)]
    configurations = [[0], one, other, distinct, both.diagonal()]
    logs = [special.logsumexp(it) for it in configurations] + np.log([1, p1, p2, p1 * p2, p12])
    return special.softmax(logs)


def pooled_pairs(study, **priors):
    for region in REGIONS[:2]:
        ones, others = (list(pooled_bayes_factors(study, it, region)) for it in ("y", "ill"))
        for lead, logs in ones:
            for other_lead, other_logs in others:
                yield lead, other_lead, posteriors(logs, other_logs, **priors)


@pytest.mark.parametrize("priors", [{}, {"p1": 1e-3, "p2": 2e-5, "p12": 1e-6}])
def test_colocalisation_is_that_of_the_pooled_fits(cluster, tmp_path, priors):
    options = [f"--{name}={value}" for name, value in priors.items()]
    table = coloc(cluster, tmp_path, "y", "ill", *options)
    assert list(table)[:7] == ["LEAD_1", "LEAD_2", *POSTERIORS]
    for (_, row), expected in zip(
        table.iterrows(), pooled_pairs(cluster.study, **priors), strict=True
    ):
        assert (row.LEAD_1, row.LEAD_2) == expected[:2]
        np.testing.assert_allclose(row[POSTERIORS].astype(float), expected[2], atol=1e-4)
    assert table.PP_H4[0] > 0.9 and table.PP_H3[1] > 0.9
    assert f"locus 3 of {cluster.ids['y']}" not in scan_names(cluster)


def test_a_scan_is_not_colocalised_with_itself(cluster, tmp_path):
    with pytest.raises(Failed, match="name two different scans"):
        coloc(cluster, tmp_path, "y", cluster.ids["y"])
    with pytest.raises(Failed, match="--p12 is above"):
        coloc(cluster, tmp_path, "y", "ill", "--p12", "0.5")


def test_the_page_and_python_have_the_same_pairs(cluster, tmp_path):
    table = coloc(cluster, tmp_path, "y", "ill")
    found = Analyst(cluster, tmp_path).python("""
        scan = consortium.scan("y")
        sets = scan.loci(stepwise=True, max_signals=1, coverage=0.5).CREDIBLE_SET
        print(json.dumps([list(scan.coloc("ill").PP_H4), len(sets)]))
    """)
    assert found == [pytest.approx(list(table.PP_H4), rel=1e-12), 3]
    with Browser(tmp_path) as page:
        page.driver.get(login_link(cluster, cluster.ids["y"]))
        page.wait_for_plot()
        page.search(table.LEAD_1[0])
        page.wait_for("#signals", "Conditional p")
        page.wait_for("#coloc", "Colocalise")
        Select(page.find("#coloc-scan")).select_by_value(cluster.ids["ill"])
        lines = page.wait_for("#coloc-pairs", "H4").strip().split("\n")[1:]
        expected = table[table.LOCUS_1 == 1]
        assert [it.split("\t")[3] for it in lines] == [f"{it:.3f}" for it in expected.PP_H4]
        assert page.complaints() == []


def assert_conditional_estimates(table, study, kept=slice(None)):
    by_id = {variant_id(variant): dosages for variant, dosages in study.dosages.items()}
    for _, signals in table.groupby("LOCUS"):
        design = np.column_stack([*map(by_id.get, signals.ID), study.table.age])
        joint = sm.OLS(study.table.y.to_numpy()[kept], sm.add_constant(design)[kept]).fit()
        found = signals[["BETA_COND", "SE_COND", "P_COND"]].astype(float)
        np.testing.assert_allclose(found.BETA_COND, joint.params[1:-1], rtol=0, atol=1e-6)
        np.testing.assert_allclose(found.SE_COND, joint.bse[1:-1], rtol=0, atol=1e-6)
        np.testing.assert_allclose(found.P_COND, joint.pvalues[1:-1], rtol=0.01)


def test_each_signal_has_its_estimate_in_the_joint_model_and_names_that_scan(cluster, tmp_path):
    table, _ = stepwise(cluster, "y", tmp_path)
    assert_conditional_estimates(table, cluster.study)
    assert list(table.CONDITIONED_ON.fillna("")) == [table.ID[1], table.ID[0], "", ""]
    assert table.BETA_COND[1].startswith("-") and table.SCAN_COND[2] == cluster.ids["y"]
    rows = pd.read_csv(cluster.results(table.SCAN_COND[1]), sep="\t").set_index("ID")
    assert len(rows) == 20 and rows.STATUS[table.ID[0]] == "COLLINEAR"
    assert rows.BETA[table.ID[1]] == pytest.approx(float(table.BETA_COND[1]), abs=1e-6)


def test_the_thresholds_are_options(cluster, tmp_path):
    usual, _ = stepwise(cluster, "y", tmp_path)
    signal_p = float(usual.P_COND[1]) / 2
    table, _ = stepwise(cluster, "y", tmp_path, "--signal-p", signal_p, "--coverage", "0.999")
    found = [pooled_signals(cluster.study, "y", it, signal_p, 0.999) for it in REGIONS]
    assert_same_signals(table, [signal for signals in found for signal in signals])
    assert len(table) == 3

    table, _ = stepwise(cluster, "y", tmp_path, "--max-signals", "1")
    assert list(table.FLAGS) == ["MANY_SIGNALS"] * 3
    between = np.sqrt(usual.groupby("LOCUS").P.first().astype(float).nlargest(2).prod())
    assert stepwise(cluster, "y", tmp_path, "--p", between)[0].LOCUS.nunique() == 2
    cluster.run("scan", "loci", "y", "--p", "0.2", "--out", tmp_path / "loose.tsv")
    assert list(pd.read_csv(tmp_path / "loose.tsv", sep="\t").CHROM) == [1, 2, 3, 4]
    for options, words in (["--coverage", "95"], "below 1"), (["--signal-p", "1e-9"], "--stepwise"):
        with pytest.raises(Failed, match=words):
            cluster.run("scan", "loci", "y", "--out", tmp_path / "loci.tsv", *options)


def test_after_a_withdrawal_the_search_runs_on_the_remaining_people(tmp_path):
    study = draw(tmp_path)
    with Cluster(study.write(), tmp_path / "state") as cluster:
        cluster.wait(scan := cluster.submit("--pheno", "y", "--covar", "age"))
        study.file("withdrawn.txt", "b").write_text("b1\nb2\n")
        with pytest.raises(Failed, match="history rebuild") as stop:
            stepwise(cluster, scan, tmp_path)
        assert stop.value.stderr.count(" is held: ") == 1
        assert all(f"of locus {number}" in stop.value.stderr for number in "123")
        cluster.rebuild()
        table, notices = stepwise(cluster, scan, tmp_path)
        assert_conditional_estimates(table, study, ~study.table.IID.isin(["b1", "b2"]))
        assert list(table.FLAGS) == ["LATER_DATA"] * 4 and set(table.N) == {"4000"}
        assert "which have fewer people than the scan" in notices
        before = scan_names(cluster)
        assert stepwise(cluster, scan, tmp_path)[0].equals(table) and scan_names(cluster) == before

        address, token = sign_in(cluster)

        def on_page():
            status, body = fetch(f"{address}/api/scans/{scan}/signals?locus=1", token)
            return status == 200 and json.loads(body)

        shown = until(on_page, "the page to have the locus")["signals"]
        assert [it["conditional"]["beta"] for it in shown] == list(map(float, table.BETA_COND[:2]))


def test_a_lead_that_the_vote_has_set_aside_at_a_site_leaves_no_false_signal(tmp_path):
    region, others = snps(20), snps(100, "2")
    study = Study(tmp_path, region + others, people=[400, *[1900] * 4])
    shape, lead, second = (2, len(study.home)), region[2], region[17]
    for variants in region, others:
        for variant, alleles in linked_alleles(study.random, variants, shape):
            study.dosages[variant] = alleles.sum(axis=0) * 1.0
    noisy = np.where(study.random.random(shape[1]) < 0.9, study.dosages[lead], 1.0)
    study.dosages |= dict.fromkeys([region[1], region[3], region[4]], noisy)
    score = 1.6 * study.dosages[lead] + 0.3 * study.dosages[second]
    study.table["y"] = (score + study.normal()).round(4)
    study.dosages[lead] = np.where(study.at("a"), 2 - study.dosages[lead], study.dosages[lead])
    with Cluster(study.write(), tmp_path / "state") as cluster:
        cluster.wait(scan := cluster.submit("--pheno", "y", "--site-intercepts"))
        table, notices = stepwise(cluster, scan, tmp_path)
        step, out = table.SCAN_COND[1], tmp_path / "step.tsv"
        cluster.run("scan", "results", step, "--out", out, "--accept-doubted", step)
        given_lead = pd.read_csv(out, sep="\t").set_index("ID")
        conditioned = cluster.submit(
            "--pheno", "y", "--site-intercepts", "--condition", table.ID[0]
        )
        cluster.wait(conditioned)
        again, _ = stepwise(cluster, conditioned, tmp_path, "--accept-doubted", conditioned)
        assert again.FLAGS.str.contains("UNADJUSTED").all()
    assert table.N_CALLED[0] == "7600" and given_lead.P[variant_id(region[1])] < 1e-6
    assert len(table) == 2 and table.CREDIBLE_SET[0] == variant_id(lead)
    assert variant_id(second) in table.CREDIBLE_SET[1].split(",")
    assert table.FLAGS.str.contains("UNADJUSTED").all() and "that some people lack" in notices
