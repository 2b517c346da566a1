"""What a set of running processes and their children use, read from /proc."""

import os
import threading
import time
from contextlib import suppress
from pathlib import Path


def with_children(pid):
    found = [pid]
    for path in Path(f"/proc/{pid}/task").glob("*/children"):
        with suppress(OSError):
            found += [p for child in path.read_text().split() for p in with_children(int(child))]
    return found


def cpu_seconds(pid):
    """User and system time of all threads, ended ones too, to the nanosecond; and of children
    that have been waited for, to the tick."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    children = (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")
    return time.clock_gettime(~pid << 3 | 2) + children  # The kernel's id of a process's CPU clock.


def status_bytes(pid, name):
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next((1024 * int(line.split()[1]) for line in lines if line.startswith(name)), 0)


class Meter:
    """Measures `nodes`, from `cofit local status`, and the commands that this process runs.

    wall         seconds
    cpu          seconds, by role
    workers      seconds of each worker, with the least first
    peak         the most resident memory of any one node, by role
    peak_in_all  the most that all nodes held at once, sampled
    read         bytes that workers read, from the page cache and sockets too
    """

    def __init__(self, nodes):
        self.nodes = [(node["role"], node["pid"]) for node in nodes]
        self.pids = [pid for _, root in self.nodes for pid in with_children(root)]
        self.peak_in_all, self._ended = 0, threading.Event()
        self._sampler = threading.Thread(target=self._sample, daemon=True)

    def _cpu(self):
        used = {"analyst": sum(os.times()[2:4])}
        for role, root in self.nodes:
            used[role] = used.get(role, 0) + sum(map(cpu_seconds, with_children(root)))
        return used

    def _worker_cpu(self):
        roots = (root for role, root in self.nodes if role == "worker")
        return [sum(map(cpu_seconds, with_children(root))) for root in roots]

    def read_so_far(self):
        workers = [pid for role, pid in self.nodes if role == "worker"]
        return sum(int(Path(f"/proc/{pid}/io").read_text().split()[1]) for pid in workers)

    def _sample(self):
        while True:
            resident = sum(status_bytes(pid, "VmRSS") for pid in self.pids)
            self.peak_in_all = max(self.peak_in_all, resident)
            if self._ended.wait(0.1):
                return

    def __enter__(self):
        for pid in self.pids:
            Path(f"/proc/{pid}/clear_refs").write_text("5")  # Forgets the peak so far.
        self._sampler.start()
        self._before = self._cpu(), self._worker_cpu(), self.read_so_far(), time.monotonic()
        return self

    def __exit__(self, failure, *_):
        cpu, workers, read, start = self._before
        self.wall = time.monotonic() - start
        self._ended.set()
        self._sampler.join()
        if failure:
            return
        self.cpu = {role: used - cpu[role] for role, used in self._cpu().items()}
        self.workers = sorted(now - then for now, then in zip(self._worker_cpu(), workers))
        self.read, self.peak = self.read_so_far() - read, {}
        for role, root in self.nodes:
            peak = sum(status_bytes(pid, "VmHWM") for pid in with_children(root))
            self.peak[role] = max(self.peak.get(role, 0), peak)
