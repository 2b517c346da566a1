//! Finds the people in whom two columns differ at one site.

use super::column::Role;
use super::distance::{MIN_DIFFERING_PEOPLE, common_people};
use super::history::Vector;
use super::outlier::Spread;

/// Two columns are alike if over this share of the values of one, zeros aside, is in the other too.
const MIN_UNCHANGED_SHARE: f64 = 0.9;
/// How many values that are not zero each column must have shown, before two can be found unrelated.
const MIN_SAMPLED_VALUES: usize = 64;
/// How many people are compared at once.
const BLOCK_PEOPLE: usize = 512;
/// A person whose difference is under this share of the largest at the site does not hide that one.
pub(crate) const MIN_SHARE_OF_LARGEST: f64 = 0.1;
/// A person whose two values differ by this share of the larger counts whatever the others do, unless the
/// difference is small and neither is zero.
const MIN_SHARE_OF_OWN_VALUE: f64 = 0.5;
/// A difference of up to this many of the columns' standard deviations is *small*.
const MAX_SMALL_DEVIATIONS: f64 = 0.1;
/// Two columns are also alike if their difference has under this share of the variation of either.
const MAX_VARIATION_LEFT: f64 = 0.1;

/// A quarter of the people must differ by this many standard deviations for two columns to
/// [differ widely](differ_widely). Derived: they then leave over [`MAX_VARIATION_LEFT`], with a margin for sampling.
const MIN_WIDE_DEVIATIONS: f64 = 0.8;

/// Returns the positions of the people who carry the difference of two columns.
///
/// Ranks and hazards change a little for everybody if they change much for one person. Such small
/// changes do not count, since the difference of the scans still follows that person's genotypes.
pub(crate) fn differing_people(one: &[f64], other: &[f64]) -> impl Iterator<Item = usize> {
    let largest = one.iter().zip(other).map(|(a, b)| (a - b).abs()).fold(0.0, f64::max);
    let small = MAX_SMALL_DEVIATIONS * deviation(one, other);
    (0..one.len()).filter(move |&person| {
        let (a, b) = (one[person], other[person]);
        are_far_apart(a, b) && (a * b == 0.0 || (a - b).abs() > small)
            || (a - b).abs() > MIN_SHARE_OF_LARGEST * largest
    })
}

/// Counts the [`differing_people`] up to the number that is enough, but those with a small difference only by
/// its square. It also returns whether anybody's is larger.
pub(crate) fn weighted_count(one: &[f64], other: &[f64], people: &[usize]) -> (usize, bool) {
    let small = MAX_SMALL_DEVIATIONS * deviation(one, other);
    let mut weights = people.iter().map(|&at| ((one[at] - other[at]) / small).powi(2).min(1.0));
    let count = weights.clone().sum::<f64>() as usize;
    (count.min(MIN_DIFFERING_PEOPLE), weights.any(|it| it == 1.0))
}

/// Counts the people of a set that has eight to a byte, up to the number that is enough.
pub(crate) fn count_people(mut bits: impl Iterator<Item = u8>) -> usize {
    let add = |sum, byte: u8| {
        Some(sum + byte.count_ones() as usize).filter(|&it| it < MIN_DIFFERING_PEOPLE)
    };
    bits.try_fold(0, add).unwrap_or(MIN_DIFFERING_PEOPLE)
}

/// Returns the lesser standard deviation of two columns, zeros aside.
fn deviation(one: &[f64], other: &[f64]) -> f64 {
    let of = |values| Spread::of(Role::Outcome, values, values).deviation;
    of(one).min(of(other))
}

/// Returns whether most of one column cancels when the other is subtracted, or all but a few people do.
pub(crate) fn are_alike(one: &Vector, other: &Vector, people: usize) -> bool {
    match (one, other) {
        (Vector::Bits(one), Vector::Bits(other)) => return are_alike_sets(one, other),
        (Vector::Bits(set), Vector::Reals(values)) | (Vector::Reals(values), Vector::Bits(set))
            if differs_from_set(values, set) =>
        {
            return false;
        }
        _ => {}
    }
    // Nearly all pairs are unrelated, which the first people show.
    let (mut blocks, mut sampled, mut close) = ([[0.0; BLOCK_PEOPLE]; 2], [0, 0], 0);
    for start in (0..people).step_by(BLOCK_PEOPLE) {
        let range = start..people.min(start + BLOCK_PEOPLE);
        let [a, b] = blocks.each_mut().map(|block| &mut block[..range.len()]);
        one.expand(range.clone(), a);
        other.expand(range, b);
        sampled = [sampled[0] + nonzero(a), sampled[1] + nonzero(b)];
        close += a.iter().zip(&*b).filter(|&(&a, &b)| a != 0.0 && !are_far_apart(a, b)).count();
        if are_unrelated(sampled, close) || start == 0 && differ_widely(one, other) {
            return false;
        }
    }
    let (one, other) = (one.to_vec(people), other.to_vec(people));
    let both = one.iter().zip(&other).filter(|&(&a, &b)| a != 0.0 && b != 0.0);
    let (shared, squares) = both.fold((0, 0.0), |(n, sum), (a, b)| (n + 1, sum + (a - b).powi(2)));
    let variation = shared as f64 * deviation(&one, &other).powi(2);
    if is_most(shared, sampled) && squares < MAX_VARIATION_LEFT * variation {
        return true;
    }
    let differing = Vec::from_iter(differing_people(&one, &other));
    let unchanged = sampled[0] - differing.iter().filter(|&&at| one[at] != 0.0).count();
    leaves_little(differing.len(), unchanged, sampled)
}

/// Returns whether the first members of a `set` show that it is unrelated to these `values`. A rare disease has its
/// first cases among tens of thousands of people, so only the members are looked at.
fn differs_from_set(values: &[f64], set: &[u8]) -> bool {
    let bytes = set.iter().enumerate().filter(|it| *it.1 != 0);
    let members = bytes.flat_map(|(at, &byte)| {
        (0..8).filter(move |bit| byte >> bit & 1 == 1).map(move |bit| 8 * at + bit)
    });
    let sample =
        members.map(|person| values[person]).filter(|&x| x != 0.0).take(MIN_SAMPLED_VALUES);
    let (sampled, close) = sample
        .fold((0, 0), |(all, close), x| (all + 1, close + usize::from(!are_far_apart(x, 1.0))));
    are_unrelated([sampled; 2], close)
}

/// Returns whether an evenly spaced sample shows too many [`differing_people`] for two columns to be alike.
///
/// Two unrelated measurements with a similar mean, such as blood pressures, are never [far apart](are_far_apart). Each such
/// pair would otherwise be compared in full.
fn differ_widely(one: &Vector, other: &Vector) -> bool {
    let (Vector::Reals(one), Vector::Reals(other)) = (one, other) else { return false };
    let spaced = one.iter().zip(other.iter()).step_by(one.len() / (4 * BLOCK_PEOPLE) + 1);
    let (ours, theirs): (Vec<f64>, Vec<f64>) = spaced.filter(|&(a, b)| a * b != 0.0).unzip();
    if ours.len() < BLOCK_PEOPLE {
        return false;
    }
    // The bits of numbers that are not negative are in their order, and the maximum of integers is vectorised.
    let largest =
        one.iter().zip(other.iter()).map(|(a, b)| ((a - b).abs() as f32).to_bits() as i32);
    let largest = f64::from(f32::from_bits(largest.fold(0, i32::max) as u32));
    let least =
        (MIN_WIDE_DEVIATIONS * deviation(&ours, &theirs)).max(MIN_SHARE_OF_LARGEST * largest);
    4 * ours.iter().zip(&theirs).filter(|&(a, b)| (a - b).abs() > least).count() > ours.len()
}

/// Does what [`are_alike`] does for two columns of zeros and ones, by counting bits.
fn are_alike_sets(one: &[u8], other: &[u8]) -> bool {
    let mut counts = [0; 3];
    for (a, b) in one.chunks(BLOCK_PEOPLE / 8).zip(other.chunks(BLOCK_PEOPLE / 8)) {
        for (count, (a, b)) in counts.iter_mut().zip([(a, a), (b, b), (a, b)]) {
            *count += common_people(a, b) as usize;
        }
        if are_unrelated([counts[0], counts[1]], counts[2]) {
            return false;
        }
    }
    let [ours, theirs, both] = counts;
    leaves_little(ours + theirs - 2 * both, both, [ours, theirs])
}

/// Returns whether two columns' first `sampled` values, of which so many are `close`, show them to be unrelated.
fn are_unrelated(sampled: [usize; 2], close: usize) -> bool {
    sampled[0].min(sampled[1]) >= MIN_SAMPLED_VALUES.max(3 * close / 2)
}

/// Returns whether these `people` are most of those for whom one of two columns is `nonzero`.
fn is_most(people: usize, nonzero: [usize; 2]) -> bool {
    people >= MIN_DIFFERING_PEOPLE
        && people as f64 > MIN_UNCHANGED_SHARE * nonzero[0].min(nonzero[1]) as f64
}

/// Returns whether only a few people are `differing`, or most of one column is `unchanged`.
fn leaves_little(differing: usize, unchanged: usize, nonzero: [usize; 2]) -> bool {
    if differing < MIN_DIFFERING_PEOPLE {
        unchanged >= differing.max(1)
    } else {
        is_most(unchanged, nonzero)
    }
}

/// Returns whether two columns are alike among the people who are `called`, and few of those differ by more than
/// a small part of this standard `deviation`.
pub(crate) fn are_alike_among(
    one: &Vector,
    other: &Vector,
    deviation: f64,
    called: &[u8],
    people: usize,
) -> bool {
    // Nearly all pairs are unrelated, which the first people show.
    let (mut blocks, mut differing) = ([[0.0; 8]; 2], 0);
    for (start, &bits) in (0..people).step_by(8).zip(called).filter(|it| *it.1 != 0) {
        let range = start..people.min(start + 8);
        let [a, b] = blocks.each_mut().map(|block| &mut block[..range.len()]);
        one.expand(range.clone(), a);
        other.expand(range, b);
        let differs = |&at: &usize| (a[at] - b[at]).abs() > MAX_SMALL_DEVIATIONS * deviation;
        differing += (0..a.len()).filter(|at| bits >> at & 1 == 1).filter(differs).count();
        if differing >= MIN_SAMPLED_VALUES {
            return false;
        }
    }
    let [one, other] = [one, other].map(|it| Vector::Reals(among(&it.to_vec(people), called)));
    are_alike(&one, &other, people)
}

/// Returns the `values` with zero for everybody whose bit in `called` is not set.
pub(crate) fn among(values: &[f64], called: &[u8]) -> Vec<f64> {
    let of = |(at, &x): (usize, &f64)| if called[at / 8] >> (at % 8) & 1 == 1 { x } else { 0.0 };
    values.iter().enumerate().map(of).collect()
}

fn nonzero(values: &[f64]) -> usize {
    values.iter().filter(|&&x| x != 0.0).count()
}

fn are_far_apart(a: f64, b: f64) -> bool {
    (a - b).abs() > MIN_SHARE_OF_OWN_VALUE * a.abs().max(b.abs())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counting_bits_finds_the_same_columns_alike() {
        let people = 3 * BLOCK_PEOPLE + 5;
        let column =
            |step, end| Vec::from_iter((0..people).map(|at| f64::from(at % step == 0 && at < end)));
        let all = [2, 3, 6, 50, 100, 400]
            .into_iter()
            .flat_map(|step| [600, 1500, people].map(|end| column(step, end)));
        let bits = |values: &[f64]| {
            Vector::Bits(super::super::history::pack(values.iter().map(|&x| x == 1.0)).into())
        };
        let mut alike = 0;
        for (one, other) in
            all.clone().flat_map(|one| all.clone().map(move |other| (one.clone(), other)))
        {
            let found = are_alike(&bits(&one), &bits(&other), people);
            assert_eq!(found, are_alike(&Vector::Reals(one), &Vector::Reals(other), people));
            alike += usize::from(found);
        }
        assert!((19..300).contains(&alike), "{alike}");
    }

    #[test]
    fn small_changes_count_only_where_nobody_has_a_large_one() {
        let differing =
            |other: &[f64]| Vec::from_iter(differing_people(&[9.0, 5.0, 0.1, 0.0], other));
        assert_eq!(differing(&[9.0, 5.01, 0.1, 0.0]), [1]);
        assert_eq!(differing(&[2.0, 5.01, 0.0, 0.0]), [0, 2]);
    }
}
