"""As many scans run at once as the sites' memory holds."""

import json
import re

import pytest

from .cluster import NO_ADMISSION, Cluster, paused, synth, until
from .cohorts import read_phenotypes, write_phenotypes
from .settings import give_room_for_32_scans

TRAITS = [f"trait{number}" for number in range(140)]


@pytest.fixture
def cluster(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=1500, variants=200)
    for folder in (data / "sites").iterdir():
        table = read_phenotypes(folder)
        traits = table[["height"] * len(TRAITS)].set_axis(TRAITS, axis=1)
        batch = [f"batch{row % 31}" for row in range(len(table))]
        write_phenotypes(folder, table.assign(batch=batch).join(traits))
    with Cluster(data, tmp_path / "state", NO_ADMISSION, workers=1) as cluster:
        yield cluster


def check_started(cluster, expected, traits, *model):
    """Scans the traits, of which so many must have a slot while none of them can end."""

    def running():
        scans = json.loads(cluster.run("scan", "list", "--json").stdout)["scans"]
        return sum(scan["state"] == "running" for scan in scans)

    names = cluster.state.parent / "traits.txt"
    names.write_text("\n".join(traits))
    with paused(cluster.node(name="site02-worker-1")["pid"]):
        ids = json.loads(cluster.run("scan", "submit", "--traits", names, *model, "--json").stdout)
        until(lambda: running() >= expected, "the plans")
        started = set(re.findall(r"running scan=(\w+)", cluster.log("coordinator-1")))
        assert len(started.intersection(ids["ids"])) == expected
    cluster.run("scan", "wait", *ids["ids"])
    return ids["ids"]


def test_more_scans_run_together_than_fit_in_two_jobs(cluster):
    ids = check_started(cluster, len(TRAITS), TRAITS)
    alone = cluster.submit("--pheno", "height")
    cluster.wait(alone)
    assert len({cluster.results(scan).read_text() for scan in [alone, *ids[::69]]}) == 1


def test_the_worker_with_least_memory_sets_the_number_of_slots(cluster):
    give_room_for_32_scans(cluster)
    check_started(cluster, 32, TRAITS[:35])


def test_the_levels_of_a_planned_scan_count_for_later_ones(cluster):
    def has_started(scan):
        return f"running scan={scan}" in cluster.log("coordinator-1")

    give_room_for_32_scans(cluster)
    # With its 30 dummies, each model has the columns of two usual ones.
    model = ("--cat-covar", "batch")
    with paused(cluster.node(name="site02-worker-1")["pid"]):
        scans = [cluster.submit("--pheno", "height", *model)]
        until(lambda: cluster.scan_status(scans[0])["waiting_for"] == "site02", "its first batch")
        scans += [cluster.submit("--pheno", trait, *model) for trait in TRAITS[:17]]
        look_up = cluster.submit("--pheno", "height", "--chr", "22")
        until(lambda: has_started(look_up), "the look-up, which needs no slot")
        assert [has_started(scan) for scan in scans] == [True] * 16 + [False] * 2
    cluster.run("scan", "wait", *scans)
