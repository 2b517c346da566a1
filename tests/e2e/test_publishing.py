"""What is published is signed, and outlives the coordinator. The rules here are the defaults."""

import os
import signal

import pandas as pd
import pytest
from oracle import Data, Scan, compare, read_results

from .cluster import Cluster, processes_under, synth
from .cohorts import COVARIATES

VARIANTS = 30_000
SCAN = Scan("disease", COVARIATES, site_intercepts=True)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("publishing")
    synth(folder / "data", sites=4, people=4000, variants=VARIANTS)
    with Cluster(folder / "data", folder / "state", workers=2) as cluster:
        yield cluster
        cluster.down()
        assert not processes_under(cluster.state)


@pytest.fixture(scope="module")
def finished(cluster):
    scan_id = cluster.submit(*SCAN.arguments())
    cluster.wait(scan_id)
    return scan_id


def test_each_node_is_its_own_process(cluster):
    nodes = cluster.nodes()
    assert sorted(n["role"] for n in nodes) == ["coordinator"] + ["gateway"] * 4 + ["worker"] * 8
    assert len({node["pid"] for node in nodes} & set(processes_under(cluster.state))) == 13


def test_the_status_of_a_complete_scan(cluster, finished):
    status = cluster.scan_status(finished)
    expected = {"id": finished, "state": "complete", "reason": None, "refused": 0}
    assert status.items() >= (expected | {"variants": VARIANTS, "published": VARIANTS}).items()
    assert len(status["bytes_up"]) == 4 and min(status["bytes_up"].values()) > VARIANTS


def test_a_killed_coordinator_resumes(cluster, finished):
    coordinator = cluster.node(role="coordinator")["name"]
    gateway_pid = cluster.node(role="gateway", site="site01")["pid"]
    os.kill(gateway_pid, signal.SIGSTOP)
    try:
        scan_id = cluster.submit(*SCAN.arguments())
        cluster.hold_midway(scan_id, "site01-gateway")
        before = read_results(cluster.results(scan_id))
        assert 0 < len(before) < VARIANTS
        cluster.kill(coordinator)
        cluster.start(coordinator)
    finally:
        os.kill(gateway_pid, signal.SIGCONT)
    cluster.wait(scan_id)

    results = cluster.results(scan_id)
    after = {row["ID"]: row for row in read_results(results)}
    assert all(after[row["ID"]] == row for row in before)
    compare(Data(cluster.data), SCAN, results, sample=2000, jobs=4).require()
    undisturbed = pd.read_csv(cluster.results(finished), sep="\t")
    undisturbed = undisturbed.drop(columns=["Z", "CHISQ", "P", "LOG10P"])
    resumed = pd.read_csv(results, sep="\t")[undisturbed.columns]
    pd.testing.assert_frame_equal(resumed, undisturbed, rtol=0, atol=1e-6)
    cluster.run("verify", results)


def nudge(cells):
    cells[9] = repr(float(cells[9]) * (1 + 1e-15))


def drop_a_site(cells):
    cells[17] = cells[17].rpartition(",")[0]


def swap_alleles(cells):
    cells[3], cells[4] = cells[4], cells[3]


def withhold(cells):
    cells[7:17] = ["NA"] * 9 + ["WITHHELD"]


@pytest.mark.parametrize("alter", [nudge, drop_a_site, swap_alleles, withhold])
def test_verify_catches_an_altered_row(cluster, finished, tmp_path, alter):
    results = cluster.results(finished, tmp_path / "results.tsv")
    cluster.run("verify", results)
    lines = [line.split("\t") for line in results.read_text().splitlines()]
    cells = next(cells for cells in lines[20_000:] if cells[16] == "OK")
    alter(cells)
    results.write_text("".join("\t".join(cells) + "\n" for cells in lines))
    done = cluster.run("verify", results, check=False)
    assert done.returncode != 0
    assert f"line {lines.index(cells) + 1}" in done.stderr


def test_verify_catches_a_removed_row(cluster, finished, tmp_path):
    results = cluster.results(finished, tmp_path / "results.tsv")
    lines = results.read_text().splitlines(keepends=True)
    results.write_text("".join(lines[:100] + lines[101:]))
    done = cluster.run("verify", results, check=False)
    assert done.returncode != 0 and "--filtered" in done.stderr
    cluster.run("verify", results, "--filtered")


def test_regions_lists_and_many_traits(cluster, finished, tmp_path):
    rows = read_results(cluster.results(finished))
    ids = [row["ID"] for row in rows[::97]]
    (tmp_path / "ids").write_text("\n".join(ids))
    (tmp_path / "traits").write_text("# two scans\ndisease\nheight\n")
    chosen = ["--region", "chr2,3:1-90000000", "--extract", tmp_path / "ids"]
    done = cluster.run("scan", "submit", "--traits", tmp_path / "traits", *chosen)
    wanted = [
        row["ID"]
        for row in rows[::97]
        if row["CHROM"] == "2" or (row["CHROM"] == "3" and int(row["POS"]) <= 90_000_000)
    ]
    for scan_id, trait in map(str.split, done.stdout.splitlines()):
        cluster.wait(scan_id)
        results = cluster.results(scan_id)
        assert wanted and [row["ID"] for row in read_results(results)] == wanted
        compare(Data(cluster.data), Scan(trait), results, partial=True, jobs=2).require()
