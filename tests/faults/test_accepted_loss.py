"""If every site has lost its copy too, a newer backup or an approver ends the refusal to serve."""

import shutil
import subprocess
from contextlib import ExitStack
from types import SimpleNamespace

import pytest
from e2e.cluster import COFIT, NO_ADMISSION, paused, synth, until
from operating.support import doctor

from .plain_postgres import Server
from .test_ledger_damage import failure, stop_coordinator
from .test_rollbacks import DISEASE, GATEWAYS, HEIGHT, HUB, Consortium


def show_position(cluster, scan):
    """Returns once the coordinator, which still lacks the sites, has heard the analyst's position."""
    words = [COFIT, "scan", "wait", scan, "--profile", cluster.profile]
    with subprocess.Popen(words, stderr=subprocess.PIPE, text=True) as wait:
        try:
            assert any("not ready: " in line for line in wait.stderr)
        finally:
            wait.kill()


@pytest.fixture(params=["embedded", "postgres"])
def loss(request, tmp_path):
    """Only the analyst knows that the scan `lost` has finished. The ledger has the scan `kept`."""
    data = synth(tmp_path / "data", sites=3, people=900, variants=200)
    with ExitStack() as stack:
        server = stack.enter_context(Server()) if request.param == "postgres" else None
        url = server and server.url()
        cluster = stack.enter_context(
            Consortium(data, tmp_path / "state", NO_ADMISSION, ledger=url)
        )
        rows = cluster.results(kept := cluster.finish(*HEIGHT)).read_bytes()
        assert "lacks nothing" in failure(cluster.accept_loss(check=False))
        with paused(cluster.node(name="site02-worker-1")["pid"]):
            lost = cluster.submit(*DISEASE)
            cluster.ledger("backup", tmp_path / "old", at=url, check=True)
        cluster.wait(lost)
        exported = cluster.results(lost, tmp_path / "lost.tsv")
        stop_coordinator(cluster)
        cluster.stop(*GATEWAYS)
        cluster.ledger("backup", tmp_path / "newest", at=url, check=True)
        if server:
            server.sql("DROP SCHEMA cofit CASCADE")
        else:
            shutil.rmtree(cluster.state / "ledger")
        cluster.ledger("restore", tmp_path / "old", at=url, check=True)
        shutil.copytree(cluster.copy_at(GATEWAYS[0]), tmp_path / "disk")
        cluster.forget(*GATEWAYS)
        # If the sites came before the analyst, the coordinator would go on with the scan `lost`.
        cluster.start(HUB)
        show_position(cluster, kept)
        cluster.launch(*GATEWAYS)
        assert "rolled back" in cluster.refusal()
        yield SimpleNamespace(
            cluster=cluster, url=url, kept=kept, rows=rows, lost=lost, exported=exported
        )


def test_a_newer_backup_ends_it(loss, tmp_path):
    cluster = loss.cluster
    assert "rolled back" in failure(cluster.run("scan", "submit", *HEIGHT, check=False))
    assert doctor(cluster.profile)["coordinator"].startswith("fail")
    cluster.ledger("restore", tmp_path / "newest", at=loss.url, check=True)
    until(lambda: not cluster.run("scan", "list", check=False).returncode, "service")
    assert cluster.results(loss.lost).read_bytes() == loss.exported.read_bytes()
    cluster.ledger("check", at=loss.url, check=True)


def test_accepting_it_ends_the_scans_in_flight_and_voids_old_copies(loss, tmp_path):
    cluster = loss.cluster
    refused = cluster.run("ledger", "accept-loss", "--reason", "a flood", check=False)
    assert "only an approver" in failure(refused)
    cluster.accept_loss()

    stopped = cluster.scan_status(loss.lost)
    assert stopped["state"] == "failed" and "submit it again" in stopped["reason"]
    failure(cluster.run("scan", "resume", loss.lost, check=False))
    cluster.run("verify", loss.exported)
    assert cluster.results(loss.kept).read_bytes() == loss.rows
    assert "a fire" in cluster.sidecar(loss.kept)

    # A site that gets its disk back has published entries which the ledger never regains.
    cluster.kill(GATEWAYS[0])
    cluster.forget(GATEWAYS[0])
    (tmp_path / "disk").rename(cluster.copy_at(GATEWAYS[0]))
    cluster.start(GATEWAYS[0])
    cluster.results(cluster.finish_after_loss(*DISEASE))
    cluster.ledger("backup", tmp_path / "after", at=loss.url, check=True)
