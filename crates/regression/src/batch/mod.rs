//! Fits one batch of variants, in stages. Each stage finishes some variants and passes on the rest.
//!
//! 1. [`gate`] applies the minimum-carrier filter, and pools the call counts and mean dosages.
//!    [`voters`] and [`shares`](crate::shares) withhold the variants whose sums would show one site, and
//!    [`called_people`] and [`fills`] those whose sums would show a few people.
//!    [`parts`] repeats those filters for each genotype, or for cases and controls, if a scan shows them.
//!
//! 2. [`series`] is the shared pass. It fits most variants from O(k) sums, for k covariates.
//!
//! 3. [`projection`] finds the collinear variants among the rest, and finishes a quantitative trait.
//!
//! 4. [`newton`] finishes a binary trait by Newton-Raphson, with a penalty where that is needed.
//!
//! [`rounding`] checks that float64 was enough for the estimates of the last two, and [`exact_means`]
//! gives them more digits where it can. After the first stage, the scan's [`Model`] chooses the others: see [`linear`],
//! [`logistic`] and [`cox`].

mod called_people;
mod calls;
mod context;
mod cox;
mod exact_means;
mod fills;
mod gate;
mod info;
mod linear;
mod logistic;
mod masks;
mod model;
mod newton;
mod parts;
mod projection;
mod rounding;
mod series;
mod settling;
mod voters;
mod weightless;

use cofit_core::{Coding, DisclosureThresholds, Row, SecureSum, VariantIndex};

pub use self::called_people::{CalledPeople, Tallies};
pub use self::context::BatchError;
pub(crate) use self::context::{BatchContext, add_fields, count_sites};
pub(crate) use self::exact_means::RoundedMean;
pub(crate) use self::fills::Fills;
pub use self::masks::{MaskColumn, MaskModel, NonCarrierSums, UnitPairs};
use self::model::Model;
pub use self::parts::cases::CaseFrequencies;
pub use self::voters::PrivacyGroups;
pub use self::weightless::WeightlessPeople;
pub(crate) use self::weightless::WeightlessRule;
use crate::{SiteModel, Workers};

/// Says how many rounds [`fit_batch`] may spend on variants that converge slowly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum IterationBudget {
    /// Stops after a few rounds, so that slow variants do not delay the others. They get no row,
    /// and the caller fits them in a later batch.
    FirstPass,
    /// Continues until every variant has a row.
    UntilConverged,
    /// Tries every variant, but gives no row to one that needs more Newton-Raphson rounds than this.
    NewtonRounds(u32),
}

/// All that one scan found for a batch of variants.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct FittedBatch {
    /// The rows, in the order of their variants.
    pub rows: Vec<Row>,
    /// This is empty unless the scan's [options](crate::ScanOptions) ask for it.
    pub case_frequencies: CaseFrequencies,
}

/// Fits `variants`, which must be in ascending order, and returns their rows in that order.
///
/// Every site calls this at once and gets the same rows. A variant's row does not depend on which
/// other variants are in its batch.
///
/// # Errors
///
/// Fails if a worker's reply or a total is malformed. The other sites then cannot finish either.
///
/// # Cancel safety
///
/// Dropping the future leaves `sum` out of step with the other sites, so it must not be used again.
pub async fn fit_batch(
    model: &SiteModel,
    thresholds: &DisclosureThresholds,
    variants: &[VariantIndex],
    budget: IterationBudget,
    sum: &mut impl SecureSum,
    workers: &mut impl Workers,
) -> Result<Vec<Row>, BatchError> {
    Ok(fit_with_columns(model, thresholds, variants, budget, sum, workers).await?.rows)
}

/// Does what [`fit_batch`] does, and also returns the rows' extra columns.
pub(crate) async fn fit_with_columns(
    model: &SiteModel,
    thresholds: &DisclosureThresholds,
    variants: &[VariantIndex],
    budget: IterationBudget,
    sum: &mut impl SecureSum,
    workers: &mut impl Workers,
) -> Result<FittedBatch, BatchError> {
    let mut context = BatchContext { model, sum, workers };
    let mut rows = Vec::new();
    let null = &model.null;
    let (counts, of_parts) = parts::count(&mut context, thresholds, variants).await?;
    let counted = Vec::from_iter(variants.iter().copied().zip(counts));
    let (mut called, shares) = gate::pass(&mut context, thresholds, counted, &mut rows).await?;
    let shares = shares.as_ref();
    if null.info && null.male_share.is_none() {
        info::add_info(&mut context, &mut called).await?;
    }
    let case_frequencies = match model.design().options.case_frequencies {
        true => {
            parts::cases::frequencies(&mut context, thresholds, shares, &of_parts, &called).await?
        }
        false => CaseFrequencies::new(),
    };
    if model.design().options.coding != Coding::Additive {
        let context = &mut context;
        called =
            parts::genotypes::recode(context, thresholds, shares, &of_parts, called, &mut rows)
                .await?;
    }
    drop(of_parts);
    // The filters take more rounds for some scans, and all of a group must share their first read.
    context.sum.wait_for_others().await;
    let published_calls = weightless::published_calls(model, &called);
    model.fit.fit_columns(&mut context, called, budget, &mut rows).await?;
    weightless::publish_calls(&mut rows, &published_calls);
    rows.sort_by_key(|row| row.variant);
    Ok(FittedBatch { rows, case_frequencies })
}
