"""Once the reserve of an ext4 disk is used up too, a process cannot get back the room it frees."""

import os
import subprocess
from contextlib import contextmanager

from e2e.cluster import COFIT, NO_ADMISSION, Cluster, cofit, processes_under, synth, until

from .test_export_files import mounted

NOBODY = 65534


@contextmanager
def disk_with_reserve(folder):
    """The reserve is another user's, so that the tests may stand for an ordinary one."""
    image = folder / "image"
    subprocess.run(["/sbin/mkfs.ext4", "-q", "-m", "10", image, "32m"], check=True)
    with mounted(folder / "disk", "-o", f"loop,resuid={NOBODY}", image) as disk:
        yield disk


def fill_with_reserve(disk):
    until(lambda: not processes_under(disk), "the ledger's helpers to end")
    with open(disk / "filler", "wb") as filler:
        subprocess.run(["setpriv", f"--reuid={NOBODY}", "cat", "/dev/zero"], stdout=filler)
    assert os.statvfs(disk).f_bavail == 0


def without_reserve(*words, check=True):
    """Runs `cofit` without root's right to use any reserve."""
    return cofit("--bounding-set=-sys_resource", COFIT, *words, program="setpriv", check=check)


def test_a_ledger_is_checked_and_backed_up(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=1500, variants=200)
    with disk_with_reserve(tmp_path) as disk:
        ledger = ("--ledger", disk / "ledger")
        with Cluster(data, tmp_path / "state", NO_ADMISSION, ledger=disk / "ledger") as cluster:
            cluster.scan("--pheno", "height")
        expected = cofit("ledger", "backup", tmp_path / "first", *ledger)
        fill_with_reserve(disk)
        copied = without_reserve("ledger", "backup", tmp_path / "second", *ledger)
        without_reserve("ledger", "check", *ledger)
    assert copied.stdout.split(" holds ")[1] == expected.stdout.split(" holds ")[1]


def test_a_coordinator_restarts_and_serves_results_and_writes_once_there_is_room(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=1500, variants=200)
    with (
        disk_with_reserve(tmp_path) as disk,
        Cluster(data, tmp_path / "state", NO_ADMISSION, ledger=disk / "ledger") as cluster,
    ):
        cluster.wait(scan := cluster.submit("--pheno", "height"))
        rows = cluster.results(scan).read_bytes()
        cluster.kill("coordinator-1")
        fill_with_reserve(disk)
        without_reserve("local", "start", "--state", cluster.state, "coordinator-1")
        assert cluster.results(scan).read_bytes() == rows
        (disk / "filler").unlink()
        cluster.scan("--pheno", "disease")
