"""`ledger check` passes no database that lacks its end, or has a damaged index."""

import sqlite3
from contextlib import closing

import pytest
from e2e.cluster import cofit

from .plain_postgres import Server
from .test_keepers import consortium, finished_scan
from .test_ledger_recovery import failure

PAGE_BYTES = 8192


@pytest.fixture(scope="module")
def backups(tmp_path_factory):
    folder = tmp_path_factory.mktemp("check")
    with consortium(folder, 3) as cluster:
        for name, covariate in ("old", "age"), ("new", "sex"):
            finished_scan(cluster, "--covar", covariate)
            cofit("ledger", "backup", folder / name, "--ledger", cluster.state / "ledger")
    return folder / "old", folder / "new"


@pytest.fixture
def server():
    with Server() as server:
        yield server


def ledger(url, *words, check=False):
    return cofit("ledger", *words, "--ledger", url, check=check)


def check_an_interrupted_restore(url, backups, run_sql, interruption, removal):
    old, new = backups
    ledger(url, "restore", old, check=True)
    run_sql(interruption)
    assert failure(ledger(url, "restore", new))
    run_sql(removal)
    for words in ["check"], ["repair", old], ["restore", old]:
        assert "has not finished" in failure(ledger(url, *words))
    ledger(url, "restore", new, check=True)
    assert ledger(url, "check", check=True).stdout == ledger(new, "check").stdout


def test_an_interrupted_restore_onto_an_older_ledger_fails_the_check(backups, tmp_path):
    def run_sql(script):
        with closing(sqlite3.connect(tmp_path / "ledger.sqlite")) as database:
            database.executescript(script)

    stop = "CREATE TRIGGER stop BEFORE INSERT ON entries BEGIN SELECT RAISE(ABORT, 'stop'); END"
    check_an_interrupted_restore(tmp_path, backups, run_sql, stop, "DROP TRIGGER stop")


def test_an_interrupted_restore_into_postgres_fails_the_check(backups, server):
    stop = "ALTER TABLE cofit.entries ADD CONSTRAINT stop CHECK (false) NOT VALID"
    removal = "ALTER TABLE cofit.entries DROP CONSTRAINT stop"
    check_an_interrupted_restore(server.url(), backups, server.sql, stop, removal)


def zero_the_page(page):
    page[:] = bytes(PAGE_BYTES)


def forget_the_last_row(page):
    """The header says at byte 12 where the page's pointers end. Each has four bytes."""
    page[12:14] = (int.from_bytes(page[12:14], "little") - 4).to_bytes(2, "little")


def change_the_first_key(page):
    """The first pointer is at byte 24, and a key follows its row's header of eight bytes."""
    page[(int.from_bytes(page[24:26], "little") & 0x7FFF) + 9] ^= 1


@pytest.mark.parametrize("damage", [zero_the_page, forget_the_last_row, change_the_first_key])
def test_damage_to_any_index_fails_the_check_with_or_without_a_pooler(backups, server, damage):
    ledger(server.url(), "restore", backups[1], check=True)
    indexes = server.sql(
        """VACUUM ANALYZE; CHECKPOINT; SELECT relname, pg_relation_filepath(oid) FROM pg_class
        WHERE relkind = 'i' AND relnamespace = 'cofit'::regnamespace AND reltuples > 0"""
    ).splitlines()
    assert len(indexes) >= 7
    for name, file in (line.split("|") for line in indexes):
        server.run("pg_ctl", "-D", "data", "stop")
        path = server.folder / "data" / file
        contents = bytearray(path.read_bytes())
        damage(memoryview(contents)[PAGE_BYTES : 2 * PAGE_BYTES])
        path.write_bytes(contents)
        server.start()
        with server.pooler() as pooled:
            for url in server.url(), pooled:
                assert "is damaged" in ledger(url, "check").stderr, (name, url)
            server.sql(f"REINDEX INDEX cofit.{name}")
            ledger(pooled, "check", check=True)
