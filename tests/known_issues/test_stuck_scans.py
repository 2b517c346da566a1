"""With every node up, a scan completes: after upkeep, and whatever other analysts submit."""

from pathlib import Path

import numpy as np
from e2e.cluster import SMALL_GROUPS
from e2e.settings import amend, settings_of
from operating.support import restart

from .marker import known_issue, require
from .study import Study
from .support import (
    DISEASE,
    HEIGHT,
    WORKER,
    amend_charter,
    completes_soon,
    finish,
    own_charter,
)

GATEWAY = "site01-gateway"


def require_completes(cluster, scan):
    is_complete = completes_soon(cluster, scan)
    require(is_complete, "the scan is {state}: {reason}".format(**cluster.scan_status(scan)))


@known_issue("a key that is replaced while its gateway is stopped is gone")
def test_a_stopped_gateway_may_get_a_key_that_a_site_has_yet_to_accept(start, tmp_path):
    cluster = start()
    own_charter(cluster, "site03-gateway")
    key, new = Path(settings_of(cluster.config(GATEWAY))["key"]), tmp_path / "next.key"
    public = cluster.run("key", "rotate", key, new).stdout.strip()
    amend_charter(cluster, "rotate", f"--site=site01,{public}")
    finish(cluster, *HEIGHT)
    cluster.kill(GATEWAY)
    new.replace(key)
    amend(cluster.config(WORKER), gateway_key=public)
    cluster.start(GATEWAY)
    restart(cluster, WORKER)
    require_completes(cluster, cluster.submit(*DISEASE))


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
