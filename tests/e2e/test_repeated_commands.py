"""Repeating a submission adds what is missing, and runs nothing twice."""

import json
import sqlite3
import subprocess
from contextlib import ExitStack, closing

import pytest
from disclosure.test_studies import outcome, submit
from known_issues.support import HEIGHT

from .cluster import COFIT, HANG_TIMEOUT_S, NO_ADMISSION, Cluster, paused, synth, until


@pytest.fixture
def cluster(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=1500, variants=200)
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        yield cluster


def test_a_study_can_be_submitted_again_after_a_freeze_of_unchanged_files(cluster):
    plan = "name pheno\nfirst height\n"
    scans = submit(cluster, plan)["scans"]
    assert outcome(cluster) == {"first": "complete"}
    cluster.run("freeze", "--variants", cluster.state / "variants.tsv")
    assert submit(cluster, plan)["scans"] == scans


def test_a_scan_whose_id_could_not_be_printed_is_not_submitted_twice(cluster):
    words = ("scan", "submit", *HEIGHT, "--no-site-intercepts")
    command = [COFIT, *words, "--profile", cluster.profile]
    with open("/dev/full", "w") as full:
        for _ in range(2):
            assert subprocess.run(command, stdout=full, timeout=HANG_TIMEOUT_S).returncode != 0
    cluster.run("freeze", "--variants", cluster.state / "variants.tsv")
    done = cluster.run(*words, "--profile", cluster.profile, check=False)
    assert done.returncode != 0 and "on an earlier freeze" in done.stderr
    scans = json.loads(cluster.run("scan", "list", "--json").stdout)["scans"]
    assert len(scans) == 1


def test_a_study_that_was_interrupted_before_a_freeze_exports_what_ran(cluster, tmp_path):
    plan = tmp_path / "plan.csv"
    # Rows that expire at different times are sent in turn.
    plan.write_text("name,pheno,expires_in\nfirst,height,30d\nsecond,disease,9d\n")
    words = ("study", "submit", plan, "--name", "paper", "--profile", cluster.profile)
    words += ("--no-site-intercepts",)

    def has_first_row():
        location = f"file:{cluster.state}/ledger/ledger.sqlite?mode=ro"
        with closing(sqlite3.connect(location, uri=True, timeout=HANG_TIMEOUT_S)) as ledger:
            return "paper" in str(ledger.execute("SELECT * FROM entries").fetchall())

    with ExitStack() as pauses:
        for gateway in cluster.nodes(role="gateway"):
            pauses.enter_context(paused(gateway["pid"]))
        with subprocess.Popen([COFIT, *words]) as interrupted:
            try:
                until(has_first_row, "the first row to be recorded")
            finally:
                interrupted.kill()
    until(lambda: cluster.wait("first", check=False).returncode == 0, "the first row to run")
    cluster.run("freeze", "--variants", cluster.state / "variants.tsv")
    export = ("study", "export", "paper", "--out", tmp_path / "results")
    for command in words, ("study", "wait", "paper"), export:
        done = cluster.run(*command, check=False)
        assert done.returncode != 0 and "only 1 of the 2 scans" in done.stderr
    assert (tmp_path / "results/first.tsv").exists()
