#!/usr/bin/env python3
"""Times the look-ups of the full-size run on one machine, behind the links of `wide_area.py`.

    COFIT=$PWD/target/release/cofit unshare -n bench/look_up_wide.py DIR [--week]

The week's scans are admitted first. With --week they run on meanwhile, and otherwise they cover
only a few variants. It prints where each job's rounds waited. DIR keeps the stores for the next run.
"""

import argparse
import re
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "consortium"))

import load
import machines
from bundle import Bundle
from meter import cpu_seconds
from rounds import rounds
from slow_site import ADDRESS, Throttle, count_rows
from wide_area import FAR_ADDRESS, add_link_options

PORT = 7400
# The rate of the week has settled after so long.
WARM_UP_S = 12


def lay_out(options: argparse.Namespace) -> Bundle:
    """Makes a new consortium in the folder, around any stores that are there."""
    state, folder = options.folder / "state", options.folder / "bundle"
    for path in [folder, *state.glob("*")]:
        if path.name != "data" and "worker" not in path.name:
            shutil.rmtree(path, ignore_errors=True)
    sizes = {"sites": options.sites, "people": options.people, "variants": options.variants}
    settings = (1, options.workers, "standard", "", str(state), PORT)
    machines.lay_out(folder, [FAR_ADDRESS, ADDRESS], *settings, preset="borealis", **sizes)
    bundle = Bundle(folder)
    # The coordinator's ports would be those of the first gateway.
    for path in folder.glob("site*.toml"):
        text = re.sub(r':([78])4(?=\d\d")', r":\g<1>5", path.read_text())
        path.write_text(text + "threads = 1\n" * ("worker" in path.name))
    machines.prepare(folder, ADDRESS)
    return bundle


def carried_bytes() -> int:
    lines = Path("/proc/net/dev").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if "wide:" in line)


def report_rate(label: str, bundle: Bundle, sites: int, wait: Callable[[], object]) -> None:
    def totals() -> list[float]:
        cpu = [cpu_seconds(bundle.pid(node)) for node in bundle.nodes if node["role"] != "worker"]
        return [count_rows(bundle), carried_bytes(), sum(cpu), time.time()]

    before = totals()
    wait()
    rows, sent, cpu_s, seconds = (now - then for now, then in zip(totals(), before, strict=True))
    mbit = 8e-6 * sent / seconds / (2 * sites)
    print(f"{label} {rows / seconds:.0f} rows and {mbit:.1f} Mbit a second", end="; ")
    print(f"{cpu_s / seconds:.2f} cores at the gateways and the coordinator")


def measure(bundle: Bundle, options: argparse.Namespace) -> None:
    folder, region = bundle.folder, load.regions(bundle.data / "variants.tsv")[-1]
    if options.week:
        load.run(folder, "week", "own", "", 1e9, 0)
        while not count_rows(bundle):
            time.sleep(0.5)
        time.sleep(WARM_UP_S)
    else:
        load.run(folder, "week", "own", region, 1e9, float("inf"))
    if options.alone_s:
        report_rate("alone", bundle, options.sites, lambda: time.sleep(options.alone_s))
    if not options.count:
        return
    began = time.time()
    report_rate(
        "meanwhile", bundle, options.sites, lambda: load.look_ups(folder, "own", options.count)
    )
    logs = sorted(map(str, bundle.state.glob("*-gateway/audit.open")))
    rounds(folder, logs, began, options.each)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    add = parser.add_argument
    add("folder", type=lambda text: Path(text).resolve())
    add("--sites", type=int, default=5)
    add("--people", type=int, default=40_000)
    add("--variants", type=int, default=400_000)
    add("--workers", type=int, default=6, help="at all sites together")
    add("--factor", type=float, default=1, help="by which the largest site is slow")
    link_options = add_link_options(parser)
    add("--alone-s", type=float, default=0, help="for which the week is first timed by itself")
    add("--count", type=int, default=6, help="of look-ups")
    add("--week", action="store_true")
    add("--each", action="store_true", help="print each round's milliseconds")
    options = parser.parse_args()
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    # At full size, the coordinator has ten times the link of each of 14 sites.
    coordinator_mbit = 10 * options.site_mbit * options.sites / 14
    given = {option.option_strings[0]: getattr(options, option.dest) for option in link_options}
    given["--coordinator-mbit"] = coordinator_mbit
    limits = [f"{name}={value}" for name, value in given.items() if value is not None]
    links = subprocess.Popen(
        [sys.executable, Path(__file__).with_name("wide_area.py"), str(PORT), *limits]
    )
    bundle, throttles = lay_out(options), []
    try:
        for address in (FAR_ADDRESS, ADDRESS):
            subprocess.run([bundle.folder / "start", address], check=True, capture_output=True)
        bundle.ask("freeze", "--variants", bundle.data / "variants.tsv")
        for node in bundle.nodes:
            if (node["site"], node["role"]) == ("site01", "worker") and options.factor > 1:
                throttles.append(Throttle(bundle.pid(node), options.factor))
                throttles[-1].start()
                time.sleep(0.037)
        measure(bundle, options)
    finally:
        for throttle in throttles:
            throttle.is_over = True
            throttle.join()
        machines.signal_all(bundle, bundle.nodes, signal.SIGKILL)
        links.kill()


if __name__ == "__main__":
    main()
