"""Firth's fit ends where the documented climb does, also where there are other maxima."""

import numpy as np
import pandas as pd
import pytest
from oracle import Data, Scan, compare, read_results
from oracle.extended import EXTENDED
from scipy.special import expit
from threadpoolctl import threadpool_limits

from .cluster import Cluster
from .firth_cohort import SCANS, write_cohort
from .rounding_cohort import RULES, Model, RoundingCohort, write_sites


def check(data, state, scan):
    with Cluster(data, state, RULES) as cluster:
        results = cluster.scan(*scan.arguments())
    with threadpool_limits(1):
        return compare(Data(data), scan, results, jobs=1).require()


def test_site_covariates_at_sites_with_a_few_cases(tmp_path):
    """Steps of the usual length miss the first estimate, and the second's penalised null model.
    The third has none: arbitrarily short steps end at -0.544, and the reference's at -0.577."""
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
    scan = Scan("y", ["age"], site_intercepts=True, site_covar=components, min_carriers=0)
    report = check(write_sites(tmp_path / "data", site, table, dosages), tmp_path / "state", scan)
    assert report.kinds == {"FIRTH": 2, "NO_CONVERGENCE": 1}


@pytest.mark.parametrize(
    ("cohort", "variant", "model"), [(2, 47, "heavy tails"), (3, 55, "skewed")]
)
def test_a_covariate_with_a_heavy_tail(tmp_path, cohort, variant, model):
    """Arbitrarily short steps and the reference's end at different maxima, so neither is published."""
    data = write_cohort(tmp_path / "data", [1, cohort], [variant])
    assert check(data, tmp_path / "state", SCANS[model]).kinds == {"NO_CONVERGENCE": 1}


@pytest.mark.skipif(np.finfo(EXTENDED).eps > 1e-18, reason="there is no extended precision")
def test_an_estimate_is_right_or_absent_where_the_objective_is_flat(tmp_path):
    cohort, kept = RoundingCohort(2000, 600, seed=[12393532, 1]), [0, 5, 232]
    cohort.dosages, cohort.kinds = cohort.dosages[kept], [cohort.kinds[n] for n in kept]
    model = Model("few", site_intercepts=True, conditioned=True)
    with Cluster(cohort.write(tmp_path / "data"), tmp_path / "state", RULES) as cluster:
        rows = read_results(cluster.scan(*model.arguments()))
    assert cohort.compare(rows, cohort.fits(model)).require().kinds["ML"] == 1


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
    with Cluster(data, tmp_path / "state", RULES) as cluster:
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
