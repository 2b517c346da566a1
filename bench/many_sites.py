#!/usr/bin/env python3
"""Prints the coordinator's CPU for each row with many sites, from submission to the last row.

    bench/many_sites.py --sites 250 [--cofit OTHER_PROGRAM]

Every node is a process on this machine, and 250 sites take about 20 GB. Exits 1 if a refitted row is
wrong.
"""

import argparse
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from e2e.cluster import COFIT, synth
from marginal import fresh_cluster, submit
from meter import Meter
from row_checks import refit
from scan import machine
from workloads import scan_of

SCANS = [scan_of(trait) for trait in ["disease", "height", *(f"common0{n}" for n in range(1, 7))]]
PEOPLE_PER_SITE = 400
REFITTED_ROWS = 4


def main() -> str | None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--cofit", type=Path, default=COFIT, help="the program to measure")
    parser.add_argument("--sites", type=int, default=250)
    parser.add_argument("--variants", type=int, default=5000)
    options = parser.parse_args()
    program, rows = options.cofit.resolve(), len(SCANS) * options.variants
    print(*machine().values(), sep="; ", flush=True)
    with tempfile.TemporaryDirectory() as scratch:
        size = {"people": PEOPLE_PER_SITE * options.sites, "variants": options.variants}
        data = synth(Path(scratch, "data"), program, preset="borealis", sites=options.sites, **size)
        with fresh_cluster(program, data, Path(scratch), threads=1, policy="none") as cluster:
            with Meter(cluster.nodes(role="coordinator")) as meter:
                ids = submit(cluster, SCANS)
                for scan_id in ids:
                    cluster.wait(scan_id)
            checked = [(data, scan, cluster.results(it)) for scan, it in zip(SCANS[:2], ids)]
        microseconds = 1e6 * meter.cpu["coordinator"] / rows
        print(f"coordinator {microseconds:.0f} us a row, in {meter.wall:.1f} s", flush=True)
        problems = refit({"last": checked}, REFITTED_ROWS)["last"].problems
    print(f"{len(problems)} wrong rows")
    return "\n".join(problems) or None


if __name__ == "__main__":
    sys.exit(main())
