#!/usr/bin/env python3
"""Measures what the coordinator's schedule costs, in windows of a few seconds of long scans.

    bench/scheduling.py DIR jobs       # a week at sites with so many threads that its jobs grow
    bench/scheduling.py DIR analysts   # one analyst's 20 scans, 20 analysts', and one beside 19
    bench/scheduling.py DIR waiting    # 30 and 2,500 scans that wait for an absent site
    bench/scheduling.py DIR overtaking # look-ups during the admission of 1,000 traits

`COFIT_BIN` names the program, and DIR keeps the data for the next run. Some rows of the first scan
are compared with the pooled fit.
"""

import argparse
import json
import shutil
import sqlite3
import sys
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

sys.path.insert(1, str(Path(__file__).resolve().parents[1] / "tests"))

from e2e.cluster import Cluster, audit_files, cofit, paused, synth, until
from many_scans import COVARIATES, add_traits
from meter import Meter
from oracle import Data, Scan, compare, read_results

SITES, PEOPLE, TRAITS = 3, 3000, 2500
MODEL = ("--covar", ",".join(COVARIATES), "--site-intercepts")
ABSENT = "site01-gateway"
WINDOW_S, REFITTED_ROWS = 12, 10


@contextmanager
def consortium(
    folder: Path, threads: int, traits: int = 60, variants: int = 400_000
) -> Iterator[Cluster]:
    data = folder / f"data-{traits}"
    if not data.exists():
        synth(data, preset="borealis", sites=SITES, people=PEOPLE, variants=variants, format="bed")
        add_traits(data, traits)
    shutil.rmtree(folder / "state", ignore_errors=True)
    with Cluster(data, folder / "state", workers=1, threads=threads, timeout=None) as cluster:
        yield cluster
    shutil.rmtree(folder / "state")


def add_analysts(cluster: Cluster, count: int) -> list[Path]:
    """Returns the profiles of new analysts."""
    charter, profiles, words = cluster.state / "charter.toml", [], []
    for name in (f"analyst{number}" for number in range(count)):
        key = cluster.state / f"{name}.key"
        words += ["--analyst", f"{name},{cofit('key', 'new', key).stdout.strip()}"]
        profiles.append(cluster.state / f"{name}.toml")
        profiles[-1].write_text(f'charter = "{charter}"\nkey = "{key}"\n')
    cofit("charter", "add", charter, *words, "--sign", cluster.state / "keys/approver.key")
    listing = ("scan", "list", "--profile", profiles[-1])
    until(lambda: cluster.run(*listing, check=False).returncode == 0, "the new charter")
    return profiles


def submit(cluster: Cluster, traits: range, profile: Path) -> list[str]:
    names = cluster.state / "traits.txt"
    names.write_text("\n".join(f"trait{number}" for number in traits))
    done = cluster.run("scan", "submit", "--traits", names, *MODEL, "--json", "--profile", profile)
    answer = json.loads(done.stdout)
    return answer.get("ids") or [answer["id"]]


def statuses(cluster: Cluster, ids: list[str]) -> list[dict]:
    listed = {
        it["id"]: it for it in json.loads(cluster.run("scan", "list", "--json").stdout)["scans"]
    }
    return [listed[scan] for scan in ids]


def published(cluster: Cluster, ids: list[str]) -> list[int]:
    return [status["published"] for status in statuses(cluster, ids)]


def count_jobs(cluster: Cluster) -> int:
    logs = audit_files(cluster.state / "state/site01-gateway")
    return sum(b" variants of scan " in line for log in logs for line in log.open("rb"))


def measure_rows(cluster: Cluster, name: str, owned: dict[Path, range]) -> None:
    """Runs each profile's traits for a while, and prints the CPU for each row."""
    owners = {scan: it for it, traits in owned.items() for scan in submit(cluster, traits, it)}
    ids = list(owners)
    until(lambda: all(published(cluster, ids)), "every scan's first rows", interval_s=1)
    time.sleep(WINDOW_S / 2)
    with Meter(cluster.nodes()) as meter:
        before, jobs_before = sum(published(cluster, ids)), count_jobs(cluster)
        time.sleep(WINDOW_S)
        rows, jobs = sum(published(cluster, ids)) - before, count_jobs(cluster) - jobs_before
    assert all(it["state"] == "running" for it in statuses(cluster, ids)), "the scans are too short"
    for scan, profile in owners.items():
        cluster.run("scan", "cancel", scan, "--profile", profile)
    nodes = {"worker": SITES, "gateway": SITES, "coordinator": 1}
    costs = (f"{role} {1e6 * meter.cpu[role] / n / rows:.1f}" for role, n in nodes.items())
    print(
        f"{name}: {rows / meter.wall:.0f} rows a second; us a row: {', '.join(costs)};",
        f"gateway {meter.peak['gateway'] / 1e6:.0f} MB; {rows / jobs:.0f} rows a job",
        flush=True,
    )
    refit_first(cluster, ids[0], f"trait{next(iter(owned.values()))[0]}")


def refit_first(cluster: Cluster, scan_id: str, trait: str) -> None:
    out = cluster.results(scan_id)
    rows = [row for row in read_results(out) if row["STATUS"] == "OK"]
    scan = Scan(pheno=trait, covar=COVARIATES, site_intercepts=True)
    sample = rows[:: len(rows) // REFITTED_ROWS]
    report = compare(Data(cluster.data), scan, sample, partial=True, jobs=1)
    assert not report.problems, report.problems
    out.unlink()


def jobs(folder: Path) -> None:
    with consortium(folder, threads=12) as cluster:
        measure_rows(cluster, "a week", {cluster.profile: range(30)})


def analysts(folder: Path) -> None:
    with consortium(folder, threads=1) as cluster:
        profiles = add_analysts(cluster, 20)
        measure_rows(cluster, "one analyst", {cluster.profile: range(20)})
        each_one = {profile: range(20 + n, 21 + n) for n, profile in enumerate(profiles)}
        measure_rows(cluster, "twenty analysts", each_one)
        many = submit(cluster, range(40, 59), profiles[0])
        until(lambda: all(published(cluster, many)), "their first rows", interval_s=1)
        before, (lone,) = published(cluster, many)[0], submit(cluster, range(59, 60), profiles[1])
        cluster.wait(lone)
        share = (published(cluster, many)[0] - before) / published(cluster, [lone])[0]
        print(f"while a lone scan ran, another analyst's nineteen did {share:.0%} of theirs")


def waiting(folder: Path) -> None:
    with consortium(folder, threads=1, traits=TRAITS, variants=30_000) as cluster:
        no_batches = cluster.state / "pause-points/batch"
        for count in (30, TRAITS):
            no_batches.mkdir(parents=True)
            ids = submit(cluster, range(count), cluster.profile)
            running = -1
            while running != (running := count_running(cluster, ids)) or not running:
                time.sleep(WINDOW_S)
            shutil.rmtree(no_batches)
            while sum(map(bool, published(cluster, ids))) < running:
                time.sleep(0.5)
            others = [node for node in cluster.nodes() if node["name"] != ABSENT]
            with paused(cluster.node(name=ABSENT)["pid"]), Meter(others) as meter:
                before = count_entries(cluster)
                time.sleep(3 * WINDOW_S)
                entries = count_entries(cluster) - before
            print(
                f"{count} scans, {running} running: the coordinator takes",
                f"{meter.cpu['coordinator'] / meter.wall:.3f} cores and",
                f"{meter.peak['coordinator'] / 1e6:.0f} MB, and logs {entries} entries",
                flush=True,
            )
            if count < TRAITS:
                cluster.wait(ids[-1])


def overtaking(folder: Path) -> None:
    with consortium(folder, threads=1, traits=TRAITS, variants=30_000) as cluster:
        (cluster.state / "pause-points/batch").mkdir(parents=True)
        (analyst,) = add_analysts(cluster, 1)
        submit(cluster, range(1000), analyst)
        for trait in range(1000, 1005):
            time.sleep(WINDOW_S / 2)
            began = time.monotonic()
            scan = cluster.submit("--pheno", f"trait{trait}", *MODEL, "--chr", "22")
            until(lambda scan=scan: cluster.scan_status(scan)["people"], "its plan", interval_s=0.1)
            print(f"a look-up had its plan after {time.monotonic() - began:.1f} s", flush=True)


def count_running(cluster: Cluster, ids: list[str]) -> int:
    return sum(status["state"] == "running" for status in statuses(cluster, ids))


def count_entries(cluster: Cluster) -> int:
    with closing(sqlite3.connect(cluster.state / "ledger/ledger.sqlite", timeout=60)) as ledger:
        return int(ledger.execute("SELECT max(sequence) FROM entries").fetchone()[0])


def main() -> None:
    parts = {part.__name__: part for part in (jobs, analysts, waiting, overtaking)}
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("folder", type=lambda text: Path(text).resolve())
    parser.add_argument("part", choices=parts)
    options = parser.parse_args()
    parts[options.part](options.folder)


if __name__ == "__main__":
    main()
