"""What the analysts ask for."""

import csv
import json
import statistics
import subprocess
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import islice
from pathlib import Path

from bundle import Bundle
from models import Model, endpoints, model, week

LOOK_UP_VARIANTS = 2000


def say(**facts: object) -> None:
    print(json.dumps(facts) + "\n", end="", flush=True)  # One write, as threads share the output.


def freeze(bundle):
    """Freezes the variant list."""
    bundle, began = Bundle(bundle), time.monotonic()
    print(bundle.ask("freeze", "--variants", bundle.data / "variants.tsv"))
    print(f"froze in {time.monotonic() - began:.1f} s")


def run(bundle: str, load: str, pcs: str, region: str, rate_every: float, seconds: float) -> None:
    """Submits `one` scan, the `week` or a number of endpoints, named LOAD-PCS, and prints each
    scan's wait, and the rate every `rate_every` seconds. Held scans are approved, and that time
    counts. After `seconds` it returns, and the scans run on."""
    consortium, began, waits = Bundle(bundle), time.monotonic(), []
    named = {"one": {"disease": model(pcs)}, "week": week(pcs, consortium.has_hard_traits)}
    models = named.get(load) or endpoints(pcs, int(load))
    options = ["--name", f"{load}-{pcs}", *(["--region", region] if region else [])]
    say(began=time.time(), load=load, pcs=pcs, region=region)

    def submit(wanted: Model) -> list[str]:
        with tempfile.NamedTemporaryFile("w") as traits:
            traits.writelines(f"{trait}\n" for trait in models if models[trait] == wanted)
            traits.flush()
            words = ["scan", "submit", "--traits", traits.name, *wanted.options(), *options]
            return consortium.ask(*words)["ids"]

    with ThreadPoolExecutor() as pool:
        waiting = {scan for scans in pool.map(submit, set(models.values())) for scan in scans}
    progress = Progress(began, rate_every)
    while waiting:
        if time.monotonic() - began > seconds:
            return
        current = [status for status in statuses(consortium) if status["id"] in waiting]
        progress.observe(current)
        for status in current:
            if status["state"] == "held":
                approve(consortium, status)
            elif status["state"] not in ("queued", "running"):
                waiting.remove(status["id"])
                waits.append(round(time.monotonic() - began, 1))
                shown = ("id", "phenotype", "state", "reason", "published", "estimates")
                say(**{name: status[name] for name in shown}, wait_s=waits[-1])
        time.sleep(1)
    say(median_wait_s=statistics.median(waits), last_wait_s=max(waits))


def cancel(bundle: str) -> None:
    """Cancels every unfinished scan."""
    consortium = Bundle(bundle)
    scans = consortium.ask("scan", "list")["scans"]
    ids = [scan["id"] for scan in scans if scan["state"] in ("queued", "held", "running")]
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda scan: consortium.ask("scan", "cancel", scan), ids))


class Progress:
    """Prints the rows published each second over all scans, and any count of rows that falls."""

    def __init__(self, began: float, every: float) -> None:
        self.began, self.every, self.events = began, every, set()
        self.published: Counter[str] = Counter()
        self.last = (began, 0)

    def observe(self, current: list[dict]) -> None:
        now = time.monotonic()
        at = round(now - self.began)
        for status in current:
            if status["published"] < self.published[status["id"]]:
                say(at_s=at, lost_rows=status["id"], had=self.published[status["id"]])
            self.published[status["id"]] = status["published"]
        rows = self.published.total()
        is_planned = current and all(status["people"] for status in current)
        for event, has_happened in {"all planned": is_planned, "first rows": rows}.items():
            if has_happened and event not in self.events:
                self.events.add(event)
                say(at_s=at, event=event)
        if now - self.last[0] >= self.every:
            sent = sum(max(status["bytes_up"].values(), default=0) for status in current)
            slowest = Counter(status["waiting_for"] for status in current).most_common(1)
            say(
                at_s=at,
                rows=rows,
                rows_per_s=round((rows - self.last[1]) / (now - self.last[0])),
                bytes_a_row=round(sent / max(1, sum(s["published"] for s in current)), 1),
                waiting_for=slowest[0][0] if slowest else "a coordinator",
            )
            self.last = now, rows


def approve(consortium: Bundle, status: dict) -> None:
    say(held=status["id"], why=status["reason"])
    with suppress(subprocess.CalledProcessError):  # The next poll tries again.
        words = ["scan", "approve", status["id"], "--reason", "benchmark"]
        consortium.ask(*words, analyst="second-analyst")


def statuses(consortium: Bundle) -> list[dict]:
    try:
        return consortium.ask("scan", "list")["scans"]
    except subprocess.CalledProcessError:
        return []  # No coordinator is up just now.


def look_ups(bundle: str, pcs: str, count: int) -> None:
    """Times scans of 2,000 variants, one after another, from submitting to the exported file. Each
    has its own trait. Every second one repeats a region, and conditions on one of its variants."""
    consortium, seconds = Bundle(bundle), []
    places = regions(consortium.data / "variants.tsv")
    with tempfile.TemporaryDirectory() as scratch:
        export = Path(scratch, "rows.tsv")
        models = week(pcs, consortium.has_hard_traits)
        for number, (trait, its_model) in enumerate(islice(models.items(), count)):
            options = ["--pheno", trait, "--region", places[number // 2 % len(places)]]
            options += ["--condition", common_variant(export)] if number % 2 else []
            began = time.monotonic()
            scan = consortium.ask("scan", "submit", *its_model.options(), *options)["id"]
            with suppress(subprocess.CalledProcessError):  # It was held.
                consortium.ask("scan", "wait", scan)
            while (status := consortium.ask("scan", "status", scan))["state"] != "complete":
                assert status["state"] in ("held", "queued", "running"), status
                if status["state"] == "held":
                    approve(consortium, status)
            consortium.ask("scan", "results", scan, "--out", export)
            seconds.append(round(time.monotonic() - began, 1))
            say(options=" ".join(options), rows=status["published"], seconds=seconds[-1])
    say(median_s=statistics.median(seconds), slowest_s=max(seconds))


def regions(variants: Path) -> list[str]:
    """Returns a region at the start of each chromosome."""
    spans: dict[str, list[str]] = {}
    with variants.open() as lines:
        for chromosome, position, _ in (line.split("\t", 2) for line in islice(lines, 1, None)):
            if len(positions := spans.setdefault(chromosome, [])) < LOOK_UP_VARIANTS:
                positions.append(position)
    return [f"{chromosome}:{span[0]}-{span[-1]}" for chromosome, span in spans.items()]


def common_variant(export: Path) -> str:
    with export.open() as lines:
        rows = (row for row in csv.DictReader(lines, delimiter="\t") if row["STATUS"] == "OK")
        common = [row for row in rows if 0.2 < float(row["ALT_FREQ"]) < 0.8]
    return max(common, key=lambda row: int(row["N_CALLED"]))["ID"]
