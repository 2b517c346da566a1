"""A running node mends damage that no scan has met, and needs no operator afterwards."""

from pathlib import Path

import pytest
from e2e.cluster import cofit, until

from .test_keepers import consortium, finished_scan
from .test_ledger_damage import damage
from .test_site_copies import overwrite

GATEWAY = "site01-gateway"


@pytest.fixture
def cluster(tmp_path):
    with consortium(tmp_path, 3) as cluster:
        finished_scan(cluster)
        yield cluster


def flip(file):
    contents = file.read_bytes()
    overwrite(file, len(contents) // 2, bytes([contents[len(contents) // 2] ^ 1]))


def folders(cluster):
    return [Path(cluster.node(name=GATEWAY)[setting]) for setting in ("history_dir", "state_dir")]


def test_a_flipped_bit_in_the_record_of_listed_people_stops_no_scan(cluster):
    cluster.kill(GATEWAY)
    flip(folders(cluster)[0] / "inputs/listed")
    cluster.start(GATEWAY)
    scan = cluster.submit("--pheno", "height")
    asks_operator = lambda: "phenotypes confirm" in cluster.log(GATEWAY)
    until(lambda: asks_operator() or cluster.scan_status(scan)["state"] == "complete", "a verdict")
    assert not asks_operator()


def test_an_idle_gateway_mends_its_store_and_its_records(cluster):
    history, state = folders(cluster)
    files = [history / "inputs/listed", state / "inputs/listed"]
    files += [*state.glob("store/imported-*"), *state.glob("store/chunks.*")]
    sound = [file.read_bytes() for file in files]
    for file in files:
        flip(file)
    until(lambda: [file.read_bytes() for file in files] == sound, "every file to be mended")


def test_an_idle_coordinator_mends_its_database(cluster):
    damage(cluster.state / "ledger", "kind = 'event'")
    check = lambda: cofit("ledger", "check", "--ledger", cluster.state / "ledger", check=False)
    until(lambda: check().returncode == 0, "the ledger to be sound again")
    assert (cluster.state / "ledger/set-aside").exists()
