#!/usr/bin/env python3
"""Times a week's start at the largest site, from submitting until every scan has rows.

    COFIT_BIN=target/release/cofit bench/week_start.py DIR

The largest of Borealis's sites has 212,000 people, a gateway of four cores and one worker, which runs for a
third of the time. Its work hardly depends on the other sites, so only four of them take part. Round trips
take 80 ms. The list is so short that the first job is the only one.
"""

import argparse
import os
import re
import shutil
import sys
import tempfile
import time
from datetime import datetime
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

from e2e.cluster import audit_files, synth
from faults.rig import Rig
from marginal import submit
from meter import cpu_seconds, status_bytes
from workloads import week, with_own_components

# Smaller ones would leave the largest site nearly all the information, and the scans would be held.
SITES = ("site01", "site04", "site05", "site06", "site07")
GATEWAY_CORES = 4
VARIANTS = 128
# Each event is the last line of the largest gateway's audit log that matches.
EVENTS = {
    "admission begins": r"checking \d+ scans against the history",
    "admission ends": r"checks of ",
    "plans end": r"verdict on ",
}


def make_data(data: Path, people: int) -> None:
    synth(data, preset="borealis", people=people, variants=VARIANTS)
    for site in (data / "sites").iterdir():
        if site.name not in SITES:
            shutil.rmtree(site)


def confine(pid: int, cores: list[int]) -> None:
    for thread in os.listdir(f"/proc/{pid}/task"):
        os.sched_setaffinity(int(thread), cores)


def last_times(state: Path) -> dict[str, float]:
    """Returns the Unix time of each of the `EVENTS`."""
    lines = [line for path in audit_files(state) for line in path.read_text().splitlines()]
    last = {name: [it for it in lines if re.search(text, it)][-1] for name, text in EVENTS.items()}
    return {name: datetime.fromisoformat(it.split()[0]).timestamp() for name, it in last.items()}


def measure(rig: Rig, share: float) -> None:
    scans = [with_own_components(scan, "borealis") for scan in week()]
    (gateway,), (worker,) = (rig.named(role, "site01") for role in ("gateway", "worker"))
    pids = {name: rig.cluster.node(name=name)["pid"] for name in (gateway, worker)}
    print("processes:", *pids.values(), flush=True)
    confine(pids[gateway], sorted(os.sched_getaffinity(0))[-GATEWAY_CORES:])
    rig.network.round_trip_s = rig.network.analyst_round_trip_s = 0.08
    before = {name: cpu_seconds(pid) for name, pid in pids.items()}
    with rig.throttled(worker, share=share, period_s=0.15):
        start = time.time()
        for scan in submit(rig.cluster, scans):
            rig.cluster.wait(scan)
        times = {**last_times(rig.disk(gateway)), "scans end": time.time()}
    print(", ".join(f"{name} at {at - start:.1f} s" for name, at in times.items()))
    for name, pid in pids.items():
        used, peak = cpu_seconds(pid) - before[name], status_bytes(pid, "VmHWM") / 1e6
        print(f"{name}: {used:.1f} CPU seconds, {peak:.0f} MB")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("folder", type=Path, help="keeps the data between runs")
    parser.add_argument("--people", type=int, default=620_000, help="at all fourteen sites")
    parser.add_argument("--share", type=float, default=1 / 3, help="of the time, for the worker")
    parser.add_argument("--state", type=Path, help="keeps the logs")
    args = parser.parse_args()
    data = args.folder / "data"
    if not data.exists():
        make_data(data, args.people)
    settings = {"workers": 1, "policy": "standard", "register": "age,sex,PC1-PC10"}
    with tempfile.TemporaryDirectory() as scratch:
        with Rig(data, args.state or scratch, old_disks=False, **settings) as rig:
            measure(rig, args.share)


if __name__ == "__main__":
    main()
