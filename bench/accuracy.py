"""Compares the fast path with the pooled fit on 120,000 variants chosen to stress it.

    ./test.sh --setup && cargo build --release
    .venv/bin/python bench/accuracy.py

The pooled fits take about half a core-hour. Exits 1 if any row is wrong.
"""

import argparse
import os
import sys
import tempfile
from collections import Counter, defaultdict
from pathlib import Path

sys.path.insert(1, str(Path(__file__).resolve().parents[1] / "tests"))

from e2e.cluster import COFIT, NO_ADMISSION, Cluster  # noqa: E402
from e2e.hostile import Setting, write_consortium  # noqa: E402
from oracle import Data, Scan, compare, read_results  # noqa: E402

# Each is drawn twice: for a scan with site intercepts, and for one without.
VARIANTS = {
    Setting(600, 0.3, 3): 18_000,
    Setting(5_000, 0.1, 0): 11_000,
    Setting(5_000, None, 6, outliers=True): 7_000,
    Setting(3_000, 0.4, 40): 2_000,
    Setting(20_000, 0.1, 11): 10_000,
    Setting(20_000, 0.5, 5, outliers=True): 7_000,
    Setting(40_000, 0.002, 4): 3_000,
    Setting(150_000, 0.1, 5): 2_000,
}
# Low, so that the rarest variants are fitted too.
MIN_CARRIERS = 1


def check(options, setting, variants, site_intercepts, seed):
    """A report for each method."""
    scan = Scan("y", setting.names(), site_intercepts=site_intercepts, min_carriers=MIN_CARRIERS)
    rules = {**NO_ADMISSION, "min_carriers": MIN_CARRIERS}
    with tempfile.TemporaryDirectory(prefix="cofit-accuracy-", dir=options.scratch) as scratch:
        folder = write_consortium(Path(scratch) / "data", setting, variants, seed)
        with Cluster(folder, Path(scratch) / "state", rules, options.cofit, None) as cluster:
            rows = read_results(
                cluster.scan(*scan.arguments(), *["--full-newton"] * options.full_newton)
            )
        assert len(rows) == variants
        data = Data(folder)
        for method in sorted({row["METHOD"] for row in rows}):
            some = [row for row in rows if row["METHOD"] == method]
            yield method, compare(data, scan, some, partial=True, jobs=options.jobs)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--cofit", type=Path, default=COFIT)
    add("--scratch", type=Path)
    add("--seed", type=int, default=int.from_bytes(os.urandom(3), "big"), help="default: fresh")
    add("--share", type=float, default=1, help="of the variants; default: 1")
    add("--only", type=int, nargs="+", metavar="N", help="these settings, counting from 0")
    add("--full-newton", action="store_true", help="check the reference path instead")
    add("--jobs", type=int)
    options = parser.parse_args()

    print(f"seed {options.seed}")
    kinds, worst, wrong = Counter(), defaultdict(float), 0
    for number, (setting, variants) in enumerate(VARIANTS.items()):
        for intercepts in (False, True) if number in (options.only or [number]) else ():
            print(f"{setting}{', site intercepts' * intercepts}")
            seed, count = [options.seed, number, intercepts], round(variants * options.share)
            for method, report in check(options, setting, count, intercepts, seed):
                print(f"    {report}", flush=True)
                kinds += report.kinds
                worst[method] = max(worst[method], report.worst)
                worst["LOG10P"] = max(worst["LOG10P"], report.worst_log10p)
                wrong += len(report.problems)
    errors = ", ".join(f"{method} {error:.1e}" for method, error in worst.items() if method != "NA")
    print(f"{kinds.total()} rows, {dict(kinds)}\nworst errors: {errors}\n{wrong} rows wrong")
    return 1 if wrong else 0


if __name__ == "__main__":
    sys.exit(main())
