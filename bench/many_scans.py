#!/usr/bin/env python3
"""Times one analyst's scans of many traits, from their submission to the last row.

    COFIT_BIN=target/release/cofit bench/many_scans.py --waves 30,300,1000

The waves run one after another on one consortium, so each finds the earlier ones in the history.
Half of the traits are binary, and each is missing for its own random tenth of the people. After
each wave one more trait is scanned alone, and some rows are compared with the pooled fit.
"""

import argparse
import json
import sys
import tempfile
import time
from collections import Counter
from itertools import pairwise
from pathlib import Path

import numpy as np
import pandas as pd

sys.path.insert(1, str(Path(__file__).resolve().parents[1] / "tests"))

from e2e.cluster import Cluster, audit_files, synth  # noqa: E402
from meter import Meter  # noqa: E402
from oracle import Data, Scan, compare, read_results  # noqa: E402

COVARIATES = ["age", "sex", "PC1", "PC2", "PC3", "PC4"]
MISSING_SHARE = 0.1
RARE_PREVALENCE = 0.01
CHECKED_SCANS, CHECKED_ROWS = 4, 20
POLL_INTERVAL_S = 1


def add_traits(data: Path, count: int, has_rare: bool) -> None:
    random = np.random.default_rng(0)
    for path in sorted(data.glob("sites/*/phenotypes.tsv")):
        table = pd.read_csv(path, sep="\t", dtype=str, keep_default_na=False)
        values = random.normal(size=(len(table), count))
        values[:, ::2] = values[:, ::2] > 0.5
        if has_rare:
            values[:, ::3] = random.random(values[:, ::3].shape) < RARE_PREVALENCE
        values[random.random(values.shape) < MISSING_SHARE] = np.nan
        traits = pd.DataFrame(values).add_prefix("trait")
        table = pd.concat([table, traits], axis=1)
        table.to_csv(path, sep="\t", index=False, na_rep="NA", float_format="%.4g")


def count_checks(gateway: dict) -> int:
    logs = audit_files(gateway["state_dir"])
    return sum(log.read_bytes().count(b"\tchecks of ") for log in logs)


def run_wave(cluster: Cluster, traits: list[str]) -> tuple[list[str], str]:
    """Returns the scans' ids, and a line that says when each stage was over and what it cost."""
    nodes, names = cluster.nodes(), cluster.state.parent / "traits.txt"
    gateway = next(node for node in nodes if node["role"] == "gateway")
    names.write_text("\n".join(traits))
    model = ("--covar", ",".join(COVARIATES), "--site-intercepts")
    checks, stages, slowest_list = count_checks(gateway) + len(traits), {}, 0.0
    rows_first_seen: dict[int, float] = {}
    with Meter(nodes) as meter:
        start = time.monotonic()
        done = cluster.run("scan", "submit", "--traits", names, *model, "--json")
        ids, stages["submitted"] = json.loads(done.stdout)["ids"], time.monotonic() - start
        if len(ids) == 1:
            cluster.wait(ids[0])
        while "ended" not in stages:
            asked, wanted = time.monotonic(), set(ids)
            scans = json.loads(cluster.run("scan", "list", "--json").stdout)["scans"]
            slowest_list = max(slowest_list, time.monotonic() - asked)
            states = Counter(scan["state"] for scan in scans if scan["id"] in wanted)
            rows = sum(scan["published"] for scan in scans if scan["id"] in wanted)
            rows_first_seen.setdefault(rows, asked)
            reached = {
                "admitted": count_checks(gateway) >= checks,
                "first row": rows > 0,
                "planned": not states["queued"],
                "ended": not states["queued"] + states["running"],
            }
            for stage in filter(reached.get, reached):
                stages.setdefault(stage, asked - start)
            time.sleep(0 if "ended" in stages else POLL_INTERVAL_S)
    assert states == {"complete": len(ids)}, states
    arrivals = [at for rows, at in rows_first_seen.items() if rows]
    pause = max((after - before for before, after in pairwise(arrivals)), default=0)
    times = ", ".join(f"{stage} {seconds:.1f}" for stage, seconds in stages.items())
    cpu = ", ".join(f"{role} {1000 * used / len(ids):.0f}" for role, used in meter.cpu.items())
    memory = ", ".join(f"{role} {peak / 1e6:.0f}" for role, peak in meter.peak.items())
    return ids, (
        f"{times} s; slowest list {slowest_list:.2f} s; CPU ms a scan: {cpu}; peak MB: {memory}; "
        f"workers read {meter.read / 1e6:.0f} MB; longest wait for more rows {pause:.1f} s"
    )


def check_rows(cluster: Cluster, traits: list[str], ids: list[str]) -> None:
    data = Data(cluster.data)
    for trait, scan_id in list(zip(traits, ids, strict=True))[-CHECKED_SCANS:]:
        rows = read_results(cluster.results(scan_id))
        scan = Scan(pheno=trait, covar=COVARIATES, site_intercepts=True)
        report = compare(data, scan, rows[:: len(rows) // CHECKED_ROWS], partial=True, jobs=1)
        assert not report.problems, report.problems


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--waves", default="30,300,1000", help="the number of traits in each")
    parser.add_argument("--sites", type=int, default=5)
    parser.add_argument("--people", type=int, default=5000)
    parser.add_argument("--variants", type=int, default=2000)
    parser.add_argument("--policy", default="standard")
    parser.add_argument("--register", action="store_true", help="register the covariates")
    parser.add_argument("--rare", action="store_true", help="give a third of the traits few cases")
    parser.add_argument("--scratch", type=Path, help="where to put the data; default: $TMPDIR")
    options = parser.parse_args()
    waves = [size for wave in options.waves.split(",") for size in (int(wave), 1)]
    with tempfile.TemporaryDirectory(dir=options.scratch) as scratch:
        sizes = {name: getattr(options, name) for name in ("sites", "people", "variants")}
        data = synth(Path(scratch, "data"), **sizes)
        add_traits(data, sum(waves), options.rare)
        settings = {"policy": options.policy, "workers": 1, "timeout": None}
        settings["register"] = ",".join(COVARIATES) if options.register else None
        with Cluster(data, Path(scratch, "state"), **settings) as cluster:
            for index, size in enumerate(waves):
                earlier = sum(waves[:index])
                traits = [f"trait{number}" for number in range(earlier, earlier + size)]
                ids, figures = run_wave(cluster, traits)
                print(f"{size} after {earlier}: {figures}", flush=True)
                check_rows(cluster, traits, ids)


if __name__ == "__main__":
    main()
