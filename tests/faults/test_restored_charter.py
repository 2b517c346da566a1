"""A coordinator does not wait for a site that its charter no longer has."""

import shutil

from e2e.cluster import NO_ADMISSION, synth, until
from e2e.settings import amend

from .test_rollbacks import GATEWAYS, HUB, Consortium


def test_a_restored_coordinator_does_not_wait_for_a_site_that_has_left(tmp_path):
    data = synth(tmp_path / "data", sites=4, people=1200, variants=30)
    with Consortium(data, tmp_path / "state", NO_ADMISSION) as cluster:
        backup = cluster.backup()
        old = shutil.copy(cluster.state / "charter.toml", tmp_path / "old.toml")
        cluster.stop(HUB, *GATEWAYS, "site04-gateway")
        cluster.roll_back(backup)
        cluster.forget(*GATEWAYS)
        cluster.forget_position()
        amend(cluster.config(HUB), charter=str(old))
        cluster.start(HUB)
        is_waiting = lambda: "not ready: site01" in cluster.run("doctor", check=False).stdout
        until(is_waiting, "the election among the old charter's sites")
        cluster.amend_charter("remove", "--site", "site04")
        cluster.launch(*GATEWAYS)
        cluster.run("scan", "list")
