"""A site of a few people does not fail a scan with `--site-pcs`."""

import numpy as np
import pandas as pd
from known_issues.study import Study, snps

from .cluster import NO_ADMISSION, Cluster


def test_sites_that_their_components_separate_add_nothing(tmp_path):
    study = Study(tmp_path, snps(100), 12, [200] * 3 + [5] * 9)
    study.table["case"], study.table["large"] = study.table.index % 2, 1 * study.at("abc")
    for variant in study.dosages:
        study.dosages[variant] = 1.0 * study.random.binomial(2, 0.5, len(study.home))
    with Cluster(study.write(), tmp_path / "state", NO_ADMISSION) as cluster:
        model = "--pheno", "case", "--site-covar", "y,age,y^2,y^3", "--site-pcs", "5"
        everybody = pd.read_csv(cluster.scan(*model), sep="\t")
        large = pd.read_csv(cluster.scan(*model, "--keep-if", "large=1"), sep="\t")
    assert set(everybody.STATUS) == {"OK"}
    np.testing.assert_allclose(everybody[["BETA", "SE"]], large[["BETA", "SE"]], atol=2e-6)
