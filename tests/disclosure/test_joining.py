"""A site that joins, and has its changes accepted by a rebuild, holds no repeat of an earlier scan."""

import numpy as np
from e2e.cluster import Cluster
from known_issues.study import Study, snps

MODEL = ("--pheno", "y", "--covar", "age", "--site-intercepts")


def test_a_new_site_does_not_take_earlier_scans_for_those_of_an_earlier_release(tmp_path):
    study = Study(tmp_path, snps(120), sites=6)
    # One site has all the missing calls, which would matter only beside a scan with the pooled fill.
    for variant in snps(120)[::4]:
        study.dosages[variant][study.at("c") & (study.table.index % 300 < 100)] = np.nan
    joining = study.write() / "sites/f"
    joining.rename(tmp_path / "f")
    with Cluster(study.data, tmp_path / "state") as cluster:
        cluster.scan(*MODEL)
        cluster.down()
        (tmp_path / "f").rename(joining)
        cluster.up()
        assert cluster.rebuild()["accepted"] == ["f"]
        status = cluster.outcome(cluster.submit(*MODEL))
        assert (status["state"], status["people"]) == ("complete", 1800), status["reason"]
        assert not status["approvals"]
