"""Rounding that is the same for many people, and so does not average out."""

import numpy as np
import pandas as pd
import pytest
from oracle import Report, read_results
from oracle.comparison import TOLERANCE
from oracle.extended import EXTENDED, Basis, Logistic, least_squares
from oracle.fill import filled
from scipy.optimize import brentq
from scipy.special import expit
from threadpoolctl import threadpool_limits

from .cluster import Cluster
from .hostile_groups import run_together
from .rounding_cohort import AFFECTED, FIRTH, RULES, UNITS, Model, RoundingCohort, write_sites

pytestmark = pytest.mark.skipif(
    np.finfo(EXTENDED).eps > 1e-18, reason="this processor has no extended precision"
)
# The error in BETA or SE that no row of the fast stages should reach.
AIM = 3e-7


@pytest.fixture(scope="module")
def consortium(tmp_path_factory):
    folder = tmp_path_factory.mktemp("uncounted")
    cohort = RoundingCohort(20_000, 49, seed=1, kinds=("fine", "proxy", "by year"))
    with Cluster(cohort.write(folder / "data"), folder / "state", RULES) as cluster:
        with threadpool_limits(1):
            yield cluster, cohort


def check(consortium, models):
    """Runs the scans together. Returns the report, and the rows without an estimate by scan."""
    (cluster, cohort), whole, absent = consortium, Report(), []
    for model, scan_id in zip(models, run_together(cluster, [m.arguments() for m in models])):
        rows, fits = read_results(cluster.results(scan_id)), cohort.fits(model)
        whole.add(cohort.compare(rows, fits))
        absent.append([fit for row, fit in zip(rows, fits) if row["STATUS"] == "NO_CONVERGENCE"])
    return whole.require(), absent


def test_fine_dosages_that_are_missing_for_traits_in_large_units(consortium):
    report, absent = check(consortium, [Model(trait) for trait in UNITS])
    assert report.worst < AIM and not any(absent)


def test_proxies_of_a_conditioning_variant_in_scans_that_run_together(consortium):
    _, absent = check(consortium, [Model(trait, conditioned=True) for trait in UNITS])
    assert all(fit.se > 500 for fits in absent for fit in fits)


@pytest.mark.parametrize("trait", ["tens", "hundreds"])
def test_a_proxy_is_right_or_absent_where_a_site_lacks_it(consortium, trait):
    _, (absent,) = check(consortium, [Model(trait, conditioned=True)])
    assert all(fit.se > 1000 for fit in absent)


def test_a_site_that_lacks_a_proxy_costs_no_estimate_if_it_has_its_own_intercept(consortium):
    _, (absent,) = check(consortium, [Model("unit", site_intercepts=True, conditioned=True)])
    assert not absent


def test_large_effects_with_a_covariate_that_varies_mostly_between_the_sites(consortium):
    models = [Model(trait, "year", site_intercepts=True) for trait in AFFECTED]
    report, absent = check(consortium, models)
    assert report.worst < AIM and not any(absent)


def test_faint_dosages_are_right_or_absent_for_traits_in_large_units(tmp_path):
    cohort = RoundingCohort(6000, 100, seed=1, kinds=("faint", "ordinary"))
    with Cluster(cohort.write(tmp_path / "data"), tmp_path / "state", RULES) as cluster:
        models = [Model(trait, site_intercepts=True) for trait in ("income", "millions")]
        _, absent = check((cluster, cohort), models)
    assert all(fit.se > 1e5 for fits in absent for fit in fits)


@pytest.mark.parametrize("simd", ["best", "portable", "reference"])
def test_close_proxies_that_a_site_lacks_keep_their_estimates(tmp_path, monkeypatch, simd):
    monkeypatch.setenv("COFIT_SIMD", simd)
    cohort = RoundingCohort(8000, 30, seed=1, kinds=("proxy", "ordinary"))
    with Cluster(cohort.write(tmp_path / "data"), tmp_path / "state", RULES) as cluster:
        models = [Model(trait, conditioned=True) for trait in ("tens", "hundreds")]
        report, absent = check((cluster, cohort), models)
    assert report.worst < AIM and not any(absent)


def test_faint_dosages_near_two_keep_their_estimates(tmp_path):
    cohort = RoundingCohort(6000, 60, seed=1, kinds=("faint",))
    with Cluster(cohort.write(tmp_path / "data"), tmp_path / "state", RULES) as cluster:
        report, absent = check((cluster, cohort), [Model("income")])
    assert report.worst < AIM and all(abs(fit.beta) + fit.se > 5e8 for fit in absent[0])


def error(row, fit):
    return max(abs(float(row["BETA"]) - fit.beta), abs(float(row["SE"]) - fit.se))


def test_rare_variants_keep_their_estimates_for_a_trait_in_large_units(tmp_path):
    rng, people = np.random.default_rng(3), 20_000
    dosages = rng.binomial(2, np.geomspace(2e-4, 0.1, 30)[:, None], (30, people)).astype(EXTENDED)
    cost, age = np.round(rng.gamma(2, 7e7, people)), np.round(rng.normal(55, 8, people), 1)
    table = pd.DataFrame({"cost": cost, "age": age})
    data = write_sites(tmp_path / "data", np.arange(people) % 3, table, dosages)
    with Cluster(data, tmp_path / "state", RULES) as cluster:
        rows = read_results(cluster.scan("--pheno", "cost", "--covar", "age"))
    assert {row["STATUS"] for row in rows} == {"OK"}
    basis = Basis([np.ones(people), age])
    for row, g in zip(rows, dosages, strict=True):
        assert error(row, least_squares(basis.residual(cost), basis.residual(g), 2)) < AIM


@pytest.mark.parametrize("dosage", [1e-4, 1.01e-4])
def test_a_tiny_mean_that_fills_dosages_gives_no_wrong_row(tmp_path, dosage):
    """The first dosage is stored as a code, and the second as a float."""
    rng, people = np.random.default_rng(4), 5000
    site, dosages = np.arange(people) % 5, np.zeros((13, people), EXTENDED)
    for row, carriers in zip(dosages, range(4, 40, 3)):
        row[rng.choice(np.flatnonzero(site < 4), carriers, replace=False)] = dosage
    dosages[:-1, site == 4], dosages[-1] = np.nan, rng.binomial(2, 0.3, people)
    income = np.round(1e4 * (4 + rng.normal(size=people) + 2 * (site == 4)))
    data = write_sites(tmp_path / "data", site, pd.DataFrame({"income": income}), dosages)
    with Cluster(data, tmp_path / "state", RULES) as cluster:
        rows = read_results(cluster.scan("--pheno", "income"))
    basis = Basis([np.ones(people)])
    for row, g in zip(rows, map(filled, dosages), strict=True):
        if dosage == 1e-4 or row["STATUS"] != "NO_CONVERGENCE":
            fit = least_squares(basis.residual(income), basis.residual(g), 1)
            assert error(row, fit) < TOLERANCE


def test_no_status_shows_the_mean_trait_of_the_one_site_that_lacks_a_variant(tmp_path):
    """The traits have the same values. Only in the first does that site differ from the rest."""
    rng, people = np.random.default_rng(2), 10_000
    site = np.arange(people) % 5
    lead = np.round(900 * rng.binomial(2, 0.3, people) + 50 + 100 * rng.random(people))
    dosages = np.tile(lead.astype(EXTENDED), (12, 1))
    for row, differing in zip(dosages[1:], 2 ** np.arange(2, 12)):
        row[rng.choice(np.flatnonzero(site < 4), differing, replace=False)] += 1
    dosages[:-1, site == 4], dosages[-1] = np.nan, rng.permutation(lead)
    apart = np.round(300 * (4 + rng.normal(size=people) + 0.6 * (site == 4)), 1)
    table = pd.DataFrame({"apart": apart, "alike": rng.permutation(apart)})
    data = write_sites(tmp_path / "data", site, table, dosages / 1000)
    with Cluster(data, tmp_path / "state", RULES) as cluster:
        scans = [read_results(cluster.scan("--pheno", name, "--condition", "v0")) for name in table]
    apart, alike = ([row["STATUS"] for row in rows] for rows in scans)
    assert apart == alike and apart[-2] == "OK"


def test_firths_fit_of_a_proxy_is_right_where_a_site_lacks_it(tmp_path):
    rng, people = np.random.default_rng(2), 20_000
    site = np.arange(people) % 5
    lead = 10 * np.round(900 * rng.binomial(2, 0.3, people) + 50 + 100 * rng.random(people))
    dosages = np.tile(lead.astype(EXTENDED), (8, 1))
    for row, differing in zip(dosages[1:], [5000, 80, 80, 80, 80, 80]):
        row[rng.choice(people, differing, replace=False)] += rng.choice([-1, 1], differing)
    dosages[:-1, site == 4], dosages[-1] = np.nan, rng.permutation(lead)
    dosages /= 10_000
    disease = (rng.random(people) < np.where(site == 4, 0.4, 0.03)) * 1.0
    data = write_sites(tmp_path / "data", site, pd.DataFrame({"disease": disease}), dosages)
    with Cluster(data, tmp_path / "state", RULES) as cluster:
        rows = read_results(cluster.scan("--pheno", "disease", "--condition", "v0", *FIRTH))
    assert (rows[1]["STATUS"], rows[1]["METHOD"]) == ("OK", "FIRTH")
    with threadpool_limits(1):
        model = Logistic(Basis([np.ones(people), filled(dosages[0])]), disease)
        for row, g in zip(rows[1:], map(filled, dosages[1:]), strict=True):
            assert row["STATUS"] == "OK"
            assert error(row, model.fit(g, model.basis.residual(g))) < TOLERANCE


def test_a_weight_that_float32_rounds_to_zero(tmp_path):
    """The fit gives a control with an absurd exposure a probability of 3e-8 of being one."""
    rng, people = np.random.default_rng(1), 60_000
    exposed = rng.random(people) < 0.3
    disease = (rng.random(people) < np.where(exposed, 0.62, 0.25)) * 1.0
    outliers = np.flatnonzero(~exposed & (disease == 0))[:2]

    def null_fit(value):
        exposure = exposed * 1.0
        exposure[outliers] = value
        model = Logistic(Basis([np.ones(people), exposure]), disease)
        return exposure, model, model.null @ model.basis.rows.astype(float)

    with threadpool_limits(1):
        value = brentq(lambda value: null_fit(value)[2][outliers[0]] - 17.35, 1000, 3000, xtol=0.01)
        exposure, model, log_odds = null_fit(round(value, 2))
        dosages, residuals = np.zeros((3, people), EXTENDED), disease - expit(log_odds)
        for g in dosages:
            # All exposed controls carry the variant, and as many cases as cancel its effect.
            controls, cases = (np.flatnonzero(exposed & (disease == y)) for y in (0, 1))
            order = np.r_[controls, rng.permutation(cases)]
            g[order[: np.argmax(np.cumsum(residuals[order]) > 0) + rng.integers(-1, 2)]] = 1
        fits = [model.fit(g, model.basis.residual(g)) for g in dosages]
    table = pd.DataFrame({"disease": disease, "exposure": exposure})
    data = write_sites(tmp_path / "data", np.arange(people) % 3, table, dosages)
    with Cluster(data, tmp_path / "state", RULES) as cluster:
        rows = read_results(cluster.scan("--pheno", "disease", "--covar", "exposure"))
    for row, fit in zip(rows, fits, strict=True):
        assert error(row, fit) < AIM
