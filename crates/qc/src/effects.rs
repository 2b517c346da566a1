//! Finds a site at which a scan's strongest hits have the opposite effect, or none.
//!
//! The site adds its people's dosages at the hits, weighted by the published effects, into one
//! polygenic score, and regresses the trait on that score. The slope should be about one. The
//! published effects include the site's own people, so chance hits push the slope up, never down.

use cofit_core::gram_schmidt::{dot, orthogonal_part, project_out};
use cofit_core::{Columns, DataError, Family, SecureSum, SiteWarning};
use cofit_regression::NullModel;
use serde::{Deserialize, Serialize};

use crate::votes;

/// The number of analysed people below which a site abstains.
const MIN_PEOPLE: usize = 50;
/// A slope is clearly positive or negative beyond this many standard errors.
const MIN_CLEAR_Z: f64 = 3.5;
/// A wrong sign gives a slope of -1 or less. A slope above this one is not taken for it.
const MAX_REVERSED_SLOPE: f64 = -0.5;
/// A site has no effect if its slope is within the first number of standard errors of zero, and the
/// second below one. A distant ancestry weakens a score, but leaves a slope that this can see.
const MAX_ABSENT_Z: f64 = 2.5;
const MIN_SHORTFALL_Z: f64 = 7.0;
/// The site's own intercept is fitted in at most so many steps, and to this precision.
const MAX_INTERCEPT_STEPS: usize = 20;
const MIN_INTERCEPT_STEP: f64 = 0.01;

/// The slope of one site's trait on the score of the strongest hits.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct OwnEffect {
    /// The slope, which is one if the site has the published effects.
    pub slope: f64,
    /// Its standard error.
    pub se: f64,
}

/// Each sample's sum of centred dosages at the hits, weighted by their published effects.
#[derive(Default)]
pub struct HitScore {
    values: Vec<f64>,
    /// The sum of squares that `values` would have if no two hits were correlated.
    unlinked_squares: f64,
}

impl HitScore {
    /// Adds a hit with the effect `beta`. A missing dosage is NaN, and adds nothing.
    pub fn add(&mut self, beta: f64, dosages: &[f64]) {
        let called = dosages.iter().filter(|dosage| !dosage.is_nan());
        let mean = called.clone().sum::<f64>() / called.count() as f64;
        self.values.resize(dosages.len(), 0.0);
        for (value, dosage) in self.values.iter_mut().zip(dosages).filter(|(_, d)| !d.is_nan()) {
            let term = beta * (dosage - mean);
            *value += term;
            self.unlinked_squares += term * term;
        }
    }

    /// Returns the score, scaled so that its expected slope is one. Linked hits each repeat the same
    /// effect, which would otherwise be counted several times.
    fn scaled(&self) -> Option<Vec<f64>> {
        let linkage = dot(&self.values, &self.values) / self.unlinked_squares;
        (linkage > 0.0).then(|| self.values.iter().map(|value| value / linkage).collect())
    }
}

impl OwnEffect {
    /// Returns whether the site clearly has the published effects.
    pub fn agrees(&self) -> bool {
        self.slope > MIN_CLEAR_Z * self.se
    }

    /// Estimates the slope by one Newton step from the null fit, with this site's own coefficients for
    /// the covariates. Returns `None` if there are too few people, if they lack cases or controls, or
    /// if the covariates explain the score.
    pub fn estimate(score: &HitScore, columns: &Columns, null: &NullModel) -> Option<Self> {
        let people = Some(columns.analysed_count()).filter(|&people| people >= MIN_PEOPLE)?;
        let score = score.scaled()?;
        let mut design = null.plain_design(columns);
        if design.family.is_binary() {
            fit_own_intercept(&mut design.predictor, design.outcome.iter().sum())?;
        }
        let roots: Vec<f64> = design.null_weights().into_iter().map(f64::sqrt).collect();
        let weighted = |column: &[f64]| column.iter().zip(&roots).map(|(x, r)| x * r).collect();
        let pearson = |((&outcome, &predictor), &root): ((&f64, &f64), &f64)| match design.family {
            Family::Logistic => (outcome - 1.0 / (1.0 + libm::exp(-predictor))) / root.max(1e-6),
            Family::Linear => outcome * null.residual_length(),
        };
        let mut residual: Vec<f64> =
            design.outcome.iter().zip(&design.predictor).zip(&roots).map(pearson).collect();

        let mut basis = Vec::new();
        for column in &design.columns {
            basis.extend(orthogonal_part(weighted(column), &basis));
        }
        basis.iter().for_each(|column| project_out(&mut residual, column));
        let score = orthogonal_part(weighted(&columns.of_analysed(&score)), &basis)?;
        let freedom = people.checked_sub(basis.len()).filter(|&left| left >= MIN_PEOPLE / 2)?;
        let variance = dot(&residual, &residual) / freedom as f64;
        // A site with very few cases has residuals that happen to be small.
        let variance = if design.family.is_binary() { variance.max(1.0) } else { variance };
        let information = dot(&score, &score);
        let slope = dot(&score, &residual) / information;
        Some(Self { slope, se: (variance / information).sqrt() })
    }
}

/// Shifts the `predictors` until they expect the site's own number of `cases`, which a model without site
/// intercepts does not. Returns `None` if there are no cases or no controls.
fn fit_own_intercept(predictors: &mut [f64], cases: f64) -> Option<()> {
    let people = predictors.len() as f64;
    let log_odds = |cases: f64| libm::log(cases / (people - cases));
    for _ in 0..MAX_INTERCEPT_STEPS {
        let expected = predictors.iter().map(|it| 1.0 / (1.0 + libm::exp(-it))).sum();
        let step = Some(log_odds(cases) - log_odds(expected)).filter(|it| it.is_finite())?;
        if step.abs() < MIN_INTERCEPT_STEP {
            break;
        }
        predictors.iter_mut().for_each(|it| *it += step);
    }
    Some(())
}

fn wrong_sign(name: &str, family: Family, detail: String) -> SiteWarning {
    let cause = match family {
        Family::Logistic => "seems to have its cases and controls exchanged",
        Family::Linear => "seems to have the wrong sign",
    };
    let verdict = format!(
        "its trait {name} {cause}, since {}; the site should check how the trait is coded, and correct \
         its phenotype file",
        DataError::ReversedTrait.phrase()
    );
    SiteWarning::new("trait sign", verdict, detail)
}

/// Returns a warning if this site's effects on the trait `name` are reversed or absent.
///
/// `has_other_error` says that another check has already faulted this site. Any such site distorts
/// the published effects, so no site is then said to lack them.
///
/// # Cancel safety
///
/// Dropping the future leaves `sum` out of step with the other sites.
pub async fn compare_effects(
    name: &str,
    family: Family,
    own: Option<OwnEffect>,
    has_other_error: bool,
    sum: &mut impl SecureSum,
) -> Option<SiteWarning> {
    let OwnEffect { slope, se } = own.unwrap_or(OwnEffect { slope: f64::NAN, se: f64::NAN });
    let agrees = own.is_some_and(|it| it.agrees());
    let is_reversed = slope < -MIN_CLEAR_Z * se && slope < MAX_REVERSED_SLOPE;
    let is_absent = slope.abs() < MAX_ABSENT_Z * se && 1.0 - slope > MIN_SHORTFALL_Z * se;
    let detail =
        format!("its slope on the strongest hits is {slope:.2} ± {se:.2}, and should be 1");

    let [reversed, absent, other_errors] =
        votes::count([is_reversed, is_absent, has_other_error], sum).await;
    if reversed > 0 {
        // A site that has most of the people sets the published signs, so the sites' majority decides.
        let [voters, negative] = votes::count([own.is_some(), slope < 0.0], sum).await;
        let is_wrong = if negative > voters / 2 { agrees } else { is_reversed };
        return is_wrong.then(|| wrong_sign(name, family, detail));
    }
    if absent == 0 || other_errors > 0 {
        return None;
    }
    // Hits that come only from differences between the sites are absent at every site.
    let [agreeing] = votes::count([agrees], sum).await;
    (is_absent && agreeing > absent).then(|| {
        let verdict = format!(
            "the strongest hits have no effect on its trait {name}, so {}; the site should check its \
             sample ids and their order, and that the column holds this trait",
            DataError::ShuffledPeople.phrase()
        );
        SiteWarning::new("absent effects", verdict, detail)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_site_is_judged_at_its_own_rate_of_cases() {
        let mut predictors = Vec::from_iter((0..1000).map(|it| f64::from(it) / 500.0 - 1.0));
        assert!(fit_own_intercept(&mut predictors, 0.0).is_none());
        assert!(fit_own_intercept(&mut predictors, 1000.0).is_none());
        fit_own_intercept(&mut predictors, 10.0).unwrap();
        let expected: f64 = predictors.iter().map(|it| 1.0 / (1.0 + (-it).exp())).sum();
        assert!((expected - 10.0).abs() < 0.2, "{expected}");
    }

    #[test]
    fn copies_of_one_hit_count_once() {
        let mut score = HitScore::default();
        (0..4).for_each(|_| score.add(0.5, &[0.0, 2.0, f64::NAN]));
        assert_eq!(score.scaled().unwrap(), [-0.5, 0.5, 0.0]);
    }
}
