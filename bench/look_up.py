#!/usr/bin/env python3
"""Times scans of about 2,000 variants from submitting to the exported file, with 80 ms round trips.

    COFIT_BIN=target/release/cofit bench/look_up.py DIR

Each model is looked up twice, in two regions: as a new model, and as one that was admitted before.
Some rows of each are compared with the pooled fit. With --week, thirty scans of every variant run
meanwhile, and start again whenever they end.

The freeze is padded with variants that no site has, which makes a long list cheaply. Its record of
eligible variants is therefore smaller than a real one.
"""

import argparse
import json
import random
import statistics
import sys
import time
from itertools import pairwise
from pathlib import Path

import pandas as pd

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

from e2e.cluster import synth, until  # noqa: E402
from faults.rig import Rig  # noqa: E402
from oracle import Data, Scan, compare, read_results  # noqa: E402

TRAITS = [f"common{number:02}" for number in range(1, 18)] + ["quant01", "quant02", "quant03"]
COVARIATES = ["age", "sex", *(f"PC{number}" for number in range(1, 10))]
KINDS = ["a new model", "an admitted model"]
WEEK = [*TRAITS, "quant04", "quant05", "disease", "rare_disease", "height"]
WEEK += [f"rare{number:02}" for number in range(1, 6)]
LOOK_UP_VARIANTS = 2000
CHECKED_ROWS = 10


def make_data(data: Path, args: argparse.Namespace) -> None:
    synth(data, preset="borealis", sites=args.sites, people=args.people, variants=args.stored)
    draw, position = random.Random(1), 100_000_000
    with (data / "variants.tsv").open("a") as listed:
        for _ in range(args.variants - args.stored):
            position += 1 + draw.getrandbits(8)
            listed.write(f"22\t{position}\trs{draw.getrandbits(30)}\tA\tG\n")


def regions(data: Path) -> dict[str, str]:
    """Returns a `--region` for each kind of look-up: the list's first variants, and the next."""
    listed = pd.read_csv(data / "variants.tsv", sep="\t", nrows=len(KINDS) * LOOK_UP_VARIANTS)
    chromosome, position = listed.columns[:2]
    parts = (part for _, part in listed.groupby(listed.index // LOOK_UP_VARIANTS))
    return {
        kind: ",".join(f"{c}:{at.min()}-{at.max()}" for c, at in part.groupby(chromosome)[position])
        for kind, part in zip(KINDS, parts, strict=True)
    }


def keep_week_running(rig: Rig) -> None:
    """Submits the week's scans if few are left, and waits until they are admitted."""

    def states() -> list[str]:
        listed = json.loads(rig.cluster.run("scan", "list", "--json").stdout)
        return [scan["state"] for scan in listed["scans"]]

    if states().count("running") < len(WEEK) // 2:
        model = ("--covar", ",".join(COVARIATES[:-1]), "--site-intercepts")
        rig.cluster.run("scan", "submit", "--pheno", ",".join(WEEK), *model)
        until(lambda: "queued" not in states(), "the week to start", interval_s=0.5)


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
    parser.add_argument("--stored", type=int, default=4400, help="variants that the sites have")
    parser.add_argument("--sites", type=int, default=3)
    parser.add_argument("--people", type=int, default=9000)
    parser.add_argument("--week", action="store_true")
    args = parser.parse_args()
    data, seconds, exports = args.folder / "data", {kind: [] for kind in KINDS}, []
    if not data.exists():
        make_data(data, args)
    with Rig(data, args.folder / "rig", old_disks=False, workers=1, policy="standard") as rig:
        rig.network.round_trip_s = rig.network.analyst_round_trip_s = 0.08
        for trait in TRAITS[: args.repeats]:
            scan = Scan(pheno=trait, covar=COVARIATES, site_intercepts=True, groups=rig.groups)
            for kind, region in regions(data).items():
                if args.week:
                    keep_week_running(rig)
                exports.append((scan, args.folder / f"{trait}-{KINDS.index(kind)}.tsv"))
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
