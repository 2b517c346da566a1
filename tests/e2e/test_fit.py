"""`cofit fit` gives the covariates' estimates of the pooled model without a variant."""

import json

import numpy as np
import pandas as pd
import pytest
import statsmodels.api as sm
from known_issues.study import Study
from scipy import special, stats

from .browser import Browser, login_link
from .cluster import Cluster, Failed
from .test_python import Analyst

COVARIATES = ["age", "sex", "x"]


def draw(folder):
    study = Study(folder, people=[900, 700, 600, 500, 500])
    table, random, count = study.table, study.random, len(study.home)
    confounder = study.normal()
    table["sex"], table["gene"] = random.integers(0, 2, count), study.normal()
    table["diet"] = random.choice(["fish", "meat", "plants"], count)
    table["pc"], table["months"] = study.normal(), 12 * table.age
    table["x"] = (0.4 * table.gene + confounder + study.normal()).round(4)
    risk = 0.3 * table.x + 0.02 * (table.age - 55) + 0.3 * (table.diet == "meat") + 0.2 * table.pc
    table["y"] = (170 + 8 * (risk + confounder + study.normal())).round(3)
    table["ill"] = 1 * (random.random(count) < special.expit(risk - 1))
    onset, end = random.exponential(10 * np.exp(-risk)), random.uniform(2, 12, count)
    table["died"], table["years"] = 1 * (onset < end), np.minimum(onset, end).round(1) + 0.1
    table["partial"] = table.x.mask(random.random(count) < 0.3)
    table["ratio"] = (0.87 + table.x / 100).round(6)
    table["spared"] = table.ill * (table.diet != "fish")
    return study


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("fit")
    study = draw(folder)
    with Cluster(study.write(), folder / "state") as cluster:
        cluster.people, cluster.study = study.table.assign(site=study.home), study
        yield cluster


def fit(cluster, folder, *arguments):
    cluster.run("fit", *arguments, "--out", folder / "fit.tsv")
    return pd.read_csv(folder / "fit.tsv", sep="\t")


def by_site(people, *columns):
    """An intercept for each site, and its own slope for each of the `columns`."""
    sites = pd.get_dummies(people.site, dtype=float)
    return pd.concat([sites, *(sites.mul(people[it], axis=0) for it in columns)], axis=1)


def assert_terms(table, pooled, people, likelihood_tolerance=1e-6):
    """The first terms of the `pooled` fit are the table's."""
    terms = slice(len(table))
    np.testing.assert_allclose(table.BETA, np.array(pooled.params)[terms], rtol=0, atol=1e-6)
    np.testing.assert_allclose(table.SE, np.array(pooled.bse)[terms], rtol=0, atol=1e-6)
    p = np.array(pooled.pvalues)[terms]  # The smallest underflow.
    np.testing.assert_allclose(table.LOG10P[p > 0], -np.log10(p[p > 0]), rtol=1e-4, atol=1e-4)
    assert (table.LOG10P[p == 0] > 300).all()
    np.testing.assert_allclose(table.LOG_LIKELIHOOD, pooled.llf, rtol=0, atol=likelihood_tolerance)
    assert set(table.N) == {len(people)}


def pooled(people, trait, shared, own):
    design = np.column_stack([shared, own]).astype(float)
    if trait == "y":
        return sm.OLS(people.y.to_numpy(), design).fit()
    return sm.Logit(people[trait].to_numpy(), design).fit(disp=0, tol=1e-12)


@pytest.mark.parametrize("trait", ["y", "ill"])
def test_a_plain_fit_is_the_pooled_one(cluster, tmp_path, trait):
    people, model = cluster.people, ["--covar", ",".join(COVARIATES), "--no-site-intercepts"]
    table = fit(cluster, tmp_path, "--pheno", trait, *model)
    assert list(table)[:8] == "TERM BETA SE Z LOG10P N N_CASES LOG_LIKELIHOOD".split()
    assert list(table.TERM) == COVARIATES
    assert_terms(table, pooled(people, trait, people[COVARIATES], np.ones(len(people))), people)
    assert set(table.N_CASES.dropna()) == ({people.ill.sum()} if trait == "ill" else set())


@pytest.mark.parametrize("trait", ["y", "ill"])
def test_levels_products_variants_and_the_sites_own_columns(cluster, tmp_path, trait):
    people, variant = cluster.people, next(iter(cluster.study.dosages))
    name = ":".join(map(str, variant))
    model = ["--covar", "age,sex,age*sex", "--cat-covar", "diet", "--site-covar", "pc"]
    table = fit(cluster, tmp_path, "--pheno", trait, *model, "--condition", name)
    assert list(table.TERM) == ["age", "sex", "age*sex", "diet=meat", "diet=plants", name]
    shared = [people.age, people.sex, people.age * people.sex]
    shared += [people.diet == "meat", people.diet == "plants", cluster.study.dosages[variant]]
    expected = pooled(people, trait, np.column_stack(shared), by_site(people, "pc"))
    assert_terms(table, expected, people)


def test_a_cox_fit_is_the_pooled_one_with_a_stratum_for_each_site(cluster, tmp_path):
    people, model = cluster.people, ["--model", "cox", "--time", "years"]
    table = fit(cluster, tmp_path, "--pheno", "died", "--covar", ",".join(COVARIATES), *model)
    expected = sm.PHReg(people.years, people[COVARIATES], people.died, strata=people.site)
    assert_terms(table, expected.fit(tol=1e-12), people)


def test_a_collinear_covariate_has_no_estimate(cluster, tmp_path):
    table = fit(cluster, tmp_path, "--pheno", "y", "--covar", "age,months,x", "--site-intercepts")
    people = cluster.people
    assert list(table.BETA.isna()) == [False, True, False]
    assert_terms(
        table[table.BETA.notna()],
        pooled(people, "y", people[["age", "x"]], by_site(people)),
        people,
    )


def test_the_partial_r2_is_the_share_of_the_residuals_that_a_term_explains(cluster, tmp_path):
    people, model = cluster.people, ["--covar", "age,x", "--site-intercepts"]
    both, one = (pooled(people, "y", people[it], by_site(people)) for it in (["age", "x"], ["age"]))
    found = fit(cluster, tmp_path, "--pheno", "y", *model).PARTIAL_R2[1]
    assert found == pytest.approx(1 - both.ssr / one.ssr, abs=1e-6)


def test_the_auc_of_a_ranked_term_is_near_the_exact_one(cluster, tmp_path):
    people = cluster.people
    (found,) = fit(cluster, tmp_path, "--pheno", "ill", "--covar", "rint(x)").AUC
    cases, controls = people.x[people.ill == 1], people.x[people.ill == 0]
    exact = stats.mannwhitneyu(cases, controls).statistic / len(cases) / len(controls)
    assert found == pytest.approx(exact, abs=0.005)


def test_deciles_are_those_of_each_site(cluster, tmp_path):
    people = cluster.people
    table = fit(cluster, tmp_path, "--pheno", "ill", "--cat-covar", "decile(gene)")
    by_rank = people.groupby("site").gene
    deciles = np.floor(10 * (by_rank.rank() - 0.5) / by_rank.transform("size"))
    assert list(table.TERM) == [f"decile(gene)={level}" for level in range(2, 11)]
    levels = pd.get_dummies(deciles, drop_first=True)
    assert_terms(table, pooled(people, "ill", levels, by_site(people)), people)


@pytest.mark.parametrize(
    "trait, options",
    [("spared", []), ("y", ["--keep-if", "diet!=fish"])],
    ids=["no case", "filter"],
)
def test_a_reference_level_without_people_gives_way_to_the_next(cluster, tmp_path, trait, options):
    people, model = cluster.people.query("diet != 'fish'"), ["--cat-covar", "diet", *options]
    model = ["--pheno", trait, "--covar", "sex", "--site-intercepts", *model]
    if cluster.outcome(scan := cluster.submit(*model, "--no-variants"))["state"] == "held":
        cluster.approve(scan)
    table = fit(cluster, tmp_path, "--scan", scan)
    assert list(table.TERM) == ["sex", "diet=plants vs meat"]
    shared = np.column_stack([people.sex, people.diet == "plants"])
    assert_terms(table, pooled(people, trait, shared, by_site(people)), people)


def test_an_exposure_in_small_units_loses_no_digits(cluster, tmp_path):
    people, model = cluster.people, "--site-intercepts --exposure ratio --instrument gene".split()
    (row,) = fit(cluster, tmp_path, "--pheno", "y", *model).itertuples()
    design = np.column_stack([people.gene, by_site(people)])
    on_trait, on_exposure = np.linalg.lstsq(design, people[["y", "ratio"]])[0][0]
    assert row.BETA == pytest.approx(on_trait / on_exposure, rel=0, abs=1e-6)


def test_a_scan_of_ranked_residuals_has_no_terms(cluster, tmp_path):
    scan = cluster.submit("--pheno", "y", "--covar", "age", "--rint-residuals")
    with pytest.raises(Failed, match="regressed out of its trait"):
        fit(cluster, tmp_path, "--scan", scan)


def test_mendelian_randomisation_is_two_stage_least_squares(cluster, tmp_path):
    people = cluster.people.dropna(subset="partial")
    model = ["--covar", "age", "--site-intercepts", "--exposure", "partial", "--instrument", "gene"]
    (row,) = fit(cluster, tmp_path, "--pheno", "y", *model).itertuples()
    others = np.column_stack([people.age, by_site(people)])
    actual, instruments = (np.column_stack([people[it], others]) for it in ("x", "gene"))
    predicted = instruments @ np.linalg.lstsq(instruments, actual)[0]
    beta = np.linalg.lstsq(predicted, people.y)[0]
    variance = np.sum((people.y - actual @ beta) ** 2) / (len(people) - len(beta))
    se = np.sqrt(variance * np.linalg.inv(predicted.T @ predicted)[0, 0])
    assert (row.TERM, row.N) == ("partial", len(people))
    assert [row.BETA, row.SE] == pytest.approx([beta[0], se], rel=1e-5)
    assert row.F == pytest.approx(sm.OLS(actual[:, 0], instruments).fit().tvalues[0] ** 2, rel=1e-4)
    (binary,) = fit(cluster, tmp_path, "--pheno", "ill", *model).itertuples()
    assert np.isnan(binary.SE) and binary.BETA > 0 and binary.F == row.F


def test_a_scan_has_the_same_terms_and_a_fit_has_no_rows(cluster, tmp_path):
    model = ["--pheno", "ill", "--covar", "age,x", "--site-intercepts"]
    expected = fit(cluster, tmp_path, *model, "--name", "alone")
    assert fit(cluster, tmp_path, "--scan", cluster.submit(*model)).equals(expected)
    assert fit(cluster, tmp_path, "--scan", "alone").equals(expected)
    with pytest.raises(Failed, match="cofit fit --scan"):
        cluster.results("alone")


def test_a_held_fit_prints_its_id_and_is_written_once_approved(cluster, tmp_path):
    people, out = cluster.people, tmp_path / "held.tsv"
    model = ["--pheno", "y", "--covar", "age", "--site-intercepts"]
    fit(cluster, tmp_path, *model)
    cut = people.pc.nlargest(8).iloc[-1]
    done = cluster.run("fit", *model, "--keep-if", f"pc<{cut}", "--out", out, "--json", check=False)
    held = json.loads(done.stdout)["id"]
    assert done.returncode and f"fit {held} is held" in done.stderr and not out.exists()
    with pytest.raises(Failed, match="is held"):
        fit(cluster, tmp_path, "--scan", held)
    cluster.approve(held)
    assert set(fit(cluster, tmp_path, "--scan", held).N) == {sum(people.pc < cut)}
    # That approval was for no variant.
    cluster.wait(cluster.submit(*model))
    assert cluster.outcome(cluster.submit(*model, "--keep-if", f"pc<{cut}"))["state"] == "held"


def test_a_study_of_fits_is_one_table_in_python_too(cluster, tmp_path):
    (tmp_path / "plan.tsv").write_text("name\tpheno\nheight\ty\nillness\till\n")
    model = ["--covar", "age,gene", "--site-intercepts"]
    plan = ["study", "submit", tmp_path / "plan.tsv", "--name", "phewas", "--no-variants"]
    cluster.run(*plan, *model)
    table = fit(cluster, tmp_path, "--study", "phewas")
    assert list(table.NAME + " " + table.TERM) == [
        f"{name} {term}" for name in ("height", "illness") for term in ("age", "gene")
    ]
    for trait, terms in table.groupby("TRAIT"):
        people = cluster.people
        assert_terms(terms, pooled(people, trait, people[["age", "gene"]], by_site(people)), people)
    found = Analyst(cluster, tmp_path).python("""
        one = consortium.fit("y", covar=["age", "gene"], site_intercepts=True)
        print(json.dumps([list(one.BETA), list(consortium.study("phewas").fits().BETA)]))
    """)
    assert found == [pytest.approx(list(table.BETA[:2])), pytest.approx(list(table.BETA))]
    with Browser(tmp_path) as page:
        page.driver.get(login_link(cluster, table.SCAN[0]))
        assert "gene" in page.wait_for("#terms", "Beta")
        assert page.complaints() == []


def test_a_fit_outlives_a_restart(cluster, tmp_path):
    model = ["--pheno", "y", "--covar", "sex", "--site-intercepts", "--request-key", "again"]
    before = fit(cluster, tmp_path, *model)
    cluster.down()
    cluster.up()
    assert fit(cluster, tmp_path, *model).equals(before)


@pytest.mark.parametrize(
    "options, message",
    [
        (["--covar", "nothing"], "nothing"),
        (["--covar", "decile(x)"], "goes in --cat-covar"),
        (["--covar", "age", "--polygenic"], "--polygenic"),
        (["--covar", "age", "--rint-residuals"], "regressed out of its trait"),
        ([], "no shared covariate"),
    ],
)
def test_a_fit_that_cannot_be_made_says_why(cluster, tmp_path, options, message):
    with pytest.raises(Failed, match=message):
        fit(cluster, tmp_path, "--pheno", "y", "--site-intercepts", *options)
    assert not (tmp_path / "fit.tsv").exists()
