#!/usr/bin/env python3
"""Times the admission and null fits of thirty scans, with a delay on every link.

    bench/admission.py --policy strict --people 620000 --round-trip-ms 80

The clock runs from the last submission until no scan is queued. The sites share this machine, so
the gateways' processor time is printed too.
"""

import argparse
import json
import os
import re
import sys
import tempfile
import time
from collections import Counter
from datetime import datetime
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from e2e.cluster import audit_files, synth  # noqa: E402
from e2e.cohorts import COVARIATES  # noqa: E402
from faults.rig import Rig  # noqa: E402

SCANS = 30


def processor_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def audit_lines(gateway):
    logs = audit_files(gateway["state_dir"])
    return [line for log in logs for line in log.read_text().splitlines()]


def time_of_last_check(gateway):
    lines = [line for line in audit_lines(gateway) if "\tchecks of " in line]
    return datetime.fromisoformat(lines[-1].split("\t")[0]).timestamp()


def rounds_of_last(gateway, kind):
    """Returns the number of rounds in the last job whose description starts with `kind`."""
    text = "\n".join(audit_lines(gateway))
    job = re.findall(rf"#(\d+) in epoch #\d+ is {kind}", text)[-1]
    return len(re.findall(rf"#{job} sent round", text.rpartition(f"#{job} in epoch")[2]))


def measure(rig, traits, round_trip_s):
    cluster, gateways = rig.cluster, rig.cluster.nodes(role="gateway")
    before = [processor_seconds(node["pid"]) for node in gateways]
    model = ("--covar", ",".join(COVARIATES), "--site-intercepts")
    done = cluster.run("scan", "submit", "--pheno", ",".join(traits), *model, "--json")
    # Only the sites' work is timed, so the delay starts once the analyst has submitted.
    ids, start, rig.network.round_trip_s = json.loads(done.stdout)["ids"], time.time(), round_trip_s
    while True:
        scans = json.loads(cluster.run("scan", "list", "--json").stdout)["scans"]
        states = Counter(scan["state"] for scan in scans if scan["id"] in ids)
        if not states["queued"]:
            break
    seconds, rig.network.round_trip_s = time.time() - start, 0
    used = [processor_seconds(node["pid"]) - at for node, at in zip(gateways, before)]
    cluster.run("scan", "wait", *ids, check=False)
    print(f"{time_of_last_check(gateways[0]) - start:.1f} s for the checks,", end=" ")
    print(f"{seconds:.1f} s in all; busiest gateway {max(used):.1f} core-seconds; {dict(states)}")
    for kind in ("the admission", "the null fit"):
        print(f"  {kind}: {rounds_of_last(gateways[0], kind)} rounds")


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--policy", default="standard", choices=["standard", "strict"])
    parser.add_argument("--people", type=int, default=620_000)
    parser.add_argument("--sites", type=int, default=14)
    parser.add_argument("--round-trip-ms", type=float, default=80)
    parser.add_argument("--repeats", type=int, default=2, help="later ones repeat the same scans")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        sizes = {"sites": options.sites, "people": options.people, "variants": 8}
        data = synth(Path(scratch, "data"), preset="borealis", **sizes)
        header = next(data.glob("sites/*/phenotypes.tsv")).open().readline().split()
        traits = [name for name in header[1:] if name not in [*COVARIATES, "PC10", "bmi"]][:SCANS]
        settings = {"policy": options.policy, "register": ",".join(COVARIATES), "old_disks": False}
        with Rig(data, scratch, **settings) as rig:
            for _ in range(options.repeats):
                measure(rig, traits, options.round_trip_ms / 1000)


if __name__ == "__main__":
    main()
