"""What `--polygenic` and `--site-pcs` show in differences of scans."""

import numpy as np
from e2e.genetic_cohort import GeneticCohort

from .marker import known_issue, require
from .study import Study
from .test_disclosure import STANDARD

UNTOUCHED = slice(100, 1000)


def correlation_with_first_person(cohort, difference):
    dosages = cohort.dosages[0] - cohort.dosages.mean(0)
    return abs(np.corrcoef(dosages[UNTOUCHED], difference[UNTOUCHED])[0, 1])


@known_issue("a corrected person's offset moves most, and weighs all their genotypes")
def test_a_correction_does_not_show_the_persons_other_genotypes(tmp_path):
    cohort = GeneticCohort(tmp_path, a=1000, b=900, c=840, d=300, e=260)
    with cohort.start() as cluster:
        before = cohort.scan("height --polygenic")
        cohort.dosages[0, 10:30] = 2 - cohort.dosages[0, 10:30]
        cluster.down()
        cohort.write("a")
        cluster.up()
        difference = cohort.scan("height --polygenic").BETA - before.BETA
    found = correlation_with_first_person(cohort, difference)
    require(found < 0.2, f"the correlation is {found:.2f}")


def test_two_site_covariates_together_do_not_mark_one_person(start, tmp_path):
    study = Study(tmp_path)
    study.table["first"], study.table["second"] = study.normal(), study.normal()
    study.table.loc[study.at("a"), "second"] = study.table["first"] + (study.table.index == 0)
    cluster = start(study.write(), STANDARD)
    cluster.scan("--pheno", "y", "--site-covar", "first")
    status = cluster.outcome(cluster.submit("--pheno", "y", "--site-covar", "first,second"))
    require(status["state"] == "held", "a combination of the covariates is one person's alone")
