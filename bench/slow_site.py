#!/usr/bin/env python3
"""Times the week's scans while the largest site's sharded workers run for only part of the time.

    COFIT=$PWD/target/release/cofit bench/slow_site.py DIR [--away-s 60] [--restart]

It prints how much of their allowed time those workers used while rows were coming, and refits
some rows. The faults begin with the first rows. DIR keeps the stores for the next run.
"""

import argparse
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "consortium"))

import checks
import load
import machines
from bundle import Bundle

ADDRESS = "127.0.0.1"
TURN_S = 0.05
SITES = 3
REFITTED_ROWS = 20


def lay_out(options: argparse.Namespace) -> Bundle:
    """Makes a new consortium in the folder, around any stores that are there."""
    state = options.folder / "state"
    for path in [options.folder / "bundle", *state.glob("*")]:
        if path.name != "data" and "worker" not in path.name:
            shutil.rmtree(path, ignore_errors=True)
    sizes = {"sites": SITES, "people": options.people, "variants": options.variants}
    settings = (1, options.workers, "standard", "", str(state), options.port)
    machines.lay_out(options.folder / "bundle", [ADDRESS], *settings, preset="borealis", **sizes)
    bundle = Bundle(options.folder / "bundle")
    for node in (node for node in bundle.nodes if node["role"] == "worker"):
        (path,) = bundle.folder.rglob(f"{node['name']}.toml")
        lines = [line for line in path.read_text().splitlines() if not line.startswith("threads")]
        path.write_text("\n".join(["threads = 1", *lines]))
    machines.prepare(bundle.folder, ADDRESS)
    return bundle


class Throttle(threading.Thread):
    """Lets a process run for one part in `factor` of the time, and counts the turns that it fills."""

    def __init__(self, pid: int, factor: float) -> None:
        super().__init__(daemon=True)
        self.pid, self.factor, self.is_over = pid, factor, False
        self.turns = self.busy_turns = 0

    def run(self) -> None:
        while not self.is_over:
            os.kill(self.pid, signal.SIGSTOP)
            time.sleep(TURN_S * (self.factor - 1))
            os.kill(self.pid, signal.SIGCONT)
            time.sleep(TURN_S)
            self.turns += 1
            self.busy_turns += self.is_busy()

    def is_busy(self) -> bool:
        """A thread that waits for a core counts too, so other load does not look like idleness."""
        for task in Path(f"/proc/{self.pid}/task").iterdir():
            with suppress(OSError):  # The thread has ended.
                if (task / "stat").read_text().rpartition(")")[2].split()[0] == "R":
                    return True
        return False

    def cpu_s(self) -> float:
        fields = Path(f"/proc/{self.pid}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def restart(bundle: Bundle, site: str, away_s: float) -> None:
    (node,) = (it for it in bundle.nodes if (it["site"], it["role"]) == (site, "gateway"))
    machines.signal_all(bundle, [node], signal.SIGKILL)
    time.sleep(away_s)
    subprocess.run([bundle.folder / "start", node["name"]], check=True, capture_output=True)


def count_rows(bundle: Bundle) -> int:
    """Also approves any scan that is held."""
    scans = load.statuses(bundle)
    for scan in scans:
        if scan["state"] == "held":
            load.approve(bundle, scan)
        assert scan["state"] in ("held", "queued", "running", "complete"), scan
    return sum(scan["published"] for scan in scans)


def measure(bundle: Bundle, throttles: list[Throttle], options: argparse.Namespace) -> None:
    began, rows = time.monotonic(), 30 * options.variants

    def reach(share: float) -> list[float]:
        while (done := count_rows(bundle)) < share * rows:
            time.sleep(0.2)
        busy, turns = sum(it.busy_turns for it in throttles), sum(it.turns for it in throttles)
        return [time.monotonic() - began, done, busy, turns]

    def submit(trait: str) -> str:
        model = load.week("own")[trait]
        return str(
            bundle.ask("scan", "submit", "--name=week", "--pheno", trait, *model.options())["id"]
        )

    with ThreadPoolExecutor(30) as pool:
        list(pool.map(submit, load.week("own")))
    first = reach(0.02)
    if options.restart:
        restart(bundle, "site01", 0.1)
    if options.away_s:
        restart(bundle, "site02", options.away_s)
    seconds, done, busy, turns = (b - a for a, b in zip(first, reach(0.5)))
    last, cpu_s = reach(1)[0], sum(it.cpu_s() for it in throttles)
    print(f"first rows after {first[0]:.0f} s, then {done / seconds:.0f} a second;", end=" ")
    print(f"{len(throttles)} workers filled {busy / turns:.0%} of their turns, {cpu_s:.0f} CPU s")
    print(f"the last row after {last:.1f} s")
    checks.sample(bundle.folder, "week", "disease", options.folder, REFITTED_ROWS)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("folder", type=lambda text: Path(text).resolve())
    parser.add_argument("--people", type=int, default=200_000)
    parser.add_argument("--variants", type=int, default=150_000)
    parser.add_argument("--workers", type=int, default=24, help="at all sites together")
    parser.add_argument("--factor", type=float, default=3, help="by which the site is slow")
    parser.add_argument("--away-s", type=float, default=0, help="another site's outage")
    parser.add_argument("--restart", action="store_true", help="the slow site's gateway")
    parser.add_argument("--port", type=int, default=7400, help="the first that the nodes use")
    options = parser.parse_args()
    bundle, throttles = lay_out(options), []
    try:
        subprocess.run([bundle.folder / "start", ADDRESS], check=True, capture_output=True)
        bundle.ask("freeze", "--variants", bundle.data / "variants.tsv")
        for node in bundle.nodes:
            if (node["site"], node["role"]) == ("site01", "worker"):
                throttles.append(Throttle(bundle.pid(node), options.factor))
                throttles[-1].start()
                time.sleep(TURN_S / 3)
        measure(bundle, throttles, options)
    finally:
        for throttle in throttles:
            throttle.is_over = True
            throttle.join()
        machines.signal_all(bundle, bundle.nodes, signal.SIGKILL)
    checks.check(bundle.folder, [options.folder / "disease.tsv"], "own")


if __name__ == "__main__":
    main()
