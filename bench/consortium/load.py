"""What the analysts ask for."""

import json
import statistics
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from bundle import Bundle

COVARIATES = ["age", "sex", *(f"PC{i}" for i in range(1, 10))]


def options(trait, covariates=COVARIATES):
    return ["--pheno", trait, "--covar", ",".join(covariates), "--site-intercepts"]


def week():
    """18 scans of common traits, 6 of rare and 6 of quantitative ones. Three traits take 11 of
    them, each time with other covariates."""
    popular = {"disease": 6, "rare_disease": 2, "height": 3}
    others = [f"common{i:02}" for i in (1, 2, 4, 5, 7, 8, 10, 11, 13, 14, 16, 17)]
    others += [f"rare{i:02}" for i in (1, 2, 4, 5)] + [f"quant{i:02}" for i in (1, 2, 3)]
    scans = [
        options(trait, COVARIATES[: 11 - repeat] + ["PC10"] * (repeat > 0))
        for trait, repeats in popular.items()
        for repeat in range(repeats)
    ]
    scans += map(options, others)
    return scans[::3] + scans[1::3] + scans[2::3]


def freeze(bundle):
    """Freezes the variant list."""
    bundle, began = Bundle(bundle), time.monotonic()
    print(bundle.ask("freeze", "--variants", bundle.data / "variants.tsv"))
    print(f"froze in {time.monotonic() - began:.1f} s")


def run(bundle, load, region, scans, interloper):
    """Submits a load at once, and prints each scan's wait. A second analyst may submit one scan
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
    while waiting:
        if interloper and time.monotonic() - began > interloper:
            scan, interloper, now = options("common09"), 0, time.monotonic()
            submitted = bundle.ask("scan", "submit", *scan, *only, analyst="second-analyst")
            waiting[submitted["id"]] = (now, scan)
        for status in statuses(bundle):
            if status["id"] in waiting and status["state"] not in ("queued", "running"):
                since, scan = waiting.pop(status["id"])
                wait = round(time.monotonic() - since, 1)
                waits += [wait] * (since == began)
                report(status, wait, scan)
        time.sleep(0.5)
    print(json.dumps({"median_wait_s": statistics.median(waits), "last_wait_s": max(waits)}))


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
