"""A person has one record in the pooled data."""

from e2e.cluster import Failed

from .marker import known_issue, require
from .study import MODEL, Study, snps
from .support import estimates


@known_issue("the sites do not compare their people's genotypes")
def test_people_who_are_at_two_sites_do_not_count_twice(start, tmp_path):
    study = Study(tmp_path, snps(800), people=200)
    for dosages in study.dosages.values():
        dosages[200:350] = dosages[:150]
    study.table.loc[200:349, ["y", "age"]] = study.table.loc[:149, ["y", "age"]].to_numpy()
    try:
        cluster = start(study.write())
    except Failed:
        return
    counts = {row["N"] for row in estimates(cluster, *MODEL.arguments())}
    require("1000" not in counts, "850 people count as 1000")
