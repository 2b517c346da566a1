"""An earlier release's only ledger is mended after some entries have each had one bit flipped."""

from contextlib import closing

from e2e.cluster import cofit
from faults.test_ledger_damage import damage

from .consortia import ARCHIVES, stored_consortium


def test_a_repair_without_a_backup_mends_flipped_bits(tmp_path):
    archive = next(it for it in ARCHIVES if it.match("e75d93ed/standard*"))
    with stored_consortium(archive, tmp_path) as cluster, closing(cluster):
        ledger = cluster.state / "ledger"
        sound = cofit("ledger", "check", "--ledger", ledger).stdout
        for kind in "event", "document", "batch":
            damage(ledger, f"kind = '{kind}'")
        assert "3 entries were replaced" in cofit("ledger", "repair", "--ledger", ledger).stdout
        assert cofit("ledger", "check", "--ledger", ledger).stdout == sound
        for node in cluster.nodes():
            cluster.start(node["name"])
        cluster.run("verify", cluster.results(cluster.scans["linear"]["id"]))
