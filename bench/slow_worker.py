"""Times ten scans while one of a site's three workers runs at a third of the others' speed.

    COFIT_BIN=target/release/cofit python bench/slow_worker.py DIR [--shared-store]

All three workers are throttled, so that they set the pace even on a busy machine.
"""

import argparse
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

from e2e.cluster import NO_ADMISSION, Cluster, synth, until
from faults.shards import WatchedSite

TRAITS = [f"common{number:02}" for number in range(1, 11)]


def seconds_for_scans(cluster, site, shares):
    """Counts from the site's first task, since admission does not use the workers."""
    with site.throttled(shares):
        scans = [cluster.submit("--pheno", trait, "--covar", "age,sex") for trait in TRAITS]
        until(lambda: site.metric("cofit_pending_tasks") > 0, "the first tasks")
        start = time.monotonic()
        for scan in scans:
            cluster.wait(scan)
        return time.monotonic() - start


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--shared-store", action="store_true")
    parser.add_argument("--share", type=float, default=0.3, help="of the time that a worker runs")
    parser.add_argument("--repeats", type=int, default=2)
    args = parser.parse_args()
    data = args.folder / "data"
    if not data.exists():
        synth(data, preset="borealis", sites=3, people=30000, variants=24000)
    state = args.folder / ("shared" if args.shared_store else "shards")
    with Cluster(data, state, NO_ADMISSION, workers=3) as cluster:
        shards = [] if args.shared_store else [[index, 3] for index in range(3)]
        site = WatchedSite(cluster, "site01", shards)
        for _ in range(args.repeats):
            even = seconds_for_scans(cluster, site, [args.share] * 3)
            slow = seconds_for_scans(cluster, site, [args.share / 3, args.share, args.share])
            speeds = sorted(site.metrics("cofit_worker_relative_speed").values())
            print(
                f"even {even:.1f} s, one slow {slow:.1f} s: {slow / even / (9 / 7) - 1:+.0%} over "
                f"its lost share; {site.metric('cofit_chunks_lent_total'):.0f} chunks lent so far; "
                f"speeds {[round(speed, 2) for speed in speeds]}",
                flush=True,
            )


if __name__ == "__main__":
    main()
