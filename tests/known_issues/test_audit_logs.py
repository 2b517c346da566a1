"""The audit log has every approval."""

from disclosure.cohort import audit_log
from e2e.cluster import SMALL_GROUPS

from .marker import known_issue, require
from .study import Study
from .support import soon


@known_issue("an approval goes to the other sites only if all of them are ready", strict=False)
def test_an_approval_is_in_the_audit_log_of_every_connected_site(start, tmp_path):
    study = Study(tmp_path, sites=6)
    study.table.loc[0, "y"] = 999
    cluster = start(study.write(), SMALL_GROUPS)
    own, other = sorted(cluster.status()["groups"])
    scan = cluster.submit("--pheno", "y", "--sites", ",".join(own))
    assert cluster.outcome(scan)["state"] == "held"
    cluster.kill(f"{other[0]}-gateway")
    cluster.approve(scan, "minute 12")
    cluster.wait(scan)
    require(soon(lambda: "minute 12" in audit_log(cluster, other[1])), "a connected site lacks it")
