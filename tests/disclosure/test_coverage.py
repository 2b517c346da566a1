"""An approval or a consent covers exactly the data and the people that it was given for."""

import numpy as np
import pytest
from e2e.cluster import SMALL_GROUPS, Cluster, cofit, until
from e2e.cohorts import write_vcf
from e2e.settings import amend
from operating.test_charter import is_accepted, new_analyst

from .cohort import (
    REGISTERED,
    SITES,
    audit_log,
    blank,
    consent,
    correct,
    edit,
    is_held,
    passes,
    restart,
    runs_once_approved,
    wait_for_sites,
    withdraw,
    write_cohorts,
)

PEOPLE = 300


@pytest.fixture
def cluster(tmp_path):
    """Site f asks its operator for consent."""
    data = write_cohorts(tmp_path / "data", PEOPLE, ["y0", "y1"])
    with Cluster(data, tmp_path / "state", SMALL_GROUPS, register=REGISTERED) as cluster:
        amend(cluster.config("f-gateway"), delegate_consent=False)
        restart(cluster, "f")
        wait_for_sites(cluster)
        yield cluster


def put(cluster, site, row, **values):
    def change(table):
        table.loc[row, list(values)] = list(values.values())

    edit(cluster, site, change)


def test_an_approved_outlier_covers_only_the_same_people(cluster):
    put(cluster, "c", 0, sex=0, age=260)
    put(cluster, "c", 1, sex=1, age=270)
    men, same_men, women = (
        is_held(cluster, "outlier check: the covariate age", trait, "--keep-if", f"sex={sex}")
        for trait, sex in [("y0", 1), ("y1", 1), ("y0", 0)]
    )
    cluster.approve(men, "minute 3")
    cluster.wait(men)
    cluster.wait(same_men)
    assert cluster.outcome(women)["state"] == "held"
    assert cluster.scan_status(same_men)["approvals"] == [f"approver: minute 3 (for scan {men})"]
    assert f"scan {same_men}: the approval of scan {men}" in audit_log(cluster, "a")


def test_an_approved_outlier_covers_no_value_that_a_rebuild_accepts_later(cluster):
    put(cluster, "a", 5, y0=40)
    runs_once_approved(cluster, is_held(cluster, "outlier check", "y0"))
    passes(cluster, "y0")
    put(cluster, "d", 11, y0=3e6)
    assert cluster.rebuild()["accepted"] == ["d"]
    runs_once_approved(cluster, is_held(cluster, "outlier check", "y0"))


def test_an_approval_lifts_no_check_that_its_hold_did_not_name(cluster):
    blank(cluster, "e", "y0")
    put(cluster, "d", 11, y0=3e6)
    scan_id = is_held(cluster, "pair check", "y0")
    cluster.approve(scan_id, "e lacks it")
    for _ in range(2):
        status = cluster.outcome(scan_id)
        assert status["state"] == "held" and "outlier check: the trait y0" in status["reason"]
        assert "no longer applies" not in status["reason"]
        cluster.run("scan", "resume", scan_id)
    cluster.outcome(scan_id)
    runs_once_approved(cluster, scan_id)


def test_an_approvers_reason_does_not_change_what_is_lifted(cluster):
    blank(cluster, "e", "y0")
    put(cluster, "d", 11, y0=3e6)
    scan_id = is_held(cluster, "pair check", "y0")
    cluster.approve(scan_id, "agreed (minute 11), after it was held by the size check: twice")
    status = cluster.outcome(scan_id)
    assert status["state"] == "held" and "outlier check: the trait y0" in status["reason"]
    cluster.approve(scan_id, "agreed (minute 12), after it was checked")
    status = cluster.outcome(scan_id)
    assert status["state"] == "complete"
    assert sum("approved" in notice for notice in status["notices"]) == 2


def test_a_scan_is_held_again_when_its_approver_is_revoked(cluster):
    """One scan waits for a site's consent by then, and the other is held by a further check."""
    charter = cluster.state / "charter.toml"
    eve = new_analyst(cluster, "eve", charter, "--approver", "eve")
    until(lambda: is_accepted(eve), "the approver to be accepted")
    blank(cluster, "f", "y0")
    blank(cluster, "e", "y1")
    put(cluster, "d", 11, y1=3e6)
    waiting, held = (is_held(cluster, "pair check", trait) for trait in ["y0", "y1"])
    for scan_id, reason in [(waiting, "cofit history consent"), (held, "outlier check")]:
        cluster.run("scan", "approve", scan_id, "--reason", "a site lacks it", "--profile", eve)
        assert reason in cluster.outcome(scan_id)["reason"]
    key = cofit("key", "show", cluster.state / "eve.key").stdout.strip()
    cofit("charter", "revoke", charter, key)
    until(lambda: not is_accepted(eve), "the approver to be revoked")
    for scan_id in [waiting, held]:
        cluster.run("scan", "resume", scan_id)
        status = cluster.outcome(scan_id)
        assert status["state"] == "held" and "pair check" in status["reason"]
        assert "no longer an approver" in status["reason"]
    cluster.approve(held)
    assert "outlier check" in cluster.outcome(held)["reason"]
    runs_once_approved(cluster, held)


def test_a_later_approval_does_not_revive_that_of_a_revoked_approver(cluster):
    charter = cluster.state / "charter.toml"
    eve = new_analyst(cluster, "eve", charter, "--approver", "eve")
    until(lambda: is_accepted(eve), "the approver to be accepted")
    blank(cluster, "e", "y1")
    put(cluster, "d", 11, y1=3e6)
    held = is_held(cluster, "pair check", "y1")
    cluster.run("scan", "approve", held, "--reason", "a site lacks it", "--profile", eve)
    assert "outlier check" in cluster.outcome(held)["reason"]
    key = cofit("key", "show", cluster.state / "eve.key").stdout.strip()
    cofit("charter", "revoke", charter, key)
    until(lambda: not is_accepted(eve), "the approver to be revoked")
    cluster.approve(held)
    status = cluster.outcome(held)
    assert status["state"] == "held" and "pair check" in status["reason"]


def test_an_approver_does_not_sign_another_hold_than_they_read(cluster):
    put(cluster, "d", 11, y1=3e6)
    held = is_held(cluster, "outlier check", "y1")
    cluster.as_approver("scan", "status", held)
    blank(cluster, "e", "y1")
    cluster.run("scan", "resume", held)
    assert "pair check" in cluster.outcome(held)["reason"]
    refused = cluster.as_approver("scan", "approve", held, "--reason", "skewed", check=False)
    assert refused.returncode and "since you were shown it" in refused.stderr
    assert not cluster.outcome(held)["approvals"]
    cluster.as_approver("scan", "status", held)
    cluster.approve(held)
    assert "outlier check" in cluster.outcome(held)["reason"]


def test_the_approval_of_a_look_up_covers_no_other_variant(cluster):
    put(cluster, "d", 11, y0=3e6)
    runs_once_approved(cluster, is_held(cluster, "outlier check", "y0", "--region", "1:1-2"))
    assert passes(cluster, "y0", "--region", "1:2-2")["variants"] == 1
    runs_once_approved(cluster, is_held(cluster, "outlier check", "y0"))


def test_an_approval_stands_if_the_null_fit_leaves_people_out(cluster):
    def add_a_batch_without_cases(table):
        table["early"] = (table.row < 20).astype(int)
        table["ill"] = ((table.y0 > 0) & (table.row >= 20)).astype(int)

    edit(cluster, SITES, add_a_batch_without_cases)
    put(cluster, "c", 111, y1=200)
    scan_id = cluster.submit("--pheno", "ill", "--covar", "early,y1", "--site-intercepts")
    assert "outlier check: the covariate y1" in cluster.outcome(scan_id)["reason"]
    runs_once_approved(cluster, scan_id)
    assert cluster.scan_status(scan_id)["people"] == len(SITES) * (PEOPLE - 20)


def test_the_approval_of_a_refused_covariate_does_not_release_it_as_the_trait(cluster):
    def clear(table):
        table["y1"] = 0

    edit(cluster, SITES[1:], clear)
    cluster.confirm_columns(["--pheno", "y1", "--model", "linear", "--site-intercepts"])
    first = is_held(cluster, "pair check", "y0", "--covar", "y1")
    cluster.approve(first)
    assert cluster.outcome(first)["state"] == "refused"
    is_held(cluster, "pair check", "y1", "--model", "linear", "--site-intercepts")


def test_a_consent_to_changes_covers_no_later_offsets(cluster):
    def write_offsets(site, shift=0):
        values = np.random.default_rng(ord(site)).normal(size=PEOPLE).round(3)
        values[3] += shift
        names = " ".join(f"{site}{row}_{site}{row}" for row in range(PEOPLE))
        folder = cluster.data / "sites" / site
        (folder / "step1_1.loco").write_text(f"FID_IID {names}\n1 {' '.join(map(str, values))}\n")
        (folder / "step1_pred.list").write_text("y0 step1_1.loco\n")

    for site in SITES:
        write_offsets(site)
    passes(cluster, "y0", "--offsets", "step1")
    consent(cluster, "f", "changes")
    write_offsets("f", shift=0.5)
    scan_id = is_held(cluster, "pair check", "y0", "--offsets", "step1")
    assert cluster.rebuild()["without_consent"] == ["f"]
    assert cluster.outcome(scan_id)["state"] == "held"
    consent(cluster, "f", "changes")
    assert cluster.rebuild()["accepted"] == ["f"]
    cluster.wait(scan_id)


def test_a_consent_to_changes_covers_no_withdrawal_that_was_taken_off_the_list(cluster):
    withdraw(cluster, "f1")
    passes(cluster, "y0")
    consent(cluster, "f", "changes")
    withdraw(cluster, "f2")
    is_held(cluster, "pair check", "y0")
    (cluster.data / "sites/f/withdrawn.txt").write_text("f1\n")
    assert cluster.rebuild()["without_consent"] == ["f"]


def test_a_consent_to_changes_does_not_wait_for_its_files_to_come_back(cluster):
    path = cluster.data / "sites/f/phenotypes.tsv"
    passes(cluster, "y0")
    versions = []
    for is_used in (True, False, True):
        correct(cluster, "f", "y0")
        versions.append(path.read_bytes())
        consent(cluster, "f", "changes")
        assert not is_used or cluster.rebuild()["accepted"] == ["f"]
    for used_or_replaced in versions[:2]:
        path.write_bytes(used_or_replaced)
        assert cluster.rebuild()["without_consent"] == ["f"]


def test_a_consent_to_a_freeze_is_used_once(cluster):
    people = [f"f{row}" for row in range(PEOPLE)]
    freeze = ("freeze", "--variants", cluster.state / "variants.tsv")
    for version in (0, 1, 0):
        dosages = [[(row + k + version) % 3 for row in range(PEOPLE)] for k in range(6)]
        variants = [(1 + k, "A", "C", values) for k, values in enumerate(dosages)]
        cluster.kill("f-worker-1")
        cluster.kill("f-gateway")
        write_vcf(cluster.data / "sites/f", people, variants)
        cluster.start("f-gateway")
        cluster.start("f-worker-1")
        until(lambda: "an approver must" in cluster.run(*freeze, check=False).stderr, "the change")
        assert "needs the consent" in cluster.as_approver(*freeze, check=False).stderr
        if version == 1:
            # Release 0.2.0 left an empty file behind for each consent that it had used.
            consent(cluster, "f", "freeze")
            (answer,) = cluster.state.rglob("*.given")
            answer.write_bytes(b"")
            assert "needs the consent" in cluster.as_approver(*freeze, check=False).stderr
            assert [request["name"] for request in consent(cluster, "f")["requests"]] == ["freeze"]
        consent(cluster, "f", "freeze")
        cluster.as_approver(*freeze)
