"""Measures what publishing costs: time, bytes and the sites' disks. It can also time a refill.

    .venv/bin/python bench/publishing.py --refill

The sites have few people and the scans are linear, so rows come as fast as the nodes can publish
them. Bytes are all that crossed the loopback interface, so run it on an otherwise quiet one.
"""

import argparse
import json
import shutil
import sqlite3
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

sys.path.insert(1, str(Path(__file__).resolve().parents[1] / "tests"))

from e2e.cluster import COFIT, NO_ADMISSION, Cluster, synth, until  # noqa: E402
from meter import Meter  # noqa: E402


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--cofit", type=Path, default=COFIT, help="the program to time; default: this checkout's")
    add("--scratch", type=Path, help="where to put the cluster; default: $TMPDIR")
    add("--sites", type=int, default=14)
    add("--people", type=int, default=7000)
    add("--variants", type=int, default=200_000)
    add("--scans", type=int, default=9, choices=range(1, 10), help="how many run together")
    add("--refill", action="store_true", help="then empty a site's disk, and the coordinator's")
    return parser.parse_args()


def loopback_bytes() -> int:
    lines = Path("/proc/net/dev").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.split()[0] == "lo:")


def size_mb(folder: Path, pattern: str) -> float:
    return sum(path.stat().st_size for path in folder.glob(pattern)) / 1e6


def publish(cluster: Cluster, count: int) -> tuple[list[str], dict[str, float]]:
    before = loopback_bytes()
    with Meter(cluster.nodes()) as meter:
        scans = [cluster.submit("--pheno", "height", "--covar", f"PC{k + 1}") for k in range(count)]
        for scan in scans:
            cluster.wait(scan)
    return scans, {
        "rows": sum(cluster.scan_status(scan)["published"] for scan in scans),
        "publishing_s": meter.wall,
        **{f"{role}_cpu_s": seconds for role, seconds in meter.cpu.items()},
        "loopback_mb": (loopback_bytes() - before) / 1e6,
        "all_audit_logs_mb": sum(
            size_mb(cluster.state, f"state/*/audit{it}") for it in ("/*", ".open")
        ),
    }


def databases_mb(state: Path) -> dict[str, float]:
    """Measures a stopped cluster's databases, once their write-ahead logs are merged into them."""
    patterns = {
        "coordinator_disk_mb": "ledger/*.sqlite",
        "all_sites_rows_mb": "archive/*/ledger/rows.sqlite",
        "all_sites_logs_mb": "archive/*/ledger/log.sqlite",
    }
    for path in (path for pattern in patterns.values() for path in state.glob(pattern)):
        with closing(sqlite3.connect(path)) as database:
            database.execute("PRAGMA wal_checkpoint")
    return {name: size_mb(state, pattern) for name, pattern in patterns.items()}


def refill(cluster: Cluster, scans: list[str]) -> dict[str, float]:
    def export() -> list[bytes]:
        return [cluster.results(scan).read_bytes() for scan in scans]

    start = time.monotonic()
    exports = export()
    figures = {"exports_s": time.monotonic() - start}
    gateway, coordinator = cluster.nodes(role="gateway")[0], cluster.node(role="coordinator")
    for node, folder in [(gateway, gateway["history_dir"]), (coordinator, cluster.state)]:
        cluster.kill(node["name"])
        shutil.rmtree(Path(folder, "ledger"))
        start = time.monotonic()
        cluster.up()
        figures[f"emptied_{node['role']}_ready_s"] = time.monotonic() - start
    until(lambda: "all of its rows again" in cluster.log(coordinator["name"]), "the refill")
    figures["emptied_coordinator_refilled_s"] = time.monotonic() - start
    if export() != exports:
        sys.exit("an export has changed")
    return figures


def main() -> None:
    options = parse_options()
    program = options.cofit.resolve()
    with tempfile.TemporaryDirectory(dir=options.scratch) as scratch:
        sizes = {name: getattr(options, name) for name in ("sites", "people", "variants")}
        data = synth(Path(scratch, "data"), program, format="bed", **sizes)
        with Cluster(data, Path(scratch, "state"), NO_ADMISSION, program) as cluster:
            scans, figures = publish(cluster, options.scans)
            if options.refill:
                figures |= refill(cluster, scans)
        figures |= databases_mb(cluster.state)
    print(json.dumps({name: round(value, 2) for name, value in figures.items()}))


if __name__ == "__main__":
    main()
