//! Decides whether float64 has given an estimate to the promised accuracy. A row for which it has
//! not is published without an estimate.
//!
//! Most rounding errors differ from person to person, and average out. That of the mean which
//! replaces missing dosages does not: it is multiplied by the sum of those people's residuals, which
//! is large if a site lacks the variant and differs in the trait. The mean that fills a conditioning
//! variant acts in the same way on that variant's close proxies. Neither mean is rounded in an
//! [exact coding](crate::ExactCoding), which needs dosages that every site stores as whole codes.
//!
//! That sum of residuals may be one site's own number, and a row's status is published. So the
//! decision never looks at the sum, and takes it at its largest.
//!
//! In a well-conditioned model, the digits run out at a β or SE of about 5e8 in least squares, and
//! 5e5 in Firth's fit. The errors are estimated, not bounded, and `bench/rounding.py` checks the
//! estimate against fits in extended precision.

use cofit_core::{CallStats, Estimate, Outcome, Row, SecureSum, VariantIndex};

use super::calls::{GenotypeColumn, count_up_to};
use super::context::{BatchContext, BatchError};
use crate::{DosageCounts, NullModel, SampleGroup, SiteModel, Workers};

/// The accuracy that cofit promises for every published β and SE, less what their rounding takes.
pub(super) const MAX_PUBLISHED_ERROR: f64 = 9.5e-7;

/// An estimate from the float64 stages, with what its rounding error depends on.
pub(super) struct Candidate {
    variant: VariantIndex,
    calls: CallStats,
    estimate: Estimate,
    /// The largest sum of the residuals of the people without a dosage at which the estimate is
    /// accurate enough. It is negative if the estimate is not accurate enough anyway.
    max_missing_residual: f64,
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
        let (mean, missing) = (column.rounded_mean(), missing_count(null, column.calls));
        let samples = f64::from(null.sample_count());
        // The fill also changes the information, by at most this share.
        let weight = null.weight() / samples * missing * (1.0 - missing / samples);
        let in_information = f64::EPSILON * mean * (weight / information).sqrt();
        let shift = if column.is_exact { 0.0 } else { column.fill_error };
        let of_shift = shift * (weight / information).sqrt() * estimate.beta.abs().max(estimate.se);
        let room = MAX_PUBLISHED_ERROR - error - in_information * estimate.beta.abs() - of_shift;
        // Each of the two means is rounded when it is added up, divided and centred.
        let in_fill = f64::EPSILON * (2.0 * mean + cancelled) + shift;
        Self {
            variant: column.variant,
            calls: column.calls,
            estimate,
            max_missing_residual: room * information / (in_fill * null.trait_unit()),
        }
    }

    /// Returns whether the estimate is accurate enough, or `None` if it is so provided that the sites'
    /// intercepts absorb the fill.
    pub(super) fn is_accurate(&self, model: &SiteModel) -> Option<bool> {
        let (null, missing) = (&model.null, missing_count(&model.null, self.calls));
        // This is the Cauchy-Schwarz inequality, for residuals that add up to zero.
        let called_share = 1.0 - missing / f64::from(null.sample_count());
        let most = (missing * called_share).sqrt() * null.max_residual_length();
        if self.max_missing_residual >= most {
            return Some(true);
        }
        // Where the males' dosages are halved, the fill is not one number for a whole site.
        let may_be_absorbed = null.site_intercepts && null.male_share.is_none();
        (!(may_be_absorbed && self.max_missing_residual > 0.0)).then_some(false)
    }
}

fn missing_count(null: &NullModel, calls: CallStats) -> f64 {
    null.sample_count().saturating_sub(calls.samples).into()
}

/// Adds a row for each candidate.
///
/// A site's own intercept absorbs the fill if the site has no call at all. Where an estimate depends on
/// that, one round counts the sites that have both calls and missing dosages. The count does not depend
/// on any value of the trait or of a dosage.
pub(super) async fn publish(
    context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
    mut candidates: Vec<Candidate>,
    rows: &mut Vec<Row>,
) -> Result<(), BatchError> {
    let model = context.model;
    candidates.sort_by_key(|one| one.variant);
    let doubtful = candidates.iter().filter(|one| one.is_accurate(model).is_none());
    let variants = Vec::from_iter(doubtful.map(|one| one.variant));
    let counts = count_up_to(context, 0, &variants, SampleGroup::All).await?;
    let is_partly_called =
        |counts: &DosageCounts| (1..model.sample_count()).contains(&(counts.called as usize));
    let mine = counts.iter().map(is_partly_called).collect();
    let mut partly_called = context.count_sites(mine).await?.into_iter();
    for one in candidates {
        let outcome =
            match one.is_accurate(model).unwrap_or_else(|| partly_called.next() == Some(0)) {
                true => Outcome::Fitted(one.calls, one.estimate),
                false => Outcome::NoConvergence(one.calls),
            };
        rows.push(Row { variant: one.variant, outcome });
    }
    Ok(())
}
