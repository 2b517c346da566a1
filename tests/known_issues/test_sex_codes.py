"""A scan gives no estimates from a column of sex that one site codes differently."""

import numpy as np
from e2e.test_sound_sites import with_chromosome_x

from .marker import known_issue, require
from .support import estimates
from .test_disclosure import MODEL, STANDARD


@known_issue("the sites compare their codes only once a scan has all its rows")
def test_no_estimate_rests_on_another_label_for_women_at_one_site(start, tmp_path):
    study, is_male = with_chromosome_x(tmp_path)
    study.table["sex"] = np.where(study.at("c"), is_male, 2 - is_male)
    cluster = start(study.write(), STANDARD)
    require(not estimates(cluster, *MODEL, "--covar", "sex"), "sex runs backwards at one site")
