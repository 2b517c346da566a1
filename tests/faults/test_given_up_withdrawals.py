"""A loss in the ledger does not have somebody who withdrew analysed again."""

import re
import shutil

from e2e.cluster import NO_ADMISSION, cofit, synth, until
from e2e.settings import amend

from .test_ledger_damage import stop_coordinator
from .test_rollbacks import DISEASE, GATEWAYS, HUB, Consortium
from .test_two_histories import keep

PC3 = ("--pheno", "PC3")
REMEDY = "cofit withdrawals confirm-list"


def test_a_withdrawal_is_carried_over_from_a_history_that_is_given_up(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=1200, variants=200)
    (listed := data / "sites/site02/withdrawn.txt").touch()
    with Consortium(data, tmp_path / "state", NO_ADMISSION) as cluster:
        people = lambda: cluster.scan_status(cluster.finish(*PC3))["people"]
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
        assert cluster.scan_status(cluster.finish_after_loss(*PC3))["people"] == 1199


def confirm_list(cluster, gateway):
    return cofit("withdrawals", "confirm-list", "--gateway", cluster.config(gateway)).stdout


def wait_for_operators(cluster, scan, gateways):
    """Returns once the scan waits for a list to be confirmed, and each gateway has heard of the loss."""

    def is_waiting():
        status = cluster.scan_status(scan)
        assert status["published"] == 0, "a site takes part with a list that may lack somebody"
        return REMEDY in (status["reason"] or "")

    until(is_waiting, "a site to decline")
    for gateway in gateways:
        until(lambda: REMEDY in review(cluster, gateway), f"{gateway} to hear of the loss")


def review(cluster, gateway):
    return cofit("withdrawals", "review", "--gateway", cluster.config(gateway)).stdout


def test_a_site_waits_for_its_operator_when_the_sites_log_is_given_up(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=1200, variants=200)
    (listed := data / "sites/site02/withdrawn.txt").touch()
    with Consortium(data, tmp_path / "state", NO_ADMISSION) as cluster:
        people = lambda: cluster.scan_status(cluster.finish(*PC3))["people"]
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
        cluster.stop(GATEWAYS[1])
        listed.write_text("")
        for folder in [cluster.state / "ledger", *cluster.state.glob("*/site02*/inputs")]:
            shutil.rmtree(folder)
        cluster.ledger("restore", backup, check=True)
        cluster.launch(HUB, GATEWAYS[1])
        keep(cluster, re.search(r"--keep (\w{16})", cluster.refusal())[1])
        wait_for_operators(cluster, scan := cluster.submit(*PC3), GATEWAYS)
        findings = cofit("doctor", cluster.config(GATEWAYS[1]), check=False)
        assert findings.returncode and REMEDY in findings.stdout

        listed.write_text("s2p5\n")
        for gateway in GATEWAYS:
            assert "The list is confirmed" in confirm_list(cluster, gateway)
        assert cluster.outcome(scan)["people"] == 1199
        cluster.stop(HUB, *GATEWAYS)
        cluster.launch(HUB, *GATEWAYS)
        assert people() == 1199
        assert "nothing to confirm" in confirm_list(cluster, GATEWAYS[0])


def test_a_start_without_a_site_has_every_list_confirmed_also_at_that_site(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=900, variants=30)
    with Consortium(data, tmp_path / "state", NO_ADMISSION) as cluster:
        kept = cluster.finish(*DISEASE)
        cluster.stop(HUB, *GATEWAYS)
        amend(cluster.config(HUB), skip_witnesses=["site03"])
        cluster.launch(HUB, *GATEWAYS[:2])
        assert "without hearing from site03" in cluster.sidecar(kept)
        cluster.start(GATEWAYS[2])
        wait_for_operators(cluster, scan := cluster.submit(*PC3), GATEWAYS)
        cluster.confirm_lists(scan)
        cluster.wait(scan)
