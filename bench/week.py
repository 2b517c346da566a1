"""Prints what a week's 30 scans, lone scans and each option cost under the default policy.

    ./test.sh --setup && cargo build --release
    .venv/bin/python bench/week.py                      # the week, on each cohort and kind of PCs
    .venv/bin/python bench/week.py lone 'option small' --old OTHER/target/release/cofit

Each workload has a fresh cluster of 14 sites, and `marginal.py` divides its run into phases. A dosage
is one analysed person at one variant that got an estimate. The columns are medians over the turns:

    ns           all processes' CPU for each dosage, and then the workers' part
    large, small microseconds for each row: of the largest site's worker, and of the smallest's
    gate, coord  the same: of the mean gateway, and of the coordinator
    B            bytes that the mean site uploads for each row
    plan, start  CPU seconds of admission and null fits, and of the first job
    MB           the peak memory of any worker, gateway and coordinator
    Z>4          the percentage of estimates with |Z| over 4, which cost more than the others
    refit        rows that were compared with the pooled fit

With `--old`, two programs take turns, and all their rows are compared too. A further line has each
turn's CPU as a share of the old program's. Exits 1 if a row is wrong.
"""

import argparse
import multiprocessing
import os
import re
import sys
import tempfile
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from pathlib import Path
from statistics import median

ROOT = Path(__file__).resolve().parents[1]
sys.path.insert(1, str(ROOT / "tests"))

from e2e.cluster import COFIT
from e2e.ports import FOR_LOCAL_UP
from marginal import Cost, fresh_cluster, measure
from oracle import Data, Model, Report, Scan, Variant, read_results
from pooled_plink import even_sample, time_plink
from row_checks import disagreements, read_table, refit
from scan import machine, note
from workloads import LONE_TRAITS, OPTION_TRAITS, Workload, workloads

# The clusters start side by side, so each chooses from ports of its own.
PORTS_PER_CLUSTER = 150
# plink2 is timed on this workload's data and model, since it has no coefficients for each site.
PLINK_WORKLOAD = "week borealis shared"
COLUMNS = {
    "ns": Cost.ns,
    "work": lambda cost: cost.ns("worker"),
    "large": lambda cost: cost.worker_microseconds(-1),
    "small": lambda cost: cost.worker_microseconds(0),
    "gate": Cost.gateway_microseconds,
    "coord": lambda cost: 1e6 * cost.cpu["coordinator"] / cost.counts["rows"],
    "B": Cost.bytes_up,
    "plan": lambda cost: cost.planning,
    "start": lambda cost: cost.starting,
    "w MB": lambda cost: cost.peak["worker"] / 1e6,
    "g MB": lambda cost: cost.peak["gateway"] / 1e6,
    "c MB": lambda cost: cost.peak["coordinator"] / 1e6,
    "Z>4": Cost.associated_percent,
}


def common_variant(folder: Path) -> str:
    """Returns the id of a variant that is common at every site, and has no missing call."""
    data = Data(folder)

    def is_common(variant: Variant) -> bool:
        return all(0.3 < g.mean() < 1.7 for g in data.dosages(variant).values())

    return next(id_ for variant, id_ in data.listed.items() if is_common(variant))


def run(
    options: argparse.Namespace, workload: Workload, program: Path, number: int
) -> tuple[Cost, list[Scan]]:
    """Returns a workload's cost, and its scans as the oracle must know them."""
    ports = FOR_LOCAL_UP[PORTS_PER_CLUSTER * number :][:PORTS_PER_CLUSTER]
    os.environ["COFIT_PORTS"] = f"{ports[0]}-{ports[-1]}"
    data, scans = options.data / workload.cohort.name, workload.scans
    folder = Path(tempfile.mkdtemp(dir=options.scratch))
    if getattr(scans[0], "condition", ()):
        scans = [replace(scan, condition=[common_variant(data)]) for scan in scans]
    settings = {"threads": options.threads, **workload.settings}
    with fresh_cluster(program, data, folder, **settings) as cluster:
        cost, groups = measure(cluster, scans), cluster.status()["groups"]
    note(f"{workload.name}, {program}: {cost.ns():.3g} ns over {cost.counts['rows']} rows")
    return cost, [replace(scan, groups=groups, **cluster.rules) for scan in scans]


def plink_ns(options: argparse.Namespace, data: Path, scans: list[Scan], cost: Cost) -> float:
    """Times plink2 without site dummies, on all traits with the first's covariates in one run."""
    alike = [pair for pair in zip(scans, cost.results) if pair[0].covar == scans[0].covar]
    rows = even_sample(read_results(cost.results[0]), options.plink)
    first, traits = replace(scans[0], site_intercepts=False), [s.pheno for s, _ in alike[1:]]
    timing = time_plink(
        Data(data), first, rows, Path(tempfile.mkdtemp(dir=options.scratch)), traits
    )
    return timing.ns * int(rows[0]["N"]) / sum(read_table(path)["N"][0] for _, path in alike)


def to_refit(data: Path, scans: list[Scan], cost: Cost) -> list[tuple[Path, Scan, Path]]:
    """Chooses the first scan of each kind of trait, unless only a slow oracle knows its model."""

    def is_plain(scan: Scan) -> bool:
        is_special = isinstance(scan, Model) and any(
            [scan.stratum, scan.condition, scan.offsets, scan.males, scan.coding]
        )
        return not (is_special or scan.site_cat_covar)

    chosen = list(zip(scans, cost.results))[: len(LONE_TRAITS)]
    return [(data, scan, results) for scan, results in chosen if is_plain(scan)]


def show(costs: dict[str, dict[Path, list[Cost]]], refitted: dict[str, Report]) -> None:
    def line(name: str, cells: list[str]) -> None:
        print(name.ljust(max(map(len, costs), default=0)), *(cell.rjust(5) for cell in cells))

    def figures(turns: list[Cost]) -> list[str]:
        values = (median(map(column, turns)) for column in COLUMNS.values())
        return [f"{value:.3g}" if value < 100 else f"{value:.0f}" for value in values]

    def shares(column: str, ours: list[Cost], old: list[Cost]) -> str:
        ratios = (COLUMNS[column](now) / COLUMNS[column](then) for now, then in zip(ours, old))
        return " ".join([column, *(f"{ratio:.2f}" for ratio in ratios)])

    line("", [*COLUMNS, "refit"])
    for name, programs in costs.items():
        *olds, ours = programs.values()
        line(name, [*figures(ours), str(refitted[name].kinds.total())])
        for old in olds:
            line("  old", figures(old))
            line("  each turn", [shares(column, ours, old) for column in ("ns", "large")])


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("patterns", nargs="*", default=["week"], help="match the start of workloads' names")
    add("--list", action="store_true", help="print the workloads' names")
    add("--cofit", type=lambda text: Path(text).resolve(), default=COFIT)
    add(
        "--old",
        type=lambda text: Path(text).resolve(),
        help="an earlier program, to measure in alternation",
    )
    add("--data", type=Path, help="keep the data here, and reuse them if they are there already")
    add("--people", type=int, default=620_000)
    add("--variants", type=int, default=6000, help="each takes up to 3 MB; default: %(default)s")
    add("--small-people", type=int, default=40_000)
    add("--small-variants", type=int, default=20_000)
    add("--seed", type=int, default=int.from_bytes(os.urandom(3), "big"), help="default: fresh")
    add("--turns", type=int, default=3, help="for each program; 0 only writes the data; default: 3")
    add("--jobs", type=int, default=1, help="workloads that run at once; default: 1")
    add("--threads", type=int, help="for each worker; default: the cores, divided among the sites")
    add("--check", type=int, default=16, metavar="ROWS", help="to refit of a scan; default: 16")
    add("--plink", type=int, default=17, metavar="VARIANTS", help="for plink2; default: 17")
    return parser.parse_args()


def write_data(options: argparse.Namespace, chosen: list[Workload]) -> None:
    for cohort in {workload.cohort for workload in chosen}:
        size = {"people": options.people, "variants": options.variants, "seed": options.seed}
        if cohort.is_small:
            size |= {"people": options.small_people, "variants": options.small_variants}
        cohort.write(options.data, options.cofit, list(OPTION_TRAITS), **size)


def benchmark(options: argparse.Namespace, chosen: list[Workload]) -> list[str]:
    """Prints the figures, and returns what is wrong with the last turn's rows."""
    programs = [path for path in (options.old, options.cofit) if path]
    costs = {workload.name: defaultdict(list) for workload in chosen}
    checks, problems, plink = {}, [], None
    with ProcessPoolExecutor(options.jobs, multiprocessing.get_context("fork")) as pool:
        for program in programs * options.turns:
            jobs = [pool.submit(run, options, it, program, n) for n, it in enumerate(chosen)]
            for workload, job in zip(chosen, jobs):
                if error := job.exception():
                    problems.append(f"{workload.name}, {program}: {str(error)[:300]}")
                    continue
                (cost, scans), data = job.result(), options.data / workload.cohort.name
                costs[workload.name][program].append(cost)
                checks[workload.name] = data, scans, cost
        costs = {name: it for name, it in costs.items() if len(it) == len(programs)}
        checks = {name: checks[name] for name in costs}
        if options.plink and PLINK_WORKLOAD in checks:
            plink = pool.submit(plink_ns, options, *checks[PLINK_WORKLOAD])
        wanted = {name: to_refit(*it) if options.check else [] for name, it in checks.items()}
        reports = refit(wanted, options.check)
    for name, (_, scans, cost) in checks.items():
        problems += reports[name].problems
        olds = costs[name][options.old][-1].results if options.old else []
        for scan, ours, old in zip(scans, cost.results, olds):
            problems += disagreements(f"{name}, {scan.pheno}", ours, old, options.old)
    print(machine()["machine"], f"seed {options.seed}", sep="; ")
    show(costs, reports)
    if plink:
        ratio = plink.result() / median(map(Cost.ns, costs[PLINK_WORKLOAD][programs[-1]]))
        print(f"plink2: {plink.result():.3g} ns, or {ratio:.0f} times {PLINK_WORKLOAD}")
    worst = max((report.worst for report in reports.values()), default=0)
    print(f"{len(problems)} problems, worst error {worst:.1e}")
    return problems


def main() -> str | None:
    options = parse_options()
    if options.list:
        return print(*(workload.name for workload in workloads()), sep="\n")
    chosen = [it for it in workloads() if re.match("|".join(options.patterns), it.name)]
    if not chosen:
        return "no workload has such a name: see --list"
    with tempfile.TemporaryDirectory(prefix="cofit-bench-") as scratch:
        options.scratch, options.data = Path(scratch), options.data or Path(scratch)
        write_data(options, chosen)
        problems = benchmark(options, chosen) if options.turns else []
    return "\n".join(problems[:20]) or None


if __name__ == "__main__":
    sys.exit(main())
