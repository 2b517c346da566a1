"""Times cofit beside what a consortium would otherwise run at each site: REGENIE or plink2.

    .venv/bin/python bench/peers.py --regenie PROGRAM --data FOLDER

Each figure is CPU nanoseconds for each analysed person in a row with an estimate, without start-up.
cofit's is that of `week.py`, for all nodes. The others run with one thread on an even sample of each
site's own file, and give all traits the first one's covariates. REGENIE runs only its second step,
and no meta-analysis is timed. Exits 1 unless their combined Z agrees with cofit's.
"""

import argparse
import os
import subprocess
import sys
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple

sys.path.insert(1, str(Path(__file__).resolve().parents[1] / "tests"))

import numpy as np
import pandas as pd
from e2e.cluster import COFIT
from marginal import fresh_cluster, measure
from meter import cpu_seconds
from oracle import Scan
from scan import machine, note
from workloads import LONE_TRAITS, workloads

WORKLOADS = [
    "week diverse own",
    *(f"lone diverse own {kind}" for kind in LONE_TRAITS),
    "week borealis own",
]
# REGENIE's default. A site leaves out a trait with fewer cases.
MIN_CASES = 10
# The Z of the first trait's commoner variants must correlate this well with cofit's.
MIN_CORRELATION = 0.9
MIN_COMPARED_FREQUENCY = 0.01
# BLAS ignores the programs' own limits on threads.
ENVIRONMENT = {**os.environ, "OPENBLAS_NUM_THREADS": "1", "OMP_NUM_THREADS": "1"}


class Job(NamedTuple):
    """One site's traits of one kind. `folder` has its files, as `write_site` makes them."""

    folder: Path
    traits: list[str]
    covariates: list[str]
    is_binary: bool
    # The consortium's variants.
    listed: pd.Series


# Returns the CPU seconds of some of a job's variants, and their rows: TRAIT, ID, N, A1, its BETA, and SE.
Peer = Callable[[Job, int, Path], tuple[float, pd.DataFrame]]


def places(variants: pd.DataFrame) -> pd.Series:
    """Names variants by their first two columns, since each site has its own IDs."""
    chromosomes = variants.iloc[:, 0].astype(str).str.removeprefix("chr")
    return chromosomes + ":" + variants["POS"].astype(str)


def write_site(source: Path, folder: Path, scans: list[Scan]) -> list[Job]:
    """Puts all variants on one chromosome, since REGENIE starts each with its null fits."""
    folder.mkdir(parents=True)
    (folder / "site.pgen").symlink_to(source / "genotypes.pgen")
    variants = pd.read_csv(source / "genotypes.pvar", sep="\t")
    variants["ID"] = places(variants)
    variants["#CHROM"], variants["POS"] = 1, variants.index + 1
    variants.to_csv(folder / "site.pvar", sep="\t", index=False)
    people = pd.read_csv(source / "genotypes.psam", sep="\t")["#IID"]
    people = pd.DataFrame({"#FID": people, "IID": people, "SEX": 0})
    people.to_csv(folder / "site.psam", sep="\t", index=False)
    table = pd.read_csv(source / "phenotypes.tsv", sep="\t")
    traits, covariates = [scan.pheno for scan in scans], [*scans[0].covar, *scans[0].site_covar]
    table = table.reindex(columns=["IID", *traits, *covariates])
    table.insert(0, "FID", table["IID"])
    table.to_csv(folder / "site.tsv", sep="\t", index=False, na_rep="NA", float_format="%.10g")
    linear = [it for it in traits if it == "height" or it.startswith("quant")]
    binary = [it for it in traits if it not in linear and table[it].sum() >= MIN_CASES]
    kinds = [(binary, True), ([it for it in linear if table[it].count()], False)]
    listed = places(pd.read_csv(source.parents[1] / "variants.tsv", sep="\t"))
    return [Job(folder, it, covariates, is_binary, listed) for it, is_binary in kinds if it]


def sample(job: Job, count: int) -> list[str]:
    """Returns those of an even sample of the consortium's variants that the site has, in its order."""
    names = pd.read_csv(job.folder / "site.pvar", sep="\t")["ID"].drop_duplicates(keep=False)
    return list(names[names.isin(job.listed[:: max(1, len(job.listed) // count)][:count])])


def start(words: list, variants: list[str], out: Path) -> subprocess.Popen:
    out.with_suffix(".ids").write_text("\n".join([*variants, ""]))
    words = [str(word) for word in (*words, "--extract", f"{out}.ids", "--out", out)]
    return subprocess.Popen(
        words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, env=ENVIRONMENT
    )


def finish(process: subprocess.Popen) -> float:
    """Returns the CPU seconds of the whole process."""
    output = process.stdout.read()
    _, process.returncode, usage = os.wait4(process.pid, 0)
    if process.returncode:
        raise RuntimeError(f"{' '.join(process.args)} failed: {output[-500:].decode()}")
    return usage.ru_utime + usage.ru_stime


def regenie(program: Path, job: Job, count: int, out: Path) -> tuple[float, pd.DataFrame]:
    """Starts the clock when the second of four blocks begins."""
    table, variants, block = job.folder / "site.tsv", sample(job, count), max(2, count // 4)
    words = [program, "--step", 2, "--pgen", job.folder / "site", "--ignore-pred", "--threads", 1]
    words += ["--phenoFile", table, "--phenoColList", ",".join(job.traits), "--bsize", block]
    words += ["--covarFile", table, "--covarColList", ",".join(job.covariates)]
    words += ["--bt", "--firth", "--approx", "--pThresh", 0.01] if job.is_binary else ["--qt"]
    process, seen = start(words, variants, out), b""
    while b"block [2/" not in seen and (more := os.read(process.stdout.fileno(), 1 << 16)):
        seen += more
    if b"block [2/" not in seen:
        raise RuntimeError(f"{' '.join(process.args)} failed: {seen[-500:].decode()}")
    seconds = -cpu_seconds(process.pid) + finish(process)
    tables = [pd.read_csv(f"{out}_{it}.regenie", sep=" ").assign(TRAIT=it) for it in job.traits]
    rows = pd.concat(tables).rename(columns={"ALLELE1": "A1"})
    return seconds, rows[rows["ID"].isin(variants[block:])]


def plink2(modifiers: list[str], job: Job, count: int, out: Path) -> tuple[float, pd.DataFrame]:
    """Subtracts a run on the first variant alone."""
    table, variants = job.folder / "site.tsv", sample(job, count)
    words = ["plink2", "--pfile", job.folder / "site", "--threads", 1, "--memory", 4000, "--1"]
    words += ["--pheno", table, "--pheno-name", *job.traits, "--covar", table]
    words += ["--covar-name", *job.covariates, "--covar-variance-standardize"]
    words += ["--glm", "hide-covar", "omit-ref", "skip-invalid-pheno", "cols=+beta", *modifiers]
    seconds = -finish(start(words, variants[:1], out)) + finish(start(words, variants, out))
    found = [(it, path) for it in job.traits for path in out.parent.glob(f"{out.name}.{it}.glm.*")]
    tables = [pd.read_csv(path, sep="\t").assign(TRAIT=it) for it, path in found]
    if not tables:
        return 0, pd.DataFrame()
    rows = pd.concat(tables).rename(columns={"OBS_CT": "N"})
    return seconds, rows[rows["ID"] != variants[0]]


def run_sites(peer: Peer, jobs: list[Job], count: int, at_once: int) -> tuple[float, pd.DataFrame]:
    """Returns the ns for each dosage, and all sites' rows that have an estimate."""

    def run(job: Job) -> tuple[float, pd.DataFrame]:
        with tempfile.TemporaryDirectory(dir=job.folder) as folder:
            return peer(job, count, Path(folder, "out"))

    with ThreadPoolExecutor(at_once) as pool:
        seconds, tables = zip(*pool.map(run, jobs))
    rows = pd.concat(tables).dropna(subset=["BETA", "SE"])
    return 1e9 * sum(seconds) / rows["N"].sum(), rows


def correlation(rows: pd.DataFrame, trait: str, results: Path) -> float:
    """Correlates cofit's Z with that of the sites' inverse-variance mean."""
    ours = pd.read_csv(results, sep="\t")
    ours = ours.set_index(places(ours).rename("ID"))
    ours = ours[~ours.index.duplicated(keep=False)]
    rows = rows[rows["TRAIT"] == trait].set_index("ID")
    weights = rows["SE"] ** -2
    signs = np.where(rows["A1"].to_numpy() == ours["ALT"].reindex(rows.index).to_numpy(), 1, -1)
    scores = signs * rows["BETA"] * weights
    theirs = scores.groupby("ID").sum() / np.sqrt(weights.groupby("ID").sum())
    ours = ours[ours["ALT_FREQ"].between(MIN_COMPARED_FREQUENCY, 1 - MIN_COMPARED_FREQUENCY)]
    return (ours["BETA"] / ours["SE"]).corr(theirs)


def main() -> str | None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("workloads", nargs="*", default=WORKLOADS, help="those of week.py that have own PCs")
    add("--regenie", type=Path, default="regenie")
    add("--data", type=Path, required=True, help="keep the data here, and reuse them")
    add("--people", type=int, default=620_000)
    add("--variants", type=int, default=2560)
    add("--seed", type=int, default=int.from_bytes(os.urandom(3), "big"), help="default: fresh")
    add("--turns", type=int, default=3)
    add("--jobs", type=int, default=4, help="sites that run at once; default: 4")
    options, problems = parser.parse_args(), []
    # Each with the rows that it is timed on at a site, of all traits together.
    peers: dict[str, tuple[Peer, int]] = {
        "REGENIE": (partial(regenie, options.regenie), 2000),
        "plink2, covariates fitted once": (partial(plink2, ["cc-residualize"]), 1500),
        "plink2, full fits": (partial(plink2, []), 360),
    }
    print(*machine().values(), sep="; ", flush=True)
    for name, cohort, scans, _ in (it for it in workloads() if it.name in options.workloads):
        size = {it: getattr(options, it) for it in ("people", "variants", "seed")}
        cohort.write(options.data, COFIT, [], **size)
        data, figures = (options.data / cohort.name).resolve(), {"cofit": []}
        with tempfile.TemporaryDirectory(prefix="cofit-bench-") as scratch:
            sites = sorted((data / "sites").iterdir())
            jobs = [job for it in sites for job in write_site(it, Path(scratch, it.name), scans)]
            for turn in range(options.turns):
                with fresh_cluster(COFIT, data, Path(scratch, str(turn)), threads=1) as cluster:
                    cost = measure(cluster, scans)
                figures["cofit"].append(cost.ns())
                for label, (peer, rows) in peers.items():
                    count = min(rows // len(scans), rows // 5)
                    ns, table = run_sites(peer, jobs, count, options.jobs)
                    figures.setdefault(label, []).append(ns)
                    agreement = correlation(table, scans[0].pheno, cost.results[0])
                    note(f"{name}, {label}: {ns:.3g} ns, and Z correlates at {agreement:.3f}")
                    if not agreement >= MIN_CORRELATION:
                        problems.append(f"{name}, {label}: Z correlates at {agreement:.2f}")
        for label, turns in figures.items():
            print(f"{name}, {label}:", *(f"{ns:.3g}" for ns in turns), flush=True)
    return "\n".join(problems) or None


if __name__ == "__main__":
    sys.exit(main())
