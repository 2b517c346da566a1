"""Who counts in N, where a shared covariate separates some people and a site or a batch has no cases."""

import numpy as np
import pytest
from known_issues.study import Study
from oracle import read_results

from .cluster import Cluster


@pytest.fixture(scope="module")
def running(tmp_path_factory):
    study = Study(folder := tmp_path_factory.mktemp("levels"))
    table = study.table
    table["source"], table["sex"] = 1 + table.index % 3, 1 + table.index % 2
    table["batch"] = np.where(table.index % 300 < 60, "early", "late")
    is_at_risk = (table.y > 0.5) & ~study.at("e")
    table["not_third"] = 1 * (is_at_risk & (table.source != 3))
    table["not_first"] = 1 * ((table.y > 0.5) & (table.batch == "late") & (table.source != 1))
    table["of_women"] = 1 * (is_at_risk & (table.sex == 2))
    with Cluster(study.write(), folder / "state", policy="none") as cluster:
        yield study, cluster


@pytest.mark.parametrize(
    "words, counted",
    [
        ("not_third --cat-covar source", "source != 3"),
        ("not_first --cat-covar source --site-cat-covar batch", "source != 1"),
        ("of_women --covar age,sex", "sex == 2"),
    ],
)
def test_a_level_without_cases_is_out_of_n_where_people_have_no_weight(running, words, counted):
    study, cluster = running
    rows = read_results(cluster.scan("--pheno", *words.split(), "--site-intercepts"))
    is_counted = study.table.eval(counted).to_numpy()
    for row, dosages in zip(rows, study.dosages.values(), strict=True):
        assert int(row["N"]) == int(row["N_CALLED"]) == is_counted.sum()
        assert float(row["ALT_FREQ"]) == pytest.approx(dosages[is_counted].mean() / 2, abs=1e-6)
