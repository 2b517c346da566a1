//! Decides which single variants count the other allele at this site. Nothing here leaves the site but
//! the outcome.
//!
//! A reversed variant has the opposite correlation with each neighbour, and the mirrored frequency. The site
//! first looks for variants at which that is plain. A step that reverses one variant reverses others, so
//! if there are enough of those, it also takes the ones that are only likely. A sound site so loses next
//! to nothing. Linked variants that are reversed together are judged before the others, as [`runs`].
//!
//! Evidence is weighed as log odds. The weights were tuned on real and simulated cohorts: see
//! `journal/reversed-alleles.md`.

use super::ballot::SecretLimits;
use super::frequency::FrequencyVotes;
use super::runs::{self, Neighbours};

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
/// The plain runs are taken if, for each, at most this many others are opposed at a frequency up to 0.3.
/// More show a distant ancestry, at which some sound runs look plain.
const MAX_DOUBTFUL_RUNS_PER_PLAIN: usize = 4;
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

/// Two variants, by their places in a block, on the sign of whose correlation the other sites agree.
pub(super) struct VotedPair {
    pub places: [usize; 2],
    /// This site's linkage, which is negative if its sign is not theirs.
    pub agreement: f64,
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
    pairs: &[VotedPair],
    limits: SecretLimits,
) -> Vec<usize> {
    let mut neighbours = vec![Vec::new(); block.len()];
    for pair in pairs.iter().filter(|it| it.agreement.abs() > MIN_LINKAGE) {
        let ([a, b], weight) =
            (pair.places, CONTRADICTION_WEIGHT * pair.agreement * pair.agreement.abs());
        neighbours[a].push((b, weight));
        neighbours[b].push((a, weight));
    }
    let classes = Vec::from_iter(block.iter().map(|votes| FrequencyClass::of(votes, limits)));
    let is_sound = |at: usize| neighbours[at].iter().map(|it| it.1).sum::<f64>() > MIN_SUPPORT;
    let is_above = |thresholds| {
        move |at: usize, odds| {
            !limits.is_below(odds, &("reversed", block[at].variant.index), thresholds)
        }
    };
    let plain_variants = |log_odds: &[f64], neighbours: &Neighbours, known: &[bool]| {
        let discount = |odds: f64| odds * (odds / STRONG_CONTRADICTION).min(1.0);
        worst_variants(log_odds, neighbours, known, discount, is_above(PLAIN_THRESHOLDS))
    };

    // Ancestry also opposes whole runs, so a run is taken only if its reversal is plain.
    let is_opposed = Vec::from_iter(classes.iter().map(|class| class.map(|it| it.is_opposed)));
    let runs = runs::find(&is_opposed, &neighbours);
    let log_odds = plain_log_odds(&classes, &frequency_log_odds(&classes, is_sound));
    let (log_odds, merged) = runs::merge(&runs, log_odds, &neighbours);
    let mut known = vec![false; block.len()];
    let leaders = plain_variants(&log_odds, &merged, &known);
    let (plain_runs, others): (Vec<_>, Vec<_>) =
        runs.iter().partition(|run| leaders.binary_search(&run[0]).is_ok());
    let is_far = |&at: &usize| classes[at].is_some_and(|it| it.is_opposed && it.band < 3);
    let doubtful = others.iter().filter(|run| run.iter().any(is_far)).count();
    if doubtful <= MAX_DOUBTFUL_RUNS_PER_PLAIN * plain_runs.len() {
        plain_runs.into_iter().flatten().for_each(|&at| known[at] = true);
    }

    let of_frequency = frequency_log_odds(&classes, |at| is_sound(at) && !known[at]);
    let plain = plain_variants(&plain_log_odds(&classes, &of_frequency), &neighbours, &known);
    let likely = worst_variants(
        &of_frequency,
        &neighbours,
        &known,
        |odds| odds,
        is_above(LIKELY_THRESHOLDS),
    );
    if likely.len() <= MAX_LIKELY_PER_PLAIN * plain.len() { likely } else { plain }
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
    let opposed_share = |is_counted: fn(&FrequencyClass) -> bool| {
        let counted = classes.iter().flatten().filter(|it| is_counted(it));
        counted.clone().filter(|it| it.is_opposed).count() as f64 / counted.count().max(1) as f64
    };
    let is_unexplained = opposed_share(|it| it.band < 3)
        <= MAX_EXCESS_OF_OPPOSITION * opposed_share(FrequencyClass::is_rare_everywhere);
    let log_odds = |(class, &odds): (&Option<FrequencyClass>, &f64)| match class {
        Some(it) if it.is_opposed && it.is_rare_everywhere() && is_unexplained => {
            PLAIN_THRESHOLDS[1]
        }
        _ => odds.min(MAX_PLAIN_FREQUENCY_LOG_ODDS),
    };
    classes.iter().zip(of_frequency).map(log_odds).collect()
}
