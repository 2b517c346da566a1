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


@known_issue("a flat penalised likelihood magnifies the rounding", strict=False)
def test_firths_fit_is_right_or_absent_where_its_objective_is_flat(start, tmp_path):
    """The test is not strict, because the error depends on the processor's rounding."""
    cohort, kept = RoundingCohort(2000, 600, seed=[12393532, 1]), [0, 5, 232]
    cohort.dosages, cohort.kinds = cohort.dosages[kept], [cohort.kinds[n] for n in kept]
    model = Model("few", site_intercepts=True, conditioned=True)
    cluster = start(cohort.write(tmp_path / "data"), RULES)
    report = cohort.compare(read_results(cluster.scan(*model.arguments())), cohort.fits(model))
    require(not report.problems, report.problems)
