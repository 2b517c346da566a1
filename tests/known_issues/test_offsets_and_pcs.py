"""What site covariates show in differences of scans."""

from .marker import require
from .study import Study
from .test_disclosure import STANDARD


def test_two_site_covariates_together_do_not_mark_one_person(start, tmp_path):
    study = Study(tmp_path)
    study.table["first"], study.table["second"] = study.normal(), study.normal()
    study.table.loc[study.at("a"), "second"] = study.table["first"] + (study.table.index == 0)
    cluster = start(study.write(), STANDARD)
    cluster.scan("--pheno", "y", "--site-covar", "first")
    status = cluster.outcome(cluster.submit("--pheno", "y", "--site-covar", "first,second"))
    require(status["state"] == "held", "a combination of the covariates is one person's alone")
