//! The rules for sites that a scan leaves out, or that another scan could leave out.
//!
//! A site that analyses nobody is as absent from a sum as one that is not connected, so subtracting
//! the scan from one of everyone gives the absent sites' sum.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cofit_core::WithholdingRule::{self, EarlierScan, FewCarriers};
use cofit_core::defence::Defence;
use cofit_core::sum::Forecast;
use cofit_core::{
    CHUNK_VARIANTS, Coding, Columns, Genotype, Policy, SecureSum, SiteSet, VariantIndex,
};
use cofit_disclosure::MIN_SITES;
use cofit_protocol::PlanDetails;
use cofit_regression::{PrivacyGroups, ShareRule};

use super::row_rules::{DifferingSites, EarlierScans};
use super::{DeclineReason, GatewayState, VerifiedPlan, VerifiedScan, frozen_genotypes, gather};

/// Returns the groups whose carrying sites a scan must count, among its analysed people.
///
/// The freeze counted everybody's carriers, and a stratum may have fewer. A group that is absent cannot
/// be asked, so each scan that includes it withholds what its absence would expose. A group with fewer
/// than three analysing sites is left to the pair check.
pub(super) fn counted_groups(site: &GatewayState, plan: &VerifiedPlan) -> Option<PrivacyGroups> {
    let contributing = &plan.admitted.contributing;
    privacy_groups(site, &plan.scan, |group| group.intersection(contributing).count() >= MIN_SITES)
}

/// Returns the groups that are wanted, if there are several and the rules apply.
fn privacy_groups(
    site: &GatewayState,
    scan: &VerifiedScan,
    is_wanted: impl Fn(&&SiteSet) -> bool,
) -> Option<PrivacyGroups> {
    let (groups, census) = (&site.charter().groups, scan.freeze.record.eligibility.clone());
    (applies(site) && groups.len() > 1).then(|| PrivacyGroups {
        is_member: groups.iter().filter(is_wanted).map(|it| it.contains(&site.name)).collect(),
        is_reducible: Arc::new(move |variant| census.reducible(variant)),
    })
}

/// Returns this site's weight in each set of analysing sites that alone set the scan apart from an earlier one.
pub(super) fn differing_sets(site: &GatewayState, plan: &VerifiedPlan) -> Vec<u32> {
    let [analysing, _] = counted_sets(site, plan);
    analysing.iter().map(|set| set.own_weight).collect()
}

/// Returns the plan's [`EarlierScans::counted_sets`], if the rules apply.
fn counted_sets<'a>(site: &GatewayState, plan: &'a VerifiedPlan) -> [Vec<DifferingSites<'a>>; 2] {
    let sets = || {
        EarlierScans::of_plan(plan).counted_sets(
            &site.name,
            &plan.sites,
            &plan.admitted.contributing,
        )
    };
    applies(site).then(sets).unwrap_or_default()
}

/// Returns whether a scan analyses nobody of some privacy group.
pub(super) fn lacks_a_group(site: &GatewayState, plan: &VerifiedPlan) -> bool {
    let mut groups = site.charter().groups.iter();
    applies(site) && groups.any(|group| group.is_disjoint(&plan.admitted.contributing))
}

/// Returns those of `variants` that just one or two sites carry, among sites that set the scan apart from an
/// earlier one and of which some analyse nobody. It takes rounds only if there are such sites.
///
/// Each comes with the rule that its row names. For a rare variant the true one would show where its carriers are.
///
/// A dominant or recessive scan asks the same of each genotype.
pub(super) async fn rarely_carried(
    site: &GatewayState,
    plan: &VerifiedPlan,
    variants: &[VariantIndex],
    sum: &mut impl SecureSum,
) -> Result<BTreeMap<VariantIndex, WithholdingRule>, DeclineReason> {
    let mut rare = rare_at_absent_sites(site, plan, variants, None, sum).await?;
    if plan.scan.request.analysis.options.coding != Coding::Additive {
        for genotype in Genotype::ALL {
            rare.extend(rare_at_absent_sites(site, plan, variants, Some(genotype), sum).await?);
        }
    }
    if rare.is_empty() {
        return Ok(BTreeMap::new());
    }
    let (rare, cap) = (Vec::from_iter(rare), site.charter().rules.carriers_counted_per_site());
    let common = carried_here(site, plan, &rare, cap, None).await?;
    let sites = sum.sum_i64(rare.iter().map(|it| common.contains(it).into()).collect()).await;
    let rule = |sites: i64| if sites < MIN_SITES as i64 { FewCarriers } else { EarlierScan };
    Ok(rare.into_iter().zip(sites.into_iter().map(rule)).collect())
}

/// Returns at least those of `variants` that this site has `enough` carriers of, or people with one `genotype`,
/// whether or not the scan analyses them.
async fn carried_here(
    site: &GatewayState,
    plan: &VerifiedPlan,
    variants: &[VariantIndex],
    enough: u32,
    genotype: Option<Genotype>,
) -> Result<BTreeSet<VariantIndex>, DeclineReason> {
    let manifest = frozen_genotypes(site, &plan.scan.freeze).await?;
    let numbers = BTreeSet::from_iter(variants.iter().map(|variant| variant / CHUNK_VARIANTS));
    let chunks = numbers.iter().filter_map(|&number| manifest.chunks().get(number as usize));
    let described = site.pool.summaries(&Vec::from_iter(chunks.copied()), enough, genotype).await;
    let all = numbers.iter().flat_map(|n| n * CHUNK_VARIANTS..(n + 1) * CHUNK_VARIANTS);
    let all = all
        .zip(described.into_iter().map(|it| it.summary))
        .filter(|(_, summary)| summary.present && summary.carriers >= enough);
    Ok(all.map(|(variant, _)| variant).collect())
}

/// Applies the rule of [`rarely_carried`] to the carriers, or to the people with one `genotype`.
async fn rare_at_absent_sites(
    site: &GatewayState,
    plan: &VerifiedPlan,
    variants: &[VariantIndex],
    genotype: Option<Genotype>,
    sum: &mut impl SecureSum,
) -> Result<BTreeSet<VariantIndex>, DeclineReason> {
    let [_, sets] = counted_sets(site, plan);
    if sets.is_empty() || variants.is_empty() {
        return Ok(BTreeSet::new());
    }
    let carried = match sets.iter().any(|set| set.own_weight > 0) {
        true => carried_here(site, plan, variants, 1, genotype).await?,
        false => BTreeSet::new(),
    };
    let mine = variants.iter().flat_map(|variant| {
        sets.iter().map(|set| i64::from(set.own_weight * u32::from(carried.contains(variant))))
    });
    let totals = sum
        .sum_fields(
            mine.map(|flag| (flag, Forecast::AtMost((MIN_SITES * plan.sites.len()) as u64)))
                .collect(),
        )
        .await;
    let is_too_few = |&sites: &i64| 0 < sites && sites < MIN_SITES as i64;
    let counts = variants.iter().zip(totals.chunks(sets.len()));
    Ok(counts.filter(|(_, counts)| counts.iter().any(is_too_few)).map(|it| *it.0).collect())
}

/// Returns whether the rules above would withhold the row of each variant that a covariate is made of. Each comes with
/// whether this site has a carrier among the people of `columns`, and among all.
///
/// It takes up to two rounds, and none if the scan has no set of sites that could be told apart.
pub(super) async fn withheld_in_covariates(
    (site, scan): (&GatewayState, &VerifiedScan),
    variants: &[(VariantIndex, [bool; 2])],
    columns: &Columns,
    earlier: EarlierScans<'_>,
    sites: &SiteSet,
    sum: &mut impl SecureSum,
) -> Vec<bool> {
    let (groups, mut withheld) = (&site.charter().groups, vec![false; variants.len()]);
    let has_sets =
        groups.len() > 1 || !earlier.counted_sets(&site.name, sites, sites)[0].is_empty();
    if variants.is_empty() || !has_sets || !applies(site) {
        return withheld;
    }
    let analyses = gather(columns.analysed_count() > 0, sum).await;
    let contributing: SiteSet =
        sites.iter().zip(analyses).filter(|it| it.1).map(|it| it.0.clone()).collect();
    let [analysing, others] = earlier.counted_sets(&site.name, sites, &contributing);
    let lacks_a_group = groups.iter().any(|group| group.is_disjoint(&contributing));
    let is_counted = |group: &&SiteSet| {
        groups.len() > 1 && group.intersection(&contributing).count() >= MIN_SITES
    };
    let in_groups = Vec::from_iter(
        groups.iter().filter(is_counted).map(|it| u32::from(it.contains(&site.name))),
    );
    let (mut places, mut mine) = (Vec::new(), Vec::new());
    for (place, &(variant, [in_analysed, in_anyone])) in variants.iter().enumerate() {
        let is_reducible = scan.freeze.record.eligibility.reducible(variant);
        if !is_reducible && lacks_a_group {
            withheld[place] = true;
            continue;
        }
        let in_groups = in_groups.iter().copied().filter(|_| is_reducible);
        let of_analysed = in_groups.chain(analysing.iter().map(|set| set.own_weight));
        let of_analysed = of_analysed.map(|weight| weight * u32::from(in_analysed));
        for own in of_analysed.chain(others.iter().map(|set| set.own_weight * u32::from(in_anyone)))
        {
            places.push(place);
            mine.push(own.into());
        }
    }
    let totals = if mine.is_empty() { mine } else { sum.sum_i64(mine).await };
    for (place, sites) in places.into_iter().zip(totals) {
        withheld[place] |= (1..MIN_SITES as i64).contains(&sites);
    }
    withheld
}

/// Returns whether the rules for each variant's sites are in force.
pub(super) fn applies(site: &GatewayState) -> bool {
    let rules = &site.charter().rules;
    rules.policy.has_checks() && rules.min_carriers > 0 && Defence::VariantEligibility.is_enabled()
}

/// Returns how this site takes part in the test of each variant's shares, if the policy has it. The site
/// `consents` if it allows rows of this scan that are nearly its own.
pub(super) fn share_rule(
    site: &GatewayState,
    scan: &VerifiedScan,
    columns: &Columns,
    consents: bool,
) -> Option<ShareRule> {
    let secret = share_secret(site);
    let groups = privacy_groups(site, scan, |_| true);
    let analysis = &scan.request.analysis;
    let selects_people = analysis.stratum.is_some() || !analysis.filters.is_empty();
    let outside =
        if selects_people { columns.analysed.len() - columns.analysed_count() } else { 0 };
    let rule = applies(site).then(|| ShareRule::new(columns, consents, secret, groups))?;
    Some(if site.charter().rules.policy == Policy::Strict { rule.strict(outside) } else { rule })
}

/// Returns the secret that blurs this site's part of a variant in the test of its shares.
pub(super) fn share_secret(site: &GatewayState) -> cofit_core::Digest {
    site.identity().keyed_digest("cofit blur of a variant's shares", &[])
}

/// Returns whether this site allows results of a plan that are nearly its own. A standing consent counts only
/// if the plan records it, and only while the settings still give it.
pub(super) fn has_consented(site: &GatewayState, details: &PlanDetails) -> bool {
    details.dominant_sites.contains(&site.name)
        || details.founder_variants.contains(&site.name) && site.settings.allows_founder_variants
}
