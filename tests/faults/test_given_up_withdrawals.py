"""A withdrawal outlives the history of the ledger that published it."""

import shutil

from e2e.cluster import NO_ADMISSION, synth

from .test_ledger_damage import stop_coordinator
from .test_rollbacks import DISEASE, GATEWAYS, HUB, Consortium


def test_a_withdrawal_is_carried_over_from_a_history_that_is_given_up(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=1200, variants=200)
    (listed := data / "sites/site02/withdrawn.txt").touch()
    with Consortium(data, tmp_path / "state", NO_ADMISSION) as cluster:
        people = lambda: cluster.scan_status(cluster.finish("--pheno", "PC3"))["people"]
        old = cluster.backup("old")
        listed.write_text("s2p5\n")
        assert people() == 1199
        backup = cluster.backup("newer")
        cluster.stop(HUB, *GATEWAYS)
        cluster.roll_back(old)
        cluster.forget(*GATEWAYS)
        cluster.forget_position()
        listed.write_text("")
        for records in cluster.state.glob("*/site02*/inputs"):
            shutil.rmtree(records)
        cluster.launch(HUB, *GATEWAYS)
        cluster.results(cluster.finish(*DISEASE))
        assert people() == 1200

        stop_coordinator(cluster)
        shutil.rmtree(cluster.state / "ledger")
        cluster.ledger("restore", backup, check=True)
        cluster.start(HUB)
        assert "two histories" in cluster.refusal()
        cluster.accept_loss()
        assert people() == 1199
