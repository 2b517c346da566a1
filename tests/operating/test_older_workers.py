"""A worker with older files neither harms a site's scans nor keeps the right worker out."""

import numpy as np
import pytest
from disclosure.cohort import audit_log
from e2e.cluster import NO_ADMISSION, Cluster, pause, until
from e2e.cohorts import write_phenotypes
from e2e.settings import amend
from known_issues.study import Study, write_records
from known_issues.support import disk, finish, kill, start_nodes
from oracle import Scan

from .test_upkeep import assert_pooled, wait_for_reason

GATEWAY, GOOD, STALE = "a-gateway", "a-worker-1", "a-worker-2"
NOT_FROZEN = "no longer those of the freeze"
# Neither has a value of y. The older files, which are in another order, have only the first.
EARLY, LATE = "a3", "a299"


@pytest.fixture
def study(tmp_path):
    study = Study(tmp_path, sites=3)
    study.table["z"] = study.normal()
    study.table.loc[study.table.IID.isin([EARLY, LATE]), "y"] = np.nan
    return study


@pytest.fixture
def cluster(study, tmp_path):
    """Site a's workers have their own stores. The one with the older files is down."""
    with Cluster(study.write(), tmp_path / "state", NO_ADMISSION, workers=2) as cluster:
        kill(cluster, GATEWAY, GOOD, STALE)
        settings = cluster.config(GATEWAY)
        settings.write_text(settings.read_text().split("[genotypes]")[0])
        calls = {variant: cells[279::-1] for variant, cells in study.calls().items()}
        older = write_records(tmp_path / "older.vcf.gz", study.ids()[279::-1], calls)
        for worker, file in {GOOD: study.file("genotypes.vcf.gz"), STALE: older}.items():
            amend(settings := cluster.config(worker), store=tmp_path / worker)
            source = f'files = ["{file}"]\nvariants = "{cluster.state}/variants.tsv"\n'
            settings.write_text(f"{settings.read_text()}\n[genotypes]\n{source}")
        start_nodes(cluster, GATEWAY, GOOD)
        finish(cluster, "--pheno", "age")
        yield cluster


def start_batches(cluster, *traits):
    """Submits scans whose batches wait for the right worker, which is left paused."""
    pause(cluster.node(name=GOOD)["pid"])
    scans = [cluster.submit("--pheno", trait) for trait in traits]
    for scan in scans:
        until(lambda: f"variants of scan {scan[:12]}" in audit_log(cluster, "a"), "a batch")
    return scans


def test_only_the_columns_that_have_a_withdrawn_person_are_deleted(study, cluster):
    def has_columns(scan):
        return any((disk(cluster, GATEWAY) / "columns").glob(f"{scan}*"))

    without, including = start_batches(cluster, "y", "z")
    kill(cluster, GATEWAY, GOOD)
    assert has_columns(without) and has_columns(including)
    study.file("withdrawn.txt").write_text(f"{EARLY}\n")
    # After this edit, the columns cannot be made again.
    folder, table = study.data / "sites/a", study.table[study.at("a")]
    write_phenotypes(folder, table.assign(y=table.y + 1))
    start_nodes(cluster, GATEWAY, STALE)
    until(lambda: not has_columns(including), "the columns with the person to be deleted")
    assert has_columns(without)
    cluster.kill(STALE)
    cluster.start(GOOD)
    cluster.wait(without)
    status = cluster.outcome(including)
    assert status["state"] == "failed" and "has withdrawn" in status["reason"], status
    write_phenotypes(folder, table)
    assert_pooled(cluster, without, model=Scan("y", []))


def test_the_right_worker_comes_back_in_the_middle_of_a_scan(cluster):
    (scan,) = start_batches(cluster, "y")
    cluster.kill(GOOD)
    cluster.start(STALE)
    wait_for_reason(cluster, scan, NOT_FROZEN)
    cluster.start(GOOD)
    assert_pooled(cluster, scan, model=Scan("y", []))


def test_the_right_worker_comes_back_if_the_other_lacks_a_withdrawn_person(study, cluster):
    kill(cluster, GATEWAY, GOOD)
    study.file("withdrawn.txt").write_text(f"{LATE}\n")
    start_nodes(cluster, GATEWAY, STALE)
    until(lambda: "list is in doubt" in cluster.log(GATEWAY), "the older files to be in use")
    scan = cluster.submit("--pheno", "y")
    wait_for_reason(cluster, scan, NOT_FROZEN)
    cluster.start(GOOD)
    assert_pooled(cluster, scan, model=Scan("y", []))
