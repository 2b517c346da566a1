//! Finds the sites' lists that are on another genome build, before the lists are merged.

use std::ops::Range;

use super::VariantList;
use crate::{Overlap, alleles_clash};

/// The number of a chromosome's positions that are looked up in every other list. It was not tuned.
const MAX_POSITION_SAMPLES: usize = 100;
/// The number of shared positions below which no list is judged to be on another build.
const MIN_SHARED_POSITIONS: usize = 10;
/// The clashes that lists of one build may have for every hundred equal variants. It is a judgement.
const MAX_CLASH_PERCENT: u64 = 2;

fn evenly_spaced(range: Range<u32>, most: usize) -> impl Iterator<Item = u32> {
    let step = range.len().div_ceil(most).max(1);
    range.step_by(step)
}

/// Says of each list whether its part of one chromosome is on another genome build than the rest.
///
/// That is so if it has under a tenth of the positions that most lists share, and those are under
/// a tenth of its own. A sparse array fails only the first test, and sequencing only the second.
pub(super) fn on_another_build(parts: &[(&VariantList, Range<u32>)]) -> Vec<bool> {
    let (mut shared, mut held, mut own) = (0, vec![0; parts.len()], Vec::new());
    for (list, range) in parts {
        let (before, mut sampled) = (shared, 0);
        for index in evenly_spaced(range.clone(), MAX_POSITION_SAMPLES) {
            let holds = |&number: &usize| {
                let (other, range) = &parts[number];
                !other.at_position(range, list.position(index)).is_empty()
            };
            let holders: Vec<usize> = (0..parts.len()).filter(holds).collect();
            if 2 * holders.len() > parts.len() {
                shared += 1;
                holders.into_iter().for_each(|number| held[number] += 1);
            }
            sampled += 1;
        }
        own.push((shared - before, sampled));
    }
    let is_apart = |(held, (own_shared, sampled)): (usize, (usize, usize))| {
        shared >= MIN_SHARED_POSITIONS && 10 * held < shared && 10 * own_shared < sampled
    };
    held.into_iter().zip(own).map(is_apart).collect()
}

/// Adds to `overlap` the positions at which one list's part of a chromosome has the alleles of the
/// `others`, and those at which it has other ones. On another build, most shared positions are chance,
/// and their alleles differ.
pub(super) fn compare_alleles(
    (list, range): &(&VariantList, Range<u32>),
    others: &[&(&VariantList, Range<u32>)],
    overlap: &mut Overlap,
) {
    for own in range.clone().map(|index| list.get(index)) {
        let theirs = others.iter().flat_map(|(other, range)| {
            other.at_position(range, own.position).map(|index| other.get(index))
        });
        if theirs.clone().any(|it| it.same_alleles(&own) || it.same_alleles(&own.swapped())) {
            overlap.matched += 1;
        } else {
            overlap.clashes += u64::from(alleles_clash(own, theirs));
        }
    }
}

/// Returns whether the counts of all chromosomes show that a list is on the others' build.
pub(super) fn shares_build(overlap: &Overlap) -> bool {
    overlap.matched >= MIN_SHARED_POSITIONS as u64
        && 100 * overlap.clashes <= MAX_CLASH_PERCENT * overlap.matched
}
