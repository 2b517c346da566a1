//! Noise that keeps admission's own sums from giving a person away.
//!
//! Two exact Gram matrices can differ by one person, even within a pair of scans that is safe to
//! run, and the difference is that person's record. But the rules only ask for ratios, and only
//! roughly. So a site stretches its matrix by a few percent in every direction, at random. Empty
//! directions stay empty, which is all that must be exact.

use cofit_core::Digest;
use cofit_core::defence::Defence;

use super::{Matrix, Order, eliminate};

/// About the most by which any direction's weight changes.
const BLUR: f64 = 0.1;

/// Uniform numbers in (-1, 1). The same seed repeats them, so asking twice teaches nothing.
pub(crate) fn noise(seed: Digest) -> impl Iterator<Item = f64> {
    let mut stream = blake3::Hasher::new_keyed(&seed.0).finalize_xof();
    let blocks = std::iter::repeat_with(move || {
        let mut block = [0; 256];
        stream.fill(&mut block);
        block
    });
    let numbers = |block: [u8; 256]| {
        (0..64).map(move |i| f64::from(i32::from_le_bytes(block.as_chunks().0[i])) / 2f64.powi(31))
    };
    blocks.flat_map(numbers)
}

/// For `gram = L L'`, returns `L (I + E) L'` with `E` random, symmetric and small.
pub(crate) fn blur(gram: &Matrix, scale: &[f64], seed: Digest) -> Matrix {
    let factor = eliminate(gram, scale, 1e-13, Order::LargestFirst).factor;
    let rank = factor.columns();
    // Entries of variance s² give a norm near 2 s sqrt(rank), and a uniform's variance is a²/3.
    let amplitude = BLUR / 2.0 * (3.0 / rank as f64).sqrt();
    let stretch = Matrix::from_triangle(rank, &mut noise(seed).map(|u| u * amplitude));
    gram.plus(Defence::GramNoise.is_enabled().into(), &stretch.in_basis(&factor.transposed()))
}

#[cfg(test)]
mod tests {
    use super::super::is_positive;
    use super::*;

    #[test]
    fn every_direction_keeps_its_weight_roughly_and_none_exactly() {
        let mut values = noise(Digest::default());
        let people = Matrix::from_fn(9, 12, |_, j| values.next().unwrap() * 10f64.powi(j as i32));
        let gram = Matrix::identity(9).in_basis(&people);
        let blurred = blur(&gram, &gram.diagonal(), Digest([1; 32]));
        let found = eliminate(&blurred, &blurred.diagonal(), 1e-10, Order::LargestFirst);
        assert_eq!(found.pivots.len(), 9);
        let change = gram.in_basis(&found.basis).plus(-1.0, &Matrix::identity(9));
        assert!(is_positive(&change.plus(0.15, &Matrix::identity(9))));
        assert!(!is_positive(&change.plus(0.02, &Matrix::identity(9))));
    }
}
