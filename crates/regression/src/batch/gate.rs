//! Decides which variants may be fitted, in rounds that each open only what the one before has allowed.
//!
//! Every scan takes each of these steps, even with nothing to send. So the scans of a group stay in
//! step, and reach their first read of the genotypes together.

use cofit_core::WithholdingRule::{
    FewCarriers, FounderVariant, RareSexOrGenotype, SharedCovariate,
};
use cofit_core::{
    Coding, DisclosureThresholds, Outcome, Row, SecureSum, VariantIndex, WithholdingRule,
};

use super::calls::{self, GenotypeColumn};
use super::context::{BatchContext, BatchError};
use super::voters;
use crate::shares::ShareTest;
use crate::{DosageCounts, SampleGroup, Variation, Workers};

/// Takes this site's counts of each variant, and returns the variants that may be fitted. The others
/// get a row without an estimate.
pub(super) async fn pass(
    context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
    thresholds: &DisclosureThresholds,
    shares: Option<&ShareTest<'_>>,
    mut counted: Vec<(VariantIndex, DosageCounts)>,
    rows: &mut Vec<Row>,
) -> Result<Vec<GenotypeColumn>, BatchError> {
    let mut failed = voters::failed_rules(context, thresholds, &counted).await?.into_iter();
    let mut unshared = Vec::new();
    counted.retain(|&(variant, _)| {
        let rule = failed.next().flatten();
        unshared.extend((rule == Some(SharedCovariate)).then_some(variant));
        let rule = rule.filter(|&rule| rule != SharedCovariate);
        rows.extend(rule.map(|rule| Row::withheld(variant, rule)));
        rule.is_none()
    });
    let counts = Vec::from_iter(counted.iter().map(|one| one.1));
    let passes = calls::have_enough_carriers(context, thresholds, &counts).await?;
    withhold(&mut counted, passes, FewCarriers, rows);
    // A row names this rule only if it has enough carriers, as a scan without the covariate would show.
    let passes = counted.iter().map(|one| unshared.binary_search(&one.0).is_err()).collect();
    withhold(&mut counted, passes, SharedCovariate, rows);
    let passes = has_each_sex_enough(context, thresholds, &mut counted).await?;
    withhold(&mut counted, passes, RareSexOrGenotype, rows);

    let proxies = match shares {
        Some(shares) => keep_shared(context, shares, &mut counted, rows).await?,
        None => Vec::new(),
    };
    let called = calls::pool_calls(context, counted).await?;
    let mut columns = calls::pool_dosages(context, thresholds, &called).await?;
    let proxies = columns.extract_if(.., |column| proxies.binary_search(&column.variant).is_ok());
    rows.extend(proxies.map(|it| {
        let calls = cofit_core::CallStats { samples: it.counted_calls, ..it.calls };
        Row { variant: it.variant, outcome: Outcome::Collinear(calls) }
    }));
    Ok(columns)
}

/// Withholds the variants whose rows would be nearly one or two sites' own.
///
/// A close proxy of the conditioning variants often differs from them at only one or two sites. Such variants
/// stay in `counted`, and are returned to be reported as collinear. A search for further signals can then
/// tell that it has missed none in them.
async fn keep_shared(
    context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
    shares: &ShareTest<'_>,
    counted: &mut Vec<(VariantIndex, DosageCounts)>,
    rows: &mut Vec<Row>,
) -> Result<Vec<VariantIndex>, BatchError> {
    let passes = shares.are_shared(counted, context.sum).await?;
    withhold(counted, passes, FounderVariant, rows);

    let is_conditioned = !context.model.design().conditioning.is_empty();
    let all = Vec::from_iter(counted.iter().filter(|_| is_conditioned).copied());
    let passes = shares.are_shared_after_conditioning(&all, context.sum).await?;
    let places = Vec::from_iter((0..all.len()).filter(|&place| !passes[place]));
    // Another coding of a proxy is not collinear, but the two codings add up to its dosages.
    let is_additive = context.model.design().options.coding == Coding::Additive;
    let failed = Vec::from_iter(places.iter().filter(|_| is_additive).map(|&place| all[place]));
    let (mut stays, mut proxies) = (vec![true; counted.len()], Vec::new());
    places.iter().for_each(|&place| stays[place] = false);
    for (is_proxy, place) in shares.are_proxies(&failed, context.sum).await?.into_iter().zip(places)
    {
        stays[place] = is_proxy;
        proxies.extend(is_proxy.then_some(all[place].0));
    }
    withhold(counted, stays, FounderVariant, rows);
    Ok(proxies)
}

/// Replaces each variant that does not pass by a withheld row.
fn withhold(
    variants: &mut Vec<(VariantIndex, DosageCounts)>,
    passes: Vec<bool>,
    rule: WithholdingRule,
    rows: &mut Vec<Row>,
) {
    let mut passes = passes.into_iter();
    let failed = variants.extract_if(.., |_| passes.next() != Some(true));
    rows.extend(failed.map(|(variant, _)| Row::withheld(variant, rule)));
}

/// Applies the minimum-carrier filter to males and to females separately, if males' dosages are
/// halved. Each variant's variation then becomes that of the halved dosages.
///
/// Scans with the two codings of X differ by the sums over the males, so a differencing attack
/// would give the sums of each sex.
async fn has_each_sex_enough(
    context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
    thresholds: &DisclosureThresholds,
    counted: &mut [(VariantIndex, DosageCounts)],
) -> Result<Vec<bool>, BatchError> {
    let applies = context.model.null.male_share.is_some_and(|share| 0.0 < share && share < 1.0);
    let variants = Vec::from_iter(counted.iter().filter(|_| applies).map(|one| one.0));
    let mut counts = calls::count(context, thresholds, &variants, SampleGroup::Males).await?;
    counts.extend(calls::count(context, thresholds, &variants, SampleGroup::Females).await?);
    let (males, females) = counts.split_at(variants.len());
    for ((_, all), (males, females)) in counted.iter_mut().zip(males.iter().zip(females)) {
        all.variation = Variation::of_sexes(males.variation, females.variation);
    }
    let enough = calls::have_enough_carriers(context, thresholds, &counts).await?;
    let (males, females) = enough.split_at(variants.len());
    Ok((0..counted.len()).map(|at| !applies || males[at] && females[at]).collect())
}
