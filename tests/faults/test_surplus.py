"""A site deletes its copy of rows that five others have, and no fault makes it delete another."""

import shutil
import sqlite3
from contextlib import closing

import pytest
from e2e.cluster import until
from e2e.settings import amend

from .test_keepers import (
    bodies_of,
    consortium,
    copy_of,
    finished_scan,
    keepers,
    kept_bodies,
    lose_coordinators_disk,
    read_copy,
    wait_for_upload,
)
from .test_setting_aside import closed

SITES = [f"site0{number}" for number in range(1, 7)]


@pytest.fixture
def cluster(tmp_path):
    with consortium(tmp_path, 6) as cluster:
        yield cluster


def holders(cluster, scan):
    bodies = bodies_of(cluster, scan)
    return [site for site in SITES if bodies & kept_bodies(copy_of(cluster, site))]


def until_five_keep(cluster, scan):
    def has_five():
        return len(whole := keepers(cluster, scan)) == 5 and holders(cluster, scan) == whole

    until(has_five, "five whole copies, and no other")


def replace_a_keeper(cluster, scan):
    """Leaves a sixth copy with a stopped gateway, whose name it returns."""
    until_five_keep(cluster, scan)
    site, *_ = keepers(cluster, scan)
    cluster.kill(gateway := f"{site}-gateway")
    disk = copy_of(cluster, site).rename(cluster.state.parent / "disk")
    copy_of(cluster, site).mkdir()
    (copy_of(cluster, site) / "ballast").write_bytes(bytes(1_000_000))
    amend(cluster.config(gateway), ledger_quota_mb=1)
    cluster.start(gateway)
    until(lambda: len(keepers(cluster, scan)) == 5, "another keeper")
    cluster.kill(gateway)
    shutil.rmtree(copy_of(cluster, site))
    disk.rename(copy_of(cluster, site))
    amend(cluster.config(gateway), ledger_quota_mb=100)
    return gateway


def test_a_keeper_that_returns_after_it_was_replaced_leaves_five_copies(cluster):
    rows = cluster.results(scan := finished_scan(cluster)).read_bytes()
    cluster.start(replace_a_keeper(cluster, scan))
    wait_for_upload(cluster)
    until_five_keep(cluster, scan)
    lose_coordinators_disk(cluster)
    assert cluster.results(scan).read_bytes() == rows


@pytest.mark.parametrize("role", ["coordinator", "gateway"])
def test_receipts_that_were_on_their_way_at_a_kill_delete_nothing(cluster, role):
    gateway = replace_a_keeper(cluster, scan := finished_scan(cluster))
    with closed(cluster, "surplus") as wait:
        cluster.start(gateway)
        wait()
        for node in cluster.nodes(role=role):
            cluster.kill(node["name"])
        assert len(keepers(cluster, scan)) == 6
    cluster.up()
    until_five_keep(cluster, scan)


def test_a_keeper_that_lacks_a_batch_vouches_for_none(cluster):
    """Its mark still says that it has them all, so the coordinator believes in six copies."""
    gateway = replace_a_keeper(cluster, scan := finished_scan(cluster))
    others = [site for site in SITES if f"{site}-gateway" != gateway]
    marks = "SELECT 1 FROM row_sets WHERE sequence > 0"
    until(
        lambda: all(read_copy(copy_of(cluster, it) / "rows.sqlite", marks) for it in others),
        "marks",
    )
    cluster.down()
    for site in others[:2]:
        with closing(sqlite3.connect(copy_of(cluster, site) / "rows.sqlite")) as rows, rows:
            rows.execute("DELETE FROM bodies WHERE id = 2")
    before = keepers(cluster, scan)
    cluster.up()
    wait_for_upload(cluster)
    until_five_keep(cluster, scan)
    assert len(before) == 4
