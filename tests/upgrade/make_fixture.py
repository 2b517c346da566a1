"""Has a release of cofit write a small consortium, which every later release must read.

    python tests/upgrade/make_fixture.py target/release/cofit 0.2.0

Run this once for each release, and commit `releases/RELEASE`. Never edit or remake a committed
fixture: it stands for the disks of those who run that release. Its keys are only for tests.
"""

import argparse
import gzip
import json
import os
import shutil
import sys
import tempfile
from pathlib import Path

sys.path[0] = str(Path(__file__).resolve().parents[1])

from e2e.cluster import SMALL_GROUPS, Cluster

from upgrade.cohorts import write_data
from upgrade.fixture import FIXTURE_PORTS, RELEASES, restore, save, set_input_times

FORBIDDEN_SCAN = "--pheno disease --covar age_corrected,sex --site-intercepts"
NEW_SCAN = "--pheno albumin --covar age --site-intercepts --chr 2"
STATUS_FIELDS = ("state", "variants", "published", "refused")


def save_export(cluster, scan_id, path):
    path.write_bytes(gzip.compress(cluster.results(scan_id).read_bytes(), mtime=0))


def run_scans(cluster, expected):
    """Runs a scan of each kind, saves the exports in `expected`, and describes the scans."""
    scans = {}

    def run(name, state, arguments):
        scan_id = cluster.submit(*arguments.split())
        if state == "cancelled":
            cluster.run("scan", "cancel", scan_id)
        cluster.wait(scan_id, check=False)
        status = cluster.scan_status(scan_id)
        print(name, status, file=sys.stderr)
        assert state == status["state"], status
        scans[name] = {"id": scan_id, "status": {field: status[field] for field in STATUS_FIELDS}}
        if status["published"] or status["refused"]:
            save_export(cluster, scan_id, expected / f"{name}.tsv.gz")

    first_group, second_group = cluster.status()["groups"]
    model = "--covar age --site-intercepts"
    run("logistic", "complete", "--pheno disease --covar age,sex --site-intercepts --info")
    standalone = expected.parent / "standalone"
    standalone.mkdir()
    for kind in ("tsv", "ssf", "parquet"):
        out = standalone / f"logistic.{kind}"
        cluster.run("scan", "results", scans["logistic"]["id"], "--format", kind, "--out", out)
        if kind != "tsv":
            shutil.copy(out, expected)
    males = "--x-males 0/1 --males sex=1 --build b38"
    run("categorical", "complete", f"--pheno level --covar age --cat-covar diet {males}")
    region = "--region 1:5000000-5060000 --condition v1_15"
    run("conditional", "complete", f"--pheno height {model} {region}")
    run("stratum", "complete", f"--pheno weight {model} --stratum sex=2 --chr 2,X")
    run("one_group", "complete", f"--pheno pulse {model} --chr 2 --sites {','.join(first_group)}")
    run("held", "held", "--pheno level --covar age_corrected --chr 1")

    cluster.kill(f"{second_group[-1]}-gateway")
    model += " --chr 2"
    run("reduced", "incomplete", f"--pheno glucose {model} --site-timeout 2s --on-site-loss reduce")
    run("binary", "incomplete", f"--pheno disease {model} --site-timeout 2s --on-site-loss reduce")
    run("incomplete", "incomplete", f"--pheno urate {model} --site-timeout 2s")
    run("cancelled", "cancelled", f"--pheno iron {model}")
    # This scan leaves age out, so that only the stored history can forbid FORBIDDEN_SCAN.
    in_flight = cluster.submit(*"--pheno calcium --covar sex --site-intercepts --chr 2".split())
    return {
        "stopped": scans,
        "in_flight": in_flight,
        "forbidden": FORBIDDEN_SCAN.split(),
        "new": NEW_SCAN.split(),
    }


def make_fixture(program, fixture, scratch):
    root, expected = scratch / "original", fixture / "expected"
    expected.mkdir(parents=True)
    write_data(root / "data")
    with Cluster(root / "data", root / "state", SMALL_GROUPS, program=program) as cluster:
        # `local up` writes the variant list itself, so the stores can record its fixed
        # modification time only in a second import.
        cluster.down()
        set_input_times(root)
        cluster.up()
        scans = run_scans(cluster, expected)
    save(root, fixture)
    (fixture / "scans.json").write_text(json.dumps(scans, indent=2) + "\n")

    # The release also finishes the remaining work on a copy, for later releases to compare with.
    with restore(fixture, scratch / "copy", program) as cluster:

        def finish(name, scan_id):
            cluster.wait(scan_id)
            save_export(cluster, scan_id, expected / f"{name}-finished.tsv.gz")

        finish("in_flight", scans["in_flight"])
        for name in ("reduced", "incomplete"):
            cluster.run("scan", "resume", scans["stopped"][name]["id"])
            finish(name, scans["stopped"][name]["id"])
        finish("new", cluster.submit(*scans["new"]))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("program", type=Path, help="the release's cofit binary")
    parser.add_argument("release", help="the release's name, such as 0.2.0")
    arguments = parser.parse_args()
    os.environ["COFIT_PORTS"] = FIXTURE_PORTS
    with tempfile.TemporaryDirectory(dir="/tmp") as scratch:
        fixture = RELEASES / arguments.release
        make_fixture(arguments.program.resolve(), fixture, Path(scratch).resolve())
