#!/usr/bin/env python3
"""Times commands while each sync of some disks takes longer.

    COFIT_BIN=target/release/cofit bench/slow_disks.py ledger --sync-ms 400
    COFIT_BIN=target/release/cofit bench/slow_disks.py sites --sync-ms 800 --coordinators 2

With `ledger` it repeats `scan list` while many scans run, and with `sites` it times one short scan.
"""

import argparse
import json
import statistics
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from e2e.cluster import Cluster, synth  # noqa: E402
from faults.failing_disk import FailingDisk  # noqa: E402

TRAITS = [f"common{number:02}" for number in range(1, 18)]


def list_scans(cluster: Cluster, disk: FailingDisk, options: argparse.Namespace) -> None:
    def published() -> int | None:
        done = cluster.run("scan", "list", "--json", check=False)
        return (
            None
            if done.returncode
            else sum(it["published"] for it in json.loads(done.stdout)["scans"])
        )

    for covariates in ("age", "age,sex"):
        cluster.run("scan", "submit", "--pheno", *TRAITS, "--covar", covariates)
    while options.running and not published():
        time.sleep(0.2)
    seconds, failures, began = [], 0, time.monotonic()
    with disk.fault("sync", "ledger.sqlite", options.sync_ms):
        while (asked := time.monotonic()) < began + options.seconds:
            failures += (rows := published()) is None
            seconds.append(time.monotonic() - asked)
        print(f"{len(seconds)} lists, {failures} failed; {rows} rows; {disk.calls()} syncs")
    print(f"median {statistics.median(seconds):.1f} s, slowest {max(seconds):.1f} s")


def time_scan(cluster: Cluster, disk: FailingDisk, options: argparse.Namespace) -> None:
    cluster.wait(cluster.submit("--pheno", "height", "--region", "21"))
    with disk.fault("sync", "-gateway", options.sync_ms):
        began = time.monotonic()
        cluster.wait(cluster.submit("--pheno", "disease", "--region", "22"))
        print(f"{time.monotonic() - began:.1f} s, and {disk.calls()} syncs at all sites")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("disks", choices=["ledger", "sites"])
    parser.add_argument("--sync-ms", type=int, default=400)
    parser.add_argument("--coordinators", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=40, help="of listing")
    parser.add_argument("--running", action="store_true", help="wait for the first rows")
    options = parser.parse_args()
    is_ledger = options.disks == "ledger"
    with tempfile.TemporaryDirectory() as name:
        folder, variants = Path(name), 100_000 if is_ledger else 4000
        data = synth(folder / "data", preset="borealis", sites=3, people=6000, variants=variants)
        disk = FailingDisk(folder)
        settings = {"policy": "none", "coordinators": options.coordinators, "timeout": 600}
        with Cluster(data, folder / "state", **settings) as cluster:
            for node in cluster.nodes(role="coordinator" if is_ledger else "gateway"):
                disk.restart(cluster, node["name"])
            (list_scans if is_ledger else time_scan)(cluster, disk, options)


if __name__ == "__main__":
    main()
