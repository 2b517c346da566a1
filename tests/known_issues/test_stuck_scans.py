"""With every node up, a scan completes: after upkeep, and whatever other analysts submit."""

import numpy as np
from e2e.cluster import SMALL_GROUPS

from .marker import known_issue, require
from .study import Study
from .support import (
    completes_soon,
    finish,
)


def require_completes(cluster, scan):
    is_complete = completes_soon(cluster, scan)
    require(is_complete, "the scan is {state}: {reason}".format(**cluster.scan_status(scan)))


@known_issue("people who are separated at one site make two scans differ at that site")
def test_a_site_covariate_that_separates_people_does_not_hold_a_scan(start, tmp_path):
    study = Study(tmp_path)
    study.table["y"] = (study.table.y > 1) * 1
    is_small = (study.table.index < 30) & (study.table.y == 0)
    study.table["batch"] = np.where(is_small, "small", "large")
    cluster = start(study.write(), SMALL_GROUPS)
    finish(cluster, "--pheno", "y", "--site-intercepts")
    status = cluster.outcome(cluster.submit("--pheno", "y", "--site-cat-covar", "batch"))
    require(status["state"] == "complete", status["reason"])
