"""Where a week's time went, from the logs of `watch` and of the analyst."""

import json
import math
import re
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from itertools import pairwise
from pathlib import Path
from typing import Any

from bundle import Bundle
from models import week
from unattended import SLOW_FACTOR, SLOW_SITE

Reading = dict[str, Any]
REQUESTS = 'worker_requests_total{outcome="done"}'
ROWS = "published_variants_total"
USES = ("computing", "network and system", "disk", "taken by the host", "stopped", "waiting")


def gain(before: Reading, after: Reading, name: str) -> float:
    """Returns how much a counter or a metric rose. One that fell belongs to a new process."""
    old, new = ((it | it["metrics"]).get(name, 0.0) for it in (before, after))
    return float(new - old if new >= old else new)


def spread(times: dict[str, float]) -> str:
    """Returns the cells for when half had finished, when 90% had, and when and who was last."""
    order = sorted(times, key=times.__getitem__)
    half, most, last = (times[order[math.ceil(len(order) * it) - 1]] for it in (0.5, 0.9, 1))
    return f"{half:.0f} | {most:.0f} | {last:.0f} | {', '.join(reversed(order[-3:]))} |"


def when_reached(series: list[Reading], name: str, amount: float) -> float:
    """Returns the time by which a metric had risen by `amount`, or that of the last reading."""
    for before, after in pairwise(series):
        if (amount := amount - gain(before, after, name)) <= 0:
            return float(after["at"])
    return float(series[-1]["at"])


def causes(coordinator: list[Reading]) -> Callable[[float], str]:
    """Returns what the consortium was waiting for at any time: the site that owed most rounds."""
    found = []
    for before, after in pairwise(coordinator):
        text = json.dumps(after["metrics"]).replace('\\"', "")
        owed = re.findall(r'site_pending_rounds\{site=(\w+)\}": ([\d.]+)', text)
        if gain(before, after, ROWS) and owed:
            found.append(max(owed, key=lambda it: float(it[1]))[0])
        else:
            found.append("no rows: the start or a fault")
    times = [reading["at"] for reading in coordinator[1:]]
    return lambda at: found[min(bisect_left(times, at), len(found) - 1)]


def uses(before: Reading, after: Reading, is_slowed: bool) -> dict[str, float]:
    """Divides a machine's CPU seconds between two readings."""
    busy, idle = gain(before, after, "machine_cpu"), gain(before, after, "idle")
    disk, taken = gain(before, after, "iowait"), gain(before, after, "steal")
    computing = min(gain(before, after, "cpu"), busy - gain(before, after, "machine_system"))
    stopped = min(idle, (busy + idle + disk + taken) * (1 - 1 / SLOW_FACTOR)) if is_slowed else 0
    return dict(zip(USES, (computing, busy - computing, disk, taken, stopped, idle - stopped)))


def shares(counts: Counter[str], names: Iterable[str]) -> list[str]:
    return [f"{counts[name] / (counts.total() or 1):.0%}" for name in names]


def phases(bundle: str, logs: list[str]) -> None:
    """Prints when the machines finished each phase of a week, and what they did until 90% had."""
    lines = (line for log in logs for line in Path(log).read_text().splitlines())
    facts = [json.loads(line) for line in lines if line.startswith("{") and line.endswith("}")]
    began = next(fact["began"] for fact in facts if "began" in fact)
    waits = {fact["phenotype"]: fact["wait_s"] for fact in facts if "wait_s" in fact}
    end = max(waits.values(), default=math.inf)
    series = defaultdict(list)
    for reading in sorted((it for it in facts if "node" in it), key=lambda it: it["at"]):
        if -10 < (at := reading["at"] - began) < end + 10:
            series[reading["node"]].append(reading | {"at": at})
    nodes = {node["name"]: node for node in Bundle(bundle).nodes if node["name"] in series}

    def reached(role: str, name: str, amount: float | None) -> dict[str, float]:
        """With no `amount`, this is when each node's metric last rose."""
        own = {it: series[it] for it, node in nodes.items() if node["role"] == role}
        total = {it: sum(gain(*pair, name) for pair in pairwise(own[it])) for it in own}
        return {it: when_reached(own[it], name, amount or total[it]) for it in own}

    reading_ends = reached("worker", REQUESTS, None)
    table = {
        "gateways have built the models": reached(
            "gateway", "models_built_total", len(week("own"))
        ),
        "workers have answered 20 requests": reached("worker", REQUESTS, 20),
        "workers have answered their last": reading_ends,
    } | ({"scans are complete": waits} if waits else {})
    print(
        "| phase, in seconds from submission | half | 90% | all | the last |\n" + "|---" * 5 + "|"
    )
    for name, times in table.items():
        print(f"| {name} | {spread(times)}")

    until = sorted(reading_ends.values())[math.ceil(0.9 * len(reading_ends)) - 1]
    cause = causes(next(series[it] for it, node in nodes.items() if node["role"] == "coordinator"))
    last_site = max(node["site"] or "" for node in nodes.values())
    used: dict[str, Counter[str]] = defaultdict(Counter)
    waited: dict[str, Counter[str]] = defaultdict(Counter)
    for name, node in nodes.items():
        kind = node["role"] + (f", {node['site']}" * (node["site"] in (SLOW_SITE, last_site)))
        is_slowed = (node["role"], node["site"]) == ("worker", SLOW_SITE)
        for before, after in pairwise(it for it in series[name] if 0 <= it["at"] <= until):
            used[kind].update(seconds := uses(before, after, is_slowed))
            waited[kind].update({cause(after["at"]): seconds["waiting"]})
    print(f"\n| machines | {' | '.join(USES)} | of that, for |\n" + "|---" * (len(USES) + 2) + "|")
    for kind in sorted(used):
        chief = [name for name, _ in waited[kind].most_common(3)]
        reasons = "; ".join(map(" ".join, zip(chief, shares(waited[kind], chief))))
        print(f"| {kind} | {' | '.join(shares(used[kind], USES))} | {reasons} |")
