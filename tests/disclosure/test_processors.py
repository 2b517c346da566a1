"""A batch that runs again on another kind of processor opens the same totals."""

import os

from e2e.cluster import Cluster, cofit
from known_issues.study import Study
from known_issues.support import estimates

MODEL = ("--pheno", "y", "--site-intercepts", "--covar", "age")


def test_a_repeat_on_another_processor_does_not_show_one_sites_rounding(tmp_path):
    study = Study(tmp_path)
    study.table["y"] = (study.table.y > 0) * 1
    with Cluster(study.write(), tmp_path / "state", {}, workers=1) as cluster:
        first = estimates(cluster, *MODEL)
        assert first and estimates(cluster, *MODEL) == first
        cluster.kill("a-worker-1")
        portable = os.environ | {"COFIT_SIMD": "portable"}
        cofit("local", "start", "--state", cluster.state, "a-worker-1", env=portable)
        assert estimates(cluster, *MODEL) == first
