"""A site that loses its history recomputes the columns that rest on genotypes too."""

import shutil
import tomllib
from pathlib import Path

import pytest
from e2e.cluster import Cluster
from known_issues.study import Study, snps, variant_id

from .cohort import passes, restart, wait_for_sites

FIRST, SECOND = map(variant_id, snps(2))


@pytest.fixture
def cluster(tmp_path):
    study = Study(tmp_path, snps(200))
    study.table["part"] = study.normal()
    study.table.loc[::4, "part"] = None
    with Cluster(study.write(), tmp_path / "state") as cluster:
        yield cluster


@pytest.mark.parametrize(
    "earlier", [f"--condition {FIRST},{SECOND}", f"--condition {FIRST} --site-pcs 2"]
)
def test_a_lost_history_holds_no_scan_that_uses_fewer_genotypes(cluster, earlier):
    config = Path(cluster.config("b-gateway"))
    history = config.parent / tomllib.loads(config.read_text())["history_dir"]

    def stored():
        return {path.name for path in history.glob("checks/values/*/" + "?" * 32)}

    passes(cluster, "y", *earlier.split())
    before = stored()
    restart(cluster, "b", lambda: shutil.rmtree(history))
    wait_for_sites(cluster)
    passes(cluster, "part", "--condition", FIRST)
    assert before and before < stored()
