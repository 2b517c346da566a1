//! Weighs all the ways in which a stretch of variants could be reversed, as a hidden Markov model.
//!
//! Two reversed variants keep the sign of their correlation, so their agreement shows only that both are
//! sound or neither is. The model's state is therefore which of the last few variants are reversed. It
//! learns from the site's own votes how far a pair's sign can be trusted, how often a reversal begins, and
//! how long it lasts. A site of a distant ancestry thus needs no rule of its own.

use super::linkage::NEIGHBOURS;

/// The number of states. Bit `k` of one is set if the variant `k` places back is reversed.
const STATES: usize = 1 << NEIGHBOURS;
/// The weights and rates are estimated this many times, each from the outcome of the last.
const PASSES: usize = 4;
/// The limits of the bands of linkage. Pairs below the first are no evidence.
const LINKAGE_BANDS: [f64; 6] = [0.05, 0.1, 0.2, 0.3, 0.45, 0.6];
/// A linkage moves by a secret amount in this range before it is given a band, so that no outcome turns on
/// one person at a known point.
pub(super) const BAND_SHIFTS: [f64; 2] = [-0.03, 0.03];
/// A frequency counts at most this much, since selection can give any.
const MAX_FREQUENCY_LOG_ODDS: f64 = 5.0;
/// Linkage shows a variant to be sound from these log odds.
const MIN_SUPPORT: f64 = 1.0;
/// The first pass's chances that a variant is reversed, after a sound one and after a reversed one.
const FIRST_RATES: [f64; 2] = [1e-3, 0.3];
/// The later passes add this many reversals to those that they have seen after either.
const PRIOR_REVERSALS: f64 = 0.3;

/// What a site knows of a variant and one before it.
#[derive(Clone, Copy, Default)]
pub(super) struct Pair {
    /// The size of their correlation at this site.
    pub strength: f64,
    /// Its secret amount in [`BAND_SHIFTS`].
    pub shift: f64,
    /// Whether the other sites have the same sign, if they have a clear majority.
    pub agrees: Option<bool>,
}

impl Pair {
    fn band(self) -> Option<usize> {
        self.agrees?;
        LINKAGE_BANDS.iter().rposition(|&least| self.strength + self.shift > least)
    }
}

/// Each variant's pairs with those before it, nearest first.
pub(super) type Pairs = [[Pair; NEIGHBOURS]];
/// The same pairs' log odds that both variants are sound or neither is.
type Couplings = [f64; NEIGHBOURS];

/// Returns the chance that each variant is reversed. `stretches` are the lengths of the parts that no pair
/// spans. `of_frequency` gives each variant's log odds from its frequency, given which are surely sound.
/// `is_inexplicable` marks the frequencies that the site's ancestry cannot explain.
pub(super) fn chances(
    pairs: &Pairs,
    stretches: &[usize],
    is_inexplicable: &[bool],
    of_frequency: impl Fn(&[bool]) -> Vec<f64>,
) -> Vec<f64> {
    let redundancy = totals(pairs.len(), |at, back| pairs[at][back].strength.powi(2));
    let (mut chances, mut rates) = (vec![0.0; pairs.len()], FIRST_RATES);
    for _ in 0..PASSES {
        let is_reversed = Vec::from_iter(chances.iter().map(|&chance| chance > 0.5));
        let are_alike = |at: usize, back: usize| is_reversed[at] == is_reversed[at - back - 1];
        let couplings = couplings(pairs, are_alike);
        let support = totals(pairs.len(), |at, back| {
            if are_alike(at, back) { couplings[at][back] } else { -couplings[at][back] }
        });
        let is_sound = support.iter().zip(&is_reversed).map(|(&it, &no)| it > MIN_SUPPORT && !no);
        let mut log_odds = of_frequency(&Vec::from_iter(is_sound));
        for (at, odds) in log_odds.iter_mut().enumerate() {
            // One haplotype that has drifted opposes all its variants, which are then one observation.
            let may_have_drifted = *odds > 0.0 && !is_inexplicable[at];
            let observations = if may_have_drifted { 1.0 + redundancy[at] } else { 1.0 };
            *odds = odds.clamp(-MAX_FREQUENCY_LOG_ODDS, MAX_FREQUENCY_LOG_ODDS) / observations;
        }
        let (mut steps, mut start) = ([[0.0; 2]; 2], 0);
        for length in stretches {
            let part = start..start + length;
            start = part.end;
            let (log_odds, couplings) = (&log_odds[part.clone()], &couplings[part.clone()]);
            forward_backward(log_odds, couplings, rates, &mut chances[part], &mut steps);
        }
        rates =
            steps.map(|[sound, reversed]| (reversed + PRIOR_REVERSALS) / (sound + reversed + 1.0));
        // A sound site ends here, since a lower rate would find nothing either.
        if rates[0] < FIRST_RATES[0] && chances.iter().all(|&chance| chance < 0.5) {
            break;
        }
    }
    chances
}

/// Adds up, for each of `count` variants, the `value` of all the pairs that it is in.
fn totals(count: usize, value: impl Fn(usize, usize) -> f64) -> Vec<f64> {
    let mut totals = vec![0.0; count];
    for (at, back) in places(count) {
        let value = value(at, back);
        totals[at] += value;
        totals[at - back - 1] += value;
    }
    totals
}

fn places(count: usize) -> impl Iterator<Item = (usize, usize)> {
    (0..count).flat_map(|at| (0..NEIGHBOURS.min(at)).map(move |back| (at, back)))
}

/// Weighs each pair by how often those of its band have the sign that `are_alike` predicts.
fn couplings(pairs: &Pairs, are_alike: impl Fn(usize, usize) -> bool) -> Vec<Couplings> {
    let telling =
        || places(pairs.len()).filter_map(|(at, back)| Some((at, back, pairs[at][back].band()?)));
    let agrees = |at: usize, back: usize| pairs[at][back].agrees == Some(true);
    let mut counts = [[1.0; 2]; LINKAGE_BANDS.len()];
    for (at, back, band) in telling() {
        counts[band][usize::from(agrees(at, back) == are_alike(at, back))] += 1.0;
    }
    let mut least = 0.0_f64;
    let weights = counts.map(|[wrong, right]| {
        least = least.max(libm::log(right / wrong));
        least
    });
    // A variant's pairs are far from independent, so together they count as the root of their number.
    let degrees = totals(pairs.len(), |at, back| f64::from(pairs[at][back].band().is_some()));
    let mut couplings = vec![[0.0; NEIGHBOURS]; pairs.len()];
    for (at, back, band) in telling() {
        let weight = weights[band] / f64::midpoint(degrees[at], degrees[at - back - 1]).sqrt();
        couplings[at][back] = if agrees(at, back) { weight } else { -weight };
    }
    couplings
}

/// Finds the `chances` of one stretch, and adds to `steps` the expected number of sound and of reversed
/// variants after a sound one, and after a reversed one.
fn forward_backward(
    log_odds: &[f64],
    couplings: &[Couplings],
    rates: [f64; 2],
    chances: &mut [f64],
    steps: &mut [[f64; 2]; 2],
) {
    let weights = log_odds.iter().zip(couplings).map(|(&odds, it)| step_weights(odds, it, rates));
    let weights = Vec::from_iter(weights);
    let mut forward = vec![[0.0; STATES]; weights.len() + 1];
    forward[0][0] = 1.0;
    for (at, weights) in weights.iter().enumerate() {
        let before = forward[at];
        let inflow = |from: usize, to: usize| before[from] * weights[from][to % 2];
        forward[at + 1] = normalised(std::array::from_fn(|to| {
            inflow(to / 2, to) + inflow((to + STATES) / 2, to)
        }));
    }
    let mut backward = [1.0; STATES];
    for (at, weights) in weights.iter().enumerate().rev() {
        let states = normalised(std::array::from_fn(|it| forward[at + 1][it] * backward[it]));
        let last_two: [f64; 4] = std::array::from_fn(|it| states[it..].iter().step_by(4).sum());
        steps.as_flattened_mut().iter_mut().zip(last_two).for_each(|(step, it)| *step += it);
        chances[at] = last_two[1] + last_two[3];
        backward = normalised(std::array::from_fn(|from| {
            let to = 2 * from % STATES;
            weights[from][0] * backward[to] + weights[from][1] * backward[to + 1]
        }));
    }
}

/// Returns the weights with which a sound variant and a reversed one follow each state.
fn step_weights(log_odds: f64, couplings: &Couplings, rates: [f64; 2]) -> [[f64; 2]; STATES] {
    // This is the cost of differing from the variants whose bits are set.
    let mut differing = [1.0; STATES];
    for (back, &coupling) in couplings.iter().enumerate() {
        let (lower, upper) = differing.split_at_mut(1 << back);
        let factor = if coupling == 0.0 { 1.0 } else { libm::exp(-coupling) };
        upper.iter_mut().zip(&*lower).for_each(|(with, without)| *with = without * factor);
    }
    let odds = libm::exp(log_odds);
    std::array::from_fn(|state| {
        let rate = rates[state % 2];
        [(1.0 - rate) * differing[state], rate * odds * differing[STATES - 1 - state]]
    })
}

fn normalised(weights: [f64; STATES]) -> [f64; STATES] {
    let lanes = weights.as_chunks::<8>().0.iter();
    let lanes = lanes.fold([0.0; 8], |sums, it| std::array::from_fn(|lane| sums[lane] + it[lane]));
    let scale = lanes.iter().sum::<f64>().recip();
    weights.map(|weight| weight * scale)
}
