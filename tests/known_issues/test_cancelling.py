"""A scan that has ended, or a withdrawal, leaves no participant's values behind."""

from pathlib import Path

from disclosure.cohort import wait_for_sites
from e2e.cluster import SMALL_GROUPS, until
from e2e.cohorts import read_phenotypes
from e2e.settings import settings_of

from .marker import known_issue, require
from .study import MODEL, Study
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


@known_issue("the withdrawal list is compared with a scan only within its jobs", strict=False)
def test_a_withdrawal_ends_a_scan_that_waits_for_another_site(start):
    cluster = start(variants=30_000)
    site = cluster.data / "sites/site03"
    with part_done(cluster, *DISEASE) as scan:
        cluster.kill("site02-gateway")
    until(lambda: "site02" in (cluster.scan_status(scan)["reason"] or ""), "the scan to wait")
    (site / "withdrawn.txt").write_text(f"{read_phenotypes(site).dropna().IID.iloc[0]}\n")
    has_ended = soon(lambda: not kept_files(cluster, scan, "site03-gateway"))
    require(has_ended, f"the scan is {state(cluster, scan)}, and keeps the person's values")


@known_issue("values are cleared only by a check that never runs under the policy none")
def test_the_values_that_strict_stored_are_deleted_under_the_policy_none(start, tmp_path):
    cluster = start(Study(tmp_path).write(), SMALL_GROUPS, policy="strict")
    history = Path(settings_of(cluster.config("a-gateway"))["history_dir"])

    def stored():
        return [path for path in history.rglob("values/**/*") if path.is_file()]

    finish(cluster, *MODEL.arguments())
    assert stored()
    charter, edited = (cluster.state / "charter.toml").read_text(), tmp_path / "edited.toml"
    edited.write_text(charter.replace('policy = "strict"', 'policy = "none"', 1))
    amend_charter(cluster, "amend", "--from", edited)
    cluster.down()
    cluster.run("local", "up", cluster.data, "--state", cluster.state)
    wait_for_sites(cluster)
    cluster.as_approver("freeze", "--variants", cluster.state / "variants.tsv")
    cluster.rebuild()
    finish(cluster, "--pheno", "y")
    require(not stored(), f"{len(stored())} files of participants' values remain")
