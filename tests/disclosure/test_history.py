"""Admission in a running cluster, as files change and disks fail. The tests share one history."""

import json
import shutil
from pathlib import Path

import numpy as np
import pytest
from e2e.cluster import Cluster, until
from e2e.cohorts import read_phenotypes, write_phenotypes

from .world import SITES, WORLD, Reader, Refused


@pytest.fixture(scope="module")
def reader(tmp_path_factory):
    data = WORLD.write(tmp_path_factory.mktemp("history") / "data")
    (data / "sites/c/withdrawn.txt").touch()
    with Cluster(data, data.parent / "state", {"min_group_size": 3}) as cluster:
        yield Reader(WORLD, cluster)


def restart(cluster, site, meanwhile):
    nodes = cluster.nodes(site=site)
    for node in nodes:
        cluster.kill(node["name"])
    meanwhile([Path(node["state_dir"]) for node in nodes])
    for node in nodes:
        cluster.start(node["name"])


def edit_one_value(cluster, site, column):
    table = read_phenotypes(cluster.data / "sites" / site)
    table.loc[3, column] += 1
    write_phenotypes(cluster.data / "sites" / site, table)


def test_of_two_clashing_scans_submitted_together_just_one_runs(reader):
    cluster = reader.cluster
    ids = [cluster.submit("--pheno", "level1", "--covar", age) for age in ("age", "age_mended")]
    for scan_id in ids:
        cluster.wait(scan_id, check=False)
    assert sorted(cluster.scan_status(i)["state"] for i in ids) == ["complete", "refused"]


def test_a_dry_run_is_audited_and_bars_nothing(reader):
    cluster = reader.cluster
    allowed = cluster.run("scan", "submit", "--pheno", "level2", "--dry-run", "--json")
    assert json.loads(allowed.stdout)["published"] == 0
    edit_one_value(cluster, "a", "level2")
    reader.rows("--pheno", "level2")
    refused = cluster.run("scan", "submit", "--pheno", "height_no_e", "--dry-run", check=False)
    assert refused.returncode != 0 and "min_difference" in refused.stderr
    audit = Path(cluster.node(role="gateway", site="a")["state_dir"], "audit")
    audit = "".join(log.read_text() for log in audit.iterdir())
    assert audit.count("dry run") == 2
    assert ": it would be admitted" in audit and ": refused: rule min_difference" in audit


def test_an_edit_is_refused_after_every_state_directory_of_a_group_is_lost(reader):
    reader.rows("--pheno", "level3")

    def empty(folders):
        for folder in folders:
            shutil.rmtree(folder)

    for site in "def":
        restart(reader.cluster, site, empty)
    edit_one_value(reader.cluster, "e", "level3")
    with pytest.raises(Refused, match="max_leverage"):
        reader.rows("--pheno", "level3")


def test_a_site_that_cannot_mend_its_archive_stays_out_until_it_is_restored(reader):
    cluster = reader.cluster
    reader.rows("--pheno", "level4")
    edit_one_value(cluster, "g", "level4")
    archive, backup = cluster.state / "archive/g", cluster.state / "backup"
    restart(cluster, "g", lambda _: archive.rename(backup))
    scan_id = cluster.submit("--pheno", "level5", "--site-timeout", "5s")
    until(lambda: "history" in (cluster.scan_status(scan_id)["reason"] or ""), "the site's reason")
    assert cluster.wait(scan_id, check=False).returncode != 0
    assert cluster.scan_status(scan_id)["state"] == "incomplete"

    restart(cluster, "g", lambda _: (shutil.rmtree(archive), backup.rename(archive)))
    reader.rows("--pheno", "level6")
    cluster.run("scan", "resume", scan_id)
    cluster.wait(scan_id)


def test_a_withdrawal_takes_others_with_it(reader):
    before = reader.rows("--pheno", "level7")
    (reader.cluster.data / "sites/c/withdrawn.txt").write_text("c17\n")
    after = reader.rows("--pheno", "level7")
    assert 400 <= before.N.iloc[0] - after.N.iloc[0] <= 400 + len(SITES) + 1
    table = read_phenotypes(reader.cluster.data / "sites/c")
    table.loc[table.IID == "c17", "level7"] = 1000
    write_phenotypes(reader.cluster.data / "sites/c", table)
    assert np.array_equal(reader.rows("--pheno", "level7").BETA, after.BETA, equal_nan=True)


def test_a_freeze_with_one_person_fewer_is_refused(reader):
    cluster = reader.cluster
    restart(cluster, "i", lambda _: WORLD.write_site(cluster.data, "i", without=["i9"]))
    freeze = cluster.run("freeze", "--variants", cluster.state / "variants.tsv", check=False)
    assert freeze.returncode != 0 and "min_difference" in freeze.stderr
