"""If the ledger has two published histories, neither is given up until an approver chooses."""

import re
import shutil
import sqlite3
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from types import SimpleNamespace

import pytest
from e2e.cluster import NO_ADMISSION, SMALL_GROUPS, cofit, synth, until
from e2e.settings import amend
from operating.support import restart

from .test_ledger_damage import failure, stop_coordinator, wait_until_uploaded
from .test_rollbacks import DISEASE, GATEWAYS, HEIGHT, HUB, Consortium
from .test_true_causes import restart_with_clock

OTHER = "coordinator-2"
TERM = "SELECT term FROM watermark"


def lose_a_scan(cluster, backup, accept=Consortium.accept_loss):
    cluster.results(cluster.finish(*HEIGHT))
    cluster.stop(HUB, *GATEWAYS)
    cluster.roll_back(backup)
    shutil.rmtree(cluster.state.parent / "lost")
    cluster.forget(*GATEWAYS)
    cluster.launch(HUB, *GATEWAYS)
    cluster.refusal()
    accept(cluster)


@contextmanager
def forked(tmp_path, rules, follows_loss=False, accept=Consortium.accept_loss, **options):
    """The scan `first` is only in a backup and on one site's former disk. All nodes have `second`."""
    data = synth(tmp_path / "data", sites=3, people=1200, variants=200)
    with Consortium(data, tmp_path / "state", rules, **options) as cluster:
        if options:
            cluster.kill(OTHER)
        old = cluster.backup("old")
        if follows_loss:
            lose_a_scan(cluster, old, accept)
        finish = cluster.finish_after_loss if follows_loss else cluster.finish
        first = finish(*DISEASE)
        positions = {file: file.read_bytes() for file in cluster.state.glob("*.position")}
        rows, backup = {first: cluster.unseen_rows(first)}, cluster.backup("newer")
        wait_until_uploaded(cluster)
        cluster.stop(HUB, *GATEWAYS)
        cluster.roll_back(old)
        disk = shutil.copytree(cluster.copy_at(GATEWAYS[0]), tmp_path / "disk")
        cluster.forget(*GATEWAYS)
        cluster.forget_position()
        cluster.launch(HUB, *GATEWAYS)
        second = cluster.finish(*HEIGHT)
        rows[second] = cluster.results(second).read_bytes()
        yield SimpleNamespace(
            cluster=cluster,
            first=first,
            second=second,
            rows=rows,
            backup=backup,
            disk=disk,
            positions=positions,
        )


@pytest.fixture(params=[NO_ADMISSION, SMALL_GROUPS], ids=["none", "standard"])
def fork(request, tmp_path):
    with forked(tmp_path, request.param) as fork:
        yield fork


def restore_the_backup(fork):
    stop_coordinator(fork.cluster)
    shutil.rmtree(fork.cluster.state / "ledger")
    fork.cluster.ledger("restore", fork.backup, check=True)
    fork.cluster.start(HUB)
    assert re.search(f"two histories.*{fork.first}", fork.cluster.refusal())
    assert not (fork.cluster.state / "ledger/set-aside").exists()


def bring_back_the_disk(fork):
    """The second history first gets the higher term, so that it is the one that the sites elect."""
    with closing(sqlite3.connect(fork.cluster.state.parent / "lost/ledger.sqlite")) as db:
        (first_term,) = db.execute(TERM).fetchone()
    while fork.cluster.value(TERM) <= first_term:
        restart(fork.cluster, HUB)
        fork.cluster.run("scan", "list")
    wait_until_uploaded(fork.cluster)
    swap_the_disk(fork)


def swap_the_disk(fork, *stopped):
    fork.cluster.kill(GATEWAYS[0])
    fork.cluster.forget(GATEWAYS[0])
    fork.disk.rename(fork.cluster.copy_at(GATEWAYS[0]))
    for node in GATEWAYS[0], *stopped:
        fork.cluster.start(node)
    until(lambda: fork.cluster.run("scan", "list", check=False).returncode, "the loss to show")


def keep(cluster, history, check=True):
    words = ("ledger", "accept-loss", "--reason", "a fire", "--keep", history)
    return cluster.as_approver(*words, check=check)


def check_that_only(kept, fork):
    cluster, (lost,) = fork.cluster, fork.rows.keys() - {kept}
    assert cluster.results(kept).read_bytes() == fork.rows[kept]
    assert "a fire" in cluster.sidecar(cluster.finish_after_loss(*HEIGHT))
    wait_until_uploaded(cluster)
    stop_coordinator(cluster)
    shutil.rmtree(cluster.state / "ledger")
    cluster.start(HUB)
    assert cluster.results(kept).read_bytes() == fork.rows[kept]
    assert lost not in cluster.run("scan", "list").stdout


@pytest.mark.parametrize("bring_back", [restore_the_backup, bring_back_the_disk])
def test_an_approver_brings_back_what_a_second_history_has_replaced(fork, bring_back):
    bring_back(fork)
    assert "--keep takes" in failure(keep(fork.cluster, "0" * 16, check=False))
    keep(fork.cluster, re.search(r"--keep (\w{16})", fork.cluster.refusal())[1])
    check_that_only(fork.first, fork)


@pytest.mark.parametrize("database", ["kept", "lost"])
@pytest.mark.parametrize("choice", ["first", "second"])
def test_an_earlier_acceptance_does_not_give_up_a_later_history(tmp_path, database, choice):
    with forked(tmp_path, NO_ADMISSION, follows_loss=True) as fork:
        wait_until_uploaded(cluster := fork.cluster)
        if database == "kept":
            swap_the_disk(fork)
            # Before the site reports its log, it shows the position whose loss was accepted there.
            until(lambda: "two histories" in cluster.refusal(), "the site's report")
        else:
            stop_coordinator(cluster)
            shutil.rmtree(cluster.state / "ledger")
            # After a restart, an election needs every site.
            cluster.stop(*GATEWAYS[1:])
            swap_the_disk(fork, *GATEWAYS[1:], HUB)
        history = re.search(r"--keep (\w{16})", cluster.refusal())[1]
        assert not (cluster.state / "ledger/set-aside").exists()
        if choice == "second":
            keep(cluster, history)
        else:
            cluster.accept_loss()
        check_that_only(getattr(fork, choice), fork)


@pytest.mark.parametrize("options", [{}, {"coordinators": 2}], ids=["one", "two"])
def test_an_analyst_alone_remembers_a_history_that_is_later_than_the_acceptance(tmp_path, options):
    with forked(tmp_path, NO_ADMISSION, follows_loss=True, **options) as fork:
        (cluster := fork.cluster).stop(HUB, *GATEWAYS)
        shutil.rmtree(tmp_path / "lost")
        cluster.roll_back(fork.backup)
        cluster.forget(*GATEWAYS)
        cluster.launch(HUB, *GATEWAYS)
        assert re.search("rolled back: analyst .* remembers", cluster.refusal())
        cluster.accept_loss()
        check_that_only(fork.first, fork)


def test_one_fast_clock_of_two_does_not_make_an_acceptance_pass_for_later(tmp_path):
    def accept(cluster):
        restart_with_clock(cluster, GATEWAYS[1], "+1h")
        until(lambda: "rolled back" in cluster.refusal(), "the alarm")
        cluster.kill(GATEWAYS[2])
        amend(cluster.config(HUB), skip_witnesses=["site03"])
        restart(cluster, HUB)
        until(lambda: "rolled back" in cluster.refusal(), "the start without that site")
        cluster.accept_loss()
        cluster.start(GATEWAYS[2])

    with forked(tmp_path, NO_ADMISSION, follows_loss=True, accept=accept) as fork:
        wait_until_uploaded(fork.cluster)
        swap_the_disk(fork)
        until(lambda: "two histories" in fork.cluster.refusal(), "the site's report")


def test_a_later_history_that_is_restored_into_an_old_database_is_not_given_up(tmp_path):
    with forked(tmp_path, NO_ADMISSION, follows_loss=True) as fork:
        later = (cluster := fork.cluster).backup("later")
        cluster.stop(HUB, *GATEWAYS)
        shutil.rmtree(tmp_path / "lost")
        cluster.roll_back(tmp_path / "old")
        with closing(sqlite3.connect(cluster.state / "ledger/ledger.sqlite")) as db, db:
            db.execute("UPDATE watermark SET term = 1")
        cluster.ledger("restore", later, check=True)
        cluster.forget(*GATEWAYS)
        cluster.forget_position()
        fork.disk.rename(cluster.copy_at(GATEWAYS[0]))
        cluster.launch(HUB, *GATEWAYS)
        until(lambda: "two histories" in cluster.refusal(), "the choice")
        assert not (cluster.state / "ledger/set-aside").exists()


def test_an_approver_can_keep_the_sites_history_instead(fork):
    restore_the_backup(fork)
    fork.cluster.accept_loss()
    assert "lacks published entries" in failure(fork.cluster.ledger("check"))
    check_that_only(fork.second, fork)


def test_a_repair_does_not_revive_the_history_that_was_given_up(tmp_path):
    with forked(tmp_path, NO_ADMISSION) as fork:
        restore_the_backup(fork)
        (cluster := fork.cluster).accept_loss()
        cluster.results(fork.second)
        chosen = cluster.backup("chosen")
        stop_coordinator(cluster)
        for file in (cluster.state / "ledger").glob("ledger.sqlite*"):
            file.unlink()
        cluster.ledger("restore", tmp_path / "old")
        assert "different histories" in failure(cluster.ledger("repair", chosen))


@pytest.mark.parametrize("options", [{"standby": True}, {"coordinators": 2}], ids=["own", "shared"])
def test_a_second_coordinator_follows_the_choice(tmp_path, options):
    with forked(tmp_path, NO_ADMISSION, **options) as fork:
        cluster = fork.cluster
        restore_the_backup(fork)
        history = re.search(r"--keep (\w{16})", cluster.refusal())[1]
        cluster.start(OTHER)
        until(lambda: history in cluster.log(OTHER), "the other coordinator to refuse too")
        keep(cluster, history)
        assert cluster.results(fork.first).read_bytes() == fork.rows[fork.first]
        wait_until_uploaded(cluster)
        cluster.kill(HUB)
        assert cluster.results(fork.first).read_bytes() == fork.rows[fork.first]


def test_a_choice_that_arrives_during_an_election_keeps_its_history(tmp_path):
    with forked(tmp_path, NO_ADMISSION) as fork, ThreadPoolExecutor() as pool:
        restore_the_backup(fork)
        cluster, points = fork.cluster, fork.cluster.state / "pause-points"
        history = re.search(r"--keep (\w{16})", cluster.refusal())[1]
        for name in "adoption", "decision":
            (points / name).mkdir(parents=True)
        until((points / "adoption.waiting").exists, "an election")
        choice = pool.submit(keep, cluster, history)
        until((points / "decision.waiting").exists, "the decision")
        for name in "adoption", "decision":
            (points / name).rmdir()
        choice.result()
        check_that_only(fork.first, fork)


@pytest.mark.parametrize("choice", ["first", "second"])
def test_either_history_can_be_kept_if_a_running_standby_has_one(tmp_path, choice):
    with forked(tmp_path, NO_ADMISSION, coordinators=2) as fork:
        cluster = fork.cluster
        cofit("ledger", "restore", fork.backup, "--ledger", tmp_path / "standby")
        amend(cluster.config(OTHER), ledger=str(tmp_path / "standby"))
        cluster.start(OTHER)
        for file, position in fork.positions.items():
            file.write_bytes(position)
        until(lambda: cluster.run("scan", "list", check=False).returncode, "the loss to show")
        if choice == "first":
            keep(cluster, re.search(r"--keep (\w{16})", cluster.refusal())[1])
        else:
            cluster.accept_loss()
        kept = getattr(fork, choice)
        until(lambda: kept in cluster.run("scan", "list", check=False).stdout, "the kept history")
        assert cluster.results(kept).read_bytes() == fork.rows[kept]
