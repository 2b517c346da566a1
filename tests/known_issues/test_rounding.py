"""A row has an estimate if float64 can give it to 1e-6, and only then."""

from e2e.rounding_cohort import RULES, Model, RoundingCohort
from oracle import read_results

from .marker import known_issue, require


@known_issue("the residuals of the people without a dosage are taken at their largest")
def test_close_proxies_that_a_site_lacks_keep_their_estimates(start, tmp_path):
    cohort = RoundingCohort(8000, 30, seed=1, kinds=("proxy", "ordinary"))
    cluster = start(cohort.write(tmp_path / "data"), RULES)
    rows = read_results(cluster.scan(*Model("tens", conditioned=True).arguments()))
    lost = [row["ID"] for row in rows if row["STATUS"] == "NO_CONVERGENCE"]
    require(not lost, f"{lost} have no estimate")
