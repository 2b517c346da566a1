"""Who counts in N, where a shared covariate separates some people and a site has no cases."""

from .marker import known_issue, require
from .study import Study
from .support import finish, published


@known_issue("the people without weight are set aside before a shared separation is found")
def test_a_level_without_cases_is_out_of_n_at_a_site_without_cases(start, tmp_path):
    study = Study(tmp_path)
    table = study.table
    table["source"] = 1 + table.index % 3
    table["ill"] = 1 * ((table.y > 0.5) & (table.source != 3) & ~study.at("e"))
    cluster = start(study.write())
    scan = finish(cluster, "--pheno", "ill", "--cat-covar", "source", "--site-intercepts")
    counted, expected = int(published(cluster, scan)[0]["N"]), sum(table.source != 3)
    require(counted == expected, f"N is {counted}, and {expected} people are outside the level")
