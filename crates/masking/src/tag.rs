//! Computes a linear authentication tag after SPDZ2k (Cramer et al. 2018), so that the sites' tags
//! add up to the tag of their total.
//!
//! The tag is Σ cⱼ·wordⱼ over signed words, with secret 64-bit coefficients cⱼ, in a ring 64 bits
//! wider than a word. For an error δ ≠ 0 in one word, the 2^64 products cⱼ·δ all differ in that
//! ring, so a forger guesses the matching change of the tag with probability 2^-64. In the words'
//! own ring, δ = 2^63 would pass half of the time. A total that overflows its word is caught as
//! such an error too.
//!
//! Packed fields are meant to overflow, so their tag has to stay in their own ring. It is 64 sums, each
//! over a secret random half of the fields. An error in a field changes each sum by a given amount with
//! probability at most one half, which again leaves a forger 2^-64.

use cofit_core::Digest;

use crate::limbs;
use crate::masked::WordKind;
use crate::packing::low_bits;
use crate::secret::Secret;
use crate::stream::{Keystream, KeystreamPurpose, KeystreamTile, TILE_LIMBS};

/// The number of sums in the tag of packed fields.
pub(crate) const FIELD_TAG_SUMS: usize = 64;

/// Returns the tag of fields with these `widths`, as sums modulo 2^`tag_width`. No field may be wider.
pub(crate) fn tag_of_fields(
    values: &[u64],
    widths: &[u8],
    tag_width: u8,
    group_key: &Secret,
    header: Digest,
) -> Vec<u64> {
    let stream = Keystream::new(group_key, KeystreamPurpose::Coefficients, header);
    let mut tile = KeystreamTile::new(header);
    // Bit k of a field's coefficient says whether it is in sum k. Adding it to one bucket for each
    // byte takes 8 additions instead of 64.
    let mut buckets = [[0u64; 256]; 8];
    let tiles = values.chunks(TILE_LIMBS).zip(widths.chunks(TILE_LIMBS));
    for (number, (values, widths)) in tiles.enumerate() {
        tile.seek(number, values.len());
        for ((value, width), coefficient) in values.iter().zip(widths).zip(tile.read(&stream)) {
            let scaled = value.unbounded_shl((tag_width - width).into());
            for (buckets, byte) in buckets.iter_mut().zip(coefficient.to_le_bytes()) {
                buckets[usize::from(byte)] = buckets[usize::from(byte)].wrapping_add(scaled);
            }
        }
    }
    // The upper half of the buckets has the highest bit. Folding it onto the lower half drops that bit.
    let mut sums = vec![0; FIELD_TAG_SUMS];
    for (buckets, sums) in buckets.iter_mut().zip(sums.chunks_mut(8)) {
        for (bit, sum) in sums.iter_mut().enumerate().rev() {
            let (lower, upper) = buckets[..2 << bit].split_at_mut(1 << bit);
            *sum = low_bits(upper.iter().copied().fold(0, u64::wrapping_add), tag_width);
            lower.iter_mut().zip(upper).for_each(|(low, high)| *low = low.wrapping_add(*high));
        }
    }
    sums
}

/// Returns the tag of the words in `body`, for the round with this `header`.
pub(crate) fn tag_of(
    body: &[u64],
    kind: &WordKind,
    group_key: &Secret,
    header: Digest,
) -> Vec<u64> {
    let stream = Keystream::new(group_key, KeystreamPurpose::Coefficients, header);
    let width = kind.width();
    let mut tile = KeystreamTile::new(header);
    let mut tag = vec![0; width + 1];
    for (number, words) in body.chunks(TILE_LIMBS * width).enumerate() {
        tile.seek(number, words.len() / width);
        let coefficients = tile.read(&stream);
        match kind {
            WordKind::Reals => (words.chunks_exact(width).zip(coefficients))
                .for_each(|(word, &coefficient)| limbs::add_product(&mut tag, coefficient, word)),
            _ => add_narrow_products(&mut tag, coefficients, words),
        }
    }
    tag
}

/// Does what `limbs::add_product` does for many one-limb words, keeping the sum in registers.
fn add_narrow_products(tag: &mut [u64], coefficients: &[u64], words: &[u64]) {
    let products = words.iter().zip(coefficients);
    let products = products.map(|(&word, &c)| i128::from(word as i64) * i128::from(c));
    let sum = products.fold(0, i128::wrapping_add);
    limbs::add(tag, limbs::Sign::Plus, &[sum as u64, (sum >> 64) as u64]);
}
