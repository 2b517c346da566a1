"""A column that a formula or another program has computed gives the rows of its exact values."""

import numpy as np
import pandas as pd
import pytest
from known_issues.study import Study

from .cluster import NO_ADMISSION, ConfirmingCluster
from .cohorts import complete_dictionary

DICTIONARY = """NAME\tTYPE\tMIN\tMAX\tLEVELS\tUNIT\tFORMULA
derived\tquantitative\tNA\tNA\tNA\tNA\tlast - first
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    study = Study(tmp_path_factory.mktemp("computed"), people=600)
    table, random = study.table, study.random
    table["first"] = random.uniform(2000, 2010, len(table)).round(2)
    table["exact"] = np.where(study.at("a"), 0.03, random.integers(1, 6, len(table)) / 100)
    table["last"] = (table["first"] + table.exact).round(2)
    table["written"] = list(map(repr, table["last"] - table["first"]))
    table["ill"] = 1 * (table.y > 0.5)
    (study.write() / "dictionary.tsv").write_text(DICTIONARY)
    complete_dictionary(study.data)
    with ConfirmingCluster(study.data, study.folder / "state", NO_ADMISSION) as cluster:
        yield cluster


@pytest.mark.parametrize(
    "options, columns",
    [
        ("--pheno y --site-intercepts --site-covar {}", "derived written"),
        ("--pheno y --covar {} --rint-residuals", "derived written"),
        ("--pheno ill --model cox --time {}", "derived written"),
        ("--pheno y --covar rint({})", "derived written"),
        ("--pheno y --keep-if {}=0.03", "derived"),
        ("--pheno y --site-intercepts --site-cat-covar {}", "derived"),
    ],
)
def test_rounding_errors_change_no_row(cluster, options, columns):
    def rows(column):
        table = pd.read_csv(cluster.scan(*options.format(column).split()), sep="\t")
        return table[["N", "BETA", "SE"]].to_numpy()

    expected = rows("exact")
    for column in columns.split():
        assert rows(column) == pytest.approx(expected, abs=1e-6)
