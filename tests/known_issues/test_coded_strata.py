"""What scans with `--coding` show together."""

from .marker import known_issue, require
from .study import Study


@known_issue("the people of scans with a coding are compared only in pairs")
def test_three_strata_do_not_give_the_homozygotes_of_a_fourth(start, tmp_path):
    study = Study(tmp_path)
    study.table["sex"] = study.table.index % 2
    cluster = start(study.write(), {"policy": "standard"})
    words = ("--pheno", "y", "--coding", "recessive", "--keep-if")
    for people in ["age<55", "age>=55"]:
        cluster.scan(*words, people)
    status = cluster.outcome(cluster.submit(*words, "sex=0"))
    require(status["state"] == "held", "the young plus the old less the women are the men")
