"""Where a coefficient is infinite, a Cox scan gives the limit of the pooled fit."""

import numpy as np
import pandas as pd
import pytest
from known_issues.study import Study, snps
from scipy import sparse
from scipy.linalg import orth
from scipy.optimize import linprog

from .cluster import NO_ADMISSION, Cluster
from .survival import PooledCox, at_risk

TRAITS = [f"chd{number}" for number in range(30)]


class LimitingCox(PooledCox):
    """Drops from each risk set everybody whom a linear programme can put behind its events."""

    def __init__(self, table, covariates):
        self.event, pairs = table.chd.to_numpy(), []
        for event in np.flatnonzero(self.event):
            site, time = table.site.iloc[event], table.age_out.iloc[event]
            others = (table.site == site) & (table.start < time) & (time <= table.age_out)
            pairs += [(event, other) for other in np.flatnonzero(others)]
        events, others = np.array(pairs).T
        gaps = covariates[events] - covariates[others]
        count, width = gaps.shape
        costs, bounds = [0] * width + [-1] * count, [(None, None)] * width + [(0, 1)] * count
        leads = sparse.hstack([-gaps, sparse.eye(count)])
        stays = linprog(costs, leads, np.zeros(count), bounds=bounds).x[width:] < 0.5
        assert not stays.all()
        self.sets = [(others[stays & (events == event)], 1) for event in np.unique(events)]
        self.covariates = x = covariates @ orth(gaps[stays].T)
        self.null, _, self.height = self._climb(x, np.zeros(x.shape[1]), False)

    def _climb(self, x, theta, penalised):
        for _ in range(200):
            height, score, information = self._sums(x, theta, penalised)
            step = np.linalg.solve(information, score)
            if step @ score < 1e-18:
                return theta, information, height
            theta = theta + step / max(1, abs(step).max())
        raise AssertionError("the reference has no fit")


@pytest.fixture(scope="module")
def consortium(tmp_path_factory):
    """Five sites have only a few events each, and nobody in the ward `well` has one."""
    study = Study(tmp_path_factory.mktemp("limits"), snps(6), 8, [100] * 3 + [25] * 5)
    table, random, size = study.table, study.random, len(study.home)
    table["pc"], table["batch"] = study.normal(), random.choice(["p", "q", "r", "s"], size)
    table["ward"] = random.choice(["acute", "other", "well"], size, p=[0.45, 0.45, 0.1])
    table["age_in"] = random.integers(0, 20, size)
    table["age_out"] = table.age_in + random.integers(1, 20, size)
    for name in TRAITS:
        table[name] = 1.0 * (random.random(size) < 0.22) * (table.ward != "well")
    with Cluster(study.write(), study.folder / "state", NO_ADMISSION) as cluster:
        yield study, cluster


@pytest.mark.parametrize("entry", [None, "age_in"])
@pytest.mark.parametrize("trait", [*TRAITS[:6], "chd23", "chd29"])
def test_small_sites_with_many_covariates_give_the_limit(consortium, trait, entry):
    """In the last two traits, a sum of two levels is constant within the strata of the limit."""
    study, cluster = consortium
    model = f"--model cox --pheno {trait} --time age_out --cat-covar ward --site-covar y,pc"
    words = [*model.split(), "--site-cat-covar", "batch", *(["--entry", entry] if entry else [])]
    rows = pd.read_csv(cluster.scan(*words), sep="\t")
    table = at_risk(study.table.assign(site=study.home, chd=study.table[trait]), entry)
    own = [table.y, table.pc, *(table.batch == level for level in "pqr")]
    columns = [column * (table.site == site) for column in own for site in study.sites]
    pooled = LimitingCox(table, np.column_stack([*columns, pd.get_dummies(table.ward)]))
    expected = np.array([pooled.fit(g[table.index])[1:3] for g in study.dosages.values()])
    assert rows[["BETA", "SE"]].to_numpy() == pytest.approx(expected, abs=1e-6)
