#!/usr/bin/env python3
"""Times the jobs of a week on one machine, and what its start and a node's restart cost.

    COFIT=$PWD/target/release/cofit unshare -n bench/week_restart.py DIR [--restart coordinator-1]

The links are those of `wide_area.py`. The largest site's workers get so little processor time that
a chunk takes as long as at full size. DIR keeps the stores for the next run.
"""

import argparse
import os
import re
import signal
import statistics
import subprocess
import sys
import threading
import time
from datetime import datetime
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "consortium"))

import checks
import load
import machines
from bundle import Bundle
from look_up_wide import PORT, lay_out
from slow_site import ADDRESS, REFITTED_ROWS, TURN_S, count_rows
from wide_area import FAR_ADDRESS

FULL_SIZE_PEOPLE = 210_000
EVENT = re.compile(r"#(\d+) (in epoch #\d+ is \d+ variants|sent that few|sent its signature)")


def cpu_s(pid: int) -> float:
    return time.clock_gettime(~pid << 3 | 2)  # Linux's clock of a process's processor time.


def peak_mb(pid: int) -> int:
    return int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) // 1000


class Quota(threading.Thread):
    """Stops a process for two turns in three, and in the third once it has computed for `share` of
    a turn. So other load on the machine hardly slows it further."""

    def __init__(self, pid: int, share: float) -> None:
        super().__init__(daemon=True)
        self.pid, self.share, self.is_over = pid, share, False

    def run(self) -> None:
        allowed_s = cpu_s(self.pid)
        while not self.is_over:
            began = time.monotonic()
            allowed_s = min(allowed_s, cpu_s(self.pid)) + self.share * TURN_S
            os.kill(self.pid, signal.SIGCONT)
            while time.monotonic() < began + TURN_S and (left := allowed_s - cpu_s(self.pid)) > 0:
                time.sleep(min(left, TURN_S / 5))
            os.kill(self.pid, signal.SIGSTOP)
            time.sleep(max(0, began + 3 * TURN_S - time.monotonic()))
        os.kill(self.pid, signal.SIGCONT)


def print_jobs(log: Path) -> None:
    """Prints how long the first pass's jobs took at one gateway."""
    starts: dict[str, float] = {}
    few_left: dict[str, float] = {}
    bulks, tails = [], []
    for stamp, _, text, *_ in (line.split("\t") for line in log.read_text().splitlines()):
        if found := EVENT.match(text):
            job, at = found[1], datetime.fromisoformat(stamp).timestamp()
            if "variants" in found[2]:
                starts[job] = at
                few_left.pop(job, None)
            elif "few" in found[2]:
                few_left[job] = at
            elif job in few_left and job in starts:
                bulks.append(few_left[job] - starts[job])
                tails.append(at - few_left[job])
    bulk_s, tail_s = statistics.median(bulks), statistics.median(tails)
    print(f"{len(bulks)} jobs: {bulk_s:.1f} s until few rows were left, then {tail_s:.1f} s")


def measure(bundle: Bundle, pids: list[int], options: argparse.Namespace) -> None:
    began, rows, used_s = time.monotonic(), 30 * options.variants, sum(map(cpu_s, pids))
    load.run(bundle.folder, "week", "own", "", 1e9, 0)
    victims = [node for node in bundle.nodes if node["name"] == options.restart]
    history, done = [], 0
    while done < rows:
        time.sleep(0.5)
        done = max(done, count_rows(bundle))
        history.append((time.monotonic() - began, done))
        if victims and done > rows * options.restart_at:
            machines.signal_all(bundle, victims, signal.SIGKILL)
            print(f"killed {options.restart} after {time.monotonic() - began:.0f} s")
            time.sleep(options.away_s)
            subprocess.Popen([bundle.folder / "start", victims.pop()["name"]])
    shares = [next(at for at, done in history if done > rows * tenth / 10) for tenth in range(10)]
    print("each tenth of the rows began after", *(f"{at:.0f}" for at in shares), "s")
    used_s = sum(map(cpu_s, pids)) - used_s
    print(
        f"the last row after {history[-1][0]:.1f} s; {len(pids)} slow workers took {used_s:.1f} s"
    )
    gateways = [node for node in bundle.nodes if node["role"] == "gateway"]
    print("the gateways peaked at", *(peak_mb(bundle.pid(node)) for node in gateways), "MB")
    print_jobs(bundle.state / "site01-gateway/audit.open")
    checks.sample(bundle.folder, "week-own", "disease", options.folder, REFITTED_ROWS)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    add = parser.add_argument
    add("folder", type=lambda text: Path(text).resolve())
    add("--sites", type=int, default=3)
    add("--people", type=int, default=70_000)
    add("--variants", type=int, default=100_000)
    add("--workers", type=int, default=16, help="at all sites together")
    add("--speed", type=float, default=1, help="of the slow workers, against full size")
    add("--restart", metavar="NODE", help="such as coordinator-1 or site01-gateway")
    add(
        "--restart-at", type=float, default=0.3, help="the share of the rows that is published then"
    )
    add("--away-s", type=float, default=3, help="how long that node is down")
    add("--round-trip-s", default="0.08")
    options = parser.parse_args()
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    words = [str(PORT), f"--round-trip-s={options.round_trip_s}"]
    links = subprocess.Popen([sys.executable, Path(__file__).with_name("wide_area.py"), *words])
    bundle, quotas = lay_out(options), []
    try:
        for address in (FAR_ADDRESS, ADDRESS):
            subprocess.run([bundle.folder / "start", address], check=True, capture_output=True)
        bundle.ask("freeze", "--variants", bundle.data / "variants.tsv")
        slow = [node for node in bundle.nodes if node["site"] == "site01"]
        share = options.speed * slow[0]["people"] / FULL_SIZE_PEOPLE
        for node in slow[1:]:
            quotas.append(Quota(bundle.pid(node), share))
            quotas[-1].start()
            time.sleep(0.037)
        measure(bundle, [quota.pid for quota in quotas], options)
    finally:
        for quota in quotas:
            quota.is_over = True
            quota.join()
        machines.signal_all(bundle, bundle.nodes, signal.SIGKILL)
        links.kill()
    checks.check(bundle.folder, [options.folder / "disease.tsv"], "own")


if __name__ == "__main__":
    main()
