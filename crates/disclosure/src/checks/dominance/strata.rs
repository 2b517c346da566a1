//! Lists the sums of strata that could be subtracted from a scan, as everyone less each region but one.
//!
//! This works on rounded totals of the scans' numbers of people, so every site gets the same list. A stratum
//! may stick out of the whole, or overlap another, by a quarter, since a few such people hide nothing.

use std::collections::BTreeSet;

/// The share of a stratum's people that may be outside the whole, or in another stratum. It also allows for
/// the rounding of the totals.
const MAX_STRAY_SHARE: f64 = 0.25;
/// Every sum of some of this many strata is listed. Of more strata, only the sums that leave out at most two are.
const MAX_STRATA_FOR_ALL_SUMS: usize = 6;

/// Returns whether the scan `part` is within the scan `whole`, given how many people any two scans have `shared`.
pub(super) fn is_within(part: usize, whole: usize, shared: &impl Fn(usize, usize) -> f64) -> bool {
    let size = shared(part, part);
    size > 0.0 && shared(part, whole) >= (1.0 - MAX_STRAY_SHARE) * size
}

/// Returns sets of two or more of the `strata` that share nobody. Each has the stratum `needed`, if that is given.
///
/// There can be exponentially many. So it completes a division from each stratum in turn, by adding the
/// largest that fits, and lists the subsets of those.
pub(super) fn disjoint_sets(
    strata: &[usize],
    needed: Option<usize>,
    shared: &impl Fn(usize, usize) -> f64,
) -> BTreeSet<Vec<usize>> {
    let are_disjoint =
        |a: usize, b: usize| shared(a, b) <= MAX_STRAY_SHARE * shared(a, a).min(shared(b, b));
    let mut by_size = strata.to_vec();
    by_size.sort_by(|&a, &b| shared(b, b).total_cmp(&shared(a, a)));
    let complete = |first: usize| {
        let mut division = Vec::new();
        for stratum in needed.into_iter().chain([first]).chain(by_size.iter().copied()) {
            if division.iter().all(|&other| other != stratum && are_disjoint(other, stratum)) {
                division.push(stratum);
            }
        }
        division.sort_unstable();
        division
    };
    let divisions = BTreeSet::from_iter(strata.iter().copied().map(complete));
    let is_wanted = |set: &Vec<usize>| set.len() > 1 && needed.is_none_or(|it| set.contains(&it));
    divisions.into_iter().flat_map(subsets).filter(is_wanted).collect()
}

/// Returns `division` and its subsets, as far as [`MAX_STRATA_FOR_ALL_SUMS`] allows.
fn subsets(division: Vec<usize>) -> BTreeSet<Vec<usize>> {
    let left_out = if division.len() <= MAX_STRATA_FOR_ALL_SUMS { division.len() } else { 2 };
    let mut all = BTreeSet::from([division]);
    for _ in 0..left_out {
        let without = |set: &Vec<usize>, at: usize| [&set[..at], &set[at + 1..]].concat();
        let smaller = all.iter().flat_map(|set| (0..set.len()).map(move |at| without(set, at)));
        all.extend(Vec::from_iter(smaller));
    }
    all
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sums_of_regions_are_found_among_other_strata() {
        // Scans 0 and 1 are the sexes, and 2 to 4 are regions.
        let shared = |a: usize, b: usize| match (a < 2, b < 2) {
            (true, true) => 600.0 * f64::from(a == b),
            (false, false) => 300.0 * f64::from(a == b),
            _ => 150.0,
        };
        let sets = |needed| Vec::from_iter(disjoint_sets(&[0, 1, 2, 3, 4], needed, &shared));
        assert_eq!(sets(None), [&[0, 1][..], &[2, 3], &[2, 3, 4], &[2, 4], &[3, 4]]);
        assert_eq!(sets(Some(4)), [&[2, 3, 4][..], &[2, 4], &[3, 4]]);
    }
}
