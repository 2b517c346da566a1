"""A scan keeps its approval's notice across an upgrade. known_issues/make_earlier_scans.py wrote it."""

import json

from .fixture import BUILDS, fixed_port_of, restore

BUILD = BUILDS / "a648cea-two-groups"


def test_a_scan_that_was_approved_before_the_upgrade_says_so(tmp_path):
    with fixed_port_of(BUILD), restore(BUILD, tmp_path) as cluster:
        status = cluster.outcome(json.loads((BUILD / "scans.json").read_text())["approved"])
    assert status["state"] == "complete", status["reason"]
    assert any("was approved by" in notice for notice in status["notices"])
