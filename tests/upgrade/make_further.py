"""Has a release write the consortia for what 0.5.0 added.

    python tests/upgrade/make_further.py target/release/cofit 0.5.0

One has gene tests, a score, an approval, withdrawals and a standby gateway. The other has bundles,
a retired scan with its archives, and a backup from before the retirement. Run this once for each
release, after `make_consortia.py`, and never remake a committed archive.
"""

import argparse
import json
import os
import random
import shutil
import sys
import tarfile
import tempfile
from contextlib import contextmanager
from pathlib import Path

sys.path[0] = str(Path(__file__).resolve().parents[1])

from e2e.cluster import NO_ADMISSION, Cluster, synth, until
from e2e.settings import amend
from faults.test_retirement import count_bodies
from faults.test_standby_gateway import Standby

from upgrade.cohorts import write_bed, write_table
from upgrade.fixture import BUILDS, save, set_input_times
from upgrade.further import APPROVED, GENE_STUDY, LINEAR, SCORE_FIT, write_analyses

# A scan of 128 batches or more is published in bundles.
LONG_LIST = 512 * 130
STUDY = "name,pheno\napob,apob\ndisease,disease\n"


@contextmanager
def recorded(program: Path, archive: Path, ports: str, write_data, rules=None):
    """Gives a running cluster and its fixture's folder, and then stores both in `archive`."""
    with tempfile.TemporaryDirectory(dir="/tmp") as scratch:
        root, fixture = Path(scratch, "original"), Path(scratch, archive.name)
        (fixture / "expected").mkdir(parents=True)
        write_data(root / "data")
        os.environ["COFIT_PORTS"] = ports
        with Cluster(root / "data", root / "state", rules, program) as cluster:
            cluster.down()
            set_input_times(root)
            cluster.up()
            scans = {}
            yield cluster, fixture, scans
        save(root, fixture)
        (fixture / "scans.json").write_text(json.dumps(scans, indent=2) + "\n")
        with tarfile.open(archive, "x:xz") as members:
            members.add(fixture, ".")


def make_analyses(program: Path, archive: Path) -> None:
    def write_data(data):
        synth(data, program, "--genes", "--biomarker", sites=3, people=4500, variants=500)

    with recorded(program, archive, "5400-5449", write_data) as (cluster, fixture, scans):
        table = (cluster.data / "sites/site01/phenotypes.tsv").read_text().splitlines()
        column = table[0].split("\t").index("IID")
        withdrawn = cluster.data / "sites/site01/withdrawn.txt"
        withdrawn.write_text("".join(line.split("\t")[column] + "\n" for line in table[1:4]))
        cluster.wait(linear := cluster.submit(*LINEAR, "--name", "linear"))
        public, weights = (cluster.data / "scores" / it for it in ("biomarker.txt", "PGS1.weights"))
        cluster.run("score", "prepare", public, "--scan", linear, "--out", weights)
        cluster.up()
        cluster.run("fit", *SCORE_FIT, "--name", "score", "--out", fixture / "first-fit.tsv")
        (fixture / "study.csv").write_text(STUDY)
        cluster.run("study", "submit", fixture / "study.csv", *GENE_STUDY)
        cluster.run("study", "wait", "paper")
        standby = Standby(cluster, "site01")
        with standby.running():
            cluster.kill(standby.primary)
            approved = cluster.submit(*APPROVED, "--name", "approved")
            assert cluster.outcome(approved)["state"] == "held"
            cluster.approve(approved)
            cluster.wait(approved)
            cluster.start(standby.primary)
            standby.wait_until_served_by("primary")
            write_analyses(cluster, fixture / "expected")
        (standby.folder / "log").unlink()
        # From here on, only the gateways' memory and the ledger know who has withdrawn.
        withdrawn.write_text("")
        scans.update(linear=linear, approved=approved)


def write_long_list(data: Path) -> None:
    """Few of the variants vary, which keeps the fixture small."""
    rng = random.Random(3)
    variants = [("1", 1000 + index, f"v{index}", "A", "G") for index in range(LONG_LIST)]
    for site in ("site01", "site02", "site03"):
        (folder := data / "sites" / site).mkdir(parents=True)
        people = [
            {"IID": f"{site}-{number}", "sex": 1, "height": round(rng.gauss(170, 9), 1)}
            for number in range(40)
        ]
        write_table(folder / "phenotypes.tsv", [people[0], *(it.values() for it in people)])
        calls = {it: [rng.choice((0, 0, 1, 2)) for _ in people] for it in variants[::200]}
        write_bed(folder, people, calls)
    write_table(data / "variants.tsv", [("CHROM", "POS", "ID", "REF", "ALT"), *variants])


def make_bundles(program: Path, archive: Path) -> None:
    with (
        recorded(program, archive, "5450-5499", write_long_list, NO_ADMISSION) as made,
        tempfile.TemporaryDirectory(dir="/tmp") as first,
        tempfile.TemporaryDirectory(dir="/dev/shm") as second,
    ):
        cluster, fixture, scans = made
        for name, options in ("kept", ()), ("retired", ("--info",)):
            cluster.wait(scan := cluster.submit("--pheno", "height", *options))
            cluster.results(scan, fixture / f"expected/{name}.tsv")
            scans[name] = cluster.scan = scan
        cluster.run("ledger", "backup", "--ledger", cluster.state / "ledger", fixture / "backup")
        profile = cluster.state / "approver.toml"
        settings = profile.read_text()
        amend(profile, archives=[first, second])
        cluster.as_approver("ledger", "retire", scans["retired"])
        until(lambda: (count_bodies(cluster) or [1])[-1] == 0, "the rows to be deleted")
        profile.write_text(settings)
        for number, folder in enumerate((first, second)):
            shutil.copytree(folder, fixture / f"archive{number}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("program", type=Path, help="the release's cofit binary")
    parser.add_argument("release", help="the release's name, such as 0.5.0")
    arguments = parser.parse_args()
    program, out = arguments.program.resolve(), BUILDS / arguments.release / "further"
    out.mkdir(parents=True)
    make_analyses(program, out / "analyses.tar.xz")
    make_bundles(program, out / "bundles.tar.xz")
