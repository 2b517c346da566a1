"""Checks a benchmark's rows against the pooled fit, and against another release's."""

import multiprocessing
import os
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import pandas as pd
from e2e.cluster import can_decline_intercepts
from oracle import Data, Report, Scan, compare, read_results
from oracle.comparison import _sample
from site_blocks import compare_by_blocks
from threadpoolctl import threadpool_limits

# Each program may be 1e-6 from the pooled fit, but neither has been seen beyond a third of that.
MAX_GAP_BETWEEN_RELEASES = 1e-6
# Each needs about a gigabyte at 620,000 people.
MAX_REFITS_AT_ONCE = 32


def read_table(path: Path) -> pd.DataFrame:
    return pd.read_csv(path, sep="\t", usecols=["ID", "N", "BETA", "SE", "METHOD", "STATUS"])


def _choose(rows: list[dict[str, str]], count: int) -> list[dict[str, str]]:
    """Returns the oracle's usual sample, and half as many of the separated rows besides."""
    separated = [row for row in rows if row["METHOD"] == "LOGF"]
    chosen = {row["ID"] for row in _sample(rows, count) + _sample(separated, count // 2)}
    return [row for row in rows if row["ID"] in chosen]


def _refit(folder: Path, scan: Scan, results: Path, rows: int) -> Report:
    with threadpool_limits(1):
        data, sample = Data(folder), _choose(read_results(results), rows)
        if scan.site_covar:
            report = compare_by_blocks(data, scan, sample)
        else:
            report = compare(data, scan, sample, partial=True, jobs=1)
    report.problems = [f"{scan.pheno}, {problem}" for problem in report.problems]
    return report


def refit(workloads: dict[str, list[tuple[Path, Scan, Path]]], rows: int) -> dict[str, Report]:
    """Refits this many rows of each workload's scans, which come with their data and results."""
    fork, reports = multiprocessing.get_context("fork"), {name: Report() for name in workloads}
    with ProcessPoolExecutor(min(len(os.sched_getaffinity(0)), MAX_REFITS_AT_ONCE), fork) as pool:
        scans = [(name, scan) for name, scans in workloads.items() for scan in scans]
        for name, job in [(name, pool.submit(_refit, *scan, rows)) for name, scan in scans]:
            error = job.exception()
            reports[name].add(Report([f"{name}, no refit: {error!r}"]) if error else job.result())
    return reports


def disagreements(trait: str, results: Path, other: Path, old: Path | None = None) -> list[str]:
    """Compares every row that either release fitted without a penalty, and both published.

    `old` is the program that wrote the `other` rows. Up to 0.4.0 a missing call took the pooled mean,
    and not its site's, so only variants without one can then be compared.
    """
    ours, theirs = read_table(results), read_table(other)
    compared = ours["METHOD"].isin(["ML", "OLS"]) | theirs["METHOD"].isin(["ML", "OLS"])
    compared &= (ours["STATUS"] != "WITHHELD") & (theirs["STATUS"] != "WITHHELD")
    if old and not can_decline_intercepts(old):
        compared &= pd.read_csv(results, sep="\t")["N_CALLED"] == ours["N"]
    gaps = (ours[["BETA", "SE"]] - theirs[["BETA", "SE"]]).abs().max(axis=1)
    wrong = ours["ID"][compared & ~(gaps <= MAX_GAP_BETWEEN_RELEASES)]
    problems = [f"{trait}, {id_}: the releases disagree" for id_ in wrong]
    if gaps.count() < 0.9 * theirs["BETA"].count():
        problems.append(f"{trait}: far fewer estimates than the other release gives")
    return problems
