"""A standby gateway analyses the same people as its primary, and keeps nobody's values."""

import os
import struct
from pathlib import Path

import pytest
from disclosure.cohort import (
    REGISTERED,
    SITES,
    consent,
    edit,
    passes,
    run,
    wait_for_sites,
    withdraw,
    write_cohorts,
)
from e2e.cluster import SMALL_GROUPS, Cluster, until
from e2e.settings import amend

from .test_standby_gateway import Standby

PEOPLE = 300 * len(SITES)


@pytest.fixture
def cluster(tmp_path):
    data = write_cohorts(tmp_path / "data", 300, ["y0", "y1", "y2"])
    (data / "sites/a/withdrawn.txt").touch()
    with Cluster(data, tmp_path / "state", SMALL_GROUPS, register=REGISTERED) as cluster:
        yield cluster


def test_a_takeover_keeps_what_the_primary_and_its_operator_decided(cluster):
    def operator(*words):
        return cluster.run(*words, "--gateway", cluster.config(standby.primary), check=False)

    def stretch(table):
        table["y2"] *= 3

    edit(cluster, "a", stretch)
    table, listed = (cluster.data / "sites/a" / it for it in ("phenotypes.tsv", "withdrawn.txt"))
    whole, standby = table.read_text(), Standby(cluster, "a")
    with standby.running():
        listed.write_text("a7\nnobody\n")
        until(lambda: operator("withdrawals", "confirm", "nobody").returncode == 0, "the doubt")
        remembered = standby.folder / "history_dir/inputs/withdrawn"
        until(lambda: remembered.exists() and b"a7" in remembered.read_bytes(), "the standby")
        listed.write_text("nobody\n")
        assert operator("withdrawals", "forget", "a7").returncode == 0
        assert run(cluster, "y2")["state"] == "failed"
        assert "y2" in operator("phenotypes", "confirm").stdout
        assert passes(cluster, "y0")["people"] == PEOPLE

        table.write_text("".join(whole.splitlines(keepends=True)[:-10]))
        cluster.kill(standby.primary)
        standby.wait_until_served_by("standby")
        scan = cluster.submit("--pheno", "y1", "--covar", "age")

        def waits():
            status = cluster.scan_status(scan)
            assert not status["published"]
            return "half copied" in (status["reason"] or "")

        until(waits, "the standby to decline")
        table.write_text(whole)
        assert cluster.outcome(scan)["people"] == PEOPLE
        assert passes(cluster, "y2")["people"] == PEOPLE


def test_a_standby_keeps_no_withdrawn_persons_values_and_no_spent_consent(cluster):
    edit(cluster, "a", mark)
    amend(cluster.config("a-gateway"), delegate_consent=False)
    standby = Standby(cluster, "a")
    with standby.running():
        begin_at_standby(cluster, standby)
    with standby.running():
        withdraw(cluster, "a7")
        until(lambda: not holders(standby.folder), "the standby to erase the values")

        consent(cluster, "a", "changes")
        cluster.run("history", "consent", "--config", standby.settings, "changes")
        assert "accepted at a" in cluster.as_approver("history", "rebuild").stdout
        cluster.kill(standby.primary)
        assert passes(cluster, "y1")["people"] == PEOPLE - 1
        assert not list(standby.folder.glob("history_dir/consent/*.given"))


def test_a_primary_erases_the_values_that_a_rebuild_at_its_standby_erased(cluster):
    edit(cluster, "a", mark)
    standby = Standby(cluster, "a")
    folder = Path(cluster.node(name=standby.primary)["history_dir"])
    with standby.running():
        passes(cluster, "y0")
        assert holders(folder)
        cluster.kill(standby.primary)
        standby.wait_until_served_by("standby")
        wait_for_sites(cluster)
        withdraw(cluster, "a7")
        cluster.run("history", "consent", "--config", standby.settings, "changes")
        assert "accepted at a" in cluster.as_approver("history", "rebuild").stdout
        cluster.start(standby.primary)
        standby.wait_until_served_by("primary")
        until(lambda: not holders(folder), "the primary to erase the values")
        assert passes(cluster, "y0")["people"] == PEOPLE - 1


def test_a_standby_erases_the_columns_of_somebody_whom_it_never_saw_listed(cluster):
    edit(cluster, "a", mark)
    standby = Standby(cluster, "a")
    with standby.running():
        begin_at_standby(cluster, standby)
    assert holders(standby.folder)
    withdraw(cluster, "a7")
    remembered = Path(cluster.node(name=standby.primary)["history_dir"], "inputs/withdrawn")
    until(lambda: b"a7" in contents(remembered), "the primary")
    (cluster.data / "sites/a/withdrawn.txt").write_text("")
    with standby.running():
        until(lambda: not holders(standby.folder), "the standby to erase the values")


def begin_at_standby(cluster, standby):
    """Has the standby admit a scan, which then ends at the primary."""
    columns = standby.folder / "state_dir/columns"
    cluster.kill(standby.primary)
    with cluster.only_one("batch"):
        (cluster.state / "pause-points/batch/permit").unlink()
        scan = cluster.submit("--pheno", "y0", "--covar", "age")
        until(lambda: cluster.scan_status(scan)["people"], "the plan")
        assert {file.parent == columns for file in holders(standby.folder)} == {True, False}
        cluster.start(standby.primary)
        standby.wait_until_served_by("primary")
    cluster.wait(scan)


def mark(table):
    table.loc[7, "y0"] = 1.23456


def holders(folder):
    """Returns the files in `folder` that have the value of `mark`."""
    files = [Path(root, name) for root, _, names in os.walk(folder) for name in names]
    return [file for file in files if struct.pack("<d", 1.23456) in contents(file)]


def contents(file):
    try:
        return file.read_bytes()
    except FileNotFoundError:
        return b""
