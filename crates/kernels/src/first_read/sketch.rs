//! Bounds the Frobenius norm of a symmetric matrix Σ a z z' from a few secret combinations of its entries.
//!
//! Write the matrix as a vector A, in which an entry off the diagonal counts √2 times. A combination is R·A, for a
//! vector R of independent numbers that are uniform between -½ and ½. No section of a unit cube has a volume above √2
//! (Ball, 1986), so R·A / |A| has a density of at most √2. With m combinations, the chance that they are together
//! shorter than r |A| is therefore at most (√2 r)^m times the volume of the unit ball in m dimensions.

use std::f64::consts::SQRT_2;

use cofit_core::Digest;

use super::columns::{BLOCK, Dither};

/// The number of combinations. Tuned for speed: see `journal/fewer-later-reads.md`.
pub(super) const SKETCH_COLUMNS: usize = 12;
/// The least length of the combinations, as a share of the norm. Derived: a shorter one is as unlikely as an error
/// of six standard deviations.
pub(super) const MIN_SKETCH_RATIO: f64 = 0.122;

/// One scan's combinations at one site.
pub(super) struct Sketch {
    /// The numbers of each combination in turn, in the order of a packed lower triangle.
    factors: Vec<f32>,
    pairs: usize,
}

impl Sketch {
    /// Draws the combinations for a matrix of this `order`. They depend only on the secret `key`.
    pub(super) fn new(key: &Digest, order: usize) -> Self {
        let (mut dither, pairs) = (Dither::new(key, "sketch"), order * (order + 1) / 2);
        let blocks = (0..(SKETCH_COLUMNS * pairs).div_ceil(BLOCK)).map(|_| dither.next_block());
        Self { factors: blocks.flatten().collect(), pairs }
    }

    /// Returns combination number `entry` of each sample's z z', given the `columns` z.
    #[inline(always)]
    pub(super) fn column(&self, entry: usize, columns: &[[f64; BLOCK]]) -> [f64; BLOCK] {
        let (mut factors, mut sums) = (self.factors[entry * self.pairs..].iter(), [0.0; BLOCK]);
        for (i, first) in columns.iter().enumerate() {
            let mut row = [0.0; BLOCK];
            for ((j, second), &factor) in columns[..=i].iter().enumerate().zip(&mut factors) {
                let factor = f64::from(factor) * if i == j { 1.0 } else { SQRT_2 };
                row.iter_mut().zip(second).for_each(|(sum, z)| *sum += factor * z);
            }
            (0..BLOCK).for_each(|sample| sums[sample] += row[sample] * first[sample]);
        }
        sums
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the bound on the chance that the combinations are shorter than this share of the norm.
    fn chance_below(ratio: f64) -> f64 {
        let half = SKETCH_COLUMNS as f64 / 2.0;
        libm::pow(2.0 * std::f64::consts::PI * ratio * ratio, half) / libm::tgamma(half + 1.0)
    }

    #[test]
    fn the_least_ratio_fails_as_seldom_as_six_standard_deviations() {
        let one_sided = 0.5 * libm::erfc(6.0 / SQRT_2);
        assert!((0.9 * one_sided..one_sided).contains(&chance_below(MIN_SKETCH_RATIO)));
    }

    #[test]
    fn short_sketches_are_no_more_frequent_than_their_bound_for_the_worst_matrices() {
        // Two equal entries meet the cube's largest section. The others have one entry, or many.
        let matrices: [(&[[f64; 3]], f64); 4] = [
            (&[[1.0, 0.0, 0.0], [0.0, 1.0, 0.0]], 2.0),
            (&[[0.0, 0.0, 1.0]], 1.0),
            (&[[1.0, 1.0, 0.0]], 4.0),
            (&[[1.0, -1.0, 1.0], [1.0, 1.0, 0.0]], 13.0),
        ];
        const TRIALS: u32 = 20_000;
        for (rows, squared_norm) in matrices {
            let mut columns = [[0.0; BLOCK]; 3];
            for (sample, row) in rows.iter().enumerate() {
                (0..3).for_each(|j| columns[j][sample] = row[j]);
            }
            let squared_ratio = |trial: u32| {
                let sketch = Sketch::new(&Digest::of("a key", &trial), 3);
                let sum = |entry| sketch.column(entry, &columns)[..2].iter().sum::<f64>();
                (0..SKETCH_COLUMNS).map(|entry| sum(entry).powi(2)).sum::<f64>() / squared_norm
            };
            let squares = Vec::from_iter((0..TRIALS).map(squared_ratio));
            let mean = squares.iter().sum::<f64>() / f64::from(TRIALS);
            assert!((mean - SKETCH_COLUMNS as f64 / 12.0).abs() < 0.02, "{mean}");
            for ratio in [0.3, 0.4, 0.45, 0.5] {
                let short = squares.iter().filter(|&&square| square < ratio * ratio).count();
                assert!(short as f64 <= f64::from(TRIALS) * chance_below(ratio) + 1.0, "{short}");
            }
        }
    }
}
