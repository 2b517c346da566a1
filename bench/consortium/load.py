"""What the analysts ask for."""

import json
import statistics
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from bundle import Bundle

COVARIATES = ["age", "sex", *(f"PC{i}" for i in range(1, 10))]


def options(trait, covariates=COVARIATES):
    return ["--pheno", trait, "--covar", ",".join(covariates), "--site-intercepts"]


def week():
    """30 traits: 18 common diseases, 6 rare ones and 6 quantities. Twenty scans have the usual
    covariates, five add PC10, and five add BMI, which some people lack."""
    usual = ["disease", "rare_disease", "height", *(f"common{i:02}" for i in range(1, 12))]
    usual += [f"{kind}{i:02}" for kind in ("rare", "quant") for i in (1, 2, 3)]
    added = {
        "PC10": ["common12", "common13", "common14", "rare04", "quant04"],
        "bmi": ["common15", "common16", "common17", "rare05", "quant05"],
    }
    others = [options(t, [*COVARIATES, name]) for name, traits in added.items() for t in traits]
    return [*map(options, usual), *others]


def freeze(bundle):
    """Freezes the variant list."""
    bundle, began = Bundle(bundle), time.monotonic()
    print(bundle.ask("freeze", "--variants", bundle.data / "variants.tsv"))
    print(f"froze in {time.monotonic() - began:.1f} s")


def run(bundle, load, region, scans, interloper, rate_every):
    """Submits a load at once, and prints each scan's wait, and the rate every `rate_every`
    seconds. Held scans are approved, and that time counts. A second analyst may submit one scan
    `interloper` seconds later."""
    bundle = Bundle(bundle)
    wanted = {"one": [options("disease")], "week": week(), "repeats": [options("disease")] * scans}
    only = ["--region", region] if region else []
    began, waiting, waits = time.monotonic(), {}, []
    print(json.dumps({"began": time.time(), "load": load, "region": region}), flush=True)
    # Several at a time, since each fetches the variant list to find its region.
    with ThreadPoolExecutor(8) as pool:
        ids = pool.map(lambda scan: bundle.ask("scan", "submit", *scan, *only)["id"], wanted[load])
        waiting |= {scan_id: (began, scan) for scan_id, scan in zip(ids, wanted[load])}
    rate, is_planned = Rate(began, rate_every), False
    while waiting:
        if interloper and time.monotonic() - began > interloper:
            scan, interloper, now = options("common09"), 0, time.monotonic()
            submitted = bundle.ask("scan", "submit", *scan, *only, analyst="second-analyst")
            waiting[submitted["id"]] = (now, scan)
        current = [status for status in statuses(bundle) if status["id"] in waiting]
        rate.observe(current)
        if current and not is_planned and all(status["people"] for status in current):
            is_planned = True
            print(json.dumps({"all_planned_s": round(time.monotonic() - began, 1)}), flush=True)
        for status in current:
            if status["state"] == "held":
                approve(bundle, status, time.monotonic() - began)
            elif status["state"] not in ("queued", "running"):
                since, scan = waiting.pop(status["id"])
                wait = round(time.monotonic() - since, 1)
                waits += [wait] * (since == began)
                report(status, wait, scan)
        time.sleep(0.5)
    print(json.dumps({"median_wait_s": statistics.median(waits), "last_wait_s": max(waits)}))


class Rate:
    """Prints the rows published each second, over all scans."""

    def __init__(self, began, every):
        self.began, self.every = began, every
        self.published, self.last = {}, (began, 0)

    def observe(self, current):
        self.published |= {status["id"]: status["published"] for status in current}
        now, rows = time.monotonic(), sum(self.published.values())
        if now - self.last[0] >= self.every:
            rate = round((rows - self.last[1]) / (now - self.last[0]))
            slowest = Counter(status["waiting_for"] for status in current).most_common(1)
            line = {"at_s": round(now - self.began), "rows": rows, "rows_per_s": rate}
            print(json.dumps(line | {"waiting_for": slowest and slowest[0][0]}), flush=True)
            self.last = now, rows


def approve(bundle, status, at):
    print(
        json.dumps({"at_s": round(at), "held": status["id"], "why": status["reason"]}), flush=True
    )
    with suppress(subprocess.CalledProcessError):  # The next poll tries again.
        words = ["scan", "approve", status["id"], "--reason", "benchmark"]
        bundle.ask(*words, analyst="second-analyst")


def statuses(bundle):
    try:
        return bundle.ask("scan", "list")["scans"]
    except subprocess.CalledProcessError:
        return []  # No coordinator is up just now.


def report(status, wait, scan):
    shown = {name: status[name] for name in ("id", "analyst", "state", "reason", "published")}
    most = max(status["bytes_up"].values()) / max(status["published"], 1)
    shown |= {"wait_s": wait, "bytes_per_variant": round(most), "options": " ".join(scan)}
    print(json.dumps(shown), flush=True)
