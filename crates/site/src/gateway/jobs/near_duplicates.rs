//! Refuses a conditioning variant that differs in only a few people from a combination of earlier ones.
//!
//! A conditional scan opens each variant's product with the conditioning one. A combination of such scans
//! is a sum over the people in whom the same combination of their conditioning variants is not zero. So the
//! [`unexplained_people`], whom the earlier variants nearby do not predict, must pass the carrier filter.
//! Each site fits that regression alone, since pooled coefficients would show what the rule protects.
//!
//! The variant is first compared with each earlier one. That finds a near copy, which the refusal offers
//! instead, and an exact copy, whose place in the order it takes.
//!
//! Halving the males' dosages lets the sums of each sex be told apart, so such a scan is also tested in each sex.
//!
//! A variant is tested only against those that entered the history before it, so it stays usable. One that fails
//! the filter itself was refused before any product was opened, so it stands in nobody's way.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::{Columns, NamedVariant, Policy, SecureSum, VariantIndex};
use cofit_disclosure::checks::{ColumnSource, History};
use cofit_protocol::history::Recipe;
use cofit_protocol::{ScanRequest, near_duplicate};
use cofit_regression::{DosageCounts, FilledDosages, unexplained_people};

use super::columns::SiteData;
use super::earlier_variants::{ConditionalScan, EarlierVariants, conditional_scans};
use super::history::HistoryRun;
use super::site_job::read_dosages;
use super::{DeclineReason, GatewayState, distant_copies};

/// The least difference between two dosages by which a person counts.
const MIN_DOSAGE_DIFFERENCE: f64 = 0.5;
/// Gateways know no positions, so variants are always compared if they are at most this many places apart in the
/// list. That is about 6 Mb in a genome-wide list of nine million.
const MIN_WINDOW_VARIANTS: u32 = 20_000;
/// A longer list is divided into this many windows, which keeps them as long.
const MAX_WINDOW_COUNT: u32 = 500;

/// A conditioning variant of the job's scan number `scan`, and an earlier one that may be linked to it.
struct VariantPair {
    scan: usize,
    variant: NamedVariant,
    earlier: NamedVariant,
    /// Whether the job names `variant` before `earlier`, which then comes first only if that scan is not admitted.
    is_reversed: bool,
    /// Whether the scan halves the males' dosages of `variant`.
    is_halved: bool,
}

impl VariantPair {
    /// Returns whether both pairs test the same variant of the same scan. Such pairs are neighbours.
    fn has_same_variant(&self, other: &Self) -> bool {
        (self.scan, &self.variant) == (other.scan, &other.variant)
    }
}

/// Returns whether the rule is in force. The strict policy has the distance check instead.
pub(super) fn applies(site: &GatewayState) -> bool {
    let rules = &site.charter().rules;
    rules.policy == Policy::Standard && rules.min_carriers > 0
}

/// Lists the pairs of these numbered `scans` that `may_be_linked`, given the `known` variants of the history.
/// The variants of dry runs count for later scans only if the job `keeps_dry_runs`.
fn pairs(
    mut known: Vec<NamedVariant>,
    scans: &[(usize, &ScanRequest)],
    keeps_dry_runs: bool,
    may_be_linked: impl Fn(VariantIndex, VariantIndex) -> bool,
) -> Vec<VariantPair> {
    let recorded = known.len();
    let mut pairs = Vec::new();
    for &(scan, request) in scans {
        let known_before = known.len();
        for named in &request.analysis.conditioning {
            let (own, is_halved) =
                (place_in(&known, named), request.analysis.is_hemizygous(named.variant));
            for (place, earlier) in known.iter().enumerate() {
                let may_be_earlier = place < own || place > own && own >= recorded;
                if may_be_earlier && may_be_linked(named.variant, earlier.variant) {
                    let (variant, earlier) = (named.clone(), earlier.clone());
                    pairs.push(VariantPair {
                        scan,
                        variant,
                        earlier,
                        is_reversed: place > own,
                        is_halved,
                    });
                }
            }
            known.extend((own == known.len()).then(|| named.clone()));
        }
        if request.dry_run && !keeps_dry_runs {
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
    Analysed(&'a History),
}

/// This site's counts for one pair, among one set of people.
#[derive(Clone, Copy, Default)]
struct PairCounts {
    /// The result of [`capped_counts`].
    differences: [i64; 5],
    /// The tested variant's carriers, up to the site's cap.
    carriers: u32,
    /// At most that many of the [`unexplained_people`], given the earlier variants up to this pair's.
    unexplained: u32,
}

/// This site's part in the comparison of some pairs, which no round has opened yet.
#[derive(Default)]
pub(super) struct Comparisons {
    /// The history's scans with which the job's were compared, once that has been done.
    pub recorded: Option<Vec<ConditionalScan>>,
    pub earlier: EarlierVariants,
    pairs: Vec<VariantPair>,
    /// The counts of each pair among everyone, the analysed people, and their females and males.
    counts: Vec<[PairCounts; 4]>,
}

impl Comparisons {
    /// Has the workers read the earlier variants, and ends with a round. `recipe` gives that of a numbered
    /// scan, if it would run at this site.
    pub(super) async fn count<'a>(
        run: &HistoryRun<'_>,
        data: &SiteData,
        recorded: Vec<ConditionalScan>,
        scans: &[(usize, &ScanRequest)],
        keeps_dry_runs: bool,
        recipe: impl Fn(usize) -> Option<&'a Recipe>,
        sum: &mut impl SecureSum,
    ) -> Result<Self, DeclineReason> {
        let earlier = EarlierVariants::agree(run.site, &data.manifest, &recorded, sum).await?;
        let known = earlier.of(&recorded);
        let new = BTreeSet::from_iter(
            scans.iter().flat_map(|it| &it.1.analysis.conditioning).map(|it| it.variant),
        );
        let all = BTreeSet::from_iter(known.iter().map(|it| it.variant).chain(new.clone()));
        let window = MIN_WINDOW_VARIANTS.max(data.manifest.variants / MAX_WINDOW_COUNT);
        let are_distant = |one: VariantIndex, other| one.abs_diff(other) > window;
        let copies = distant_copies::find(run.site, data, [&new, &all], are_distant, sum).await?;
        let pairs = pairs(known, scans, keeps_dry_runs, |one, other| {
            !are_distant(one, other) || copies.contains(&(one, other))
        });
        let recorded = Some(recorded);
        if pairs.is_empty() {
            return Ok(Self { recorded, earlier, ..Self::default() });
        }

        let everyone = Vec::from_iter(data.withdrawn().iter().map(|has_withdrawn| !has_withdrawn));
        // The steps of a search all analyse the same people, so each set is kept and summarised once.
        let (mut sets, mut analysed) = (vec![everyone], BTreeMap::new());
        for pair in &pairs {
            // The checks fail a scan whose columns cannot be computed, so its counts are never used.
            analysed.entry(pair.scan).or_insert_with(|| {
                let columns =
                    recipe(pair.scan).map(|it| data.columns_without(it, data.withdrawn()));
                let Some(Ok(Columns { analysed, male, .. })) = columns else { return Vec::new() };
                let sexes = male.map(|male| {
                    [0.0, 1.0].map(|sex| {
                        male.iter().zip(&analysed).map(|it| *it.0 == sex && *it.1).collect()
                    })
                });
                Vec::from_iter([analysed].into_iter().chain(sexes.into_iter().flatten()).map(
                    |people| {
                        let set = sets.iter().take_while(|known| **known != people).count();
                        sets.extend((set == sets.len()).then_some(people));
                        set
                    },
                ))
            });
        }
        let (summaries, rare) = Default::default();
        let mut counter = PairCounter { run, data, sets, analysed, summaries, rare };
        let mut counts = counter.count_all(&pairs).await?;

        // An earlier variant is seldom too rare, so it is cheapest to count again when one is.
        let carriers = pairs.iter().zip(&counts);
        let carriers = carriers.map(|(pair, it)| (pair.earlier.variant, it[0].differences[0]));
        let (variants, mine): (Vec<_>, _) = BTreeMap::from_iter(carriers).into_iter().unzip();
        let enough = i64::from(run.site.charter().rules.min_carriers);
        let totals = variants.into_iter().zip(sum.sum_i64(mine).await);
        counter.rare.extend(totals.filter(|it| it.1 < enough).map(|it| it.0));
        if !counter.rare.is_empty() {
            counts = counter.count_all(&pairs).await?;
            sum.sum_i64(vec![0]).await;
        }
        Ok(Self { recorded, earlier, pairs, counts })
    }

    /// Returns the refusal of each scan that `is_tested`, and has a variant that is too close to the earlier
    /// ones. It takes up to two rounds for each set of people in which a pair is tested.
    pub(super) async fn refusals(
        &self,
        site: &GatewayState,
        among: Among<'_>,
        is_tested: impl Fn(usize) -> bool,
        sum: &mut impl SecureSum,
    ) -> BTreeMap<usize, String> {
        let (sets, order) = match among {
            _ if self.pairs.is_empty() => return BTreeMap::new(),
            Among::Everyone => (0..1, Vec::new()),
            Among::Analysed(history) => (1..4, self.earlier.of(&conditional_scans(history))),
        };
        let mut refusals = BTreeMap::new();
        for set in sets {
            let tested = self.pairs.iter().zip(&self.counts).filter(|(pair, _)| {
                let came_first =
                    || place_in(&order, &pair.earlier) < place_in(&order, &pair.variant);
                is_tested(pair.scan)
                    && !refusals.contains_key(&pair.scan)
                    && (set < 2 || pair.is_halved)
                    && (!pair.is_reversed || came_first())
            });
            let tested = Vec::from_iter(tested.map(|it| (it.0, it.1[set])));
            refusals.extend(Self::refusals_in_set(site, tested, sum).await);
        }
        refusals
    }

    /// Does the same for one set of people, given this site's counts of the `tested` pairs.
    async fn refusals_in_set(
        site: &GatewayState,
        tested: Vec<(&VariantPair, PairCounts)>,
        sum: &mut impl SecureSum,
    ) -> BTreeMap<usize, String> {
        let (rules, mut refusals) = (&site.charter().rules, BTreeMap::new());
        if tested.is_empty() {
            return refusals;
        }
        let totals = sum.sum_i64(tested.iter().flat_map(|it| it.1.differences).collect()).await;
        let enough = i64::from(rules.min_carriers);
        let usable = tested.iter().zip(totals.as_chunks::<5>().0).filter(|it| it.1[0] >= enough);
        let usable = Vec::from_iter(usable.map(|(&(pair, own), totals)| (pair, own, &totals[1..])));
        for (pair, _, orders) in &usable {
            if orders.chunks(2).any(|it| it[0] > 0 && it[1] < enough) {
                let refusal = || near_duplicate::refusal(&pair.variant, &pair.earlier);
                refusals.entry(pair.scan).or_insert_with(refusal);
            }
        }

        let (mut pairs, mut mine) = (Vec::new(), Vec::new());
        for of_variant in usable.chunk_by(|a, b| a.0.has_same_variant(b.0)) {
            let before_copy = of_variant.iter().take_while(|it| it.2[0] > 0 && it.2[2] > 0).last();
            if let Some(&(pair, own, _)) = before_copy
                && !refusals.contains_key(&pair.scan)
            {
                pairs.push(pair);
                mine.extend([own.carriers, own.unexplained].map(i64::from));
            }
        }
        let totals = if mine.is_empty() { mine } else { sum.sum_i64(mine).await };
        for (pair, &[carriers, unexplained]) in pairs.iter().zip(totals.as_chunks().0) {
            // The plan refuses a variant that has too few carriers, and says so.
            if carriers >= enough && unexplained < enough {
                let refusal = || near_duplicate::refusal_of_combination(&pair.variant);
                refusals.entry(pair.scan).or_insert_with(refusal);
            }
        }
        refusals
    }
}

/// Computes this site's [`PairCounts`].
struct PairCounter<'a> {
    run: &'a HistoryRun<'a>,
    data: &'a SiteData,
    /// The distinct sets of people, starting with everyone.
    sets: Vec<Vec<bool>>,
    /// The places among `sets` of the people whom each numbered scan analyses here, and then of each sex.
    analysed: BTreeMap<usize, Vec<usize>>,
    summaries: BTreeMap<(VariantIndex, usize), Summary>,
    /// The earlier variants that are known to fail the carrier filter among everyone.
    rare: BTreeSet<VariantIndex>,
}

impl PairCounter<'_> {
    /// Goes through the list in order, so that it holds the dosages of one window at a time.
    async fn count_all(
        &mut self,
        pairs: &[VariantPair],
    ) -> Result<Vec<[PairCounts; 4]>, DeclineReason> {
        let mut groups = Vec::from_iter(pairs.chunk_by(VariantPair::has_same_variant).enumerate());
        groups.sort_by_key(|(_, pairs)| pairs[0].variant.variant);
        let widest = groups.iter().map(|it| it.1.len()).max().unwrap_or(0);
        let _reservation = self.data.reserve_columns(&self.run.sender.link, widest)?;
        let (site, mut window, mut counts) = (self.run.site, BTreeMap::new(), BTreeMap::new());
        for (place, pairs) in groups {
            let needed = BTreeSet::from_iter(pairs.iter().map(|pair| pair.earlier.variant));
            for &earlier in &needed {
                if window.contains_key(&earlier) {
                    continue;
                } else if window.len() == widest {
                    window.extract_if(.., |held, _| !needed.contains(held)).next();
                }
                window.insert(earlier, read_dosages(site, &self.data.manifest, earlier).await?);
            }
            let dosages = self.data.dosages(&pairs[0].variant)?;
            let sets = [&[0], &self.analysed[&pairs[0].scan][..]].concat();
            let (mut all, mut by_set) =
                (vec![[PairCounts::default(); 4]; pairs.len()], BTreeMap::new());
            for (among, set) in
                sets.into_iter().enumerate().take(if pairs[0].is_halved { 4 } else { 2 })
            {
                let own = by_set
                    .entry(set)
                    .or_insert_with(|| self.count_one(dosages, pairs, &window, set));
                all.iter_mut().zip(own).for_each(|(all, own)| all[among] = *own);
            }
            counts.insert(place, all);
        }
        Ok(counts.into_values().flatten().collect())
    }

    /// Counts the `pairs` of the one variant that has these `dosages`, among a numbered `set`.
    fn count_one(
        &mut self,
        dosages: &[f64],
        pairs: &[VariantPair],
        window: &BTreeMap<VariantIndex, Vec<f64>>,
        set: usize,
    ) -> Vec<PairCounts> {
        let (people, cap) =
            (&self.sets[set], self.run.site.charter().rules.carriers_counted_per_site());
        let mut summary = |variant: VariantIndex, dosages: &[f64]| {
            *self.summaries.entry((variant, set)).or_insert_with(|| Summary::of(dosages, people))
        };
        let own = summary(pairs[0].variant.variant, dosages);
        let (carriers, mut counts) = (own.carriers.min(cap), Vec::<PairCounts>::new());
        // One fit serves many pairs, since fewer variants explain no more. From a copy on, nobody is left.
        let (mut others, mut before_copy) = (Vec::new(), 0);
        for part in pairs.chunk_by(|a, b| a.is_reversed == b.is_reversed) {
            let first = counts.len();
            for earlier in part.iter().map(|pair| pair.earlier.variant) {
                let (theirs, is_rare) = (&window[&earlier], self.rare.contains(&earlier));
                let other = summary(earlier, theirs);
                let differences = capped_counts([dosages, theirs], [own, other], people, cap);
                let differs = differences[1] > 0 && differences[3] > 0;
                if before_copy == counts.len() && (differs || is_rare) {
                    others.extend((!is_rare).then(|| other.filled(theirs)));
                    before_copy += 1;
                }
                counts.push(PairCounts { differences, carriers, unexplained: 0 });
            }
            if first < before_copy {
                let unexplained =
                    unexplained_people(own.filled(dosages), &others, people, carriers);
                counts[first..before_copy].iter_mut().for_each(|it| it.unexplained = unexplained);
            }
        }
        counts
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

    fn filled(self, dosages: &[f64]) -> FilledDosages<'_> {
        FilledDosages { dosages, fill: if self.mean.is_nan() { 0.0 } else { self.mean } }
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
