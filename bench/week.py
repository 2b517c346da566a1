"""Prints what a week's 30 scans and a lone scan cost, beside release 0.1.0 on the same data.

    ./test.sh --setup && cargo build --release
    .venv/bin/python bench/week.py

The two programs take turns, each time on a fresh cluster of 14 sites with `min_carriers=1000`.
CPU is that of every process, and marginal: the slope between two numbers of variants. A dosage is
one analysed person at one variant that got an estimate. Every row is compared with 0.1.0's, and
some with the pooled fit. Exits 1 if a row is wrong. A missed target is only printed.
"""

import argparse
import multiprocessing
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from itertools import groupby
from pathlib import Path

import pandas as pd

ROOT = Path(__file__).resolve().parents[1]
sys.path.insert(1, str(ROOT / "tests"))

from e2e.cluster import COFIT, synth  # noqa: E402
from e2e.cohorts import COVARIATES  # noqa: E402
from marginal import fresh_cluster, measure, run  # noqa: E402
from oracle import Data, Report, Scan, compare, read_results  # noqa: E402
from pooled_plink import even_sample, time_plink  # noqa: E402
from scan import machine, note  # noqa: E402
from threadpoolctl import threadpool_limits  # noqa: E402

OLD_RELEASE_COMMIT = "f9b056e"
MIN_CARRIERS = 1000
SMALL_PEOPLE = 20_000
LONE_TRAITS = {"10% cases": "disease", "0.2% cases": "rare_disease", "quantitative": "height"}
# Each program may be 1e-6 from the pooled fit, but neither has been seen beyond a third of that.
MAX_GAP_BETWEEN_RELEASES = 1e-6


def scan_of(trait, *more_covariates):
    covariates = [*COVARIATES, *more_covariates]
    return Scan(trait, covariates, site_intercepts=True, min_carriers=MIN_CARRIERS)


def week():
    """Returns 18 scans of common traits, 6 of rare and 6 of quantitative ones."""

    def traits(common, others):
        numbered = [f"{kind}{n:02}" for kind in ("rare", "quant") for n in others]
        return [*(f"common{n:02}" for n in common), *numbered]

    return [
        *(scan_of(trait) for trait in [*LONE_TRAITS.values(), *traits(range(1, 12), [1, 2, 3])]),
        *(scan_of(trait, "PC10") for trait in traits(range(12, 15), [4])),
        *(scan_of(trait, "bmi") for trait in traits(range(15, 18), [5])),
    ]


def with_site_covariates(scan):
    """Gives each site its own coefficients for ten of the covariates."""
    own = scan.covar[1:11]
    return replace(scan, covar=[name for name in scan.covar if name not in own], site_covar=own)


def build_old_release(folder):
    note(f"Building {OLD_RELEASE_COMMIT}")
    folder.mkdir()
    archive = subprocess.check_output(["git", "-C", ROOT, "archive", OLD_RELEASE_COMMIT])
    subprocess.run(["tar", "-x", "-C", folder], input=archive, check=True)
    subprocess.run(["cargo", "build", "--release", "--locked"], cwd=folder, check=True)
    return folder / "target/release/cofit"


def read_table(path):
    return pd.read_csv(path, sep="\t", usecols=["ID", "N", "BETA", "SE", "STATUS"])


def _refit(folder, scan, results, rows):
    with threadpool_limits(1):
        return compare(Data(folder), scan, results, partial=True, sample=rows, jobs=1)


class Benchmark:
    def __init__(self, options, scratch):
        self.options, self.scratch = options, scratch
        self.old = options.old or build_old_release(scratch / "old")
        # Each figure has a pair for each turn: this release's value, and what it is compared with.
        self.figures, self.targets = defaultdict(list), {}
        self.costs, self.to_refit, self.problems = {}, {}, []
        self.rows_compared, self.worst_gap = 0, 0

    def data(self, name):
        folder, options = (self.options.data or self.scratch) / name, self.options
        if not (folder / "variants.tsv").exists():
            size = {"people": options.people, "variants": options.variants}
            if name == "small":
                size = {"people": SMALL_PEOPLE, "variants": 3 * options.variants}
            preset = "diverse" if name == "diverse" else "borealis"
            synth(folder, options.cofit, preset=preset, seed=options.seed, **size)
        return folder

    def cluster(self, program, data, **settings):
        folder = Path(tempfile.mkdtemp(dir=self.scratch))
        return fresh_cluster(program, self.data(data), folder, MIN_CARRIERS, **settings)

    def record(self, name, ours, theirs, target=""):
        self.figures[name].append((ours, theirs))
        self.targets[name] = target
        note(f"{name.strip()}: {ours:.4g} | {theirs:.4g}")

    def check_later(self, data, scans, cost, label):
        for scan, results in zip(scans, cost.long.results):
            if scan.pheno in LONE_TRAITS.values():
                self.to_refit[label, scan.pheno] = (self.data(data), scan, results)

    def both(self, data, simd, workloads):
        """Measures each list of scans with both programs. Returns this release's and 0.1.0's."""
        costs = []
        for program in (self.old, self.options.cofit):
            with self.cluster(program, data, simd=simd) as cluster:
                costs.append([measure(cluster, scans) for scans in workloads])
        for scans, old, new in zip(workloads, *costs):
            self.costs[data, simd, scans[0].pheno, len(scans)] = new
            self.check_later(data, scans, new, (data, simd, len(scans)))
            for scan, theirs, ours in zip(scans, old.long.results, new.long.results):
                self.compare_releases(scan, read_table(ours), read_table(theirs))
        return list(zip(costs[1], costs[0]))

    def compare_releases(self, scan, ours, theirs):
        """The carrier filter is stricter than 0.1.0's, so this release may withhold more."""
        published = ours["STATUS"] != "WITHHELD"
        gaps = (ours[["BETA", "SE"]] - theirs[["BETA", "SE"]]).abs().max(axis=1)
        differs = (ours["STATUS"] != theirs["STATUS"]) | (gaps > MAX_GAP_BETWEEN_RELEASES)
        self.rows_compared += gaps.count()
        self.worst_gap = max(self.worst_gap, gaps.max())
        wrong = ours["ID"][published & differs]
        self.problems += [f"{scan.pheno}, {id_}: the releases disagree" for id_ in wrong]
        if gaps.count() < 0.9 * theirs["BETA"].count():
            self.problems.append(f"{scan.pheno}: far fewer estimates than 0.1.0 gives")

    def borealis(self):
        ((new, old),) = self.both("borealis", "best", [week()])
        self.record("week, ns a dosage", new.ns(), old.ns(), "0.28, aim 0.15")
        self.record("  the workers' part", new.ns("worker"), old.ns("worker"))
        self.record("  bytes up a row a site", new.bytes_up(), old.bytes_up(), "100 B, aim 60 B")
        gateway = new.gateway_microseconds(), old.gateway_microseconds()
        self.record("  a gateway's us a row", *gateway, "0.3, aim 0.15")
        self.record("  fixed CPU, s", new.fixed_seconds(), old.fixed_seconds())
        peaks = (cost.long.meter.peak["gateway"] / 1e6 for cost in (new, old))
        self.record("  a gateway's peak MB", *peaks, "2000 MB")

    def own(self):
        """0.1.0 has no site covariates, so the comparison is with this release's usual week."""
        scans = [with_site_covariates(scan) for scan in week()]
        with self.cluster(self.options.cofit, "borealis") as cluster:
            cost = measure(cluster, scans)
        self.check_later("borealis", scans, cost, "site covariates")
        shared = self.costs["borealis", "best", "disease", len(scans)]
        self.record("ten site covariates beside none, ns", cost.ns(), shared.ns(), "1.3")
        self.record("  bytes up, with and without", cost.bytes_up(), shared.bytes_up())

    def avx2(self):
        ((new, old),) = self.both("borealis", "avx2", [week()])
        self.record("week on AVX2, ns", new.ns(), old.ns(), "0.6")

    def diverse(self):
        ((new, old),) = self.both("diverse", "best", [week()])
        self.record("diverse week, ns", new.ns(), old.ns(), "0.4")
        self.record("  diverse bytes up", new.bytes_up(), old.bytes_up(), "130 B")

    def _lone_scans(self, data, simd, label):
        workloads = [[scan_of(trait)] for trait in LONE_TRAITS.values()]
        for kind, (new, old) in zip(LONE_TRAITS, self.both(data, simd, workloads)):
            target = "0.7, aim 0.45" if (kind, label) == ("10% cases", "") else "1.1"
            self.record(f"lone{label}, {kind}, ns", new.ns(), old.ns(), target)

    def lone(self):
        self._lone_scans("borealis", "best", "")

    def narrow(self):
        for simd in ("avx2", "portable"):
            self._lone_scans("borealis", simd, f", {simd}")

    def small(self):
        self._lone_scans("small", "best", f", {SMALL_PEOPLE} people")

    def memory(self):
        """Takes a sixth of the genome, since one thread is slow at the largest site."""
        peaks = []
        for program in (self.options.cofit, self.old):
            with self.cluster(program, "borealis", threads=1) as cluster:
                peaks.append(run(cluster, week(), "1-2").meter.peak["worker"] / 1e6)
        self.record("a one-thread worker's peak MB", *peaks, "1000 MB")

    def plink(self):
        """plink2 gets no site dummies, and all traits with the same covariates in one run."""
        data, scans = Data(self.data("borealis")), week()

        def ns_a_variant(scans, results, variants):
            rows, (scan, *others) = even_sample(read_results(results), variants), scans
            scan, traits = replace(scan, site_intercepts=False), [other.pheno for other in others]
            timing = time_plink(data, scan, rows, Path(tempfile.mkdtemp(dir=self.scratch)), traits)
            return timing.ns * int(rows[0]["N"]), int(rows[0]["N"])

        lone = self.costs["borealis", "best", "disease", 1]
        ns, people = ns_a_variant(scans[:1], lone.long.results[0], 8 * self.options.sample)
        self.record("plink2 beside cofit, lone, ns", ns / people, lone.ns())

        together = self.costs["borealis", "best", "disease", len(scans)]
        results, ns = dict(zip((scan.pheno for scan in scans), together.long.results)), 0
        for _, alike in groupby(scans, lambda scan: scan.covar):
            alike = list(alike)
            ns += ns_a_variant(alike, results[alike[0].pheno], self.options.sample)[0]
        people = sum(read_table(path)["N"][0] for path in results.values())
        self.record("plink2 beside cofit, week, ns", ns / people, together.ns())

    def refit(self):
        # Each process needs about a gigabyte at full size.
        fork, report = multiprocessing.get_context("fork"), Report()
        with ProcessPoolExecutor(min(os.cpu_count(), 24), fork) as pool:
            jobs = [pool.submit(_refit, *job, self.options.check) for job in self.to_refit.values()]
            for job in jobs:
                report.add(job.result())
        self.problems += report.problems
        print(f"{report.kinds.total()} rows refitted, at most {report.worst:.1e} off")
        print(f"{self.rows_compared} rows compared with 0.1.0's, at most {self.worst_gap:.1e} off")

    def show(self):
        print("figure: this release | 0.1.0, unless named | ratios (median) | target")
        for name, pairs in self.figures.items():
            ratios = [ours / theirs for ours, theirs in pairs]
            columns = [*zip(*pairs), ratios]
            ours, theirs, each = (" ".join(f"{x:.4g}" for x in column) for column in columns)
            median = f" ({statistics.median(ratios):.3g})" * (len(pairs) > 1)
            print(f"{name}: {ours} | {theirs} | {each}{median} | {self.targets[name]}".rstrip("| "))


# Each part, with the parts whose figures it needs.
PARTS = {
    "borealis": [],
    "own": ["borealis"],
    "avx2": [],
    "diverse": [],
    "lone": [],
    "narrow": [],
    "small": [],
    "memory": [],
    "plink": ["borealis", "lone"],
}
# These take long and vary little, so they run in the first turn only.
MEASURED_ONCE = ["memory", "plink"]


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("parts", nargs="*", metavar="PART", help=f"of {', '.join(PARTS)}; default: all")
    add("--cofit", type=Path, default=COFIT)
    add("--old", type=Path, help="release 0.1.0's program; default: build it from the git history")
    add("--data", type=Path, help="keep the data here, and reuse them if they are there already")
    add("--people", type=int, default=620_000)
    add("--variants", type=int, default=20_000, help="each takes 1.5 MB of disk; default: 20000")
    add("--seed", type=int, default=int.from_bytes(os.urandom(3), "big"), help="default: fresh")
    add("--turns", type=int, default=3, help="for each program; default: 3")
    add("--check", type=int, default=16, metavar="ROWS", help="to refit of a scan; default: 16")
    add("--sample", type=int, default=33, help="variants of the week for plink2; default: 33")
    options = parser.parse_args()
    if unknown := set(options.parts) - set(PARTS):
        parser.error(f"there is no part {', '.join(unknown)}")
    wanted = {needed for part in options.parts or PARTS for needed in [part, *PARTS[part]]}

    print(*machine().values(), f"seed {options.seed}", sep="; ")
    with tempfile.TemporaryDirectory(prefix="cofit-bench-") as scratch:
        benchmark = Benchmark(options, Path(scratch))
        for turn in range(options.turns):
            for part in PARTS:
                if part in wanted and not (turn and part in MEASURED_ONCE):
                    start = time.monotonic()
                    getattr(benchmark, part)()
                    note(f"({part} took {time.monotonic() - start:.0f} s)")
        benchmark.show()
        benchmark.refit()
    return "\n".join(benchmark.problems[:20]) or 0


if __name__ == "__main__":
    sys.exit(main())
