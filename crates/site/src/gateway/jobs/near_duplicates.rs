//! Refuses a conditioning variant that differs from an earlier one in only a few people.
//!
//! A conditional scan opens each variant's product with the conditioning one. The difference of two such
//! scans is a sum over the people in whom their conditioning variants differ, so those people must pass
//! the carrier filter. Of two variants, the one that entered the history first stays usable.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::format::Stored;
use cofit_core::{NamedVariant, Policy, SecureSum, VariantIndex};
use cofit_disclosure::checks::History;
use cofit_protocol::history::Recipe;
use cofit_protocol::{ScanRequest, near_duplicate};

use super::columns::SiteData;
use super::{DeclineReason, GatewayState};

/// The least difference between two dosages by which a person counts.
const MIN_DOSAGE_DIFFERENCE: f64 = 0.5;
/// Gateways know no positions, so variants are compared if they are at most this many places apart in the
/// list. That is about 6 Mb in a genome-wide list of nine million.
const MIN_WINDOW_VARIANTS: u32 = 20_000;
/// A longer list is divided into this many windows, which keeps them as long.
const MAX_WINDOW_COUNT: u32 = 500;

/// A conditioning variant of the job's scan number `scan`, and an earlier one nearby.
pub(super) struct VariantPair {
    pub scan: usize,
    variant: NamedVariant,
    earlier: NamedVariant,
}

/// Returns whether the rule is in force. The strict policy has the distance check instead.
pub(super) fn applies(site: &GatewayState) -> bool {
    let rules = &site.charter().rules;
    rules.policy == Policy::Standard && rules.min_carriers > 0
}

/// Lists the pairs to compare for these numbered `scans`. The sites must have agreed on the `history`.
pub(super) fn pairs<'a>(
    history: &History,
    data: &SiteData,
    scans: impl Iterator<Item = (usize, &'a ScanRequest)>,
) -> Vec<VariantPair> {
    let recipes = history.recipes().filter_map(|recipe| Recipe::from_stored(recipe).ok());
    let recipes = recipes.filter(|recipe| recipe.list == Some(data.manifest.list));
    let known = recipes.flat_map(|recipe| recipe.model.analysis().conditioning.clone());
    let mut seen = BTreeSet::new();
    let mut known = Vec::from_iter(known.filter(|named| seen.insert(named.variant)));
    let window = MIN_WINDOW_VARIANTS.max(data.manifest.variants / MAX_WINDOW_COUNT);
    let mut pairs = Vec::new();
    for (scan, request) in scans {
        let known_before = known.len();
        for named in &request.analysis.conditioning {
            let earlier = known.iter().take_while(|it| it.variant != named.variant);
            let near = earlier.filter(|it| it.variant.abs_diff(named.variant) <= window).cloned();
            pairs.extend(near.map(|earlier| VariantPair { scan, variant: named.clone(), earlier }));
            known.extend(known.iter().all(|it| it.variant != named.variant).then(|| named.clone()));
        }
        if request.dry_run {
            known.truncate(known_before);
        }
    }
    pairs
}

/// Returns the refusal of each scan with a pair that differs in some of the scan's `people`, but too few.
/// A scan without an entry in `people` is not tested. It takes one round, if any pair is tested.
pub(super) async fn refusals(
    site: &GatewayState,
    data: &SiteData,
    pairs: &[VariantPair],
    people: &BTreeMap<usize, Vec<bool>>,
    sum: &mut impl SecureSum,
) -> Result<BTreeMap<usize, String>, DeclineReason> {
    let pairs = Vec::from_iter(pairs.iter().filter(|pair| people.contains_key(&pair.scan)));
    let (rules, mut refusals) = (&site.charter().rules, BTreeMap::new());
    if pairs.is_empty() {
        return Ok(refusals);
    }
    let mut by_earlier = BTreeMap::<VariantIndex, Vec<usize>>::new();
    for (place, pair) in pairs.iter().enumerate() {
        by_earlier.entry(pair.earlier.variant).or_default().push(place);
    }
    let mut mine = vec![[[0; 2]; 2]; pairs.len()];
    for (earlier, places) in by_earlier {
        let earlier = site.pool.dosages(&data.manifest, earlier).await;
        let flipped = Vec::from_iter(earlier.iter().map(|dosage| 2.0 - dosage));
        for place in places {
            let VariantPair { scan, variant, .. } = pairs[place];
            let dosages = data.dosages(variant)?;
            mine[place] = [&earlier, &flipped].map(|other| {
                let count = count_differing(dosages, other, &people[scan]);
                let capped = count.unwrap_or(0).min(rules.carriers_counted_per_site());
                [i64::from(count.is_some()), i64::from(capped)]
            });
        }
    }
    let totals = sum.sum_i64(mine.concat().concat()).await;
    for (pair, totals) in pairs.iter().zip(totals.chunks(4)) {
        if totals.chunks(2).any(|order| order[0] > 0 && order[1] < rules.min_carriers.into()) {
            let refusal = || near_duplicate::refusal(&pair.variant, &pair.earlier);
            refusals.entry(pair.scan).or_insert_with(refusal);
        }
    }
    Ok(refusals)
}

/// Counts the `people` whose two dosages are far apart, or returns `None` if all are the same.
///
/// A missing dosage is taken as the other variant's mean at this site. If the two are nearly identical,
/// that is close to the pooled mean that will replace it, which is not known yet.
fn count_differing(one: &[f64], other: &[f64], people: &[bool]) -> Option<u32> {
    let pairs = || one.iter().zip(other).zip(people).filter(|it| *it.1).map(|((&a, &b), _)| [a, b]);
    if pairs().all(|[a, b]| a == b || a.is_nan() && b.is_nan()) {
        return None;
    }
    let means = [0, 1].map(|side| {
        let called = pairs().map(|pair| pair[side]).filter(|dosage| !dosage.is_nan());
        let (total, count) =
            called.fold((0.0, 0.0), |(total, count), it| (total + it, count + 1.0));
        total / count
    });
    let differences = pairs().map(|[a, b]| match (a.is_nan(), b.is_nan()) {
        (true, _) => b - means[1],
        (_, true) => a - means[0],
        _ => a - b,
    });
    Some(differences.filter(|it| it.abs() >= MIN_DOSAGE_DIFFERENCE).count() as u32)
}
