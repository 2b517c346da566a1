"""A row has an estimate if float64 can give it to 1e-6, and only then."""

from e2e.rounding_cohort import RULES, STEPS, Model, RoundingCohort
from oracle import read_results

from .marker import known_issue, require


@known_issue("dosages that are stored as floats are centred on a rounded mean")
def test_close_proxies_with_six_decimals_keep_their_estimates(start, tmp_path):
    cohort = RoundingCohort(8000, 30, seed=1, kinds=("proxy", "ordinary"))
    near = [kind != "ordinary" for kind in cohort.kinds]
    cohort.dosages[near] = ((cohort.dosages[near] * STEPS).round() + 1) / STEPS
    cluster = start(cohort.write(tmp_path / "data"), RULES)
    rows = read_results(cluster.scan(*Model("tens", conditioned=True).arguments()))
    lost = [row["ID"] for row in rows if row["STATUS"] == "NO_CONVERGENCE"]
    require(not lost, f"{lost} have no estimate")
