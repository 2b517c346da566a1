"""One resume frees a scan from a cancel that a site has seen, and that the ledger has lost."""

import shutil
import subprocess
from pathlib import Path

from e2e.cluster import COFIT, NO_ADMISSION, Cluster, synth, until

from .test_keepers import copy_of, wait_for_upload


def test_a_scan_can_be_resumed_after_its_unconfirmed_cancel_was_lost(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=1500, variants=200)
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        (point := cluster.state / "pause-points/batch").mkdir(parents=True)
        scan = cluster.submit("--pheno", "height")
        until(lambda: cluster.scan_status(scan)["state"] == "running", "the plan")
        wait_for_upload(cluster)
        for gateway in ("site02-gateway", "site03-gateway"):
            cluster.kill(gateway)
        disk = Path(cluster.node(name="site01-gateway")["state_dir"])
        assert any(disk.glob(f"columns/{scan}*"))
        with subprocess.Popen([COFIT, "scan", "cancel", scan, "--profile", cluster.profile]) as it:
            until(lambda: not any(disk.glob(f"columns/{scan}*")), "the cancel to reach the site")
            it.kill()
        cluster.down()
        for folder in cluster.state / "ledger", copy_of(cluster, "site01"), point:
            shutil.rmtree(folder)
        for node in cluster.nodes():
            cluster.start(node["name"])
        until(lambda: "cancelled" in (cluster.scan_status(scan)["reason"] or ""), "the decline")
        cluster.run("scan", "resume", scan)
        cluster.wait(scan)
