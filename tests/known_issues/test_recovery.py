"""Scans go on with what is left, and again once a site is back, with no command."""

import subprocess
from contextlib import suppress

from e2e.cluster import cofit, until
from faults.shards import WatchedSite
from faults.test_retirement import give_archives  # noqa: F401

from .marker import known_issue, require
from .support import HEIGHT, PATIENCE_S, WORKER, completes_soon, finish, state


@known_issue("an admission waits for sites that have all their shards")
def test_a_new_scan_gets_the_rows_of_the_shards_that_are_left(start):
    cluster = start(rules={}, sites=5, variants=2048, workers=2)
    WatchedSite(cluster, "site01", [[0, 2], [1, 2]])
    finish(cluster, *HEIGHT)
    for file in (cluster.data / "sites/site01").glob("genotypes.*"):
        file.unlink()
    for name in (WORKER, "site01-worker-2"):
        cluster.kill(name)
    cluster.start("site01-worker-2")
    status = cluster.outcome(cluster.submit(*HEIGHT, "--site-timeout", "8s"))
    require(status["published"] > 0, "the other worker's variants get no row")


@known_issue("only scans with --on-site-loss refuse are resumed when a site returns")
def test_a_reduced_study_goes_on_when_its_site_returns(start, tmp_path):
    cluster = start(sites=6, variants=600)
    (plan := tmp_path / "plan.csv").write_text("name,pheno\nreduced,height\n")
    cluster.kill(WORKER)
    options = ("--on-site-loss", "reduce", "--site-timeout", "3s")
    cluster.run("study", "submit", plan, "--name", "paper", *options)
    until(lambda: state(cluster, "reduced") == "incomplete", "the timeout")
    cluster.start(WORKER)
    finish(cluster, *HEIGHT)
    require(completes_soon(cluster, "reduced"), "the scan waits for `study resume`")


@known_issue("a retirement must append to the ledger first, and a coordinator keeps no reserve")
def test_a_full_coordinator_retires_a_scan(start_rig, give_archives):  # noqa: F811
    rig = start_rig(2000, small_disks=["ledger"])
    give_archives(cluster := rig.cluster)
    words = [
        "ledger",
        "retire",
        finish(cluster, *HEIGHT),
        "--profile",
        cluster.state / "approver.toml",
    ]
    # A restart empties the write-ahead log, whose old pages would have room.
    cluster.down()
    is_retired = False
    with rig.full("ledger"), suppress(subprocess.TimeoutExpired):
        for name in rig.nodes:
            cluster.start(name)
        is_retired = cofit(*words, check=False, timeout=PATIENCE_S).returncode == 0
    require(is_retired, "the command that frees the disk needs room on it")
