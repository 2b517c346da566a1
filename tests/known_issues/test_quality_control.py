"""Quality control names the sites whose files are wrong, and no others."""

import numpy as np

from .marker import known_issue, require
from .study import Study, snps
from .support import finish
from .test_disclosure import MODEL, STANDARD


def notices(cluster, *words):
    return " ".join(cluster.scan_status(finish(cluster, *MODEL, *words))["notices"])


@known_issue("a site's frequencies in all of its people are compared with those of the stratum")
def test_a_scan_of_one_ancestry_does_not_accuse_a_sound_site(start, tmp_path):
    study = Study(tmp_path, snps(400), people=[3400, *[330] * 4])
    place = study.table.groupby(study.home).cumcount().to_numpy()
    is_african = place < np.where(study.at("a"), 680, 30)
    study.table["ancestry"] = np.where(is_african, "AFR", "EUR")
    for marker in snps(400)[::10]:
        study.dosages[marker] = 1.0 * study.random.binomial(2, np.where(is_african, 0.3, 0.15))
    said = notices(start(study.write(), STANDARD), "--stratum", "ancestry=AFR")
    require("wrong sign" not in said, said)
