"""Firth's fit ends where the documented climb does, also where there are other maxima."""

from unittest import mock

import numpy as np
import pandas as pd
import pytest
from oracle import Data, Design, Scan, compare, expected_rows, fast, read_results
from oracle.extended import EXTENDED
from scipy.special import expit
from threadpoolctl import threadpool_limits

from .cluster import Cluster, ConfirmingCluster
from .firth_cohort import SCANS, write_cohort
from .rounding_cohort import RULES, Model, RoundingCohort, write_sites


def check(data, state, scan):
    with Cluster(data, state, RULES) as cluster:
        results = cluster.scan(*scan.arguments())
    with threadpool_limits(1):
        return compare(Data(data), scan, results, jobs=1).require()


def few_cases_and_site_covariates():
    sizes, random = [900, 300, 1500, 600, 700], np.random.default_rng(6)
    site, people = np.repeat(range(5), sizes), sum(sizes)
    disease = np.zeros(people)
    for number, cases in enumerate([2, 18, 4, 2, 18]):
        disease[random.choice(np.flatnonzero(site == number), cases, replace=False)] = 1
    ancestry = random.choice(5, people, p=[0.9, 0.05, 0.03, 0.01, 0.01])
    table, components = pd.DataFrame({"y": disease}), [f"PC{k}" for k in range(1, 8)]
    for k, name in enumerate(components, 1):
        table[name] = (random.normal(size=people) + 12 * (ancestry == k)).round(3)
    table["age"] = random.normal(55, 8, people).round(1)
    dosages = random.binomial(2, 0.01, (30, people))[[0, 2, 5]] * (1 - disease)
    return site, table, dosages, components


def test_site_covariates_at_sites_with_a_few_cases(tmp_path):
    """Steps of the usual length miss the first estimate, and the second's penalised null model.
    The third has none: arbitrarily short steps end at -0.544, and the reference's at -0.577."""
    site, table, dosages, components = few_cases_and_site_covariates()
    scan = Scan(
        "y", ["age"], site_intercepts=True, site_covar=components, min_carriers=0, firth="fallback"
    )
    report = check(write_sites(tmp_path / "data", site, table, dosages), tmp_path / "state", scan)
    assert report.kinds == {"FIRTH": 2, "NO_CONVERGENCE": 1}


@pytest.mark.parametrize(
    ("cohort", "variants", "model"),
    [(2, [3, 7, 17, 27, 47], "heavy tails"), (3, [3, 7, 17, 27, 55], "skewed")],
)
def test_a_covariate_with_a_heavy_tail(tmp_path, cohort, variants, model):
    """For the last variant, arbitrarily short steps and brglm2's end at different maxima, so
    neither is published. brglm2 knows nothing of that rule, and confirms the other estimates."""
    data, scan = write_cohort(tmp_path / "data", [1, cohort], variants), SCANS[model]
    with ConfirmingCluster(data, tmp_path / "state", RULES) as cluster:
        rows = read_results(cluster.scan(*scan.arguments()))
    assert [row["METHOD"] for row in rows] == ["FIRTH"] * 4 + ["NA"]
    data = Data(data)
    with threadpool_limits(1):
        compare(data, scan, rows, jobs=1).require()
        design, listed = Design(data, scan, data.sites), list(data.listed)
        *fits, damped = (row.fit for row in expected_rows(data, design, listed, 0, "reference", 1))
        with mock.patch.object(fast, "_damped_steps_end_elsewhere", return_value=False):
            (short,) = expected_rows(data, design, listed[-1:], 0, "fast", 1)
    for row, fit in zip(rows, fits):
        assert (float(row["BETA"]), float(row["SE"])) == pytest.approx(fit[1:3], abs=1e-6, rel=0)
    assert abs(short.fit.beta - damped.beta) > 1e-3


def test_a_site_with_one_case_and_one_control_holds_no_fit_on_a_saddle_point(tmp_path):
    """Symmetry leads the climb to a saddle point between two maxima with one BETA."""
    site, y = np.r_[0, 0, 1 + np.arange(200) // 100], np.r_[1, 0, np.arange(200) % 2]
    dosages = np.r_[0, 1, y[2:] * (np.arange(200) % 3 > 0)] / 2
    data = write_sites(tmp_path / "data", site, pd.DataFrame({"y": y}), [dosages])
    scan = Scan("y", site_intercepts=True, min_carriers=0, firth="fallback")
    assert check(data, tmp_path / "state", scan).kinds == {"FIRTH": 1}


@pytest.mark.skipif(np.finfo(EXTENDED).eps > 1e-18, reason="there is no extended precision")
def test_an_estimate_is_right_or_absent_where_the_objective_is_flat(tmp_path):
    cohort, kept = RoundingCohort(2000, 600, seed=[12393532, 1]), [0, 5, 232]
    cohort.dosages, cohort.kinds = cohort.dosages[kept], [cohort.kinds[n] for n in kept]
    model = Model("few", site_intercepts=True, conditioned=True)
    with ConfirmingCluster(cohort.write(tmp_path / "data"), tmp_path / "state", RULES) as cluster:
        rows = read_results(cluster.scan(*model.arguments()))
    kinds = cohort.compare(rows, cohort.fits(model)).require().kinds
    assert kinds["ML"] == 1 and not kinds["without a reference"]


def test_a_trait_that_a_covariate_nearly_decides(tmp_path):
    """At the smallest site, all weights along some of its own columns nearly vanish."""
    random, people = np.random.default_rng(2), 12_000
    site = np.sort(random.choice(4, people, p=[0.6, 0.3, 0.09, 0.01]))
    table = pd.DataFrame({"age": random.normal(55, 8, people).round(1)})
    table["sex"] = random.integers(1, 3, people)
    table["glucose"] = glucose = np.exp(random.normal(1.7, 0.3, people)).round(2)
    table["batch"] = [f"b{level}" for level in random.choice(10, people)]
    table["y"] = (random.random((4, people))[-1] < expit(100 * (glucose - 7))) * 1
    dosages = random.binomial(2, 0.3, (2, people))
    model = "--pheno y --covar glucose --site-covar age,sex --site-cat-covar batch".split()
    data = write_sites(tmp_path / "data", site, table, dosages)
    with ConfirmingCluster(data, tmp_path / "state", RULES) as cluster:
        rows = read_results(cluster.scan(*model))
    own = np.column_stack([table.age - 55, table.sex, pd.get_dummies(table.batch)]).astype(float)
    covariates = np.column_stack([own * (site == n)[:, None] for n in range(4)] + [glucose - 7])
    for row, g in zip(rows, dosages, strict=True):
        with threadpool_limits(1):
            fit = limit_of_maximum_likelihood(np.column_stack([covariates, g]), table.y.to_numpy())
        assert row["METHOD"] == "ML"
        assert (float(row["BETA"]), float(row["SE"])) == pytest.approx(fit, abs=1e-6, rel=0)


def limit_of_maximum_likelihood(x, y):
    """The last column's BETA and SE. A ridge that fades keeps the weightless coefficients finite."""
    coefficients, sign = np.zeros(x.shape[1]), 2 * y - 1
    for ridge in np.geomspace(1, 1e-12, 13):

        def loss(at):
            return np.logaddexp(0, -sign * (x @ at)).sum() + ridge * (at @ at) / 2

        for _ in range(15):
            miss = expit(-sign * (x @ coefficients))
            inverse = np.linalg.inv((x.T * miss * (1 - miss)) @ x + ridge * np.eye(x.shape[1]))
            step = inverse @ (x.T @ (sign * miss) - ridge * coefficients)
            while loss(coefficients + step) > loss(coefficients) + 1e-10:
                step /= 2
            coefficients = coefficients + step
    return coefficients[-1], np.sqrt(inverse[-1, -1])
