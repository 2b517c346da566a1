"""The yardstick: plink2 on one thread, with every site's people in one file."""

import os
import subprocess
import time
from contextlib import suppress
from typing import NamedTuple

import numpy as np
import pandas as pd
import pgenlib
from meter import status_bytes, with_children
from oracle import Design, Variant


class Timing(NamedTuple):
    seconds: float
    startup_seconds: float
    dosages: int
    peak_bytes: int
    # The median distance from cofit's BETA, in standard errors: are the two fitting one model?
    median_gap: float


def time_plink(data, scan, rows, folder):
    """Times `--glm` on the variants of `rows`, which are rows of cofit's results.

    Start-up is left out by subtracting a run on the first variant alone, from the same files.
    """
    folder.mkdir(parents=True, exist_ok=True)
    prefix = folder / "pooled"
    _pool_genotypes(data, rows, prefix)
    covariates = _pool_phenotypes(data, scan, prefix)
    command = ["plink2", "--pfile", prefix, "--threads", 1, "--memory", 4000, "--out", prefix]
    command += ["--pheno", f"{prefix}.tsv", "--pheno-name", scan.pheno]
    command += ["--glm", "hide-covar", "firth-fallback", "cols=+beta"]
    if covariates:
        command += ["--covar", f"{prefix}.tsv", "--covar-name", *covariates]
        command += ["--covar-variance-standardize"]
    else:
        command += ["allow-no-covars"]
    command += ["--1"] if rows[0]["METHOD"] != "OLS" else []

    startup = min(_run([*command, "--snp", rows[0]["ID"]])[0] for _ in range(2))
    seconds, peak = _run(command)
    (output,) = folder.glob(f"pooled.{scan.pheno}.glm.*")
    table = pd.read_csv(output, sep="\t")
    theirs = table["BETA"] * np.where(table["A1"] == table["ALT"], 1, -1)
    ours = pd.DataFrame(rows)[["BETA", "SE"]].astype(float)
    gap = np.nanmedian(abs(theirs - ours["BETA"]) / ours["SE"])
    return Timing(seconds - startup, startup, (len(rows) - 1) * int(rows[0]["N"]), peak, gap)


def _run(command):
    """CPU seconds, and peak memory. The peak in `usage` would count this process's own."""
    words = [str(word) for word in command]
    # Debian's BLAS ignores --threads, and its idle threads spin and would be counted.
    env = {**os.environ, "OPENBLAS_NUM_THREADS": "1", "OMP_NUM_THREADS": "1"}
    process = subprocess.Popen(words, stdout=subprocess.DEVNULL, env=env)
    peak = 0
    while True:
        with suppress(OSError):  # Debian's plink2 is a script that starts the real one.
            peak = max(peak, *(status_bytes(pid, "VmHWM") for pid in with_children(process.pid)))
        pid, status, usage = os.wait4(process.pid, os.WNOHANG)
        if pid:
            break
        time.sleep(0.05)
    if status != 0:
        raise RuntimeError(f"{' '.join(words)} failed")
    return usage.ru_utime + usage.ru_stime, peak


def _pool_genotypes(data, rows, prefix):
    """Missing dosages get the mean, as in cofit. That spares plink2 its slower path for them."""
    people = [f"{name}-{iid}" for name, site in data.sites.items() for iid in site.people]
    prefix.with_suffix(".psam").write_text("\n".join(["#IID", *people, ""]))
    variants = pd.DataFrame(rows)[["CHROM", "POS", "ID", "REF", "ALT"]]
    variants.rename(columns={"CHROM": "#CHROM"}).to_csv(f"{prefix}.pvar", sep="\t", index=False)
    path = os.fsencode(f"{prefix}.pgen")
    with pgenlib.PgenWriter(path, len(people), len(rows), False, dosage_present=True) as writer:
        for row in rows:
            variant = Variant.of(row["CHROM"], row["POS"], row["REF"], row["ALT"])
            dosages = np.concatenate(list(data.dosages(variant).values()))
            writer.append_dosages(np.nan_to_num(dosages, nan=2 * float(row["ALT_FREQ"])))


def _pool_phenotypes(data, scan, prefix):
    """Returns the covariates' names, with a dummy for each site but one if the scan wants them."""
    tables = {name: site.phenotypes([scan.pheno, *scan.covar]) for name, site in data.sites.items()}
    analysed = Design(data, scan, data.sites).analysed
    dummies = list(analysed)[1:] if scan.site_intercepts else []
    for name, table in tables.items():
        table.index = name + "-" + table.index
        for dummy in dummies:
            table[dummy] = int(dummy == name)
    pooled = pd.concat(tables[name][chosen] for name, chosen in analysed.items())
    pooled.to_csv(f"{prefix}.tsv", sep="\t", index_label="#IID", float_format="%.10g")
    return [*scan.covar, *dummies]
