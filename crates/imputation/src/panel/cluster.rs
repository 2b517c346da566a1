//! Clusters one block's haplotypes into states of at least `min_pool` people, by divisive
//! hierarchical clustering.

use super::count;
use crate::haplotype_set::HaplotypeSet;
use crate::model::{PooledCount, StateTree};

/// A block's tree together with each state's members, which never leave the custodian.
pub(super) struct Clustering {
    pub shape: Vec<bool>,
    pub states: Vec<PooledCount>,
    pub tree: StateTree,
    pub state_of: Vec<u32>,
    pub members: Vec<Vec<u32>>,
}

/// A node of the tree while it is being built.
#[derive(Default)]
struct Clade {
    /// The haplotypes, in ascending order. A split moves them to the children.
    members: Vec<u32>,
    /// The index of the first of the two children, which are adjacent.
    split: Option<usize>,
    /// The number of members that carry the current candidate variant.
    carriers: u32,
}

/// Tries each candidate variant on every state so far, and splits those that keep `min_pool` people
/// on both sides.
///
/// Splits depend only on alleles and never on a haplotype's index, so the model cannot reveal the
/// order of the samples.
pub(super) fn cluster<'a>(
    candidates: impl Iterator<Item = &'a HaplotypeSet>,
    haplotypes: usize,
    min_pool: u32,
) -> Clustering {
    let mut clades = vec![Clade { members: (0..haplotypes as u32).collect(), ..Clade::default() }];
    let mut clade_of = vec![0_u32; haplotypes];
    let mut divisible = HaplotypeSet::all(haplotypes);
    let mut touched = Vec::new();
    for carriers in candidates {
        carriers.for_each_in(&divisible, |haplotype| {
            let index = clade_of[haplotype as usize] as usize;
            if clades[index].carriers == 0 {
                touched.push(index);
            }
            clades[index].carriers += 1;
        });
        for index in touched.drain(..) {
            let clade = &mut clades[index];
            let carrying = std::mem::take(&mut clade.carriers);
            if carrying.min(clade.members.len() as u32 - carrying) < min_pool {
                continue;
            }
            let sides: (Vec<u32>, Vec<u32>) =
                clade.members.iter().partition(|&&member| !carriers.contains(member));
            if count(&sides.0).people.min(count(&sides.1).people) < min_pool {
                continue;
            }
            clades[index] = Clade { split: Some(clades.len()), ..Clade::default() };
            for members in [sides.0, sides.1] {
                for &member in &members {
                    clade_of[member as usize] = clades.len() as u32;
                    if members.len() < 2 * min_pool as usize {
                        divisible.remove(member);
                    }
                }
                clades.push(Clade { members, ..Clade::default() });
            }
        }
    }
    flatten(clades, haplotypes)
}

/// Numbers the leaves from left to right, and encodes the tree in postfix order.
fn flatten(mut clades: Vec<Clade>, haplotypes: usize) -> Clustering {
    let (mut shape, mut members) = (Vec::new(), Vec::new());
    // `None` stands for the join that follows two subtrees.
    let mut pending = vec![Some(0)];
    while let Some(next) = pending.pop() {
        match next.map(|index: usize| &mut clades[index]) {
            Some(Clade { split: Some(first), .. }) => {
                pending.extend([None, Some(*first + 1), Some(*first)])
            }
            Some(state) => {
                shape.push(false);
                members.push(std::mem::take(&mut state.members));
            }
            None => shape.push(true),
        }
    }
    let mut state_of = vec![0; haplotypes];
    for (state, members) in members.iter().enumerate() {
        members.iter().for_each(|&member| state_of[member as usize] = state as u32);
    }
    let states: Vec<PooledCount> = members.iter().map(|members| count(members)).collect();
    let tree = StateTree::new(&shape, &states).expect("the shape was laid out from these states");
    Clustering { shape, states, tree, state_of, members }
}
