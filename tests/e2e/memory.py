"""Reads what a node has allocated. Unlike its resident memory, that does not depend on the machine."""

from faults.shards import metrics_at
from operating.support import restart

from .cluster import until
from .ports import free_port
from .settings import amend

# A node's code, its stacks and its allocator's tables take at most this much beside.
PROGRAM_MB = 40


class WatchedMemory:
    """Restarts a node with these `settings`."""

    def __init__(self, cluster, name, **settings):
        self.port = free_port()
        amend(cluster.config(name), metrics=f"127.0.0.1:{self.port}", **settings)
        restart(cluster, name)

    def count(self, name):
        return metrics_at(self.port, name).get(None, 0)

    def peak_mb(self):
        return PROGRAM_MB + until(lambda: self.count("cofit_allocated_peak_bytes"), "metrics") / 1e6
