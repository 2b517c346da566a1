"""Analysts are shown only what half of the sites have stored, so no lost disk takes it back."""

import shutil
import subprocess
from subprocess import PIPE

import pytest
from e2e.cluster import COFIT, NO_ADMISSION, synth, until

from .test_ledger_damage import stop_coordinator
from .test_rollbacks import GATEWAYS, HEIGHT, HUB, Consortium


@pytest.mark.parametrize("end", ["cancelled", "incomplete"])
def test_a_scan_does_not_end_before_its_end_is_published(tmp_path, end):
    data = synth(tmp_path / "data", sites=3, people=900, variants=100)
    with Consortium(data, tmp_path / "state", NO_ADMISSION, workers=1) as cluster:
        cluster.kill("site01-worker-1")
        scan = cluster.submit(*HEIGHT, "--site-timeout", "1h" if end == "cancelled" else "15s")
        cluster.stop(*GATEWAYS)
        if end == "cancelled":
            words = [COFIT, "scan", "cancel", scan, "--profile", cluster.profile]
            with subprocess.Popen(words, stderr=PIPE, text=True) as cancel:
                assert "half of the sites" in cancel.stderr.readline()
                cancel.kill()

        def is_recorded():
            status = cluster.scan_status(scan)
            assert status["state"] in ("queued", "running")
            return f"its change to {end}" in (status["reason"] or "")

        until(is_recorded, "the status to announce the end")
        stop_coordinator(cluster)
        shutil.rmtree(cluster.state / "ledger")
        cluster.launch(*GATEWAYS, "site01-worker-1", HUB)
        cluster.wait(scan)
