"""The web page warns of whatever the command line warns of."""

import json

import numpy as np
from e2e.browser import fetch, sign_in
from e2e.cluster import until
from e2e.test_signals import stepwise

from .marker import known_issue, require
from .study import Study, snps
from .support import finish


@known_issue("only the command compares a step's people with its scan's")
def test_the_page_says_that_a_locus_was_conditioned_in_other_people(start, tmp_path):
    study, is_carrier = Study(tmp_path, people=800), np.arange(4000) % 100 == 0
    study.dosages[snps(1)[0]] = 1.0 * is_carrier
    study.table["ill"] = 1 * (is_carrier | (study.table.y > 1))
    scan = finish(cluster := start(study.write()), "--pheno", "ill")
    assert "conditioned in other people" in stepwise(cluster, scan, tmp_path)[1]
    address, token = sign_in(cluster)

    def locus():
        status, body = fetch(f"{address}/api/scans/{scan}/signals?locus=1", token)
        return status == 200 and json.loads(body)

    caveats = until(locus, "the page to have the locus")["caveats"]
    require("other people" in " ".join(caveats), f"the caveats are {caveats}")
