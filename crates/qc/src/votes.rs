//! Counts the sites' votes, so that only the number of votes is revealed.

use cofit_core::SecureSum;

/// Returns how many sites said yes to each question.
pub(crate) async fn count<const N: usize>(mine: [bool; N], sum: &mut impl SecureSum) -> [i64; N] {
    let totals = sum.sum_i64(mine.map(i64::from).to_vec()).await;
    std::array::from_fn(|question| totals[question])
}

/// Returns for each question whether more sites gave the other answer than gave this site's. `None`
/// abstains.
pub(crate) async fn outvoted(answers: &[Option<bool>], sum: &mut impl SecureSum) -> Vec<bool> {
    let ballot = answers.iter().flat_map(|&answer| [answer == Some(false), answer == Some(true)]);
    let totals = sum.sum_i64(ballot.map(i64::from).collect()).await;
    let is_outvoted = |(answer, totals): (&Option<bool>, &[i64])| {
        answer.is_some_and(|yes| totals[usize::from(yes)] < totals[usize::from(!yes)])
    };
    answers.iter().zip(totals.chunks(2)).map(is_outvoted).collect()
}
