//! Weighs all the ways in which a stretch of variants could be reversed, as a hidden Markov model.
//!
//! Two reversed variants keep the sign of their correlation, so their agreement shows only that both are
//! sound or neither is. The model's state is therefore which of the last few variants are reversed.

use cofit_regression::linalg::vectorised;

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

/// The model, with memory that serves one stretch after another.
#[derive(Default)]
pub(super) struct Chain {
    /// For each variant, the weights with which it follows each state if it is sound, and if it is reversed.
    weights: Vec<[[f64; STATES]; 2]>,
    /// The chance of each state before each variant and after the last, given the variants so far.
    forward: Vec<[f64; STATES]>,
}

impl Chain {
    /// Appends the `chances` of one stretch, which no pair leaves, by the forward-backward algorithm. Returns the
    /// log of how much likelier the votes are under the model than if every variant were sound.
    pub(super) fn weigh(&mut self, steps: &[Step], chances: &mut Vec<Chances>) -> f64 {
        if self.forward.len() <= steps.len() {
            self.weights.resize(steps.len(), [[0.0; STATES]; 2]);
            self.forward.resize(steps.len() + 1, [0.0; STATES]);
            self.forward[0][0] = 1.0;
        }
        vectorised(
            #[inline(always)]
            || {
                let evidence = self.go_forward(steps);
                self.go_backward(steps.len(), chances);
                evidence
            },
        )
    }

    #[inline(always)]
    fn go_forward(&mut self, steps: &[Step]) -> f64 {
        let mut evidence = 0.0;
        for (at, (step, weights)) in steps.iter().zip(&mut self.weights).enumerate() {
            step.fill(weights);
            let [before, after] = self.forward.get_disjoint_mut([at, at + 1]).expect("two states");
            for (low, after) in after.as_chunks_mut::<2>().0.iter_mut().enumerate() {
                let high = low + STATES / 2;
                for (after, weights) in after.iter_mut().zip(&*weights) {
                    *after = before[low] * weights[low] + before[high] * weights[high];
                }
            }
            evidence += libm::log(normalise(after));
        }
        evidence
    }

    #[inline(always)]
    fn go_backward(&self, variants: usize, chances: &mut Vec<Chances>) {
        let ([mut backward, mut earlier], start) =
            ([&mut [1.0; STATES], &mut [0.0; STATES]], chances.len());
        for at in (0..variants).rev() {
            for (state, chance) in earlier.iter_mut().enumerate() {
                *chance = self.forward[at + 1][state] * backward[state];
            }
            normalise(earlier);
            let (mut after_sound, mut after_reversed) = (0.0, 0.0);
            for last_two in earlier.as_chunks::<4>().0 {
                after_sound += last_two[0b01];
                after_reversed += last_two[0b11];
            }
            chances.push(Chances { after_sound, after_reversed });
            let [sound, reversed] = &self.weights[at];
            for half in [0, STATES / 2] {
                for (from, next) in (half..).zip(backward.as_chunks::<2>().0) {
                    earlier[from] = sound[from] * next[0] + reversed[from] * next[1];
                }
            }
            normalise(earlier);
            std::mem::swap(&mut backward, &mut earlier);
        }
        chances[start..].reverse();
    }
}

impl Step {
    /// Computes the weights with which a sound variant and a reversed one follow each state.
    #[inline(always)]
    fn fill(&self, [sound, reversed]: &mut [[f64; STATES]; 2]) {
        // At first this is the cost of differing from the variants whose bits are set.
        sound[0] = 1.0;
        for (back, &coupling) in self.couplings.iter().enumerate() {
            let (lower, upper) = sound.split_at_mut(1 << back);
            let factor = if coupling == 0.0 { 1.0 } else { libm::exp(-coupling) };
            for (with, without) in upper.iter_mut().zip(&*lower) {
                *with = without * factor;
            }
        }
        let (odds, [even, odd]) = (libm::exp(-self.log_odds), self.rates);
        for (weights, differing) in
            reversed.as_chunks_mut().0.iter_mut().zip(sound.as_chunks::<2>().0.iter().rev())
        {
            *weights = [even * odds * differing[1], odd * odds * differing[0]];
        }
        for weights in sound.as_chunks_mut().0 {
            *weights = [(1.0 - even) * weights[0], (1.0 - odd) * weights[1]];
        }
    }
}

/// Scales `weights` to a sum of one, and returns the sum that they had.
#[inline(always)]
fn normalise(weights: &mut [f64; STATES]) -> f64 {
    let mut lanes = [0.0; 8];
    for eight in weights.as_chunks::<8>().0 {
        for (lane, weight) in lanes.iter_mut().zip(eight) {
            *lane += weight;
        }
    }
    let sum = lanes.iter().sum::<f64>();
    let scale = sum.recip();
    for weight in weights {
        *weight *= scale;
    }
    sum
}
