"""The wait for the last of a week's 30 scans, scaled down to one machine, answers checked.

    ./test.sh --setup && cargo build --release
    .venv/bin/python bench/week.py

Six sites with two single-threaded workers each, behind 80 ms round trips. The largest, about as
large as Borealis's, runs at a third of its speed, and another is cut off for a while.
`bench/consortium` runs the same week on separate machines. Exits 1 if an answer is wrong.
"""

import argparse
import os
import sys
import tempfile
import time
from pathlib import Path

# First, or bench/faults.py would hide the package tests/faults.
sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))
sys.path.append(str(Path(__file__).resolve().parent / "consortium"))

from e2e.cluster import synth  # noqa: E402
from faults.rig import Rig  # noqa: E402
from faults.stages import submit  # noqa: E402
from load import COVARIATES, week  # noqa: E402
from meter import Meter  # noqa: E402
from oracle import Data, Scan, compare  # noqa: E402

SLOW = ["site01-gateway", "site01-worker-1", "site01-worker-2"]
AWAY_FROM_S, AWAY_FOR_S = 40, 20
CHECKED = ["disease", "rare01", "quant01"]


def run(rig):
    """Returns the meter, and the results of the scans to check."""
    rig.network.round_trip_s = 0.08
    with Meter(rig.cluster.nodes()) as meter, rig.throttled(*SLOW, share=1 / 3, period_s=0.06):
        scans = [submit(rig, *options) for options in week()]
        time.sleep(AWAY_FROM_S)
        with rig.cut(["site04"]):
            time.sleep(AWAY_FOR_S)
        assert all(rig.client.wait(scan) for scan in scans)
    usual = zip(scans, week())
    usual = {options[1]: scan for scan, options in usual if options[3] == ",".join(COVARIATES)}
    return meter, {trait: rig.cluster.results(usual[trait]) for trait in CHECKED}


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--data", type=Path, help="keep the data here, and reuse them if they are there already")
    add("--people", type=int, default=480_000)
    add("--variants", type=int, default=6000)
    add("--seed", type=int, default=int.from_bytes(os.urandom(3), "big"), help="default: fresh")
    add("--check", type=int, default=12, metavar="ROWS", help="of three scans each; default: 12")
    options = parser.parse_args()

    with tempfile.TemporaryDirectory() as scratch:
        data = options.data or Path(scratch, "data")
        if not (data / "variants.tsv").exists():
            size = {"people": options.people, "variants": options.variants}
            synth(data, preset="borealis", sites=6, seed=options.seed, **size)
        with Rig(data, scratch, old_disks=False, workers=2) as rig:
            meter, results = run(rig)
        for trait, rows in results.items():
            scan = Scan(trait, COVARIATES, site_intercepts=True)
            print(compare(Data(data), scan, rows, sample=options.check, jobs=4).require())
    for role, peak in meter.peak.items():
        print(f"{role:14}{meter.cpu[role]:6.0f} s of CPU, at most {peak / 1e6:.0f} MB")
    print(f"the last scan waited {meter.wall:.1f} s")


if __name__ == "__main__":
    main()
