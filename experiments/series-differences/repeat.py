"""Repeats scans in other groups and batches, and compares each site's bits: repeat.py PROGRAM DATA OUT."""

import os
import sys
from pathlib import Path

sys.path[:0] = ["bench", "tests"]

import numpy as np
from marginal import fresh_cluster

program, data, out = map(Path, sys.argv[1:])
trace = out / "trace"
trace.mkdir(parents=True)
os.environ["COFIT_TRACE"] = str(trace)
own = ["--covar=age,sex", "--site-covar=sitePC1-sitePC9", "--site-intercepts"]
shared = ["--covar=age,sex,PC1-PC9"]
scans = [["--pheno", trait, *own] for trait in ("disease", "rare_disease", "height")]
scans += [["--pheno", "common01", *shared], ["--pheno", "common02", "--covar=age"]]

with fresh_cluster(program, data, out, threads=1) as cluster:
    for scan in [cluster.submit(*words) for words in scans]:
        cluster.wait(scan)
    rows = [line.split("\t") for line in cluster.results(scan).read_text().splitlines()]
    ids = [row[rows[0].index("ID")] for row in rows[1:]]
    for number, chosen in enumerate([ids[::3], ids[5:40], ids[7:8]]):
        listed = out / f"list{number}"
        listed.write_text("\n".join(chosen) + "\n")
        for words in scans:
            cluster.wait(cluster.submit(*words, "--extract", listed))

seen, repeats, others = {}, 0, 0
for path in trace.iterdir():
    for row in np.fromfile(path).reshape(-1, 21):
        key, bits = (path, row[:5].tobytes()), row.tobytes()
        repeats += key in seen
        others += seen.setdefault(key, bits) != bits
print(f"{repeats} polynomials were computed again, and {others} had other bits")
