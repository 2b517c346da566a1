"""Has an earlier build plan scans and stop before their last rows, for `test_earlier_plans.py`.

    python tests/upgrade/make_unfinished.py path/to/cofit 0.4.0-unfinished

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
from e2e import separations
from e2e.cluster import NO_ADMISSION, Cluster, has_groups_option, pause, until
from e2e.cohorts import declare_true_values
from e2e.rounding_cohort import write_sites
from oracle.separation import exactly_separated

from upgrade.fixture import BUILDS, FIXTURE_PORTS, save, set_input_times


def make_fixture(program, fixture, root):
    # The build a648cea leaves out 11 people of this cohort who are not separated.
    drawn, random = separations.draw_with_codes(400), np.random.default_rng(0)
    table = pd.DataFrame({"y": drawn.trait, **drawn.covar, **drawn.site_covar})
    table["height"] = np.round(random.normal(170, 9, len(table)))
    write_sites(root / "data", drawn.site, table, random.binomial(2, 0.3, (2, len(table))))
    declare_true_values(root / "data", ["code"])
    logistic = ["--pheno", "y", "--site-intercepts", "--covar", ",".join(drawn.covar)]
    logistic += ["--site-covar", ",".join(drawn.site_covar)] * bool(drawn.site_covar)
    with Cluster(root / "data", root / "state", NO_ADMISSION, program, workers=1) as cluster:
        cluster.down()
        set_input_times(root)
        cluster.up()
        scans = {"complete": cluster.submit("--pheno", "height")}
        cluster.wait(scans["complete"])
        if has_groups_option(program):
            # From 0.5.0 on, the sites must confirm a column that differs between them.
            cluster.confirm_columns(logistic)
        export = cluster.results(scans["complete"]).read_text()
        # A plan needs no worker, and a batch does.
        pause(cluster.nodes(role="worker")[0]["pid"])
        unfinished = {"running": logistic, "cancelled": logistic, "linear": ["--pheno", "height"]}
        for name, arguments in unfinished.items():
            scans[name] = cluster.submit(*arguments)
            until(lambda: cluster.scan_status(scans[name])["people"], "the plan", 60)
        cluster.run("scan", "cancel", scans["cancelled"])
        cluster.kill(cluster.node(role="coordinator")["name"])
    # These notes hold absolute paths, and the next import writes them again.
    for path in root.glob("state/state/*/store/imported-files"):
        path.unlink()
    save(root, fixture)
    people = int((~exactly_separated(drawn.design(), drawn.trait)).sum())
    described = {**scans, "logistic": logistic, "people": people}
    (fixture / "scans.json").write_text(json.dumps(described, indent=2) + "\n")
    (fixture / "complete.tsv").write_text(export)


if __name__ == "__main__":
    os.environ["COFIT_PORTS"] = FIXTURE_PORTS
    with tempfile.TemporaryDirectory(dir="/tmp") as scratch:
        make_fixture(Path(sys.argv[1]).resolve(), BUILDS / sys.argv[2], Path(scratch).resolve())
