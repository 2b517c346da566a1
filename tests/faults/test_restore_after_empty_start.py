"""Nodes that come up on empty disks before a restore must not give the ledger a second history."""

import shutil

from e2e.cluster import NO_ADMISSION, cofit, synth, until

from .test_rollbacks import GATEWAYS, HEIGHT, HUB, Consortium


def start_on_empty_disks(cluster):
    """Returns a backup that has everything, once the nodes run without any copy of the ledger."""
    cluster.stop(HUB, *GATEWAYS)
    backup = cluster.backup()
    shutil.rmtree(cluster.state / "ledger")
    cluster.forget(*GATEWAYS)
    cluster.forget_position()
    cluster.launch(HUB, *GATEWAYS)
    cluster.run("scan", "list")
    return backup


def restore(cluster, backup):
    cluster.kill(HUB)
    cluster.roll_back(backup)
    cluster.start(HUB)


def test_an_earlier_withdrawal_does_not_fork_the_empty_ledger(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=900, variants=200)
    (listed := data / "sites/site02/withdrawn.txt").touch()
    with Consortium(data, tmp_path / "state", NO_ADMISSION) as cluster:
        listed.write_text("s2p5\n")
        rows = cluster.unseen_rows(scan := cluster.finish(*HEIGHT))
        backup = start_on_empty_disks(cluster)
        examine = lambda: cluster.run("doctor", check=False)
        until(lambda: examine().returncode == 0, "the sites to be ready")
        restore(cluster, backup)
        assert cluster.results(scan).read_bytes() == rows
        assert cluster.scan_status(cluster.finish(*HEIGHT))["people"] == 899


def test_an_amended_charter_does_not_fork_the_empty_ledger(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=900, variants=200)
    with Consortium(data, tmp_path / "state", NO_ADMISSION) as cluster:
        rows = cluster.unseen_rows(scan := cluster.finish(*HEIGHT))
        key = cofit("key", "new", tmp_path / "new.key").stdout.strip()
        cluster.amend_charter("add", f"--analyst=new,{key}")
        backup = start_on_empty_disks(cluster)
        until(lambda: cluster.run("doctor", check=False).returncode == 0, "the sites to be ready")
        assert cluster.value("SELECT count(*) FROM entries") == 0
        restore(cluster, backup)
        assert cluster.results(scan).read_bytes() == rows
