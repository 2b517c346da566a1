"""What the rules between freezes miss when the privacy groups are divided."""

import numpy as np
from disclosure.test_earlier_freezes import (
    FIRST,
    LISTED,
    ON_FIRST,
    SECOND,
    SPECIAL,
    ids,
    regroup,
    withheld,
)
from e2e.cluster import SMALL_GROUPS

from .marker import known_issue, require
from .study import Study


@known_issue("the freeze weighs each site by all of its people")
def test_a_stratum_that_one_site_dominates_is_not_shown_after_a_division(start, tmp_path):
    """The other sites' carriers lack the trait, but for one at each."""
    study = Study(tmp_path, LISTED, sites=8)
    lacks_trait = study.at(SECOND[1:]) & (np.arange(len(study.home)) % 2 == 1)
    study.table.loc[lacks_trait, "y"] = np.nan
    for variant in SPECIAL:
        study.dosages[variant][study.at(SECOND[1:]) & ~lacks_trait] = 0
        study.dosages[variant][lacks_trait] = 1
        study.dosages[variant][[np.flatnonzero(study.at(site))[0] for site in SECOND[1:]]] = 1
    cluster = start(study.write(), SMALL_GROUPS, groups=1)
    assert not withheld(cluster)
    regroup(cluster, FIRST, SECOND)
    assert withheld(cluster) == ids(SPECIAL)
    require(withheld(cluster, *ON_FIRST) == ids(SPECIAL), "the first scan less this is one site's")
