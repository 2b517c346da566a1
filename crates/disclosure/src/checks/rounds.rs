//! The two kinds of round that the checks use: sums of small counts, and gathered messages.

use cofit_core::SecureSum;
use cofit_core::decode::decode_within;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::HistoryError;

/// The most that one round carries. Anything longer takes several rounds.
const MAX_ROUND_BYTES: usize = 16 << 20;
/// The most that the messages of one [`gather`] may add up to, encoded or decoded, so that a peer
/// cannot make this site allocate without limit.
const MAX_GATHERED_BYTES: usize = 1 << 30;
/// The bits of a word that hold counts, so that no total overflows an `i64`.
const WORD_BITS: usize = 62;
/// How many times larger than its encoding a decoded message may be.
const MAX_DECODED_RATIO: usize = 256;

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

/// Gives every site each site's message, in site order, in as many rounds as their length needs.
pub(crate) async fn gather<T: Serialize + DeserializeOwned + Send>(
    mine: T,
    sum: &mut impl SecureSum,
) -> Result<Vec<T>, HistoryError> {
    let bytes = encode(&mine);
    let mut pieces = bytes.chunks(MAX_ROUND_BYTES / sum.site_count()).peekable();
    let mut messages = vec![Vec::new(); sum.site_count()];
    let mut any_has_more = true;
    while any_has_more {
        let piece = pieces.next().unwrap_or_default();
        let framed = [&[u8::from(pieces.peek().is_some())], piece].concat();
        any_has_more = false;
        for (message, framed) in messages.iter_mut().zip(sum.all_gather(framed).await) {
            let (&has_more, piece) = framed.split_first().ok_or(HistoryError::Peer)?;
            any_has_more |= has_more != 0;
            message.extend(piece);
        }
        if messages.iter().map(Vec::len).sum::<usize>() > MAX_GATHERED_BYTES {
            return Err(HistoryError::Peer);
        }
    }
    messages.iter().map(|message| decode(message).ok_or(HistoryError::Peer)).collect()
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("our own types serialise")
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    decode_within(bytes, MAX_GATHERED_BYTES.min(MAX_DECODED_RATIO * bytes.len()))
}

#[cfg(test)]
mod tests {
    use cofit_core::sum::local_sums;
    use futures::executor::block_on;
    use futures::future::join_all;

    use super::*;

    #[test]
    fn a_message_may_be_longer_than_a_round() {
        let message = |site: usize| "x".repeat([0, MAX_ROUND_BYTES / 2, 5][site]);
        let sites = local_sums(3).into_iter();
        let runs =
            sites.map(|mut sum| async move { gather(message(sum.site_index()), &mut sum).await });
        assert!(
            block_on(join_all(runs)).into_iter().all(|all| all.unwrap() == [0, 1, 2].map(message))
        );
    }
}
