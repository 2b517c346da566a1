#!/usr/bin/env python3
"""Prints how many more rows a second several coordinators give than one, when their links are the limit.

    unshare -rn sh -c 'ip link set lo up; bench/relays.py --coordinators 1 4'

It shapes the loopback interface with tc, so it must have a network namespace of its own. Each
coordinator gets one link, with the same rate in each direction. Its share of the traffic between
coordinators counts too. The rate is taken while the window is full and shared: from 15% of the rows to
75%. Exits 1 if a row is wrong.
"""

import argparse
import re
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from e2e.cluster import COFIT, Cluster, synth
from marginal import submit
from restarts import wait_for_rows
from row_checks import disagreements, refit
from scan import machine
from workloads import scan_of

SCANS = [scan_of(trait) for trait in ["height", "quant01", "quant02", "quant03", "quant04"]]
REFITTED_ROWS = 20


def run(command: str) -> str:
    return subprocess.run(command.split(), check=True, stdout=subprocess.PIPE, text=True).stdout


def limit_links(cluster: Cluster, mbit_s: float) -> None:
    """Gives each coordinator two classes. A link between two of them counts for the one that dialled
    it, which is the one that gets the rows."""
    run("tc qdisc add dev lo root handle 1: htb")
    sockets = run("ss -Htnp state established").splitlines()
    for index, node in enumerate(cluster.nodes(role="coordinator")):
        settings = cluster.config(node["name"]).read_text()
        listening = re.findall(r'^listen = "127.0.0.1:(\d+)"', settings, re.M)[0]
        own = {line.split()[2].split(":")[1] for line in sockets if f"pid={node['pid']}," in line}
        for number, side in enumerate(["sport", "dport"], 2 * index + 1):
            rate = f"rate {mbit_s}mbit quantum 1500"
            run(f"tc class add dev lo parent 1: classid 1:{number} htb {rate}")
            for port in own | {listening}:
                match = f"prio {1 + (port == listening)} u32 match ip {side} {port} 0xffff"
                run(f"tc filter add dev lo parent 1: protocol ip {match} flowid 1:{number}")


def measure(options: argparse.Namespace, data: Path, coordinators: int) -> tuple[float, list[Path]]:
    """Returns the rows a second with this many coordinators, and the exported scans."""
    state, rows = data.parent / f"{coordinators}-coordinators", len(SCANS) * options.variants
    with Cluster(data, state, program=options.cofit, coordinators=coordinators) as cluster:
        with cluster.only_one("batch"):
            ids = submit(cluster, SCANS)
            wait_for_rows(cluster, ids, 1, options.limit_s)
            limit_links(cluster, options.mbit_s)
        _, early = wait_for_rows(cluster, ids, rows * 15 // 100, options.limit_s)
        seconds, published = wait_for_rows(cluster, ids, rows * 75 // 100, options.limit_s)
        run("tc qdisc del dev lo root")
        for scan_id in ids:
            cluster.wait(scan_id)
        return (published - early) / seconds, [cluster.results(scan_id) for scan_id in ids]


def main() -> str | None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--cofit", type=Path, default=COFIT, help="the program to measure")
    parser.add_argument("--coordinators", type=int, nargs="+", default=[1, 4])
    parser.add_argument("--mbit-s", type=float, default=30, help="for each coordinator, each way")
    parser.add_argument("--sites", type=int, default=14)
    parser.add_argument("--variants", type=int, default=150_000)
    parser.add_argument("--limit-s", type=float, default=600, help="when to stop the clock")
    options = parser.parse_args()
    if "UP" in run("ip -brief link").replace("LOOPBACK,UP,LOWER_UP", ""):
        return "run this in a network namespace of its own, since it slows the loopback interface"
    print(machine(), flush=True)
    run("ip link set lo mtu 1500")
    with tempfile.TemporaryDirectory() as scratch:
        size = {"sites": options.sites, "people": 500 * options.sites, "variants": options.variants}
        data = synth(Path(scratch, "data"), options.cofit, preset="borealis", format="bed", **size)
        rates, exports = [], []
        for count in options.coordinators:
            rate, results = measure(options, data, count)
            rates.append(rate)
            exports.append(results)
            print(f"{count}: {rate:.0f} rows a second, {rate / rates[0]:.2f} times", flush=True)
        last = [(data, scan, path) for scan, path in zip(SCANS, exports[-1])]
        problems = refit({"last": last}, REFITTED_ROWS)["last"].problems
        for scan, first, other in zip(SCANS, exports[0], exports[-1]):
            problems += disagreements(scan.pheno, other, first)
    print(f"{len(problems)} wrong rows")
    return "\n".join(problems[:20]) or None


if __name__ == "__main__":
    sys.exit(main())
