"""The Slurm scripts under a real Slurm, and the units under systemd's own checker."""

import re
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest
from e2e.cluster import COFIT, NO_ADMISSION, Cluster, cofit, paused, synth, until
from e2e.ports import free_port
from e2e.settings import amend
from oracle import Data, Scan, compare

from .slurm import Slurm
from .support import ROOT, doctor

UNITS = sorted((ROOT / "deploy/systemd").glob("*.service"))


@pytest.fixture
def slurm():
    # A socket's path must be short, and pytest's folders are not.
    with (
        tempfile.TemporaryDirectory(prefix="slurm", dir="/tmp") as folder,
        Slurm(Path(folder)) as slurm,
    ):
        slurm.env["COFIT"] = str(COFIT)
        yield slurm


def test_a_scan_outlives_its_slurm_jobs(tmp_path, slurm):
    synth(tmp_path / "data", sites=3, people=900, variants=30000)
    with Cluster(tmp_path / "data", tmp_path / "state", NO_ADMISSION, workers=1) as cluster:
        cluster.kill("site01-worker-1")
        script, settings = ROOT / "deploy/slurm/keep-workers", cluster.config("site01-worker-1")
        keep = lambda count: slurm.run(script, count, settings, "--cpus-per-task=2")
        site = lambda: doctor(cluster.config("site01-gateway"))["site"]
        first, second = keep(2)
        slurm.wait_for(lambda: "worker threads: 4" in site(), "both jobs to join")
        assert keep(2) == []

        # Another site's worker is paused, so that each fault falls in the middle of the scan.
        paused_worker = "site02-worker-1"
        cluster.signal(paused_worker, signal.SIGSTOP)
        scan_id = cluster.submit("--pheno", "disease", "--covar", "age,sex")
        cluster.hold_midway(scan_id, paused_worker)
        slurm.run("scancel", first)
        slurm.wait_for(lambda: "worker threads: 2" in site(), "the first job to leave")

        # The last job is frozen while requests pile up on it, and is cancelled holding them.
        slurm.run("scancel", "--batch", "--signal=STOP", second)
        cluster.signal(paused_worker, signal.SIGCONT)
        until(lambda: cluster.scan_status(scan_id)["waiting_for"] == "site01", "the scan to stall")
        slurm.run("scancel", second)
        slurm.wait_for(lambda: "lacks workers" in site(), "the second job to leave")
        assert cluster.scan_status(scan_id)["state"] == "running"

        (third,) = keep(1)
        cluster.wait(scan_id)
        assert "joined the gateway" in slurm.log(third)
        results = cluster.results(scan_id)
        compare(Data(cluster.data), Scan("disease", ["age", "sex"]), results, sample=500).require()


def test_idle_jobs_end_and_return_when_there_is_work(tmp_path, slurm):
    synth(tmp_path / "data", sites=3, people=900, variants=2000)
    with Cluster(tmp_path / "data", tmp_path / "state", NO_ADMISSION, workers=1) as cluster:
        gateway, address = "site01-gateway", f"127.0.0.1:{free_port()}"
        cluster.kill(gateway)
        amend(cluster.config(gateway), metrics=address)
        cluster.start(gateway)
        until(
            lambda: "ready" in doctor(cluster.config(gateway)).get("site", ""), "the small worker"
        )
        script, settings = ROOT / "deploy/slurm/keep-workers", cluster.config("site01-worker-1")
        keep = lambda: slurm.run(
            script, "--on-demand", address, "--idle", "3s", 1, settings, "--cpus-per-task=2"
        )
        is_at_rest = lambda: not slurm.run("squeue", "-h") and not keep()
        slurm.wait_for(is_at_rest, "no job to be submitted")

        def keep_until_complete(scan_id):
            jobs = []
            is_complete = lambda: cluster.scan_status(scan_id)["state"] == "complete"
            slurm.wait_for(lambda: jobs.extend(keep()) or is_complete(), "the scan")
            return jobs

        for trait in ("disease", "height"):
            # The worker beside the gateway is paused, so only a job can finish the scan.
            with paused(cluster.node(name="site01-worker-1")["pid"]):
                scan_id = cluster.submit("--pheno", trait)
                jobs = keep_until_complete(scan_id)
            slurm.wait_for(is_at_rest, "the allocation's end")
            assert "exiting after 3s without work" in slurm.log(jobs[-1])
            assert "ExitCode=0:0" in slurm.run("scontrol", "show", "job", jobs[-1])


def complaints(folder, name, text):
    (folder / name).write_text(text.replace("/usr/local/bin/cofit", str(COFIT)))
    command = ["systemd-analyze", "verify", "--man=no", "--recursive-errors=no", folder / name]
    done = subprocess.run(command, capture_output=True, text=True)
    return [line for line in done.stderr.splitlines() if name in line] or done.returncode


@pytest.mark.parametrize("unit", UNITS, ids=lambda unit: unit.stem)
def test_a_unit_is_valid_and_limited(tmp_path, unit):
    text = unit.read_text()
    assert not complaints(tmp_path, unit.name, text)
    for limit in ("CPUQuota=", "MemoryMax="):
        assert complaints(tmp_path, unit.name, text.replace(limit, limit + "much"))
    # cofit understands its command line, and gets as far as the settings.
    words = re.search(r"(?m)^ExecStart=\S+ (.*)", text)[1].split()
    assert f"cannot read {words[0]}.toml" in cofit(*words, cwd=tmp_path, check=False).stderr


@pytest.mark.parametrize("unit", UNITS, ids=lambda unit: unit.stem)
def test_no_unit_gives_the_shared_folder_to_its_own_user(unit):
    """systemd changes the owner of a StateDirectory, and of all below it, at each start."""
    settings = dict(re.findall(r"(?m)^(\w+)=(.*)", unit.read_text()))
    assert "StateDirectory" not in settings
    assert settings["ReadWritePaths"] == settings["WorkingDirectory"]
