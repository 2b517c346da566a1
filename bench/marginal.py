"""What some scans cost before their first rows, and for each further variant.

A run that fits one machine has few variants, so its fixed costs would hide the rate. The
coordinator's pause point therefore divides it into three phases: planning, which is admission and
the null fits; the jobs that hold the first variant, in which the sites build their models; and the
rest, which gives the rate.

Quality control is a fixed cost too, but would fall in the last phase. So a scan of one variant goes
first, and has the sites survey their genotypes. The measured scans leave that variant out, and get
none of the checks of a genome-wide scan.
"""

import csv
import json
import os
import shutil
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import replace
from itertools import groupby
from pathlib import Path
from typing import NamedTuple
from unittest.mock import patch

from e2e.cluster import Cluster
from e2e.settings import amend
from meter import Meter, cpu_seconds, with_children
from oracle import Scan

# A cluster is idle if its gateways and workers use less than this many cores for a second.
MAX_IDLE_CORES = 0.2
# Rows beyond this |Z| are mostly read twice, and a short variant list has more than a genome.
MIN_ASSOCIATED_Z = 4


class Cost(NamedTuple):
    # CPU seconds of all processes in the first two phases.
    planning: float
    starting: float
    # The most memory that one node of each role held in any phase, in bytes.
    peak: dict[str, int]
    # The exported file of each scan.
    results: list[Path]
    # The other fields are of the last phase. CPU seconds are by role, and bytes for the mean site.
    cpu: dict[str, float]
    # Each worker's CPU seconds, with the least first.
    workers: list[float]
    counts: Counter[str]
    sites: int
    # The time until the first scan was complete.
    first_scan_seconds: float

    def ns(self, *roles: str) -> float:
        """Returns the CPU for each dosage of each scan: of these roles, or of all processes."""
        return 1e9 * sum(self.cpu[role] for role in roles or self.cpu) / self.counts["dosages"]

    def seconds_a_row(self) -> float:
        """Returns all processes' CPU for each row, whether or not it got an estimate."""
        return sum(self.cpu.values()) / self.counts["rows"]

    def gateway_microseconds(self) -> float:
        """Returns the mean gateway's CPU for each row."""
        return 1e6 * self.cpu["gateway"] / self.sites / self.counts["rows"]

    def worker_microseconds(self, rank: int) -> float:
        """Returns one worker's CPU for each row: the smallest site's at 0, and the largest's at -1."""
        return 1e6 * self.workers[rank] / self.counts["rows"]

    def associated_percent(self) -> float:
        """Returns the share of the estimates whose |Z| exceeds `MIN_ASSOCIATED_Z`."""
        return 100 * self.counts["associated"] / self.counts["fitted"]

    def bytes_up(self) -> float:
        """Returns the mean site's upload for each row."""
        return self.counts["bytes"] / self.sites / self.counts["rows"]


@contextmanager
def fresh_cluster(
    program: Path,
    data: Path,
    folder: Path,
    simd: str = "best",
    threads: int | None = None,
    **rules: int,
) -> Iterator[Cluster]:
    """Runs under the default disclosure policy, but for `rules`. Exported files stay in `folder`."""
    state = folder / "state"
    with patch.dict(os.environ, COFIT_SIMD=simd):
        with Cluster(data, state, rules, program, None, threads=threads) as cluster:
            yield cluster
    shutil.rmtree(state)


def submit(cluster: Cluster, scans: list[Scan], *more: str | Path) -> list[str]:
    """Submits neighbouring scans that differ only in their trait by one command."""
    ids = []
    for model, alike in groupby(scans, lambda scan: replace(scan, pheno="")):
        options = ["--pheno", *(scan.pheno for scan in alike), *model.arguments()[2:], "--json"]
        answer = json.loads(cluster.run("scan", "submit", *options, *more).stdout)
        ids += answer.get("ids") or [answer["id"]]
    return ids


def _count(cluster: Cluster, ids: list[str]) -> tuple[Counter[str], list[Path]]:
    """Exports the scans, and counts their rows, dosages and uploaded bytes so far."""
    counts, results = Counter[str](), [cluster.results(scan_id) for scan_id in ids]
    for scan_id, path in zip(ids, results):
        status = cluster.scan_status(scan_id)
        counts.update(rows=status["published"], bytes=sum(status["bytes_up"].values()))
        with open(path, newline="") as file:
            for row in csv.DictReader(file, delimiter="\t"):
                if row["STATUS"] == "OK":
                    is_associated = abs(float(row["BETA"])) > MIN_ASSOCIATED_Z * float(row["SE"])
                    counts.update(dosages=int(row["N"]), fitted=1, associated=int(is_associated))
    return counts, results


def _settle(cluster: Cluster, ids: list[str], is_ready: Callable[[list[dict]], bool]) -> None:
    """Waits until the sites are idle and `is_ready` accepts the scans' statuses."""
    roots = [node["pid"] for node in cluster.nodes() if node["role"] != "coordinator"]
    pids = [pid for root in roots for pid in with_children(root)]
    while True:
        before = sum(map(cpu_seconds, pids))
        time.sleep(1)
        if sum(map(cpu_seconds, pids)) - before < MAX_IDLE_CORES:
            statuses = [cluster.scan_status(scan_id) for scan_id in ids]
            for status in statuses:
                if status["state"] in ("held", "refused", "failed", "incomplete", "complete"):
                    raise RuntimeError(f"a scan is {status['state']} too early: {status['reason']}")
            if is_ready(statuses):
                return


def _split_list(cluster: Cluster) -> tuple[Path, Path]:
    """Writes two files for `--extract`: all variants but the last, and the last."""
    with open(cluster.data / "variants.tsv", newline="") as file:
        names = [row["ID"] for row in csv.DictReader(file, delimiter="\t")]
    most, last = cluster.state / "most.txt", cluster.state / "last.txt"
    most.write_text("\n".join(names[:-1]))
    last.write_text(names[-1])
    return most, last


def _stop_reading_ahead(cluster: Cluster) -> None:
    """Leaves the workers no room for that, since it would move the rest's work into the start."""
    for node in cluster.nodes(role="worker"):
        amend(cluster.config(node["name"]), scratch=cluster.state / "absent")
        cluster.kill(node["name"])
        cluster.start(node["name"])


def measure(cluster: Cluster, scans: list[Scan]) -> Cost:
    """Runs the scans together. The variant list must be longer than one job."""
    _stop_reading_ahead(cluster)
    most, last = _split_list(cluster)
    cluster.wait(*submit(cluster, scans[:1], "--extract", last))
    nodes, point = cluster.nodes(), cluster.state / "pause-points" / "batch"
    point.mkdir(parents=True)
    with Meter(nodes) as planning:
        ids = submit(cluster, scans, "--extract", most)
        _settle(cluster, ids, lambda scans: all(it["state"] == "running" for it in scans))
    with Meter(nodes) as starting:
        (point / "0").touch()
        # A scan that the scheduler holds back builds its models in the last phase.
        _settle(cluster, ids, lambda scans: any(it["published"] for it in scans))
    early, _ = _count(cluster, ids)
    with Meter(nodes) as rest:
        shutil.rmtree(point)
        start, ends = time.monotonic(), []
        for scan_id in ids:
            cluster.wait(scan_id)
            ends.append(time.monotonic() - start)
    counts, results = _count(cluster, ids)
    peak = {role: max(m.peak[role] for m in (planning, starting, rest)) for role in rest.peak}
    fixed = sum(planning.cpu.values()), sum(starting.cpu.values())
    sites = sum(node["role"] == "gateway" for node in nodes)
    return Cost(*fixed, peak, results, rest.cpu, rest.workers, counts - early, sites, ends[0])
