"""Prints the targets for one scan, memory, the store and threads beside what it measures.

    ./test.sh --setup && cargo build --release
    .venv/bin/python bench/targets.py --baseline ../baseline/target/release/cofit

`journal/baseline.md` says how to build the baseline. CPU is that of every process from submitting
until all is published, with masks, TLS and admission on, per dosage of the rows that got an estimate.
At 20,000 variants it takes 27 GB of scratch space. `bench/week.py` measures scans that run together.
Exits 1 if a row is wrong or plink2 disagrees with it. A missed target is only printed.
"""

import argparse
import multiprocessing
import os
import resource
import shutil
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple
from unittest.mock import patch

sys.path.insert(1, str(Path(__file__).resolve().parents[1] / "tests"))

from e2e.cluster import COFIT, NO_ADMISSION, Cluster, synth, until  # noqa: E402
from e2e.cohorts import COVARIATES, plink2  # noqa: E402
from meter import Meter, cpu_seconds  # noqa: E402
from oracle import Data, Scan, compare  # noqa: E402
from pooled_plink import even_sample, time_plink  # noqa: E402
from scaling import machine_scaling, throughput_of  # noqa: E402
from scan import machine, note, read_any_results  # noqa: E402
from threadpoolctl import threadpool_limits  # noqa: E402

# Each with how many times less CPU than plink2 it should take.
TRAITS = {
    "disease": ("10% cases", 40),
    "rare_disease": ("0.2% cases", 15),
    "height": ("quantitative", None),
}
# A worker's is for each thread.
MAX_MEGABYTES = {"coordinator": 2000, "gateway": 2000, "worker": 1000}
GENOME_VARIANTS = 9_000_000


class Run(NamedTuple):
    meter: Meter
    # One for each scan.
    results: list
    # Per variant, from the site that sent most.
    bytes_up: float
    dosages: int

    @property
    def cpu(self):
        return sum(self.meter.cpu.values())

    @property
    def ns(self):
        return 1e9 * self.cpu / self.dosages


def run(cluster, *scans):
    """Submits the scans together."""
    with Meter(cluster.nodes()) as meter:
        ids = [cluster.submit(*scan.arguments()) for scan in scans]
        for scan_id in ids:
            cluster.wait(scan_id)
    results, status = [cluster.results(scan_id) for scan_id in ids], cluster.scan_status(ids[0])
    fitted = (row for path in results for row in read_any_results(path) if row["STATUS"] == "OK")
    bytes_up = max(status["bytes_up"].values()) / status["variants"]
    return Run(meter, results, bytes_up, sum(int(row["N"]) for row in fitted))


def show(name, figure, target="", met=None):
    verdict = {None: "", True: ": met", False: ": MISSED"}[met]
    print(f"{name:58}{figure:>32}   {target}{verdict}".rstrip(), flush=True)


def at_most(name, figure, limit, text):
    show(name, text.format(figure), f"at most {limit}", figure <= limit)


def size(paths):
    return sum(path.stat().st_size for path in paths if path.is_file())


def store_bytes(cluster):
    return size(cluster.state.glob("**/store/*"))


def extract(folder, rows, out):
    """A copy of a consortium's folder, with only the variants of `rows`."""
    out.mkdir()
    names = ["CHROM", "POS", "ID", "REF", "ALT"]
    lines = [names, *([row[name] for name in names] for row in rows)]
    (out / "variants.tsv").write_text("".join("\t".join(line) + "\n" for line in lines))
    (out / "places").write_text("".join("{CHROM} {POS} {POS}\n".format(**row) for row in rows))
    for site in (folder / "sites").iterdir():
        copy = out / "sites" / site.name
        copy.mkdir(parents=True)
        for name in ("phenotypes.tsv", "declarations.toml"):
            (copy / name).symlink_to((site / name).resolve())
        source = ["--pfile", site / "genotypes", "--extract", "bed1", out / "places"]
        plink2(*source, "--make-pgen", "--out", copy / "genotypes")
        (copy / "genotypes.log").unlink()
    return out


def _refit(folder, scan, results, rows):
    with threadpool_limits(1):
        return compare(Data(folder), scan, results, sample=rows, jobs=1)


class Benchmarks:
    def __init__(self, options, scratch):
        self.options, self.scratch = options, scratch
        self.folder = options.data or scratch / "data"
        if (self.folder / "variants.tsv").exists():
            print(f"data: those in {self.folder}, whatever the seed")
        else:
            self.draw(self.folder, variants=options.variants)
        self.data = Data(self.folder)
        self.unchecked, self.problems, self.alone = [], [], {}

    def draw(self, folder, **dimensions):
        dimensions = {"people": self.options.people, "seed": self.options.seed, **dimensions}
        return synth(folder, self.options.cofit, preset="borealis", **dimensions)

    @contextmanager
    def cluster(self, folder=None, program=None, rules=None, simd="best", threads=None):
        """A fresh one, so that no scan pays for another's place in the history."""
        state, program = self.scratch / "state", program or self.options.cofit
        threads = threads or self.options.threads
        with patch.dict(os.environ, COFIT_SIMD=simd):
            with Cluster(folder or self.folder, state, rules, program, None, threads=threads) as it:
                yield it
        shutil.rmtree(state)

    def check(self, scan, results, folder=None):
        """Later, so that the oracle disturbs no timing."""
        self.unchecked.append((folder or self.folder, scan, results, self.options.check))

    def refit(self):
        if not self.unchecked:
            return
        # Each process needs about a gigabyte at full size.
        fork, jobs = multiprocessing.get_context("fork"), min(os.cpu_count(), 16)
        with ProcessPoolExecutor(jobs, fork) as pool:
            reports = list(pool.map(_refit, *zip(*self.unchecked)))
        wrong = [str(report) for report in reports if report.problems]
        rows, worst = sum(r.kinds.total() for r in reports), max(r.worst for r in reports)
        name = f"worst error in {rows} rows of {len(reports)} scans, refitted"
        show(name, f"{worst:.1e}", "all within 1e-6", not wrong)
        self.problems += wrong

    def scan_alone(self, trait, intercepts=False, simd="best"):
        """Runs once, however many parts compare with it."""
        if (key := (trait, intercepts, simd)) not in self.alone:
            scan = Scan(trait, COVARIATES, site_intercepts=intercepts)
            with self.cluster(simd=simd) as cluster:
                self.alone[key] = run(cluster, scan)
            self.check(scan, self.alone[key].results[0])
        return self.alone[key]

    def sample(self, trait):
        return even_sample(read_any_results(self.scan_alone(trait).results[0]), self.options.sample)

    def plink_ns(self, trait):
        """Without site dummies, which would make it several times slower."""
        scan, folder = Scan(trait, COVARIATES), self.scratch / "plink"
        timing = time_plink(self.data, scan, self.sample(trait), folder)
        name = f"plink2, {TRAITS[trait][0]}, on {timing.variants} variants"
        show(name, f"{timing.ns:.1f} ns")
        show("    on each quarter of them", " ".join(f"{ns:.1f}" for ns in timing.parts_ns))
        name = f"    its BETA from cofit's, in the {len(timing.gaps)} fitted alike"
        show(name, f"at most {timing.gaps.max():.1e} SE", "the same data", not timing.problems)
        self.problems += timing.problems
        shutil.rmtree(folder)
        return timing.ns

    def single(self):
        for trait, (title, times) in TRAITS.items():
            plink_ns = self.plink_ns(trait)
            for simd, intercepts in [(s, i) for s in ("best", "avx2") for i in (False, True)]:
                done = self.scan_alone(trait, intercepts, simd)
                name = title + ", site intercepts" * intercepts + ", AVX2" * (simd == "avx2")
                ratio = plink_ns / done.ns
                target = (f"at least {times}x", ratio >= times) if times and simd == "best" else ()
                show(f"cofit, {name}", f"{done.ns:.2f} ns, {ratio:.1f}x less", *target)
                if target and trait == "disease":
                    show("    the aim beyond that", f"{ratio:.1f}x", "100x", ratio >= 100)
                    at_most("    bytes up a variant a site", done.bytes_up, 500, "{:.0f}")
                elif simd == "best":
                    show("    bytes up a variant a site", f"{done.bytes_up:.0f}")

    def baseline(self):
        """Start-up is left out by subtracting a scan of one variant."""
        if not self.options.baseline:
            return note("No --baseline was given")
        cases = [(trait, intercepts) for trait in TRAITS for intercepts in (False, True)]
        sample, runs = self.sample("disease"), []
        for rows in ([min(sample, key=lambda row: float(row["SE"]))], sample):
            folder = extract(self.folder, rows, self.scratch / "sample")
            with self.cluster(folder, self.options.baseline) as cluster:
                scans = [Scan(trait, COVARIATES, site_intercepts=own) for trait, own in cases]
                runs.append([run(cluster, scan) for scan in scans])
            shutil.rmtree(folder)
        for (trait, intercepts), one, many in zip(cases, *runs):
            ns = 1e9 * (many.cpu - one.cpu) / (many.dosages - one.dosages)
            bytes_up = (many.bytes_up * len(sample) - one.bytes_up) / (len(sample) - 1)
            times = ns / self.scan_alone(trait, intercepts).ns
            name = f"baseline, {TRAITS[trait][0]}" + ", site intercepts" * intercepts
            show(name, f"{ns:.0f} ns ({times:.0f}x), {bytes_up:.0f} bytes")

    def late(self):
        """With one thread a worker, so that the first scan lasts until the second is admitted."""
        scans = [Scan(trait, COVARIATES) for trait in ("common01", "common02")]
        ids, before = [], []
        with self.cluster(threads=1) as cluster:
            with Meter(cluster.nodes()) as meter:
                for scan in scans:
                    ids.append(cluster.submit(*scan.arguments()))
                    until(lambda: cluster.scan_status(ids[-1])["published"], "a first batch")
                    before.append(cluster.scan_status(ids[0]))
                first_rows = read_any_results(cluster.results(ids[1]))
                for scan_id in ids:
                    cluster.wait(scan_id)
            for scan, scan_id in zip(scans, ids):
                self.check(scan, cluster.results(scan_id))
            store = store_bytes(cluster)
        listed = list(self.data.listed.values())
        start = listed.index(first_rows[0]["ID"]) / len(listed)
        sent, served = (status["published"] / len(listed) for status in before)
        show("a late scan: submitted when the first had published", f"{sent:.0%}")
        show("    its first rows came when the first had published", f"{served:.0%}")
        name = "    and they start so far into the genome"
        show(name, f"{start:.0%}", "joins the pass", start > 0 and served < 1)
        show("    times that the two read the store", f"{meter.read / store:.2f}")
        peak = meter.peak["worker"] / 1e6
        at_most("    peak memory of a one-thread worker", peak, 1000, "{:.0f} MB")

    def peaks(self, folder):
        """In megabytes, for one scan with one thread a worker."""
        scan = Scan("disease", COVARIATES)
        with self.cluster(folder, threads=1) as cluster:
            done = run(cluster, scan)
        self.check(scan, done.results[0], folder)
        return {role: peak / 1e6 for role, peak in done.meter.peak.items()}

    def memory(self):
        """Growth shows only over many variants, so it is measured on few people, and added."""
        full = self.peaks(self.folder)
        few, many = (times * self.options.variants for times in (10, 40))
        people = max(self.options.people // 100, 6000)
        small, large = (
            self.peaks(self.draw(self.scratch / f"{n}", people=people, sites=5, variants=n))
            for n in (few, many)
        )
        for role, limit in MAX_MEGABYTES.items():
            name = f"peak memory of a {role}" + ", on one thread" * (role == "worker")
            at_most(name, full[role], limit, "{:.0f} MB")
            name = f"    with {people} people, at {few} and {many} variants"
            show(name, f"{small[role]:.0f} and {large[role]:.0f} MB")
            growth = max(large[role] - small[role], 0) / (many - few)
            name = f"    projected to {GENOME_VARIANTS} variants, at {1e6 * growth:.0f} bytes each"
            at_most(name, full[role] + growth * GENOME_VARIANTS, limit, "{:.0f} MB")

    def store(self):
        before = resource.getrusage(resource.RUSAGE_CHILDREN)
        with self.cluster() as cluster:
            after = resource.getrusage(resource.RUSAGE_CHILDREN)
            # All of `local up` counts, and so do the keys and the freeze.
            cpu = sum(after[:2]) - sum(before[:2])
            cpu += sum(cpu_seconds(node["pid"]) for node in cluster.nodes())
            store = store_bytes(cluster)
        dosages = sum(len(site.places) * len(site.people) for site in self.data.sites.values())
        ratio = store / size(self.folder.glob("sites/*/*.pgen"))
        at_most("the store over its PGEN", ratio, 1.25, "{:.2f}")
        at_most("importing PGEN", 1e9 * cpu / dosages, 5, "{:.2f} ns")

    def threads(self):
        """On one site as large as Borealis's largest, and a scan long enough to have a middle."""
        people, variants = round(self.options.people * 212 / 620), 6 * self.options.variants
        folder = self.draw(self.scratch / "one", sites=1, people=people, variants=variants)
        rules, paces = {**NO_ADMISSION, "min_carriers": 0}, {}
        for threads in (1, 4, 8, 16):
            with self.cluster(folder, rules=rules, threads=threads) as cluster:
                pace = paces[threads] = throughput_of(cluster, Scan("disease", COVARIATES))
            if threads == 1:
                continue
            share = pace.scans_a_second / paces[1].scans_a_second / threads
            name = f"a site's throughput on {threads} threads, of linear"
            show(name, f"{share:.2f}", "at least 0.85", share >= 0.85)
            parts = f"{pace.busy_threads:.1f} busy, {pace.cpu / paces[1].cpu:.2f} times the CPU"
            show("    threads", parts)
            whole = paces[1].seconds / pace.seconds / threads
            show("    with the scan's start and end", f"{whole:.2f}, in {pace.seconds:.1f} s")
            show("    the machine, on sums that share nothing", f"{machine_scaling(threads):.2f}")
        shutil.rmtree(folder)


def main():
    parts = ["single", "baseline", "late", "memory", "store", "threads"]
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
    add("--threads", type=int, help="for each site's worker; default: cofit's own choice")
    add("--check", type=int, default=32, metavar="ROWS", help="of each scan; default: 32")
    add("--sample", type=int, default=512, help="variants for plink2 and baseline; default: 512")
    options = parser.parse_args()
    if unknown := set(options.parts) - set(parts):
        parser.error(f"there is no part {', '.join(unknown)}")

    print(
        *(f"{name}: {value}" for name, value in machine().items()),
        f"seed: {options.seed}",
        sep="\n",
    )
    with tempfile.TemporaryDirectory(prefix="cofit-bench-", dir=options.scratch) as scratch:
        bench = Benchmarks(options, Path(scratch))
        for part in [*(options.parts or parts), "refit"]:
            start = time.monotonic()
            getattr(bench, part)()
            note(f"({part} took {time.monotonic() - start:.0f} s)")
    return "\n".join(bench.problems) or 0


if __name__ == "__main__":
    sys.exit(main())
