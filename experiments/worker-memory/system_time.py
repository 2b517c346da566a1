"""Runs the hard week, and prints what the largest site's only worker spends in the system.

    cofit synth --out DATA --preset diverse --hard-traits --sites 3 --people 290000 --variants 3072
    python experiments/worker-memory/system_time.py DATA CORE MEMORY_MB PROGRAM...

That worker has one thread on CORE, and sets the pace. With PERF=FILE it is profiled too.
"""

import os
import re
import subprocess
import sys
import tempfile
import time
from dataclasses import replace
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path[1:1] = [str(ROOT / "tests"), str(ROOT / "bench")]

from e2e.cluster import Cluster
from e2e.settings import amend
from marginal import submit
from workloads import week, with_own_components, without_constant_sex

WORKER = "site01-worker-1"
LACKED = ("rare02", "rare03")


def usage(pid: int) -> str:
    stat, io, status = (Path(f"/proc/{pid}/{it}").read_text() for it in ("stat", "io", "status"))
    user, system = (int(it) / 100 for it in stat.rpartition(")")[2].split()[11:13])
    read, peak = (
        int(re.search(rf"{name}:\s*(\d+)", io + status)[1]) for name in ("rchar", "VmHWM")
    )
    return (
        f"user {user} s, system {system} s, read {read // 10**6} MB, peak {peak * 1024 // 10**6} MB"
    )


def run(data: Path, core: int, memory_mb: int, program: Path) -> str:
    scans = [with_own_components(without_constant_sex(scan), "diverse") for scan in week()]
    # Some of the three sites lack these traits, which can therefore share no covariate.
    scans = [
        replace(it, covar=[], site_covar=[*it.covar, *it.site_covar]) if it.pheno in LACKED else it
        for it in scans
    ]
    with tempfile.TemporaryDirectory() as folder:
        with Cluster(
            data, Path(folder, "state"), {}, program, None, workers=1, threads=3
        ) as cluster:
            amend(cluster.config(WORKER), threads=1, memory_mb=memory_mb)
            cluster.kill(WORKER)
            cluster.start(WORKER)
            pid, start = cluster.node(name=WORKER)["pid"], time.monotonic()
            subprocess.run(["taskset", "-apc", str(core), str(pid)], capture_output=True)
            if profile := os.environ.get("PERF"):
                subprocess.Popen(f"perf record -q -e cpu-clock -g -p {pid} -o {profile}".split())
            complete = 0
            for scan_id in submit(cluster, scans):
                complete += cluster.outcome(scan_id)["state"] == "complete"
            gateway = cluster.node(name="site01-gateway")["pid"]
            seconds = time.monotonic() - start
            return f"{complete} scans in {seconds:.0f} s; worker {usage(pid)}; gateway {usage(gateway)}"


if __name__ == "__main__":
    for program in sys.argv[4:]:
        print(program, run(Path(sys.argv[1]), *map(int, sys.argv[2:4]), Path(program)), flush=True)
