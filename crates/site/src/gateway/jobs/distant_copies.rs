//! Finds the pairs of conditioning variants that may be near copies, although they are far apart.
//!
//! Reading every earlier variant for every new one would be slow. So a gateway remembers the first carriers
//! of each variant. Two variants differ in at least the people in whom those lists differ.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cofit_core::{Digest, SecureSum, VariantIndex};
use cofit_disclosure::checks::ColumnSource;
use futures::future::try_join_all;

use super::columns::SiteData;
use super::site_job::read_dosages;
use super::{DeclineReason, GatewayState};

/// The most carriers that are remembered of each allele. It was not tuned.
const MAX_CARRIERS: usize = 64;
/// The most variants whose dosages are in memory at once.
const MAX_VARIANTS_AT_ONCE: usize = 16;

/// The first carriers of the ALT and of the REF allele, by their places in the store.
type FirstCarriers = Arc<[Vec<u32>; 2]>;

/// The [`FirstCarriers`] of some variants, with a digest of the genotypes and withdrawals that gave them.
#[derive(Default)]
pub(in crate::gateway) struct CarrierCache(
    parking_lot::Mutex<BTreeMap<VariantIndex, (Digest, FirstCarriers)>>,
);

/// Returns the pairs of one of the `new` and one of `all` variants that `are_distant`, and may differ in too
/// few people. It takes up to two rounds, and none if no pair is distant.
pub(super) async fn find(
    site: &GatewayState,
    data: &SiteData,
    [new, all]: [&BTreeSet<VariantIndex>; 2],
    are_distant: impl Fn(VariantIndex, VariantIndex) -> bool + Copy,
    sum: &mut impl SecureSum,
) -> Result<BTreeSet<(VariantIndex, VariantIndex)>, DeclineReason> {
    let pairs_of =
        |one| Vec::from_iter(all.iter().map(|&it| (one, it)).filter(|it| are_distant(it.0, it.1)));
    if new.iter().all(|&variant| pairs_of(variant).is_empty()) {
        return Ok(BTreeSet::new());
    }
    let (carriers, rules) = (first_carriers(site, data, all).await?, &site.charter().rules);
    let (enough, cap) =
        (i64::from(rules.min_carriers), i64::from(rules.carriers_counted_per_site()));
    let count = |(one, other): &(VariantIndex, VariantIndex)| {
        let ([alt, reference], [other_alt, other_reference]) = (&*carriers[one], &*carriers[other]);
        let same = differing(alt, other_alt).max(differing(reference, other_reference));
        let reversed = differing(alt, other_reference).max(differing(reference, other_alt));
        // Lists that differ in a quarter of their length are not those of a copy, whatever the cap.
        let people = same.min(reversed);
        if people >= MAX_CARRIERS / 4 { cap } else { cap.min(people as i64) }
    };
    let least = |&variant: &_| pairs_of(variant).iter().map(count).min().unwrap_or(cap);
    let totals = new.iter().zip(sum.sum_i64(new.iter().map(least).collect()).await);
    let pairs = Vec::from_iter(totals.filter(|it| it.1 < enough).flat_map(|it| pairs_of(*it.0)));
    let mine = Vec::from_iter(pairs.iter().map(count));
    let totals = if mine.is_empty() { mine } else { sum.sum_i64(mine).await };
    Ok(pairs.into_iter().zip(totals).filter(|it| it.1 < enough).map(|it| it.0).collect())
}

/// Returns the first carriers of these `variants`, and has the workers read those that are not remembered.
async fn first_carriers(
    site: &GatewayState,
    data: &SiteData,
    variants: &BTreeSet<VariantIndex>,
) -> Result<BTreeMap<VariantIndex, FirstCarriers>, DeclineReason> {
    let (cache, withdrawn) = (&site.first_carriers.0, data.withdrawn());
    let source = Digest::of("cofit first carriers", &(data.manifest.dosage_digest(), withdrawn));
    let get = |variant: VariantIndex| async move {
        if let Some((_, known)) = cache.lock().get(&variant).filter(|it| it.0 == source) {
            return Ok((variant, known.clone()));
        }
        let dosages = read_dosages(site, &data.manifest, variant).await?;
        let carriers = Arc::new([0.0, 2.0].map(|without: f64| {
            let carries = |&at: &usize| !withdrawn[at] && (dosages[at] - without).abs() >= 0.5;
            Vec::from_iter(
                (0..dosages.len()).filter(carries).take(MAX_CARRIERS).map(|at| at as u32),
            )
        }));
        cache.lock().insert(variant, (source, carriers.clone()));
        Ok::<_, DeclineReason>((variant, carriers))
    };
    let (mut found, variants) = (BTreeMap::new(), Vec::from_iter(variants.iter().copied()));
    for part in variants.chunks(MAX_VARIANTS_AT_ONCE) {
        found.extend(try_join_all(Vec::from_iter(part.iter().copied().map(get))).await?);
    }
    Ok(found)
}

/// Counts the people who are in just one of two lists of first carriers, as far as both are complete.
fn differing(one: &[u32], other: &[u32]) -> usize {
    let end = |list: &[u32]| list.get(MAX_CARRIERS - 1).copied().unwrap_or(u32::MAX);
    let only_in = |own: &[u32], theirs: &[u32]| {
        own.iter().filter(|&it| *it <= end(theirs) && theirs.binary_search(it).is_err()).count()
    };
    only_in(one, other) + only_in(other, one)
}
