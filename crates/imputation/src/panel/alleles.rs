//! Pools one variant's minority allele counts over its block's tree.

use super::cluster::Clustering;
use super::{PanelVariant, count};
use crate::model::{AllelePool, NodeIndex, PooledVariant, StateTree};

/// Reduces a variant to each state's majority allele, and minority counts of at least `min_pool`
/// people.
pub(super) fn pool_alleles(
    variant: &PanelVariant,
    clustering: &Clustering,
    min_pool: u32,
) -> PooledVariant {
    let mut carriers = vec![0_u32; clustering.states.len()];
    variant
        .minor
        .for_each(|haplotype| carriers[clustering.state_of[haplotype as usize] as usize] += 1);

    let (mut majority_changes, mut mostly_alt) = (Vec::new(), false);
    let mut minorities = [Vec::new(), Vec::new()];
    for (state, (members, &carriers)) in clustering.members.iter().zip(&carriers).enumerate() {
        let mostly_minor = 2 * carriers as usize > members.len();
        if mostly_alt != (mostly_minor == variant.minor_is_alt) {
            mostly_alt = !mostly_alt;
            majority_changes.push(state as u32);
        }
        if carriers != 0 && carriers as usize != members.len() {
            let minority_members =
                members.iter().filter(|&&member| variant.minor.contains(member) != mostly_minor);
            minorities[usize::from(mostly_alt)]
                .extend(minority_members.map(|&member| (state as u32, member)));
        }
    }

    let mut aggregator =
        AlleleAggregator { tree: &clustering.tree, min_pool, mostly_alt: false, pools: Vec::new() };
    for (mostly_alt, minority) in [false, true].into_iter().zip(&minorities) {
        aggregator.mostly_alt = mostly_alt;
        // Fewer than `min_pool` people remain at the root, and their count is not published.
        aggregator.descend(clustering.tree.root(), minority);
    }
    PooledVariant { locus: variant.locus.clone(), majority_changes, pools: aggregator.pools }
}

/// Merges minority counts up the tree until each has enough people.
struct AlleleAggregator<'a> {
    tree: &'a StateTree,
    min_pool: u32,
    mostly_alt: bool,
    pools: Vec<AllelePool>,
}

impl AlleleAggregator<'_> {
    /// Creates a pool at each node, up to `node`, where the unpooled `(state, haplotype)` pairs
    /// reach `min_pool` people. Returns the haplotypes left over.
    ///
    /// A state with no minority joins a pool just as any other does. Otherwise the pools would
    /// reveal which states have minority carriers.
    fn descend(&mut self, node: NodeIndex, minority: &[(u32, u32)]) -> Vec<u32> {
        let mut members: Vec<u32> = match self.tree.children(node) {
            Some([left, right]) if minority.len() >= self.min_pool as usize => {
                let boundary = self.tree.span(left).end;
                let halves =
                    minority.split_at(minority.partition_point(|&(state, _)| state < boundary));
                [self.descend(left, halves.0), self.descend(right, halves.1)].concat()
            }
            _ => minority.iter().map(|&(_, member)| member).collect(),
        };
        members.sort_unstable();
        let minority = count(&members);
        if minority.people >= self.min_pool {
            self.pools.push(AllelePool { node, mostly_alt: self.mostly_alt, minority });
            members.clear();
        }
        members
    }
}
