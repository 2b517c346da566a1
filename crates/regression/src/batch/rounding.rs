//! Decides whether float64 has given an estimate to the promised accuracy. A row for which it has
//! not is published without an estimate.
//!
//! Most rounding errors differ from person to person, and average out. That of the mean which
//! replaces missing dosages does not: it is multiplied by the sum of those people's residuals, which
//! is large if a site lacks the variant and differs in the trait. The mean that fills a conditioning
//! variant acts in the same way on that variant's close proxies.

use cofit_core::{CallStats, Estimate, Outcome, Row, SecureSum, VariantIndex};

use super::calls::GenotypeColumn;
use super::context::{BatchContext, BatchError};
use crate::{NullModel, NullStats, Partials, SiteModel, Work, Workers};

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
        let (mean, missing) = (column.genotype.mean, missing_count(null, column.calls));
        let samples = f64::from(null.sample_count());
        // The fill also changes the information, by at most this share.
        let weight = null.weight() / samples * missing * (1.0 - missing / samples);
        let in_information = f64::EPSILON * mean * (weight / information).sqrt();
        let room = MAX_PUBLISHED_ERROR - error - in_information * estimate.beta.abs();
        // Each of the two means is rounded when it is added up, divided and centred.
        let in_fill = f64::EPSILON * (2.0 * mean + cancelled);
        Self {
            variant: column.variant,
            calls: column.calls,
            estimate,
            max_missing_residual: room * information / (in_fill * null.trait_unit()),
        }
    }

    /// Returns whether the estimate is accurate enough, or `None` if only the sites can tell.
    fn is_accurate(&self, null: &NullModel) -> Option<bool> {
        let most = missing_count(null, self.calls).sqrt() * null.max_residual_length();
        if self.max_missing_residual >= most {
            return Some(true);
        }
        // Workers give no null statistics where the males' dosages are halved.
        let can_ask = self.max_missing_residual > 0.0 && null.male_share.is_none();
        (!can_ask).then_some(false)
    }

    /// Returns whether this site's people without a dosage exceed their share of the limit.
    ///
    /// The limit is never so low that one person's residual could reach it.
    fn is_inaccurate_here(&self, model: &SiteModel, stats: &NullStats) -> bool {
        let residual = match stats.counts.called {
            0 => model.ones_products.with_outcome,
            _ => stats.missing.as_ref().map_or(0.0, |missing| missing.with_outcome),
        };
        let missing = model.sample_count() as f64 - f64::from(stats.counts.called);
        let share = missing / missing_count(&model.null, self.calls);
        residual.abs() > (share * self.max_missing_residual).max(model.null.max_residual_length())
    }
}

fn missing_count(null: &NullModel, calls: CallStats) -> f64 {
    null.sample_count().saturating_sub(calls.samples).into()
}

/// Adds a row for each candidate. It takes a round only if some estimate's accuracy depends on who
/// lacks a dosage. That round counts the sites that object.
pub(super) async fn publish(
    context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
    mut candidates: Vec<Candidate>,
    rows: &mut Vec<Row>,
) -> Result<(), BatchError> {
    let model = context.model;
    candidates.sort_by_key(|one| one.variant);
    let is_doubtful = |one: &&Candidate| one.is_accurate(&model.null).is_none();
    let doubtful = Vec::from_iter(candidates.iter().filter(is_doubtful));
    let requests = doubtful.iter().map(|one| (one.variant, ())).collect();
    let unpack = |reply| if let Partials::NullStats(all) = reply { Some(all) } else { None };
    let stats = context.ask(requests, |_| Work::NullStats { enough: 0 }, unpack).await?;
    let objects =
        |(one, stats): (&&Candidate, &NullStats)| i64::from(one.is_inaccurate_here(model, stats));
    let mine = doubtful.iter().zip(&stats).map(objects).collect();
    let mut objections = context.add_words(mine).await?.into_iter();
    for one in candidates {
        let outcome =
            match one.is_accurate(&model.null).unwrap_or_else(|| objections.next() == Some(0)) {
                true => Outcome::Fitted(one.calls, one.estimate),
                false => Outcome::NoConvergence(one.calls),
            };
        rows.push(Row { variant: one.variant, outcome });
    }
    Ok(())
}
