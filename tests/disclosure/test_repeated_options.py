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


@pytest.mark.parametrize(
    "strata",
    ["age<55 age>=55 sex=0", "age<=55 sex=0 age>=55", "third=0 third=1 sex=0 third=2"],
)
def test_some_strata_do_not_give_the_homozygotes_of_another(strata, tmp_path):
    study, (*first, last) = Study(tmp_path), strata.split()
    study.table["sex"], study.table["third"] = study.table.index % 2, study.table.index % 3
    words = ("--pheno", "y", "--coding", "recessive", "--keep-if")
    with Cluster(study.write(), tmp_path / "state", {"policy": "standard"}) as cluster:
        for people in first:
            cluster.scan(*words, people)
        status = cluster.outcome(held := cluster.submit(*words, last))
        assert status["state"] == "held" and "Leave out --coding" in status["reason"]
        cluster.approve(held)
        cluster.wait(held)
        for people in (first[0], last):
            cluster.scan(*words, people, "--covar", "age")


def test_a_coding_runs_in_each_sex_on_many_traits(tmp_path):
    study = Study(tmp_path, people=600)
    study.table["sex"] = study.table.index % 2
    for k in range(4):
        study.table[f"y{k}"] = np.where(study.table.index % 21 == k % 3, np.nan, study.normal())
    with Cluster(study.write(), tmp_path / "state", {"policy": "standard"}) as cluster:
        for k, sex in np.ndindex(4, 2):
            cluster.scan("--pheno", f"y{k}", "--coding", "recessive", "--keep-if", f"sex={sex}")
