"""TCP relays in front of the coordinators, which can hold, meter or delay each site's traffic.

Held bytes arrive when the link is let go, as TCP's retransmissions would bring them. An allowance
stops a site at a chosen byte of its uploads, however fast or slow the machine is.
"""

import asyncio
import math
import os
import threading
import time
from collections import defaultdict
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

PIECE_BYTES = 1 << 16
PIECES_IN_FLIGHT = 64
MAX_NARROW_BYTES = 4000
NARROW_STALL_S = 3


@dataclass
class Link:
    """A site's connection to the coordinators. Limits and counts are of what the site sends."""

    allowance_bytes: float = math.inf
    bytes_per_s: float = math.inf
    sent_bytes: int = 0
    free_at: float = 0
    is_held_up: bool = False


class Network:
    """`gateways` gives each site's gateway's process id. Any other caller is the site None."""

    def __init__(self, gateways):
        self.links = defaultdict(Link)
        self.round_trip_s = self.analyst_round_trip_s = 0
        self.bytes_to_analysts = 0
        # Each is (site, coordinator, "up" or "down").
        self.cuts = []
        # The same for the paths on which a large message stalls the link, and then breaks it.
        self.narrow = []
        self._gateways, self._servers, self._writers = gateways, [], defaultdict(set)
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()

    def relay(self, coordinator, public, actual):
        def serve(*near):
            return self._serve(coordinator, near, actual)

        self._servers.append(self._run(asyncio.start_server(serve, *public)))

    def reset(self, site):
        """Breaks the site's connections, and drops what was on its way."""
        for writer in list(self._writers[site]):
            self._loop.call_soon_threadsafe(writer.transport.abort)

    def close(self):
        self._run(self._shut())
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    async def _shut(self):
        for server in self._servers:
            server.close()
        tasks = asyncio.all_tasks() - {asyncio.current_task()}
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    def _run(self, coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()

    async def _serve(self, coordinator, near, actual):
        writers, site = {near[1]}, None
        try:
            far = await asyncio.open_connection(*actual)
            writers.add(far[1])
            # This holds up every link, so calls to a dead coordinator must not get here.
            site = self._caller(near[1].get_extra_info("peername")[1])
            self._writers[site] |= writers
            async with asyncio.TaskGroup() as tasks:
                for way, reader, writer in (("up", near[0], far[1]), ("down", far[0], near[1])):
                    queue = asyncio.Queue(PIECES_IN_FLIGHT)
                    tasks.create_task(self._take(site, reader, queue))
                    tasks.create_task(self._deliver((site, coordinator, way), queue, writer))
        except* (OSError, asyncio.CancelledError):
            pass
        finally:
            self._writers[site] -= writers
            for writer in writers:
                writer.close()

    async def _take(self, site, reader, queue):
        piece = True
        while piece:
            try:
                piece = await reader.read(PIECE_BYTES)
            except OSError:
                piece = b""
            round_trip_s = self.round_trip_s if site else self.analyst_round_trip_s
            await queue.put((time.monotonic() + round_trip_s / 2, piece))

    async def _deliver(self, path, queue, writer):
        link = self.links[path[0]] if path[0] and path[2] == "up" else Link()
        while True:
            due, piece = await queue.get()
            await asyncio.sleep(due - time.monotonic())
            while path in self.cuts:
                await asyncio.sleep(0.01)
            if path in self.narrow and len(piece) > MAX_NARROW_BYTES:
                await asyncio.sleep(NARROW_STALL_S)
                raise ConnectionResetError
            if not piece:
                raise ConnectionResetError
            if not path[0] and path[2] == "down":
                self.bytes_to_analysts += len(piece)
            while piece:
                while link.allowance_bytes <= 0:
                    link.is_held_up = True
                    await asyncio.sleep(0.005)
                link.is_held_up = False
                size = int(min(len(piece), link.allowance_bytes))
                link.allowance_bytes -= size
                link.sent_bytes += size
                link.free_at = max(link.free_at, time.monotonic()) + size / link.bytes_per_s
                await asyncio.sleep(link.free_at - time.monotonic())
                writer.write(piece[:size])
                piece = piece[size:]
                await writer.drain()

    def _caller(self, port):
        entries = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines())
        sockets = {f"socket:[{e[9]}]" for e in entries if e[1].endswith(f":{port:04X}")}
        for site, pid in self._gateways().items():
            with suppress(OSError):
                for descriptor in os.listdir(f"/proc/{pid}/fd"):
                    with suppress(OSError):
                        if os.readlink(f"/proc/{pid}/fd/{descriptor}") in sockets:
                            return site
        return None
