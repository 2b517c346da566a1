//! Decides which single variants count the other allele at this site. Nothing here leaves the site but
//! the outcome.
//!
//! A reversed variant has the opposite correlation with each neighbour, and the mirrored frequency. Both
//! are weighed as log odds. The weight of a frequency depends on how far the site's ancestry is from the
//! others', which the site learns from the variants that their linkage shows to be sound.
//!
//! The weights were tuned on real and simulated cohorts: see `journal/reversed-alleles.md`.

use super::ballot::SecretLimits;
use super::frequency::FrequencyVotes;

/// The log odds of a reversal for each squared correlation that has the opposite of the others' sign.
const CONTRADICTION_WEIGHT: f64 = 8.0;
/// One that has their sign counts this many times as much. Ancestry reverses a few weak correlations, but
/// a reversal leaves none as it was.
const AGREEMENT_FACTOR: f64 = 3.0;
/// A weaker correlation at this site is no evidence.
const MIN_LINKAGE: f64 = 0.1;
/// A variant is plainly reversed above secret log odds in this range.
const HIGH_THRESHOLDS: [f64; 2] = [4.8, 5.2];
/// A step that reverses one variant reverses others. So this range applies instead, once more than
/// [`MIN_PLAIN_SHARE`] of a block is plainly reversed. A sound site then loses next to nothing.
const LOW_THRESHOLDS: [f64; 2] = [2.2, 2.6];
const MIN_PLAIN_SHARE: f64 = 2e-4;
/// Linkage shows a variant to be sound from these log odds.
const MIN_SUPPORT: f64 = 1.0;
/// The least log odds of an allele that is below 0.1 here, if the others call the opposite one rare.
const OPPOSITE_RARE_LOG_ODDS: f64 = 3.0;
/// Those are plain instead, unless the site is this many times more often opposed at all variants than at
/// such ones. Ancestry mostly opposes it at commoner variants, and a reversal takes no notice of frequency.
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
    let is_sound = |at: usize| neighbours[at].iter().map(|it| it.1).sum::<f64>() > MIN_SUPPORT;
    let of_frequency = frequency_log_odds(block, is_sound, limits);
    let above = |thresholds| {
        let is_above = |at: usize, log_odds| {
            !limits.is_below(log_odds, &("reversed", block[at].variant.index), thresholds)
        };
        worst_variants(&of_frequency, &neighbours, is_above)
    };
    let plain = above(HIGH_THRESHOLDS);
    if plain.len() as f64 > MIN_PLAIN_SHARE * block.len() as f64 {
        above(LOW_THRESHOLDS)
    } else {
        plain
    }
}

/// Returns the places of the variants whose log odds pass `is_above`. `neighbours` has each one's pairs, with
/// the log odds that the two have the same sign as at the other sites.
fn worst_variants(
    of_frequency: &[f64],
    neighbours: &[Vec<(usize, f64)>],
    is_above: impl Fn(usize, f64) -> bool,
) -> Vec<usize> {
    let mut is_reversed = vec![false; neighbours.len()];
    // A reversed variant also contradicts its sound neighbours. So only the worst of any neighbours is
    // taken, and the rest are judged again with that one turned round.
    loop {
        let excess = Vec::from_iter((0..neighbours.len()).map(|at| {
            let support = neighbours[at].iter().map(|&(other, weight)| {
                let weight = if is_reversed[other] { -weight } else { weight };
                weight.min(0.0) + AGREEMENT_FACTOR * weight.max(0.0)
            });
            let log_odds = of_frequency[at] - support.sum::<f64>();
            if !is_reversed[at] && is_above(at, log_odds) { log_odds } else { 0.0 }
        }));
        let is_worst = |&at: &usize| {
            excess[at] > 0.0 && neighbours[at].iter().all(|&(other, _)| excess[other] <= excess[at])
        };
        let worst = Vec::from_iter((0..neighbours.len()).filter(is_worst));
        if worst.is_empty() {
            return (0..neighbours.len()).filter(|&at| is_reversed[at]).collect();
        }
        worst.into_iter().for_each(|at| is_reversed[at] = true);
    }
}

/// Returns the log odds of a reversal that each variant's frequency gives. They are those with which sound
/// variants of that frequency agree with the other sites, since a reversal exchanges the two outcomes.
fn frequency_log_odds(
    block: &[FrequencyVotes],
    is_sound: impl Fn(usize) -> bool,
    limits: SecretLimits,
) -> Vec<f64> {
    let classes = Vec::from_iter(block.iter().map(|votes| {
        let (others, variant) = (votes.others()?, votes.variant);
        let minor = variant.frequency?.minor() + limits.draw(&("band", variant.index), BAND_SHIFTS);
        Some((usize::from(others.is_rare), ((10.0 * minor) as usize).min(BANDS - 1), others.agree))
    }));
    let mut counts = [[[1.0; 2]; BANDS]; 2];
    let of_sound = classes.iter().enumerate().filter(|&(at, _)| is_sound(at));
    for (is_rare, band, agree) in of_sound.filter_map(|(_, &class)| class) {
        counts[is_rare][band][usize::from(agree)] += 1.0;
    }
    // Few rare variants have telling linkage, so a band takes the odds of any band of commoner ones.
    let mut log_odds = counts.map(|bands| {
        let of_bands = bands.map(|[opposed, agreeing]| libm::log(agreeing / opposed));
        std::array::from_fn::<_, BANDS, _>(|band| {
            of_bands[band..].iter().copied().fold(0.0, f64::max)
        })
    });
    let opposed_share = |is_counted: fn(usize, usize) -> bool| {
        let counted = classes.iter().flatten().filter(|it| is_counted(it.0, it.1));
        counted.clone().filter(|it| !it.2).count() as f64 / counted.count().max(1) as f64
    };
    let is_plain = opposed_share(|_, band| band < BANDS - 1)
        <= MAX_EXCESS_OF_OPPOSITION * opposed_share(|is_rare, band| (is_rare, band) == (1, 0));
    let least = if is_plain { HIGH_THRESHOLDS[1] } else { OPPOSITE_RARE_LOG_ODDS };
    log_odds[1][0] = log_odds[1][0].max(least);
    let signed = |(is_rare, band, agree): (usize, usize, bool)| match agree {
        true => -log_odds[is_rare][band],
        false => log_odds[is_rare][band],
    };
    classes.into_iter().map(|class| class.map_or(0.0, signed)).collect()
}
