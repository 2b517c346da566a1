"""Compares over 500,000 rows of freshly drawn, awkward cohorts and scans with the pooled fit.

    ./test.sh --setup && cargo build --release
    .venv/bin/python bench/fresh_rows

Every column of every fitted row is checked. Exits 1 if any row is wrong, or if a scan fails
although its pooled model exists.
"""

import argparse
import multiprocessing
import os
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from itertools import repeat
from pathlib import Path

sys.path.insert(1, str(Path(__file__).resolve().parents[2] / "tests"))

from check import Checker  # noqa: E402
from cohort import Cohort  # noqa: E402
from e2e.cluster import COFIT, NO_ADMISSION, Cluster, until  # noqa: E402
from e2e.ports import FOR_LOCAL_UP  # noqa: E402
from oracle import Model, Report, read_results  # noqa: E402
from threadpoolctl import threadpool_limits  # noqa: E402

# The cohorts take these numbers of people and variants in turn.
SIZES = [(4_000, 1_800), (12_000, 700), (1_500, 2_400), (120_000, 120), (6_000, 1_200)]
SIZES += [(40_000, 300), (2_500, 2_400), (300_000, 100)]
# The clusters start side by side, so each chooses from ports of its own.
PORTS_PER_CLUSTER = 200
RULES = {**NO_ADMISSION, "min_carriers": 3}


def scan(cluster: Cluster, cohort: Cohort, models: list[Model]) -> list[Path | str]:
    """Runs the scans together. Returns each one's results file, or why it has none."""
    ids = [cluster.submit(*model.arguments()) for model in models]
    if cohort.has_withdrawals:

        def has_begun() -> bool:
            status = cluster.scan_status(ids[len(ids) // 2])
            return bool(status["published"] or status["state"] == "failed")

        until(has_begun, "a row", cluster.timeout, interval_s=0.2)
        cohort.withdraw(cluster.data)
        running = sum(cluster.scan_status(id_)["state"] != "complete" for id_ in ids)
        print(f"{running} scans were unfinished after the withdrawals", flush=True)
    outcomes = [cluster.outcome(id_) for id_ in ids]
    return [
        cluster.results(id_) if outcome["state"] == "complete" else str(outcome["reason"])
        for id_, outcome in zip(ids, outcomes)
    ]


def check(options: argparse.Namespace, number: int) -> Report:
    people, variants = SIZES[number % len(SIZES)]
    cohort, whole = Cohort(people, [options.seed, number]), Report()
    models = cohort.draw_scans(options.scans)
    ports = FOR_LOCAL_UP[PORTS_PER_CLUSTER * number % len(FOR_LOCAL_UP) :][:PORTS_PER_CLUSTER]
    os.environ.update(COFIT_SIMD=cohort.simd, COFIT_PORTS=f"{ports[0]}-{ports[-1]}")
    with tempfile.TemporaryDirectory(prefix="cofit-rows-") as scratch, threadpool_limits(1):
        folder = options.keep / str(number) if options.keep else Path(scratch)
        data = cohort.write(folder / "data", max(6, round(variants * options.share)))
        nodes = {"workers": 1 + (number % 5 == 3), "threads": 1 + (number % 3 == 1)}
        with Cluster(data, folder / "state", RULES, options.cofit, 1800, **nodes) as cluster:
            outcomes = scan(cluster, cohort, models)
        checker = Checker(data)
        for model, outcome in zip(models, outcomes):
            try:
                if not isinstance(outcome, str):
                    report = checker.check(model, read_results(outcome))
                elif checker.has_model(model, RULES["min_carriers"]):
                    report = Report([f"the scan failed: {outcome}"])
                else:
                    report = Report()
            except (ArithmeticError, ValueError) as error:
                report = Report([f"the pooled fit failed: {error!r}"])
            if report.problems or report.worst > options.show:
                print(f"cohort {number}, {' '.join(model.arguments())}: {report}", flush=True)
            whole.add(report)
    print(f"cohort {number} ({cohort}): {str(whole).splitlines()[0]}", flush=True)
    return whole


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--cofit", type=Path, default=COFIT)
    add("--seed", type=int, default=int.from_bytes(os.urandom(3), "big"), help="default: fresh")
    add("--share", type=float, default=1, help="of the variants; default: 1")
    add("--cohorts", type=int, default=4 * len(SIZES), help="default: %(default)s")
    add("--scans", type=int, default=24, help="at once on each cohort; default: %(default)s")
    add("--only", type=int, nargs="+", metavar="N", help="these cohorts, counting from 0")
    add("--show", type=float, default=5e-7, help="name the scans with a larger error")
    add("--keep", type=Path, metavar="DIR", help="leave the data and the results here")
    add("--jobs", type=int, default=os.cpu_count())
    options, whole = parser.parse_args(), Report()
    print(f"seed {options.seed}", flush=True)
    with ProcessPoolExecutor(options.jobs, multiprocessing.get_context("fork")) as pool:
        for report in pool.map(check, repeat(options), options.only or range(options.cohorts)):
            whole.add(report)
    print(str(whole).splitlines()[0])
    return 1 if whole.problems else 0


if __name__ == "__main__":
    sys.exit(main())
