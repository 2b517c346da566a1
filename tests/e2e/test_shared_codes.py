"""An undeclared code for missing values costs no covariate, and fills no other file's gap."""

import numpy as np
import pytest
from known_issues.study import MODEL, Study
from oracle import Model, read_results

from .cluster import NO_ADMISSION, Cluster


@pytest.mark.parametrize("is_binary", [False, True])
def test_a_code_in_all_principal_components_does_not_cost_their_adjustment(tmp_path, is_binary):
    study, names = Study(tmp_path, sites=3), ["PC1", "PC2"]
    for name in names:
        study.table[name] = np.round(0.01 * study.normal(), 5)
    study.table["y"] = np.round(study.table.y + 100 * study.table.PC2, 4)
    if is_binary:
        study.table["y"] = (study.table.y > 0) * 1
    is_coded = study.at("a") & (np.arange(900) % 10 == 0)
    study.table.loc[is_coded, names] = -99999
    study.write()
    study.table.loc[is_coded, names] = np.nan
    models = [Model("y", names), Model("y", [], site_covar=names)]
    with Cluster(study.data, tmp_path / "state", NO_ADMISSION) as cluster:
        for model in models:
            status = cluster.outcome(cluster.submit(*model.arguments()))
            assert status["state"] == "failed"
            assert "the covariate PC2 would be dropped" in status["reason"]
    study.file("recode.txt").write_text("PC1 -99999=NA\nPC2 -99999=NA\n")
    with Cluster(study.data, tmp_path / "declared", NO_ADMISSION) as cluster:
        for model in models:
            assert not study.first_wrong(read_results(cluster.scan(*model.arguments())), model)


def test_a_frequent_code_among_true_values_does_not_fill_a_missing_value(tmp_path):
    study = Study(tmp_path, sites=3)
    study.table["age"] = study.random.integers(60, 110, 900).astype(float)
    study.table.loc[20:29, "age"] = range(61, 110, 5)
    second = study.table[study.at("a")][["IID", "age"]].copy()
    # The second file knows the ages of ten of these people, and has 99 for the others.
    second.loc[:19, "age"] = 99
    study.table.loc[:29, "age"] = np.nan
    study.write()
    second.to_csv(study.file("covariates.tsv"), sep="\t", index=False)
    study.table.loc[20:29, "age"] = second.age
    with Cluster(study.data, tmp_path / "state", NO_ADMISSION) as cluster:
        assert not study.first_wrong(read_results(cluster.scan(*MODEL.arguments())))


def with_a_later_wave(folder, values, known):
    """Site a has these `values` of x in its covariate file, and the first `known` in both files."""
    study = Study(folder, sites=3)
    study.table["x"] = np.tile(values, 3).astype(float)
    second = study.table[study.at("a")][["IID", "x"]].copy()
    study.table.loc[known:299, "x"] = np.nan
    study.write()
    second.to_csv(study.file("covariates.tsv"), sep="\t", index=False)
    return study


@pytest.mark.parametrize(
    "values, recode, people",
    [
        pytest.param([0, 1, 2] * 93 + [-1] * 21, "", 880, id="a code that both files have once"),
        pytest.param([1, -1] * 140 + [-1] * 20, "x -1=-1\n", 900, id="a declared label"),
        pytest.param([95, 96, 97, 98] * 70 + [99] * 18 + [100] * 2, "", 900, id="the last plates"),
    ],
)
def test_only_a_true_value_of_a_later_wave_fills_its_gaps(tmp_path, values, recode, people):
    study = with_a_later_wave(tmp_path, values, known=280)
    study.file("recode.txt").write_text(recode)
    with Cluster(study.data, tmp_path / "state", NO_ADMISSION) as cluster:
        status = cluster.outcome(cluster.submit("--pheno", "y", "--covar", "x"))
    assert (status["state"], status["people"]) == ("complete", people)
    assert ("in two files" in str(status["notices"])) == (people < 900)


def with_ancestries(folder, total):
    """Three rounded shares add up to `total`. Site a has two groups that are hardly admixed."""
    study = Study(folder, sites=3)
    shares = study.random.dirichlet([2, 2, 2], 900)
    shares[:300] = 1e-5 + 1e-5 * study.random.exponential(1, (300, 3))
    shares[np.arange(300), np.arange(300) % 2 * 2] = 1
    shares /= shares.sum(axis=1, keepdims=True)
    study.table[["AFR", "EAS", "EUR"]] = total * shares.round(6)
    study.write()
    return study


def test_percentages_that_add_up_are_dropped_as_collinear(tmp_path):
    study = with_ancestries(tmp_path, 100)
    with Cluster(study.data, tmp_path / "state", NO_ADMISSION) as cluster:
        rows = read_results(cluster.scan("--pheno", "y", "--covar", "AFR,EAS,EUR"))
    assert not study.first_wrong(rows, Model("y", ["AFR", "EAS"]))
