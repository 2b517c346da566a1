"""Sound data are scanned without a confirmation."""

import numpy as np

from .marker import known_issue, require
from .study import Study


@known_issue("--same-people asks for each trait's column, and not for its expression")
def test_the_same_people_have_the_logarithm_of_every_trait(start, tmp_path):
    study = Study(tmp_path, sites=3)
    for k in (1, 2):
        study.table[f"assay{k}"] = np.exp(study.normal()).round(4) * (study.table.index % 300 != k)
    cluster = start(study.write())
    (plan := tmp_path / "plan.csv").write_text(
        "name,pheno\nfirst,log(assay1)\nsecond,log(assay2)\n"
    )
    cluster.run("study", "submit", plan, "--name", "panel", "--same-people")
    cluster.run("study", "wait", "panel")
    people = cluster.scan_status("first")["people"]
    require(people == 894, f"{people} people are analysed, and 894 have both logarithms")


@known_issue("a ranked trait always counts as reversible")
def test_a_ranked_trait_may_fall_with_age_in_an_old_cohort(start, tmp_path):
    study = Study(tmp_path, people=1000)
    table = study.table
    table["age"] = np.where(study.at("a"), 60 + table.index % 21, 35 + table.index % 31)
    table["ldl"] = (4.5 - ((table.age - 62) / 20) ** 2 + 0.5 * study.normal()).round(2)
    cluster = start(study.write())
    cluster.scan("--pheno", "ldl")
    status = cluster.outcome(cluster.submit("--pheno", "rint(ldl)"))
    require(status["state"] == "complete", status["reason"])
