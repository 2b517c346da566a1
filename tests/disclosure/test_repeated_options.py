"""`--coding`, `--case-freq` and `--heterogeneity` may not run on overlapping strata of a trait."""

import numpy as np
import pytest
from e2e.cluster import Cluster
from known_issues.study import Study

OPTIONS = ["--case-freq", "--coding recessive", "--heterogeneity"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    study = Study(folder := tmp_path_factory.mktemp("options"), sites=8, people=600)
    study.table["sex"] = study.table.index % 2 + 1
    for number in range(len(OPTIONS)):
        study.table[f"case{number}"] = 1 * (study.normal() > 0.3)
    with Cluster(study.write(), folder / "state", {"policy": "standard"}) as cluster:
        yield cluster


@pytest.mark.parametrize("number, option", list(enumerate(OPTIONS)))
def test_an_option_runs_in_men_and_in_women_and_is_then_held_in_everyone(cluster, number, option):
    plain = ("--pheno", f"case{number}", "--site-intercepts")
    words = (*plain, *option.split())
    for sex in (1, 2):
        cluster.scan(*words, "--stratum", f"sex={sex}")
    cluster.scan(*plain)
    held = cluster.submit(*words)
    status = cluster.outcome(held)
    assert status["state"] == "held" and f"Leave out {option.split()[0]}" in status["reason"]
    cluster.approve(held)
    cluster.wait(held)
    cluster.scan(*words, "--covar", "age")
    cluster.scan(*words, "--stratum", "sex=2")


def test_a_coding_is_held_on_another_trait_only_if_one_has_all_the_people_of_the_other(tmp_path):
    study = Study(tmp_path)
    for k in range(2):
        study.table[f"less{k}"] = np.where(study.table.index % 20 == k, np.nan, study.normal())
    study.table["same"] = study.table.less0 * 0 + study.normal()
    recessive = ("--coding", "recessive", "--pheno")
    with Cluster(study.write(), tmp_path / "state", {"policy": "standard"}) as cluster:
        for trait in ["less0", "less1", "same"]:
            cluster.scan(*recessive, trait)
        cluster.scan("--pheno", "y")
        held = cluster.submit(*recessive, "y")
        status = cluster.outcome(held)
        assert status["state"] == "held" and "Leave out --coding" in status["reason"]
        cluster.approve(held)
        cluster.wait(held)
        cluster.scan(*recessive, "age")


def test_two_tests_of_heterogeneity_do_not_differ_by_one_sites_term(tmp_path):
    """The filter drops three sites, but two of them are too small to add a term."""
    study = Study(tmp_path, sites=11, people=[1500] * 8 + [60, 19, 19])
    study.table["kept"] = 1 * ~study.at("ijk")
    model = ("--pheno", "y", "--site-intercepts", "--heterogeneity")
    with Cluster(study.write(), tmp_path / "state", {"min_group_size": 6}) as cluster:
        cluster.scan(*model)
        status = cluster.outcome(cluster.submit(*model, "--keep-if", "kept=1"))
        assert status["state"] == "held" and "Leave out --heterogeneity" in status["reason"]
