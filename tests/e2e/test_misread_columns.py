"""One site's column means something else than the others', and a scan of it does not complete."""

import numpy as np
import pytest
from known_issues.study import Study

from .cluster import NO_ADMISSION, Cluster, Failed


def add_codes(study):
    table, random, at_a = study.table, study.random, study.at("a")
    answer = random.choice(3, len(table), p=[0.75, 0.2, 0.05])
    short, long = np.array([["N", "Y", "Unknown"], ["No", "Yes", "Unknown"]])[:, answer]
    table["diabetes"] = np.where(at_a, short, long)
    table["smoker"] = np.where(answer == 2, np.where(at_a, 2, np.nan), answer)
    table["smoker_visit1"] = table.smoker
    table["drinker"] = np.where(at_a & (table.index % 120 == 0), 2, table.index % 3 == 0)
    table["pain"] = random.integers(1, 6 + at_a)
    change = np.where(at_a & (answer == 2), -9, (10 * study.normal()).round())
    table["change"] = np.where(table.index % 50 == 0, np.nan, change)
    table["height"] = np.where(table.index.isin([5, 6]), 0, (170 + 9 * study.normal()).round(1))
    table["children"] = random.poisson(np.where(at_a, 1.1, 0.7)).clip(0, 6)


def add_times(study):
    table, random, at_a = study.table, study.random, study.at("a")
    table["event"], follow_up = 1 * (study.normal() > 0.5), random.integers(1, 21, len(table))
    year = 2020 - random.integers(0, 20, len(table))
    for name, own in {
        "years": year,
        "dates": 10_000 * year + 630,
        "serial": 365 * (year - 1970),
        "ages": table.age + follow_up,
        "young_ages": 19 + table.index % 45 + follow_up,
        "days": 365 * follow_up,
    }.items():
        table[f"in_{name}"] = np.where(at_a, own, follow_up)
    table["rare_event"] = 1 * (table.index % 20 == 0)
    table["age_in"] = np.where(at_a, 0, table.age)
    table["age_out"] = table.age_in + follow_up


def add_reversed(study):
    """Each column goes with one that is outside its scan."""
    table, at_a = study.table, study.at("a")
    table["bmi"] = (27 + 4 * study.normal()).round(1)
    table["sex"] = np.where(study.normal() > 0, 1, np.where(study.at("b"), 2, 0))
    table["ill"] = 1 * ((table.age + 5 * study.normal() > 54.5) ^ at_a)
    table["hospital_stay"] = table.ill
    table["fat"] = np.where(at_a, -1, 1) * ((table.bmi - 27) / 6 + study.normal() / 2).round(3)
    table["aspirin"] = 1 * ((study.normal() + (table.sex == 1) > 1.3) ^ at_a)
    table["array"] = 1 * ((table.age + 5 * study.normal() > 54.5) ^ at_a)


def write_offsets(study, offsets):
    for site in study.sites:
        cells = " ".join(map(str, offsets[study.at(site)]))
        lines = [" ".join(["FID_IID", *(f"0_{it}" for it in study.ids(site))])]
        lines += [f"{chromosome} {cells}" for chromosome in range(1, 24)]
        study.file("step1_1.loco", site).write_text("\n".join([*lines, ""]))
        study.file("step1_pred.list", site).write_text("disease step1_1.loco\n")


@pytest.fixture(scope="module")
def running(tmp_path_factory):
    study = Study(folder := tmp_path_factory.mktemp("columns"), people=600)
    for add in add_codes, add_times, add_reversed:
        add(study)
    prediction = study.normal()
    study.table["disease"] = 1 * (prediction + study.normal() > 1)
    study.write()
    write_offsets(study, np.where(study.at("a"), -prediction, prediction))
    with Cluster(study.data, folder / "state", NO_ADMISSION) as cluster:
        yield cluster


@pytest.fixture
def cluster(running):
    yield running
    for record in running.state.glob("**/inputs/*-columns"):
        record.unlink()


def outcome(cluster, words):
    return cluster.outcome(cluster.submit("--pheno", *words.split(), "--site-intercepts"))


def confirm(cluster, column):
    cluster.run(
        "phenotypes", "confirm", "--gateway", cluster.config("a-gateway"), "--column", column
    )


@pytest.mark.parametrize(
    "words, name",
    [
        ("y --keep-if diabetes!=Yes", "diabetes"),
        ("y --cat-covar diabetes", "diabetes"),
        ("y --covar smoker", "smoker"),
        ("y --keep-if smoker!=0", "smoker"),
        ("y --keep-if smoker>0", "smoker"),
        ("y --covar smoker_visit1", "smoker_visit1"),
        ("y --covar drinker", "drinker"),
        ("pain", "pain"),
        ("event --model cox --time in_years", "the origin of in_years"),
        ("event --model cox --time in_dates", "the origin of in_dates"),
        ("event --model cox --time in_serial", "the origin of in_serial"),
        ("event --model cox --time in_ages", "the origin of in_ages"),
        ("event --model cox --time in_young_ages", "the origin of in_young_ages"),
        ("rare_event --model cox --time in_serial", "the origin of in_serial"),
        ("hospital_stay", "the trend of hospital_stay with age"),
        ("ill", "the trend of ill with age"),
        ("fat", "the trend of fat with bmi"),
        ("rint(fat)", "the trend of fat with bmi"),
        ("y --keep-if aspirin=0", "the trend of aspirin with sex=1"),
    ],
)
def test_a_misread_column_stops_the_scan_until_it_is_confirmed(cluster, words, name):
    status = outcome(cluster, words)
    assert (status["state"], status["published"]) == ("failed", 0), status
    assert f": {name} " in status["reason"] and " at site a. " in status["reason"], status
    assert ";" not in status["reason"]
    confirm(cluster, name)
    assert "columns differ" not in (outcome(cluster, words)["reason"] or "")


@pytest.mark.parametrize(
    "words",
    [
        "y --covar children,array",
        "y --keep-if smoker=1",
        "event --model cox --time in_days",
        "event --model cox --time age_out --entry age_in",
    ],
)
def test_a_difference_that_changes_no_row_stops_nothing(cluster, words):
    status = outcome(cluster, words)
    assert status["state"] == "complete", status


@pytest.mark.parametrize("column", ["change", "height"])
def test_a_code_among_true_values_or_in_two_people_is_not_used(cluster, column):
    status = outcome(cluster, f"y --site-covar {column}")
    assert status["state"] == "failed" and "site a" in status["reason"], status
    assert f"`{column} CODE=NA`" in status["reason"]


def test_offsets_of_the_wrong_sign_are_not_used(cluster):
    status = outcome(cluster, "disease --offsets step1")
    assert status["state"] == "failed" and "site a" in status["reason"], status
    assert "falls as its offsets rise" in status["reason"]


def test_a_confirmation_of_one_column_waives_no_other(cluster):
    assert ";" in outcome(cluster, "y --covar smoker,drinker")["reason"]
    with pytest.raises(Failed, match='not outvoted on "smoking", but on "drinker", "smoker"'):
        confirm(cluster, "smoking")
    confirm(cluster, "smoker")
    reason = outcome(cluster, "y --covar smoker,drinker")["reason"]
    assert "drinker has" in reason and "smoker" not in reason
