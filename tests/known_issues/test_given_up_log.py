"""A withdrawal outlives a history that only the sites' log has."""

import re
import shutil

from e2e.cluster import NO_ADMISSION, synth
from faults.test_ledger_damage import stop_coordinator
from faults.test_rollbacks import DISEASE, GATEWAYS, HUB, Consortium
from faults.test_two_histories import keep

from .marker import known_issue, require


@known_issue("a coordinator does not read the log that it gives up")
def test_a_withdrawal_is_carried_over_when_the_sites_log_is_given_up(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=1200, variants=200)
    (listed := data / "sites/site02/withdrawn.txt").touch()
    with Consortium(data, tmp_path / "state", NO_ADMISSION) as cluster:
        people = lambda: cluster.scan_status(cluster.finish("--pheno", "PC3"))["people"]
        old = cluster.backup("old")
        cluster.unseen_rows(cluster.finish(*DISEASE))
        backup = cluster.backup("newer")
        cluster.stop(HUB, *GATEWAYS)
        cluster.roll_back(old)
        cluster.forget(*GATEWAYS)
        listed.write_text("s2p5\n")
        cluster.launch(HUB, *GATEWAYS)
        assert people() == 1199

        stop_coordinator(cluster)
        cluster.stop("site02-gateway")
        listed.write_text("")
        for folder in [cluster.state / "ledger", *cluster.state.glob("*/site02*/inputs")]:
            shutil.rmtree(folder)
        cluster.ledger("restore", backup, check=True)
        cluster.launch(HUB, "site02-gateway")
        keep(cluster, re.search(r"--keep (\w{16})", cluster.refusal())[1])
        count = people()
    require(count == 1199, "somebody who withdrew is analysed again")
