//! Learns what each kind of evidence is worth at this site, by logistic regression on its own variants.
//!
//! Nearly all variants are sound, and reversing one changes the sign of all its evidence. So each is an example
//! of both outcomes, and the regression has no intercept. It allows for a share of wrong labels (Bootkrajang and
//! Kabán 2012, ECML PKDD), which are the reversed variants.

use libm::exp;

/// Two measures of how well a variant agrees with the other sites. Both change sign if it is reversed.
pub(super) type Agreement = [f64; 2];

/// The fit ends after this many steps of Fisher scoring, or once none changes a weight by over the tolerance.
const MAX_STEPS: usize = 30;
const TOLERANCE: f64 = 0.02;

/// The log odds that a variant is sound, for each unit of the two measures. Neither is negative.
pub(super) struct Weights {
    values: [f64; 2],
    prior: Prior,
}

/// A normal prior on both weights. It keeps them finite where no variant disagrees.
#[derive(Clone, Copy)]
pub(super) struct Prior {
    pub means: [f64; 2],
    /// The inverse of its variance.
    pub precision: f64,
}

impl Weights {
    pub(super) fn new(prior: Prior) -> Self {
        Self { values: prior.means, prior }
    }

    /// Returns the log odds that this `agreement` gives.
    pub(super) fn log_odds(&self, agreement: Agreement) -> f64 {
        self.values[0] * agreement[0] + self.values[1] * agreement[1]
    }

    /// Improves the weights on `examples`, of which about the share `reversed` are. Each comes with the log odds
    /// that other evidence gives it.
    pub(super) fn fit(
        &mut self,
        examples: impl IntoIterator<Item = (Agreement, f64)>,
        reversed: f64,
    ) {
        let examples = Vec::from_iter(examples.into_iter().filter(|it| it.0 != [0.0; 2]));
        for _ in 0..MAX_STEPS {
            let Prior { means, precision } = self.prior;
            let mut score = [0, 1].map(|at| precision * (means[at] - self.values[at]));
            let mut information = [precision, 0.0, precision];
            for &([a, b], offset) in &examples {
                let fitted = 1.0 / (1.0 + exp(-offset - self.log_odds([a, b])));
                let as_read = reversed + (1.0 - 2.0 * reversed) * fitted;
                let residual = (1.0 - 2.0 * reversed) * fitted * (1.0 - fitted) / as_read;
                let variance = residual * residual * as_read / (1.0 - as_read);
                score = [score[0] + residual * a, score[1] + residual * b];
                for (sum, product) in information.iter_mut().zip([a * a, a * b, b * b]) {
                    *sum += variance * product;
                }
            }
            let before = self.values;
            self.step(score, information);
            if (0..2)
                .all(|at| (self.values[at] - before[at]).abs() < TOLERANCE * before[at].max(1.0))
            {
                break;
            }
        }
    }

    /// Takes one step, and holds at zero a weight that it would make negative.
    fn step(&mut self, score: [f64; 2], [aa, ab, bb]: [f64; 3]) {
        let [a, b] = self.values;
        let target = [score[0] + aa * a + ab * b, score[1] + ab * a + bb * b];
        let both = [bb * target[0] - ab * target[1], aa * target[1] - ab * target[0]];
        let next = match both.map(|it| it / (aa * bb - ab * ab)) {
            [a, _] if a < 0.0 => [0.0, target[1] / bb],
            [_, b] if b < 0.0 => [target[0] / aa, 0.0],
            both => both,
        };
        // Far from the maximum the information can be too small, so a weight at most about halves or doubles.
        self.values =
            [0, 1].map(|at| next[at].clamp(0.5 * self.values[at], 2.0 * self.values[at] + 1.0));
    }
}
