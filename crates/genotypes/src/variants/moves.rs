//! Finds the variants of an earlier list in a later one, which may be of another genome build.

use std::collections::HashMap;

use cofit_core::VariantIndex;

use super::{Variant, VariantList};

/// Left-alignment or a change of strand is taken to move a variant by at most this many bases. It is a choice.
const MAX_SHIFT_BASES: u32 = 200;

/// Where the variants of an earlier list are in a later one.
pub struct VariantMoves {
    /// The later index of each earlier variant that has the same place or ID there, and whether its REF changed.
    found: Vec<Option<(VariantIndex, bool)>>,
    /// The later variants that no earlier one was found at, in ascending order.
    others: Vec<VariantIndex>,
    /// For each earlier variant that was not found, the range of `others` that it may have become.
    lost: Vec<(VariantIndex, std::ops::Range<u32>)>,
}

impl VariantMoves {
    /// Describes a list of `count` variants that has not changed.
    pub fn none(count: u32) -> Self {
        let found = (0..count).map(|index| Some((index, false))).collect();
        Self { found, others: Vec::new(), lost: Vec::new() }
    }

    /// Describes lists of these lengths, of which nothing else is known.
    pub fn unknown(earlier: u32, later: u32) -> Self {
        let lost = (0..earlier).map(|index| (index, 0..later)).collect();
        Self { found: vec![None; earlier as usize], others: (0..later).collect(), lost }
    }

    /// Compares two lists. They are of one build if half of the shorter one's variants have kept their places.
    pub fn between(earlier: &VariantList, later: &VariantList) -> Self {
        let (mut found, chromosomes) =
            (vec![None; earlier.len() as usize], later.chromosomes_by_key());
        let pairs = Vec::from_iter(
            (earlier.chromosomes_by_key().into_iter())
                .map(|(key, own)| (own, chromosomes.get(&key).cloned().unwrap_or_default())),
        );
        let mut is_taken = vec![false; later.len() as usize];
        for (own, there) in &pairs {
            for index in own.clone() {
                let (old, here) =
                    (earlier.get(index), later.at_position(there, earlier.position(index)));
                let with = |alleles: [&str; 2]| {
                    here.clone().find(|&it| alleles_of(later.get(it)) == alleles)
                };
                found[index as usize] = with([old.reference, old.alternate])
                    .map(|it| (it, false))
                    .or_else(|| with([old.alternate, old.reference]).map(|it| (it, true)));
            }
        }
        let is_same_build =
            2 * found.iter().flatten().count() >= earlier.len().min(later.len()) as usize;
        if !is_same_build {
            found.fill(None);
        }
        found.iter().flatten().for_each(|it| is_taken[it.0 as usize] = true);

        // An ID that several variants share, as the alleles of one site do, names none of them.
        let free = (0..).zip(later.iter()).filter(|it| !is_taken[it.0 as usize]);
        let new_ids = unique_ids(free);
        let missed = (0..).zip(earlier.iter()).filter(|it| found[it.0 as usize].is_none());
        for (id, old) in unique_ids(missed) {
            if let (Some(old), Some(&Some(new))) = (old, new_ids.get(id)) {
                found[old as usize] =
                    Some((new, earlier.get(old).reference != later.get(new).reference));
                is_taken[new as usize] = true;
            }
        }

        let others = Vec::from_iter((0..later.len()).filter(|&it| !is_taken[it as usize]));
        let place = |index: VariantIndex| others.partition_point(|&it| it < index) as u32;
        let mut lost = Vec::new();
        for (own, there) in pairs {
            for index in own.filter(|&it| found[it as usize].is_none()) {
                let position = earlier.position(index);
                let first = later
                    .partition_point(&there, |at| at < position.saturating_sub(MAX_SHIFT_BASES));
                let end = later
                    .partition_point(&there, |at| at <= position.saturating_add(MAX_SHIFT_BASES));
                lost.push((
                    index,
                    if is_same_build { place(first)..place(end) } else { 0..others.len() as u32 },
                ));
            }
        }
        Self { found, others, lost }
    }

    /// Returns the later index of an earlier variant, and whether its REF has changed, if it was found.
    pub fn find(&self, earlier: VariantIndex) -> Option<(VariantIndex, bool)> {
        *self.found.get(earlier as usize)?
    }

    /// Yields each later variant that is, or may be, one of the earlier ones that are `wanted`.
    pub fn possible(
        &self,
        wanted: impl Fn(VariantIndex) -> bool,
    ) -> impl Iterator<Item = VariantIndex> {
        // Each range adds one at its start and takes one away at its end, so the time is linear.
        let mut steps = vec![0_i64; self.others.len() + 1];
        for (_, range) in self.lost.iter().filter(|it| wanted(it.0)) {
            steps[range.start as usize] += 1;
            steps[range.end as usize] -= 1;
        }
        let mut ranges = 0;
        let covered = self.others.iter().zip(steps).filter_map(move |(&index, step)| {
            ranges += step;
            (ranges > 0).then_some(index)
        });
        let found = (0..).zip(&self.found).filter(move |it| wanted(it.0));
        found.filter_map(|it| Some(it.1.as_ref()?.0)).chain(covered)
    }
}

fn alleles_of(variant: Variant<'_>) -> [&str; 2] {
    [variant.reference, variant.alternate]
}

/// Maps each ID to its variant's index, or to `None` if several have it.
fn unique_ids<'a>(
    variants: impl Iterator<Item = (VariantIndex, Variant<'a>)>,
) -> HashMap<&'a str, Option<VariantIndex>> {
    let mut ids = HashMap::new();
    for (index, variant) in variants.filter(|it| !matches!(it.1.id, "" | ".")) {
        ids.entry(variant.id).and_modify(|it| *it = None).or_insert(Some(index));
    }
    ids
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Makes a list from `POS ID REF ALT` on one chromosome.
    fn list(lines: &[&str]) -> VariantList {
        VariantList::from_iter(lines.iter().map(|line| {
            let [position, id, reference, alternate] = line.split(' ').collect::<Vec<_>>()[..]
            else {
                panic!("{line}")
            };
            Variant {
                chromosome: "1",
                position: position.parse().unwrap(),
                id,
                reference,
                alternate,
            }
        }))
    }

    fn possible(moves: &VariantMoves, earlier: VariantIndex) -> Vec<VariantIndex> {
        moves.possible(|it| it == earlier).collect()
    }

    #[test]
    fn within_a_build_a_lost_variant_can_only_have_become_a_new_neighbour() {
        let earlier = list(&["1000 . A G", "2000 . C T", "3000 . AT A", "9000 . G T"]);
        let later = list(&["500 . A C", "1000 . A G", "2000 . T C", "2990 . CT C", "5000 . G T"]);
        let moves = VariantMoves::between(&earlier, &later);
        assert_eq!([0, 1, 2].map(|it| moves.find(it)), [Some((1, false)), Some((2, true)), None]);
        assert_eq!(
            [0, 1, 2, 3].map(|it| possible(&moves, it)),
            [vec![1], vec![2], vec![3], vec![]]
        );
    }

    #[test]
    fn across_builds_a_variant_without_an_id_can_be_any_that_has_none() {
        let earlier = list(&["1000 rs1 A G", "2000 . C T", "3000 . A G"]);
        let later = list(&["3000 rs1 A G", "4000 . C T", "5000 . A G"]);
        let moves = VariantMoves::between(&earlier, &later);
        assert_eq!([0, 1, 2].map(|it| possible(&moves, it)), [vec![0], vec![1, 2], vec![1, 2]]);
        assert_eq!(possible(&VariantMoves::unknown(3, 3), 0), [0, 1, 2]);
    }
}
