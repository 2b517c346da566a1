//! Finds the people in whom two columns differ at one site.

use super::distance::MIN_DIFFERING_PEOPLE;
use super::history::Vector;

/// Two columns are alike if over this share of the values of one, zeros aside, is in the other too.
const MIN_UNCHANGED_SHARE: f64 = 0.9;
/// How many values that are not zero each column must have shown, before two can be found unrelated.
const MIN_SAMPLED_VALUES: usize = 64;
/// How many people are compared at once.
const BLOCK_PEOPLE: usize = 512;
/// A person whose difference is under this share of the largest at the site does not hide that one.
pub(crate) const MIN_SHARE_OF_LARGEST: f64 = 0.1;
/// A person whose two values differ by this share of the larger always counts, whatever the others do.
const MIN_SHARE_OF_OWN_VALUE: f64 = 0.5;

/// Returns the positions of the people who carry the difference of two columns.
///
/// Ranks and hazards change a little for everybody if they change much for one person. Such small
/// changes do not count, since the difference of the scans still follows that person's genotypes.
pub(crate) fn differing_people(one: &[f64], other: &[f64]) -> impl Iterator<Item = usize> {
    let largest = one.iter().zip(other).map(|(a, b)| (a - b).abs()).fold(0.0, f64::max);
    (0..one.len()).filter(move |&person| {
        let (a, b) = (one[person], other[person]);
        are_far_apart(a, b) || (a - b).abs() > MIN_SHARE_OF_LARGEST * largest
    })
}

/// Returns whether most of one column cancels when the other is subtracted, or all but a few people do.
pub(crate) fn are_alike(one: &Vector, other: &Vector, people: usize) -> bool {
    // Nearly all pairs are unrelated, which the first people show.
    let (mut blocks, mut sampled, mut close) = ([[0.0; BLOCK_PEOPLE]; 2], [0, 0], 0);
    for start in (0..people).step_by(BLOCK_PEOPLE) {
        let range = start..people.min(start + BLOCK_PEOPLE);
        let [a, b] = blocks.each_mut().map(|block| &mut block[..range.len()]);
        one.expand(range.clone(), a);
        other.expand(range, b);
        sampled = [sampled[0] + nonzero(a), sampled[1] + nonzero(b)];
        close += a.iter().zip(&*b).filter(|&(&a, &b)| a != 0.0 && !are_far_apart(a, b)).count();
        if sampled[0].min(sampled[1]) >= MIN_SAMPLED_VALUES.max(3 * close / 2) {
            return false;
        }
    }
    let (one, other) = (one.to_vec(people), other.to_vec(people));
    let differing = Vec::from_iter(differing_people(&one, &other));
    let unchanged = sampled[0] - differing.iter().filter(|&&at| one[at] != 0.0).count();
    if differing.len() < MIN_DIFFERING_PEOPLE {
        return unchanged >= differing.len().max(1);
    }
    unchanged >= MIN_DIFFERING_PEOPLE
        && unchanged as f64 > MIN_UNCHANGED_SHARE * sampled[0].min(sampled[1]) as f64
}

fn nonzero(values: &[f64]) -> usize {
    values.iter().filter(|&&x| x != 0.0).count()
}

/// Returns whether a person with these two values is among the [`differing_people`] in any case.
fn are_far_apart(a: f64, b: f64) -> bool {
    (a - b).abs() > MIN_SHARE_OF_OWN_VALUE * a.abs().max(b.abs())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_changes_count_only_where_nobody_has_a_large_one() {
        let differing =
            |other: &[f64]| Vec::from_iter(differing_people(&[9.0, 5.0, 0.1, 0.0], other));
        assert_eq!(differing(&[9.0, 5.01, 0.1, 0.0]), [1]);
        assert_eq!(differing(&[2.0, 5.01, 0.0, 0.0]), [0, 2]);
    }
}
