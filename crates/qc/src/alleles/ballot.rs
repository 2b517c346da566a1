//! Casts and counts the sites' votes, many to a word.

use cofit_core::{Digest, SecureSum};

/// The source of a site's secret limits.
#[derive(Clone, Copy)]
pub(super) struct SecretLimits(pub Digest);

impl SecretLimits {
    /// Returns the limit in `range` for one question.
    pub(super) fn draw(self, question: &impl serde::Serialize, [low, high]: [f64; 2]) -> f64 {
        let random = Digest::of("cofit limit of a vote", &(self.0, question)).0[0];
        low + (high - low) * f64::from(random) / 255.0
    }

    /// Returns whether `value` is below that limit, which it draws only if it must.
    pub(super) fn is_below(
        self,
        value: f64,
        question: &impl serde::Serialize,
        range: [f64; 2],
    ) -> bool {
        value < range[0] || value < range[1] && value < self.draw(question, range)
    }
}

/// Returns the sites' totals of numbers that are at most `max_each`. An empty list takes no round.
pub(super) async fn count(mine: &[u8], max_each: usize, sum: &mut impl SecureSum) -> Vec<i32> {
    if mine.is_empty() {
        return Vec::new();
    }
    let bits = (max_each * sum.site_count()).ilog2() as usize + 1;
    let pack = |part: &[u8]| part.iter().rev().fold(0, |word, &it| word << bits | i64::from(it));
    let words = sum.sum_i64(mine.chunks(63 / bits).map(pack).collect()).await;
    let unpack = |word: i64| (0..63 / bits).map(move |at| word >> (at * bits) & ((1 << bits) - 1));
    words.into_iter().flat_map(unpack).map(|total| total as i32).take(mine.len()).collect()
}

/// Returns by how many the other sites' votes for yes exceed those for no. A vote is 1 or -1, and 0
/// abstains. The numbers of votes on either side are not opened.
pub(super) async fn others_margins(mine: &[i8], sum: &mut impl SecureSum) -> Vec<i32> {
    let sites = sum.site_count() as i32;
    let totals = count(&Vec::from_iter(mine.iter().map(|&vote| (vote + 1) as u8)), 2, sum).await;
    totals.into_iter().zip(mine).map(|(total, &own)| total - sites - i32::from(own)).collect()
}

/// Returns such a margin as a share of the other sites among a variant's `holders`.
pub(super) fn share_of_others(margin: i32, holders: usize) -> f64 {
    f64::from(margin) / holders.saturating_sub(1).max(2) as f64
}
