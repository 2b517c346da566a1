#!/usr/bin/env python3
"""Prints what one open web page is sent each second, with thousands of scans.

    COFIT_BIN=target/release/cofit bench/polling.py --scans 2500

It polls as the page does, first while the scans run and then once they are complete and indexed.
"""

import argparse
import json
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

sys.path.insert(1, str(Path(__file__).resolve().parents[1] / "tests"))

from e2e.browser import fetch, sign_in  # noqa: E402
from e2e.cluster import NO_ADMISSION, Cluster, synth  # noqa: E402
from many_scans import add_traits  # noqa: E402
from meter import cpu_seconds  # noqa: E402

IDLE_POLLS = 10


class Page:
    """The table of traits, which asks for the most."""

    def __init__(self, cluster: Cluster) -> None:
        (self.address, self.token), self.versions = sign_in(cluster), {"sites": 0, "scans": 0}
        self.pid = cluster.node(role="coordinator")["pid"]

    def poll(self) -> int:
        query = "&".join(f"{name}={version}" for name, version in self.versions.items())
        paths = [f"{self.address}/api/{path}?{query}" for path in ("consortium", "traits")]
        bodies = [fetch(path, self.token)[1] for path in paths]
        consortium, headlines = map(json.loads, bodies)
        if "version" in headlines:  # An earlier release sends everything each time.
            lists = {"headlines": headlines} | {it: consortium[it] for it in ("sites", "scans")}
            self.versions = {name: changes["version"] for name, changes in lists.items()}
        return sum(map(len, bodies))

    def watch(self, name: str, goes_on: Callable[[int], bool]) -> None:
        first, sizes, cpu = self.poll(), list[int](), cpu_seconds(self.pid)
        while goes_on(len(sizes)):
            time.sleep(1)
            sizes.append(self.poll())
        each = (cpu_seconds(self.pid) - cpu) / len(sizes)
        print(
            f"{name}: first poll {first / 1e3:.0f} kB, then a mean of {statistics.mean(sizes) / 1e3:.1f}"
            f" and at most {max(sizes) / 1e3:.1f}; the coordinator used {each:.2f} CPU s a poll",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--scans", type=int, default=2500)
    count = parser.parse_args().scans
    with tempfile.TemporaryDirectory() as scratch:
        data = synth(Path(scratch, "data"), sites=3, people=900, variants=1000)
        add_traits(data, count)
        (names := data / "traits.txt").write_text("\n".join(f"trait{n}" for n in range(count)))
        with Cluster(data, Path(scratch, "state"), NO_ADMISSION, timeout=None) as cluster:
            cluster.run("scan", "submit", "--traits", names)

            def is_busy(polls: int) -> bool:
                return not polls or len(list(cluster.state.rglob("*.index"))) < count

            Page(cluster).watch("running", is_busy)
            Page(cluster).watch("idle", lambda polls: polls < IDLE_POLLS)


if __name__ == "__main__":
    main()
