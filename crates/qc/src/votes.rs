//! Counts the sites' votes, so that only the number of votes is revealed.

use cofit_core::SecureSum;

/// Returns how many sites said yes to each question.
pub(crate) async fn count<const N: usize>(mine: [bool; N], sum: &mut impl SecureSum) -> [i64; N] {
    let totals = sum.sum_i64(mine.map(i64::from).to_vec()).await;
    std::array::from_fn(|question| totals[question])
}

/// Returns for each question how many sites said no, and how many yes. `None` abstains.
pub(crate) async fn tally(answers: &[Option<bool>], sum: &mut impl SecureSum) -> Vec<[i64; 2]> {
    let ballot = answers.iter().flat_map(|&answer| [answer == Some(false), answer == Some(true)]);
    sum.sum_i64(ballot.map(i64::from).collect()).await.as_chunks().0.to_vec()
}

/// Returns whether more sites gave the other answer than gave this site's. `None` abstains.
pub(crate) async fn is_outvoted(answer: Option<bool>, sum: &mut impl SecureSum) -> bool {
    let totals = tally(&[answer], sum).await[0];
    answer.is_some_and(|yes| totals[usize::from(yes)] < totals[usize::from(!yes)])
}
