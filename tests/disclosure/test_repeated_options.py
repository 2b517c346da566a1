"""`--coding`, `--case-freq` and `--heterogeneity` may not run on overlapping strata of a trait."""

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
