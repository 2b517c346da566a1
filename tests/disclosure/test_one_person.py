"""No row, verdict or notice is one person's. The tests share a cluster, and so one history."""

import json
import math

import numpy as np
import pytest
from e2e.cluster import Cluster
from known_issues.study import Study

MODEL = ("--pheno", "y", "--site-intercepts")


@pytest.fixture(scope="module")
def study(tmp_path_factory):
    study = Study(tmp_path_factory.mktemp("one-person"), sites=6)
    table = study.table
    table["sex"] = study.random.integers(1, 3, len(table))
    table.loc[17, "sex"] = 0
    table.loc[[4, 304, 604], "age"] = 75
    table["spike"] = 0.0
    table.loc[[7, 307, 607], "spike"] = [0.8, 0.3, 0.2]
    table["record"] = 100_000 + table.index
    table["height"] = (170 + 8 * study.normal()).round(2)
    table["crp"] = np.where(table.index == 5, 0, np.exp(study.normal() / 4))
    return study


@pytest.fixture(scope="module")
def cluster(study):
    with Cluster(study.write(), study.folder / "state", register="age,sex") as cluster:
        yield cluster


def outcome(cluster, *words):
    return cluster.outcome(cluster.submit(*words))


def assert_held(status, check):
    assert (status["state"], status["published"]) == ("held", 0)
    assert status["reason"].startswith(f"held by the {check} check")


def dry_run(cluster, *words):
    return cluster.run("scan", "submit", "--dry-run", "--json", *words, check=False)


def test_everyone_less_men_and_women_is_not_the_person_of_unknown_sex(cluster):
    assert outcome(cluster, *MODEL)["state"] == "complete"
    assert outcome(cluster, *MODEL, "--stratum", "sex=1")["state"] == "complete"
    assert_held(outcome(cluster, *MODEL, "--stratum", "sex=2"), "distance")


def test_a_filter_that_omits_three_people_does_not_show_their_genotypes(cluster):
    assert outcome(cluster, *MODEL)["state"] == "complete"
    assert_held(outcome(cluster, *MODEL, "--keep-if", "age<75"), "distance")
    assert outcome(cluster, *MODEL, "--keep-if", "age<60")["state"] == "complete"


def test_a_trait_that_is_nearly_all_one_persons_is_held(cluster):
    status = outcome(cluster, "--pheno", "spike", "--model", "linear", "--site-intercepts")
    assert_held(status, "outlier")


@pytest.mark.parametrize(
    "condition", ["record!=100010", "record=7", "record<=100900", "height!=170.01"]
)
def test_a_filter_cannot_name_a_person(cluster, condition):
    done = dry_run(cluster, *MODEL, "--keep-if", condition)
    assert done.returncode != 0
    assert "too many different values to pick people by" in done.stdout + done.stderr


def test_a_measurement_can_still_be_compared_with_a_bound(cluster):
    assert dry_run(cluster, *MODEL, "--keep-if", "height<172.5").returncode == 0


def test_a_notice_does_not_give_the_largest_value_at_a_site(cluster, study):
    for bound in study.table.height.max() + np.array([-0.01, 0.01]):
        # The power is over 1e60, and so undefined, for heights beyond the bound.
        exponent = math.log(1e60) / math.log(bound) / 6
        trait = f"rint((height^6)^{exponent!r})"
        done = dry_run(cluster, "--pheno", trait, "--keep-if", "height<175")
        assert done.returncode != 0 and "a power inside" in done.stderr
        assert not json.loads(done.stdout)["notices"]


@pytest.mark.parametrize(
    "words",
    [
        "--pheno rint(height*age^{})",
        "--pheno height --covar rint(crp*log(age)^{})",
        "--pheno height --covar age^{} --rint-residuals",
        "--pheno height --site-covar age^{} --rint-residuals",
        "--pheno height^{} --covar age --rint-residuals",
    ],
)
def test_an_exponent_cannot_be_tuned_to_swap_a_few_ranks(cluster, words):
    fine, coarse = (dry_run(cluster, *words.format(power).split()) for power in (1.001, 2.7))
    assert fine.returncode != 0 and "Round it to one decimal" in fine.stderr
    assert "cannot use" not in coarse.stderr


def test_a_logarithm_of_zero_still_gives_its_notice(cluster):
    done = dry_run(cluster, "--pheno", "log(crp)", "--keep-if", "height<175")
    assert any("undefined" in notice for notice in json.loads(done.stdout)["notices"])
