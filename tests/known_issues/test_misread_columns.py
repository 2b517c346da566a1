"""One site's column means something else than the others', and a scan of it must not complete."""

import numpy as np

from .marker import known_issue, require
from .study import Study


@known_issue("-9 is doubted only in a column without another mark for missing values")
def test_plinks_missing_code_is_doubted_beside_na(start, tmp_path):
    study = Study(tmp_path, people=600)
    is_coded = study.at("a") & (study.random.random(3000) < 0.05)
    study.table["change"] = np.where(is_coded, -9, (10 * study.normal()).round())
    study.table.loc[study.table.index % 50 == 0, "change"] = np.nan
    cluster = start(study.write())
    status = cluster.outcome(cluster.submit("--pheno", "y", "--site-covar", "change"))
    require(status["state"] != "complete", "-9 counts as a value")
    assert "site a" in status["reason"], status
