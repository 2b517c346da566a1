"""However large a covariate's values, a Cox scan gives the pooled fit, or fails with a reason."""

import re

import numpy as np
import pandas as pd
import pytest
from known_issues.study import Study, snps

from .cluster import NO_ADMISSION, Cluster, ConfirmingCluster
from .cohorts import declare_true_values
from .survival import PooledCox, at_risk

COX = ("--model", "cox", "--pheno", "chd", "--time", "age_out", "--entry", "age_in")
DIGITS = 0, 5, 7, 9, 11, 12, 15


class CarefulCox(PooledCox):
    """Centres each risk set on its largest hazard, so that no sums cancel or overflow."""

    def __init__(self, table, covariates):
        self.exit = table.age_out.to_numpy()
        self.times = table[table.chd == 1].value_counts(["site", "age_out"]).index
        super().__init__(table, covariates)

    def _sums(self, x, theta, penalised):
        height, score, information = 0, 0, 0
        for (members, tied), (_, time) in zip(self.sets, self.times):
            rows = x[members] - x[members[np.argmax(x[members] @ theta)]]
            seen = (self.event[members] * (self.exit[members] == time)) @ rows
            risk = np.exp(rows @ theta)
            mean = risk @ rows / risk.sum()
            height += seen @ theta - tied * np.log(risk.sum())
            score += seen - tied * mean
            information += tied * ((rows - mean).T * risk) @ (rows - mean) / risk.sum()
        return height, score, information

    def _climb(self, x, theta, penalised):
        for _ in range(200):
            height, score, information = self._sums(x, theta, False)
            unit = np.diag(information) ** -0.5
            step = unit * np.linalg.solve(unit * information * unit[:, None], unit * score)
            if (abs(step) <= 1e-9 * (abs(theta) + unit)).all():
                return theta, information, height
            while self._sums(x, theta + step, False)[0] < height - 1e-9:
                step /= 2
            theta = theta + step
        raise AssertionError("the reference has no fit")


@pytest.fixture(scope="module")
def consortium(tmp_path_factory):
    """Person 0 has the first event, person 5 is at risk alone, and site b has a later wave."""
    study = Study(tmp_path_factory.mktemp("extremes"), snps(6), people=200)
    table, row = study.table, study.table.index
    table["chd"] = 1.0 * (row % 5 == 0)
    table["age_in"] = 100 * ((row == 5) | study.at("b") & (row % 2 == 1))
    table["age_out"] = table.age_in + study.random.integers(50, 56, len(table)) - 20 * (row == 0)
    plain = table.y + table.chd
    # Cases have larger values of this, but so do those who stay longest.
    contrary = table.y + 0.6 * table.chd + table.age_out % 100
    kinds = {
        "first": (plain, row == 0),
        "alone": (plain, row == 5),
        "tied": (plain, row == 10),
        "censored": (plain, row == 1),
        "contrary": (contrary, row == 1),
        "wave": (plain, study.at("b") & (table.age_in > 0)),
    }
    columns = {
        f"{kind}_{side}{digits}": (values + sign * 0.81235 * 10**digits * chosen).round(4)
        for kind, (values, chosen) in kinds.items()
        for side, sign in (("high", 1), ("low", -1))
        for digits in DIGITS
    }
    study.table = table.join(pd.DataFrame(columns).map(lambda value: float(f"{value:.12g}")))
    data = study.write()
    declare_true_values(data, columns)
    with ConfirmingCluster(data, study.folder / "state", NO_ADMISSION) as cluster:
        yield study, cluster


@pytest.mark.parametrize("option", ["--covar", "--site-covar"])
@pytest.mark.parametrize("side", ["high", "low"])
@pytest.mark.parametrize("kind", ["first", "alone", "tied", "censored", "contrary", "wave"])
def test_extreme_values_give_the_pooled_fit_or_a_reason(consortium, kind, side, option):
    study, cluster = consortium
    table = at_risk(study.table.assign(site=study.home), "age_in")
    groups = [1] if option == "--covar" else [table.site == site for site in study.sites]
    for digits in DIGITS:
        name = f"{kind}_{side}{digits}"
        status = cluster.outcome(cluster.submit(*COX, option, name))
        if status["state"] == "failed" and digits >= 9:
            assert re.search("has extreme values|has a value that is a billion", status["reason"])
            continue
        assert status["state"] == "complete", (name, status["reason"])
        rows = pd.read_csv(cluster.results(status["id"]), sep="\t")
        pooled = CarefulCox(table, np.column_stack([table[name] * group for group in groups]))
        expected = np.array([pooled.fit(g[table.index])[1:3] for g in study.dosages.values()])
        assert rows[["BETA", "SE"]].to_numpy() == pytest.approx(expected, abs=1e-6), name


def reversed_by_a_variant(folder, value):
    """Returns the rows and the pooled fits, where one person has this value of a covariate whose
    coefficient the first variant turns negative."""
    study = Study(folder, snps(3), people=150)
    table, (genotype, *_) = study.table, study.dosages.values()
    table["chd"], table["age_in"] = 1.0 * (table.index % 5 == 0), 0
    table["age_out"] = study.random.integers(50, 56, len(table))
    genotype[:] = study.random.binomial(2, 0.25 + 0.2 * table.chd)
    table["x"] = (table.y + 0.8 * genotype - 0.05 * table.chd).round(4)
    table.loc[1, "x"] = value
    declare_true_values(study.write(), ["x"])
    with Cluster(study.data, folder / "state", NO_ADMISSION) as cluster:
        rows = pd.read_csv(cluster.scan(*COX, "--covar", "x"), sep="\t")
    table = at_risk(table.assign(site=study.home), "age_in")
    pooled = CarefulCox(table, table[["x"]].to_numpy())
    expected = [pooled.fit(g[table.index])[1:3] for g in study.dosages.values()]
    return rows[["BETA", "SE"]].to_numpy(), np.array(expected)


@pytest.mark.parametrize("value", [-80, -1e4, -1e7, -3e8])
def test_a_variant_that_gives_an_outlier_a_large_hazard_is_fitted(tmp_path, value):
    found, expected = reversed_by_a_variant(tmp_path, value)
    assert found == pytest.approx(expected, abs=1e-6)
