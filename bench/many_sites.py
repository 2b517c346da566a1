#!/usr/bin/env python3
"""Runs a study at many sites while one restarts every few seconds, and again while none does.

    bench/many_sites.py --sites 250 [--restart-every 3] [--groups 4] [--cofit OTHER_PROGRAM]

The scans have each site's own PCs, under the default policy. It prints the time, the memory, the
coordinator's CPU and each site's bytes for a row. Every node is a process on this machine, so set
MIMALLOC_ALLOW_THP=0 and MIMALLOC_PURGE_DELAY=0 if memory is short.
Exits 1 if the two studies differ in any row, or if a refitted row is wrong.
"""

import argparse
import json
import os
import random
import select
import signal
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from e2e.cluster import COFIT, Cluster, synth
from large_study import finish_study, own_pcs_scan, submit_study
from meter import Meter
from row_checks import refit
from scan import machine

# A third of a week's scans, in the same proportions.
TRAITS = [*(f"common0{n}" for n in range(1, 7)), "rare01", "rare02", "quant01", "height"]
MAX_RESTARTS = 30


def restart(nodes: list[dict]) -> None:
    """Kills nodes and starts them again, without the wait for their readiness that `cofit local` has."""
    commands = [Path(f"/proc/{it['pid']}/cmdline").read_bytes().split(b"\0")[:-1] for it in nodes]
    processes = [os.pidfd_open(node["pid"]) for node in nodes]
    for process in processes:
        signal.pidfd_send_signal(process, signal.SIGKILL)
    for node, process, words in zip(nodes, processes, commands, strict=True):
        select.select([process], [], [])
        os.close(process)
        with Path(node["state_dir"], "node.log").open("ab") as log:
            output = [(os.POSIX_SPAWN_DUP2, log.fileno(), stream) for stream in (1, 2)]
            node["pid"] = os.posix_spawn(words[0], words, os.environ, file_actions=output)


def keep_restarting(cluster: Cluster, interval_s: float, ended: threading.Event) -> int:
    """Kills and starts a random site's gateway and worker at each interval, and returns how often."""
    nodes, draw, count, start = cluster.nodes(), random.Random(0), 0, time.monotonic()
    sites = [node["site"] for node in nodes if node["role"] == "gateway"]
    while interval_s and not ended.wait(start + (count + 1) * interval_s - time.monotonic()):
        if count == MAX_RESTARTS:
            scans = json.loads(cluster.run("scan", "list", "--json").stdout)["scans"]
            print(f"the restarts end early, at {sum(it['published'] for it in scans)} rows")
            break
        site, count = draw.choice(sites), count + 1
        restart([node for node in nodes if node.get("site") == site])
    return count


def measure(cluster: Cluster, name: str, interval_s: float) -> list[Path]:
    """Prints a study's figures, and returns its exports."""
    ended = threading.Event()
    with Meter(cluster.nodes(role="coordinator")) as meter, ThreadPoolExecutor() as pool:
        restarts = pool.submit(keep_restarting, cluster, interval_s, ended)
        try:
            submit_study(cluster, name, TRAITS)
            ids = finish_study(cluster, name)
        finally:
            ended.set()
    scans, nodes = [cluster.scan_status(it) for it in ids], cluster.nodes()
    rows = sum(scan["published"] for scan in scans)
    uploaded = sum(sum(scan["bytes_up"].values()) / len(scan["bytes_up"]) for scan in scans)
    shares = (
        Path(f"/proc/{node['pid']}/smaps_rollup").read_text() for node in nodes if node["pid"]
    )
    resident = sum(1024 * int(share.split("Pss:")[1].split()[0]) for share in shares)
    print(
        f"{name}: {rows} rows in {meter.wall:.1f} s with {restarts.result()} restarts; "
        f"{uploaded / rows:.1f} bytes a row and site; coordinator "
        f"{1e6 * meter.cpu['coordinator'] / rows:.0f} us a row and "
        f"{meter.peak['coordinator'] / 1e6:.0f} MB; all nodes {resident / 1e9:.1f} GB",
        flush=True,
    )
    return [cluster.results(it) for it in ids]


def main() -> str | None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    add = parser.add_argument
    add("--cofit", type=Path, default=COFIT, help="the program to measure")
    add("--sites", type=int, default=250)
    add("--people", type=int, default=620_000, help="at all sites together")
    add("--variants", type=int, default=5000)
    add("--preset", default="borealis")
    add("--groups", type=int, help="the privacy groups, if not the default's")
    add("--restart-every", type=float, default=3, metavar="SECONDS", help="0 runs one study")
    add("--refitted", type=int, default=4, help="how many scans have some rows refitted")
    add("--rows", type=int, default=4, help="how many of each scan are refitted")
    options = parser.parse_args()
    program = options.cofit.resolve()
    print(*machine().values(), sep="; ", flush=True)
    with tempfile.TemporaryDirectory() as scratch:
        size = {it: getattr(options, it) for it in ("preset", "sites", "people", "variants")}
        data, start = synth(Path(scratch, "data"), program, **size), time.monotonic()
        state = Path(scratch, "state")
        with Cluster(data, state, None, program, None, groups=options.groups) as cluster:
            print(f"started and frozen in {time.monotonic() - start:.0f} s", flush=True)
            first = measure(cluster, "first", options.restart_every)
            second = measure(cluster, "quiet", 0) if options.restart_every else first
        pairs = zip(TRAITS, first, second, strict=True)
        problems = [f"{it} differs" for it, a, b in pairs if a.read_bytes() != b.read_bytes()]
        checked = [(data, own_pcs_scan(it), path) for it, path in zip(TRAITS, first, strict=True)]
        # A rare trait separates people at small sites, and its refit would take hours.
        checked = [it for it in checked if "rare" not in it[1].pheno][-options.refitted :]
        if second is not first:
            print(f"{len(problems)} scans differ between the studies", flush=True)
        report = refit({"first": checked}, options.rows)["first"]
    print(report)
    return "\n".join(problems + report.problems) or None


if __name__ == "__main__":
    sys.exit(main())
