//! Sums of many small numbers, packed several to a word.

use cofit_core::SecureSum;

/// 8 MiB a round.
const ROUND_WORDS: usize = 1 << 20;

/// Adds the sites' counts, of which no total may exceed `most`.
pub(crate) async fn tally(mine: &[u64], most: u64, sum: &mut impl SecureSum) -> Vec<u64> {
    let bits = (u64::BITS - most.leading_zeros()).clamp(1, 62) as usize;
    let per_word = 62 / bits;
    let mut totals = Vec::with_capacity(mine.len());
    for round in mine.chunks(ROUND_WORDS * per_word) {
        let pack = |counts: &[u64]| counts.iter().rev().fold(0, |word, n| word << bits | n) as i64;
        let words = sum.sum_i64(round.chunks(per_word).map(pack).collect()).await;
        let unpack = |word: i64| (0..per_word).map(move |i| word as u64 >> (i * bits));
        let fields = words.into_iter().flat_map(unpack).take(round.len());
        totals.extend(fields.map(|field| field & ((1 << bits) - 1)));
    }
    totals
}
