"""Measures whether the nodes grow or slow down over many small scans.

    .venv/bin/python bench/many_scans.py --scans 900

Each scan has a trait of its own, so each adds to the history of scans. After every hundred, it
prints the nodes' resident memory, and what one small scan costs when it runs alone.
"""

import argparse
import statistics
import sys
import tempfile
from pathlib import Path

import numpy as np
import pandas as pd

sys.path.insert(1, str(Path(__file__).resolve().parents[1] / "tests"))

from e2e.cluster import Cluster, synth  # noqa: E402
from meter import Meter, status_bytes  # noqa: E402

SITES = 4
SCANS_PER_STEP = 100
# These scans of each step run one at a time, and are timed.
TIMED_SCANS = 10
# The other scans of each step are submitted this many at a time.
SCANS_PER_WAVE = 5


def add_traits(data, count):
    random = np.random.default_rng(0)
    for path in sorted(data.glob("sites/*/phenotypes.tsv")):
        table = pd.read_csv(path, sep="\t", dtype=str, keep_default_na=False)
        traits = pd.DataFrame(random.integers(2, size=(len(table), count))).add_prefix("trait")
        pd.concat([table, traits], axis=1).to_csv(path, sep="\t", index=False)


def run_together(cluster, traits):
    model = ["--covar", "age,sex", "--site-intercepts"]
    for scan_id in [cluster.submit("--pheno", f"trait{trait}", *model) for trait in traits]:
        cluster.wait(scan_id)


def report(cluster, traits, scans_before):
    nodes, meters = cluster.nodes(), []
    for trait in traits:
        with Meter(nodes) as meter:
            run_together(cluster, [trait])
        meters.append(meter)
    columns = [f"{statistics.median(meter.wall for meter in meters):5.2f} s"]
    for role in ("gateway", "coordinator", "worker"):
        pids = [node["pid"] for node in nodes if node["role"] == role]
        cpu = statistics.median(meter.cpu[role] for meter in meters) / len(pids)
        memory = max(status_bytes(pid, "RssAnon") for pid in pids)
        columns.append(f"{role} {1000 * cpu:4.0f} ms CPU {memory / 1e6:5.1f} MB")
    print(f"after {scans_before:4} scans:", *columns, sep="  ", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scans", type=int, default=900)
    parser.add_argument("--people", type=int, default=4000)
    parser.add_argument("--policy", default="standard")
    parser.add_argument("--scratch", type=Path, help="where to put the data; default: $TMPDIR")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.scratch) as scratch:
        data = synth(Path(scratch, "data"), sites=SITES, people=options.people, variants=100)
        add_traits(data, options.scans + TIMED_SCANS)
        with Cluster(data, Path(scratch, "state"), policy=options.policy) as cluster:
            for first in range(0, options.scans + 1, SCANS_PER_STEP):
                report(cluster, range(first, first + TIMED_SCANS), first)
                end = min(first + SCANS_PER_STEP, options.scans)
                for wave in range(first + TIMED_SCANS, end, SCANS_PER_WAVE):
                    run_together(cluster, range(wave, min(wave + SCANS_PER_WAVE, end)))


main()
