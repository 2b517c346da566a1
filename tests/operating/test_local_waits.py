"""`local up` says what it is waiting for."""

import shutil
import subprocess

from e2e.cluster import COFIT, HANG_TIMEOUT_S, NO_ADMISSION, Cluster, cofit, synth, until
from e2e.settings import amend


def test_a_worker_with_a_stale_gateway_key_is_named_and_can_be_corrected_meanwhile(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=900, variants=100)
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        cluster.down()
        worker, said = cluster.config("site02-worker-1"), tmp_path / "said"
        right = shutil.copy(worker, worker.with_suffix(".right"))
        amend(worker, gateway_key=cofit("key", "new", tmp_path / "stale.key").stdout.strip())
        with said.open("w") as stderr:
            words = [COFIT, "local", "up", data, "--state", cluster.state]
            command = subprocess.Popen(words, stderr=stderr)
        advice = f"site02-worker-1 is not ready; `cofit doctor {worker}`"
        until(lambda: advice in said.read_text(), "the notice")
        assert "`gateway_key` must be" in cofit("doctor", worker, check=False).stdout
        right.replace(worker)
        assert command.wait(HANG_TIMEOUT_S) == 0, said.read_text()
        cluster.scan("--pheno", "height")
