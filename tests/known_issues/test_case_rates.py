"""A score less the cases' alleles is the sum of the sites' allele counts times their case rates."""

import numpy as np
import pandas as pd

from .marker import known_issue, require
from .study import Study, snps, variant_id


@known_issue("only a site with people without weight is asked before the cases are counted")
def test_a_scan_of_the_cases_does_not_show_a_site_of_another_case_rate(start, tmp_path):
    variants = snps(10)
    study = Study(tmp_path, variants, sites=7, people=900)
    table, person = study.table, np.arange(len(study.home))
    table["ill"] = (person % np.where(study.at("a"), 10, 2) == 0) * 1
    cluster = start(study.write(), rules={})

    def rows(*options) -> pd.DataFrame | None:
        scan = cluster.submit(*options, "--site-intercepts")
        if cluster.outcome(scan)["state"] == "complete":
            return pd.read_csv(cluster.results(scan), sep="\t", index_col="ID")
        return None

    whole, cases = rows("--pheno", "ill"), rows("--pheno", "y", "--keep-if", "ill==1")
    if cases is None:
        return
    expected = 2 * cases.N * cases.ALT_FREQ - whole.BETA / whole.SE**2
    found = (0.5 * 2 * whole.N * whole.ALT_FREQ - expected) / (0.5 - 0.1)
    errors = [found[variant_id(it)] - study.dosages[it][study.at("a")].sum() for it in variants]
    require(np.median(np.abs(errors)) > 1, f"the site's allele counts follow within {errors}")
