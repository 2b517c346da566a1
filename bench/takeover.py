"""Times what may grow with the ledger: starts, backups, a refill and a takeover.

    cargo build --release -p cofit-ledger --example pad
    .venv/bin/python bench/takeover.py

Computing 270 million rows would take hours, so small scans are padded with copies of their first
batch, which the coordinator uploads to the sites. Two real scans, from before and after the padding,
must export unchanged. The default size needs 55 GB in the scratch folder. With `--sites 3
--variants 1` the log has its true length but the rows are tiny, and a scan needs 120 MB.
"""

import argparse
import json
import shutil
import sqlite3
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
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
    add("--cofit", type=Path, nargs="+", default=[COFIT], help="these programs are timed in turn")
    add("--scratch", type=Path, help="where to put the cluster; default: $TMPDIR")
    add("--sites", type=int, default=14)
    add("--scans", type=int, default=30, help="how many scans of 9 million rows the ledger has")
    add("--batches", type=int, default=GENOME_BATCHES, help="how many each of those has")
    add("--together", type=int, default=26, help="batches in an entry; up to 0.4.0 there was one")
    add("--variants", type=int, default=512, help="how many rows a padded batch really has")
    add("--round-trip-ms", type=float, default=80, help="between the standby and each site")
    add("--mbit", type=float, default=200, help="what each site can send to the standby")
    return parser.parse_args()


def finish(cluster: Cluster, count: int = 1, *words: object) -> list[str]:
    scans = []
    while len(scans) < count:
        wave = range(min(count - len(scans), 100))
        scans += [cluster.submit("--pheno", "height", *words) for _ in wave]
        for scan in scans[-len(wave) :]:
            cluster.wait(scan)
    return scans


def fill_ledger(cluster: Cluster, options: argparse.Namespace) -> dict[str, bytes]:
    """Leaves the padded scans with the sites, and returns the exports of two real ones."""
    (oldest,), extract = finish(cluster), cluster.state / "extract"
    variants = (cluster.data / "variants.tsv").read_text().splitlines()[1:][: options.variants]
    extract.write_text("".join(line.split("\t")[2] + "\n" for line in variants))
    padded = finish(cluster, options.scans, "--extract", extract)
    cluster.kill(LEADER)
    subprocess.run(
        [PAD, cluster.state / "ledger", str(options.batches), str(options.together), *padded],
        check=True,
    )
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


def seconds(step: Callable[[], object]) -> float:
    start = time.monotonic()
    step()
    return time.monotonic() - start


def restart(cluster: Cluster, names: list[str]) -> float:
    """Returns the seconds from starting these nodes until the next answer."""
    for name in names:
        cluster.kill(name)

    def start() -> None:
        with ThreadPoolExecutor(len(names)) as pool:
            list(pool.map(cluster.start, names))
        wait_for_answer(cluster)

    return seconds(start)


def back_up(cluster: Cluster, leader: str) -> dict[str, float]:
    words = ["ledger", "backup", cluster.state / "backup", "--ledger", database(cluster, leader)]
    figures = {name: seconds(lambda: cluster.run(*words)) for name in ("first_s", "again_s")}
    shutil.rmtree(cluster.state / "backup")
    return figures


def has_caught_up(cluster: Cluster, leader: str, standby: str) -> bool:
    def state(name: str) -> tuple[int, int] | None:
        query = """SELECT (SELECT max(sequence) FROM entries),
                          EXISTS (SELECT 1 FROM body_digests WHERE is_missing)"""
        place = f"file:{database(cluster, name)}/ledger.sqlite?mode=ro"
        with suppress(sqlite3.Error), closing(sqlite3.connect(place, uri=True)) as db:
            return db.execute(query).fetchone()

    return state(leader) == state(standby)


def start_standby(cluster: Cluster, leader: str, standby: str) -> None:
    """Waits until it has followed the log, which a release up to 0.4.0 never begins to do."""
    cluster.start(standby)
    sites = len(cluster.nodes(role="gateway"))
    until(lambda: cluster.log(standby).count(" connected site") >= sites, "the sites", LIMIT_S, 1)
    if cluster.program == COFIT.resolve():
        until(lambda: has_caught_up(cluster, leader, standby), "the standby", LIMIT_S, 1)


def recover(
    cluster: Cluster, fault: Callable[[], None], exports: dict[str, bytes]
) -> dict[str, float]:
    """Returns the seconds from the fault until each event."""

    def publish() -> None:
        scan = cluster.submit("--pheno", "disease")
        until(lambda: cluster.scan_status(scan)["published"], "new rows", LIMIT_S, interval_s=0.2)

    def export() -> None:
        if any(cluster.results(scan).read_bytes() != rows for scan, rows in exports.items()):
            sys.exit("an export has changed")

    def time_after(step: Callable[[], None]) -> float:
        step()
        return time.monotonic() - start

    start = time.monotonic()
    fault()
    figures = {"answers_s": time_after(lambda: wait_for_answer(cluster))}
    steps = {"new_rows_s": publish, "old_exports_s": export}
    with ThreadPoolExecutor(len(steps)) as pool:
        return figures | dict(zip(steps, pool.map(time_after, steps.values())))


def show(what: str, figures: dict[str, float]) -> None:
    rounded = {name: round(value, 1) for name, value in figures.items()}
    print(what, json.dumps(rounded), flush=True)


def measure(cluster: Cluster, leader: str, standby: str, exports: dict[str, bytes]) -> None:
    """Ends with `standby` as the only coordinator, and with a sound database."""

    def lose_disk() -> None:
        destroy(cluster, standby)
        cluster.start(standby)

    def wait_for_rows() -> None:
        words = ["ledger", "check", "--ledger", database(cluster, standby)]
        until(lambda: not cluster.run(*words, check=False).returncode, "the rows", LIMIT_S, 5)

    gateways = [node["name"] for node in cluster.nodes(role="gateway")]
    restart(cluster, [leader, *gateways])
    show("restart", {"gateways_s": restart(cluster, gateways), "hub_s": restart(cluster, [leader])})
    show("backup", back_up(cluster, leader))
    show("standby", {"ready_s": seconds(lambda: start_standby(cluster, leader, standby))})
    show("takeover", recover(cluster, lambda: destroy(cluster, leader), exports))
    show("lost disk", recover(cluster, lose_disk, exports))
    show("then", {"all_rows_checked_s": seconds(wait_for_rows)})


def main() -> None:
    options = parse_options()
    programs = [program.resolve() for program in options.cofit]
    with ExitStack() as undo:
        scratch = Path(undo.enter_context(tempfile.TemporaryDirectory(dir=options.scratch)))
        sizes = {"sites": options.sites, "people": 7000, "variants": 5120}
        data, state = synth(scratch / "data", programs[0], format="bed", **sizes), scratch / "state"
        cluster = Cluster(data, state, NO_ADMISSION, programs[0], LIMIT_S, standby=True)
        destroy(undo.enter_context(cluster), STANDBY)
        exports = fill_ledger(cluster, options)
        sizes_mb = {
            "database": size_mb(state, "ledger/*.sqlite"),
            "each_sites_log": size_mb(state, "archive/*/ledger/log.sqlite") / options.sites,
            "all_sites_rows": size_mb(state, "archive/*/ledger/rows.sqlite"),
        }
        show("megabytes", sizes_mb)
        cluster.kill(LEADER)
        undo.enter_context(closing(add_relays(cluster, options)))
        cluster.start(LEADER)
        leader, standby = LEADER, STANDBY
        for program in programs:
            cluster.program = program
            print(program, flush=True)
            measure(cluster, leader, standby, exports)
            leader, standby = standby, leader


if __name__ == "__main__":
    main()
