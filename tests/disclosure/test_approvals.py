"""Approvals, and the consent of sites whose operators have not delegated it."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest
from e2e.cluster import SMALL_GROUPS, Cluster, Failed, until
from e2e.cohorts import write_vcf
from e2e.settings import amend

from .cohort import (
    REGISTERED,
    SITES,
    audit_log,
    blank,
    consent,
    correct,
    is_held,
    passes,
    restart,
    runs_once_approved,
    wait_for_sites,
    withdraw,
    write_cohorts,
)

PEOPLE = 300
TRAITS = [f"y{k}" for k in range(10)]


@pytest.fixture
def cluster(tmp_path):
    """Sites e and f ask their operators for consent.

    Each test has its own cluster, since a verdict depends on all earlier scans and edits.
    """
    data = write_cohorts(tmp_path / "data", PEOPLE, TRAITS)
    with Cluster(data, tmp_path / "state", SMALL_GROUPS, register=REGISTERED) as cluster:
        for site in "ef":
            amend(cluster.config(f"{site}-gateway"), delegate_consent=False)
        restart(cluster, "ef")
        wait_for_sites(cluster)
        yield cluster


def test_a_site_that_is_singled_out_consents_once_for_all_such_scans(cluster):
    for trait in ("y1", "y2", "y3"):
        blank(cluster, "e", trait)
    first, second = (is_held(cluster, "pair check", trait) for trait in ("y1", "y2"))
    assert consent(cluster, "e") == {"requests": []}
    cluster.approve(first)
    status = cluster.outcome(first)
    assert status["state"] == "held" and "consent: e. " in status["reason"]
    assert [request["name"] for request in consent(cluster, "e")["requests"]] == [first]
    with pytest.raises(Failed, match="asks for this site's consent"):
        consent(cluster, "f", first)

    consent(cluster, "e", first)
    cluster.wait(first)
    cluster.wait(second)
    withdraw(cluster, "a5")
    cluster.rebuild()
    passes(cluster, "y3")


def test_a_site_outside_a_scan_must_consent_if_the_scan_singles_it_out(cluster):
    """Beside the scans without e, a scan of a, b and c gives the sum of d and f."""
    blank(cluster, "e", "y1")
    without_e = is_held(cluster, "pair check", "y1")
    cluster.approve(without_e)
    assert "consent: e. " in cluster.outcome(without_e)["reason"]
    consent(cluster, "e", without_e)
    cluster.wait(without_e)

    scan_id = is_held(cluster, "pair check", "y0", "--sites", "a,b,c")
    cluster.approve(scan_id)
    assert "consent: f. " in cluster.outcome(scan_id)["reason"]
    consent(cluster, "f", scan_id)
    cluster.wait(scan_id)


def test_an_approval_is_in_the_provenance_and_in_every_sites_audit_log(cluster):
    scan_id = is_held(
        cluster, "cofit scan approve", "y9", "--sites", "a,b,c", "--keep-if", "place<4"
    )
    with pytest.raises(Failed, match="not an approver"):
        cluster.run("scan", "approve", scan_id, "--reason", "it is mine")
    assert "can expose" in cluster.approve(scan_id, "minute 12").stderr
    for check in ("pair check", "distance check", "outlier check", "share check"):
        if check in (cluster.outcome(scan_id)["reason"] or ""):
            cluster.approve(scan_id, "minute 12")
    status = cluster.outcome(scan_id)
    assert status["state"] == "complete" and set(status["approvals"]) == {"approver: minute 12"}
    export = cluster.results(scan_id)
    cluster.run("verify", export)
    assert any("minute 12" in path.read_text() for path in export.parent.glob(f"{export.name}.*"))
    for site in SITES:
        assert f"scan {scan_id} was approved by approver (minute 12)" in audit_log(cluster, site)


def test_an_approval_is_on_record_unless_the_approver_is_told_that_none_was_needed(cluster):
    """A rebuild releases both scans while the approval of one is on its way."""
    for trait in ("y4", "y5"):
        passes(cluster, trait)
    for trait in ("y4", "y5"):
        correct(cluster, "b", trait)
    overtaken, late = (is_held(cluster, "pair check", trait) for trait in ("y4", "y5"))
    (point := cluster.state / "pause-points/approval").mkdir(parents=True)
    with ThreadPoolExecutor() as pool:
        approval = pool.submit(cluster.approve, overtaken, "minute 13")
        try:
            until(point.with_suffix(".waiting").exists, "the approval to arrive")
            cluster.rebuild()
            until(lambda: cluster.scan_status(overtaken)["people"], "the scan's admission")
        finally:
            point.rmdir()
    assert "can expose" in approval.result().stderr
    assert cluster.outcome(overtaken)["approvals"] == ["approver: minute 13"]
    until(lambda: "minute 13" in audit_log(cluster, "a"), "the audit log's line")

    cluster.wait(late)
    assert "nothing to approve" in cluster.approve(late).stderr
    assert cluster.outcome(late)["approvals"] == []


def test_an_approval_lapses_if_the_data_change(cluster):
    passes(cluster, "y4")
    correct(cluster, "b", "y4")
    scan_id = is_held(cluster, "pair check", "y4")
    correct(cluster, "b", "y4")
    cluster.approve(scan_id)
    status = cluster.outcome(scan_id)
    assert status["state"] == "held" and "no longer applies" in status["reason"]
    runs_once_approved(cluster, scan_id)


def test_a_rebuild_accepts_only_the_files_to_which_an_operator_has_consented(cluster):
    passes(cluster, "y5")
    correct(cluster, "f", "y5")
    scan_id = is_held(cluster, "pair check", "y5")
    with pytest.raises(Failed, match="not an approver"):
        cluster.run("history", "rebuild")
    consent(cluster, "f", "changes")
    correct(cluster, "f", "y5")
    assert cluster.rebuild()["without_consent"] == ["f"]
    assert cluster.outcome(scan_id)["state"] == "held"
    listed = cluster.run("history", "consent", "--config", cluster.config("f-gateway")).stdout
    assert "add `changes`" in listed and "Nothing waits" not in listed
    consent(cluster, "f", "changes")
    assert cluster.rebuild()["accepted"] == ["f"]
    cluster.wait(scan_id)


def test_a_rebuild_waits_for_no_absent_group(cluster):
    restart(cluster, "d", lambda: until(lambda: cluster.rebuild()["absent"] == list("def"), "it"))


def test_held_scans_take_no_slots_and_can_be_cancelled(cluster):
    traits = ",".join(["y6"] * 45)
    words = ("scan", "submit", "--pheno", traits, "--keep-if", "place<2", "--json")
    ids = json.loads(cluster.run(*words).stdout)["ids"]
    passes(cluster, "y6")
    assert {cluster.outcome(scan_id)["state"] for scan_id in ids} == {"held"}
    for scan_id in ids:
        cluster.run("scan", "cancel", scan_id)
    with pytest.raises(Failed, match="cancelled"):
        cluster.approve(ids[0])


def test_nobody_approves_their_own_scan_under_the_strict_policy(cluster, tmp_path):
    def approve_own(cluster):
        words = ("scan", "submit", "--pheno", "y7", "--keep-if", "place<4", "--json")
        scan_id = json.loads(cluster.as_approver(*words).stdout)["id"]
        assert cluster.outcome(scan_id)["state"] == "held"
        cluster.approve(scan_id)

    approve_own(cluster)
    with Cluster(cluster.data, tmp_path / "strict", policy="strict") as strict:
        with pytest.raises(Failed, match="nobody approves their own"):
            approve_own(strict)


def test_changed_genotypes_need_an_approver_and_the_sites_consent(cluster):
    people = [f"f{row}" for row in range(PEOPLE)]
    variants = [(1 + k, "A", "C", [(row + k) % 3 for row in range(PEOPLE)]) for k in range(6)]
    cluster.kill("f-worker-1")
    restart(cluster, "f", lambda: write_vcf(cluster.data / "sites/f", people, variants))
    cluster.start("f-worker-1")
    freeze = ("freeze", "--variants", cluster.state / "variants.tsv")

    def refusal():
        return "an approver must" in cluster.run(*freeze, check=False).stderr

    until(refusal, "the changed genotypes to be noticed")
    with pytest.raises(Failed, match="consent of the sites that have changed or joined: f"):
        cluster.as_approver(*freeze)
    consent(cluster, "f", "freeze")
    cluster.as_approver(*freeze)
    passes(cluster, "y8")
    assert consent(cluster, "f") == {"requests": []}
