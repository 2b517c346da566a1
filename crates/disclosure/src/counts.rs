//! Secure sums of many small counts, which are packed several to a word.

use cofit_core::SecureSum;

/// The most that one round carries. Anything longer takes several rounds.
pub(crate) const MAX_ROUND_BYTES: usize = 8 << 20;
/// The bits of a word that hold counts, so that no total overflows an `i64`.
const WORD_BITS: usize = 62;

/// A list of small counts, packed several to a word.
pub(crate) struct Counts {
    bits: usize,
    words: Vec<i64>,
    /// The bit of the last word at which the next count starts.
    next_bit: usize,
}

impl Counts {
    /// Starts a list in which no total over the sites will exceed `max_total`.
    pub(crate) fn new(max_total: usize) -> Self {
        let bits = ((usize::BITS - max_total.leading_zeros()) as usize).clamp(1, WORD_BITS);
        Self { bits, words: Vec::new(), next_bit: WORD_BITS }
    }

    pub(crate) fn push(&mut self, count: usize) {
        if self.next_bit + self.bits > WORD_BITS {
            self.words.push(0);
            self.next_bit = 0;
        }
        let last = self.words.len() - 1;
        self.words[last] |= (count as i64) << self.next_bit;
        self.next_bit += self.bits;
    }

    pub(crate) fn get(&self, index: usize) -> usize {
        let per_word = WORD_BITS / self.bits;
        self.words[index / per_word] as usize >> (index % per_word * self.bits)
            & ((1 << self.bits) - 1)
    }

    /// Replaces each count by its total over the sites.
    pub(crate) async fn sum(mut self, sum: &mut impl SecureSum) -> Self {
        for round in self.words.chunks_mut(MAX_ROUND_BYTES / 8) {
            let totals = sum.sum_i64(round.to_vec()).await;
            round.iter_mut().zip(totals).for_each(|(word, total)| *word = total);
        }
        self
    }
}

/// Returns, for each flag, at how many sites it is set. An empty list takes no round.
pub(crate) async fn count_sites(flags: Vec<bool>, sum: &mut impl SecureSum) -> Vec<usize> {
    let mut counts = Counts::new(sum.site_count());
    flags.iter().for_each(|&flag| counts.push(flag.into()));
    let totals = counts.sum(sum).await;
    (0..flags.len()).map(|index| totals.get(index)).collect()
}
