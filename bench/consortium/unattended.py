"""The whole week, with its faults and checks, from one command on each machine.

The machines exchange no messages. Each follows the same timetable by its own clock.
"""

import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import suppress
from multiprocessing import get_context

import checks
import load
import machines
import meters
from bundle import Bundle
from models import week

# The minute after submission at which each fault begins.
TIMETABLE = {"gateway": 6, "worker": 10, "coordinator": 14, "away": 18}
AWAY_MINUTES = 10
READINGS_A_MINUTE = 20
# Exports begin this long before each fault.
SNAPSHOT_LEAD_MINUTES = 1.5
SNAPSHOT_TRAITS = ("disease", "rare_disease", "height")
SLOW_SITE, SLOW_FACTOR, AWAY_SITE = "site01", 3.0, "site03"
# A finished scan's export takes about 2 GB of temporary disk.
MAX_EXPORTS_AT_ONCE = 6


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def machine(bundle: str, address: str, at: float, minute: float, skip: str) -> None:
    """Prepares and starts a machine's nodes, and then makes their `troubles`. On a machine that
    replaces a vanished one, run it with the same `at`: it draws the shard again, and leaves out the
    faults that are past."""
    machines.prepare(bundle, address)
    subprocess.run([Bundle(bundle).folder / "start", address], check=True)
    troubles(bundle, address, at, minute, skip)


def troubles(bundle: str, address: str, at: float, minute: float, skip: str) -> None:
    """Watches a machine's running nodes, and from the Unix time `at` slows the largest site and
    makes the timetable's faults, except those in the list `skip`."""
    consortium = Bundle(bundle)
    nodes = consortium.nodes_on(address)
    every = minute / READINGS_A_MINUTE
    watcher = threading.Thread(target=meters.watch, args=(bundle, address, every), daemon=True)
    watcher.start()

    def make_faults() -> None:
        for fault, minutes in TIMETABLE.items():
            due, victims = at + minutes * minute, [node for node in nodes if is_hit(node, fault)]
            if victims and fault not in skip.split(",") and time.time() < due:
                sleep_until(due)
                load.say(fault=fault, at=time.time())
                inflict(consortium, fault, victims, minute)

    threading.Thread(target=make_faults, daemon=True).start()
    sleep_until(at)
    machines.slow(bundle, address, SLOW_SITE, SLOW_FACTOR, float("inf"))
    watcher.join()


def is_hit(node: dict, fault: str) -> bool:
    return {
        "gateway": node["name"] == f"{SLOW_SITE}-gateway",
        "worker": node["name"] == f"{SLOW_SITE}-worker-1",
        "coordinator": node["role"] == "coordinator",
        "away": node["site"] == AWAY_SITE,
    }[fault]


def inflict(consortium: Bundle, fault: str, victims: list[dict], minute: float) -> None:
    """Stops a site that is away. Other victims are killed, and started again."""
    if fault == "away":
        machines.signal_all(consortium, victims, signal.SIGSTOP)
        time.sleep(AWAY_MINUTES * minute)
        machines.signal_all(consortium, victims, signal.SIGCONT)
        return
    machines.signal_all(consortium, victims, signal.SIGKILL)
    if fault == "coordinator":
        shutil.rmtree(consortium.state / "ledger")
    for node in victims:
        subprocess.run([consortium.folder / "start", node["name"]], check=True)


def analyst(bundle: str, at: float, minute: float, pcs: str, out: str, look_ups: int) -> None:
    """Freezes, and then runs the `whole-week`."""
    machines.prepare(bundle, "the analyst's machine")
    while time.time() < at:
        with suppress(subprocess.CalledProcessError):  # Some worker is still drawing its shard.
            load.freeze(bundle)
            break
        time.sleep(1)
    if time.time() > at:
        raise SystemExit("No freeze ended before --at. Start all machines again with a later one.")
    whole_week(bundle, at, minute, pcs, out, look_ups)


def whole_week(bundle: str, at: float, minute: float, pcs: str, out: str, look_ups: int) -> None:
    """Submits the week at the Unix time `at`, and exports three scans before each fault. Then
    checks and samples all thirty into the folder `out`, and times the look-ups."""
    name = f"week-{pcs}"
    # The pool forks at its first task, which must come before this process has threads.
    with ProcessPoolExecutor(MAX_EXPORTS_AT_ONCE, get_context("fork")) as exporters:
        exporters.submit(sleep_until, at).result()
        with ThreadPoolExecutor() as threads:
            scans = threads.submit(load.run, bundle, "week", pcs, "", minute / 2, float("inf"))
            snapshots = []
            for fault, minutes in TIMETABLE.items():
                sleep_until(at + (minutes - SNAPSHOT_LEAD_MINUTES) * minute)
                load.say(exporting_before=fault, week_has_ended=scans.done())
                for trait in SNAPSHOT_TRAITS:
                    snapshots.append(exporters.submit(checks.snapshot, bundle, name, trait, fault))
            scans.result()
        failures = [error for snapshot in snapshots if (error := snapshot.exception())]
        samples = [exporters.submit(checks.sample, bundle, name, it, out, 80) for it in week(pcs)]
        failures += [error for sample in samples if (error := sample.exception())]
    for trait in week(pcs):
        scan = checks.find_scan(Bundle(bundle), name, trait)
        if (scan["state"], scan["published"]) != ("complete", scan["variants"]):
            failures.append(AssertionError(f"{trait} is {scan['state']}"))
    load.say(failed_checks=[*map(repr, failures)])
    if look_ups:
        load.look_ups(bundle, pcs, look_ups)
    raise SystemExit(bool(failures))
