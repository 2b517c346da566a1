#!/usr/bin/env python3
"""Measures `cofit compare` and `cofit meta`: their false positives, or their time and memory.

    bench/strata.py calibration [--traits 10]
    bench/strata.py size [--variants 9000000]

`calibration` scans traits on which no variant has an effect, and prints false positives over nominal.
`size` needs about 0.6 GB in $TMPDIR for each million variants.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pandas as pd
from scipy.special import expit, logit

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from e2e.cluster import COFIT, Cluster, synth
from scan import machine

NULLS = {
    "variance grows with age": lambda z, random: z + np.exp(0.25 * z) * random.normal(size=len(z)),
    "10% cases": lambda z, random: 1 * (random.random(len(z)) < expit(logit(0.1) + 0.3 * z)),
    "1% cases": lambda z, random: 1 * (random.random(len(z)) < expit(logit(0.01) + 0.3 * z)),
}
TESTS = {"compare": ["LOG10P_INT", "LOG10P_HET", "LOG10P_JOINT"], "meta": ["LOG10P"]}


def calibration(scratch: Path, traits: int) -> None:
    data = synth(scratch / "data", sites=4, people=20_000, variants=20_000, format="bed")
    random = np.random.default_rng(1)
    for path in sorted(data.glob("sites/*/phenotypes.tsv")):
        table = pd.read_csv(path, sep="\t")
        for kind, draw in enumerate(NULLS.values()):
            for number in range(traits):
                table[f"y{kind}_{number}"] = draw((table.age - 55) / 10, random)
        table.to_csv(path, sep="\t", index=False, na_rep="NA")
    print("| null | strata | test | rows | at 1e-2 | at 1e-3 | at 1e-4 |\n" + "|---" * 7 + "|")
    with Cluster(data, scratch / "state", policy="none") as cluster:
        for kind, null in enumerate(NULLS):
            for by in ("sex", "age:50,60"):
                tables: dict[str, list[pd.DataFrame]] = {command: [] for command in TESTS}
                for number in range(traits):
                    name, out = f"y{kind}_{number}-{by}", scratch / "out.tsv"
                    model = ("--pheno", f"y{kind}_{number}", "--covar", "age", "--site-intercepts")
                    cluster.run("scan", "submit", *model, "--by", by, "--name", name)
                    cluster.run("study", "wait", name)
                    for command, columns in TESTS.items():
                        cluster.run(command, "--study", name, "--out", out)
                        tables[command].append(pd.read_csv(out, sep="\t", usecols=columns))
                for command, columns in TESTS.items():
                    for column in columns:
                        found = pd.concat(tables[command])[column].dropna()
                        ratios = [f"{(found > it).mean() * 10**it:.2f}" for it in (2, 3, 4)]
                        cells = [null, by, f"{command} {column}", len(found), *ratios]
                        print("", *cells, "", sep=" | ", flush=True)


def size(scratch: Path, variants: int) -> None:
    dimensions = {"sites": 3, "people": 600, "variants": variants}
    data = synth(scratch / "data", None, "--strata", format="bed", **dimensions)
    regenie, metal = data / "outside/biobank_ldl.regenie", scratch / "metal.tbl"
    # METAL's rows are in no order, and here have only the list's IDs.
    script = 'NR > 1 {print $3, $5, $4, "NA", 1.5 * sin(NR), 1}'
    shuffle = f"(echo MarkerName Allele1 Allele2 Freq1 Effect StdErr; awk '{script}' \"$1\" | shuf)"
    subprocess.run(
        ["bash", "-c", f'{shuffle} >"$2"', "-", data / "variants.tsv", metal], check=True
    )
    subprocess.run(["gzip", "-1", regenie], check=True)
    with Cluster(data, scratch / "state", timeout=None, policy="none") as cluster:
        cluster.run("scan", "submit", "--pheno", "ldl", "--by", "sex", "--name", "s")
        cluster.run("study", "wait", "s")
        out = ("--out", scratch / "out.tsv.gz", "--study", "s", "--profile", cluster.profile)
        for words in 3 * [
            ["compare"],
            ["meta", "--with", f"{regenie}.gz"],
            ["meta", "--with", f"{regenie}.gz", "--with", metal, "--report", scratch / "a.html"],
        ]:
            began = time.monotonic()
            _, status, usage = os.wait4(subprocess.Popen([COFIT, *words, *out]).pid, 0)
            assert status == 0
            print(
                f"{words[0]} with {words.count('--with')} files: {time.monotonic() - began:.0f} s,",
                f"{usage.ru_utime + usage.ru_stime:.0f} CPU s, {usage.ru_maxrss / 1024:.0f} MiB",
                flush=True,
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("what", choices=["calibration", "size"])
    parser.add_argument("--traits", type=int, default=10, help="null traits of each kind")
    parser.add_argument("--variants", type=int, default=9_000_000)
    options = parser.parse_args()
    print(*machine().values(), sep="; ", flush=True)
    with tempfile.TemporaryDirectory() as scratch:
        if options.what == "calibration":
            calibration(Path(scratch), options.traits)
        else:
            size(Path(scratch), options.variants)


if __name__ == "__main__":
    main()
