"""No member leads the replicated ledger without every commit (docs/ledger-elections.md)."""

import os
import shutil
import signal
import subprocess
import time

import pytest
from e2e.cluster import until

from .postgres import MEMBERS, Postgres, send

COMMIT = "INSERT INTO acknowledged VALUES (1)"
COUNT = "SELECT count(*) FROM acknowledged"


@pytest.fixture(scope="class")
def shared():
    with Postgres() as ledger:
        yield ledger


@pytest.fixture
def ledger(shared):
    shared.run("up")
    table = "DROP TABLE IF EXISTS acknowledged; CREATE TABLE acknowledged (n int)"
    assert shared.sql(shared.primary(), f"SET client_min_messages = error; {table}") == ""
    until(lambda: all(shared.sql(it, COUNT) == "0" for it in MEMBERS), "the table to replicate")
    yield shared
    shared.print_logs()


def roles(ledger):
    """The primary, and the two replicas."""
    primary = ledger.primary()
    return primary, (primary + 1) % 3, (primary + 2) % 3


def leave_time():
    """Leaves time for a mistake, such as doing without a member. No test needs it to be enough."""
    time.sleep(4)


def etcd(ledger, member, *words):
    secrets = ledger.folder / "secrets"
    tls = [f"--{it}={secrets}/certificate.pem" for it in ("cacert", "cert")]
    command = ["etcdctl", *tls, f"--key={secrets}/key.pem", *words]
    command.append(f"--endpoints=https://127.0.0.1:{ledger.port + 6 + member}")
    options = {"env": {**os.environ, "ETCDCTL_API": "3"}, "capture_output": True}
    until(lambda: subprocess.run(command, **options).returncode == 0, "etcd")


def free_the_key(ledger, member):
    """Ends the leader's lease now, as 20 s without it would."""
    etcd(ledger, member, "del", "/cofit/ledger/leader")


def start_and_let_them_try(ledger, starting, running=()):
    """Returns once these members have a primary, or a candidate that waits for the third."""
    members = [*starting, *running]

    def waits():
        return sum(ledger.log(it).count("an election needs all three") for it in members)

    before = waits()
    ledger.run_on(starting, "start")
    free_the_key(ledger, members[0])
    until(lambda: waits() > before or any(map(ledger.is_primary, members)), "an election")


def count_once_all_are_back(ledger):
    ledger.run_on(MEMBERS, "start")
    ledger.wait_until_redundant()
    return int(ledger.sql(ledger.primary(), COUNT))


class TestWithEveryDiskKept:
    def test_a_lagging_replica_does_not_lead_after_the_others_crash_in_turn(self, ledger):
        primary, replica, laggard = roles(ledger)
        sender = f"SELECT pid FROM pg_stat_replication WHERE application_name = 'member{laggard}'"
        send([int(ledger.sql(primary, sender))], signal.SIGSTOP)
        assert ledger.sql(primary, COMMIT) == ""
        ledger.crash(replica)
        leave_time()
        ledger.crash(primary)

        start_and_let_them_try(ledger, [replica], running=[laggard])
        assert not ledger.is_primary(laggard)
        assert count_once_all_are_back(ledger) == 1

    def test_a_primary_that_outlives_its_lease_commits_nothing(self, ledger):
        """One replica is slow to leave it, and nothing on its own machine stops it."""
        former, successor, slow = roles(ledger)
        (receiver,) = ledger.pids(slow, "postgres", title="walreceiver")
        paused = ledger.pids(former, "mender", "guard", "patroni")
        paused += ledger.pids(slow, "postgres", title="startup")
        send([*paused, receiver], signal.SIGSTOP)
        assert ledger.sql(former, COMMIT) == ""
        proposals = ledger.log(successor).count("promoted self")
        free_the_key(ledger, successor)
        until(lambda: ledger.log(successor).count("promoted self") > proposals, "a candidate")
        send([receiver], signal.SIGCONT)
        # A record that the former primary logs of its own accord can give `slow` the later log.
        until(lambda: any(map(ledger.is_primary, (successor, slow))), "a successor")

        assert ledger.is_primary(former)
        answer = ledger.sql(former, COMMIT, timeout=5)
        send(paused, signal.SIGCONT)
        assert answer is None, "the former primary acknowledged a commit"
        assert count_once_all_are_back(ledger) == 1

    def test_the_latest_log_wins_although_a_diverged_one_is_longer(self, ledger):
        former, *replicas = roles(ledger)
        send(ledger.pids(former, "postgres", title="walsender"), signal.SIGSTOP)
        unreplicated = "INSERT INTO acknowledged SELECT generate_series(1, 100000); CHECKPOINT"
        assert ledger.sql(former, f"SET synchronous_commit = local; {unreplicated}") == ""
        ledger.crash(former)
        free_the_key(ledger, replicas[0])
        until(lambda: any(map(ledger.is_primary, replicas)), "a successor")
        assert ledger.sql(ledger.primary(), COMMIT) == ""
        ledger.crash(*replicas)

        assert count_once_all_are_back(ledger) == 1


class TestWithOldDisks:
    def test_two_old_disks_wait_for_the_member_that_remembers(self, ledger):
        primary, replica, mindful = roles(ledger)
        ledger.crash(mindful)
        leave_time()
        ledger.crash(primary, replica)
        old = {member: ledger.copy_disk(member) for member in (primary, replica)}
        assert count_once_all_are_back(ledger) == 0
        assert ledger.sql(ledger.primary(), COMMIT) == ""
        until(lambda: ledger.sql(mindful, COUNT) == "1", "the commit to replicate")
        ledger.crash(*MEMBERS)
        for member, disk in old.items():
            ledger.swap_disk(member, disk)

        start_and_let_them_try(ledger, [primary, replica])
        assert not any(map(ledger.is_primary, old))
        assert count_once_all_are_back(ledger) == 1

    def test_a_restarted_member_acknowledges_nothing_until_it_has_heard_both_others(self, ledger):
        """The member that is away may have elected another primary with it, before its restart."""
        primary, restarted, away = roles(ledger)
        ledger.crash(restarted)
        send(ledger.pids(away, "mender", "patroni"), signal.SIGKILL)
        send(ledger.pids(away, "postgres"), signal.SIGKILL)
        ledger.run("start", restarted)
        until(lambda: ledger.sql(restarted, COUNT), "the member to start")

        assert ledger.sql(primary, COMMIT, timeout=10) is None
        count_once_all_are_back(ledger)
        assert ledger.sql(ledger.primary(), COMMIT) == ""


class TestWithEmptyDisks:
    def lose_two_disks(self, ledger):
        primary, replica, mindful = roles(ledger)
        assert ledger.sql(primary, COMMIT) == ""
        until(lambda: ledger.sql(mindful, COUNT) == "1", "the commit to replicate")
        ledger.crash(*MEMBERS)
        for member in (primary, replica):
            ledger.swap_disk(member)
        return [primary, replica], mindful

    def test_the_third_member_brings_the_ledger_back(self, ledger):
        """Its etcd refuses the others as known members, and has no quorum to admit them anew."""
        _, mindful = self.lose_two_disks(ledger)
        ledger.run("start", mindful)
        until(lambda: ledger.pids(mindful, "etcd"), "its etcd")
        leave_time()
        assert count_once_all_are_back(ledger) == 1

    def test_no_new_ledger_is_founded_while_the_third_member_is_silent(self, ledger):
        empty, mindful = self.lose_two_disks(ledger)
        shutil.rmtree(ledger.disk(mindful) / "etcd")
        ledger.run("start", mindful)
        until(lambda: (ledger.disk(mindful) / "etcd/member").exists(), "its etcd")
        send(loop := ledger.pids(mindful, "mender"), signal.SIGSTOP)

        def waits():
            return sum(ledger.log(it).count("a new ledger is founded once") for it in empty)

        before = waits()
        ledger.run_on(empty, "start")
        until(lambda: waits() > before or any(map(ledger.is_primary, empty)), "a founder")
        send(loop, signal.SIGCONT)
        assert not any(map(ledger.is_primary, empty))
        assert count_once_all_are_back(ledger) == 1


class TestWithUnreadableDisks:
    def test_a_member_that_cannot_read_its_disk_is_not_taken_for_empty(self, ledger):
        _, member, _ = roles(ledger)
        data = ledger.disk(member) / "postgres"
        data.chmod(0)
        try:
            until(lambda: "directory is not accessible" in ledger.log(member), "Patroni to notice")
            until(lambda: ledger.sql(member, COUNT) is None, "PostgreSQL to stop answering")
            status = ledger.run("status", check=False)
        finally:
            data.chmod(0o700)
        assert f"member{member} is not ready: it does not answer" in status


class TestInTheFirstRun:
    def test_a_member_whose_patroni_has_forgotten_its_log_is_not_taken_for_empty(self, ledger):
        """Patroni forgets it when it begins a copy. The guard that would end it is slow here."""
        _, member, _ = roles(ledger)
        guard, copying = ledger.folder / f"run/guard{member}", ledger.folder / "run/copying"
        slow = f'[ "$1" = copy ] && touch {copying} && exec sleep 600\ncd /'
        guard.write_text(guard.read_text().replace("cd /", slow, 1))
        send(ledger.pids(member, "mender"), signal.SIGKILL)  # It could make a folder for etcd.
        patroni, servers = ledger.pids(member, "patroni"), ledger.pids(member, "postgres")
        send(patroni, signal.SIGSTOP)
        send(servers, signal.SIGKILL)
        ledger.disk(member).rename(ledger.folder / "away")
        send(patroni, signal.SIGCONT)

        until(copying.exists, "the copy to begin")
        status = ledger.run("status", check=False)
        assert f"member{member} is not ready: it does not answer" in status


class TestUpgrade:
    def test_no_member_starts_beside_one_of_an_earlier_release(self, ledger):
        """Those are known by `synchronous_mode` in the shared settings, which they depend on."""
        primary, member, _ = roles(ledger)
        ledger.crash(member)
        (ledger.folder / f"run/guard{member}").unlink()
        settings = '{"ttl": 20, "loop_wait": 1, "retry_timeout": 9, "synchronous_mode": false,'
        settings += ' "postgresql": {"parameters": {"max_connections": 200}}}'
        etcd(ledger, primary, "put", "/cofit/ledger/config", settings)
        with pytest.raises(AssertionError, match="still runs under an earlier release"):
            ledger.run("start", member)

        # The member's loop checks too, since the others may be out of reach at its start.
        (ledger.folder / f"run/guard{member}").touch()
        ledger.run("start", member)
        log = ledger.folder / f"logs/mender{member}.log"
        until(lambda: "members of an earlier release" in log.read_text(), "the member to wait")
        assert not ledger.pids(member, "patroni")


class TestRecovery:
    def test_an_old_disk_may_boot_first_and_be_started_twice(self, ledger):
        """Its etcd has an identity that the others have since removed."""
        _, old, _ = roles(ledger)
        ledger.crash(old)
        disk = ledger.copy_disk(old)
        count_once_all_are_back(ledger)
        assert ledger.sql(ledger.primary(), COMMIT) == ""
        ledger.crash(*MEMBERS)
        ledger.swap_disk(old, disk)

        ledger.run_on([old, old], "start")
        until(lambda: ledger.pids(old, "etcd"), "its etcd")
        assert count_once_all_are_back(ledger) == 1
        loops = ["pgrep", "-cf", f"mend {old} --dir {ledger.folder}"]
        until(lambda: subprocess.check_output(loops) == b"1\n", "one loop for the member")

    def test_a_replica_that_does_not_stream_is_repaired_whatever_the_cause(self, ledger):
        """A full disk can leave it with a former primary's address, and Patroni does not notice."""
        primary, stuck, _ = roles(ledger)
        send(ledger.pids(stuck, "postgres", title="startup"), signal.SIGSTOP)
        send(ledger.pids(stuck, "postgres", title="walreceiver"), signal.SIGTERM)
        until(lambda: not ledger.pids(stuck, "postgres", title="walreceiver"), "it to stop")
        assert ledger.sql(primary, COMMIT) == ""

        until(lambda: ledger.sql(stuck, COUNT) == "1", "the replica to catch up")

    def test_a_member_counts_again_although_its_loops_die_as_it_catches_up(self, ledger):
        primary, member, _ = roles(ledger)
        ledger.crash(member)
        marks = set(ledger.disk(member).glob("postgres.guard/current.*"))
        ledger.run("start", member)
        file = ledger.folder / f"run/patroni{member}.yml"
        settings = file.read_text()
        until(lambda: len(ledger.pids(member, "mender", "guard")) == 2, "its loops")
        loops = ledger.pids(member, "mender", "guard")

        def has_recorded_it():
            new_marks = set(ledger.disk(member).glob("postgres.guard/current.*")) - marks
            return new_marks or file.read_text() != settings

        until(lambda: any(has_recorded_it() for _ in range(2000)), "the member to catch up")
        send(loops, signal.SIGKILL)
        until(lambda: not ledger.pids(member, "mender", "guard"), "the loops to end")
        ledger.run("up")

        ledger.crash(primary)
        free_the_key(ledger, member)
        until(lambda: any(map(ledger.is_primary, MEMBERS)), "an election without the primary")

    def test_an_old_disk_catches_up_with_members_that_were_copied_since(self, ledger):
        """A copy has only the newest timeline's history file, and a replica asks for them all."""
        ledger.crash(*MEMBERS)
        disk = ledger.copy_disk(0)
        for _ in range(2):
            count_once_all_are_back(ledger)
            assert ledger.sql(ledger.primary(), COMMIT) == ""
            assert ledger.sql(ledger.primary(), "CHECKPOINT") == ""
            until(lambda: len({ledger.sql(it, COUNT) for it in MEMBERS}) == 1, "the commit")
            assert [ledger.sql(it, "CHECKPOINT") for it in MEMBERS] == [""] * 3
            ledger.crash(*MEMBERS)
        for member in (1, 2):
            for file in sorted(ledger.disk(member).glob("postgres/pg_wal/*.history"))[:-1]:
                file.unlink()
        ledger.swap_disk(0, disk)

        assert count_once_all_are_back(ledger) == 2
        until(lambda: ledger.sql(0, COUNT) == "2", "the old disk to catch up")
