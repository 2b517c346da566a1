"""A revoked analyst reads nothing, even while the ledger is damaged."""

import shutil
import time

import pytest
from e2e.cluster import NO_ADMISSION, cofit, synth, until
from e2e.settings import amend
from operating.support import restart
from operating.test_charter import is_accepted

from .test_damaged_events import add_ben, consortium, new_analyst, remove_ben_in_the_ledger_only
from .test_ledger_damage import damage, failure, stop_coordinator, tables
from .test_rollbacks import DISEASE, GATEWAYS, HEIGHT, HUB, Consortium

SECOND = "coordinator-2"


def export(cluster, scan, who):
    out = cluster.state.parent / "rows.tsv"
    return cofit("scan", "results", scan, "--out", out, "--profile", who, check=False)


def count_notes(cluster, kind):
    query = f"SELECT count(*) FROM leases WHERE name LIKE 'charter/{kind}/%' AND holder NOT NULL"
    return cluster.value(query)


def test_a_revocation_reaches_the_other_coordinator_while_an_event_is_damaged(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=900, variants=30)
    with Consortium(data, tmp_path / "state", NO_ADMISSION, coordinators=2) as cluster:
        ben, scan = add_ben(cluster), cluster.finish(*HEIGHT)
        cluster.finish(*DISEASE)
        for gateway in GATEWAYS:
            amend(cluster.config(gateway), accept_approved_amendments=False)
            restart(cluster, gateway)
        cluster.kill(SECOND)
        stop_coordinator(cluster)
        sound = cluster.backup()
        damage(cluster.state / "ledger", "name LIKE 'submission/%'", mask=255)
        own = shutil.copy(cluster.state / "charter.toml", tmp_path / "own.toml")
        amend(cluster.config(HUB), charter=own)
        cofit("charter", "remove", own, "--analyst", "ben")
        cluster.start(HUB)
        cluster.start(SECOND)
        until(lambda: export(cluster, scan, ben).returncode, "the removed analyst to be refused")

        # The revocation outlasts the only file that had it, a restart and the repair.
        cluster.kill(SECOND)
        amend(cluster.config(HUB), charter=cluster.state / "charter.toml")
        restart(cluster, HUB)
        cluster.start(SECOND)
        cluster.results(scan)
        until(lambda: export(cluster, scan, ben).returncode, "both coordinators to refuse")
        cluster.ledger("repair", sound, check=True)
        until(lambda: not count_notes(cluster, "unrecorded"), "the note to be removed")
        assert cluster.value("SELECT count(*) FROM entries WHERE name = 'charter/2'")
        until(lambda: is_accepted(cluster.profile), "the repaired ledger to be served")
        assert export(cluster, scan, ben).returncode


@pytest.mark.parametrize(
    "further_loss",
    [
        pytest.param("UPDATE entries SET name = NULL WHERE name LIKE 'charter/2%'", id="names"),
        pytest.param("DELETE FROM leases", id="leases, as in a backup"),
    ],
)
def test_a_damaged_edition_and_endorsement_let_no_revoked_analyst_read(tmp_path, further_loss):
    with consortium(tmp_path) as cluster:
        scan, ben = cluster.finish(*HEIGHT), add_ben(cluster)
        until(lambda: count_notes(cluster, "recorded") == 1, "the note of the first amendment")
        old = remove_ben_in_the_ledger_only(cluster)
        until(lambda: count_notes(cluster, "recorded") == 2, "the note of the second")
        stop_coordinator(cluster)
        entry = damage(cluster.state / "ledger", "name = 'charter/2'", mask=255)
        damage(cluster.state / "ledger", "name LIKE 'charter/2/%'", mask=255)
        with tables(cluster.state / "ledger") as db:
            db.execute(further_loss)
        cluster.start(HUB)
        assert entry in failure(export(cluster, scan, ben))

        # With the newest file, the others are served again.
        shutil.copy(tmp_path / "own.toml", old)
        restart(cluster, HUB)
        cluster.results(scan)
        assert export(cluster, scan, ben).returncode


def test_the_note_of_a_fork_does_not_keep_a_coordinator_from_following_the_sites(tmp_path):
    with consortium(tmp_path) as cluster:
        scan, ben, file = cluster.finish(*HEIGHT), add_ben(cluster), cluster.state / "charter.toml"
        cy = new_analyst(cluster, "cy", file)
        old, fork = (shutil.copy(file, tmp_path / name) for name in ("old.toml", "fork.toml"))
        cofit("charter", "remove", file, "--analyst", "ben")
        endorsements = "SELECT count(*) FROM entries WHERE name LIKE 'charter/3/%'"
        until(lambda: cluster.value(endorsements) > len(GATEWAYS), "the sites to accept the edition")
        cluster.finish(*DISEASE)
        stop_coordinator(cluster)
        damage(cluster.state / "ledger", "name = 'charter/3'", mask=255)
        cofit("charter", "remove", fork, "--analyst", "cy")
        amend(cluster.config(HUB), charter=fork)
        cluster.start(HUB)
        until(lambda: count_notes(cluster, "unrecorded"), "the note of the fork")

        stop_coordinator(cluster)
        cluster.stop(*GATEWAYS)
        amend(cluster.config(HUB), charter=old)
        cluster.start(HUB)
        time.sleep(1)  # Either order must work, but the hard one has the note read before any site.
        cluster.launch(*GATEWAYS)
        until(lambda: not export(cluster, scan, cluster.profile).returncode, "an export")
        assert export(cluster, scan, ben).returncode
        until(lambda: export(cluster, scan, cy).returncode, "the fork's revocation to be taken")
