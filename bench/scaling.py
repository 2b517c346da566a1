"""How fast a worker goes through a scan, and how well the machine itself scales."""

import multiprocessing
import time
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import numpy as np
from meter import Meter, cpu_seconds
from threadpoolctl import threadpool_limits


class Throughput(NamedTuple):
    seconds: float
    # The worker's, for the whole scan.
    cpu: float
    # From 15% to 85% of that CPU: after the null fit, and before the last deferred variants.
    busy_threads: float

    @property
    def scans_a_second(self):
        """In mid-scan. Bytes or rows a second would depend on when deferred variants run."""
        return self.busy_threads / self.cpu


def throughput_of(cluster, scan):
    worker, samples = cluster.node(role="worker")["pid"], []
    with Meter(cluster.nodes()) as meter, ThreadPoolExecutor() as pool:
        waiting = pool.submit(lambda: cluster.wait(cluster.submit(*scan.arguments())))
        while not waiting.done():
            samples.append((time.monotonic(), cpu_seconds(worker)))
            time.sleep(0.005)
        waiting.result()
    cpu, before = meter.cpu["worker"], samples[0][1]
    middle = [(at, used) for at, used in samples if 0.15 < (used - before) / cpu < 0.85]
    seconds, used = np.subtract(middle[-1], middle[0])
    return Throughput(meter.wall, cpu, used / seconds)


def _products_in(seconds):
    matrix, count = np.ones((128, 128), np.float32), 0
    with threadpool_limits(1):
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            matrix @ matrix
            count += 1
    return count


def machine_scaling(processes):
    """Of linear. Virtual cores may share real ones, and busy cores run at a lower clock."""
    with multiprocessing.Pool(processes) as pool:
        alone = pool.apply(_products_in, [3])
        return np.mean(pool.map(_products_in, [3] * processes, chunksize=1)) / alone
