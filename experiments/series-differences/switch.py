"""Runs scans of one sex twice, the second time on their own planes: switch.py PROGRAM DATA OUT."""

import os
import shutil
import sys
from pathlib import Path

sys.path[:0] = ["bench", "tests"]

from e2e.cluster import until
from marginal import fresh_cluster

program, source, out = map(Path, sys.argv[1:])
data, trace = out / "data", out / "trace"
shutil.copytree(source, data, copy_function=lambda old, new: os.symlink(old, new))
trace.mkdir()
os.environ["COFIT_TRACE"] = str(trace)
site = data / "sites" / "site13"
header, *people = map(str.split, (site / "phenotypes.tsv").read_text().splitlines())
outsider = next(row[0] for row in people if row[header.index("sex")] == "1")
(site / "withdrawn.txt").touch()
model = ["--stratum=sex=0", "--site-covar=age,sitePC1-sitePC9", "--site-intercepts"]
traits = ["disease", "rare_disease", "height"]

with fresh_cluster(program, data, out, threads=1) as cluster:
    for scan in [cluster.submit("--pheno", trait, *model) for trait in traits]:
        cluster.wait(scan)
    trace.rename(out / "pinned")
    trace.mkdir()
    point = cluster.state / "pause-points" / "batch"
    point.mkdir(parents=True)
    scans = [cluster.submit("--pheno", trait, *model) for trait in traits]
    until(lambda: all(cluster.scan_status(scan)["people"] for scan in scans), "the plans")
    (site / "withdrawn.txt").write_text(outsider + "\n")
    shutil.rmtree(point)
    for scan in scans:
        cluster.wait(scan)
    assert "principal components have changed" in cluster.log("site13-gateway")
