//! Finds the people in whom two columns differ at one site.

/// A person whose difference is under this share of the largest at the site does not hide that one.
const MIN_SHARE_OF_LARGEST: f64 = 0.1;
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

/// Returns whether a person with these two values is among the [`differing_people`] in any case.
pub(crate) fn are_far_apart(a: f64, b: f64) -> bool {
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
