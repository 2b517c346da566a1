"""Watches what some workers read ahead, which no client can see."""

import time
from collections import Counter

from e2e.ports import free_port
from e2e.settings import amend
from faults.rig import Rig
from faults.shards import metrics_at


class IdleWorkers:
    """Restarts the workers of these sites with their metrics on."""

    def __init__(self, rig: Rig, sites: list[str]) -> None:
        self.rig, self.reads, self._last = rig, Counter[str](), dict[tuple, float]()
        self._ports = {name: free_port() for site in sites for name in rig.named("worker", site)}
        for name, port in self._ports.items():
            amend(rig.cluster.config(name), metrics=f"127.0.0.1:{port}")
            rig.cluster.kill(name)
            rig.start(name)

    def poll(self) -> None:
        """Adds the new reads of each stage. A worker that restarts counts from zero."""
        for name, port in self._ports.items():
            for stage, count in metrics_at(port, "cofit_worker_reads_ahead_total").items():
                last, self._last[name, stage] = self._last.get((name, stage), 0), count
                self.reads[stage] += int(count - last if count >= last else count)
        time.sleep(1)

    def stored_bytes(self, site: str) -> list[float]:
        ports = (self._ports[name] for name in self.rig.named("worker", site))
        return [metrics_at(port, "cofit_worker_read_ahead_bytes").get(None, 0) for port in ports]
