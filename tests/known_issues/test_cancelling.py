"""A confirmed cancel holds, and a scan that has ended leaves no participant's values behind."""

from contextlib import ExitStack

from e2e.cluster import until
from faults.rig import repeating
from operating.test_charter import is_accepted, new_analyst

from .marker import known_issue, require
from .support import (
    COORDINATOR,
    DISEASE,
    HEIGHT,
    WORKER,
    add_analyst,
    amend_charter,
    disk,
    finish,
    own_charter,
    part_done,
    public_key,
    soon,
    state,
)


def resume(cluster, scan, profile):
    return cluster.run("scan", "resume", scan, "--profile", profile, check=False)


@known_issue("cancelling an incomplete scan succeeds and records nothing")
def test_another_analyst_cannot_resume_a_cancelled_incomplete_scan(start):
    cluster = start()
    ben = add_analyst(cluster, "ben")
    cluster.kill(WORKER)
    scan = cluster.submit(*HEIGHT, "--site-timeout", "1s")
    assert cluster.outcome(scan)["state"] == "incomplete"
    if cluster.run("scan", "cancel", scan, check=False).returncode == 0:
        require(resume(cluster, scan, ben).returncode, "the other analyst resumes it")


@known_issue("the right to resume is checked before the event is written", strict=False)
def test_another_analysts_resume_does_not_undo_a_cancel(start):
    cluster = start()
    ben = add_analyst(cluster, "ben")
    cluster.kill(WORKER)
    for _ in range(20):
        scan = cluster.submit(*HEIGHT)
        with ExitStack() as loops:
            for _ in range(4):
                loops.enter_context(repeating(lambda: resume(cluster, scan, ben)))
            cluster.run("scan", "cancel", scan)
        require(state(cluster, scan) == "cancelled", "the cancelled scan runs again")


@known_issue("sites do not know of a cancel, so the coordinator alone enforces it", strict=False)
def test_an_approver_whom_no_site_accepted_cannot_revive_a_cancelled_scan(start):
    cluster = start()
    charter = own_charter(cluster, COORDINATOR)
    cluster.kill(WORKER)
    cluster.run("scan", "cancel", scan := cluster.submit(*HEIGHT))
    cluster.start(WORKER)
    stranger = new_analyst(cluster, "stranger", charter, "--approver", "stranger")
    soon(lambda: is_accepted(stranger))
    resume(cluster, scan, stranger)
    require(not soon(lambda: cluster.scan_status(scan)["published"]), "the scan publishes rows")


@known_issue("a cancel does not revoke the lease that fences a batch", strict=False)
def test_no_row_is_published_after_a_confirmed_cancel(start):
    cluster = start(variants=100_000, coordinators=2)
    scan, count = cluster.submit(*DISEASE), 0

    def published():
        return cluster.scan_status(scan)["published"]

    while count < 100_000:
        until(lambda: published() > count, "more rows")
        cluster.run("scan", "cancel", scan, check=False)
        count = published()
        require(not soon(lambda: published() > count, 0.3), f"rows follow the first {count}")
        cluster.run("scan", "resume", scan, check=False)


def kept_files(cluster, scan, gateway="site02-gateway"):
    return list((disk(cluster, gateway) / "columns").glob(f"{scan}*"))


@known_issue("only the sites that are connected are told that a scan has ended", strict=False)
def test_a_site_that_was_away_at_a_cancel_deletes_the_scans_columns(start):
    cluster = start(variants=30_000)
    with part_done(cluster, *DISEASE) as scan:
        assert kept_files(cluster, scan)
        cluster.kill("site02-gateway")
        cluster.run("scan", "cancel", scan)
        cluster.start("site02-gateway")
    finish(cluster, *HEIGHT, "--chr", "22")
    require(soon(lambda: not kept_files(cluster, scan)), "the site keeps the columns")


@known_issue("sites are not told of a scan that a revocation cancels")
def test_the_sites_delete_the_columns_of_a_revoked_analysts_scan(start):
    cluster = start(variants=30_000)
    ben = add_analyst(cluster, "ben")
    with part_done(cluster, *DISEASE, "--profile", ben) as scan:
        assert kept_files(cluster, scan)
        amend_charter(cluster, "revoke", public_key(ben))
        until(lambda: state(cluster, scan) != "running", "the scan to be cancelled")
    finish(cluster, *HEIGHT, "--chr", "22")
    require(soon(lambda: not kept_files(cluster, scan)), "the site keeps the columns")
