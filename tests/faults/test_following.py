"""A standby follows the log and its rows, heals itself, and gives up nothing that was published."""

import shutil
import sqlite3
from contextlib import closing
from pathlib import Path

import pytest
from e2e.cluster import NO_ADMISSION, synth, until
from e2e.settings import settings_of

from .test_ledger_damage import batch_of, damage, flip_hash, tables, wait_until_uploaded
from .test_rollbacks import DISEASE, GATEWAYS, HEIGHT, HUB, Consortium
from .test_setting_aside import closed

STANDBY = "coordinator-2"


@pytest.fixture
def cluster(tmp_path):
    data = synth(tmp_path / "data", sites=3, people=900, variants=2000)
    with Consortium(data, tmp_path / "state", NO_ADMISSION, standby=True) as cluster:
        cluster.kill(STANDBY)  # So the first leads, however slowly it has started.
        cluster.first = cluster.finish(*HEIGHT)
        cluster.start(STANDBY)
        yield cluster


def database(cluster, name):
    return Path(settings_of(cluster.config(name))["ledger"])


def select(cluster, name, query):
    with closing(sqlite3.connect(database(cluster, name) / "ledger.sqlite", timeout=60)) as db:
        return db.execute(query).fetchall()


def wait_until_alike(cluster):
    def are_alike():
        queries = [
            "SELECT * FROM entries",
            "SELECT * FROM claims",
            "SELECT witnessed FROM watermark",
        ]
        try:
            return all(select(cluster, HUB, it) == select(cluster, STANDBY, it) for it in queries)
        except sqlite3.OperationalError:
            return False

    until(are_alike, "both databases to have the same entries and rows")


def test_it_has_every_row_before_it_takes_over(cluster):
    rows = cluster.results(scan := cluster.finish(*DISEASE)).read_bytes()
    wait_until_alike(cluster)
    cluster.stop(HUB, *GATEWAYS)
    cluster.forget(*GATEWAYS)
    cluster.launch(*GATEWAYS)
    assert cluster.results(scan).read_bytes() == rows


@pytest.mark.parametrize("part", ["rows", "hash"])
def test_it_heals_its_damaged_database(cluster, part):
    wait_until_alike(cluster)
    cluster.kill(STANDBY)
    if part == "rows":
        damage(database(cluster, STANDBY), batch_of(cluster.first))
    else:
        query = f"SELECT min(sequence) FROM entries WHERE {batch_of(cluster.first)}"
        with tables(database(cluster, STANDBY)) as db:
            flip_hash(db, db.execute(query).fetchone()[0])
    cluster.start(STANDBY)
    wait_until_alike(cluster)
    assert "leads the ledger" not in cluster.log(STANDBY).rpartition("serving the web page")[2]


def leave_unpublished_rows(cluster):
    """Kills the leader while it has rows that no site's log has, and returns their scan."""
    (point := cluster.state / "pause-points/batch").mkdir(parents=True)
    scan = cluster.submit(*DISEASE)
    until(lambda: cluster.scan_status(scan)["state"] == "running", "the plan")
    wait_until_uploaded(cluster)
    cluster.stop(STANDBY, HUB, *GATEWAYS)
    for gateway in GATEWAYS:
        shutil.copytree(cluster.copy_at(gateway), cluster.state.parent / gateway)
    ((published,),) = select(cluster, HUB, "SELECT witnessed FROM watermark")
    shutil.rmtree(point)
    cluster.launch(HUB, *GATEWAYS)
    until(lambda: select(cluster, HUB, f"SELECT 1 FROM entries WHERE {batch_of(scan)}"), "rows")
    cluster.stop(HUB, *GATEWAYS)
    cluster.forget(*GATEWAYS)
    for gateway in GATEWAYS:
        (cluster.state.parent / gateway).rename(cluster.copy_at(gateway))
    with tables(database(cluster, HUB)) as db:
        db.execute("UPDATE watermark SET witnessed = ?", [published])
    # The same rows are computed again, so the histories differ only if another entry precedes them.
    with closed(cluster, "batch"):
        cluster.launch(STANDBY, *GATEWAYS)
        cluster.run("scan", "prioritise", scan, "3")
    return scan


@pytest.mark.parametrize("is_killed", [False, True])
def test_a_former_leader_drops_only_its_unpublished_end(cluster, is_killed):
    cluster.wait(scan := leave_unpublished_rows(cluster))
    rows = {it: cluster.results(it).read_bytes() for it in (cluster.first, scan)}
    if is_killed:
        with closed(cluster, "dropped-tail") as wait:
            cluster.start(HUB)
            wait()
            cluster.kill(HUB)
    cluster.start(HUB)
    wait_until_alike(cluster)
    assert select(cluster, HUB, f"SELECT 1 FROM dropped_entries WHERE {batch_of(scan)}")
    assert not (database(cluster, HUB) / "set-aside").exists()
    cluster.kill(STANDBY)
    assert rows == {it: cluster.results(it).read_bytes() for it in rows}
    cluster.ledger("check", check=True)


@pytest.mark.parametrize("is_killed_after_import", [False, True])
def test_it_keeps_a_history_that_the_others_have_lost(cluster, is_killed_after_import):
    if is_killed_after_import:
        wait_until_alike(cluster)
        cluster.kill(STANDBY)
    old, lost = cluster.backup(), cluster.finish(*DISEASE)
    rows = cluster.unseen_rows(lost)
    if is_killed_after_import:
        with closed(cluster, "imported") as wait:
            cluster.start(STANDBY)
            wait()
            cluster.kill(STANDBY)
        assert select(cluster, STANDBY, f"SELECT 1 FROM entries WHERE {batch_of(lost)}")
    else:
        wait_until_alike(cluster)
        cluster.kill(STANDBY)
    cluster.stop(HUB, *GATEWAYS)
    before = select(cluster, STANDBY, "SELECT * FROM entries")
    cluster.forget(*GATEWAYS)
    for file in database(cluster, HUB).glob("ledger.sqlite*"):
        file.unlink()
    cluster.ledger("restore", old, check=True)
    cluster.launch(HUB, *GATEWAYS)
    for covariate in ("sex", "age"):
        cluster.finish(*HEIGHT, "--covar", covariate)
    cluster.start(STANDBY)
    until(lambda: "has published other entries" in cluster.log(STANDBY), "the standby's warning")
    assert select(cluster, STANDBY, "SELECT * FROM entries") == before
    cluster.kill(HUB)
    refusal = until(lambda: "two histories" in (it := cluster.refusal()) and it, "the refusal")
    keep = refusal.partition("--keep ")[2][:16]
    cluster.as_approver("ledger", "accept-loss", "--reason", "a fire", "--keep", keep)
    if is_killed_after_import:  # It had fetched no row, so only the record of them is left.
        assert cluster.scan_status(lost)["published"] > 0
    else:
        assert cluster.results(lost).read_bytes() == rows
