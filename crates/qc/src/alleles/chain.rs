//! Weighs all the ways in which a stretch of variants could be reversed, as a hidden Markov model.
//!
//! Two reversed variants keep the sign of their correlation, so their agreement shows only that both are
//! sound or neither is. The model's state is therefore which of the last few variants are reversed.

use super::linkage::NEIGHBOURS;

/// The number of states. Bit `k` of one is set if the variant `k` places back is reversed.
const STATES: usize = 1 << NEIGHBOURS;

/// What the model is told of one variant.
pub(super) struct Step {
    /// The log odds from its frequency that it is sound.
    pub log_odds: f64,
    /// The log odds that it and a variant before it are both sound or both reversed, nearest first.
    pub couplings: [f64; NEIGHBOURS],
    /// The prior chance that it is reversed, after a sound variant and after a reversed one.
    pub rates: [f64; 2],
}

/// The chances that a variant is reversed while the one before it is sound, and while that is reversed too.
pub(super) struct Chances {
    pub after_sound: f64,
    pub after_reversed: f64,
}

impl Chances {
    pub(super) fn total(&self) -> f64 {
        self.after_sound + self.after_reversed
    }
}

/// Appends the `chances` of one stretch, which no pair leaves, by the forward-backward algorithm. Returns the
/// log of how much likelier the votes are under the model than if every variant were sound.
pub(super) fn weigh(steps: impl Iterator<Item = Step>, chances: &mut Vec<Chances>) -> f64 {
    let weights = Vec::from_iter(steps.map(step_weights));
    let (mut forward, mut evidence) = (vec![[0.0; STATES]; weights.len() + 1], 0.0);
    forward[0][0] = 1.0;
    for (at, weights) in weights.iter().enumerate() {
        let before = forward[at];
        let inflow = |from: usize, to: usize| before[from] * weights[from][to % 2];
        let (after, sum) = normalised(std::array::from_fn(|to| {
            inflow(to / 2, to) + inflow((to + STATES) / 2, to)
        }));
        (forward[at + 1], evidence) = (after, evidence + libm::log(sum));
    }
    let (mut backward, start) = ([1.0; STATES], chances.len());
    for (at, weights) in weights.iter().enumerate().rev() {
        let (states, _) = normalised(std::array::from_fn(|it| forward[at + 1][it] * backward[it]));
        let [after_sound, after_reversed] =
            [0b01, 0b11].map(|last_two| states[last_two..].iter().step_by(4).sum());
        chances.push(Chances { after_sound, after_reversed });
        (backward, _) = normalised(std::array::from_fn(|from| {
            let to = 2 * from % STATES;
            weights[from][0] * backward[to] + weights[from][1] * backward[to + 1]
        }));
    }
    chances[start..].reverse();
    evidence
}

/// Returns the weights with which a sound variant and a reversed one follow each state.
fn step_weights(Step { log_odds, couplings, rates }: Step) -> [[f64; 2]; STATES] {
    // This is the cost of differing from the variants whose bits are set.
    let mut differing = [1.0; STATES];
    for (back, &coupling) in couplings.iter().enumerate() {
        let (lower, upper) = differing.split_at_mut(1 << back);
        let factor = if coupling == 0.0 { 1.0 } else { libm::exp(-coupling) };
        upper.iter_mut().zip(&*lower).for_each(|(with, without)| *with = without * factor);
    }
    let odds = libm::exp(-log_odds);
    std::array::from_fn(|state| {
        let rate = rates[state % 2];
        [(1.0 - rate) * differing[state], rate * odds * differing[STATES - 1 - state]]
    })
}

/// Scales `weights` to a sum of one, and also returns the sum that they had.
fn normalised(weights: [f64; STATES]) -> ([f64; STATES], f64) {
    let lanes = weights.as_chunks::<8>().0.iter();
    let lanes = lanes.fold([0.0; 8], |sums, it| std::array::from_fn(|lane| sums[lane] + it[lane]));
    let sum = lanes.iter().sum::<f64>();
    let scale = sum.recip();
    (weights.map(|weight| weight * scale), sum)
}
