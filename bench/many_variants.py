#!/usr/bin/env python3
"""Prints the peak memory of each role, an export and its check, with many variants and few people.

    bench/many_variants.py --variants 50000000 [--cofit OTHER_PROGRAM]

The peaks cover the freeze and one whole scan, but no import. Each million variants needs about 0.5 GB
in $TMPDIR. Exits 1 if the export lacks a row or does not verify.
"""

import argparse
import gzip
import os
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from e2e.cluster import COFIT, NO_ADMISSION, Cluster, synth
from meter import status_bytes
from scan import machine


def print_peak(name: str, words: list[str | Path]) -> None:
    _, status, usage = os.wait4(subprocess.Popen(words, stdout=subprocess.DEVNULL).pid, 0)
    if status:
        sys.exit(f"{name} failed")
    print(f"{name}: {usage.ru_maxrss * 1024 / 1e6:.0f} MB", flush=True)


def main() -> str | None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--cofit", type=Path, default=COFIT, help="the program to measure")
    parser.add_argument("--variants", type=int, default=5_000_000)
    options = parser.parse_args()
    program = options.cofit.resolve()
    print(*machine().values(), sep="; ", flush=True)
    with tempfile.TemporaryDirectory() as scratch:
        size = {"sites": 3, "people": 150, "variants": options.variants}
        data, out = (
            synth(Path(scratch, "data"), program, format="bed", **size),
            Path(scratch, "a.tsv.gz"),
        )
        with Cluster(data, Path(scratch, "state"), NO_ADMISSION, program, None) as cluster:
            scan = cluster.submit("--pheno", "height")
            cluster.wait(scan)
            for node in cluster.nodes():
                print(
                    f"{node['name']}: {status_bytes(node['pid'], 'VmHWM') / 1e6:.0f} MB", flush=True
                )
            profile = ["--profile", cluster.profile]
            print_peak("export", [program, "scan", "results", scan, "--out", out, *profile])
            print_peak("verify", [program, "verify", out, *profile])
        with gzip.open(out) as lines:
            rows = sum(not line.startswith(b"#") for line in lines)
    return None if rows >= options.variants else f"the export has only {rows} rows"


if __name__ == "__main__":
    sys.exit(main())
