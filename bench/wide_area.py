#!/usr/bin/env python3
"""Puts a coordinator behind wide-area links, within one network namespace.

    unshare -n sh -c 'ip link set lo up; bench/wide_area.py 7400 & ...'

Whatever connects to FAR_ADDRESS reaches the same port of this machine. Each packet passes through
a queue for its site and one for the coordinator, and is delayed or lost. Unlike a relay, this leaves
TCP's own congestion control to see the delay and the limits. A connection belongs to the site that
its gateway's command line names. The analyst's belong to none. To time one link by itself:

    bench/wide_area.py 7400 --only-site 2 --loss-percent 1 --mtu 1500 --congestion-control cubic &
    target/release/examples/rounds 10.9.0.2:7400 20 500 20
"""

import argparse
import fcntl
import heapq
import os
import random
import re
import select
import struct
import subprocess
import time
from collections import defaultdict
from contextlib import suppress
from functools import cache
from itertools import count
from pathlib import Path

NEAR_ADDRESS, FAR_ADDRESS = "10.9.0.1", "10.9.0.2"
TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
# The machines of the full-size runs have packets of this size too.
MTU = 60_000
# The site of each gateway that has been seen.
GATEWAYS: dict[Path, int] = {}


def open_tunnel(mtu: int, congestion_control: str | None) -> int:
    tunnel = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tunnel, TUNSETIFF, struct.pack("16sH", b"wide", TUN_WITHOUT_HEADER))
    subprocess.run(["ip", "address", "add", f"{NEAR_ADDRESS}/30", "dev", "wide"], check=True)
    subprocess.run(f"ip link set wide up mtu {mtu} txqueuelen 20000".split(), check=True)
    if congestion_control:
        route = f"ip route add {FAR_ADDRESS} dev wide congctl {congestion_control}"
        subprocess.run(route.split(), check=True)
    return tunnel


def gateway_sockets(gateways: dict[Path, int]) -> dict[str, int]:
    """Returns the site of each file that these processes have open."""
    sockets = {}
    for process, site in gateways.items():
        with suppress(OSError):
            for file in (process / "fd").iterdir():
                with suppress(OSError):
                    sockets[os.readlink(file)] = site
    return sockets


@cache
def site_of(port: int) -> int:
    """Returns the number of the site whose gateway has this port, or 0. Packets wait meanwhile."""
    rows = map(str.split, Path("/proc/net/tcp").read_text().splitlines())
    inode = next((row[9] for row in rows if row[1].endswith(f":{port:04X}")), None)
    if site := gateway_sockets(GATEWAYS).get(f"socket:[{inode}]"):
        return site
    own_network = os.readlink("/proc/self/ns/net")
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if os.readlink(process / "ns/net") == own_network:
                named = re.search(r"site(\d+)-gateway", (process / "cmdline").read_text())
                GATEWAYS.update({process: int(named[1])} if named else {})
    return gateway_sockets(GATEWAYS).get(f"socket:[{inode}]", 0)


def add_link_options(parser: argparse.ArgumentParser) -> list[argparse.Action]:
    add = parser.add_argument
    return [
        add("--round-trip-s", type=float, default=0.08),
        add("--site-mbit", type=float, default=100),
        add("--sites-per-link", type=int, default=1, help="that share those Mbit/s"),
        add("--queue-s", type=float, default=0.2, help="beyond which a link drops packets"),
        add("--mtu", type=int, default=MTU),
        add("--congestion-control", help="such as cubic; by default the machine's"),
        add("--loss-percent", type=float, default=0, help="each way, at the lossy site"),
        add("--lossy-site", type=int, default=2),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("port", type=int, help="the coordinator's")
    parser.add_argument("--only-site", type=int, help="to which all connections belong")
    add_link_options(parser)
    parser.add_argument("--coordinator-mbit", type=float, default=1000)
    options, order = parser.parse_args(), count()
    tunnel = open_tunnel(options.mtu, options.congestion_control)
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
            if free_at[queue] - at < options.queue_s:
                free_at[queue] = max(free_at[queue], at) + 8e-6 * len(packet) / mbit
                delay = 0 if rest else options.round_trip_s / 2
                heapq.heappush(due, (free_at[queue] + delay, next(order), rest, packet))
        wait = max(0, due[0][0] - time.monotonic()) if due else None
        if select.select([tunnel], [], [], wait)[0] and (packet := os.read(tunnel, MTU))[0] == 0x45:
            ports = struct.unpack_from("!HH", packet, 20)
            is_up = ports[1] == options.port
            site = options.only_site or site_of(ports[0] if is_up else ports[1])
            if site == options.lossy_site and 100 * random.random() < options.loss_percent:
                continue
            link = (is_up, (site - 1) // options.sites_per_link)
            queues = [(link, options.site_mbit), (is_up, options.coordinator_mbit)]
            in_order = queues if is_up else queues[::-1]
            heapq.heappush(due, (time.monotonic(), next(order), in_order, packet))


if __name__ == "__main__":
    main()
