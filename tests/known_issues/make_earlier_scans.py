"""Has the build a648cea leave two unfinished scans, for the tests of upgrades.

    python tests/known_issues/make_earlier_scans.py path/to/cofit

Never edit or remake a committed fixture. Its keys are only for tests.
"""

import json
import os
import sys
import tempfile
from pathlib import Path

sys.path[0] = str(Path(__file__).resolve().parents[1])

import numpy as np
import pandas as pd
from e2e.cluster import Cluster, until
from e2e.rounding_cohort import write_sites
from upgrade.fixture import BUILDS, FIXTURE_PORTS, save, set_input_times


def write_data(folder):
    site, random = np.repeat(range(6), 100), np.random.default_rng(0)
    table = pd.DataFrame(np.round(random.normal(size=(600, 3)), 2), columns=["y", "z", "x"])
    table.loc[103, "z"] = 80
    table.loc[::20, "x"] = np.nan
    # The first group alone cannot publish the second variant, which one of its sites lacks.
    dosages = random.binomial(2, 0.4, (2, 600)).astype(float)
    dosages[1, site == 0] = np.nan
    write_sites(folder, site, table, dosages)
    coded = table[["x"]].fillna(-999).rename("p{}".format).rename_axis("IID")
    for number, part in coded.groupby(site):
        part.to_csv(folder / f"sites/site{number}/covariates.tsv", sep="\t")
    return folder


def make_fixture(program, fixture, root):
    data, rules = write_data(root / "data"), {"min_group_size": 3}
    with Cluster(data, root / "state", rules, program, workers=1) as cluster:
        cluster.down()
        set_input_times(root)
        cluster.up()
        cluster.kill("site5-gateway")
        loss = ["--on-site-loss", "reduce", "--site-timeout", "5s"]
        reduced = cluster.submit("--pheno", "y", "--covar", "x", "--site-intercepts", *loss)
        status = cluster.outcome(reduced)
        assert status["state"] == "incomplete" and status["published"], status
        cluster.start("site5-gateway")

        approved = cluster.submit("--pheno", "z", "--site-intercepts")
        assert cluster.outcome(approved)["state"] == "held"
        # A site that cannot save a plan's columns lets a scan be admitted, but not planned.
        columns = root / "state/state/site0-gateway/columns"
        columns.mkdir(exist_ok=True)
        aside = columns.rename(root / "columns")
        columns.touch()
        cluster.approve(approved)
        until(lambda: "declined" in (cluster.scan_status(approved)["reason"] or ""), "a plan", 60)
        cluster.kill(cluster.node(role="coordinator")["name"])
    columns.unlink()
    aside.rename(columns)
    # These notes hold absolute paths, and the next import writes them again.
    for path in root.glob("state/state/*/store/imported-files"):
        path.unlink()
    save(root, fixture)
    scans = {"reduced": reduced, "approved": approved}
    (fixture / "scans.json").write_text(json.dumps(scans, indent=2) + "\n")


if __name__ == "__main__":
    os.environ["COFIT_PORTS"] = FIXTURE_PORTS
    with tempfile.TemporaryDirectory(dir="/tmp") as scratch:
        program, root = Path(sys.argv[1]).resolve(), Path(scratch).resolve()
        make_fixture(program, BUILDS / "a648cea-two-groups", root)
