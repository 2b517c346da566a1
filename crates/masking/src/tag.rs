//! A linear tag after SPDZ2k (Cramer et al. 2018): the sites' tags add up to the tag of their total.
//!
//! The tag is Σ cⱼ·wordⱼ over signed words, with secret 64-bit cⱼ, in a ring 64 bits wider than a
//! word. For an error δ ≠ 0 in one word the 2^64 products cⱼ·δ all differ in that ring, so a forger
//! guesses the matching change of the tag once in 2^64. In the words' own ring, δ = 2^63 would pass
//! every other time. A total that overflows its word is such an error too.

use cofit_core::Digest;

use crate::limbs;
use crate::masked::Kind;
use crate::secret::Secret;
use crate::stream::{Purpose, Stream, TILE_LIMBS, Tile};

pub(crate) fn tag_of(body: &[u64], kind: Kind, group_key: &Secret, header: Digest) -> Vec<u64> {
    let stream = Stream::new(group_key, Purpose::Coefficients, header);
    let width = kind.width();
    let mut tile = Tile::new(header);
    let mut tag = vec![0; width + 1];
    for (number, words) in body.chunks(TILE_LIMBS * width).enumerate() {
        tile.seek(number, words.len() / width);
        let coefficients = tile.read(&stream);
        match kind {
            Kind::Words => add_narrow_products(&mut tag, coefficients, words),
            Kind::Reals => (words.chunks_exact(width).zip(coefficients))
                .for_each(|(word, &coefficient)| limbs::add_product(&mut tag, coefficient, word)),
        }
    }
    tag
}

/// `add_product` for one-limb words, which are nearly all the traffic, kept in registers.
fn add_narrow_products(tag: &mut [u64], coefficients: &[u64], words: &[u64]) {
    let products = words.iter().zip(coefficients);
    let products = products.map(|(&word, &c)| i128::from(word as i64) * i128::from(c));
    let sum = products.fold(0, i128::wrapping_add);
    limbs::add(tag, limbs::Sign::Plus, &[sum as u64, (sum >> 64) as u64]);
}
