//! Defines the interface through which the statistics use secure aggregation.
//!
//! Every site runs the same `async` function over its own data, and each `await` on a sum is one
//! round. Sums cannot fail: when a site is lost, the whole future is dropped and later run again
//! from the start. The length of each round's vector must depend on earlier totals alone, so that
//! all sites agree on it.

mod fields;
mod local;
mod lockstep;

pub use fields::{FieldPart, Fields, Forecast, ProvedRun};
pub use local::{LocalSum, local_sums};
pub use lockstep::{SharedSum, in_lockstep, side_by_side};

/// Adds vectors across sites, so that every site learns the total and nothing else.
///
/// An implementation must check each total, and never return one whose length differs from that of
/// this site's vector.
///
/// # Cancel safety
///
/// No method is cancel safe. A site that drops a round's future is out of step with the others, so
/// the whole computation must be dropped with it.
pub trait SecureSum: Send {
    /// Returns the number of sites that take part.
    fn site_count(&self) -> usize;

    /// Returns this site's index among them.
    fn site_index(&self) -> usize;

    /// Adds integers element by element, at 8 bytes each on the wire.
    ///
    /// The caller must ensure that no total leaves the range of `i64`.
    fn sum_i64(&mut self, mine: Vec<i64>) -> impl Future<Output = Vec<i64>> + Send;

    /// Adds integers exactly, as [`Self::sum_i64`] does, but sends only as many bits of each as the
    /// forecast of its total calls for.
    ///
    /// The totals are the same under any forecasts. The caller must ensure that none leaves the range
    /// of `i64`. Without fields it takes no round, but counts as a step [in lockstep](in_lockstep).
    fn sum_fields(&mut self, mine: Fields) -> impl Future<Output = Vec<i64>> + Send {
        async { if mine.is_empty() { Vec::new() } else { self.sum_i64(mine.into_values()).await } }
    }

    /// Adds finite numbers below 2^240 element by element, at 64 bytes each on the wire.
    ///
    /// The sum is exact to 2^-256 and is rounded once. It is meant for the sums that a scan needs
    /// only once, whose scale is not known beforehand.
    fn sum_f64(&mut self, mine: Vec<f64>) -> impl Future<Output = Vec<f64>> + Send;

    /// Waits until every computation that shares these rounds has come here too, or has ended. It takes no
    /// round, and only [`in_lockstep`] has any to wait for.
    fn wait_for_others(&mut self) -> impl Future<Output = ()> + Send {
        async {}
    }

    /// Gives every site each site's short message, in site order. This takes two rounds, or one if all
    /// messages are empty.
    ///
    /// The coordinator can neither read nor alter the messages, but it sees their total length.
    fn all_gather(&mut self, mine: Vec<u8>) -> impl Future<Output = Vec<Vec<u8>>> + Send {
        self.all_gather_within(mine, 0)
    }

    /// Does what [`Self::all_gather`] does, but in one round if no message has more than `usual_bytes`.
    ///
    /// That number must be the same at all sites. Each uploads as many bytes for every site.
    fn all_gather_within(
        &mut self,
        mine: Vec<u8>,
        usual_bytes: usize,
    ) -> impl Future<Output = Vec<Vec<u8>>> + Send {
        async move {
            let (sites, me) = (self.site_count(), self.site_index());
            // Each site has a slot for its message's length, and for as much of the message as fits.
            let slot_words = 1 + usual_bytes.min(MAX_SLOTS_BYTES / sites).div_ceil(8);
            let (head, tail) = mine.split_at(mine.len().min(8 * (slot_words - 1)));
            let mut slots = vec![0; sites * slot_words];
            slots[me * slot_words] = mine.len() as i64;
            pack(head, slots.iter_mut().skip(me * slot_words + 1));
            let (mut messages, mut tails) = (Vec::new(), Vec::new());
            for slot in self.sum_i64(slots).await.chunks(slot_words) {
                let length = slot[0].clamp(0, MAX_GATHERED_BYTES) as usize;
                let head = Vec::from_iter(unpack(slot[1..].iter().copied(), length));
                tails.push(length - head.len());
                messages.push(head);
            }
            if tails.iter().all(|&length| length == 0) {
                return messages;
            }
            let words_in = |lengths: &[usize]| lengths.iter().map(|n| n.div_ceil(8)).sum::<usize>();
            let mut words = vec![0; words_in(&tails).min(MAX_GATHERED_BYTES as usize / 8)];
            pack(tail, words.iter_mut().skip(words_in(&tails[..me])));
            let mut words = self.sum_i64(words).await.into_iter();
            for (message, length) in messages.iter_mut().zip(tails) {
                message.extend(unpack(words.by_ref().take(length.div_ceil(8)), length));
            }
            messages
        }
    }
}

/// Writes `bytes` to the first of `words`, eight to each.
fn pack<'a>(bytes: &[u8], words: impl Iterator<Item = &'a mut i64>) {
    for (word, bytes) in words.zip(bytes.chunks(8)) {
        let mut padded = [0; 8];
        padded[..bytes.len()].copy_from_slice(bytes);
        *word = i64::from_le_bytes(padded);
    }
}

/// Returns up to `length` bytes from `words`.
fn unpack(words: impl Iterator<Item = i64>, length: usize) -> impl Iterator<Item = u8> {
    words.flat_map(i64::to_le_bytes).take(length)
}

/// The most bytes of all sites' slots in the first round of a gather. Beyond that, empty slots would take
/// longer to upload than a second round.
const MAX_SLOTS_BYTES: usize = 64 << 10;

/// The total length at which gathered messages are truncated, so that a peer cannot make this site
/// allocate without limit.
const MAX_GATHERED_BYTES: i64 = 32 << 20;

#[cfg(test)]
mod tests {
    use futures::executor::block_on;
    use futures::future::join_all;

    use super::*;

    #[test]
    fn every_site_sees_every_message() {
        let messages = [b"nine byte".to_vec(), Vec::new(), vec![255; 16]];
        for usual_bytes in [0, 8, 9, 16, 100] {
            let sites = local_sums(3).into_iter().zip(messages.clone());
            let seen = block_on(join_all(sites.map(|(mut sum, mine)| async move {
                sum.all_gather_within(mine, usual_bytes).await
            })));
            assert!(seen.iter().all(|all| *all == messages));
        }
    }
}
