"""Records ten of the week's models at every site, for `crates/kernels/examples/replay.rs`.

    python experiments/second-reads/record.py PATCHED_COFIT DATA 'week borealis own' OUT

The program must be built with `record.patch`. OUT also gets the sites' stores.
"""

import os
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path[1:1] = [str(ROOT / "tests"), str(ROOT / "bench")]

from e2e.cluster import Cluster
from marginal import submit
from workloads import workloads

TRAITS = "disease common01 common05 common09 common13 common16 rare_disease rare02 height quant02"

program, data, name, out = sys.argv[1:]
os.environ["RECORD"] = out
(workload,) = [one for one in workloads() if one.name == name]
state = Path(out, "state")
with Cluster(data, state, {}, Path(program), None, threads=1) as cluster:
    for scan_id in submit(cluster, [it for it in workload.scans if it.pheno in TRAITS.split()]):
        cluster.wait(scan_id)
