#!/usr/bin/env python3
"""Puts a coordinator behind wide-area links, within one network namespace.

    unshare -n sh -c 'ip link set lo up; bench/wide_area.py 7400 & ...'

Whatever connects to FAR_ADDRESS reaches the same port of this machine. Each packet passes through
a queue for its connection and one for the coordinator, and is delayed. Unlike a relay, this leaves
TCP's own congestion control to see the delay and the limits.
"""

import argparse
import fcntl
import heapq
import os
import select
import struct
import subprocess
import time
from collections import defaultdict
from itertools import count

NEAR_ADDRESS, FAR_ADDRESS = "10.9.0.1", "10.9.0.2"
TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
# The machines of the full-size runs have packets of this size too.
MTU = 60_000
MAX_QUEUE_S = 0.2


def open_tunnel() -> int:
    tunnel = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tunnel, TUNSETIFF, struct.pack("16sH", b"wide", TUN_WITHOUT_HEADER))
    subprocess.run(["ip", "address", "add", f"{NEAR_ADDRESS}/30", "dev", "wide"], check=True)
    subprocess.run(["ip", "link", "set", "wide", "up", "mtu", str(MTU)], check=True)
    return tunnel


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("port", type=int, help="the coordinator's")
    parser.add_argument("--round-trip-s", type=float, default=0.08)
    parser.add_argument("--site-mbit", type=float, default=100)
    parser.add_argument("--coordinator-mbit", type=float, default=1000)
    options, tunnel, order = parser.parse_args(), open_tunnel(), count()
    free_at: dict[object, float] = defaultdict(float)
    # A packet is due at a time, and then enters the next of its queues.
    due: list[tuple[float, int, list[tuple[object, float]], bytes]] = []
    while True:
        while due and due[0][0] <= time.monotonic():
            at, _, queues, packet = heapq.heappop(due)
            if not queues:
                # Swapping the addresses changes no checksum.
                os.write(tunnel, packet[:12] + packet[16:20] + packet[12:16] + packet[20:])
                continue
            (queue, mbit), *rest = queues
            if free_at[queue] - at < MAX_QUEUE_S:
                free_at[queue] = max(free_at[queue], at) + 8e-6 * len(packet) / mbit
                delay = 0 if rest else options.round_trip_s / 2
                heapq.heappush(due, (free_at[queue] + delay, next(order), rest, packet))
        wait = max(0, due[0][0] - time.monotonic()) if due else None
        if select.select([tunnel], [], [], wait)[0] and (packet := os.read(tunnel, MTU))[0] == 0x45:
            ports = struct.unpack_from("!HH", packet, 20)
            is_up = ports[1] == options.port
            queues = [(ports, options.site_mbit), (is_up, options.coordinator_mbit)]
            in_order = queues if is_up else queues[::-1]
            heapq.heappush(due, (time.monotonic(), next(order), in_order, packet))


if __name__ == "__main__":
    main()
