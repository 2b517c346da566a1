"""Who leads the replicated ledger when a member comes back on an old disk."""

import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from e2e.cluster import until

from .rig import copy_into, signal_all

LEASE_S = 20


def sql(postgres, statement):
    command = ["psql", "-Atq", postgres.url, "-c", statement]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def test_an_old_disk_does_not_win_while_the_replicas_are_slow(postgres):
    """Crash recovery moves the old disk's log past the replicas', so it looks the newest."""
    primary, old = postgres.primary(), postgres.folder / "old"
    copy_into(postgres.disk(primary), old)
    sql(postgres, "CREATE TABLE acknowledged AS SELECT generate_series(1, 1000)")

    files = (postgres.folder / f"run/patroni{n}.pid" for n in range(3) if n != primary)
    replicas = [int(file.read_text().split()[0]) for file in files]
    signal_all(replicas, signal.SIGSTOP)
    threading.Timer(7, signal_all, [replicas, signal.SIGCONT]).start()
    postgres.run("kill", primary)
    shutil.rmtree(postgres.disk(primary))
    old.rename(postgres.disk(primary))
    postgres.run("start", primary)

    assert postgres.primary() != primary
    postgres.wait_until_redundant()
    assert sql(postgres, "SELECT count(*) FROM acknowledged") == "1000"


def test_a_patroni_that_has_died_is_started_again(postgres):
    """It exits by itself if etcd has no quorum just as it starts."""
    sql(postgres, "CREATE TABLE acknowledged AS SELECT generate_series(1, 1000)")
    file = postgres.folder / f"run/patroni{postgres.primary()}.pid"
    launched = file.read_text()
    signal_all([int(launched.split()[0])], signal.SIGKILL)

    until(lambda: file.read_text() != launched, "another Patroni")
    postgres.wait_until_redundant()
    assert sql(postgres, "SELECT count(*) FROM acknowledged") == "1000"


def swap_disk(postgres, member, old):
    shutil.rmtree(postgres.disk(member))
    if old:
        old.rename(postgres.disk(member))


def receiver(postgres, member):
    """The process by which a replica takes the primary's log."""
    server = (postgres.disk(member) / "postgres/postmaster.pid").read_text().split()[0]
    return int(subprocess.check_output(["pgrep", "-P", server, "-f", "walreceiver"]))


@pytest.mark.parametrize(
    "forgets, disk", [("primary", "old"), ("replica", "old"), ("primary", "empty")]
)
def test_after_a_power_cut_nobody_leads_without_the_one_that_remembers(postgres, forgets, disk):
    """Two members had the commit. One has lost it, and the other is the last to come back."""
    primary = postgres.primary()
    replica, laggard = (primary + 1) % 3, (primary + 2) % 3
    forgetful, mindful = (primary, replica) if forgets == "primary" else (replica, primary)
    old = postgres.folder / "old" if disk == "old" else None
    if old:
        copy_into(postgres.disk(forgetful), old)
    signal_all([receiver(postgres, laggard)], signal.SIGSTOP)
    sql(postgres, "CREATE TABLE acknowledged AS SELECT generate_series(1, 1000)")

    with ThreadPoolExecutor(3) as pool:
        list(pool.map(lambda member: postgres.run("kill", member), range(3)))
        swap_disk(postgres, forgetful, old)
        starts = [pool.submit(postgres.run, "start", member) for member in (forgetful, laggard)]
        time.sleep(LEASE_S + 10 if old else 0)
        starts.append(pool.submit(postgres.run, "start", mindful))
        for start in starts:
            start.result()

    assert postgres.primary() == mindful
    postgres.wait_until_redundant()
    assert sql(postgres, "SELECT count(*) FROM acknowledged") == "1000"
