"""A scan stops before its first row if it lacks site intercepts or a line in the dictionary."""

import json

import numpy as np
import pytest
from known_issues.study import Study

from .cluster import NO_ADMISSION, Cluster

LINES = "NAME\tTYPE\tMIN\ny\tquantitative\tNA\nage\tquantitative\t-1000\n"


@pytest.fixture(scope="module")
def consortium(tmp_path_factory):
    study = Study(tmp_path_factory.mktemp("unsound"), sites=5, people=400)
    table, at_a = study.table, study.at("a")
    table["shifted"] = (study.normal() + 0.5 * at_a).round(4)
    table["ill"] = 1 * (study.random.random(len(table)) < np.where(at_a, 0.5, 0.2))
    table["older"] = (study.normal() + 2 * at_a).round(4)
    table["explained"] = (study.normal() + table.older).round(4)
    table["hidden"] = (table.explained - 2 * at_a).round(4)
    with Cluster(study.write(), study.data.parent / "state", NO_ADMISSION) as cluster:
        yield study, cluster


def outcome(cluster, words):
    done = cluster.run("scan", "submit", "--json", "--pheno", *words.split(), as_typed=True)
    return cluster.outcome(json.loads(done.stdout)["id"])


def reason(cluster, words):
    status = outcome(cluster, words)
    assert (status["state"], status["published"]) == ("failed", 0), status
    return status["reason"]


@pytest.mark.parametrize("model", ["shifted", "ill", "hidden --covar older"])
def test_sites_that_differ_in_the_trait_need_intercepts(consortium, model):
    cluster = consortium[1]
    plain = outcome(cluster, f"{model} --no-site-intercepts")
    assert plain["state"] == "complete"
    assert any("the sites differ" in notice for notice in plain["notices"])
    # This scan reuses the null fit of the last.
    said = reason(cluster, model)
    assert "pass --site-intercepts" in said and "--no-site-intercepts" in said
    assert outcome(cluster, f"{model} --site-intercepts")["state"] == "complete"


def test_a_difference_that_a_covariate_explains_needs_no_intercepts(consortium):
    assert outcome(consortium[1], "explained --covar older")["state"] == "complete"


def test_a_study_accepts_the_sites_differences_row_by_row(consortium, tmp_path):
    cluster, plan = consortium[1], tmp_path / "plan.csv"
    plan.write_text("name,pheno,no-site-intercepts\nplain,shifted,yes\nstopped,ill,\n")
    done = cluster.run("study", "submit", plan, "--name", "rows", "--json", as_typed=True)
    scans = json.loads(done.stdout)["scans"]
    states = {name: cluster.outcome(scan)["state"] for name, scan in scans.items()}
    assert states == {"plain": "complete", "stopped": "failed"}


@pytest.mark.parametrize(
    ("usual", "at_b_and_d", "said"),
    [
        (LINES, None, "there is none at site b, site d"),
        (LINES, LINES.replace("-1000", "-2000"), "for age at site b, site d"),
        (LINES, LINES.replace("age", "aeg"), "for age at site b, site d"),
        (LINES.replace("age", "AGE"), LINES.replace("age", "aeg"), "has no line for age."),
        (LINES, LINES + "unused\tbinary\tNA\n", None),
    ],
)
def test_every_site_needs_the_same_lines(consortium, usual, at_b_and_d, said):
    study, cluster = consortium
    files = {site: study.file("dictionary.tsv", site) for site in "abcde"}
    try:
        for site, file in files.items():
            if text := at_b_and_d if site in "bd" else usual:
                file.write_text(text)
        if said:
            assert said in reason(cluster, "y --covar age --site-intercepts")
            assert said in reason(cluster, "y --keep-if age>0 --site-intercepts")
        else:
            assert outcome(cluster, "y --covar age --site-covar older")["state"] == "complete"
    finally:
        for file in files.values():
            file.unlink(missing_ok=True)
