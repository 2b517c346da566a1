"""Runs five scans with a program that has `trace.patch`: run.py PROGRAM DATA 'diverse own' OUT."""

import os
import sys
from pathlib import Path

sys.path[:0] = ["bench", "tests"]

from marginal import fresh_cluster, submit
from workloads import scan_of, with_own_components

program, data, setting, out = sys.argv[1:]
preset, components = setting.split()
scans = [scan_of(it) for it in ("disease", "common01", "common02", "rare_disease", "rare01")]
if components == "own":
    scans = [with_own_components(scan, preset) for scan in scans]
trace = Path(out) / "trace"
trace.mkdir(parents=True)
os.environ["COFIT_TRACE"] = str(trace)
with fresh_cluster(Path(program), Path(data), Path(out), threads=1) as cluster:
    for scan_id in submit(cluster, scans):
        cluster.wait(scan_id)
