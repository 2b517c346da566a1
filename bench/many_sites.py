#!/usr/bin/env python3
"""Prints the coordinator's CPU and each site's bytes for a row, with many sites and their own PCs.

    bench/many_sites.py --sites 250 [--restart-every 3] [--groups 4] [--cofit OTHER_PROGRAM]

Every node is a process on this machine, and 250 sites take about 20 GB. Exits 1 if a refitted row is
wrong.
"""

import argparse
import json
import random
import sys
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from e2e.cluster import COFIT, Cluster, synth
from marginal import submit
from meter import Meter
from row_checks import refit
from scan import machine
from workloads import scan_of

TRAITS = ["disease", "height", *(f"common0{n}" for n in range(1, 7))]
OWN_PCS = [f"PC{n}" for n in range(1, 10)]
SCANS = [replace(scan_of(it), covar=["age", "sex"], site_covar=OWN_PCS) for it in TRAITS]
PEOPLE_PER_SITE = 400
REFITTED_ROWS = 4
# The outlier check would hold the PCs of such small sites.
NO_CHECKS = {"policy": "none"}


def keep_restarting(cluster: Cluster, interval_s: float, ended: threading.Event) -> int:
    """Kills and starts a random site's gateway and worker at each interval, and returns how often."""
    sites, count = [node["site"] for node in cluster.nodes(role="gateway")], 0
    while interval_s and not ended.wait(interval_s):
        site, count = random.choice(sites), count + 1
        for name in (f"{site}-gateway", f"{site}-worker-1"):
            cluster.kill(name)
            cluster.start(name)
    return count


def main() -> str | None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--cofit", type=Path, default=COFIT, help="the program to measure")
    parser.add_argument("--sites", type=int, default=250)
    parser.add_argument("--variants", type=int, default=5000)
    parser.add_argument("--groups", type=int, help="the privacy groups, if not the default's")
    parser.add_argument("--restart-every", type=float, default=0, metavar="SECONDS")
    options = parser.parse_args()
    program, rows = options.cofit.resolve(), len(SCANS) * options.variants
    print(*machine().values(), sep="; ", flush=True)
    with tempfile.TemporaryDirectory() as scratch:
        size = {"people": PEOPLE_PER_SITE * options.sites, "variants": options.variants}
        data = synth(Path(scratch, "data"), program, preset="borealis", sites=options.sites, **size)
        state, ended = Path(scratch, "state"), threading.Event()
        with Cluster(data, state, NO_CHECKS, program, None, groups=options.groups) as cluster:
            with Meter(cluster.nodes(role="coordinator")) as meter, ThreadPoolExecutor() as pool:
                restarts = pool.submit(keep_restarting, cluster, options.restart_every, ended)
                try:
                    ids = submit(cluster, SCANS)
                    cluster.run("scan", "wait", *ids)
                finally:
                    ended.set()
            scans = json.loads(cluster.run("scan", "list", "--json").stdout)["scans"]
            uploaded = sum(sum(scan["bytes_up"].values()) for scan in scans) / options.sites
            checked = [(data, scan, cluster.results(it)) for scan, it in zip(SCANS[:2], ids)]
        microseconds = 1e6 * meter.cpu["coordinator"] / rows
        print(f"coordinator {microseconds:.0f} us a row, in {meter.wall:.1f} s", flush=True)
        print(f"{uploaded / rows:.0f} bytes a row and site; {restarts.result()} restarts", flush=True)
        problems = refit({"last": checked}, REFITTED_ROWS)["last"].problems
    print(f"{len(problems)} wrong rows")
    return "\n".join(problems) or None


if __name__ == "__main__":
    sys.exit(main())
