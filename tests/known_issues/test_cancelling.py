"""A scan that has ended leaves no participant's values behind."""

from e2e.cluster import until

from .marker import known_issue, require
from .support import (
    DISEASE,
    HEIGHT,
    add_analyst,
    amend_charter,
    disk,
    finish,
    part_done,
    public_key,
    soon,
    state,
)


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
