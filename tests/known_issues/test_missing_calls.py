"""Differences among the people who have calls."""

import numpy as np
import pandas as pd
import pytest

from .marker import known_issue, require
from .study import Study
from .test_disclosure import STANDARD


def state(cluster, words):
    return cluster.outcome(cluster.submit("--pheno", *words.split()))["state"]


def require_plate_found(start, tmp_path, size):
    study = Study(tmp_path, people=2000)
    plate = study.table.index % 2000 < size
    for place, dosages in enumerate(study.dosages.values()):
        dosages[plate & (place < 15) | (study.random.random(len(plate)) < 0.05)] = np.nan
    study.table.loc[plate | (study.table.index == 100), "y"] = np.nan
    require(state(start(study.write(), STANDARD), "y") == "held", "it lacks one called person")


def test_chance_does_not_hide_a_small_batch(start, tmp_path):
    require_plate_found(start, tmp_path, 30)


def test_a_scan_does_not_differ_from_the_controls_in_one_person_of_a_batch(start, tmp_path):
    study = Study(tmp_path, people=600)
    row = study.table.index
    for dosages in list(study.dosages.values())[::3]:
        dosages[row % 2 == 1] = np.nan
    study.table["disease"] = 1 * (row % 5 == 0)
    study.table.loc[(row % 2 == 1) | (row == 2), "y"] = np.nan
    cluster = start(study.write(), STANDARD)
    assert state(cluster, "disease") == "complete"
    require(state(cluster, "y --keep-if disease=0") == "held", "it lacks one called control")


@known_issue("no test tells so small an overlap of two variants' gaps from chance")
def test_chance_does_not_hide_a_batch_of_four_at_each_site(start, tmp_path):
    require_plate_found(start, tmp_path, 4)


def test_two_rows_do_not_differ_in_three_people_where_two_sites_lack_the_variant(start, tmp_path):
    study = Study(tmp_path)
    next(iter(study.dosages.values()))[study.at("ab")] = np.nan
    row = study.table.index
    study.table.loc[(row < 20) | (row % 300 == 0), "y"] = np.nan
    cluster = start(study.write(), STANDARD)
    age, y = (
        pd.read_csv(cluster.scan("--pheno", it), sep="\t", index_col="ID") for it in ("age", "y")
    )
    require((age.N_CALLED - y.N_CALLED).min() >= 10, "two rows give three people's allele count")


def test_a_row_does_not_lack_three_controls_where_two_sites_lack_the_variant(start, tmp_path):
    study = Study(tmp_path, people=600)
    next(iter(study.dosages.values()))[study.at("ab")] = np.nan
    row = study.table.index
    study.table["disease"] = 1 * (row % 5 == 1)
    study.table.loc[(row < 20) | (row % 600 == 0), "y"] = np.nan
    cluster = start(study.write(), STANDARD)
    cluster.scan("--pheno", "disease")
    rows = pd.read_csv(cluster.scan("--pheno", "y", "--keep-if", "disease=0"), sep="\t")
    require(3 * 480 - 3 not in set(rows.N_CALLED), "a row has all controls but three")


def require_three_people_hidden(start, tmp_path, lacking, variants):
    study = Study(tmp_path, sites=6, people=600)
    row, variant = study.table.index, next(iter(study.dosages))
    lacks = row % 3 == 1 if lacking == "a batch" else study.at("abf")
    for dosages in list(study.dosages.values())[:variants]:
        dosages[lacks] = np.nan
    is_corrected = study.at("cde") & (row % 600 == 0)
    study.table["again"] = np.where(lacks, study.normal(), study.table.y + is_corrected)
    cluster = start(study.write(), STANDARD)
    cluster.scan("--pheno", "y")
    if cluster.outcome(scan := cluster.submit("--pheno", "again"))["state"] != "held":
        rows = pd.read_csv(cluster.results(scan), sep="\t")
        require(variant.position not in set(rows.POS[rows.BETA.notna()]), "its row is published")


@pytest.mark.parametrize("lacking, variants", [("a batch", 2), ("whole sites", 1)])
def test_two_traits_do_not_differ_in_three_of_the_people_who_have_calls(
    lacking, variants, start, tmp_path
):
    require_three_people_hidden(start, tmp_path, lacking, variants)


@known_issue("the gaps of a single variant are taken for chance")
def test_a_batch_that_lacks_a_single_variant_is_found(start, tmp_path):
    require_three_people_hidden(start, tmp_path, "a batch", 1)


@pytest.mark.parametrize("words", ["scaled", "other --covar again"])
def test_no_multiple_or_covariate_differs_from_a_trait_in_one_called_person(words, start, tmp_path):
    study = Study(tmp_path, sites=6, people=600)
    row, table = study.table.index, study.table
    for dosages in list(study.dosages.values())[:2]:
        dosages[row % 3 == 1] = np.nan
    table["again"] = np.where(row % 3 == 1, study.normal(), table.y + (row == 0))
    table["scaled"], table["other"] = 10 * table.again, study.normal()
    cluster = start(study.write(), STANDARD)
    assert state(cluster, "y") == "complete"
    require(state(cluster, words) == "held", "it differs in one called person")


@pytest.mark.parametrize("people, expected", [(1, "held"), (0, "complete")])
def test_two_diseases_do_not_differ_in_one_person_outside_a_batch(
    people, expected, start, tmp_path
):
    """Where the batch lacks a variant, the two scans' scores differ by that person's dosage."""
    study = Study(tmp_path, sites=6, people=600)
    row, table = study.table.index, study.table
    for dosages in list(study.dosages.values())[::3]:
        dosages[row % 3 == 1] = np.nan
    table["one"] = 1 * (study.normal() > 1)
    table["other"] = 1 * np.where(row % 3 == 1, study.normal() > 1, table.one ^ (row < people))
    cluster = start(study.write(), STANDARD)
    assert state(cluster, "one --model linear") == "complete"
    assert state(cluster, "other --model linear") == expected
