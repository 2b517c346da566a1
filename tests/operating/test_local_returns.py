"""A site of a local cluster never comes back without its withdrawals."""

import pytest
from e2e.cluster import NO_ADMISSION, Cluster, synth

from .test_local_again import refusal


@pytest.fixture
def cluster(tmp_path):
    data = synth(tmp_path / "data", sites=4, people=1200, variants=100)
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        yield cluster


def people(cluster):
    cluster.wait(scan := cluster.submit("--pheno", "age"))
    return cluster.scan_status(scan)["people"]


def test_a_site_that_returns_keeps_its_withdrawal_list(cluster, tmp_path):
    everyone, folder = people(cluster), cluster.data / "sites/site01"
    cluster.down()
    (registry := tmp_path / "registry.txt").write_text("s1p1\ns1p2\n")
    settings = cluster.config("site01-gateway")
    settings.write_text(f'withdrawn = "{registry}"\n' + settings.read_text())
    away = folder.rename(tmp_path / "away")
    cluster.up()
    cluster.down()
    away.rename(folder)
    cluster.up()
    assert people(cluster) == everyone - 2


def test_a_renamed_folder_is_refused(cluster):
    everyone, folder = people(cluster), cluster.data / "sites/site01"
    cluster.down()
    renamed = folder.rename(folder.with_name("oslo"))
    assert "name its folder site01 again" in refusal(cluster, cluster.state)
    renamed.rename(folder)
    cluster.up()
    assert people(cluster) == everyone
