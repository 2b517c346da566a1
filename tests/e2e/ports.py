"""Loopback ports that no test running beside this one can take, not even while a node is down.

Each pytest worker has a share of its own. All lie below the ports of outgoing connections.
"""

import os
import random
import socket
from contextlib import ExitStack, suppress


def _share(ports):
    workers = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1))
    worker = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw")) % workers
    size = len(ports) // workers
    return ports[worker * size : (worker + 1) * size]


FOR_TESTS = _share(range(6_000, 12_000))
FOR_LOCAL_UP = _share(range(12_000, 32_000))

_given_out = set()
# Ports are given out in order from here, since scattered ones would soon leave no run of several.
_START = random.SystemRandom().randrange(len(FOR_TESTS))


def free_port(count=1):
    """The first of `count` free ports in a row. None is given out twice."""
    firsts = list(FOR_TESTS[: len(FOR_TESTS) - count + 1])
    for first in firsts[_START:] + firsts[:_START]:
        ports = range(first, first + count)
        if _given_out.isdisjoint(ports):
            with suppress(OSError), ExitStack() as probes:
                for port in ports:
                    probes.enter_context(socket.create_server(("127.0.0.1", port)))
                _given_out.update(ports)
                return first
    raise AssertionError(f"no {count} free ports in {FOR_TESTS}")
