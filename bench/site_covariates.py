"""Compares the cost of ten PCs as site covariates with their cost as shared ones.

    .venv/bin/python bench/site_covariates.py --people 620000 --variants 4000

Both scans have site intercepts, and share age and sex. CPU is that of every node, from submitting
until all is published. Exits 1 if a row with site covariates is not the pooled fit's.
"""

import argparse
import sys
import tempfile
from pathlib import Path

sys.path.insert(1, str(Path(__file__).resolve().parents[1] / "tests"))

from e2e.cluster import NO_ADMISSION, Cluster, synth  # noqa: E402
from meter import Meter  # noqa: E402
from oracle import Data, Scan, compare, read_results  # noqa: E402

SHARED, PCS = ["age", "sex"], [f"PC{k}" for k in range(1, 11)]


def measure(cluster, scan):
    """Prints the scan's figures, and returns its rows."""
    with Meter(cluster.nodes()) as meter:
        scan_id = cluster.submit(*scan.arguments())
        cluster.wait(scan_id)
    sent = cluster.scan_status(scan_id)["bytes_up"]
    rows = read_results(cluster.results(scan_id))
    print(
        f"{scan.pheno:13} {'own' if scan.own else 'shared':6} N {rows[0]['N']:>7}",
        *(f"{role} {seconds:6.2f} s" for role, seconds in sorted(meter.cpu.items())),
        f"{sum(sent.values()) / len(sent) / len(rows):6.0f} bytes up per row and site",
        sep="  ",
        flush=True,
    )
    return rows


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--people", type=int, default=620_000)
    parser.add_argument("--variants", type=int, default=4000)
    parser.add_argument("--pheno", nargs="+", default=["disease", "rare_disease", "height"])
    parser.add_argument("--check", type=int, default=12, metavar="ROWS", help="rows to refit")
    parser.add_argument("--scratch", type=Path, help="where to put the data; default: $TMPDIR")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.scratch) as scratch:
        size = {"people": options.people, "variants": options.variants}
        folder, own = synth(Path(scratch, "data"), preset="borealis", seed=1, **size), []
        with Cluster(folder, Path(scratch, "state"), NO_ADMISSION, timeout=None) as cluster:
            measure(cluster, Scan("height"))  # This fills the workers' caches.
            for pheno in options.pheno:
                measure(cluster, Scan(pheno, SHARED + PCS, site_intercepts=True))
                scan = Scan(pheno, SHARED, site_covar=PCS)
                own.append((scan, measure(cluster, scan)))
        for scan, rows in own if options.check else ():
            print(scan.pheno, compare(Data(folder), scan, rows, sample=options.check).require())


main()
