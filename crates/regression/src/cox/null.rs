//! Fits the Cox model without any variant, by Newton-Raphson with step halving.

use cofit_core::{Columns, SecureSum};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use super::profile::Profile;
use super::profile_source::ProfileSource;
use super::strata::limiting_sets;
use super::{CoxDesign, MAX_LOSS_RISE, MAX_SQUARED_DECREMENT, MIN_LAST_LOG_DETERMINANT};
use crate::NullModel;
use crate::elimination::Elimination;
use crate::linalg::{PackedTriangle, add_scaled, dot};
use crate::null::{MAX_INFORMATION_SHARE, add};

/// The most steps of a fit, halved ones included. An ordinary fit takes six.
const MAX_STEPS: usize = 200;

/// The pooled null fit of a Cox model, in the shared columns of its logistic [`NullModel`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Encode, Decode)]
pub struct CoxNull {
    /// The coefficients. Those of the sites' own columns are never pooled.
    #[n(0)]
    coefficients: Vec<f64>,
    /// The information on the whitened columns after the sites' own are eliminated, as a packed triangle.
    #[n(1)]
    pub(crate) information: Vec<f64>,
    /// The packed triangle that whitens the shared columns. Without it, they stay as they are.
    #[n(2)]
    whitener: Option<Vec<f64>>,
    /// Whether some site has such extreme values that every round must be full, and every fit go on longer.
    #[n(3)]
    has_extremes: Option<bool>,
    /// The negative partial log-likelihood, which releases up to 0.4.0 did not keep.
    #[n(4)]
    pub(crate) loss: Option<f64>,
}

/// The reason why a Cox model has no null fit. Every site reaches the same one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CoxError {
    /// The partial likelihood has no maximum that float64 can find.
    #[error(
        "the Cox model has no fit even without a variant, because some covariate has extreme values, \
         all but gives the order of the events, or does not vary among those at risk together. Correct or \
         transform extreme values, such as a code for a missing one, drop any covariate that follows \
         from the time, merge rare levels, or use fewer site covariates"
    )]
    NoMaximum,
    /// The fit fails the shared-covariate test, so the scan must be refused.
    #[error(
        "a covariate is not shared: among those at risk together it varies almost only at one site, so a \
         total would be that site's own sum. No approval allows that. Drop it, or give it with --site-covar"
    )]
    NotShared,
}

impl CoxNull {
    /// Fits the model to all sites' samples. `columns` must be those that `logistic` was fitted to.
    ///
    /// # Errors
    ///
    /// Returns a [`CoxError`]. The shared-covariate test applies only if the fit `must_be_shared`.
    ///
    /// # Panics
    ///
    /// Panics if the columns have no times.
    ///
    /// # Cancel safety
    ///
    /// Dropping the future leaves `sum` out of step with the other sites, so it must not be used again.
    pub async fn fit(
        logistic: &NullModel,
        columns: &Columns,
        must_be_shared: bool,
        sum: &mut impl SecureSum,
    ) -> Result<Self, CoxError> {
        let shared = logistic.coefficients.len();
        let site = ProfileSource::new(logistic, columns);
        let mut whitener = PackedTriangle::identity(shared);
        let mut climb = Climb::from(vec![0.0; shared]);
        for _ in 0..MAX_STEPS {
            let fitted = site.with(|site| Some((site.own, site.fit(&climb.point(), &whitener)?.1)));
            // A site without sums must not send a placeholder, so the others first learn of it.
            let is_fitted_everywhere = sum.sum_i64(vec![fitted.is_none().into()]).await == [0];
            let Some((own, sums)) = fitted.filter(|_| is_fitted_everywhere) else {
                climb.halve()?;
                continue;
            };
            let elimination = Elimination::new(sums.information, own);
            let (score, part) = (elimination.split(&sums.score).1, elimination.schur_complement());
            let totals = add(sum, [&[sums.loss], &score[..], part.packed()].concat()).await;
            let (loss, (score, information)) = (totals[0], totals[1..].split_at(shared));
            let pooled = PackedTriangle::try_from(information.to_vec()).expect("ours is as long");
            let Some(factor) = pooled.cholesky().filter(|_| climb.accepts(loss)) else {
                climb.halve()?;
                continue;
            };
            let whiten = factor.inverse();
            let score = whiten.times(score);
            if dot(&score, &score) > MAX_SQUARED_DECREMENT {
                whitener = whiten.compose(&whitener);
                climb =
                    Climb { best: climb.point(), loss, step: whitener.transposed_times(&score) };
                continue;
            }
            let change: f64 = (0..shared).map(|at| 2.0 * libm::log(factor[(at, at)])).sum();
            if climb.loss.is_finite() && change < MIN_LAST_LOG_DETERMINANT {
                break;
            }
            let slack = |i, j| MAX_INFORMATION_SHARE * pooled[(i, j)] - part[(i, j)];
            let dominates = PackedTriangle::from_fn(shared, slack).cholesky().is_none();
            let (mine, starting_loss) = site.with(|site| {
                let mut point = site.fit(&climb.point(), &whitener).expect("it was fitted above").0;
                point.remix(&elimination.inverse_factor(&whiten));
                let faults = [
                    !site.is_resolved(columns, &point),
                    must_be_shared && dominates,
                    !site.suits_light_rounds(&point),
                ];
                (faults, site.starting_loss)
            });
            return match sum.sum_i64(mine.map(i64::from).into()).await[..] {
                [0, 0, extreme] => Ok(Self {
                    coefficients: climb.point(),
                    information: pooled.into(),
                    whitener: Some(whitener.into()),
                    has_extremes: Some(extreme != 0),
                    loss: Some(loss + add(sum, vec![starting_loss]).await[0]),
                }),
                [0, ..] => Err(CoxError::NotShared),
                _ => Err(CoxError::NoMaximum),
            };
        }
        Err(CoxError::NoMaximum)
    }

    /// Returns the coefficients, and the triangle A for which A'A is their covariance.
    pub(crate) fn coefficients_and_covariance_root(&self) -> (&[f64], PackedTriangle) {
        let information = PackedTriangle::try_from(self.information.clone()).ok();
        let factor = information.and_then(|it| it.cholesky()).expect("the fit has factored it");
        (&self.coefficients, factor.inverse().compose(&self.whitener()))
    }

    fn whitener(&self) -> PackedTriangle {
        let whitener = self.whitener.clone().and_then(|packed| packed.try_into().ok());
        whitener.unwrap_or_else(|| PackedTriangle::identity(self.coefficients.len()))
    }

    /// Returns whether some site has extreme values.
    pub(crate) fn has_extremes(&self) -> bool {
        self.has_extremes == Some(true)
    }

    /// Applies the fit to the `columns` that it was fitted to, whose logistic design has these columns.
    ///
    /// # Panics
    ///
    /// Panics if they are other columns.
    pub(crate) fn design(&self, columns: &Columns, design: &[Vec<f64>]) -> CoxDesign {
        let (shared, whitener) = (self.coefficients.len(), self.whitener());
        let sets = limiting_sets(columns).expect("a Cox model's columns have times");
        let site = Profile::new(columns, sets, design.into(), shared);
        let fitted = site.fit(&self.coefficients, &whitener).expect("the null fit did the same");
        site.into_design(fitted.0)
    }
}

/// The best point so far, its loss, and the step from there that is tried next.
struct Climb {
    best: Vec<f64>,
    loss: f64,
    step: Vec<f64>,
}

impl Climb {
    fn from(best: Vec<f64>) -> Self {
        Self { best, loss: f64::INFINITY, step: Vec::new() }
    }

    fn point(&self) -> Vec<f64> {
        let mut point = self.best.clone();
        add_scaled(&mut point, 1.0, &self.step);
        point
    }

    fn accepts(&self, loss: f64) -> bool {
        loss.is_finite() && loss <= self.loss + MAX_LOSS_RISE
    }

    /// Halves the step. Fails if not even the starting point had a likelihood.
    fn halve(&mut self) -> Result<(), CoxError> {
        self.step.iter_mut().for_each(|part| *part *= 0.5);
        self.loss.is_finite().then_some(()).ok_or(CoxError::NoMaximum)
    }
}
