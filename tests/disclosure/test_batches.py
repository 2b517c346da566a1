"""Two scans may not differ in a few people at the variants that only one batch has."""

import numpy as np
import pandas as pd
import pytest
from e2e.cluster import SMALL_GROUPS, Cluster
from known_issues.study import Study, snps

ROW = np.arange(3000)


def with_batches(folder, sites="abcde", chance=0.0):
    """At `sites`, odd people lack a third of chromosome 2, and even people another third."""
    study = Study(folder, snps(10) + snps(30, "2"), people=600)
    has_batches = study.at(sites)
    for place, dosages in enumerate(study.dosages.values()):
        dosages[has_batches & (place >= 10) & (ROW % 2 == place % 3)] = np.nan
        dosages[study.random.random(len(ROW)) < chance] = np.nan
    lacking = dict(
        even=has_batches & (ROW % 2 == 1) | (ROW == 0),
        odd=has_batches & (ROW % 4 == 0) | (ROW == 2999),
        most=ROW % 7 == 0,
    )
    for name, people in lacking.items():
        study.table[name] = np.where(people, np.nan, study.normal())
    return study.write()


def assert_held(cluster, trait):
    status = cluster.outcome(scan := cluster.submit("--pheno", trait))
    assert status["state"] == "held" and "one batch" in status["reason"], status
    return scan


@pytest.mark.parametrize(("sites", "chance"), [("abcde", 0.0), ("abc", 0.02)])
def test_two_scans_do_not_differ_in_one_person_of_a_batch(sites, chance, tmp_path):
    data = with_batches(tmp_path, sites, chance)
    with Cluster(data, tmp_path / "state", SMALL_GROUPS) as cluster:
        cluster.scan("--pheno", "y")
        cluster.scan("--pheno", "most")
        cluster.scan("--pheno", "even", "--region", "1")
        assert_held(cluster, "odd")
        cluster.approve(held := assert_held(cluster, "even"))
        cluster.wait(held)
        for trait in ("y", "most", "even"):
            cluster.scan("--pheno", trait)


def test_sites_that_have_lost_their_patterns_find_them_again(tmp_path):
    with Cluster(with_batches(tmp_path), tmp_path / "state", SMALL_GROUPS) as cluster:
        cluster.down()
        saved = list(cluster.state.rglob("missing-calls"))
        assert len(saved) == 5
        for path in saved:
            path.write_bytes(b"")
        cluster.up()
        cluster.scan("--pheno", "y", "--region", "1")
        assert_held(cluster, "even")


def test_a_variant_of_three_small_sites_holds_no_scan(tmp_path):
    study = Study(tmp_path, people=[2000, 2000, 300, 300, 300])
    next(iter(study.dosages.values()))[study.at("ab")] = np.nan
    study.table.loc[::200, "y"] = np.nan
    with Cluster(study.write(), tmp_path / "state", SMALL_GROUPS) as cluster:
        assert cluster.outcome(cluster.submit("--pheno", "y"))["state"] == "complete"


@pytest.mark.parametrize("first, second", [("age", "y"), ("y", "age")])
def test_only_the_rows_of_holders_that_differ_in_a_few_people_are_withheld(first, second, tmp_path):
    study = Study(tmp_path)
    for dosages, lacking in zip(study.dosages.values(), ["ab", "a", "de"]):
        dosages[study.at(lacking)] = np.nan
    row = study.table.index
    study.table.loc[(row < 20) | (row % 300 == 0), "y"] = np.nan
    study.table["other"] = np.where(row % 75 == 74, np.nan, study.normal())
    with Cluster(study.write(), tmp_path / "state", {"policy": "standard"}) as cluster:
        for trait, withheld in 2 * [(first, []), (second, [0, 1]), ("other", [])]:
            rows = pd.read_csv(cluster.scan("--pheno", trait), sep="\t")
            fitted = set(rows.POS[rows.BETA.notna()])
            assert [k for k, v in enumerate(study.dosages) if v.position not in fitted] == withheld


@pytest.mark.parametrize("corrected, withheld", [(0, []), (1, [0]), (4, [])])
def test_only_the_rows_of_holders_whose_values_differ_in_a_few_people_are_withheld(
    corrected, withheld, tmp_path
):
    study = Study(tmp_path, sites=6, people=600)
    for dosages, lacking in zip(study.dosages.values(), ["abf", "c"]):
        dosages[study.at(lacking)] = np.nan
    table = study.table
    values = table.y + (table.index % 600 < corrected)
    table["again"] = np.where(study.at("abf"), study.normal(), values)
    with Cluster(study.write(), tmp_path / "state", {"policy": "standard"}) as cluster:
        # Versions that are equal at all of a variant's holders show nothing new there.
        for trait, expected in 2 * [("y", []), ("again", withheld)]:
            rows = pd.read_csv(cluster.scan("--pheno", trait), sep="\t")
            fitted = set(rows.POS[rows.BETA.notna()])
            assert [k for k, v in enumerate(study.dosages) if v.position not in fitted] == expected
