"""The only way in which a member's log is ever replaced."""

import ctypes
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

from member import Refusal, say, sync
from reports import ask_postgres, newest_primary, run_guard, survey

AT_FDCWD, RENAME_EXCHANGE = -100, 2


def end_patroni():
    """Not gently, since a Patroni that cancels a copy deletes the data directory."""
    parent = os.getppid()
    with suppress(OSError):
        if b"patroni" in Path(f"/proc/{parent}/cmdline").read_bytes():
            os.kill(parent, signal.SIGKILL)
            sys.exit(1)


def is_empty_once_readable(member):
    while True:
        try:
            return member.is_empty()
        except Refusal as refusal:
            say(refusal)
            # Patroni has just forgotten that it had a log, and may tell the others so.
            end_patroni()
            time.sleep(2)


def fill_empty_disk(member):
    """Patroni deletes the data directory if this fails, so it does not fail beside a log."""
    if not is_empty_once_readable(member):
        say(f"{member.name} keeps its log until the guard has a whole copy of the primary")
        with suppress(OSError):
            member.mark(f"reinit.{member.run_of_patroni()}")
        return
    with member.lock():
        member.forget("follow", "heard", "current", "leads")
    primary = newest_primary(survey(member, member.others))
    if not primary:
        raise Refusal("there is no primary to copy")
    replace_by_copy(member, primary)


def replace_by_copy(member, primary):
    """The member must not be streaming. It keeps its own log until the copy is whole."""
    say(f"{member.name} copies {primary.name}, the primary of term {primary.timeline}")
    if primary.is_uncopied and not run_guard(member, primary.name, "keep-log"):
        raise Refusal(f"{primary.name} has not promised to keep its log, and is asked again")
    with member.lock("copy-lock"):
        remove_copies(member)
        copy = Path(tempfile.mkdtemp(prefix="copy.", dir=member.state))
        try:
            download(member, primary, copy)
            (copy / "standby.signal").touch()
            with member.lock():
                if member.term() > primary.timeline:
                    raise Refusal(f"the copy of {primary.name} is dropped, after a later election")
                member.stop_postgres()
                member.data.mkdir(mode=0o700, exist_ok=True)
                exchange(copy, member.data)
                sync(member.data.parent)
                sync(member.state)
                end_processes_in(copy)
        finally:
            remove_copies(member)


def remove_copies(member):
    for folder in member.state.glob("copy.*"):
        shutil.rmtree(folder, ignore_errors=True)


def download(member, primary, folder):
    def is_unchanged(tries):
        reports = (ask_postgres(member, primary.name) for _ in range(tries))
        report = next(filter(None, reports), None)
        return report and report.started == primary.started

    command = [
        member.bin / "pg_basebackup",
        "-w",
        "--checkpoint=fast",
        "--no-manifest",
        "-D",
        folder,
    ]
    process = subprocess.Popen(command, env=member.login(primary.name, "replication"))
    try:
        while process.poll() is None and is_unchanged(3):
            with suppress(subprocess.TimeoutExpired):
                process.wait(5)
    finally:
        process.kill()
    # Had the source restarted, the copy could be of an old disk.
    if process.wait() or not is_unchanged(3):
        raise Refusal(f"the copy of {primary.name} failed, and is tried again")


def exchange(one, other):
    renameat2 = ctypes.CDLL(None, use_errno=True).renameat2
    if renameat2(AT_FDCWD, bytes(one), AT_FDCWD, bytes(other), RENAME_EXCHANGE):
        reason = os.strerror(ctypes.get_errno())
        raise Refusal(f"{other} cannot be exchanged ({reason}); it must not be a mount point")


def end_processes_in(folder):
    """Ends a PostgreSQL that was paused, or was just starting, when it was told to stop."""
    while True:
        pids = []
        for entry in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                is_postgres = (entry / "comm").read_text() == "postgres\n"
                if is_postgres and (entry / "cwd").readlink() == folder:
                    pids.append(int(entry.name))
        if not pids:
            return
        for pid in pids:
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        time.sleep(0.1)
