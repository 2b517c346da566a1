"""FIDs decide whose phenotypes a sample gets, so a freeze pins them as it pins the genotypes."""

import subprocess

import numpy as np
import pytest
from e2e.cluster import NO_ADMISSION, Cluster, until
from known_issues.study import MODEL, Study
from oracle import compare


@pytest.fixture
def study(tmp_path):
    """Site a has a PGEN, and FIDs in both that and its phenotypes."""
    study = Study(tmp_path, sites=3)
    study.write()
    vcf = study.file("genotypes.vcf.gz")
    command = ["plink2", "--vcf", vcf, "--make-pgen", "--out", study.file("genotypes")]
    subprocess.run(command, check=True, capture_output=True)
    vcf.unlink()
    table = study.table[study.at("a")].copy()
    table.insert(0, "FID", "f" + table.IID)
    table.to_csv(study.file("phenotypes.tsv"), sep="\t", index=False)
    write_samples(study, strangers=0)
    return study


def write_samples(study, strangers):
    """The first `strangers` samples are of other families than the phenotypes with their IIDs."""
    rows = [f"{'g' if at < strangers else 'f'}{iid}\t{iid}\n" for at, iid in enumerate(study.ids())]
    study.file("genotypes.psam").write_text("#FID\tIID\n" + "".join(rows))


def change_fids(study, cluster):
    write_samples(study, strangers=10)
    cluster.run("import", "--gateway", cluster.config("a-gateway"))


def freeze(cluster):
    return cluster.run("freeze", "--variants", cluster.state / "variants.tsv", check=False)


def test_new_fids_need_a_new_freeze_and_then_take_effect(study, tmp_path):
    with Cluster(study.data, tmp_path / "state", NO_ADMISSION) as cluster:
        compare(study.accept(), MODEL, cluster.scan(*MODEL.arguments()), jobs=1).require()
        change_fids(study, cluster)
        cluster.kill("a-worker-1")
        cluster.start("a-worker-1")
        scan_id = cluster.submit(*MODEL.arguments())

        def is_declined():
            status = cluster.scan_status(scan_id)
            assert not status["published"]
            return "no longer those of the freeze" in str(status)

        until(is_declined, "the site to decline")
        cluster.run("scan", "cancel", scan_id)
        assert not freeze(cluster).returncode
        study.table.loc[:9, "y"] = np.nan
        compare(study.accept(), MODEL, cluster.scan(*MODEL.arguments()), jobs=1).require()


def test_a_scan_of_the_old_freeze_ends_once_there_is_a_new_one(study, tmp_path):
    with Cluster(study.data, tmp_path / "state", NO_ADMISSION) as cluster:
        change_fids(study, cluster)
        cluster.kill("a-worker-1")
        cluster.start("a-worker-1")
        scan_id = cluster.submit(*MODEL.arguments())
        until(lambda: "put them back" in str(cluster.scan_status(scan_id)), "the site to decline")
        assert not freeze(cluster).returncode
        status = cluster.outcome(scan_id)
        assert status["state"] == "incomplete" and status["reason"].endswith("the scan again")


def test_local_up_freezes_new_fids(study, tmp_path):
    with Cluster(study.data, tmp_path / "state", NO_ADMISSION) as cluster:
        write_samples(study, strangers=10)
        assert "variants at 3 sites" in cluster.up().stderr


def test_a_freeze_of_new_fids_needs_an_approver(study, tmp_path):
    with Cluster(study.data, tmp_path / "state", policy="standard") as cluster:
        assert not freeze(cluster).returncode
        change_fids(study, cluster)
        assert "an approver must run" in freeze(cluster).stderr
