"""`--by` and `cofit compare`, against statsmodels' pooled fits in which the strata interact."""

import json
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
import statsmodels.api as sm
from oracle.data import Data, Variant
from scipy import stats

from .browser import Browser, login_link
from .cluster import COFIT, Cluster, Failed, synth
from .test_analysing import blocks, follow

TESTS = "BETA_INT SE_INT LOG10P_INT Q LOG10P_HET CHISQ_JOINT LOG10P_JOINT N_STRATA".split()
HOSTILE = '=1+1<b>"x'
MODEL = ("--covar", "age,sex", "--site-intercepts")


def read(path):
    return pd.read_csv(path, sep="\t", float_precision="round_trip")


def log10p(chisq, freedom):
    return -stats.chi2.logsf(chisq, freedom) / np.log(10)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("strata")
    data = synth(folder / "data", None, "--strata", sites=4, people=6000, variants=400)
    tables = []
    for path in sorted(data.glob("sites/*/phenotypes.tsv")):
        table = pd.read_csv(path, sep="\t")
        random = np.random.default_rng(len(table))
        table["diet"] = random.choice(
            [HOSTILE, "fish/eggs", "plants"], len(table), p=[0.1, 0.4, 0.5]
        )
        table["packs"] = (table.smoking > 0) * random.integers(1, 40, len(table))
        table.to_csv(path, sep="\t", index=False, na_rep="NA", quoting=3)
        tables.append(table.assign(site=path.parent.name))
    with Cluster(data, folder / "state", policy="none") as cluster:
        cluster.people, cluster.folder = pd.concat(tables, ignore_index=True), folder
        yield cluster


def compare(cluster, name, pheno, by, *options):
    """Returns the table, and each stratum's export."""
    words = ("scan", "submit", "--pheno", pheno, *MODEL, "--by", by, "--name", name, "--json")
    scans = json.loads(cluster.run(*words).stdout)["scans"]
    assert json.loads(cluster.run(*words).stdout)["scans"] == scans
    cluster.run("study", "wait", name)
    out = cluster.folder / f"{name}.tsv.gz"
    cluster.last = cluster.run("compare", "--study", name, "--out", out, "--json", *options)
    return read(out), {label: read(cluster.results(scan)) for label, scan in scans.items()}


def test_two_strata_give_the_pooled_fit_in_which_sex_interacts_with_every_column(cluster):
    table, exports = compare(cluster, "disease-sex", "disease", "sex")
    each = ["N", "ALT_FREQ", "BETA", "SE", "LOG10P"]
    assert list(table)[5:] == [f"{name}_{level}" for level in "01" for name in each] + TESTS
    for level, export in exports.items():
        assert (
            table[[f"{name}_{level}" for name in each]].set_axis(each, axis=1).equals(export[each])
        )
    lacking = table.N_STRATA < 2
    assert lacking.any() and table.loc[lacking, TESTS[:-1]].isna().all(axis=None)

    data = Data(cluster.data)
    columns = ["disease", "age", "sex"]
    people = pd.concat(it.phenotypes(columns).assign(site=name) for name, it in data.sites.items())
    who = people.disease.notna().to_numpy()
    shared = np.c_[pd.get_dummies(people.site), people.age].astype(float)
    sex, y = people.sex.to_numpy(float), people.disease[who]
    others = np.c_[shared, shared * sex[:, None]]
    null = sm.Logit(y, others[who]).fit(disp=0, tol=1e-12)
    checked = 0
    for row in table[(exports["0"].METHOD == "ML") & (exports["1"].METHOD == "ML")][
        ::6
    ].itertuples():
        variant = Variant.of(str(row.CHROM), row.POS, row.REF, row.ALT)
        dosage = np.concatenate(list(data.dosages(variant).values()))
        if np.isnan(dosage).any():
            continue
        fit = sm.Logit(y, np.c_[dosage * sex, dosage, others][who]).fit(disp=0, tol=1e-12)
        assert (row.BETA_INT, row.SE_INT) == pytest.approx((fit.params.x1, fit.bse.x1), abs=2e-6)
        assert row.LOG10P_INT == pytest.approx(-np.log10(fit.pvalues.x1), abs=1e-4)
        assert row.LOG10P_HET == pytest.approx(row.LOG10P_INT, abs=1e-10)
        # Each stratum's likelihood-ratio test is promised to 1e-4.
        joint = log10p(2 * (fit.llf - null.llf), 2)
        assert row.LOG10P_JOINT == pytest.approx(joint, abs=2e-4 * (1 + joint))
        assert row.LOG10P_JOINT == pytest.approx(log10p(row.CHISQ_JOINT, 2), abs=1e-10)
        checked += 1
    assert checked >= 10


def check_slopes(table, labels, levels):
    whole = table[table.N_STRATA == len(labels)]
    betas, errors = (
        whole[[f"{it}_{label}" for label in labels]].to_numpy() for it in ("BETA", "SE")
    )
    for row, beta, se in zip(whole.itertuples(), betas, errors, strict=True):
        fit = sm.WLS(beta, sm.add_constant(levels), se**-2).fit(cov_type="fixed scale")
        assert (row.BETA_INT, row.SE_INT) == pytest.approx((fit.params[1], fit.bse[1]), abs=1e-8)
        assert row.Q == pytest.approx(sm.WLS(beta, np.ones(len(se)), se**-2).fit().ssr)
        assert row.LOG10P_HET == pytest.approx(log10p(row.Q, len(se) - 1), abs=1e-10)
    assert len(whole) > 100 and whole.LOG10P_INT.max() > 4


def test_bands_are_regressed_on_their_means_and_a_cut_belongs_to_the_band_above(cluster):
    table, _ = compare(cluster, "ldl-age", "ldl", "age:50,60")
    bands = cluster.people.age.groupby(np.digitize(cluster.people.age, [50, 60]))
    assert (cluster.people.age == 50).any()
    assert list(table.loc[0, ["N_1", "N_2", "N_3"]]) == list(bands.size())
    check_slopes(table, "123", bands.mean().to_numpy())


def test_numeric_levels_are_their_own_values(cluster):
    check_slopes(compare(cluster, "ldl-smoking", "ldl", "smoking")[0], "012", [0, 1, 2])


def test_a_band_without_a_mean_is_named_and_can_be_given_one(cluster):
    check_slopes(compare(cluster, "ldl-packs", "ldl", "packs:1,20")[0], "123", [0, 1, 2])
    assert "from one band to the next" in cluster.last.stderr
    table, _ = compare(cluster, "ldl-packs", "ldl", "packs:1,20", "--levels", "0,10,30")
    check_slopes(table, "123", [0, 10, 30])


def test_unordered_levels_use_the_strata_that_have_an_estimate_and_stay_text(cluster, tmp_path):
    table, exports = compare(cluster, "ldl-diet", "ldl", "diet", "--report", tmp_path / "a.html")
    assert list(exports) == [HOSTILE, "fish_eggs", "plants"]
    assert list(table)[5:20:5] == [f"N_{HOSTILE}", "N_fish/eggs", "N_plants"]
    assert table.BETA_INT.isna().all() and (table.N_STRATA == 2).any()
    chisq = pd.concat([export.CHISQ for export in exports.values()], axis=1)
    assert list(table.N_STRATA) == list(chisq.count(axis=1))
    np.testing.assert_allclose(table.CHISQ_JOINT, chisq.sum(axis=1, min_count=1))
    np.testing.assert_allclose(table.LOG10P_JOINT, log10p(table.CHISQ_JOINT, table.N_STRATA))
    assert list(table.Q.notna()) == list(table.N_STRATA > 1)
    page = (tmp_path / "a.html").read_text()
    assert "=1+1&lt;b&gt;" in page and "<b>" not in page and "no pooled fit" in page
    assert table.ID[table.LOG10P_JOINT.idxmax()] in page


@pytest.mark.parametrize(
    "options, cause",
    [
        (("--by", "bmi"), "give cuts"),
        (("--by", "sexx"), "no site has and allows"),
        (("--by", "smoking=1,3"), "no site has the level 3; the levels are: 0, 1, 2"),
        (("--by", "age:60,50"), "ascending"),
        (("--by", "age:50", "--covar", "weight"), "nothing was submitted"),
        (("--by", "sex", "--pheno", "height"), "one trait"),
    ],
)
def test_strata_that_cannot_run_submit_nothing(cluster, options, cause):
    with pytest.raises(Failed, match=cause):
        cluster.run("scan", "submit", "--pheno", "ldl", "--name", "bad", *options)
    scans = json.loads(cluster.run("scan", "list", "--json").stdout)["scans"]
    assert not [it for it in scans if it["variants"] and (it["study"] or {}).get("name") == "bad"]


@pytest.mark.parametrize("command", ["compare", "meta"])
@pytest.mark.parametrize(
    "other, cause",
    [
        (("--pheno", "ldl"), "may overlap"),
        (("--pheno", "ldl", "--keep-if", "age>=50"), "may overlap"),
        (("--pheno", "ldl", "--stratum", "sex=1"), "may overlap"),
        (("--pheno", "height", "--keep-if", "age>50"), "--pheno is"),
        (("--pheno", "height"), "--pheno is"),
        (("--pheno", "ldl", "--keep-if", "age>50", "--coding", "dominant"), "--coding is"),
    ],
)
def test_scans_that_overlap_or_differ_are_refused(cluster, tmp_path, command, other, cause):
    scans = [("--pheno", "ldl", "--keep-if", "age<=50"), other]
    scans = [cluster.submit(*words, "--region", "1") for words in scans]
    cluster.run("scan", "wait", *scans)
    with pytest.raises(Failed, match=cause):
        cluster.run(command, *scans, "--out", tmp_path / "out.tsv")
    assert not list(tmp_path.iterdir())


def test_python_and_the_web_page_give_the_commands_tests(cluster, tmp_path, monkeypatch):
    table, _ = compare(cluster, "ldl-sex", "ldl", "sex")
    monkeypatch.syspath_prepend(Path(__file__).parents[2] / "python/src")
    monkeypatch.setenv("COFIT_BIN", str(COFIT))
    import cofit

    consortium = cofit.connect(cluster.profile)
    study = consortium.submit_by(
        "ldl", "sex", name="ldl-sex", covar="age,sex", site_intercepts=True
    )
    assert study.compare().BETA_INT.equals(table.BETA_INT)
    assert consortium.compare(["ldl-sex/1", "ldl-sex/0"]).BETA_INT.equals(table.BETA_INT)
    outside = cluster.data / "outside"
    meta = consortium.meta(study, files=outside / "biobank_ldl.regenie")
    assert meta.N_STUDIES.max() == 3 and "+++" in set(meta.DIRECTION)
    published = read(outside / "published_ldl.tsv")
    assert (consortium.lookup(published, study="ldl-sex").query("NAME == '1'").BETA > 0).all()

    lead = table.loc[table.LOG10P_INT.idxmax()]
    with Browser(tmp_path) as browser:
        browser.driver.get(login_link(cluster))
        browser.wait_for("body", "ldl")
        browser.find("#query-all").send_keys(lead.ID + "\n")
        text = browser.wait_for("#across-rows", "ldl by sex: 0, 1")
        assert f"{abs(lead.BETA_INT):#.3g} ({lead.SE_INT:#.3g})" in text
        assert not browser.complaints()


def test_the_guide_runs_as_it_is_printed(tmp_path):
    done = follow(blocks("strata.md"), tmp_path)
    assert read(tmp_path / "by-sex.tsv").LOG10P_INT.max() > 7.3
    assert read(tmp_path / "meta.tsv").N_STUDIES.max() == 3 and "overlap" not in done.stderr
