#!/usr/bin/env python3
"""Prints the time and memory of each step with many variants and few people.

    bench/many_variants.py --variants 50000000 [--cofit OTHER_PROGRAM]

The steps are an import, the freeze, look-ups, one whole scan, its export and its loci. Each million
variants needs about 0.4 GB in $TMPDIR. Exits 1 if the export lacks a row or does not verify, or if
the look-up's rows are not the scan's.
"""

import argparse
import gzip
import os
import shutil
import subprocess
import sys
import tempfile
import time
from itertools import islice
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from e2e.cluster import COFIT, NO_ADMISSION, Cluster, synth
from meter import cpu_seconds, status_bytes
from scan import machine

LOOK_UP_VARIANTS = 2000
COORDINATOR, GATEWAY = "coordinator-1", "site01-gateway"


def run_metered(name: str, cluster: Cluster, *words: str | Path) -> None:
    command, start = [cluster.program, *words, "--profile", cluster.profile], time.monotonic()
    _, status, usage = os.wait4(subprocess.Popen(command, stdout=subprocess.DEVNULL).pid, 0)
    if status:
        sys.exit(f"{name} failed")
    cpu, peak = usage.ru_utime + usage.ru_stime, usage.ru_maxrss * 1024 / 1e6
    print(f"{name}: {time.monotonic() - start:.0f} s, {cpu:.0f} CPU s, {peak:.0f} MB", flush=True)


def print_nodes(step: str, start: float, cluster: Cluster) -> None:
    """Prints the time since `start`, and each role's largest peak since its nodes started."""
    peaks: dict[str, int] = {}
    for node in cluster.nodes():
        peaks[node["role"]] = max(peaks.get(node["role"], 0), status_bytes(node["pid"], "VmHWM"))
    memory = ", ".join(f"{role} {peak / 1e6:.0f} MB" for role, peak in peaks.items())
    print(f"{step}: {time.monotonic() - start:.0f} s; {memory}", flush=True)


def look_up(name: str, cluster: Cluster) -> list[bytes]:
    """Scans a region at the start of the list, prints the time until its export, and returns its rows."""
    with (cluster.data / "variants.tsv").open() as listed:
        chromosome, end, *_ = next(islice(listed, LOOK_UP_VARIANTS, None)).split()
    pid = cluster.node(name=COORDINATOR)["pid"]
    start, cpu = time.monotonic(), cpu_seconds(pid)
    cluster.wait(scan := cluster.submit("--pheno", "height", "--region", f"{chromosome}:1-{end}"))
    rows = cluster.results(scan).read_bytes().splitlines(keepends=True)[1:]
    seconds, cpu = time.monotonic() - start, cpu_seconds(pid) - cpu
    print(f"{name}: {seconds:.1f} s, and {cpu:.1f} CPU s at the coordinator", flush=True)
    return rows


def restart(cluster: Cluster, name: str) -> None:
    cluster.kill(name)
    cluster.start(name)
    cluster.run("scan", "list")


def main() -> str | None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--cofit", type=Path, default=COFIT, help="the program to measure")
    parser.add_argument("--variants", type=int, default=5_000_000)
    options = parser.parse_args()
    program = options.cofit.resolve()
    print(*machine().values(), sep="; ", flush=True)
    with tempfile.TemporaryDirectory() as scratch:
        size = {"sites": 3, "people": 150, "variants": options.variants}
        data, start = synth(Path(scratch, "data"), program, format="bed", **size), time.monotonic()
        out = Path(scratch, "a.tsv.gz")
        with Cluster(data, Path(scratch, "state"), NO_ADMISSION, program, None) as cluster:
            print_nodes("imports and freeze", start, cluster)
            look_up("the first look-up", cluster)
            restart(cluster, COORDINATOR)
            look_up("the first after the coordinator's start", cluster)
            restart(cluster, GATEWAY)
            look_up("the first after a gateway's start", cluster)
            region = look_up("a later one", cluster)

            start = time.monotonic()
            cluster.wait(scan := cluster.submit("--pheno", "height"))
            print_nodes("the scan", start, cluster)
            run_metered("loci", cluster, "scan", "loci", scan, "--out", Path(scratch, "loci.tsv"))
            run_metered("export", cluster, "scan", "results", scan, "--out", out)
            run_metered("verify", cluster, "verify", out)
            store = Path(cluster.node(name=GATEWAY)["state_dir"], "store")
            cluster.down()
            shutil.rmtree(store)
            run_metered(
                "one site's import", cluster, "import", "--gateway", cluster.config(GATEWAY)
            )
        with gzip.open(out) as lines:
            rows = (line for line in islice(lines, 1, None) if not line.startswith(b"#"))
            if list(islice(rows, len(region))) != region:
                return "the look-up's rows are not the scan's"
            count = len(region) + sum(1 for _ in rows)
    return None if count == options.variants else f"the export has {count} rows"


if __name__ == "__main__":
    sys.exit(main())
