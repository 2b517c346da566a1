"""A site's audit log has all that was sent, and is whole, after a power cut or a full disk."""

import resource
import shutil
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest
from e2e.cluster import COFIT, NO_ADMISSION, Cluster, audit_files, synth, until

from .test_export_files import mounted

GATEWAY, HEIGHT = "site01-gateway", ("--pheno", "height")


@pytest.fixture
def cluster(tmp_path):
    """A cluster in which one gateway is stopped."""
    data = synth(tmp_path / "data", sites=3, people=900, variants=100)
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        cluster.audit = Path(cluster.node(name=GATEWAY)["state_dir"]) / "audit"
        cluster.kill(GATEWAY)
        yield cluster


@pytest.fixture
def undo():
    with ExitStack() as stack:
        yield stack


def results_sent(state_dir):
    lines = [line for log in audit_files(state_dir) for line in log.read_bytes().split(b"\n")]
    return [line for line in lines if b"masked words" in line or b"its signature" in line]


def test_a_power_cut_loses_no_line_of_a_message_that_was_sent(cluster, tmp_path):
    image = tmp_path / "image"
    subprocess.run(["/sbin/mkfs.ext4", "-q", image, "64m"], check=True)
    state_dir = cluster.audit.parent
    cluster.kill(worker := "site01-worker-1")
    store = state_dir.rename(tmp_path / "earlier") / "store"
    with mounted(state_dir, "-o", "loop", image):
        shutil.copytree(store, state_dir / "store")
        cluster.start(worker)
        cluster.start(GATEWAY)
        cluster.wait(cluster.submit(*HEIGHT))
        cluster.kill(GATEWAY)
        # A copy of the device has only what was synced.
        copy, sent = shutil.copy(image, tmp_path / "copy"), results_sent(state_dir)
        cluster.kill(worker)
    with mounted(tmp_path / "after", "-o", "loop", copy) as after:
        assert sent and results_sent(after) == sent


@pytest.mark.parametrize("missing_bytes", [1, 10])
def test_the_log_is_whole_although_a_write_stopped_within_a_line(cluster, undo, missing_bytes):
    """A limit on the size of files stands in for a full disk, since it can cut at any byte."""

    def limit_files(size):
        resource.prlimit(gateway.pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

    log = cluster.audit.with_suffix(".open")
    # The gateway stays with its file while the folder cannot take it.
    cluster.audit.rmdir()
    undo.enter_context(mounted(cluster.audit, "-t", "tmpfs", "-o", "ro", "tmpfs"))
    # The next line opens the log again, and so is as long as the first.
    cut = log.stat().st_size + log.read_bytes().index(b"\n") + 1 - missing_bytes
    command = [COFIT, "gateway", "--config", cluster.config(GATEWAY)]
    # The gateway inherits that Python ignores the signal for a file that is too large.
    gateway = subprocess.Popen(
        ["prlimit", f"--fsize={cut}:unlimited", *command],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        restore_signals=False,
    )
    try:
        until(lambda: log.stat().st_size == cut, "the gateway to write up to the limit")
        limit_files(resource.RLIM_INFINITY)
        cluster.wait(cluster.submit(*HEIGHT))
    finally:
        gateway.kill()
        gateway.wait()
    cluster.run("audit", "check", cluster.audit)


def test_a_folder_on_another_disk_gets_whole_files(cluster):
    before = cluster.audit.with_suffix(".open").read_bytes()
    cluster.audit.rmdir()
    with mounted(cluster.audit, "-t", "tmpfs", "tmpfs"):
        cluster.start(GATEWAY)
        cluster.wait(cluster.submit(*HEIGHT))
        assert [file.read_bytes() for file in cluster.audit.iterdir()] == [before]
        cluster.run("audit", "check", cluster.audit)
