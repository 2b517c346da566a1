//! Finds the parts of a site's people that may count another allele than the rest.
//!
//! A variant that one batch reverses is half right at the site, so neither its linkage nor its frequency need
//! oppose the other sites'. A batch's people are next to each other in the store, and in a file that bcftools has
//! merged. So slices of the people are put into groups that contradict each other, and each group is judged
//! against the other sites' votes as if it were the whole site. It learns its own weights, so it may be of any
//! ancestry.

use cofit_core::VariantIndex;

use super::MIN_VOTE_CALLS;
use super::linkage::{Slice, neighbour_pairs, shrinkage};

/// Two slices contradict each other if their linkages lie beyond a secret limit in this range on both sides of
/// zero, or if their frequencies lie as far towards both ends. Among 64 people, that is four standard errors.
pub(super) const CONTRADICTION_LIMITS: [f64; 2] = [0.45, 0.55];

/// What was measured in some of a site's people.
pub(super) struct Group {
    pub linkages: Vec<f64>,
    /// The [lean](super::frequency::lean) of each variant's frequency.
    pub leans: Vec<f64>,
}

impl Group {
    /// Joins some `slices`, which have measured these `pairs`. Their mean correlation is shrunk by all their carriers together, since one slice alone
    /// has too few to vouch for an uncommon allele.
    fn of(slices: &[&Slice], pairs: &[[usize; 2]]) -> Self {
        let counts = Vec::from_iter((0..slices[0].counts.len()).map(|at| {
            [0, 1, 2]
                .map(|kind| slices.iter().map(|it| f64::from(it.counts[at][kind])).sum::<f64>())
        }));
        let shrinkages = Vec::from_iter(
            counts.iter().map(|[called, one, two]| shrinkage(one.min(called - two))),
        );
        let mut linkages = Vec::from_iter(slices[0].correlations.values());
        for slice in &slices[1..] {
            linkages.iter_mut().zip(slice.correlations.values()).for_each(|(sum, it)| *sum += it);
        }
        for (linkage, &[a, b]) in linkages.iter_mut().zip(pairs) {
            *linkage = *linkage / slices.len() as f64 * shrinkages[a].min(shrinkages[b]);
        }
        let lean = |&[called, one, two]: &[f64; 3]| {
            if called < f64::from(MIN_VOTE_CALLS) { 0.0 } else { (one + two) / called - 1.0 }
        };
        Self { linkages, leans: counts.iter().map(lean).collect() }
    }
}

/// Puts each slice into the first group that it does not contradict beyond `limit`. Returns no group if there is
/// only one.
pub(super) fn contradicting_groups(
    slices: &[Slice],
    variants: &[VariantIndex],
    limit: f64,
) -> Vec<Group> {
    let side = |&value: &f64| i8::from(value > limit) - i8::from(value < -limit);
    let pairs = Vec::from_iter(neighbour_pairs(variants));
    let mut groups = Vec::<(Vec<&Slice>, Vec<Vec<i8>>)>::new();
    for slice in slices {
        let Group { linkages, leans } = Group::of(&[slice], &pairs);
        let sides = Vec::from_iter(linkages.iter().chain(&leans).map(side));
        let agrees =
            |other: &Vec<i8>| sides.iter().zip(other).fold(true, |all, (a, b)| all & (a * b >= 0));
        match groups.iter_mut().find(|group| group.1.iter().all(agrees)) {
            Some((members, their_sides)) => {
                members.push(slice);
                their_sides.push(sides);
            }
            None => groups.push((vec![slice], vec![sides])),
        }
    }
    let are_several = groups.len() > 1;
    groups.iter().filter(|_| are_several).map(|group| Group::of(&group.0, &pairs)).collect()
}
