"""Shows that this member's watch runs and its disk takes writes, and acts if that disk hangs.

A primary whose disk hangs still answers Patroni from memory, and so keeps its lease. Its guard then
pauses Patroni until the disk is back. That only lets the lease end: the election decides the rest.
"""

import os
import signal
import subprocess
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

from emptiness import answer_while_empty
from founding import release_abandoned_claim
from member import PATRONI_VARIABLE, Refusal, say, sync
from reports import ask_patroni, survey

PULSE_PAUSE_S = 2
# For how many pauses one write must hang, while no replica receives a record. Pauses are counted, and
# not seconds, so that the time for which a whole machine stood still is not held against its disk.
HUNG_PAUSES = 30


def write_pulse(member):
    """Writes no data, so that a full disk takes it."""
    with suppress(FileNotFoundError):  # The disk is empty.
        member.pulse.touch()
        sync(member.pulse)


class DiskWatcher:
    """A thread for each step, since one that uses the disk may never return."""

    def __init__(self, member):
        self.member = member
        self.writes = 0  # Those that have ended, also with an error.
        self.seen = self.progress = self.standing_aside = None
        self.pauses = 0

    def start(self):
        for step in (self.write, self.look, self.answer, self.release):
            threading.Thread(target=self.repeat, args=(step,), daemon=True).start()

    @staticmethod
    def repeat(step):
        while True:
            try:
                step()
            except (Refusal, OSError) as error:
                say(error)
            time.sleep(PULSE_PAUSE_S)

    def write(self):
        try:
            write_pulse(self.member)
        finally:
            self.writes += 1

    def answer(self):
        answer_while_empty(self.member)

    def release(self):
        release_abandoned_claim(self.member)

    def look(self):
        if self.standing_aside and self.standing_aside.poll() is None:
            self.pauses = 0
        elif self.has_hung():
            # A process of its own resumes Patroni, also if this one is restarted meanwhile.
            command = [self.member.command, "stand-aside"]
            self.standing_aside = subprocess.Popen(command, start_new_session=True)

    def has_hung(self):
        """Whether this primary has long written nothing, and the others could do without it."""
        writes = self.writes
        if writes != self.seen:
            self.seen, self.progress, self.pauses = writes, None, 0
            return False
        progress = self.logs_of_successors()
        # A missed answer does not undo the earlier looks. The next one shows any record since then.
        if not progress:
            return False
        self.pauses = self.pauses + 1 if progress == self.progress else 0
        self.progress = progress
        return self.pauses >= HUNG_PAUSES and writes == self.writes

    def logs_of_successors(self):
        """The others' logs, if this member leads and those two are enough for an election."""
        member = self.member
        if (ask_patroni(member, member.name) or {}).get("role") not in ("primary", "master"):
            return None
        others = survey(member, member.others).values()
        if all(it and it.is_current and it.has_pulse and not it.is_primary for it in others):
            return [it.log for it in others]
        return None


def open_patroni(member):
    """A descriptor of the process that `run` started, which its children are not taken for."""
    for process in Path("/proc").glob("[0-9]*"):
        own = os.fsencode(f"{PATRONI_VARIABLE}={process.name} {member.data_setting}")
        with suppress(OSError):
            if own in (process / "environ").read_bytes().split(b"\0"):
                return os.pidfd_open(int(process.name))
    raise Refusal(f"the disk of {member.name} hangs, and its Patroni cannot be found; stop it")


def stand_aside(member):
    """Keeps Patroni from renewing its lease until the disk has finished a write."""
    patroni = open_patroni(member)
    # The log may be on the same disk.
    why = f"the disk of {member.name} hangs, so it stands aside until that ends"
    threading.Thread(target=say, args=(why,)).start()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    try:
        signal.pidfd_send_signal(patroni, signal.SIGSTOP)
        # The coordinators then leave it at once. Reading its pid file may hang too.
        threading.Thread(target=member.stop_postgres).start()
        write_pulse(member)
        for thread in set(threading.enumerate()) - {threading.current_thread()}:
            thread.join()
    finally:
        with suppress(ProcessLookupError):
            signal.pidfd_send_signal(patroni, signal.SIGCONT)
