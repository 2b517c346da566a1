//! Decides whether float64 has given an estimate to the promised accuracy. A row for which it has
//! not is published without an estimate.
//!
//! Most rounding errors differ from person to person, and average out. That of the mean which
//! replaces missing dosages does not: it is multiplied by the sum of those people's residuals, which
//! is large if they differ in the trait. The mean that fills a conditioning
//! variant acts in the same way on that variant's close proxies. Neither mean is rounded in an
//! [exact coding](crate::ExactCoding), which needs dosages that are [whole codes](crate::CodeSum) at every site.
//!
//! That sum of residuals may be one site's own number, and a row's status is published. So the
//! decision never looks at the sum, and takes it at its largest.
//!
//! In a well-conditioned model, the digits run out at a β or SE of about 5e8 in least squares, and
//! 5e5 in Firth's fit. The errors are estimated, not bounded, and `bench/rounding.py` checks the
//! estimate against fits in extended precision.

use cofit_core::{CallStats, Estimate, Outcome, Row, SecureSum, VariantIndex};

use super::calls::GenotypeColumn;
use super::context::{BatchContext, BatchError};
use crate::fixed_point::power_of_two_below;
use crate::{NullModel, SiteModel, Workers};

/// The accuracy that cofit promises for every published β and SE, less what their rounding takes.
pub(super) const MAX_PUBLISHED_ERROR: f64 = 9.5e-7;

/// An estimate from the float64 stages, with what its rounding error depends on.
pub(super) struct Candidate {
    variant: VariantIndex,
    calls: CallStats,
    /// The number of calls at this site.
    own_calls: u32,
    estimate: Estimate,
    /// The largest sum of the residuals of the people without a dosage at which the estimate is
    /// accurate enough. It is negative if the estimate is not accurate enough anyway.
    max_missing_residual: f64,
    /// With site intercepts, the estimate is also accurate enough if no site with a call lacks a larger share of
    /// its dosages.
    max_missing_share: f64,
}

/// Says how much rounding matters to one estimate.
pub(super) struct Sensitivity {
    /// The error in β or SE from the roundings that average out.
    pub error: f64,
    /// The variant's information, on the design's scale.
    pub information: f64,
    /// The typical size of the terms that cancel to leave a person's residualised genotype.
    pub cancelled: f64,
}

impl Candidate {
    pub(super) fn new(
        null: &NullModel,
        column: &GenotypeColumn,
        estimate: Estimate,
        Sensitivity { error, information, cancelled }: Sensitivity,
    ) -> Self {
        let missing = missing_count(null, column.calls);
        let mean = column.rounded_fill(missing);
        let samples = f64::from(null.sample_count());
        // The fill also changes the information, by at most this share.
        let weight = null.weight() / samples * missing * (1.0 - missing / samples);
        let in_information = f64::EPSILON * mean * (weight / information).sqrt();
        let shift = if column.is_exact { 0.0 } else { column.fill_error };
        let of_shift = shift * (weight / information).sqrt() * estimate.beta.abs().max(estimate.se);
        let room = MAX_PUBLISHED_ERROR - error - in_information * estimate.beta.abs() - of_shift;
        // Each of the two means is rounded when it is added up, divided and centred.
        let in_fill = f64::EPSILON * (2.0 * mean + cancelled) + shift;
        // These are the bounds of `rounded_fill` and `is_accurate` for sites that each lack a share of one.
        let called = f64::from(column.calls.samples);
        let of_means = if column.is_exact { 0.0 } else { column.fill_squares.sqrt() };
        let of_all = 2.0 * of_means + called.sqrt() * cancelled;
        let at_most = f64::EPSILON * of_all * null.max_residual_length() * null.trait_unit();
        let share = (room * information / at_most).powi(2).clamp(f64::MIN_POSITIVE, 1.0);
        Self {
            // It is coarse, so that traits in many units cannot find a site's share.
            max_missing_share: power_of_two_below(share.sqrt()).powi(2),
            variant: column.variant,
            calls: column.calls,
            own_calls: column.own.called,
            estimate,
            max_missing_residual: room * information / (in_fill * null.trait_unit()),
        }
    }

    /// Returns whether the estimate is accurate enough, or `None` if that depends on each site's share of missing
    /// dosages.
    pub(super) fn is_accurate(&self, model: &SiteModel) -> Option<bool> {
        let (null, missing) = (&model.null, missing_count(&model.null, self.calls));
        // This is the Cauchy-Schwarz inequality, for residuals that add up to zero.
        let called_share = 1.0 - missing / f64::from(null.sample_count());
        let most = (missing * called_share).sqrt() * null.max_residual_length();
        if self.max_missing_residual >= most {
            return Some(true);
        }
        (!(null.site_intercepts && self.max_missing_residual > 0.0)).then_some(false)
    }
}

fn missing_count(null: &NullModel, calls: CallStats) -> f64 {
    null.sample_count().saturating_sub(calls.samples).into()
}

/// Adds a row for each candidate.
///
/// With site intercepts, a site that has no call at all has exact zeros, and the rounding of any other's fill
/// matters by its share of missing dosages. Where an estimate depends on that, one round counts the sites whose
/// share is too large. The count does not depend on any value of the trait or of a dosage.
pub(super) async fn publish(
    context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
    mut candidates: Vec<Candidate>,
    rows: &mut Vec<Row>,
) -> Result<(), BatchError> {
    let model = context.model;
    candidates.sort_by_key(|one| one.variant);
    let doubtful = candidates.iter().filter(|one| one.is_accurate(model).is_none());
    let lacks_many = |one: &Candidate| {
        let called_share = f64::from(one.own_calls) / model.sample_count() as f64;
        one.own_calls > 0 && 1.0 - called_share > one.max_missing_share
    };
    let mine = doubtful.map(lacks_many).collect();
    let mut objections = context.count_sites(mine).await?.into_iter();
    for one in candidates {
        let outcome = match one.is_accurate(model).unwrap_or_else(|| objections.next() == Some(0)) {
            true => Outcome::Fitted(one.calls, one.estimate),
            false => Outcome::NoConvergence(one.calls),
        };
        rows.push(Row { variant: one.variant, outcome });
    }
    Ok(())
}
