"""A revoked analyst reads nothing, even from a damaged backup."""

from faults.test_damage_and_revocations import export
from faults.test_damaged_events import add_ben, consortium, remove_ben_in_the_ledger_only
from faults.test_ledger_damage import stop_coordinator, tables

from .marker import known_issue, require
from .support import COORDINATOR, HEIGHT


@known_issue("a backup has no note of the edition, and its entries have lost their names", strict=False)
def test_a_restored_backup_that_lost_an_edition_lets_no_revoked_analyst_read(undo, tmp_path):
    cluster = undo.enter_context(consortium(tmp_path))
    scan, ben = cluster.finish(*HEIGHT), add_ben(cluster)
    remove_ben_in_the_ledger_only(cluster)
    stop_coordinator(cluster)
    with tables(copy := cluster.backup()) as db:
        db.execute("UPDATE entries SET name = NULL, body = x'' WHERE name LIKE 'charter/2%'")
    (cluster.state / "ledger").rename(tmp_path / "lost")
    assert "damaged" in cluster.ledger("restore", copy).stderr
    cluster.start(COORDINATOR)
    require(export(cluster, scan, ben).returncode, "the removed analyst exports rows")
