//! The numbers by which the sites judge whether a column's totals rest on enough people.
//!
//! `cofit_disclosure` lists the sets of people that each column marks. The admission judges them among everybody, and a
//! batch among the people who have calls at each variant.

use crate::SecureSum;
use crate::sum::Forecast;

/// The fewest people over whom a total may be opened, unless it is over nobody. The value is a policy choice.
pub const MIN_SET_PEOPLE: u32 = 10;
/// The number of sets that each shared column marks. It is the same at all sites, whatever their values.
pub const SETS_PER_COLUMN: usize = 4;

/// What one site has of one shared column, among some of its analysed people.
#[derive(Clone, Copy, Default)]
pub struct ColumnTally {
    /// How many of those people are in each of the column's sets.
    pub sizes: [u32; SETS_PER_COLUMN],
    /// The sum of their squared distances from the mean.
    pub squares: f64,
    /// The largest of those squares.
    pub largest_square: f64,
}

/// Takes this site's part of each of some sets, and returns whether each has somebody but under [`MIN_SET_PEOPLE`].
///
/// The first round counts the sites that have enough people alone. Only the sets that it leaves open are counted.
///
/// # Cancel safety
///
/// Dropping the future leaves `sum` out of step with the other sites.
pub async fn are_few(sizes: &[u32], sum: &mut impl SecureSum) -> Vec<bool> {
    let sites = sum.site_count() as u64;
    let votes = sizes.iter().map(|&it| ((it >= MIN_SET_PEOPLE).into(), Forecast::AtMost(sites)));
    let with_enough = sum.sum_fields(votes.collect()).await;
    let open = sizes.iter().zip(&with_enough).filter(|it| *it.1 == 0);
    let forecast = Forecast::AtMost(sites * u64::from(MIN_SET_PEOPLE));
    let totals = sum.sum_fields(open.map(|it| ((*it.0).into(), forecast)).collect()).await;
    let mut are_few = totals.iter().map(|it| (1..MIN_SET_PEOPLE.into()).contains(it));
    with_enough.iter().map(|&sites| sites == 0 && are_few.next() == Some(true)).collect()
}
