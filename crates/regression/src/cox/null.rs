//! Fits the Cox model without any variant, by Newton-Raphson with step halving.

use cofit_core::{Columns, RiskSets, SecureSum};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use super::resolution::is_resolved;
use super::{CoxDesign, MAX_LOSS_RISE};
use crate::elimination::Elimination;
use crate::linalg::{PackedTriangle, add_combination, add_scaled, dot};
use crate::null::{MAX_INFORMATION_SHARE, add};
use crate::{Evaluation, NullModel};

/// The most steps of a fit, halved ones included. An ordinary fit takes six.
const MAX_STEPS: usize = 80;
/// A fit ends at this squared Newton decrement. Derived: its loss is then exact in float64.
const MAX_SQUARED_DECREMENT: f64 = 1e-16;

/// The pooled null fit of a Cox model, in the shared columns of the event's logistic [`NullModel`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Encode, Decode)]
pub struct CoxNull {
    /// The coefficients. Those of the sites' own columns are never pooled.
    #[n(0)]
    coefficients: Vec<f64>,
    /// The information matrix after the sites' own columns are eliminated, as a packed triangle.
    #[n(1)]
    pub(crate) information: Vec<f64>,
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
        let design = logistic.site_residuals(columns).covariates;
        let shared = logistic.coefficients.len();
        let site =
            Stratum::new(columns, &design, shared).expect("a Cox model's columns have times");
        let mut climb = Climb::from(vec![0.0; shared]);
        for _ in 0..MAX_STEPS {
            let fitted = site.fit_own_columns(&climb.point).map(|(_, sums)| sums);
            // A site without sums must not send a placeholder, so the others first learn of it.
            let is_fitted_everywhere = sum.sum_i64(vec![fitted.is_none().into()]).await == [0];
            let Some(sums) = fitted.filter(|_| is_fitted_everywhere) else {
                climb.halve().ok_or(CoxError::NoMaximum)?;
                continue;
            };
            let elimination = Elimination::new(sums.information, design.len() - shared);
            let (score, part) = (elimination.split(&sums.score).1, elimination.schur_complement());
            let totals = add(sum, [&[sums.loss], &score[..], part.packed()].concat()).await;
            let (loss, (score, information)) = (totals[0], totals[1..].split_at(shared));
            if !climb.accepts(loss) {
                climb.halve().ok_or(CoxError::NoMaximum)?;
                continue;
            }
            let pooled = PackedTriangle::try_from(information.to_vec()).expect("ours is as long");
            let whiten = pooled.cholesky().ok_or(CoxError::NoMaximum)?.inverse();
            let step = whiten.squared_times(score);
            if dot(&step, score) > MAX_SQUARED_DECREMENT {
                climb.advance(loss, step);
                continue;
            }
            let slack = |i, j| MAX_INFORMATION_SHARE * pooled[(i, j)] - part[(i, j)];
            let dominates = PackedTriangle::from_fn(shared, slack).cholesky().is_none();
            let has_fit =
                is_resolved(columns, &site.unadjusted.sets, &design, &elimination, &whiten);
            let objections = [!has_fit, must_be_shared && dominates].map(i64::from);
            return match sum.sum_i64(objections.into()).await[..] {
                [0, 0] => Ok(Self { coefficients: climb.point, information: pooled.into() }),
                [0, _] => Err(CoxError::NotShared),
                _ => Err(CoxError::NoMaximum),
            };
        }
        Err(CoxError::NoMaximum)
    }

    /// Applies the fit to the `columns` that it was fitted to, whose logistic design has these columns.
    ///
    /// # Panics
    ///
    /// Panics if they are other columns.
    pub(crate) fn design(&self, columns: &Columns, design: &[Vec<f64>]) -> CoxDesign {
        let shared = self.coefficients.len();
        let site = Stratum::new(columns, design, shared).expect("a Cox model's columns have times");
        let (all, _) = site.fit_own_columns(&self.coefficients).expect("the null fit did the same");
        let CoxDesign { sets, mut predictor, .. } = site.unadjusted;
        add_combination(&mut predictor, &all, design);
        CoxDesign::new(sets, predictor, design.len() - shared)
    }
}

/// One site's part of the null model.
struct Stratum<'a> {
    /// The design in which everybody has the same hazard.
    unadjusted: CoxDesign,
    /// The site's own columns, followed by the shared ones.
    columns: &'a [Vec<f64>],
    outcome: Vec<f64>,
}

impl<'a> Stratum<'a> {
    fn new(data: &Columns, columns: &'a [Vec<f64>], shared: usize) -> Option<Self> {
        let outcome = data.of_analysed(&data.outcome);
        let unadjusted =
            CoxDesign::new(RiskSets::of(data)?, vec![0.0; outcome.len()], columns.len() - shared);
        Some(Self { unadjusted, columns, outcome })
    }

    /// Maximises the likelihood given the `shared` coefficients. Returns all coefficients, and the sums.
    fn fit_own_columns(&self, shared: &[f64]) -> Option<(Vec<f64>, Evaluation)> {
        let own = self.columns.len() - shared.len();
        let mut climb = Climb::from([&vec![0.0; own], shared].concat());
        for _ in 0..MAX_STEPS {
            let sums = self.unadjusted.evaluate(self.columns, &self.outcome, &climb.point);
            if !climb.accepts(sums.loss)
                || !sums.information.packed().iter().all(|it| it.is_finite())
            {
                climb.halve()?;
                continue;
            }
            let elimination = Elimination::new(sums.information.clone(), own);
            let score = elimination.split(&sums.score).0;
            if dot(&score, &score) <= MAX_SQUARED_DECREMENT {
                return Some((climb.point, sums));
            }
            climb.advance(sums.loss, elimination.solve(&score, &[]));
        }
        None
    }
}

/// The point that is tried next, with the step that led there and the loss before that step.
struct Climb {
    point: Vec<f64>,
    step: Vec<f64>,
    loss: f64,
}

impl Climb {
    fn from(point: Vec<f64>) -> Self {
        Self { point, step: Vec::new(), loss: f64::INFINITY }
    }

    fn accepts(&self, loss: f64) -> bool {
        loss.is_finite() && loss <= self.loss + MAX_LOSS_RISE
    }

    fn advance(&mut self, loss: f64, step: Vec<f64>) {
        add_scaled(&mut self.point, 1.0, &step);
        (self.loss, self.step) = (loss, step);
    }

    /// Takes back half of the last step, if there was one.
    fn halve(&mut self) -> Option<()> {
        self.step.iter_mut().for_each(|part| *part *= 0.5);
        add_scaled(&mut self.point, -1.0, &self.step);
        self.loss.is_finite().then_some(())
    }
}
