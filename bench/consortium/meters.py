"""What the machines and their nodes use."""

import json
import os
import re
import time
import tomllib
from collections import defaultdict
from contextlib import closing, suppress
from http.client import HTTPConnection, HTTPException
from pathlib import Path
from statistics import median

from bundle import Bundle
from load import say

TICKS = os.sysconf("SC_CLK_TCK")
# The nodes' own metrics that `rates` prints, each with the factor that gives its unit.
SHOWN_METRICS = {
    "ahead_made": ('worker_reads_ahead_total{stage="made"}', 1),
    "ahead_used": ('worker_reads_ahead_total{stage="used"}', 1),
    "ahead_mb": ("worker_read_ahead_bytes", 1e-6),
    "chunks_lent": ("chunks_lent_total", 1),
    "rows": ("published_variants_total", 1),
}
# Of these, `rates` prints the last reading.
LEVELS = ("held_mb", "ahead_mb")


def machine_counters() -> dict[str, float]:
    user, nice, system, idle, iowait, irq, softirq, steal = map(
        int, Path("/proc/stat").read_text().split()[1:9]
    )
    lines = [line.split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    links = [line for line in lines if line[0] != "lo:"]
    return {
        "machine_cpu": (user + nice + system + irq + softirq) / TICKS,
        "machine_system": (system + irq + softirq) / TICKS,
        "idle": idle / TICKS,
        "iowait": iowait / TICKS,
        "steal": steal / TICKS,
        "mbit_in": max((int(link[1]) for link in links), default=0) * 8e-6,
        "mbit_out": max((int(link[9]) for link in links), default=0) * 8e-6,
    }


def process_counters(pid: int) -> dict[str, float]:
    process = Path("/proc", str(pid))
    ticks = (process / "stat").read_text().rpartition(")")[2].split()[11:13]
    lines = ((process / "status").read_text() + (process / "io").read_text()).splitlines()
    facts = dict(line.split()[:2] for line in lines if len(line.split()) > 1)
    return {
        "cpu": sum(map(int, ticks)) / TICKS,
        "mb_read": int(facts["read_bytes:"]) / 1e6,
        "peak_mb": int(facts["VmHWM:"]) / 1024,
        "held_mb": int(facts["VmRSS:"]) / 1024,
    }


def metrics(settings: Path) -> dict[str, float]:
    """Returns a node's own metrics, without their prefix and those for each worker."""
    address = tomllib.loads(settings.read_text())["metrics"]
    with closing(HTTPConnection(address, timeout=5)) as connection:
        connection.request("GET", "/metrics")
        text = connection.getresponse().read().decode()
    found = re.findall(r"(?m)^cofit_(?!.*\{worker=)(.+) (\S+)$", text)
    return {name: float(value) for name, value in found}


def watch(bundle: str, address: str, every: float) -> None:
    """Prints the counters of each node here, until it is ended."""
    consortium = Bundle(bundle)
    while True:
        for node in consortium.nodes_on(address):
            with suppress(OSError, KeyError, ValueError, HTTPException):  # The node is down.
                counters = process_counters(consortium.pid(node)) | machine_counters()
                counters["metrics"] = metrics(consortium.settings_file(node))
                say(node=node["name"], at=time.time(), **counters)
        time.sleep(every)


def rates(bundle: str, logs: list[str], since: float, seconds: float) -> None:
    """Prints, from the logs of `watch`, what each kind of node used each second after the Unix time
    `since`: the least, the median and the most, and last its CPU seconds in all."""
    readings = defaultdict(list)
    for line in (line for log in logs for line in Path(log).read_text().splitlines()):
        is_reading = line.startswith('{"node"')
        if is_reading and since <= (reading := json.loads(line))["at"] <= since + seconds:
            own = reading.pop("metrics")
            reading |= {name: own.get(key, 0) * unit for name, (key, unit) in SHOWN_METRICS.items()}
            readings[reading.pop("node")].append(reading)
    kinds = defaultdict(list)
    for node in (node for node in Bundle(bundle).nodes if len(readings[node["name"]]) > 1):
        series = readings[node["name"]]
        # A counter that falls belongs to a new process.
        pairs = list(zip(series, series[1:]))
        used = {key: sum(max(0, b[key] - a[key]) for a, b in pairs) for key in series[0]}
        rate = {key: total / used["at"] for key, total in used.items() if key != "at"}
        rate |= {"peak_mb": max(reading["peak_mb"] for reading in series)}
        rate |= {key: series[-1][key] for key in LEVELS} | {"cpu_s": used["cpu"]}
        kinds["site01 " * (node["site"] == "site01") + node["role"]].append(rate)
    for kind, nodes in kinds.items():
        print(f"{len(nodes)} {kind}")
        for key in (key for key in nodes[0] if any(node[key] for node in nodes)):
            values = [node[key] for node in nodes]
            shown = [sum(values)] if key == "cpu_s" else [min(values), median(values), max(values)]
            print(f"  {key:12}", *(f"{value:9.2f}" for value in shown))
