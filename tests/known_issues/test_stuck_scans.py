"""With every node up, a scan completes: after upkeep, and whatever other analysts submit."""

import numpy as np
from e2e.cluster import SMALL_GROUPS, synth, until

from .marker import known_issue, require
from .study import Study
from .support import DISEASE, HEIGHT, WORKER, finish, part_done, soon, state


@known_issue("a look-up needs one of the 32 slots of its analyst's long scans", strict=False)
def test_a_look_up_does_not_wait_for_32_long_scans(start_rig):
    rig = start_rig(variants=60_000)
    cluster = rig.cluster
    with rig.throttled(WORKER, share=0.1):
        long = [cluster.submit(*DISEASE, "--covar", "age,sex,PC1-PC9") for _ in range(32)]
        until(lambda: state(cluster, long[-1]) != "queued", "the long scans to start")
        look_up = cluster.submit(*HEIGHT, "--chr", "22")
        require(soon(lambda: state(cluster, look_up) != "queued"), "the look-up stays queued")


@known_issue(
    "a cancel makes the gateways forget what the genome-wide checks have seen", strict=False
)
def test_a_cancelled_and_resumed_scan_still_checks_the_sites(start, tmp_path):
    error = {"site-error": "site02:ambiguous-strand"}
    cluster = start(synth(tmp_path / "data", sites=6, people=3000, variants=20_000, **error))
    with part_done(cluster, *HEIGHT, "--covar", "age,sex", "--site-intercepts") as scan:
        cluster.run("scan", "cancel", scan)
    cluster.run("scan", "resume", scan)
    status = cluster.outcome(scan)
    assert status["state"] == "complete"
    require(any("site02" in notice for notice in status["notices"]), status["notices"])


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
