//! Pools one variant's alleles over its block's tree.

use super::cluster::Clustering;
use super::{PanelVariant, count};
use crate::model::{Node, Pool, PooledVariant, Tree};

pub fn pool_alleles(
    variant: &PanelVariant,
    clustering: &Clustering,
    min_pool: u32,
) -> PooledVariant {
    let mut carriers = vec![0_u32; clustering.states.len()];
    variant
        .minor
        .for_each(|haplotype| carriers[clustering.state_of[haplotype as usize] as usize] += 1);

    let (mut turns, mut mostly_alt) = (Vec::new(), false);
    let mut minorities = [Vec::new(), Vec::new()];
    for (state, (members, &carriers)) in clustering.members.iter().zip(&carriers).enumerate() {
        let mostly_minor = 2 * carriers as usize > members.len();
        if mostly_alt != (mostly_minor == variant.minor_is_alt) {
            mostly_alt = !mostly_alt;
            turns.push(state as u32);
        }
        if carriers != 0 && carriers as usize != members.len() {
            let odd =
                members.iter().filter(|&&member| variant.minor.contains(member) != mostly_minor);
            minorities[usize::from(mostly_alt)].extend(odd.map(|&member| (state as u32, member)));
        }
    }

    let mut pooler =
        Pooler { tree: &clustering.tree, min_pool, mostly_alt: false, pools: Vec::new() };
    for (mostly_alt, minority) in [false, true].into_iter().zip(&minorities) {
        pooler.mostly_alt = mostly_alt;
        // What is left at the root is too few people, and is not published at all.
        pooler.descend(clustering.tree.root(), minority);
    }
    PooledVariant { locus: variant.locus.clone(), turns, pools: pooler.pools }
}

struct Pooler<'a> {
    tree: &'a Tree,
    min_pool: u32,
    mostly_alt: bool,
    pools: Vec<Pool>,
}

impl Pooler<'_> {
    /// Closes a pool wherever the `(state, haplotype)` pairs below `node` reach enough people, and returns the rest.
    ///
    /// A state with no minority joins a pool just as one with a few does. Otherwise the impure states would stand out.
    fn descend(&mut self, node: Node, minority: &[(u32, u32)]) -> Vec<u32> {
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
            self.pools.push(Pool { node, mostly_alt: self.mostly_alt, minority });
            members.clear();
        }
        members
    }
}
