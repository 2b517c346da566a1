"""`local up` succeeds after a site's folder is removed, and earlier results still export."""

import pytest
from e2e.cluster import NO_ADMISSION, Cluster, Failed, synth


def test_a_site_leaves_after_its_joining_freeze_was_refused(tmp_path):
    error = {"site-error": "site04:ambiguous-strand"}
    data = synth(tmp_path / "data", sites=4, people=2400, variants=3000, **error)
    away = (folder := data / "sites/site04").rename(tmp_path / "away")
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        cluster.wait(scan := cluster.submit("--pheno", "height"))
        rows = cluster.results(scan).read_bytes()
        away.rename(folder)
        with pytest.raises(Failed, match="strand"):
            cluster.up()
        folder.rename(away)
        cluster.up()
        assert cluster.results(scan).read_bytes() == rows


def test_a_site_leaves_after_another_has_deleted_its_imported_files(tmp_path):
    data = synth(tmp_path / "data", sites=4, people=1200, variants=100)
    with Cluster(data, tmp_path / "state", NO_ADMISSION) as cluster:
        cluster.down()
        for path in data.glob("sites/site01/genotypes.*"):
            path.unlink()
        (data / "sites/site04").rename(tmp_path / "away")
        cluster.up()
        assert "site01,site02,site03\t" in cluster.scan("--pheno", "age").read_text().replace(
            "\n", "\t"
        )
