"""Where the rounds of look-ups waited, from the audit logs of all gateways."""

import gzip
import re
import statistics
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path

from bundle import Bundle

LINE = re.compile(r"#(\d+) (?:in epoch #\d+ is ([^;]*)$|sent (round \d+|its signature))")


@dataclass
class Job:
    description: str
    # For the start, each upload and the signature, the time at each site.
    steps: dict[str, dict[int, float]] = field(default_factory=lambda: defaultdict(dict))


def read_jobs(logs: list[str]) -> list[Job]:
    """Returns the jobs of one scan each that all sites have signed, in the order of their starts."""
    jobs: dict[tuple[str, int], Job] = {}
    for site, log in enumerate(logs):
        current: dict[str, Job | None] = {}
        uses: Counter[str] = Counter()
        with gzip.open(log, "rt") if log.endswith(".gz") else Path(log).open() as lines:
            for stamp, _, text, *_ in (line.rstrip().split("\t") for line in lines):
                if not (found := LINE.match(text)):
                    continue
                number, description, step = found.groups()
                if description:
                    # A coordinator that has restarted uses its numbers again.
                    uses[name := f"{number} {description}"] += 1
                    current[number] = jobs.setdefault((name, uses[name]), Job(description))
                if job := current.get(number):
                    job.steps[step or "start"].setdefault(
                        site, datetime.fromisoformat(stamp).timestamp()
                    )
    signed = [job for job in jobs.values() if len(job.steps["its signature"]) == len(logs)]
    return sorted(signed, key=lambda job: min(job.steps["start"].values()))


def rounds(bundle: str, logs: list[str], since: float, each: int) -> None:
    """Prints the jobs of each scan that was admitted alone. `trips` is the time from a round's last upload to the first
    of the next, and `spread` that from the first to the last. Give the logs in the sites' order."""
    sites = [node["site"] for node in Bundle(bundle).nodes if node["role"] == "gateway"]
    began, scan = None, ""
    for job in read_jobs(logs):
        steps = list(job.steps.values())
        firsts, lasts = ([pick(step.values()) for step in steps] for pick in (min, max))
        if firsts[0] < since:
            continue
        if job.description == "the admission of 1 scans":
            began = firsts[0]
            print()
        elif began is not None and "null fit" in job.description:
            scan = job.description.split()[-1]
        elif not scan or scan not in job.description:
            continue
        trips = [first - last for first, last in zip(firsts[2:], lasts[1:])] or [0]
        spreads = [last - first for first, last in zip(firsts, lasts)]
        late: Counter[int] = Counter()
        for step, spread in zip(steps[1:], spreads[1:]):
            late[max(step, key=step.__getitem__)] += spread
        print(
            f"{firsts[0] - began:6.2f} to {lasts[-1] - began:6.2f} s  {len(steps) - 2:3} rounds",
            f" first upload {lasts[1] - firsts[0]:5.2f}",
            f" trips {sum(trips):5.2f} (median {statistics.median(trips):.3f})",
            f" spread {sum(spreads[2:]):5.2f}  last",
            ", ".join(f"{sites[site]} {seconds:.2f}" for site, seconds in late.most_common(2)),
            f" {job.description[:44]}",
        )
        if each:
            print("   ", *(f"{1000 * (b - a):.0f}" for a, b in zip(lasts, lasts[1:])))
