"""What scans with `--coding` show together."""

from .marker import known_issue, require
from .study import Study


@known_issue("only the latest 48 strata are combined")
def test_many_other_strata_do_not_hide_the_three_that_give_a_fourth(start, tmp_path):
    study = Study(tmp_path, people=1000)
    study.table["sex"] = study.table.index % 2
    for k in range(48):
        study.table[f"in{k}"] = 1 * ((study.normal() > 0) & (study.table.index // 2 % 2 == k % 2))
    study.table["part"] = study.table.y.where(study.table.index % 1000 < 600)
    cluster = start(study.write(), {"policy": "standard"})
    words = ("--coding", "recessive", "--keep-if")
    for people in ["age<55", "age>=55"]:
        cluster.scan("--pheno", "part", *words, people)
    for scan in [cluster.submit("--pheno", "age", *words, f"in{k}=1") for k in range(48)]:
        cluster.wait(scan)
    status = cluster.outcome(cluster.submit("--pheno", "part", *words, "sex=0"))
    require(status["state"] == "held", "the young plus the old less the women are the men")
