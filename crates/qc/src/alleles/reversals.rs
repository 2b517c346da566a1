//! Decides which single variants count the other allele at this site. Nothing here leaves the site but
//! the outcome.
//!
//! A reversed variant has the opposite correlation with each neighbour, and the mirrored frequency. The site
//! first looks for variants at which that is plain. A step that reverses one variant reverses others, so
//! if there are enough of those, it also takes the ones that are only likely. A sound site so loses next
//! to nothing. Linked variants that are reversed together vouch for each other, so [`chain`] finds those first.
//!
//! Evidence is weighed as log odds. The weights were tuned on real and simulated cohorts: see
//! `journal/reversed-alleles.md`.

use std::collections::BTreeSet;

use cofit_core::CHUNK_VARIANTS;

use super::ballot::SecretLimits;
use super::chain;
use super::frequency::FrequencyVotes;
use super::linkage::NEIGHBOURS;

/// The log odds for each squared correlation that has the opposite of the others' sign.
const CONTRADICTION_WEIGHT: f64 = 8.0;
/// One that has their sign counts this many times as much the other way. Ancestry reverses a few weak
/// correlations, but a reversal leaves none as it was.
const AGREEMENT_FACTOR: f64 = 3.0;
/// A weaker correlation at this site is no evidence.
const MIN_LINKAGE: f64 = 0.1;
/// A variant is plainly reversed above secret log odds in this range.
const PLAIN_THRESHOLDS: [f64; 2] = [4.8, 5.2];
/// It is likely reversed above this range.
const LIKELY_THRESHOLDS: [f64; 2] = [2.2, 2.6];
/// The likely ones are taken if there are at most this many for each plain one. More are put down to ancestry.
const MAX_LIKELY_PER_PLAIN: usize = 12;
/// The chain's variants are reversed above a secret chance in this range.
const CHAIN_THRESHOLDS: [f64; 2] = [0.88, 0.92];
/// Drift now and then gives one haplotype such a chance. So this range applies instead, unless the chain
/// finds reversals in as many chunks as follows.
const LONE_CHAIN_THRESHOLDS: [f64; 2] = [0.999_98, 0.999_99];
const MIN_CHUNKS_WITH_REVERSALS: usize = 3;
/// Towards being plain, a contradiction counts in full at these log odds, and a weaker one in proportion.
const STRONG_CONTRADICTION: f64 = 5.0;
/// A frequency counts at most this much, since ancestry can now and then give any.
const MAX_PLAIN_FREQUENCY_LOG_ODDS: f64 = 3.5;
/// Linkage shows a variant to be sound from these log odds.
const MIN_SUPPORT: f64 = 1.0;
/// The least log odds of an allele that is below 0.1 here, if the others call the opposite one rare.
const OPPOSITE_RARE_LOG_ODDS: f64 = 3.0;
/// That alone is plain, unless the site is this many times as often opposed at variants up to 0.3.
/// Ancestry mostly opposes it at commoner variants, whereas a reversal takes no notice of frequency.
const MAX_EXCESS_OF_OPPOSITION: f64 = 4.0;
/// Minor allele frequencies fall into this many bands of 0.1.
const BANDS: usize = 5;
/// A frequency moves by a secret amount in this range before it is given a band, so that no outcome turns
/// on one person at a known point.
const BAND_SHIFTS: [f64; 2] = [-0.025, 0.025];

/// What one site knows of the votes on a block's linkage.
pub(super) struct LinkageVotes {
    /// The places in the block of the variants that were asked about.
    pub places: Vec<usize>,
    /// Their pairs with those before them.
    pub pairs: Vec<[chain::Pair; NEIGHBOURS]>,
}

/// Each variant's neighbours, with the log odds that the pair's sign is that of the other sites.
type Neighbours = [Vec<(usize, f64)>];

impl LinkageVotes {
    fn neighbours(&self, variants: usize) -> Vec<Vec<(usize, f64)>> {
        let mut neighbours = vec![Vec::new(); variants];
        for (at, (pairs, &second)) in self.pairs.iter().zip(&self.places).enumerate() {
            for (pair, &first) in pairs.iter().zip(self.places[..at].iter().rev()) {
                if let Some(agrees) = pair.agrees.filter(|_| pair.strength > MIN_LINKAGE) {
                    let weight = CONTRADICTION_WEIGHT * pair.strength * pair.strength;
                    let weight = if agrees { weight } else { -weight };
                    neighbours[first].push((second, weight));
                    neighbours[second].push((first, weight));
                }
            }
        }
        neighbours
    }

    /// Returns the chance that each of the `block`'s variants is reversed, according to the chain.
    fn chances(&self, block: &[FrequencyVotes], classes: &[Option<FrequencyClass>]) -> Vec<f64> {
        let chunk = |at: &usize| block[*at].variant.index / CHUNK_VARIANTS;
        let stretches = self.places.chunk_by(|a, b| chunk(a) == chunk(b)).map(<[_]>::len);
        let stretches = Vec::from_iter(stretches);
        let is_inexplicable = inexplicable(classes);
        let asked = self.places.iter().map(|&at| (classes[at], is_inexplicable[at]));
        let (classes, is_inexplicable): (Vec<_>, Vec<_>) = asked.unzip();
        let of_frequency = |is_sound: &[bool]| frequency_log_odds(&classes, |at| is_sound[at]);
        let found = chain::chances(&self.pairs, &stretches, &is_inexplicable, of_frequency);
        let mut chances = vec![0.0; block.len()];
        self.places.iter().zip(found).for_each(|(&at, chance)| chances[at] = chance);
        chances
    }
}

/// How a variant's frequency at this site compares with the others' votes.
#[derive(Clone, Copy)]
struct FrequencyClass {
    /// The band of its minor allele here.
    band: usize,
    is_rare_elsewhere: bool,
    /// Whether the others have the opposite commoner allele.
    is_opposed: bool,
}

impl FrequencyClass {
    fn of(votes: &FrequencyVotes, limits: SecretLimits) -> Option<Self> {
        let (others, variant) = (votes.others()?, votes.variant);
        let minor = variant.frequency?.minor() + limits.draw(&("band", variant.index), BAND_SHIFTS);
        let band = ((10.0 * minor) as usize).min(BANDS - 1);
        Some(Self { band, is_rare_elsewhere: others.is_rare, is_opposed: !others.agree })
    }

    fn is_rare_everywhere(&self) -> bool {
        self.band == 0 && self.is_rare_elsewhere
    }
}

/// Returns the places of the reversed variants in a block, in ascending order.
pub(super) fn find(
    block: &[FrequencyVotes],
    linkage: &LinkageVotes,
    limits: SecretLimits,
) -> Vec<usize> {
    let neighbours = linkage.neighbours(block.len());
    let classes = Vec::from_iter(block.iter().map(|votes| FrequencyClass::of(votes, limits)));
    let is_sound = |at: usize| neighbours[at].iter().map(|it| it.1).sum::<f64>() > MIN_SUPPORT;
    let is_above = |thresholds| {
        move |at: usize, odds| {
            !limits.is_below(odds, &("reversed", block[at].variant.index), thresholds)
        }
    };
    let chances = linkage.chances(block, &classes);
    let found = (0..block.len()).filter(|&at| is_above(CHAIN_THRESHOLDS)(at, chances[at]));
    let chunks = BTreeSet::from_iter(found.map(|at| block[at].variant.index / CHUNK_VARIANTS));
    let is_lone = chunks.len() < MIN_CHUNKS_WITH_REVERSALS;
    let thresholds = if is_lone { LONE_CHAIN_THRESHOLDS } else { CHAIN_THRESHOLDS };
    let is_taken = (0..block.len()).map(|at| is_above(thresholds)(at, chances[at]));
    let mut is_taken = Vec::from_iter(is_taken);
    // The chain's runs are turned round first. Its finds do not count as plain, since at a site of
    // weak linkage they would let in likely variants that are mostly sound.
    let is_in_run = |at: usize| is_taken[at] && neighbours[at].iter().any(|it| is_taken[it.0]);
    let known = Vec::from_iter((0..block.len()).map(is_in_run));

    let of_frequency = frequency_log_odds(&classes, |at| is_sound(at) && !known[at]);
    let plain = worst_variants(
        &plain_log_odds(&classes, &of_frequency),
        &neighbours,
        &known,
        |odds| odds * (odds / STRONG_CONTRADICTION).min(1.0),
        is_above(PLAIN_THRESHOLDS),
    );
    let likely = worst_variants(
        &of_frequency,
        &neighbours,
        &known,
        |odds| odds,
        is_above(LIKELY_THRESHOLDS),
    );
    let in_runs = known.iter().filter(|&&it| it).count();
    let takes_likely = likely.len() - in_runs <= MAX_LIKELY_PER_PLAIN * (plain.len() - in_runs);
    if takes_likely { likely } else { plain }.into_iter().for_each(|at| is_taken[at] = true);
    (0..block.len()).filter(|&at| is_taken[at]).collect()
}

/// Returns the places of the variants that are `known` to be reversed, or whose log odds pass `is_above`.
/// `discount` applies to each contradiction.
fn worst_variants(
    of_frequency: &[f64],
    neighbours: &Neighbours,
    known: &[bool],
    discount: impl Fn(f64) -> f64,
    is_above: impl Fn(usize, f64) -> bool,
) -> Vec<usize> {
    let (places, mut is_reversed) = (0..neighbours.len(), known.to_vec());
    // A reversed variant also contradicts its sound neighbours. So only the worst of any neighbours is
    // taken, and the rest are judged again with that one turned round.
    loop {
        let passing = Vec::from_iter(places.clone().map(|at| {
            let of_pairs = neighbours[at].iter().map(|&(other, weight)| {
                let weight = if is_reversed[other] { -weight } else { weight };
                if weight < 0.0 { discount(-weight) } else { -AGREEMENT_FACTOR * weight }
            });
            let log_odds = of_frequency[at] + of_pairs.sum::<f64>();
            (!is_reversed[at] && is_above(at, log_odds)).then_some(log_odds)
        }));
        let is_worst = |&at: &usize| {
            passing[at].is_some() && neighbours[at].iter().all(|it| passing[it.0] <= passing[at])
        };
        let worst = Vec::from_iter(places.clone().filter(is_worst));
        if worst.is_empty() {
            return places.filter(|&at| is_reversed[at]).collect();
        }
        worst.into_iter().for_each(|at| is_reversed[at] = true);
    }
}

/// Returns the log odds of a reversal that each variant's frequency gives. They are those with which sound
/// variants of its class agree with the other sites, since a reversal exchanges the two outcomes. So they
/// are lower at a site of a distant ancestry.
fn frequency_log_odds(
    classes: &[Option<FrequencyClass>],
    is_sound: impl Fn(usize) -> bool,
) -> Vec<f64> {
    let mut counts = [[[1.0; 2]; BANDS]; 2];
    let of_sound = classes.iter().enumerate().filter(|&(at, _)| is_sound(at));
    for class in of_sound.filter_map(|(_, &class)| class) {
        counts[usize::from(class.is_rare_elsewhere)][class.band][usize::from(class.is_opposed)] +=
            1.0;
    }
    let of_bands =
        counts.map(|bands| bands.map(|[agreeing, opposed]| libm::log(agreeing / opposed)));
    let log_odds = |class: FrequencyClass| {
        // Few rare variants have telling linkage, so a band takes the odds of any band of commoner ones.
        let commoner = &of_bands[usize::from(class.is_rare_elsewhere)][class.band..];
        let least = if class.is_rare_everywhere() { OPPOSITE_RARE_LOG_ODDS } else { 0.0 };
        let log_odds = commoner.iter().copied().fold(least, f64::max);
        if class.is_opposed { log_odds } else { -log_odds }
    };
    classes.iter().map(|class| class.map_or(0.0, log_odds)).collect()
}

/// Returns how much of each variant's log odds `of_frequency` counts towards a plain reversal.
fn plain_log_odds(classes: &[Option<FrequencyClass>], of_frequency: &[f64]) -> Vec<f64> {
    let log_odds = |(is_inexplicable, &odds): (bool, &f64)| {
        if is_inexplicable { PLAIN_THRESHOLDS[1] } else { odds.min(MAX_PLAIN_FREQUENCY_LOG_ODDS) }
    };
    inexplicable(classes).into_iter().zip(of_frequency).map(log_odds).collect()
}

/// Returns whether each variant has the opposite rare allele, with no sign of a distant ancestry to explain it.
fn inexplicable(classes: &[Option<FrequencyClass>]) -> Vec<bool> {
    let opposed_share = |is_counted: fn(&FrequencyClass) -> bool| {
        let counted = classes.iter().flatten().filter(|it| is_counted(it));
        counted.clone().filter(|it| it.is_opposed).count() as f64 / counted.count().max(1) as f64
    };
    let is_unexplained = opposed_share(|it| it.band < 3)
        <= MAX_EXCESS_OF_OPPOSITION * opposed_share(FrequencyClass::is_rare_everywhere);
    let is_opposite = |it: FrequencyClass| it.is_opposed && it.is_rare_everywhere();
    classes.iter().map(|class| is_unexplained && class.is_some_and(is_opposite)).collect()
}
