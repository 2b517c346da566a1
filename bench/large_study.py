#!/usr/bin/env python3
"""Submits, runs, browses and exports one study with default settings, and prints what each step took.

    bench/large_study.py --traits 2500 --people 62000      # many traits
    bench/large_study.py --traits 9 --people 5000000       # many people

The traits are binary, every third is rare, and the scans have each site's own PCs. Exits 1 if a
scan is not complete, or if a refitted row is wrong.
"""

import argparse
import json
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from e2e.cluster import COFIT, Cluster, synth
from many_variants import run_metered
from meter import Meter
from oracle import Scan
from polling import Page
from publishing import size_mb
from row_checks import refit
from scan import machine
from workloads import scan_of

OWN_PCS = [f"PC{n}" for n in range(1, 10)]
STUDY = "large"


def own_pcs_scan(trait: str) -> Scan:
    return replace(scan_of(trait), covar=["age", "sex"], site_covar=OWN_PCS)


def submit_study(cluster: Cluster, name: str, traits: list[str]) -> None:
    plan = cluster.state / "plan.csv"
    plan.write_text("name,pheno\n" + "".join(f"{trait},{trait}\n" for trait in traits))
    model = own_pcs_scan("").arguments()[2:]
    print(cluster.run("study", "submit", plan, "--name", name, *model).stderr, end="")


def finish_study(cluster: Cluster, name: str) -> list[str]:
    """Approves any holds once, as small sites' PCs get them, and returns the complete scans' ids."""
    if cluster.run("study", "wait", name, check=False).returncode:
        cluster.as_approver("study", "status", name, check=False)
        words = ["study", "approve", name, "--few-people", "--reason", "synthetic"]
        print(cluster.as_approver(*words).stdout.splitlines()[-1], flush=True)
        cluster.run("study", "wait", name)
    scans = json.loads(cluster.run("study", "status", name, "--json").stdout)["scans"]
    return [scan["id"] for scan in scans]


@contextmanager
def step(name: str, cluster: Cluster) -> Iterator[None]:
    with Meter(cluster.nodes()) as meter:
        yield
    roles = (f"{it} {meter.cpu[it]:.0f} CPU s, {mb / 1e6:.0f} MB" for it, mb in meter.peak.items())
    print(f"{name}: {meter.wall:.1f} s;", "; ".join(roles), flush=True)


def main() -> str | None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    add = parser.add_argument
    add("--cofit", type=Path, default=COFIT, help="the program to measure")
    add("--traits", type=int, default=2500)
    add("--sites", type=int, default=14)
    add("--people", type=int, default=62_000, help="at all sites together")
    add("--variants", type=int, default=1000)
    add("--refitted", type=int, default=6, help="how many scans have some rows refitted")
    options = parser.parse_args()
    program = options.cofit.resolve()
    print(*machine().values(), sep="; ", flush=True)
    traits = [f"endpoint{number:04}" for number in range(1, options.traits + 1)]
    with tempfile.TemporaryDirectory() as scratch:
        size = {it: getattr(options, it) for it in ("sites", "people", "variants")}
        data = synth(
            Path(scratch, "data"), program, preset="borealis", endpoints=len(traits), **size
        )
        state, out, start = Path(scratch, "state"), Path(scratch, "results"), time.monotonic()
        with Cluster(data, state, None, program, None) as cluster:
            print(f"imported and frozen in {time.monotonic() - start:.0f} s", flush=True)
            with step("submit", cluster):
                submit_study(cluster, STUDY, traits)
            with step("run", cluster), ThreadPoolExecutor() as pool:
                ids = pool.submit(finish_study, cluster, STUDY)
                Page(cluster).watch("the page meanwhile", lambda polls: not polls or not ids.done())
                print(len(ids.result()), "scans are complete")
            with step("read", cluster):
                known = Path(scratch, "known.txt")
                known.write_text((data / "variants.tsv").read_text().splitlines()[1].split()[2])
                for words in [
                    ["study", "status", STUDY],
                    ["lookup", known, "--study", STUDY, "--out", Path(scratch, "known.tsv")],
                    ["study", "export", STUDY, "--out", out],
                    ["study", "report", STUDY, "--out", Path(scratch, "report")],
                ]:
                    run_metered(str(words[words[0] == "study"]), cluster, *words)
            for folder in ("ledger", "archive/site01", "state/site01-gateway"):
                print(f"{folder}: {size_mb(state, folder + '/**/*'):.0f} MB")
        checked = [
            (data, own_pcs_scan(it), out / f"{it}.tsv") for it in traits[-options.refitted :]
        ]
        report = refit({STUDY: checked}, 4)[STUDY]
    print(report)
    return "\n".join(report.problems) or None


if __name__ == "__main__":
    sys.exit(main())
