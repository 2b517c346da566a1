"""Times how a standby with an empty disk takes over a ledger of a week's size.

    cargo build --release -p cofit-ledger --example pad
    .venv/bin/python bench/takeover.py

Computing 270 million rows would take hours, so small scans are padded with copies of their first
batch. The coordinator uploads those to the sites, and is then destroyed. Two real scans, from before
and after the padding, must export unchanged. The default size needs 45 GB in the scratch folder.
The standby's log goes to standard error.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from e2e.cluster import COFIT, NO_ADMISSION, Cluster, synth, until  # noqa: E402
from e2e.settings import amend, settings_of  # noqa: E402
from faults.network import Network  # noqa: E402
from publishing import size_mb  # noqa: E402

LEADER, STANDBY = "coordinator-1", "coordinator-2"
PAD = Path(__file__).resolve().parents[1] / "target/release/examples/pad"
GENOME_BATCHES = 17_579
LIMIT_S = 1800


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--cofit", type=Path, nargs="+", default=[COFIT], help="these programs take over in turn")
    add("--scratch", type=Path, help="where to put the cluster; default: $TMPDIR")
    add("--sites", type=int, default=14)
    add("--scans", type=int, default=30, help="how many scans of 9 million rows the ledger has")
    add("--round-trip-ms", type=float, default=80, help="between the standby and each site")
    add("--mbit", type=float, default=200, help="what each site can send to the standby")
    return parser.parse_args()


def finish(cluster: Cluster, count: int = 1) -> list[str]:
    scans = [cluster.submit("--pheno", "height") for _ in range(count)]
    for scan in scans:
        cluster.wait(scan)
    return scans


def fill_ledger(cluster: Cluster, count: int) -> dict[str, bytes]:
    """Leaves `count` padded scans with the sites, and returns the exports of two real ones."""
    oldest, *padded = finish(cluster, count + 1)
    cluster.kill(LEADER)
    subprocess.run([PAD, cluster.state / "ledger", str(GENOME_BATCHES), *padded], check=True)
    cluster.start(LEADER)

    def is_uploaded() -> bool:
        return "the upload is complete" in cluster.run("doctor", check=False).stdout

    until(is_uploaded, "the upload", LIMIT_S, interval_s=2)
    return {scan: cluster.results(scan).read_bytes() for scan in [oldest, *finish(cluster)]}


def add_relays(cluster: Cluster, options: argparse.Namespace) -> Network:
    """Puts the stopped coordinators behind relays that slow their links to the sites."""
    gateways = {node["site"]: node["pid"] for node in cluster.nodes(role="gateway")}
    network = Network(lambda: gateways)
    network.round_trip_s = options.round_trip_ms / 1000
    for site in gateways:
        network.links[site].bytes_per_s = options.mbit * 1e6 / 8
    for name in (LEADER, STANDBY):
        port = int(settings_of(cluster.config(name))["listen"].rpartition(":")[2])
        amend(cluster.config(name), listen=f"127.0.0.2:{port}")
        network.relay(name, ("127.0.0.1", port), ("127.0.0.2", port))
    return network


def database(cluster: Cluster, name: str) -> Path:
    return Path(settings_of(cluster.config(name))["ledger"])


def destroy(cluster: Cluster, name: str) -> None:
    cluster.kill(name)
    for file in database(cluster, name).glob("ledger.sqlite*"):
        file.unlink()
    Path(cluster.node(name=name)["state_dir"], "node.log").unlink()


def wait_for_answer(cluster: Cluster) -> None:
    until(lambda: not cluster.run("scan", "list", check=False).returncode, "an answer", LIMIT_S)


def take_over(
    cluster: Cluster, leader: str, standby: str, exports: dict[str, bytes]
) -> dict[str, float]:
    """Destroys the leader, and returns the seconds from then until each event."""

    def publish() -> None:
        scan = cluster.submit("--pheno", "disease")
        until(lambda: cluster.scan_status(scan)["published"], "new rows", LIMIT_S, interval_s=0.2)

    def export() -> None:
        if any(cluster.results(scan).read_bytes() != rows for scan, rows in exports.items()):
            sys.exit("an export has changed")

    def refill() -> None:
        until(lambda: "all of its rows again" in cluster.log(standby), "the rows", LIMIT_S, 1)

    def time_after(step: Callable[[], None]) -> float:
        step()
        return time.monotonic() - start

    cluster.start(standby)
    sites = len(cluster.nodes(role="gateway"))
    until(lambda: cluster.log(standby).count(" connected site") >= sites, "the sites", LIMIT_S, 1)
    start = time.monotonic()
    destroy(cluster, leader)
    wait_for_answer(cluster)
    figures = {"answers_s": time.monotonic() - start}
    steps = {"new_rows_s": publish, "old_exports_s": export, "all_rows_s": refill}
    with ThreadPoolExecutor(len(steps)) as pool:
        return figures | dict(zip(steps, pool.map(time_after, steps.values())))


def show(figures: dict[str, float]) -> None:
    print(json.dumps({name: round(value, 1) for name, value in figures.items()}), flush=True)


def main() -> None:
    options = parse_options()
    programs = [program.resolve() for program in options.cofit]
    with ExitStack() as undo:
        scratch = Path(undo.enter_context(tempfile.TemporaryDirectory(dir=options.scratch)))
        sizes = {"sites": options.sites, "people": 7000, "variants": 5120}
        data, state = synth(scratch / "data", programs[0], format="bed", **sizes), scratch / "state"
        cluster = Cluster(data, state, NO_ADMISSION, programs[0], LIMIT_S, standby=True)
        destroy(undo.enter_context(cluster), STANDBY)
        exports = fill_ledger(cluster, options.scans)
        show(
            {
                "database_mb": size_mb(state, "ledger/*.sqlite"),
                "each_sites_log_mb": size_mb(state, "archive/*/ledger/log.sqlite") / options.sites,
                "all_sites_rows_mb": size_mb(state, "archive/*/ledger/rows.sqlite"),
            }
        )
        cluster.kill(LEADER)
        undo.enter_context(closing(add_relays(cluster, options)))
        cluster.start(LEADER)
        wait_for_answer(cluster)
        leader, standby = LEADER, STANDBY
        for program in programs:
            cluster.program = program
            show(take_over(cluster, leader, standby, exports))
            print(cluster.log(standby), file=sys.stderr, flush=True)
            leader, standby = standby, leader
        cluster.run("ledger", "check", "--ledger", database(cluster, leader))


if __name__ == "__main__":
    main()
