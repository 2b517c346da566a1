"""A site without cases counts in `ALT_FREQ`, but not in the fit."""

import numpy as np
import pandas as pd

from .marker import known_issue, require
from .study import Study, snps, variant_id


@known_issue("only a set that equals the cases needs the consent of a site without any")
def test_strata_of_the_cases_do_not_show_a_site_without_any(start, tmp_path):
    variants = snps(10)
    study = Study(tmp_path, variants, sites=7, people=900)
    table, person = study.table, np.arange(len(study.home))
    table["ill"] = ((person % 2 == 0) & ~study.at("a")) * 1
    table["half"], table["q0"], table["q1"] = person // 20 % 2, study.normal(), study.normal()
    cluster = start(study.write())

    def rows(*options) -> pd.DataFrame | None:
        scan = cluster.submit(*options, "--site-intercepts")
        if cluster.outcome(scan)["state"] == "complete":
            return pd.read_csv(cluster.results(scan), sep="\t", index_col="ID")
        return None

    whole = rows("--pheno", "ill")
    halves = [
        rows("--pheno", f"q{k}", "--keep-if", "ill==1", "--stratum", f"half={k}") for k in "01"
    ]
    if any(it is None for it in halves):
        return
    of_cases = sum(2 * it.N * it.ALT_FREQ for it in halves)
    case_rate = table.ill.sum() / (~study.at("a")).sum()
    found = 2 * whole.N * whole.ALT_FREQ - (of_cases - whole.BETA / whole.SE**2) / case_rate
    errors = [found[variant_id(it)] - study.dosages[it][study.at("a")].sum() for it in variants]
    require(np.median(np.abs(errors)) > 1, f"the site's allele counts follow within {errors}")
