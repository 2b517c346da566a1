"""Least squares at the end of float64's digits, compared with a fit in extended precision."""

import numpy as np
import pandas as pd
import pytest
from oracle.comparison import TOLERANCE, read_results

from .cluster import NO_ADMISSION, Cluster
from .cohorts import write_phenotypes, write_vcf

SIZE, VARIANTS = 400, 12
PLAIN, TWINS = ["age", "score"], ["age", "score", "twin", "total"]
POWERS = [f"power{k}" for k in range(1, 9)]


@pytest.fixture(scope="module")
def cohort():
    random, people = np.random.default_rng(1), 3 * SIZE
    dosages = random.binomial(2, np.geomspace(0.3, 0.04, VARIANTS)[:, None], (VARIANTS, people))
    age, score, level, *noise = random.normal(size=(6, people))
    level += 0.5 * dosages[1]
    table = pd.DataFrame({"age": age, "score": score, "level": level})
    table["twin"], table["total"] = score + 3e-5 * noise[0], score + age + 3e-5 * noise[1]
    table["proxy"] = dosages[0] + 2e-5 * noise[2]
    table[POWERS] = (50 + 10 * age[:, None]) ** np.arange(1, 9)
    table["large"], table["huge"] = 1e6 * level, 1e13 * level
    # With POWERS, the second is on the edge of what float64 is trusted with.
    table["moderate"], table["sizeable"] = 6e4 * level, 3e5 * level
    return table.map(lambda value: float(f"{value:.12g}")), dosages


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, cohort):
    folder, (table, dosages) = tmp_path_factory.mktemp("rounding"), cohort
    for site, here in zip("abc", np.split(table.index.to_numpy(), 3)):
        people = [f"p{i}" for i in here]
        variants = [(1 + i, "A", "C", d[here]) for i, d in enumerate(dosages)]
        write_vcf(folder / "data/sites" / site, people, variants)
        write_phenotypes(folder / "data/sites" / site, table.loc[here].assign(IID=people))
    with Cluster(folder / "data", folder / "state", NO_ADMISSION) as cluster:
        yield cluster


def extended_fit(trait, columns):
    """The last column's BETA and SE, by Gram-Schmidt orthogonalisation."""
    basis = np.zeros((0, len(trait)), np.longdouble)

    def residual(column):
        for _ in range(3):
            column = column - (basis @ column) @ basis
        return column

    for column in map(residual, columns):
        length = np.sqrt(column @ column)
        basis = np.vstack([basis, column / length])
    left = residual(trait)
    return basis[-1] @ trait / length, np.sqrt(left @ left / (len(trait) - len(basis))) / length


@pytest.mark.parametrize(
    "trait, covariates, beyond_float64",
    [
        ("large", PLAIN, []),
        ("large", TWINS, []),
        ("moderate", POWERS, []),
        ("sizeable", POWERS, None),  # On that edge a row may go either way, but is never wrong.
        ("large", POWERS, None),
        ("level", [*TWINS, "proxy"], []),
        ("large", [*TWINS, "proxy"], [0]),
        ("huge", PLAIN, range(VARIANTS)),
    ],
)
def test_an_estimate_is_right_or_absent(cluster, cohort, trait, covariates, beyond_float64):
    table, dosages = cohort
    rows = read_results(cluster.scan("--pheno", trait, "--covar", ",".join(covariates)))
    design = [np.ones(len(table)), *table[covariates].to_numpy().T]
    for row, dosage in zip(rows, dosages):
        if row["STATUS"] == "OK":
            beta, se = extended_fit(table[trait].to_numpy(), [*design, dosage])
            assert max(abs(float(row["BETA"]) - beta), abs(float(row["SE"]) - se)) < TOLERANCE
    if beyond_float64 is not None:
        wanted = ["NO_CONVERGENCE" if i in beyond_float64 else "OK" for i in range(VARIANTS)]
        assert [row["STATUS"] for row in rows] == wanted
