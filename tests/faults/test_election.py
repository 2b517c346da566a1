"""Who leads the replicated ledger when its primary comes straight back on an old disk."""

import shutil
import signal
import subprocess
import threading

from .rig import copy_into, signal_all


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
    postgres.settle()
    assert sql(postgres, "SELECT count(*) FROM acknowledged") == "1000"
