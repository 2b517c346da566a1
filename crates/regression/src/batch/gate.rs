//! Decides which variants may be fitted, in rounds that each open only what the one before has allowed.
//!
//! Every scan takes each of these steps, even with nothing to send. So the scans of a group stay in
//! step, and reach their first read of the genotypes together.

use cofit_core::WithholdingRule::{FewPeople, FounderVariant, PrivacyGroup, RareSexOrGenotype};
use cofit_core::sum::side_by_side;
use cofit_core::{
    Coding, DisclosureThresholds, Outcome, Row, SecureSum, VariantIndex, WithholdingRule,
};

use super::calls::{self, GenotypeColumn, Passed};
use super::context::{BatchContext, BatchError, count_sites};
use super::fills::{self, Fills};
use super::{parts, voters, weightless};
use crate::shares::ShareTest;
use crate::{DosageCounts, SampleGroup, SiteModel, Variation, Workers};

/// Takes this site's counts of each variant, and returns the variants that may be fitted. The others
/// get a row without an estimate. It also returns the test of shares, if the policy has one.
///
/// A usual variant takes four rounds: its carriers, a coarse total of its information, a vote on that, and its
/// dosages.
pub(super) async fn pass<'a>(
    context: &mut BatchContext<'a, impl SecureSum, impl Workers>,
    thresholds: &DisclosureThresholds,
    mut counted: Vec<(VariantIndex, DosageCounts)>,
    rows: &mut Vec<Row>,
) -> Result<(Vec<GenotypeColumn>, Option<ShareTest<'a>>), BatchError> {
    let (model, all) = (context.model, &counted[..]);
    let (failed, shares) = side_by_side(
        context.sum,
        async |mut sum| voters::failed_rules(model, thresholds, all, &mut sum).await,
        async |mut sum| Some(model.share_rule.as_ref()?.pool(&mut sum).await),
    )
    .await;
    let shares = shares.transpose()?;
    withhold_by_rules(&mut counted, failed?, rows);
    let passes = has_each_sex_enough(context, thresholds, &mut counted).await?;
    withhold(&mut counted, passes, RareSexOrGenotype, rows);

    let variants = Vec::from_iter(counted.iter().map(|it| it.0));
    let mut weightless = weightless::sums(context, &variants).await?;
    let passes = weightless::expose_no_group(context, &counted, &weightless).await?;
    let mut kept = passes.iter();
    weightless.retain(|_| kept.next() == Some(&true));
    withhold(&mut counted, passes, PrivacyGroup, rows);
    let variants = Vec::from_iter(counted.iter().map(|it| it.0));
    let own_people = model.sample_count() as u32 + model.weightless_people()[1].people;
    let calls =
        counted.iter().zip(&weightless).map(|(it, others)| it.1.called + others.all_called());
    // The last flag spares most batches the rounds of `called_people`.
    let may_fail = model.called_people.as_ref().is_some_and(|people| {
        people.may_fail(counted.iter().map(|(variant, own)| (*variant, own.called)))
    });
    let mut lacks = Vec::from_iter(calls.map(|calls| calls != own_people));
    lacks.extend(model.called_people.as_ref().filter(|_| !lacks.is_empty()).map(|_| may_fail));
    let (test, kept) = (shares.as_ref(), &mut counted);
    let (proxies, lacking_sites) = side_by_side(
        context.sum,
        async |mut sum| match test {
            Some(test) => keep_shared(model, test, kept, rows, &mut sum).await,
            None => Ok(Vec::new()),
        },
        async |mut sum| count_sites(lacks, &mut sum).await,
    )
    .await;
    let (proxies, lacking_sites) = (proxies?, lacking_sites?);
    let may_fail = lacking_sites.get(variants.len()) > Some(&0);
    let mut asked = variants.into_iter().zip(weightless).zip(lacking_sites);
    let mut passed = Vec::with_capacity(counted.len());
    passed.extend(counted.into_iter().filter_map(|(variant, own)| {
        let ((_, weightless), lacking_sites) = asked.find(|it| it.0.0 == variant)?;
        let calls = (lacking_sites == 0).then(|| model.counted_people());
        Some(Passed { variant, own, weightless, calls })
    }));
    let lacking =
        passed.iter().filter(|it| it.calls.is_none()).map(|it| (it.variant, it.own.called));
    let lacking = Vec::from_iter(lacking);
    let mut passes = rest_on_enough_people(context, test, &lacking, may_fail).await?.into_iter();
    let failed = passed.extract_if(.., |it| it.calls.is_none() && passes.next() != Some(true));
    rows.extend(failed.map(|it| Row::withheld(it.variant, FewPeople)));
    let mut columns = calls::pool_dosages(context, thresholds, &passed).await?;
    let proxies = columns.extract_if(.., |column| proxies.binary_search(&column.variant).is_ok());
    rows.extend(proxies.map(|it| {
        let calls = cofit_core::CallStats { samples: it.counted_calls, ..it.calls };
        Row { variant: it.variant, outcome: Outcome::Collinear(calls) }
    }));
    Ok((columns, shares))
}

/// Withholds the variants whose rows would be nearly one or two sites' own.
///
/// A close proxy of the conditioning variants often differs from them at only one or two sites. Such variants
/// stay in `counted`, and are returned to be reported as collinear. A search for further signals can then
/// tell that it has missed none in them.
async fn keep_shared(
    model: &SiteModel,
    shares: &ShareTest<'_>,
    counted: &mut Vec<(VariantIndex, DosageCounts)>,
    rows: &mut Vec<Row>,
    sum: &mut impl SecureSum,
) -> Result<Vec<VariantIndex>, BatchError> {
    let passes = shares.are_shared(counted, sum).await?;
    withhold(counted, passes, FounderVariant, rows);

    let is_conditioned = !model.design().conditioning.is_empty();
    let all = Vec::from_iter(counted.iter().filter(|_| is_conditioned).copied());
    let passes = shares.are_shared_after_conditioning(&all, sum).await?;
    let places = Vec::from_iter((0..all.len()).filter(|&place| !passes[place]));
    // Another coding of a proxy is not collinear, but the two codings add up to its dosages.
    let is_additive = model.design().options.coding == Coding::Additive;
    let failed = Vec::from_iter(places.iter().filter(|_| is_additive).map(|&place| all[place]));
    let (mut stays, mut proxies) = (vec![true; counted.len()], Vec::new());
    places.iter().for_each(|&place| stays[place] = false);
    for (is_proxy, place) in shares.are_proxies(&failed, sum).await?.into_iter().zip(places) {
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
    withhold_by_rules(variants, passes.into_iter().map(|it| (!it).then_some(rule)), rows);
}

/// Replaces each variant that has `failed` some rule by a withheld row.
fn withhold_by_rules(
    variants: &mut Vec<(VariantIndex, DosageCounts)>,
    failed: impl IntoIterator<Item = Option<WithholdingRule>>,
    rows: &mut Vec<Row>,
) {
    let mut failed = failed.into_iter();
    variants.retain(|&(variant, _)| {
        let rule = failed.next().expect("each variant has a verdict");
        rows.extend(rule.map(|rule| Row::withheld(variant, rule)));
        rule.is_none()
    });
}

/// Returns whether the scan halves some people's dosages, but not everybody's.
fn halves_some(model: &SiteModel) -> bool {
    model.null.male_share.is_some_and(|share| 0.0 < share && share < 1.0)
}

/// Returns whether each variant's totals rest on enough people. Each comes with this site's number of calls, and
/// lacks some at some site. A site `may_fail` if it has not ruled that out by itself.
async fn rest_on_enough_people(
    context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
    shares: Option<&ShareTest<'_>>,
    variants: &[(VariantIndex, u32)],
    may_fail: bool,
) -> Result<Vec<bool>, BatchError> {
    let (model, mut passes) = (context.model, vec![true; variants.len()]);
    if let Some(people) = model.called_people.as_ref().filter(|_| may_fail) {
        let groups = model.groups.as_ref().map_or(&[][..], |it| &it.is_member);
        let is_reducible = |variant| model.site_sets(variant).count() > 1;
        let variants = Vec::from_iter(variants.iter().map(|it| (it.0, it.1, is_reducible(it.0))));
        passes = people.are_enough(&variants, groups, context.sum).await?;
    }
    if let Some(shares) = shares.filter(|_| model.null.site_intercepts && halves_some(model)) {
        let own = variants.iter().map(|it| Fills::new(it.0, it.1, model.sample_count()));
        let may_be_halved = fills::may_be_halved(context, shares, &Vec::from_iter(own)).await?;
        passes.iter_mut().zip(may_be_halved).for_each(|(passes, may)| *passes &= may);
    }
    Ok(passes)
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
    let applies = halves_some(context.model);
    let variants = Vec::from_iter(counted.iter().filter(|_| applies).map(|one| one.0));
    let mut counts = calls::count(context, thresholds, &variants, SampleGroup::Males).await?;
    counts.extend(calls::count(context, thresholds, &variants, SampleGroup::Females).await?);
    let (males, females) = counts.split_at(variants.len());
    for ((_, all), (males, females)) in counted.iter_mut().zip(males.iter().zip(females)) {
        all.variation = Variation::of_sexes(males.variation, females.variation);
    }
    let sexes =
        Vec::from_iter((0..variants.len()).map(|it| (variants[it], [males[it], females[it]])));
    let enough = parts::are_widely_carried(context, thresholds, &sexes).await?;
    Ok(if applies { enough } else { vec![true; counted.len()] })
}
