"""Repeating a submission adds what is missing, and runs nothing twice."""

import json
import subprocess

from disclosure.test_studies import outcome, submit
from e2e.cluster import COFIT, HANG_TIMEOUT_S, Failed

from .marker import known_issue, require
from .support import HEIGHT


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
