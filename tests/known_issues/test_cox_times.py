"""Two Cox scans of one event should not differ in only a few people."""

import numpy as np
import pandas as pd
from e2e.cluster import SMALL_GROUPS

from .marker import require
from .study import Study, snps

COX = ("--model", "cox", "--pheno", "chd", "--time")


def test_two_columns_of_times_do_not_show_one_persons_genotypes(start, tmp_path):
    study = Study(tmp_path, snps(200))
    table, moved = study.table, [1, 301, 601]
    table["age_out"] = study.random.uniform(50, 80, len(table)).round(2)
    table["chd"] = 1.0 * ((study.random.random(len(table)) < 0.3) & (table.age_out < 75))
    table.loc[moved, "chd"] = 0
    table.loc[moved, "age_out"] = [79, 58, 53]
    # The order is the same, except that three people leave just after the first events.
    table["days"] = ((table.age_out - 30) ** 2).round(4)
    table.loc[moved, "days"] = (51 - 30) ** 2
    cluster = start(study.write(), SMALL_GROUPS)

    def score(export):
        rows = pd.read_csv(export, sep="\t")
        return 1.5 * rows.CHISQ / rows.BETA - 0.5 * rows.BETA / rows.SE**2

    first = score(cluster.scan(*COX, "age_out"))
    second = cluster.submit(*COX, "days")
    if cluster.outcome(second)["state"] != "held":
        genotypes = [dosages[moved[0]] for dosages in study.dosages.values()]
        r = abs(np.corrcoef(first - score(cluster.results(second)), genotypes)[0, 1])
        assert np.isfinite(r)
        require(r < 0.5, f"the difference has a correlation of {r:.2f} with one person's genotypes")
