//! Computes a linear authentication tag after SPDZ2k (Cramer et al. 2018), so that the sites' tags
//! add up to the tag of their total.
//!
//! The tag is Σ cⱼ·wordⱼ over signed words, with secret 64-bit coefficients cⱼ, in a ring 64 bits
//! wider than a word. For an error δ ≠ 0 in one word, the 2^64 products cⱼ·δ all differ in that
//! ring, so a forger guesses the matching change of the tag with probability 2^-64. In the words'
//! own ring, δ = 2^63 would pass half of the time. A total that overflows its word is caught as
//! such an error too.

use cofit_core::Digest;

use crate::limbs;
use crate::masked::WordKind;
use crate::secret::Secret;
use crate::stream::{Keystream, KeystreamPurpose, KeystreamTile, TILE_LIMBS};

/// Returns the tag of the words in `body`, for the round with this `header`.
pub(crate) fn tag_of(body: &[u64], kind: WordKind, group_key: &Secret, header: Digest) -> Vec<u64> {
    let stream = Keystream::new(group_key, KeystreamPurpose::Coefficients, header);
    let width = kind.width();
    let mut tile = KeystreamTile::new(header);
    let mut tag = vec![0; width + 1];
    for (number, words) in body.chunks(TILE_LIMBS * width).enumerate() {
        tile.seek(number, words.len() / width);
        let coefficients = tile.read(&stream);
        match kind {
            WordKind::Words => add_narrow_products(&mut tag, coefficients, words),
            WordKind::Reals => (words.chunks_exact(width).zip(coefficients))
                .for_each(|(word, &coefficient)| limbs::add_product(&mut tag, coefficient, word)),
        }
    }
    tag
}

/// Does what `limbs::add_product` does for many one-limb words, keeping the sum in registers. Such
/// words make up nearly all of the traffic.
fn add_narrow_products(tag: &mut [u64], coefficients: &[u64], words: &[u64]) {
    let products = words.iter().zip(coefficients);
    let products = products.map(|(&word, &c)| i128::from(word as i64) * i128::from(c));
    let sum = products.fold(0, i128::wrapping_add);
    limbs::add(tag, limbs::Sign::Plus, &[sum as u64, (sum >> 64) as u64]);
}
