"""A code for missing values that several covariates share does not cost their adjustment."""

import numpy as np
import pytest
from known_issues.study import Study
from oracle import Model, read_results

from .cluster import NO_ADMISSION, Cluster


@pytest.mark.parametrize("is_binary", [False, True])
def test_a_code_in_all_principal_components_does_not_cost_their_adjustment(tmp_path, is_binary):
    study, names = Study(tmp_path, sites=3), ["PC1", "PC2"]
    for name in names:
        study.table[name] = np.round(0.01 * study.normal(), 5)
    study.table["y"] = np.round(study.table.y + 100 * study.table.PC2, 4)
    if is_binary:
        study.table["y"] = (study.table.y > 0) * 1
    is_coded = study.at("a") & (np.arange(900) % 10 == 0)
    study.table.loc[is_coded, names] = -99999
    study.write()
    study.table.loc[is_coded, names] = np.nan
    models = [Model("y", names), Model("y", [], site_covar=names)]
    with Cluster(study.data, tmp_path / "state", NO_ADMISSION) as cluster:
        for model in models:
            status = cluster.outcome(cluster.submit(*model.arguments()))
            assert status["state"] == "failed"
            assert "the covariate PC2 would be dropped" in status["reason"]
    study.file("recode.txt").write_text("PC1 -99999=NA\nPC2 -99999=NA\n")
    with Cluster(study.data, tmp_path / "declared", NO_ADMISSION) as cluster:
        for model in models:
            assert not study.first_wrong(read_results(cluster.scan(*model.arguments())), model)
