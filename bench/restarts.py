#!/usr/bin/env python3
"""Times scans from submission to their last row, in calm and while one site after another restarts.

    bench/restarts.py --sites 100 --round-trip-ms 80 --every-s 3 [--cofit OTHER_PROGRAM]

Every node is a process on this machine, and a relay delays every link to the coordinator. A restart
kills a site's gateway and starts it again at once. The same scans run both times, so their rows must
agree, and some are refitted. Exits 1 if a row is wrong. Scans that do not finish are only printed.
"""

import argparse
import itertools
import json
import os
import re
import signal
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from e2e.cluster import COFIT, Cluster, synth
from e2e.cohorts import COVARIATES
from faults.network import Network
from marginal import submit
from row_checks import disagreements, refit
from scan import machine
from workloads import scan_of

SCANS = [scan_of(trait) for trait in ["disease", "common01", "rare_disease", "height"]]
PEOPLE_PER_SITE = 1000
REFITTED_ROWS = 20


class DelayedNetwork(Network):
    """Treats all callers as one site, because finding each one's process is slow with hundreds."""

    def _caller(self, port: int) -> str:
        return "any"


@contextmanager
def behind_relay(cluster: Cluster) -> Iterator[Network]:
    """Moves the coordinator to another address, and puts a relay in its place."""
    name, network = cluster.node(role="coordinator")["name"], DelayedNetwork(dict)
    settings = cluster.config(name).read_text()
    port = int(re.findall(r'^listen = "127.0.0.1:(\d+)"', settings, re.M)[0])
    cluster.kill(name)
    cluster.config(name).write_text(settings.replace(f'0.1:{port}"', f'0.2:{port}"'))
    network.relay(name, ("127.0.0.1", port), ("127.0.0.2", port))
    try:
        cluster.start(name)
        while cluster.run("scan", "list", check=False).returncode:
            time.sleep(1)
        yield network
    finally:
        network.close()


@contextmanager
def restarting(cluster: Cluster, every_s: float) -> Iterator[list[str]]:
    """Restarts the gateways in turn, and lists those that it has restarted."""
    stop, restarted = threading.Event(), list[str]()

    def restart() -> None:
        began = time.monotonic()
        for count, node in enumerate(itertools.cycle(cluster.nodes(role="gateway")), 1):
            if stop.wait(began + count * every_s - time.monotonic()):
                return
            if node["name"] in restarted:
                node = cluster.node(name=node["name"])
            os.kill(node["pid"], signal.SIGKILL)
            time.sleep(0.05)
            cluster.start(node["name"])
            restarted.append(node["name"])

    thread = threading.Thread(target=restart)
    thread.start()
    try:
        yield restarted
    finally:
        stop.set()
        thread.join()


def wait_for_rows(cluster: Cluster, ids: list[str], rows: int, limit_s: float) -> tuple[float, int]:
    """Returns the seconds until the scans have this many `rows` or the limit, and their rows then."""
    began = time.monotonic()
    while True:
        listed = cluster.run("scan", "list", "--json", check=False).stdout or '{"scans": []}'
        scans = [scan for scan in json.loads(listed)["scans"] if scan["id"] in ids]
        published, seconds = sum(scan["published"] for scan in scans), time.monotonic() - began
        if published >= rows or seconds > limit_s:
            return seconds, published
        time.sleep(0.2)


def measure(options: argparse.Namespace, scratch: Path) -> list[str]:
    """Prints both times, and returns what is wrong with the rows."""
    size = {"people": PEOPLE_PER_SITE * options.sites, "variants": options.variants}
    data = synth(scratch / "data", options.cofit, preset="borealis", sites=options.sites, **size)
    rows, results = len(SCANS) * options.variants, []
    for name, every_s in [("calm", 1e6), ("restarts", options.every_s)]:
        # Each run has a cluster of its own, so that both are a first admission.
        register = ",".join(COVARIATES)
        cluster = Cluster(data, scratch / name, program=options.cofit, register=register)
        with cluster, behind_relay(cluster) as network:
            scans = [replace(scan, groups=cluster.status()["groups"]) for scan in SCANS]
            ids = submit(cluster, SCANS)
            network.round_trip_s = options.round_trip_ms / 1000
            with restarting(cluster, every_s) as restarted:
                seconds, published = wait_for_rows(cluster, ids, rows, options.limit_s)
            print(f"{name}: {published} of {rows} rows in {seconds:.1f} s,", end=" ")
            print(f"with {len(restarted)} restarts", flush=True)
            network.round_trip_s = 0
            if published == rows:
                results.append([cluster.results(scan_id) for scan_id in ids])
    finished = [(data, scan, path) for paths in results[-1:] for scan, path in zip(scans, paths)]
    problems = refit({"last": finished}, REFITTED_ROWS)["last"].problems
    if len(results) == 2:
        for scan, calm, disturbed in zip(SCANS, *results):
            problems += disagreements(scan.pheno, disturbed, calm)
    return problems


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--cofit", type=Path, default=COFIT, help="the program to measure")
    parser.add_argument("--sites", type=int, default=100)
    parser.add_argument("--variants", type=int, default=2000)
    parser.add_argument("--round-trip-ms", type=float, default=80)
    parser.add_argument("--every-s", type=float, default=3, help="the time between two restarts")
    parser.add_argument("--limit-s", type=float, default=120, help="when to give up on the scans")
    options = parser.parse_args()
    print(machine(), flush=True)
    with tempfile.TemporaryDirectory() as scratch:
        problems = measure(options, Path(scratch))
    print("\n".join(problems) or "no wrong row")
    sys.exit(bool(problems))


if __name__ == "__main__":
    main()
