"""A scan fails on a value that nobody has declared, and has the true rows once somebody has."""

import numpy as np
import pytest
from known_issues.study import Study
from oracle import Model, read_results

from .cluster import NO_ADMISSION, Cluster, ConfirmingCluster, cofit
from .cohorts import read_phenotypes, write_phenotypes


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
            assert "column PC1 has what may be a code" in status["reason"]
    study.file("recode.txt").write_text("PC1 -99999=NA\nPC2 -99999=NA\n")
    with Cluster(study.data, tmp_path / "declared", NO_ADMISSION) as cluster:
        for model in models:
            assert not study.first_wrong(read_results(cluster.scan(*model.arguments())), model)


def failure(cluster, *words):
    status = cluster.outcome(cluster.submit(*words))
    assert status["state"] == "failed" and not status["published"], status
    return status["reason"]


def test_a_vast_code_separates_nobody(tmp_path):
    study = Study(tmp_path, sites=3)
    study.table["y"] = (study.table.y > 0.7) * 1
    is_coded = (study.random.random(900) < 0.03) & (study.table.y == 0)
    study.table["tiny"] = np.where(is_coded, 999999999, 1e-4 * study.normal())
    with Cluster(study.write(), tmp_path / "state", NO_ADMISSION) as cluster:
        assert "`tiny CODE=NA`" in failure(cluster, "--pheno", "y", "--site-covar", "tiny")


def test_a_second_file_neither_fills_a_gap_with_a_code_nor_loses_a_true_value(tmp_path):
    """The phenotype file lacks the last values: ages with a code among them, and a true label."""
    study = Study(tmp_path, sites=3)
    study.table["age"] = study.random.integers(60, 110, 900).astype(float)
    study.table["array"] = np.tile([1.0, -1] * 140 + [-1] * 20, 3)
    study.table.loc[297:299, "age"] = np.nan
    study.write()
    table = read_phenotypes(study.file(""))
    second = table[["IID", "age", "array"]]
    second.fillna(99).to_csv(study.file("covariates.tsv"), sep="\t", index=False)
    table.loc[280:, ["age", "array"]] = np.nan
    write_phenotypes(study.file(""), table)
    with Cluster(study.data, tmp_path / "state", NO_ADMISSION) as cluster:
        for name in ("age", "array"):
            assert f"column {name} differs" in failure(cluster, "--pheno", "y", "--covar", name)
        write_phenotypes(study.file(""), table[["IID", "y"]])
        second.to_csv(study.file("covariates.tsv"), sep="\t", index=False)
        model = Model("y", ["age", "array"])
        assert not study.first_wrong(read_results(cluster.scan(*model.arguments())), model)


def test_a_value_outside_the_dictionary_fails_before_admission_and_stays_at_its_site(tmp_path):
    data = tmp_path / "data"
    cofit("synth", "--out", data, "--sites", "6", "--people", "3000", "--variants", "30")
    site = data / "sites/site02"
    table = read_phenotypes(site)
    table.loc[40, "age"] = 471.25
    write_phenotypes(site, table)
    words = ("--pheno", "height", "--covar", "age", "--site-intercepts")
    with Cluster(data, tmp_path / "state", {"min_group_size": 3}) as cluster:
        reason = failure(cluster, *words, "--on-site-loss", "reduce")
        assert all(word in reason for word in ("site02", "column age", "recode.txt")), reason
        assert "471.25" not in reason and "line 42" not in reason
        log = cluster.log("site02-gateway")
        assert "line 42: column" in log and "471.25" not in log
        assert "471.25" not in cluster.log("coordinator-1") + cluster.log("site01-gateway")
        (site / "recode.txt").write_text("age 471.25=NA\n")
        # Had the first scan entered the history, this change would hold the second.
        assert cluster.outcome(cluster.submit(*words))["state"] == "complete"


def test_a_code_that_arrives_while_a_scan_is_held_is_not_analysed(tmp_path):
    study = Study(tmp_path, sites=3, people=1000)
    study.table.loc[5, "y"] = 1000
    with Cluster(study.write(), tmp_path / "state") as cluster:
        scan = cluster.submit("--pheno", "y", "--covar", "age", "--site-intercepts")
        assert cluster.outcome(scan)["state"] == "held"
        study.table.loc[6, "age"] = -9
        write_phenotypes(study.file(""), study.table[study.at("a")])
        while (status := cluster.outcome(scan))["state"] == "held":
            cluster.approve(scan)
        assert status["state"] == "failed" and "`age CODE=NA`" in status["reason"], status


def test_a_columns_exact_name_outranks_a_range(tmp_path):
    study = Study(tmp_path, sites=3)
    for name in ("q1", "q2", "q3", "q1-q2"):
        study.table[name] = study.normal()
    with Cluster(study.write(), tmp_path / "state", NO_ADMISSION) as cluster:
        rows = read_results(cluster.scan("--pheno", "y", "--covar", "q1-q2,q2-q3"))
    study.table["named"] = study.table["q1-q2"]
    assert not study.first_wrong(rows, Model("y", ["named", "q2", "q3"]))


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


@pytest.mark.parametrize("total", [100, 1000])
def test_shares_that_add_up_are_dropped_as_collinear(tmp_path, total):
    study = with_ancestries(tmp_path, total)
    with ConfirmingCluster(study.data, tmp_path / "state", NO_ADMISSION) as cluster:
        rows = read_results(cluster.scan("--pheno", "y", "--covar", "AFR,EAS,EUR"))
    assert not study.first_wrong(rows, Model("y", ["AFR", "EAS"]))
