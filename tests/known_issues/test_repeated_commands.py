"""Repeating a submission adds what is missing, and runs nothing twice."""

import json
import sqlite3
import subprocess
from contextlib import ExitStack, closing

from disclosure.test_studies import outcome, submit
from e2e.cluster import COFIT, HANG_TIMEOUT_S, Failed, paused

from .marker import inconclusive, known_issue, require
from .support import HEIGHT, soon


@known_issue("a study's rows are known by their freeze, and each freeze has a new digest")
def test_a_study_can_be_submitted_again_after_a_freeze_of_unchanged_files(start):
    cluster, plan = start(), "name pheno\nfirst height\n"
    scans = submit(cluster, plan)["scans"]
    assert outcome(cluster) == {"first": "complete"}
    cluster.run("freeze", "--variants", cluster.state / "variants.tsv")
    try:
        assert submit(cluster, plan)["scans"] == scans
    except Failed as refusal:
        require("new name" not in refusal.stderr, refusal.stderr)
        raise


@known_issue("a submission counts as finished before its id is printed")
def test_a_scan_whose_id_could_not_be_printed_is_not_submitted_twice(start):
    cluster, words = start(), ("scan", "submit", *HEIGHT)
    with open("/dev/full", "w") as full:
        command = [COFIT, *words, "--profile", cluster.profile]
        assert subprocess.run(command, stdout=full, timeout=HANG_TIMEOUT_S).returncode != 0
    cluster.run(*words, "--profile", cluster.profile)
    scans = json.loads(cluster.run("scan", "list", "--json").stdout)["scans"]
    require(len(scans) == 1, f"there are {len(scans)} scans")


@known_issue("a study that lacks rows is refused to every command, and a freeze bars the rest")
def test_a_study_that_was_interrupted_before_a_freeze_exports_what_ran(start, tmp_path):
    cluster, plan = start(), tmp_path / "plan.csv"
    # Rows that expire at different times are sent in turn.
    plan.write_text("name,pheno,expires_in\nfirst,height,30d\nsecond,disease,9d\n")
    words = ("study", "submit", plan, "--name", "paper", "--profile", cluster.profile)

    def has_first_row():
        location = f"file:{cluster.state}/ledger/ledger.sqlite?mode=ro"
        with closing(sqlite3.connect(location, uri=True, timeout=HANG_TIMEOUT_S)) as ledger:
            return "paper" in str(ledger.execute("SELECT * FROM entries").fetchall())

    with ExitStack() as pauses:
        for gateway in cluster.nodes(role="gateway"):
            pauses.enter_context(paused(gateway["pid"]))
        with subprocess.Popen([COFIT, *words]) as interrupted:
            is_begun = soon(has_first_row)
            interrupted.kill()
    if not (is_begun and soon(lambda: cluster.wait("first", check=False).returncode == 0)):
        inconclusive("the first row did not arrive while the sites were paused")
    cluster.run("freeze", "--variants", cluster.state / "variants.tsv")
    cluster.run(*words, check=False)
    cluster.run("study", "wait", "paper", check=False)
    done = cluster.run("study", "export", "paper", "--out", tmp_path / "results", check=False)
    require((tmp_path / "results/first.tsv").exists(), done.stderr)
