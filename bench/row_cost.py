#!/usr/bin/env python3
"""Prints what a row costs a gateway and the coordinator, whatever the number of people.

    bench/row_cost.py [--old OTHER_PROGRAM]

It runs the week's common and quantitative scans on many variants of few people. The first batch is
left out, as in `marginal.py`. Programs take turns. Exits 1 if a refitted row is wrong.
"""

import argparse
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from e2e.cluster import COFIT, synth
from marginal import fresh_cluster, measure
from row_checks import refit
from scan import machine
from workloads import week, with_own_components

REFITTED_ROWS = 10


def main() -> str | None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    add = parser.add_argument
    add("--cofit", type=Path, default=COFIT, help="the program to measure")
    add("--old", type=Path, help="an earlier program, to measure in alternation")
    add("--sites", type=int, default=5)
    add("--people", type=int, default=30_000)
    add("--variants", type=int, default=20_000)
    add("--scans", type=int, default=24)
    add("--turns", type=int, default=1)
    options = parser.parse_args()
    scans = [with_own_components(it, "borealis") for it in week() if "rare" not in it.pheno]
    scans, problems = scans[: options.scans], []
    print(*machine().values(), sep="; ", flush=True)
    with tempfile.TemporaryDirectory() as scratch:
        size = {name: getattr(options, name) for name in ("sites", "people", "variants")}
        programs = enumerate(path.resolve() for path in (options.old, options.cofit) if path)
        data = {
            it: synth(Path(scratch, str(n)), it, preset="borealis", **size) for n, it in programs
        }
        for program in list(data) * options.turns:
            folder = Path(tempfile.mkdtemp(dir=scratch))
            with fresh_cluster(program, data[program], folder, threads=1) as cluster:
                cost = measure(cluster, scans)
            print(
                f"{program.name}: gateway {cost.gateway_microseconds():.1f} us a row",
                f"and {cost.peak['gateway'] / 1e6:.0f} MB,",
                f"coordinator {1e6 * cost.cpu['coordinator'] / cost.counts['rows']:.1f} us",
                f"and {cost.peak['coordinator'] / 1e6:.0f} MB, {cost.bytes_up():.0f} B up",
                flush=True,
            )
        checked = [(data[program], *pair) for pair in zip(scans[:2], cost.results)]
        problems += refit({"last": checked}, REFITTED_ROWS)["last"].problems
    print(f"{len(problems)} wrong rows")
    return "\n".join(problems) or None


if __name__ == "__main__":
    sys.exit(main())
