//! Refuses a conditioning variant that differs from an earlier one in only a few people.
//!
//! A conditional scan opens each variant's product with the conditioning one. The difference of two such
//! scans is a sum over the people in whom their conditioning variants differ, so those people must pass
//! the carrier filter. Of two variants, the one that entered the history first stays usable. One that fails the
//! filter itself was refused before any product was opened, so it stands in nobody's way.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::format::Stored;
use cofit_core::{CHUNK_VARIANTS, NamedVariant, Policy, SecureSum, VariantIndex};
use cofit_disclosure::checks::{ColumnSource, History};
use cofit_protocol::history::Recipe;
use cofit_protocol::{ScanRequest, near_duplicate};
use cofit_regression::DosageCounts;

use super::columns::SiteData;
use super::site_job::unreadable;
use super::{DeclineReason, GatewayState};

/// The least difference between two dosages by which a person counts.
const MIN_DOSAGE_DIFFERENCE: f64 = 0.5;
/// Gateways know no positions, so variants are compared if they are at most this many places apart in the
/// list. That is about 6 Mb in a genome-wide list of nine million.
const MIN_WINDOW_VARIANTS: u32 = 20_000;
/// A longer list is divided into this many windows, which keeps them as long.
const MAX_WINDOW_COUNT: u32 = 500;

/// A conditioning variant of the job's scan number `scan`, and an earlier one nearby.
#[derive(PartialEq)]
pub(super) struct VariantPair {
    scan: usize,
    variant: NamedVariant,
    earlier: NamedVariant,
    /// Whether the job names `variant` before `earlier`, which then comes first only if that scan is not admitted.
    is_reversed: bool,
}

/// Returns whether the rule is in force. The strict policy has the distance check instead.
pub(super) fn applies(site: &GatewayState) -> bool {
    let rules = &site.charter().rules;
    rules.policy == Policy::Standard && rules.min_carriers > 0
}

/// Lists the conditioning variants of the `history`, in the order in which they entered it.
fn conditioning_variants(history: &History, data: &SiteData) -> Vec<NamedVariant> {
    let recipes = history.recipes().filter_map(|recipe| Recipe::from_stored(recipe).ok());
    let recipes = recipes.filter(|recipe| recipe.list == Some(data.manifest.list));
    let known = recipes.flat_map(|recipe| recipe.model.analysis().conditioning.clone());
    let mut seen = BTreeSet::new();
    Vec::from_iter(known.filter(|named| seen.insert(named.variant)))
}

/// Lists the pairs to compare for these numbered `scans`. The sites must have agreed on the `history`.
pub(super) fn pairs<'a>(
    history: &History,
    data: &SiteData,
    scans: impl Iterator<Item = (usize, &'a ScanRequest)>,
) -> Vec<VariantPair> {
    let mut known = conditioning_variants(history, data);
    let recorded = known.len();
    let window = MIN_WINDOW_VARIANTS.max(data.manifest.variants / MAX_WINDOW_COUNT);
    let mut pairs = Vec::new();
    for (scan, request) in scans {
        let known_before = known.len();
        for named in &request.analysis.conditioning {
            let own = place_in(&known, named);
            for (place, earlier) in known.iter().enumerate() {
                let may_be_earlier = place < own || place > own && own >= recorded;
                if may_be_earlier && earlier.variant.abs_diff(named.variant) <= window {
                    let (variant, earlier) = (named.clone(), earlier.clone());
                    pairs.push(VariantPair { scan, variant, earlier, is_reversed: place > own });
                }
            }
            known.extend((own == known.len()).then(|| named.clone()));
        }
        if request.dry_run {
            known.truncate(known_before);
        }
    }
    pairs
}

/// Returns the place of `named` among `variants`, or their number if it is not one of them.
fn place_in(variants: &[NamedVariant], named: &NamedVariant) -> usize {
    variants.iter().take_while(|it| it.variant != named.variant).count()
}

/// The people among whom two variants are compared.
pub(super) enum Among<'a> {
    Everyone,
    /// Those whom a scan analyses. The history must have the job's admitted scans by now.
    Analysed(&'a History, &'a SiteData),
}

/// This site's part in the comparison of some pairs, which no round has opened yet.
#[derive(Default)]
pub(super) struct Comparisons {
    pub pairs: Vec<VariantPair>,
    /// The [`capped_counts`] of each pair, for each [`Among`].
    counts: Vec<[[i64; 5]; 2]>,
}

impl Comparisons {
    /// Has the workers read the earlier variants, one at a time. `recipe` gives that of a numbered scan,
    /// if it would run at this site.
    pub(super) async fn count<'a>(
        site: &GatewayState,
        data: &SiteData,
        pairs: Vec<VariantPair>,
        recipe: impl Fn(usize) -> Option<&'a Recipe>,
    ) -> Result<Self, DeclineReason> {
        let everyone = Vec::from_iter(data.withdrawn().iter().map(|has_withdrawn| !has_withdrawn));
        let mut by_earlier = BTreeMap::<VariantIndex, Vec<usize>>::new();
        // The steps of a search all analyse the same people, so each set is kept and summarised once.
        let (mut sets, mut analysed) = (vec![everyone], BTreeMap::new());
        for (place, pair) in pairs.iter().enumerate() {
            by_earlier.entry(pair.earlier.variant).or_default().push(place);
            // The checks fail a scan whose columns cannot be computed, so its counts are never used.
            analysed.entry(pair.scan).or_insert_with(|| {
                let people =
                    data.columns_without(recipe(pair.scan)?, data.withdrawn()).ok()?.analysed;
                let set = sets.iter().take_while(|known| **known != people).count();
                sets.extend((set == sets.len()).then_some(people));
                Some(set)
            });
        }
        let cap = site.charter().rules.carriers_counted_per_site();
        let mut counts = vec![Default::default(); pairs.len()];
        let mut summaries = BTreeMap::new();
        let mut summary = |variant: VariantIndex, dosages: &[f64], set: usize| {
            *summaries.entry((variant, set)).or_insert_with(|| Summary::of(dosages, &sets[set]))
        };
        for (earlier, places) in by_earlier {
            let theirs = tokio::select! {
                biased;
                dosages = site.pool.dosages(&data.manifest, earlier) => dosages,
                chunk = site.pool.unreadable_chunk(|chunk| chunk == earlier / CHUNK_VARIANTS) => {
                    return Err(unreadable(chunk));
                }
            };
            for place in places {
                let VariantPair { scan, variant, .. } = &pairs[place];
                let dosages = data.dosages(variant)?;
                counts[place] = [Some(0), analysed[scan]].map(|set| {
                    let Some(set) = set else { return [0; 5] };
                    let both =
                        [summary(variant.variant, dosages, set), summary(earlier, &theirs, set)];
                    capped_counts([dosages, &theirs], both, &sets[set], cap)
                });
            }
        }
        Ok(Self { pairs, counts })
    }

    /// Returns the refusal of each scan that `is_tested`, and has a pair that differs in some people but
    /// too few. It takes one round, if any pair is tested.
    pub(super) async fn refusals(
        &self,
        site: &GatewayState,
        among: Among<'_>,
        is_tested: impl Fn(usize) -> bool,
        sum: &mut impl SecureSum,
    ) -> BTreeMap<usize, String> {
        let (among, order) = match among {
            Among::Everyone => (0, Vec::new()),
            Among::Analysed(..) if self.pairs.is_empty() => return BTreeMap::new(),
            Among::Analysed(history, data) => (1, conditioning_variants(history, data)),
        };
        let tested = self.pairs.iter().zip(&self.counts).filter(|(pair, _)| {
            let came_first = || place_in(&order, &pair.earlier) < place_in(&order, &pair.variant);
            is_tested(pair.scan) && (!pair.is_reversed || came_first())
        });
        let (pairs, mine): (Vec<_>, Vec<_>) = tested.map(|it| (it.0, it.1[among])).unzip();
        let (rules, mut refusals) = (&site.charter().rules, BTreeMap::new());
        if pairs.is_empty() {
            return refusals;
        }
        let totals = sum.sum_i64(mine.concat()).await;
        let enough = i64::from(rules.min_carriers);
        for (pair, [carriers, orders @ ..]) in pairs.iter().zip(totals.as_chunks::<5>().0) {
            if *carriers >= enough && orders.chunks(2).any(|it| it[0] > 0 && it[1] < enough) {
                let refusal = || near_duplicate::refusal(&pair.variant, &pair.earlier);
                refusals.entry(pair.scan).or_insert_with(refusal);
            }
        }
        refusals
    }
}

/// A variant's mean dosage and number of carriers, among some of this site's people.
#[derive(Clone, Copy)]
struct Summary {
    mean: f64,
    carriers: u32,
}

impl Summary {
    fn of(dosages: &[f64], people: &[bool]) -> Self {
        let mut theirs =
            Vec::from_iter(dosages.iter().zip(people).filter(|it| *it.1).map(|it| *it.0));
        let counts = DosageCounts::of(&mut theirs);
        Self { mean: counts.dosage / f64::from(counts.called), carriers: counts.carriers() }
    }
}

/// Counts the second variant's carriers among these `people`, up to `cap`. Then it says for each order
/// of its alleles whether anybody differs, and in how many the two dosages are far apart, also up to `cap`.
///
/// A missing dosage is taken as the other variant's mean at this site. If the two are nearly identical,
/// that is close to the pooled mean that will replace it, which is not known yet.
fn capped_counts(
    dosages: [&[f64]; 2],
    [one, other]: [Summary; 2],
    people: &[bool],
    cap: u32,
) -> [i64; 5] {
    let [same, reversed] = [false, true].map(|is_reversed| {
        let orient = |dosage: f64| if is_reversed { 2.0 - dosage } else { dosage };
        let pairs = dosages[0].iter().zip(dosages[1]).zip(people).filter(|it| *it.1);
        let pairs = pairs.map(|((&a, &b), _)| (a, orient(b)));
        let are_equal = pairs.clone().all(|(a, b)| a == b || a.is_nan() && b.is_nan());
        let differences = pairs.map(|(a, b)| match (a.is_nan(), b.is_nan()) {
            (true, _) => b - orient(other.mean),
            (_, true) => a - one.mean,
            _ => a - b,
        });
        let far_apart = differences.filter(|it| it.abs() >= MIN_DOSAGE_DIFFERENCE);
        [i64::from(!are_equal), far_apart.take(cap as usize).count() as i64]
    });
    [other.carriers.min(cap).into(), same[0], same[1], reversed[0], reversed[1]]
}
