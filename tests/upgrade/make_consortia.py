"""Has a release write a consortium under each policy, one on PostgreSQL and one that imputes.

    python tests/upgrade/make_consortia.py target/release/cofit 0.3.0

Run this once for each release, and commit `builds/RELEASE`. Never edit or remake a committed
archive: it stands for the disks of those who run that release. Its keys are only for tests.
"""

import argparse
import json
import os
import random
import sys
import tarfile
import tempfile
from pathlib import Path

sys.path[0] = str(Path(__file__).resolve().parents[1])

from e2e.cluster import SMALL_GROUPS, Cluster, audit_files, cofit, flags
from faults.plain_postgres import Server

from upgrade.cohorts import write_data, write_table
from upgrade.consortia import STUDY_OPTIONS
from upgrade.fixture import BUILDS, save, set_input_times

STATUS_FIELDS = ("state", "variants", "published", "refused", "people")
WITHDRAWN = ["a7", "a11"]
MODEL = "--covar age --site-intercepts"
STUDY = """name,pheno,stratum,model,time
weight-women,rint(weight),sex=2,,
pulse,pulse,,,
survival,disease,,cox,follow_up
"""


def run_scan(cluster, fixture, name, arguments):
    """Runs a scan until it stops, exports it in each format, and describes it."""
    scan_id = cluster.submit(*arguments.split(), "--request-key", name)
    status = cluster.outcome(scan_id)
    assert name != "approved" or cluster.options["policy"] == "none" or status["state"] == "held"
    if status["state"] == "held" and name != "differencing":
        cluster.approve(scan_id)
        status = cluster.outcome(scan_id)
    print(fixture.name, name, status["state"], status["reason"], file=sys.stderr)
    if status["published"]:
        for kind in ("tsv", "ssf", "parquet") if status["state"] == "complete" else ("tsv",):
            out = fixture / "expected" / f"{name}.{kind}"
            cluster.run("scan", "results", scan_id, "--format", kind, "--out", out)
    status = {field: status[field] for field in STATUS_FIELDS}
    return {"id": scan_id, "arguments": arguments.split(), "status": status}


def run_study(cluster, fixture):
    (fixture / "study.csv").write_text(STUDY)
    cluster.run("study", "submit", fixture / "study.csv", *STUDY_OPTIONS)
    if cluster.as_approver("study", "wait", "paper", check=False).returncode:
        cluster.as_approver("study", "approve", "paper", "--reason", "for a fixture", check=False)
        # A study's approval leaves out the scans that could expose under ten people.
        for scan in json.loads(cluster.run("study", "status", "paper", "--json").stdout)["scans"]:
            if cluster.outcome(scan["id"])["state"] == "held":
                cluster.approve(scan["id"])
        cluster.run("study", "wait", "paper")
    cluster.run("study", "export", "paper", "--out", fixture / "expected/study")


def write_cohorts(data):
    write_data(data)
    rng = random.Random(2)
    for path in sorted(data.glob("sites/*/phenotypes.tsv")):
        header, *rows = path.read_text().splitlines()
        write_table(path, [(header, "follow_up"), *((row, rng.randint(1, 900)) for row in rows)])


def scan_cohorts(cluster, fixture):
    withdrawn = cluster.data / "sites/a/withdrawn.txt"
    withdrawn.write_text("".join(f"{person}\n" for person in WITHDRAWN))
    requests = {
        "linear": f"--pheno height {MODEL}",
        "logistic": f"--pheno disease {MODEL} --info",
        # One person's two ages differ, so a policy with checks holds this scan.
        "differencing": "--pheno height --covar age_corrected --site-intercepts",
        "everyone": f"--pheno urate {MODEL} --chr 2",
        # This leaves out a few of the people of the scan before it, so it needs an approval.
        "approved": f"--pheno urate {MODEL} --chr 2 --keep-if follow_up>6",
    }
    scans = {name: run_scan(cluster, fixture, name, words) for name, words in requests.items()}
    run_study(cluster, fixture)
    # The strict policy has one privacy group, so none of its scans is reduced.
    if cluster.options["policy"] != "strict":
        cluster.kill("f-gateway")
        without_site = f"--pheno glucose {MODEL} --site-timeout 20s --on-site-loss reduce"
        scans["reduced"] = run_scan(cluster, fixture, "reduced", without_site)
    # From here on, only the site's memory and the ledger know who has withdrawn.
    withdrawn.write_text("")
    return scans


def scan_arrays(cluster, fixture):
    return {"linear": run_scan(cluster, fixture, "linear", f"--pheno height {MODEL}")}


def write_arrays(data, program):
    sizes = flags(sites=3, people=240, variants=200)
    cofit("synth", "--out", data, "--arrays", *sizes, program=program)


def make_consortium(program, archive, policy, ports, imputes=False, postgres=None):
    with tempfile.TemporaryDirectory(dir="/tmp") as scratch:
        root, fixture = Path(scratch, "original"), Path(scratch, archive.name)
        (fixture / "expected").mkdir(parents=True)
        write_arrays(root / "data", program) if imputes else write_cohorts(root / "data")
        os.environ["COFIT_PORTS"] = ports
        rules, ledger = {"policy": policy, **SMALL_GROUPS}, postgres and postgres.url()
        with Cluster(root / "data", root / "state", rules, program, ledger=ledger) as cluster:
            cluster.down()
            set_input_times(root)
            cluster.up()
            scans = (scan_arrays if imputes else scan_cohorts)(cluster, fixture)
            source = ledger or cluster.state / "ledger"
            cluster.run("ledger", "backup", "--ledger", source, fixture / "backup")
            gateway = cluster.nodes(role="gateway")[0]
        save(root, fixture)
        (fixture / "audit").mkdir()
        log = b"".join(file.read_bytes() for file in audit_files(gateway["state_dir"]))
        (fixture / f"audit/{log[:10].decode()}.log").write_bytes(log)
        (fixture / "scans.json").write_text(json.dumps(scans, indent=2) + "\n")
        if postgres:
            (fixture / "ledger.sql").write_text(postgres.run("pg_dump", ledger) + "\n")
        with tarfile.open(archive, "x:xz") as members:
            members.add(fixture, ".")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("program", type=Path, help="the release's cofit binary")
    parser.add_argument("release", help="the release's name, such as 0.3.0")
    arguments = parser.parse_args()
    program, out = arguments.program.resolve(), BUILDS / arguments.release
    out.mkdir()
    make_consortium(program, out / "standard.tar.xz", "standard", "5800-5899")
    make_consortium(program, out / "strict.tar.xz", "strict", "5500-5599")
    make_consortium(program, out / "arrays.tar.xz", "none", "5600-5699", imputes=True)
    with Server() as server:
        make_consortium(program, out / "postgres.tar.xz", "none", "5700-5799", postgres=server)
