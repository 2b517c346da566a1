"""Prints each of cofit's performance targets beside what it measures, plink2 and the baseline.

    ./test.sh --setup && cargo build --release
    .venv/bin/python bench/targets.py --baseline ../baseline/target/release/cofit

`journal/baseline.md` says how to build the baseline. CPU is that of every process from submitting
until all is published, with masks, TLS and admission on. It takes about 20 minutes and, at 20,000
variants, 11 GB of scratch space. Exits 1 if an answer is wrong.
"""

import argparse
import os
import resource
import shutil
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple
from unittest.mock import patch

sys.path.insert(1, str(Path(__file__).resolve().parents[1] / "tests"))

from e2e.cluster import COFIT, NO_ADMISSION, Cluster, synth  # noqa: E402
from e2e.cohorts import COVARIATES  # noqa: E402
from meter import Meter, cpu_seconds  # noqa: E402
from oracle import Data, Scan, compare, read_results  # noqa: E402
from pooled_plink import time_plink  # noqa: E402
from scan import machine, note  # noqa: E402

# Each with how many times less CPU than plink2 it should take.
TRAITS = {
    "disease": ("10% cases", 40),
    "rare_disease": ("0.2% cases", 15),
    "height": ("quantitative", None),
}
# In the proportions of a week's scans.
TEN = [*(f"common0{n}" for n in range(1, 7)), "rare01", "rare02", "quant01", "quant02"]


class Run(NamedTuple):
    meter: Meter
    # Of each scan.
    rows: list
    # Per variant, from the site that sent most.
    bytes_up: float

    def ns(self):
        dosages = sum(int(r["N"]) for rows in self.rows for r in rows if r["STATUS"] == "OK")
        return 1e9 * sum(self.meter.cpu.values()) / dosages


def run(cluster, *scans):
    """Submits the scans together."""
    with Meter(cluster.nodes()) as meter:
        ids = [cluster.submit(*scan.arguments()) for scan in scans]
        for scan_id in ids:
            cluster.wait(scan_id)
    rows = [read_results(cluster.results(scan_id)) for scan_id in ids]
    return Run(meter, rows, max(cluster.scan_status(ids[0])["bytes_up"].values()) / len(rows[0]))


def show(name, figure, target=""):
    print(f"{name:62}{figure:>22}   {target}", flush=True)


def size(paths):
    return sum(path.stat().st_size for path in paths if path.is_file())


class Bench:
    def __init__(self, options, scratch):
        self.options, self.scratch, self.reports = options, scratch, []
        self.folder = options.data or scratch / "data"
        if not (self.folder / "variants.tsv").exists():
            self.draw(self.folder, variants=options.variants)
        self.data = Data(self.folder)
        self.plink = {}

    def draw(self, folder, **dimensions):
        dimensions = {"people": self.options.people, "seed": self.options.seed, **dimensions}
        return synth(folder, self.options.cofit, preset="borealis", **dimensions)

    @contextmanager
    def cluster(self, folder=None, program=None, rules=None, simd="best", threads=1):
        """A fresh one, so that no scan pays for another's place in the history."""
        state, program = self.scratch / "state", program or self.options.cofit
        with patch.dict(os.environ, COFIT_SIMD=simd):
            with Cluster(folder or self.folder, state, rules, program, None, threads=threads) as it:
                yield it
        shutil.rmtree(state)

    def check(self, scan, rows):
        jobs = min(os.cpu_count(), 8)
        self.reports.append(compare(self.data, scan, rows, sample=self.options.check, jobs=jobs))

    def plink_ns(self, trait, rows):
        """Without site dummies, which would make it several times slower."""
        if trait not in self.plink:
            fitted, count = [row for row in rows if row["STATUS"] == "OK"], self.options.plink
            sample = [fitted[len(fitted) * k // count] for k in range(count)]
            timing = time_plink(self.data, Scan(trait, COVARIATES), sample, self.scratch / trait)
            self.plink[trait] = 1e9 * timing.seconds / timing.dosages
            show(f"plink2, {TRAITS[trait][0]}", f"{self.plink[trait]:.1f} ns")
        return self.plink[trait]

    def single(self):
        cases = [(trait, intercepts, "best") for trait in TRAITS for intercepts in (False, True)]
        for trait, intercepts, simd in cases + [(trait, False, "avx2") for trait in TRAITS]:
            scan, (name, times) = Scan(trait, COVARIATES, site_intercepts=intercepts), TRAITS[trait]
            with self.cluster(simd=simd) as cluster:
                done = run(cluster, scan)
            ratio = self.plink_ns(trait, done.rows[0]) / done.ns()
            name += ", site intercepts" * intercepts + ", AVX2" * (simd == "avx2")
            target = f"at least {times}x" if times and simd == "best" else ""
            show(f"cofit, {name}", f"{done.ns():.2f} ns, {ratio:.0f}x less", target)
            if simd == "best":
                target = "at most 500" * (trait == "disease")
                show("    bytes up a variant a site", f"{done.bytes_up:.0f}", target)
            self.check(scan, done.rows[0])

    def baseline(self):
        if not self.options.baseline:
            return note("No --baseline was given")
        # On so few variants start-up would count, so a scan of fewer still is taken off.
        folders = [self.draw(self.scratch / f"few{count}", variants=count) for count in (16, 400)]
        for trait, (name, _) in TRAITS.items():
            runs = []
            for folder in folders:
                with self.cluster(folder, self.options.baseline, threads=4) as cluster:
                    runs.append(run(cluster, Scan(trait, COVARIATES)))
            cpu = [sum(done.meter.cpu.values()) for done in runs]
            dosages = [seconds / done.ns() for seconds, done in zip(cpu, runs)]
            ns = (cpu[1] - cpu[0]) / (dosages[1] - dosages[0])
            show(f"baseline, {name}", f"{ns:.0f} ns, {runs[1].bytes_up:.0f} bytes")

    def ten(self):
        scans = [Scan(trait, COVARIATES, site_intercepts=True) for trait in TEN]
        with self.cluster() as cluster:
            apart = [run(cluster, scan).meter for scan in scans]
        with self.cluster() as cluster:
            store = size((self.scratch / "state").glob("**/store/*"))
            together = run(cluster, *scans)
        meter, cpu = together.meter, sum(sum(meter.cpu.values()) for meter in apart)
        show("ten scans together", f"{together.ns():.2f} ns")
        show("    of their CPU one by one", f"{sum(meter.cpu.values()) / cpu:.2f}", "at most 0.7")
        reads = f"{meter.read / store:.1f}, not {sum(one.read for one in apart) / store:.1f}"
        show("    times that they read the store", reads, "about once")
        for role, limit in (("coordinator", 2000), ("gateway", 2000), ("worker", 1000)):
            show(
                f"    peak memory of a {role}",
                f"{meter.peak[role] / 1e6:.0f} MB",
                f"at most {limit}",
            )
        for scan, rows in list(zip(scans, together.rows))[::3]:
            self.check(scan, rows)

    def store(self):
        before = resource.getrusage(resource.RUSAGE_CHILDREN)
        with self.cluster() as cluster:
            after = resource.getrusage(resource.RUSAGE_CHILDREN)
            # All of `local up` counts, and so do the keys and the freeze.
            cpu = (
                sum(after[:2])
                - sum(before[:2])
                + sum(cpu_seconds(n["pid"]) for n in cluster.nodes())
            )
            store = size((self.scratch / "state").glob("**/store/*"))
        dosages = len(self.data.listed) * sum(len(site.people) for site in self.data.sites.values())
        ratio = store / size(self.folder.glob("sites/*/*.pgen"))
        show("the store over its PGEN", f"{ratio:.2f}", "at most 1.25")
        show("importing PGEN", f"{1e9 * cpu / dosages:.2f} ns", "at most 5")

    def threads(self):
        """On one site as large as Borealis's largest."""
        people = round(self.options.people * 212 / 620)
        folder = self.draw(
            self.scratch / "one", sites=1, people=people, variants=self.options.variants
        )
        rules, walls = {**NO_ADMISSION, "min_carriers": 0}, {}
        for threads in (1, 4, 16):
            with self.cluster(folder, rules=rules, threads=threads) as cluster:
                walls[threads] = steady_seconds(cluster, Scan("disease", COVARIATES))
            share = walls[1] / walls[threads] / threads
            if threads > 1:
                show(
                    f"a site's throughput on {threads} threads, of linear",
                    f"{share:.2f}",
                    "at least 0.85",
                )
        shutil.rmtree(folder)


def steady_seconds(cluster, scan):
    """Seconds a byte read in the middle of a scan, which leaves out the null fit and stragglers."""
    meter, samples = Meter(cluster.nodes()), []
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(cluster.wait, cluster.submit(*scan.arguments()))
        while not waiting.done():
            samples.append((time.monotonic(), meter.read_so_far()))
            time.sleep(0.002)
        waiting.result()
    first, last = samples[0][1], samples[-1][1]
    busy = [(at, read) for at, read in samples if 0.15 < (read - first) / (last - first) < 0.85]
    return (busy[-1][0] - busy[0][0]) / (busy[-1][1] - busy[0][1])


def main():
    parts = ["single", "baseline", "ten", "store", "threads"]
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("parts", nargs="*", metavar="PART", help=f"of {', '.join(parts)}; default: all")
    add("--cofit", type=Path, default=COFIT)
    add("--baseline", type=Path, help="the program built from the tag `baseline`")
    add("--data", type=Path, help="keep the data here, and reuse them if they are there already")
    add("--scratch", type=Path, help="default: $TMPDIR")
    add("--variants", type=int, default=20_000)
    add("--people", type=int, default=620_000)
    add("--seed", type=int, default=int.from_bytes(os.urandom(3), "big"), help="default: fresh")
    add("--check", type=int, default=48, metavar="ROWS", help="of each scan; default: 48")
    add("--plink", type=int, default=200, metavar="VARIANTS", help="default: 200")
    options = parser.parse_args()

    print(
        *(f"{name}: {value}" for name, value in machine().items()),
        f"seed: {options.seed}",
        sep="\n",
    )
    with tempfile.TemporaryDirectory(prefix="cofit-bench-", dir=options.scratch) as scratch:
        bench = Bench(options, Path(scratch))
        for part in options.parts or parts:
            getattr(bench, part)()
    wrong = [str(report) for report in bench.reports if report.problems]
    if bench.reports:
        rows, worst = (
            sum(r.kinds.total() for r in bench.reports),
            max(r.worst for r in bench.reports),
        )
        show(f"worst error in {rows} rows refitted", f"{worst:.1e}", "near 1e-7")
    return "\n".join(wrong) or 0


if __name__ == "__main__":
    sys.exit(main())
