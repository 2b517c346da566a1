//! Decides which variants may be fitted, in rounds that each open only what the one before has allowed.
//!
//! Every scan takes each of these steps, even with nothing to send. So the scans of a group stay in
//! step, and reach their first read of the genotypes together.

use cofit_core::WithholdingRule::{FewCarriers, FounderVariant, OneSitesCalls};
use cofit_core::{DisclosureThresholds, Row, SecureSum, VariantIndex, WithholdingRule};

use super::calls::{self, GenotypeColumn};
use super::context::{BatchContext, BatchError};
use super::{dominance, voters};
use crate::{DosageCounts, SampleGroup, Workers};

/// Takes this site's counts of each variant, and returns the variants that may be fitted. The others
/// get a withheld row.
pub(super) async fn pass(
    context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
    thresholds: &DisclosureThresholds,
    mut counted: Vec<(VariantIndex, DosageCounts)>,
    rows: &mut Vec<Row>,
) -> Result<Vec<GenotypeColumn>, BatchError> {
    let passes = voters::have_enough_sites(context, &counted).await?;
    withhold(&mut counted, |one| one.0, passes, FewCarriers, rows);
    let counts = Vec::from_iter(counted.iter().map(|one| one.1));
    let passes = calls::have_enough_carriers(context, thresholds, &counts).await?;
    withhold(&mut counted, |one| one.0, passes, FewCarriers, rows);
    let passes = has_each_sex_enough(context, thresholds, &counted).await?;
    withhold(&mut counted, |one| one.0, passes, FewCarriers, rows);

    let mut called = calls::pool_calls(context, counted).await?;
    let passes = dominance::are_calls_spread(context, &called).await?;
    withhold(&mut called, |one| one.variant, passes, OneSitesCalls, rows);

    let mut columns = calls::pool_dosages(context, thresholds, &called).await?;
    let passes = dominance::are_alleles_spread(context, &columns, &called).await?;
    withhold(&mut columns, |one| one.variant, passes, FounderVariant, rows);
    Ok(columns)
}

/// Replaces each variant that does not pass by a withheld row.
fn withhold<T>(
    variants: &mut Vec<T>,
    index: fn(&T) -> VariantIndex,
    passes: Vec<bool>,
    rule: WithholdingRule,
    rows: &mut Vec<Row>,
) {
    let mut passes = passes.into_iter();
    let failed = variants.extract_if(.., |_| passes.next() != Some(true));
    rows.extend(failed.map(|one| Row::withheld(index(&one), rule)));
}

/// Applies the minimum-carrier filter to males and to females separately, if males' dosages are
/// halved.
///
/// Scans with the two codings of X differ by the sums over the males, so a differencing attack
/// would give the sums of each sex.
async fn has_each_sex_enough(
    context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
    thresholds: &DisclosureThresholds,
    counted: &[(VariantIndex, DosageCounts)],
) -> Result<Vec<bool>, BatchError> {
    let applies = context.model.null.male_share.is_some_and(|share| 0.0 < share && share < 1.0);
    let variants = Vec::from_iter(counted.iter().filter(|_| applies).map(|one| one.0));
    let mut counts = calls::count(context, thresholds, &variants, SampleGroup::Males).await?;
    counts.extend(calls::count(context, thresholds, &variants, SampleGroup::Females).await?);
    let enough = calls::have_enough_carriers(context, thresholds, &counts).await?;
    let (males, females) = enough.split_at(variants.len());
    Ok((0..counted.len()).map(|at| !applies || males[at] && females[at]).collect())
}
