"""Rows that need more digits than float64 has keep their estimates, however dosages are coded."""

import numpy as np
import pandas as pd
import pytest
from oracle import read_results
from oracle.extended import EXTENDED, Basis, Logistic, least_squares
from oracle.fill import filled
from threadpoolctl import threadpool_limits

from .cluster import Cluster
from .rounding_cohort import FIRTH, RULES, STEPS, Model, RoundingCohort, write_sites
from .test_uncounted_rounding import AIM, check, error

pytestmark = pytest.mark.skipif(
    np.finfo(EXTENDED).eps > 1e-18, reason="this processor has no extended precision"
)
PEOPLE = 8000
SITE = np.arange(PEOPLE) % 5
MALE = np.arange(PEOPLE) % 7 < 3
HALVING = "--x-males 0/1 --males sex=1 --build b38".split()


def test_close_proxies_with_six_decimals_keep_their_estimates(tmp_path):
    cohort = RoundingCohort(8000, 30, seed=1, kinds=("proxy", "ordinary"))
    near = [kind != "ordinary" for kind in cohort.kinds]
    cohort.dosages[near] = ((cohort.dosages[near] * STEPS).round() + 1) / STEPS
    with Cluster(cohort.write(tmp_path / "data"), tmp_path / "state", RULES) as cluster:
        models = [Model("hundreds", "age", own, conditioned=True) for own in (False, True)]
        report, absent = check((cluster, cohort), [Model("tens", conditioned=True), *models])
    assert report.worst < AIM and not any(absent)


def proxies(rng, one):
    """Returns the codes of a lead, its proxies, and the only variant that the last site has."""
    calls = np.where(MALE, 2 * rng.binomial(1, 0.3, PEOPLE), rng.binomial(2, 0.3, PEOPLE))
    noise = 0.01 + 0.05 * rng.random(PEOPLE) * (rng.random(PEOPLE) < 0.7)
    codes = np.tile(np.round(np.abs(calls - noise) * one).astype(EXTENDED), (9, 1))
    for row, differing in zip(codes[1:], 2 ** np.arange(4, 12)):
        chosen = rng.choice(PEOPLE, differing, replace=False)
        row[chosen] += round(2e-3 * one) * np.where(row[chosen] < one, 1, -1)
    codes[:, (SITE == 4) | (rng.random(PEOPLE) < 0.3)] = np.nan
    return np.vstack([codes, rng.permutation(2 * MALE) * MALE * one])


@pytest.mark.parametrize(
    "one, halved, simd",
    [
        (65_535, False, "best"),
        (10**8, False, "reference"),
        (1000, True, "best"),
        (1000, True, "reference"),
        (10**6, True, "portable"),
    ],
)
def test_close_proxies_keep_their_estimates(tmp_path, monkeypatch, one, halved, simd):
    """The dosages are multiples of `one`'s inverse. The people who lack them differ in the trait."""
    monkeypatch.setenv("COFIT_SIMD", simd)
    rng = np.random.default_rng(5)
    codes, factor = proxies(rng, one), 1 - 0.5 * MALE * halved
    trait = np.round(3000 * (4 + rng.normal(size=PEOPLE) + np.isnan(codes[0])), 2)
    table = pd.DataFrame({"trait": trait, "sex": 2 - MALE})
    data = write_sites(tmp_path / "data", SITE, table, codes.astype(float) / one, on_x=halved)
    words = ["--pheno", "trait", "--covar", "sex", "--condition", "v0", *HALVING * halved]
    with Cluster(data, tmp_path / "state", RULES) as cluster:
        scans = [read_results(cluster.scan(*words, *own)) for own in ([], ["--site-intercepts"])]
    for rows, sites in zip(scans, (None, SITE)):
        intercepts = [np.ones(PEOPLE)] if sites is None else [SITE == site for site in range(5)]
        basis = Basis([*intercepts, MALE, factor * filled(codes[0], sites) / one])
        assert [row["STATUS"] for row in rows[1:-1]] == ["OK"] * 8
        for row, proxy in zip(rows[1:-1], codes[1:]):
            left = basis.residual(factor * filled(proxy - codes[0], sites) / one)
            assert error(row, least_squares(basis.residual(trait), left, len(basis.rows))) < AIM


@pytest.mark.parametrize("firth", [FIRTH, ["--firth", "all"]])
def test_firths_fits_of_faint_dosages_keep_their_estimates(tmp_path, firth):
    """The dosages are just under 2, and the site that lacks them has more cases."""
    rng = np.random.default_rng(6)
    disease = (rng.random(PEOPLE) < np.where(SITE == 4, 0.5, 0.2)) * 1.0
    steps = np.zeros((9, PEOPLE), EXTENDED)
    for row, size in zip(steps, [100, 300, 101, 1000] * 2):
        row[rng.choice(np.flatnonzero(disease * (SITE < 4)), 12, replace=False)] = -size
    steps[:-1, SITE == 4], steps[-1] = np.nan, -STEPS * rng.binomial(2, 0.3, PEOPLE)
    table = pd.DataFrame({"disease": disease})
    data = write_sites(tmp_path / "data", SITE, table, (2 * STEPS + steps).astype(float) / STEPS)
    with Cluster(data, tmp_path / "state", RULES) as cluster:
        rows = read_results(cluster.scan("--pheno", "disease", *firth))[:-1]
    assert [(row["STATUS"], row["METHOD"]) for row in rows] == [("OK", "FIRTH")] * 8
    with threadpool_limits(1):
        model = Logistic(Basis([np.ones(PEOPLE)]), disease)
        for row, g in zip(rows, map(filled, steps / STEPS)):
            assert error(row, model.fit(g, model.basis.residual(g))) < AIM
