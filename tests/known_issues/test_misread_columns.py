"""One site's column means something else than the others', and a scan of it must not complete."""

import numpy as np
import pytest
from e2e.cluster import NO_ADMISSION, Cluster

from .marker import known_issue, require
from .study import Study


def add_columns(study):
    table, random, at_a = study.table, study.random, study.at("a")
    count = len(table)
    answer = random.choice(3, count, p=[0.75, 0.2, 0.05])
    short, long = np.array([["N", "Y", "Unknown"], ["No", "Yes", "Unknown"]])[:, answer]
    table["diabetes"] = np.where(at_a, short, long)
    table["smoker"] = np.where(answer == 2, np.where(at_a, 2, np.nan), answer)
    table["event"], follow_up = 1 * (study.normal() > 0.5), random.integers(1, 21, count)
    table["years"] = np.where(at_a, 2020 - random.integers(0, 20, count), follow_up)
    table["change"] = np.where(at_a & (answer == 2), -9, (10 * study.normal()).round())
    table.loc[table.index % 50 == 0, "change"] = np.nan
    prediction = study.normal()
    table["disease"] = 1 * (prediction + study.normal() > 1)
    return np.where(at_a, -prediction, prediction)


def write_offsets(study, offsets):
    for site in study.sites:
        cells = " ".join(map(str, offsets[study.at(site)]))
        lines = [" ".join(["FID_IID", *(f"0_{it}" for it in study.ids(site))])]
        lines += [f"{chromosome} {cells}" for chromosome in range(1, 24)]
        study.file("step1_1.loco", site).write_text("\n".join([*lines, ""]))
        study.file("step1_pred.list", site).write_text("disease step1_1.loco\n")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    study = Study(folder := tmp_path_factory.mktemp("columns"), people=600)
    offsets = add_columns(study)
    study.write()
    write_offsets(study, offsets)
    with Cluster(study.data, folder / "state", NO_ADMISSION) as cluster:
        yield cluster


def require_stopped(cluster, words, what_is_wrong):
    status = cluster.outcome(cluster.submit(*words.split(), "--site-intercepts"))
    require(status["state"] != "complete", what_is_wrong)
    assert "site a" in status["reason"], status


@known_issue("one label in common is enough for a site's codes to pass")
def test_a_shared_label_does_not_hide_a_sites_other_labels(cluster):
    require_stopped(cluster, "--pheno y --keep-if diabetes!=Yes", "the filter keeps a's diabetics")


@known_issue("a site may have more codes than the others")
def test_a_code_that_only_one_site_has_is_not_used_as_a_number(cluster):
    require_stopped(cluster, "--pheno y --covar smoker", "2 for unknown counts as a value")


@known_issue("a column's trends are sought only among the columns of its scan")
def test_a_balanced_trait_that_one_site_has_reversed_is_not_scanned(start, tmp_path):
    study = Study(tmp_path, people=600)
    study.table["ill"] = 1 * ((study.table.age + 5 * study.normal() > 54.5) ^ study.at("a"))
    require_stopped(start(study.write()), "--pheno ill", "the cases of a are its controls")


@known_issue("the sites do not compare a Cox model's times")
def test_a_calendar_year_is_not_taken_for_a_length_of_follow_up(cluster):
    require_stopped(cluster, "--pheno event --model cox --time years", "a's times are years")


@known_issue("-9 is doubted only in a column without another mark for missing values")
def test_plinks_missing_code_is_doubted_beside_na(cluster):
    require_stopped(cluster, "--pheno y --site-covar change", "-9 counts as a value")


@known_issue("no site checks that its offsets predict its trait")
def test_offsets_of_the_wrong_sign_are_not_used(cluster):
    require_stopped(cluster, "--pheno disease --offsets step1", "a's offsets oppose its trait")
