"""An analyst who has been told that a scan is complete notices if the ledger goes back on that."""

import re

import pytest
from e2e.cluster import NO_ADMISSION, synth

from .test_rollbacks import GATEWAYS, HEIGHT, HUB, Consortium


@pytest.mark.parametrize("only_lists", [False, True])
def test_an_analyst_remembers_a_completion(tmp_path, only_lists):
    data = synth(tmp_path / "data", sites=3, people=900, variants=100)
    with Consortium(data, tmp_path / "state", NO_ADMISSION) as cluster:
        cluster.stop("site01-worker-1")
        scan, backup = cluster.submit(*HEIGHT), cluster.backup()
        cluster.launch("site01-worker-1")
        cluster.wait(scan)
        if only_lists:
            cluster.forget_position()
            cluster.run("scan", "list")
        cluster.stop(HUB, *GATEWAYS)
        cluster.roll_back(backup)
        cluster.forget(*GATEWAYS)
        cluster.launch(HUB, *GATEWAYS)
        assert re.search("rolled back: analyst .* remembers", cluster.refusal())
