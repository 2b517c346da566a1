//! The secure sum, as the statistics see it.
//!
//! Every site runs the same `async` function over its own data, and each `await` on a sum is one
//! round. Sums cannot fail: when a site is lost the whole future is dropped, and later run afresh.
//! Whatever decides the next round's shape must come from totals alone, so that all sites agree.

mod local;

pub use local::{LocalSum, local_sums};

pub trait SecureSum: Send {
    /// How many sites take part.
    fn site_count(&self) -> usize;

    /// This site's place among them.
    fn site_index(&self) -> usize;

    /// Adds integers, at 8 bytes each. The caller proves that no total leaves the range of `i64`.
    fn sum_i64(&mut self, mine: Vec<i64>) -> impl Future<Output = Vec<i64>> + Send;

    /// Adds finite numbers below 2^240 exactly (to 2^-256) and rounds once, at 64 bytes each.
    /// For the once-per-scan sums, whose scale is not known beforehand.
    fn sum_f64(&mut self, mine: Vec<f64>) -> impl Future<Output = Vec<f64>> + Send;

    /// Shows every site each site's short statement, in site order, in two rounds.
    /// The coordinator can neither read nor alter them, but sees their total length.
    fn all_gather(&mut self, mine: Vec<u8>) -> impl Future<Output = Vec<Vec<u8>>> + Send {
        async move {
            let mut lengths = vec![0; self.site_count()];
            lengths[self.site_index()] = mine.len() as i64;
            let lengths = self.sum_i64(lengths).await;
            let lengths: Vec<usize> =
                lengths.iter().map(|&bytes| bytes.clamp(0, MAX_GATHERED_BYTES) as usize).collect();
            let words_in = |lengths: &[usize]| lengths.iter().map(|n| n.div_ceil(8)).sum::<usize>();

            let mut words = vec![0; words_in(&lengths).min(MAX_GATHERED_BYTES as usize / 8)];
            let my_words = words.iter_mut().skip(words_in(&lengths[..self.site_index()]));
            for (word, bytes) in my_words.zip(mine.chunks(8)) {
                let mut padded = [0; 8];
                padded[..bytes.len()].copy_from_slice(bytes);
                *word = i64::from_le_bytes(padded);
            }
            let mut words = self.sum_i64(words).await.into_iter();
            let mut statement = |length: usize| {
                let words = words.by_ref().take(length.div_ceil(8));
                words.flat_map(i64::to_le_bytes).take(length).collect()
            };
            lengths.iter().map(|&length| statement(length)).collect()
        }
    }
}

/// Statements are cut off beyond this, over all sites, so that no peer sizes our memory.
const MAX_GATHERED_BYTES: i64 = 32 << 20;

#[cfg(test)]
mod tests {
    use futures::executor::block_on;
    use futures::future::join_all;

    use super::*;

    #[test]
    fn every_site_sees_every_statement() {
        let statements = [b"nine byte".to_vec(), Vec::new(), vec![255; 16]];
        let sites = local_sums(3).into_iter().zip(statements.clone());
        let seen = block_on(join_all(
            sites.map(|(mut sum, mine)| async move { sum.all_gather(mine).await }),
        ));
        assert!(seen.iter().all(|all| *all == statements));
    }
}
