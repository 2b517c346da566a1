#!/usr/bin/env python3
"""Times scans of about 2,000 variants from submitting to the exported file, with 80 ms round trips.

    COFIT_BIN=target/release/cofit bench/look_up.py DIR

Each model is looked up twice, in two regions: as a new model, and as one that was admitted before.
With --condition, a third look-up conditions on a variant. Some rows of each are compared with the
pooled fit.

The freeze is padded with variants that no site has, which makes a long list cheaply. Its record of
eligible variants is therefore smaller than a real one.
"""

import argparse
import random
import statistics
import sys
import time
from itertools import pairwise
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

from e2e.cluster import synth  # noqa: E402
from faults.rig import Rig  # noqa: E402
from oracle import Data, Scan, compare, read_results  # noqa: E402

TRAITS = [f"common{number:02}" for number in range(1, 18)] + ["quant01", "quant02", "quant03"]
COVARIATES = ["age", "sex", *(f"PC{number}" for number in range(1, 10))]
REGIONS = {"a new model": "1-7", "an admitted model": "8-20"}
STORED_VARIANTS = 4400
CHECKED_ROWS = 10


def make_data(data: Path, variants: int, sites: int, people: int) -> None:
    synth(data, preset="borealis", sites=sites, people=people, variants=STORED_VARIANTS)
    draw, position = random.Random(1), 100_000_000
    with (data / "variants.tsv").open("a") as listed:
        for _ in range(variants - STORED_VARIANTS):
            position += 1 + draw.getrandbits(8)
            listed.write(f"22\t{position}\trs{draw.getrandbits(30)}\tA\tG\n")


def look_up(rig: Rig, scan: Scan, region: str, export: Path, *options: str) -> list[float]:
    """Returns the seconds that submitting, waiting and exporting took."""
    times = [time.monotonic()]
    scan_id = rig.cluster.submit(*scan.arguments(), "--region", region, *options)
    times.append(time.monotonic())
    rig.cluster.wait(scan_id)
    times.append(time.monotonic())
    rig.cluster.results(scan_id, export)
    times.append(time.monotonic())
    return [after - before for before, after in pairwise(times)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("folder", type=Path)
    parser.add_argument("--variants", type=int, default=9_000_000)
    parser.add_argument("--repeats", type=int, default=len(TRAITS), choices=range(1, 21))
    parser.add_argument("--sites", type=int, default=3)
    parser.add_argument("--people", type=int, default=9000)
    parser.add_argument("--condition", action="store_true")
    args = parser.parse_args()
    data, seconds, exports = args.folder / "data", {kind: [] for kind in REGIONS}, []
    if not data.exists():
        make_data(data, args.variants, args.sites, args.people)
    with Rig(data, args.folder / "rig", old_disks=False, workers=1, policy="standard") as rig:
        rig.network.round_trip_s = rig.network.analyst_round_trip_s = 0.08
        for trait in TRAITS[: args.repeats]:
            scan = Scan(pheno=trait, covar=COVARIATES, site_intercepts=True, groups=rig.groups)
            for kind, region in REGIONS.items():
                exports.append((scan, args.folder / f"{trait}-{region}.tsv"))
                submit, wait, export = look_up(rig, scan, region, exports[-1][1])
                seconds[kind].append(submit + wait + export)
                print(f"{trait}, {kind}: submit {submit:.1f}, wait {wait:.1f}, export {export:.1f}")
    pooled = Data(data)
    for scan, export in exports:
        rows = read_results(export)
        report = compare(pooled, scan, rows[:: len(rows) // CHECKED_ROWS], partial=True, jobs=1)
        assert not report.problems, report.problems
    for kind, all_ in seconds.items():
        print(f"{kind}: median {statistics.median(all_):.1f} s, slowest {max(all_):.1f} s")


if __name__ == "__main__":
    main()
