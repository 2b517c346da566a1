"""A plan of a build since 0.2.0 gives no more rows. `make_unfinished.py` wrote the fixtures."""

import json

import pytest
from e2e.cohorts import declare_true_values
from e2e.test_separation import with_weight
from oracle import read_results

from .fixture import BUILDS, fixed_port_of, restore


@pytest.mark.parametrize("build", ["a648cea", "0.4.0-unfinished", "0.5.0-unfinished"])
def test_unfinished_scans_end_and_finished_ones_stay(tmp_path, build):
    fixture = BUILDS / build
    scans = json.loads((fixture / "scans.json").read_text())
    with fixed_port_of(fixture), restore(fixture, tmp_path) as cluster:
        for name in ("running", "linear", "cancelled"):
            if name == "cancelled":
                cluster.run("scan", "resume", scans[name])
            status = cluster.outcome(scans[name])
            assert (status["state"], status["published"]) == ("incomplete", 0), name
            assert "an earlier release of cofit began" in status["reason"], name
            assert "submit it again" in status["reason"], name

        export = cluster.results(scans["complete"])
        cluster.run("verify", export)
        assert export.read_text() == (fixture / "complete.tsv").read_text()
        assert cluster.scan_status(scans["complete"])["state"] == "complete"
        definition = 2 if build.startswith("0.5.0") else 1
        assert cluster.scan_status(scans["complete"])["definition"] == definition
        sidecar = json.loads(export.with_name(export.name + ".provenance.json").read_text())
        assert dict(sidecar["fields"])["definition"] == str(definition)

        if build == "a648cea":
            assert cluster.scan_status(scans["running"])["people"] < scans["people"]
        declare_true_values(cluster.data, ["code"])
        cluster.confirm_columns(scans["logistic"])
        status = cluster.outcome(cluster.submit(*scans["logistic"]))
        assert len(read_results(cluster.results(status["id"]))) == 2
        assert status["state"] == "complete" and with_weight(status) == scans["people"]


def test_a_reduced_scan_ends_and_blames_no_site(tmp_path):
    """That build misread a site's phenotypes, so its plan pins other columns than today's."""
    build = BUILDS / "a648cea-two-groups"
    scan = json.loads((build / "scans.json").read_text())["reduced"]
    with fixed_port_of(build), restore(build, tmp_path) as cluster:
        cluster.run("scan", "resume", scan)
        status = cluster.outcome(scan)
    assert status["state"] == "incomplete"
    assert status["reason"].startswith("an earlier release of cofit began")
