//! Checks Firth's fit where its climb passes a saddle point.

use cofit_core::Outcome;

use crate::cohort::{CohortShape, PooledCohort, normal};
use crate::sites::scan;
use crate::{ORDINARY, check, rng};

/// The controls mirror the cases. Each variant's carriers are a sure case and a sure control, so
/// there is a maximum on either side of zero, and only a difference in dosage tips the climb.
#[test]
fn a_climb_has_an_estimate_unless_it_runs_into_a_saddle_point() {
    let rng = &mut rng();
    let mut cohort = PooledCohort::new(CohortShape { sizes: &[400; 3], ..ORDINARY }, rng);
    let mut risk: Vec<f64> = (0..600).map(|_| 0.75 + normal(rng)).collect();
    risk[0] = 5.0;
    cohort.analysed.fill(true);
    cohort.outcome = [[1.0; 600], [0.0; 600]].concat();
    cohort.covariates = vec![risk.iter().copied().chain(risk.iter().map(|x| -x)).collect()];
    let variant = |in_case: f64, in_control: f64| {
        let mut dosages = vec![0.0; 1200];
        (dosages[0], dosages[600]) = (in_case, in_control);
        dosages
    };

    cohort.variants = vec![variant(1.0, 1.0)];
    let balanced = scan(&cohort, 0).unwrap().0.rows[0].outcome;
    assert!(matches!(balanced, Outcome::NoConvergence(_)), "{balanced:?}");

    cohort.variants = vec![variant(1.0, 0.999), variant(0.999, 1.0)];
    for (row, sign) in check(&cohort, 0).rows.iter().zip([-1.0, 1.0]) {
        assert!(matches!(row.outcome, Outcome::Fitted(_, fit) if sign * fit.beta > 1.0), "{row:?}");
    }
}
