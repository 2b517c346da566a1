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

    /// Returns the indices of the counts that are not `usual`, in order. It is quick if few are.
    pub(crate) fn unusual(&self, usual: usize) -> impl Iterator<Item = usize> {
        let per_word = WORD_BITS / self.bits;
        let usual_word = (0..per_word).fold(0, |word, _| word << self.bits | usual as i64);
        let words = self.words.iter().enumerate().filter(move |it| *it.1 != usual_word);
        words.flat_map(move |(at, &word)| {
            let is_last = at + 1 == self.words.len();
            let used = if is_last { self.next_bit / self.bits } else { per_word };
            let count = move |place| word as usize >> (place * self.bits) & ((1 << self.bits) - 1);
            (0..used).filter(move |&it| count(it) != usual).map(move |it| at * per_word + it)
        })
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unusual_counts_are_found_in_any_word_and_not_in_the_padding() {
        for length in [0, 1, 15, 16, 60, 61] {
            let (mut counts, is_unusual) = (Counts::new(14), |at: &usize| at % 44 < 2 || *at == 59);
            (0..length).for_each(|at| counts.push(if is_unusual(&at) { at % 2 } else { 14 }));
            assert!(counts.unusual(14).eq((0..length).filter(is_unusual)));
        }
    }
}
