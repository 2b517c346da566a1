"""A row has an estimate if float64 can give it to 1e-6, and only then."""

import numpy as np
import pandas as pd
from e2e.rounding_cohort import RULES, write_sites
from e2e.test_exact_codings import PEOPLE, SITE, proxies
from oracle import read_results

from .marker import known_issue, require


@known_issue("dosages that are no multiples of a usual fraction are centred on a rounded mean")
def test_close_proxies_with_sixteen_digits_keep_their_estimates(start, tmp_path):
    rng, prime = np.random.default_rng(5), 999_983
    dosages = proxies(rng, prime).astype(float) / prime
    table = pd.DataFrame({"trait": np.round(3000 * rng.normal(size=PEOPLE), 2)})
    cluster = start(write_sites(tmp_path / "data", SITE, table, dosages), RULES)
    rows = read_results(cluster.scan("--pheno", "trait", "--condition", "v0"))
    lost = [row["ID"] for row in rows if row["STATUS"] == "NO_CONVERGENCE"]
    require(not lost, f"{lost} have no estimate")
