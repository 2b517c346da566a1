"""`cofit scan loci --stepwise` gives the signals and sets of the same steps on the pooled data."""

import copy
import json
import re

import numpy as np
import pandas as pd
import pytest
import statsmodels.api as sm
from known_issues.study import Study, snps, variant_id
from scipy import special, stats
from threadpoolctl import threadpool_limits

from .browser import Browser, fetch, login_link, sign_in
from .cluster import Cluster, Failed, until
from .cohorts import declare, write_sexes
from .survival import PooledCox, at_risk

# The first region is two loci whose flanks overlap.
REGIONS = [snps(20) + snps(10, first=1_800_000), snps(20, "2")]
MHC, UNLINKED = snps(3, "6", 30_000_000), snps(60, "3")
EARLIER, TWIN = UNLINKED[:2]
ON_X = snps(15, "X", 10_000_000)


def linked_alleles(random, region, shape):
    alleles = random.random(shape) < 0.3
    for place, variant in enumerate(region):
        is_redrawn = random.random(shape) < (0.015 if place % 5 else 0.6)
        alleles = np.where(is_redrawn, random.random(shape) < 0.3, alleles)
        yield variant, alleles


def draw(folder):
    study = Study(folder, [*REGIONS[0], *REGIONS[1], *MHC, *UNLINKED], people=800)
    random, dosages, shape = study.random, study.dosages, (2, len(study.home))
    for region in REGIONS:
        for variant, alleles in linked_alleles(random, region, shape):
            dosages[variant] = alleles.sum(axis=0) * 1.0
    is_changed = np.arange(shape[1]) == 7
    dosages[TWIN] = np.where(is_changed, (dosages[EARLIER] + 1) % 3, dosages[EARLIER])
    causal = [REGIONS[0][2], REGIONS[0][7], REGIONS[0][26], REGIONS[1][11]]
    score = np.array([0.35, 0.25, -0.25, 0.25]) @ [dosages[variant] for variant in causal]
    study.table["y"] = (score + study.normal()).round(4)
    study.table["ill"] = (random.random(shape[1]) < special.expit(2 * score - 1)) * 1
    other = 0.4 * dosages[TWIN] + 0.4 * dosages[MHC[1]] + study.normal()
    other[7] = 3 * np.sign(dosages[TWIN][7] - dosages[EARLIER][7])
    study.table["other"] = other.round(4)
    study.table["lacked"] = np.where(study.table.index < 40, np.nan, study.normal())
    is_male = study.table.index % 2 == 0
    study.table["sex"] = np.where(is_male, 1, 2)
    for variant, alleles in linked_alleles(random, ON_X, shape):
        dosages[variant] = np.where(is_male, 2.0 * alleles[0], alleles.sum(axis=0))
    score = 0.4 * dosages[ON_X[2]] - 0.3 * dosages[ON_X[12]] + 0.4 * dosages[REGIONS[1][11]]
    study.table["on_x"] = (score + study.normal()).round(4)
    study.table["lone"] = (0.5 * dosages[UNLINKED[30]] + study.normal()).round(4)
    study.table["lone_ill"] = (study.table.lone > 0.5) * 1
    risk = 0.5 * dosages[REGIONS[1][3]] + 0.4 * dosages[REGIONS[1][16]]
    wait, follow_up = random.exponential(20 * np.exp(-risk)), random.integers(2, 6, shape[1])
    study.table["age_out"] = np.ceil(np.minimum(wait, follow_up))
    study.table["chd"] = (wait < follow_up) * 1
    return study


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("signals")
    study = draw(folder)
    data = study.write()
    for site in study.sites:
        sexes = study.file("sexes.tsv", site)
        write_sexes(sexes, study.ids(site), study.table.sex[study.at(site)] == 1)
        declare(sexes.parent, sex=sexes.name)
    with Cluster(data, folder / "state") as cluster:
        cluster.study = study
        yield cluster


def stepwise(cluster, scan, folder, *options):
    out = folder / "signals.tsv"
    done = cluster.run("scan", "loci", scan, "--stepwise", "--out", out, *options)
    return pd.read_csv(out, sep="\t", dtype=str), done.stderr


def pooled_cox_scan(study, region, given):
    table, rows = at_risk(study.table.assign(site=study.home), None), {}
    pooled = PooledCox(table, np.column_stack([table.age, *(study.dosages[v] for v in given)]))
    for place, variant in enumerate(region):
        if variant not in given:
            *_, se, chisq = pooled.fit(study.dosages[variant])
            rows[place] = {"chisq": chisq, "p": stats.chi2.sf(chisq, 1), "variance": se**2}
    return pd.DataFrame(rows).T


def pooled_scan(study, trait, region, given):
    if trait == "chd":
        return pooled_cox_scan(study, region, given)
    model = sm.Logit if trait == "ill" else sm.OLS
    y = study.table[trait].to_numpy()
    x = np.column_stack([np.ones(len(y)), study.table.age, *(study.dosages[v] for v in given)])
    null, rows = model(y, x).fit(disp=0), {}
    for place, variant in enumerate(region):
        if variant not in given:
            fit = model(y, np.c_[x, study.dosages[variant]]).fit(disp=0)
            linear = len(y) * np.log1p(fit.tvalues[-1] ** 2 / len(y))
            chisq = 2 * (fit.llf - null.llf) if trait == "ill" else linear
            p = stats.chi2.sf(chisq, 1) if trait == "ill" else fit.pvalues[-1]
            rows[place] = {"chisq": chisq, "p": p, "variance": fit.bse[-1] ** 2}
    return pd.DataFrame(rows).T


def pooled_bayes_factors(study, trait, region, signal_p=1e-6):
    """Each lead, with the log Bayes factors of the region's places given the other leads."""
    leads, first = [], pooled_scan(study, trait, region, [])
    while True:
        scan = pooled_scan(study, trait, region, leads)
        best = scan.chisq[scan.variance < 10 * first.variance[scan.index]].idxmax()
        if scan.p[best] >= signal_p:
            break
        leads.append(region[best])
    for lead in leads:
        scan = pooled_scan(study, trait, region, [other for other in leads if other != lead])
        ratio = 50 * first.variance[scan.index] / scan.variance
        yield variant_id(lead), (scan.chisq * ratio / (1 + ratio) - np.log1p(ratio)) / 2


def pooled_signals(study, trait, region, signal_p=1e-6, coverage=0.95):
    for lead, logs in pooled_bayes_factors(study, trait, region, signal_p):
        pips = np.exp(logs - special.logsumexp(logs)).sort_values(ascending=False)
        pips = pips[pips.cumsum() - pips < coverage]
        yield lead, [variant_id(region[place]) for place in pips.index], list(pips)


def assert_same_signals(table, expected):
    for row, (lead, members, pips) in zip(table.itertuples(), expected, strict=True):
        assert (row.ID, row.CREDIBLE_SET.split(",")) == (lead, members)
        assert list(map(float, row.PIP.split(","))) == pytest.approx(pips, abs=1e-4)


@pytest.mark.parametrize("trait", ["y", "ill"])
def test_signals_and_sets_are_those_of_the_pooled_fits(cluster, tmp_path, trait):
    scan = cluster.submit("--pheno", trait, "--covar", "age")
    cluster.wait(scan)
    table, _ = stepwise(cluster, scan, tmp_path)
    with threadpool_limits(1):
        expected = [it for region in REGIONS for it in pooled_signals(cluster.study, trait, region)]
    assert list(table.LOCUS + "." + table.SIGNAL) == ["1.1", "1.2", "1.3", "2.1"]
    assert any(len(members) > 1 for _, members, _ in expected)
    assert_same_signals(table, expected)
    export = pd.read_csv(cluster.results(scan), sep="\t", dtype=str).set_index("ID", drop=False)
    assert table[list(export)].equals(export.loc[table.ID].reset_index(drop=True))

    def count_scans():
        return len(json.loads(cluster.run("scan", "list", "--json").stdout)["scans"])

    before = count_scans()
    assert stepwise(cluster, scan, tmp_path)[0].equals(table)
    assert count_scans() == before


def test_the_signals_of_a_cox_scan_are_those_of_the_pooled_cox_fits(cluster, tmp_path):
    scan = cluster.submit("--model", "cox", "--pheno", "chd", "--time", "age_out", "--covar", "age")
    cluster.wait(scan)
    with threadpool_limits(1):
        expected = list(pooled_signals(cluster.study, "chd", REGIONS[1]))
    assert len(expected) == 2 and any(len(members) > 1 for _, members, _ in expected)
    assert_same_signals(stepwise(cluster, scan, tmp_path)[0], expected)


def test_the_report_of_a_cox_scan_has_hazard_ratios(cluster, tmp_path):
    scan = cluster.submit("--model", "cox", "--pheno", "chd", "--time", "age_out", "--covar", "age")
    cluster.wait(scan)
    cluster.run("scan", "report", scan, "--out", report := tmp_path / "report.html")
    assert ">HR<" in report.read_text() and ">OR<" not in report.read_text()


@pytest.mark.parametrize("male_scale", [1, 0.5])
def test_signals_on_x_are_those_of_the_pooled_fits(cluster, tmp_path, male_scale):
    halving = ["--x-males", "0/1", "--males", "sex=1", "--build", "b38"] if male_scale < 1 else []
    cluster.wait(scan := cluster.submit("--pheno", "on_x", "--covar", "age", *halving))
    table, _ = stepwise(cluster, scan, tmp_path)
    assert list(table.CHROM) == ["2", "X", "X"]
    coded = copy.copy(cluster.study)
    scale = np.where(coded.table.sex == 1, male_scale, 1)
    coded.dosages = coded.dosages | {variant: scale * coded.dosages[variant] for variant in ON_X}
    with threadpool_limits(1):
        found = [pooled_signals(coded, "on_x", region) for region in (REGIONS[1], ON_X)]
        assert_same_signals(table, [*found[0], *found[1]])


@pytest.mark.parametrize(
    "options",
    [
        "--pheno lone_ill --case-freq --firth all",
        "--pheno lone_ill --test wald --info --stratum sex=2",
        "--pheno lone --site-intercepts --site-pcs 1",
        "--pheno lone --covar age --rint-residuals",
        f"--pheno lone --condition {variant_id(UNLINKED[40])}",
    ],
)
def test_a_step_is_the_scans_own_model_with_one_more_variant(cluster, tmp_path, options):
    model = [*options.split(), "--region", "3"]
    cluster.wait(scan := cluster.submit(*model))
    (lead,) = stepwise(cluster, scan, tmp_path)[0].ID
    listed = json.loads(cluster.run("scan", "list", "--json").stdout)["scans"]
    (step,) = [it["id"] for it in listed if it["name"] == f"locus 1 of {scan}"]
    cluster.run("verify", export := cluster.results(step))
    by_hand = pd.read_csv(cluster.scan(*model, "--condition", lead), sep="\t")
    assert list(pd.read_csv(export, sep="\t").CHISQ.dropna()) == list(by_hand.CHISQ.dropna())


@pytest.mark.parametrize("effect", [0.25, 1.5])
def test_exact_copies_of_a_variant_are_tied_in_a_logistic_scan(tmp_path, effect):
    copies = snps(100)
    study = Study(tmp_path, copies + snps(30, "2"), people=2000)
    dosages = study.dosages[copies[0]]
    study.dosages |= dict.fromkeys(copies, dosages) | dict.fromkeys(copies[1::2], 2 - dosages)
    study.table["ill"] = 1 * (study.table.y + effect * dosages > 0.5)
    with Cluster(study.write(), tmp_path / "state") as cluster:
        cluster.wait(scan := cluster.submit("--pheno", "ill", "--covar", "age"))
        (signal,) = stepwise(cluster, scan, tmp_path)[0].itertuples()
    assert (signal.ID, signal.PIP.split(",")) == (variant_id(copies[0]), ["0.010000"] * 100)


def test_the_page_says_that_a_locus_was_conditioned_in_other_people(tmp_path):
    study, is_carrier = Study(tmp_path, people=800), np.arange(4000) % 100 == 0
    study.dosages[snps(1)[0]] = 1.0 * is_carrier
    study.table["ill"] = 1 * (is_carrier | (study.table.y > 1))
    with Cluster(study.write(), tmp_path / "state") as cluster:
        cluster.wait(scan := cluster.submit("--pheno", "ill"))
        assert "conditioned in other people" in stepwise(cluster, scan, tmp_path)[1]
        address, token = sign_in(cluster)

        def locus():
            status, body = fetch(f"{address}/api/scans/{scan}/signals?locus=1", token)
            return status == 200 and json.loads(body)

        assert "other people" in " ".join(until(locus, "the page to have the locus")["caveats"])


def test_the_strict_policy_is_refused(tmp_path):
    study = Study(tmp_path, people=800)
    with Cluster(study.write(), tmp_path / "state", rules={"policy": "strict"}) as cluster:
        cluster.wait(scan := cluster.submit("--pheno", "y", "--site-intercepts"))
        with pytest.raises(Failed, match="is not offered under the strict policy"):
            stepwise(cluster, scan, tmp_path)


def test_an_earlier_variant_stands_in_for_its_twin_and_the_mhc_is_skipped(cluster, tmp_path):
    cluster.wait(cluster.submit("--pheno", "y", "--condition", variant_id(EARLIER)))
    scan = cluster.submit("--pheno", "other")
    cluster.wait(scan)
    for _ in range(2):
        table, notices = stepwise(cluster, scan, tmp_path)
        assert list(table.ID) == [variant_id(TWIN), variant_id(MHC[1])]
        assert table.CREDIBLE_SET[0] == f"{variant_id(TWIN)},{variant_id(EARLIER)}"
        assert f"on {variant_id(EARLIER)} in place of {variant_id(TWIN)}" in notices
        assert pd.isna(table.CREDIBLE_SET[1]) and "locus 2 is in the MHC" in notices


def test_the_page_shows_the_chosen_locus_once_its_scans_have_run(cluster, tmp_path):
    scan = cluster.submit("--pheno", "y")
    cluster.wait(scan)
    with Browser(tmp_path) as page:
        page.driver.get(login_link(cluster, scan))
        page.wait_for_plot()
        table, _ = stepwise(cluster, scan, tmp_path)
        for _, signals in table.groupby("LOCUS"):
            page.find("#query").clear()
            page.find("#query").send_keys(signals.ID.iloc[0] + "\n")
            for row in signals.itertuples():
                line = page.wait_for(f"#signals tr:nth-child({int(row.SIGNAL) + 1})", row.ID)
                members = zip(row.CREDIBLE_SET.split(","), map(float, row.PIP.split(",")))
                expected = " ".join(f"{name} {pip:.2f}" for name, pip in members)
                assert line.split("\t")[-1].strip() == expected
        assert page.complaints() == []


def test_the_page_shows_a_regions_signals_as_they_arrive_and_lists_no_step(tmp_path):
    with Cluster(draw(tmp_path).write(), tmp_path / "state") as cluster, Browser(tmp_path) as page:
        cluster.wait(scan := cluster.submit("--pheno", "y"))
        page.driver.get(login_link(cluster, scan))
        page.wait_for_plot()
        page.search("2")
        page.wait_for("#place", "2:")
        table, _ = stepwise(cluster, scan, tmp_path)
        page.wait_for("#signals", table.ID.iloc[-1])
        until(lambda: "locus" not in page.text("#scans"), "the steps to leave the list")
        page.driver.get(login_link(cluster) + "&traits")
        assert page.wait_for("#trait-note", "with results").startswith("1 of 1 scans")
        assert page.complaints() == []


def test_a_held_step_stops_the_search_until_it_is_approved(cluster, tmp_path):
    whole = cluster.submit("--pheno", "y", "--region", "2")
    cluster.wait(whole)
    (lead,) = stepwise(cluster, whole, tmp_path)[0].ID
    part = cluster.submit("--pheno", "y", "--region", "2", "--covar", "lacked")
    assert cluster.outcome(part)["state"] == "held"
    cluster.approve(part)
    cluster.wait(part)
    with pytest.raises(Failed, match="of locus 1 is held") as stop:
        stepwise(cluster, part, tmp_path)
    cluster.approve(re.search(r"scan (\w+) of locus", str(stop.value))[1])
    assert list(stepwise(cluster, part, tmp_path)[0].ID) == [lead]


def test_a_held_step_leaves_the_other_loci_whole(tmp_path):
    study = draw(tmp_path)
    # The second trait lacks two carriers of a lead that both traits have, and others who are no carriers.
    carries = study.dosages[REGIONS[1][11]] > 0
    study.table["first"] = (0.4 * study.dosages[REGIONS[1][11]] + study.normal()).round(4)
    rows = np.arange(len(carries))
    is_out = np.isin(rows, rows[carries][:2]) | ~carries & (rows % 10 == 0)
    study.table["y"] = (study.table.y + study.dosages[REGIONS[1][11]]).round(4).mask(is_out)
    with Cluster(study.write(), tmp_path / "state") as cluster:
        cluster.scan("--pheno", "first", "--condition", variant_id(REGIONS[1][11]))
        (tmp_path / "plan.csv").write_text("name,pheno\ny,y\n")
        cluster.run("study", "submit", tmp_path / "plan.csv", "--name", "paper")
        report = ("study", "report", "paper", "--stepwise", "--out", tmp_path / "paper")
        with pytest.raises(Failed, match="y has unfinished loci: scan .* locus 2 is held") as stop:
            cluster.run(*report)
        with pytest.raises(Failed, match="of locus 2 is held"):
            stepwise(cluster, "y", tmp_path)
        files = [tmp_path / "signals.tsv", tmp_path / "paper/signals.tsv"]
        partial = [pd.read_csv(file, sep="\t", dtype=str) for file in files]
        assert "has yet to run" in (tmp_path / "paper/caveats.tsv").read_text()

        cluster.approve(re.search(r"scan (\w+) of locus", str(stop.value))[1])
        whole = stepwise(cluster, "y", tmp_path)[0]
        assert whole.FLAGS.isna().all() and list(whole.LOCUS) == ["1", "1", "1", "2"]
        for table in partial:
            pd.testing.assert_frame_equal(table[whole.columns][:3], whole[:3])
            assert list(table.FLAGS[3:]) == ["UNFINISHED"]
        cluster.run(*report)
        assert "has yet to run" not in (tmp_path / "paper/caveats.tsv").read_text()


def test_another_coding_is_refused(cluster, tmp_path):
    scan = cluster.submit("--pheno", "y", "--coding", "dominant")
    cluster.wait(scan)
    with pytest.raises(Failed, match="cannot follow a scan with --coding"):
        stepwise(cluster, scan, tmp_path)
    assert not list(tmp_path.iterdir())
