"""Scans that run together share their jobs, and one's end does not disturb the others.

A paused worker holds the first batches in flight, so no test depends on the machine's speed.
"""

import json
import re
import sqlite3
from contextlib import closing, contextmanager
from signal import SIGCONT, SIGSTOP

import pytest
from oracle import read_results

from .cluster import NO_ADMISSION, Cluster, audit_files, synth, until
from .cohorts import read_phenotypes, write_phenotypes
from .test_cancel import add_analyst

WORKER, VARIANTS, BATCH = "site01-worker-1", 16_384, 512
EVERY_BATCH = list(range(0, VARIANTS, BATCH))
MEMBER = re.compile(r"\d+ variants of scan (\w+), from number (\d+)")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """One person, `leaver`, has a height but none of the traits `one`, `two` and `three`."""
    folder = tmp_path_factory.mktemp("groups")
    synth(folder / "data", sites=3, people=1500, variants=VARIANTS)
    for site in sorted((folder / "data/sites").iterdir(), reverse=True):
        table = read_phenotypes(site)
        leaver = table.dropna(subset=["height", "age"])["IID"].iloc[0]
        height = table["height"].where(table["IID"] != leaver)
        # A trait's unit sets its rows' bytes, so `one` and `two` have the same.
        write_phenotypes(site, table.assign(one=-(height**2), two=height**2, three=height**3))
    options = {"workers": 1, "threads": 1, "coordinators": 2}
    with Cluster(folder / "data", folder / "state", NO_ADMISSION, **options) as cluster:
        cluster.leaver = leaver
        yield cluster


def audit_log(cluster):
    return "".join(log.read_text() for log in audit_files(cluster.state / "state/site01-gateway"))


def words_sent(cluster):
    return sum(map(int, re.findall(r"(\d+) masked words", audit_log(cluster))))


def jobs_of(cluster, scan):
    """Returns the scan's batch jobs, each as the first variant of every member.

    Jobs that start together can reach the log in any order.
    """
    jobs = (dict(MEMBER.findall(line)) for line in audit_log(cluster).splitlines())
    return [{member: int(first) for member, first in job.items()} for job in jobs if scan in job]


def starts_of(cluster, scan):
    """Returns how often a coordinator has begun to run the scan."""
    logs = (cluster.log(node["name"]) for node in cluster.nodes(role="coordinator"))
    return sum(log.count(f"running scan={scan}") for log in logs)


def start(cluster, trait, *options):
    """Submits a scan, and waits until it has joined its pass or is about to."""
    scan = cluster.submit("--pheno", trait, "--covar", "age", *options)
    until(lambda: cluster.scan_status(scan)["people"], f"the plan of {trait}")
    return scan


@contextmanager
def paused_pass(cluster, trait):
    """Yields a scan whose first batches fill the window."""
    cluster.signal(WORKER, SIGSTOP)
    try:
        scan = start(cluster, trait)
        until(lambda: len(jobs_of(cluster, scan)) >= 16, "a full window")
        yield scan
    finally:
        cluster.signal(WORKER, SIGCONT)


def betas(cluster, scan):
    cluster.wait(scan)
    rows = read_results(cluster.results(scan))
    assert len(rows) == VARIANTS
    return {row["ID"]: float(row["BETA"]) for row in rows if row["BETA"] != "NA"}


@pytest.fixture(scope="module")
def alone(cluster):
    """The estimates for the trait `two`, from a scan that shared no job."""
    estimates = betas(cluster, start(cluster, "two"))
    assert len(estimates) > 1000
    return pytest.approx(estimates, rel=1e-6, abs=1e-6)


def test_a_late_scan_joins_the_pass_where_it_is_and_wraps_around(cluster, alone):
    before = words_sent(cluster)
    with paused_pass(cluster, "one") as early:
        late = start(cluster, "two")
    assert betas(cluster, late) == alone
    cluster.wait(early)

    jobs = jobs_of(cluster, late)
    assert sorted(job[late] for job in jobs) == EVERY_BATCH
    joined_at = min(job[late] for job in jobs if early in job)
    assert joined_at >= 16 * BATCH
    assert all(job.get(early) == job[late] for job in jobs if job[late] >= joined_at)
    assert sorted(job[early] for job in jobs_of(cluster, early)) == EVERY_BATCH

    shares = [cluster.scan_status(scan)["bytes_up"]["site01"] for scan in (early, late)]
    assert shares[0] == pytest.approx(shares[1], rel=0.2)
    # Besides the words, a site sends signatures and a third of the rows.
    assert 0.9 < sum(shares) / (8 * (words_sent(cluster) - before)) < 1.4


def test_a_look_up_starts_although_its_analysts_pass_fills_the_window(cluster):
    with paused_pass(cluster, "one") as long:
        look_up = start(cluster, "two", "--region", "1:1-3000000")
        until(lambda: jobs_of(cluster, look_up), "the look-up's job")
        assert cluster.scan_status(long)["published"] == 0
    cluster.wait(look_up)
    cluster.wait(long)


def test_a_lost_lease_interrupts_only_its_own_scan(cluster, alone):
    database = cluster.state / "ledger/ledger.sqlite"
    with paused_pass(cluster, "one") as first:
        kept, fenced = start(cluster, "two"), start(cluster, "two")
        cluster.run("scan", "cancel", first)
        until(lambda: jobs_of(cluster, kept), "a shared job")
        assert set(jobs_of(cluster, kept)[0]) == {kept, fenced}
        with closing(sqlite3.connect(database, timeout=60)) as ledger, ledger:
            ledger.execute("UPDATE leases SET token = token + 1 WHERE name = ?", [f"scan/{fenced}"])
    assert betas(cluster, kept) == alone
    assert betas(cluster, fenced) == alone
    assert (starts_of(cluster, kept), starts_of(cluster, fenced)) == (1, 2)


def test_a_cancellation_and_a_withdrawal_end_only_their_own_scans(cluster, alone):
    # The first scan fills the window, so the others have all joined when it makes room.
    with paused_pass(cluster, "one") as first:
        scans = [start(cluster, trait) for trait in ("two", "three", "height")]
        kept, cancelled, withdrawn = scans
        cluster.run("scan", "cancel", first)
        until(lambda: jobs_of(cluster, kept), "a shared job")
        assert set(jobs_of(cluster, kept)[0]) == set(scans)
        cluster.run("scan", "cancel", cancelled)
        (cluster.data / "sites/site01/withdrawn.txt").write_text(f"{cluster.leaver}\n")
    assert betas(cluster, kept) == alone
    cluster.wait(withdrawn, check=False)
    status = cluster.scan_status(withdrawn)
    assert (status["state"], status["published"]) == ("failed", 0)
    assert "withdrawn" in status["reason"]
    assert cluster.scan_status(cancelled)["state"] == "cancelled"
    assert starts_of(cluster, kept) == 1


def test_thirty_scans_that_end_together_all_get_their_quality_control(cluster):
    cluster.signal(WORKER, SIGSTOP)
    try:
        scans = [start(cluster, "two", "--chr", "1") for _ in range(30)]
    finally:
        cluster.signal(WORKER, SIGCONT)
    for scan in scans:
        assert "could not be compared" not in str(cluster.outcome(scan)["notices"])
    for gateway in cluster.nodes(role="gateway"):
        for log in audit_files(gateway["state_dir"]):
            assert "it has too many such jobs" not in log.read_text()


def test_a_long_scans_jobs_take_several_batches_and_give_the_same_rows(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=600, variants=140 * BATCH, format="bed")
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        whole = read_results(cluster.scan("--pheno", "disease", "--covar", "age"))
        jobs = map(MEMBER.findall, audit_log(cluster).splitlines())
        assert EVERY_BATCH[:8] in ([int(first) for _, first in job] for job in jobs)
        part = read_results(cluster.scan("--pheno", "disease", "--covar", "age", "--region", "1"))
    assert len(whole) == 140 * BATCH and len(part) > 8 * BATCH
    assert whole[: len(part)] == part


def test_two_analysts_scans_share_jobs_and_give_the_rows_of_a_lone_scan(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=600, variants=140 * BATCH, format="bed")
    model = ("--pheno", "height", "--covar", "age", "--json")
    with Cluster(data, tmp_path / "state", NO_ADMISSION, workers=1) as cluster:
        alone = cluster.scan(*model[:-1]).read_text()
        other = add_analyst(cluster, cluster.state / "charter.toml", "other")
        cluster.signal(WORKER, SIGSTOP)
        first = start(cluster, "disease")
        until(lambda: jobs_of(cluster, first), "a full window")
        scans = []
        for profile in [cluster.profile, other] * 2:
            submitted = cluster.run("scan", "submit", *model, "--profile", profile)
            scans.append(json.loads(submitted.stdout)["id"])
            until(lambda: cluster.scan_status(scans[-1])["people"], "its plan")
        cluster.run("scan", "cancel", first)
        cluster.signal(WORKER, SIGCONT)
        for scan in scans[-2:]:
            cluster.wait(scan)
            assert cluster.results(scan).read_text() == alone
        jobs = map(MEMBER.findall, audit_log(cluster).splitlines())
        assert sorted(scans * 2) in (sorted(scan for scan, _ in job) for job in jobs)
