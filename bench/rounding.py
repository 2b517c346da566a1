"""Compares rows whose rounding errors do not average out with fits in extended precision.

    ./test.sh --setup && cargo build --release
    .venv/bin/python bench/rounding.py

Every scan runs once together with others and once alone. Exits 1 if any row is wrong.
"""

import argparse
import multiprocessing
import os
import sys
import tempfile
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from itertools import product, repeat
from pathlib import Path

sys.path.insert(1, str(Path(__file__).resolve().parents[1] / "tests"))

from e2e.cluster import COFIT, Cluster  # noqa: E402
from e2e.hostile_groups import run_together  # noqa: E402
from e2e.ports import FOR_LOCAL_UP  # noqa: E402
from e2e.rounding_cohort import (  # noqa: E402
    AFFECTED,
    CASE_RATES,
    RULES,
    UNITS,
    Model,
    RoundingCohort,
)
from oracle import Report, read_results  # noqa: E402
from threadpoolctl import threadpool_limits  # noqa: E402

# Each cohort's people, variants and value of COFIT_SIMD. It has 74 rows for each variant.
COHORTS = [
    (20_000, 100, "best"),
    (2_000, 600, "best"),
    (6_000, 250, "avx2"),
    (1_200, 450, "portable"),
]
GROUPS = [
    [Model(trait, "age", *options) for trait in [*UNITS, *CASE_RATES]]
    for options in product([False, True], repeat=2)
] + [[Model(trait, "year", site_intercepts=True) for trait in AFFECTED]]
# The clusters start side by side, so each chooses from ports of its own.
PORTS_PER_CLUSTER = 200


def scan(program, data, state):
    """Returns each model's rows from the scans that ran together, and from those that ran alone."""
    rows = {}
    with Cluster(data, state, RULES, program, timeout=1800) as cluster:
        for group in GROUPS:
            ids = run_together(cluster, [model.arguments() for model in group])
            for model, scan_id in zip(group, ids):
                rows[model, "together"] = read_results(cluster.results(scan_id))
                rows[model, "alone"] = read_results(cluster.scan(*model.arguments()))
    return rows


def check(options, number):
    """Returns a report for each program, model and way of running it."""
    people, variants, simd = COHORTS[number % len(COHORTS)]
    ports = FOR_LOCAL_UP[PORTS_PER_CLUSTER * number :][:PORTS_PER_CLUSTER]
    os.environ.update(COFIT_SIMD=simd, COFIT_PORTS=f"{ports[0]}-{ports[-1]}")
    cohort = RoundingCohort(people, round(variants * options.share), [options.seed, number])
    reports = {}
    with tempfile.TemporaryDirectory(prefix="cofit-rounding-") as scratch, threadpool_limits(1):
        data, fits = cohort.write(Path(scratch) / "data"), {}
        for place, program in enumerate(options.cofit):
            so_far = Report()
            for (model, way), rows in scan(program, data, Path(scratch) / f"state{place}").items():
                fits[model] = fits.get(model) or cohort.fits(model)
                report = reports[program, model, way] = cohort.compare(rows, fits[model])
                where = f"cohort {number}, {' '.join(model.arguments())}, {way}"
                report.problems = [f"{where}: {text}" for text in report.problems]
                so_far.add(report)
            print(f"{program}, cohort {number}: {so_far}", flush=True)
    return reports


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--cofit", type=Path, nargs="+", default=[COFIT], help="the programs to compare")
    add("--seed", type=int, default=int.from_bytes(os.urandom(3), "big"), help="default: fresh")
    add("--share", type=float, default=1, help="of the variants; default: 1")
    add("--cohorts", type=int, default=2 * len(COHORTS), help="default: %(default)s")
    add("--jobs", type=int, default=os.cpu_count())
    options = parser.parse_args()

    whole, parts = defaultdict(Report), defaultdict(Report)
    with ProcessPoolExecutor(options.jobs, multiprocessing.get_context("fork")) as pool:
        for reports in pool.map(check, repeat(options), range(options.cohorts)):
            for (program, model, way), report in reports.items():
                whole[program].add(report)
                parts[program, model.trait.rstrip("0123456789"), way].add(report)
    for program, report in whole.items():
        print(f"{program}: rows, wrong, without an estimate, and worst error in BETA or SE")
        for (of, trait, way), part in parts.items():
            counts = part.kinds.total(), len(part.problems), part.kinds["NO_CONVERGENCE"]
            if of == program:
                print("{:7} {:5} {:5}".format(*counts), f"{part.worst:.1e} {trait}, {way}")
        print(f"seed {options.seed}: {report}")
    return 1 if any(report.problems for report in whole.values()) else 0


if __name__ == "__main__":
    sys.exit(main())
