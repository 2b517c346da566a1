//! Counts the sites' votes, so that only the number of votes is revealed.

use cofit_core::SecureSum;

/// Returns how many sites said yes to each question.
pub(crate) async fn count<const N: usize>(mine: [bool; N], sum: &mut impl SecureSum) -> [i64; N] {
    let totals = sum.sum_i64(mine.map(i64::from).to_vec()).await;
    std::array::from_fn(|question| totals[question])
}
