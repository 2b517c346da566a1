"""Times one scan of the Borealis preset beside plink2, and checks its answers.

    ./test.sh --setup && cargo build --release
    .venv/bin/python bench/scan.py --variants 20000

A dosage is one analysed person at one variant that got an estimate. CPU is that of every node and
of the analyst's commands, from submitting until all is published. Exits 1 if an answer is wrong.
"""

import argparse
import csv
import json
import os
import sys
import tempfile
from dataclasses import replace
from pathlib import Path

sys.path.insert(1, str(Path(__file__).resolve().parents[1] / "tests"))

from e2e.cluster import COFIT, Cluster, synth  # noqa: E402
from e2e.cohorts import COVARIATES  # noqa: E402
from meter import Meter  # noqa: E402
from oracle import Data, Scan, compare, read_results  # noqa: E402
from pooled_plink import even_sample, time_plink  # noqa: E402
from row_checks import disagreements  # noqa: E402


def parse_options():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--cofit", type=Path, default=COFIT, help="the program to time; default: this checkout's")
    add("--old", type=Path, help="an earlier program, such as the baseline, to time first")
    add("--data", type=Path, help="keep the data here, and reuse them if they are there already")
    add("--scratch", type=Path, help="where to put the cluster's stores; default: $TMPDIR")
    add("--variants", type=int, default=4000, help="each takes 0.6 MB of disk; default: 4000")
    add("--people", type=int, default=620_000)
    add("--seed", type=int, default=int.from_bytes(os.urandom(3), "big"), help="default: fresh")
    add("--pheno", default="disease", help="disease (10%% cases), rare_disease (0.2%%), height")
    add("--site-intercepts", action="store_true")
    add("--threads", type=int, help="for each site's worker; default: cofit's own choice")
    add("--rule", action="append", default=[], metavar="NAME=VALUE", help="for `local up`")
    add("--check", type=int, default=200, metavar="ROWS", help="rows to refit; default: 200")
    add("--plink", type=int, default=400, metavar="VARIANTS", help="default: 400; 0 skips plink2")
    add("--json", type=Path, metavar="FILE", help="also write the figures here")
    return parser.parse_args()


def note(text):
    print(text, file=sys.stderr, flush=True)


def prepare_data(options, scratch):
    folder = options.data or scratch / "data"
    if (folder / "variants.tsv").exists():
        note(f"Reusing {folder}")
        return folder
    note(f"Drawing {options.people} people at {options.variants} variants, seed {options.seed}")
    dimensions = {name: getattr(options, name) for name in ("people", "variants", "seed")}
    # Always by this checkout's program, so that older ones are timed on the same data.
    return synth(folder, preset="borealis", **dimensions)


def read_any_results(path):
    """Unlike the oracle's reader, this takes the baseline's fewer columns."""
    with open(path, newline="") as file:
        return list(csv.DictReader(file, delimiter="\t"))


def time_cofit(options, program, folder, scan, rules, scratch):
    """Returns the exported file and the figures."""
    note("Importing, and starting the cluster")
    settings = {"program": program, "timeout": None, "threads": options.threads}
    with Cluster(folder, scratch / "state", rules, **settings) as cluster:
        note("Scanning")
        with Meter(cluster.nodes()) as meter:
            scan_id = cluster.submit(*scan.arguments())
            cluster.wait(scan_id)
        bytes_up = cluster.scan_status(scan_id)["bytes_up"]
        results = cluster.results(scan_id)
    rows = read_any_results(results)
    dosages = sum(int(row["N"]) for row in rows if row["STATUS"] == "OK")
    return results, {
        "people analysed": int(rows[0]["N"]),
        "variants": len(rows),
        "variants with an estimate": sum(row["STATUS"] == "OK" for row in rows),
        "variants fitted by log-F": sum(row["METHOD"] == "LOGF" for row in rows),
        "wall s": meter.wall,
        "CPU s": sum(meter.cpu.values()),
        "CPU ns per dosage": 1e9 * sum(meter.cpu.values()) / dosages,
        **{f"CPU ns per dosage, {role}": 1e9 * s / dosages for role, s in meter.cpu.items()},
        "peak MB, all nodes at once": meter.peak_in_all / 1e6,
        **{f"peak MB, one {role}": peak / 1e6 for role, peak in meter.peak.items()},
        "bytes up per variant per site, mean": sum(bytes_up.values()) / len(bytes_up) / len(rows),
        "bytes up per variant per site, most": max(bytes_up.values()) / len(rows),
        "bytes read by workers per dosage": meter.read / dosages,
    }


def plink_figures(data, scan, rows, count, scratch, our_ns):
    """Returns the figures, and where plink2 disagrees."""
    sample = even_sample(rows, max(count, 8))
    note(f"Timing plink2 on {len(sample)} variants")
    # Site dummies make plink2 several times slower, so the ratio to its plain fit is always given.
    scans = {"plink2": replace(scan, site_intercepts=False)}
    if scan.site_intercepts:
        scans["plink2 with site dummies"] = scan
    figures, problems = {"plink2 variants": len(sample)}, []
    for name, theirs in scans.items():
        timing = time_plink(data, theirs, sample, scratch / "plink")
        figures |= {
            f"{name}: start-up s, left out": timing.startup_seconds,
            f"{name}: CPU ns per dosage": timing.ns,
            f"{name}: in parts of the sample": " ".join(f"{ns:.0f}" for ns in timing.parts_ns),
            f"{name}: times cofit's CPU": timing.ns / our_ns,
        }
        if theirs == scan:
            figures[f"{name}: worst BETA gap in SEs"] = timing.gaps.max()
            problems = timing.problems
    return figures, problems


def machine():
    lines = Path("/proc/cpuinfo").read_text().splitlines()
    info = {line.partition(":")[0].strip(): line.partition(":")[2].strip() for line in lines}
    simd = [
        flag for flag in ("avx2", "avx512f", "avx512_vnni") if flag in info.get("flags", "").split()
    ]
    return {
        "machine": f"{info.get('model name')}, {os.cpu_count()} cores, {' '.join(simd)}",
        "load before starting": os.getloadavg()[0],
    }


def show(figures):
    for name, value in figures.items():
        if isinstance(value, float):
            value = f"{value:.4g}" if value < 1000 else round(value)
        print(f"{name:50}{value}", flush=True)


def main():
    options, figures = parse_options(), machine()
    rules = dict(rule.split("=", 1) for rule in options.rule)
    min_carriers = int(rules.get("min_carriers", 20))
    scan = Scan(
        options.pheno,
        COVARIATES,
        site_intercepts=options.site_intercepts,
        min_carriers=min_carriers,
    )
    figures["scan"] = " ".join(scan.arguments())
    with tempfile.TemporaryDirectory(prefix="cofit-bench-", dir=options.scratch) as scratch:
        folder = prepare_data(options, Path(scratch))
        if options.old:
            old, theirs = time_cofit(
                options, options.old, folder, scan, rules, Path(scratch, "old")
            )
            figures |= {f"old: {name}": value for name, value in theirs.items()}
        results, ours = time_cofit(options, options.cofit, folder, scan, rules, Path(scratch))
        figures |= ours
        data, rows = Data(folder), read_results(results)
        disputed = disagreements(scan.pheno, results, old, options.old) if options.old else []
        if options.plink:
            our_ns = ours["CPU ns per dosage"]
            theirs, far = plink_figures(data, scan, rows, options.plink, Path(scratch), our_ns)
            figures, disputed = figures | theirs, disputed + far
        note("Checking against the pooled fit")
        # Each process needs about a gigabyte at full size.
        report = compare(data, scan, rows, sample=options.check, jobs=min(os.cpu_count(), 8))
    report.problems += disputed
    figures |= {"rows checked": report.kinds.total(), "worst error in BETA or SE": report.worst}
    figures["answers"] = "WRONG" if report.problems else "right"
    show(figures)
    if options.json:
        options.json.write_text(json.dumps(figures, indent=1) + "\n")
    return str(report) if report.problems else 0


if __name__ == "__main__":
    sys.exit(main())
