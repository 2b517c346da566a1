//! Sorts one block's haplotypes into states of at least `min_pool` people.

use super::count;
use crate::bits::Haplotypes;
use crate::model::{Count, Tree};

/// A block's tree, with what only the custodian knows: who is in each state.
pub struct Clustering {
    pub shape: Vec<bool>,
    pub states: Vec<Count>,
    pub tree: Tree,
    pub state_of: Vec<u32>,
    pub members: Vec<Vec<u32>>,
}

#[derive(Default)]
struct Clade {
    /// In ascending order. Emptied by a split.
    members: Vec<u32>,
    /// The first of its two children, which are adjacent.
    split: Option<usize>,
    /// How many members carry the candidate in hand.
    carriers: u32,
}

/// Tries each candidate in turn on every state so far, and splits those that keep `min_pool` people on both sides.
///
/// Only alleles decide, and never a haplotype's index, so the order of the samples cannot show.
pub fn cluster<'a>(
    candidates: impl Iterator<Item = &'a Haplotypes>,
    haplotypes: usize,
    min_pool: u32,
) -> Clustering {
    let mut clades = vec![Clade { members: (0..haplotypes as u32).collect(), ..Clade::default() }];
    let mut clade_of = vec![0_u32; haplotypes];
    let mut divisible = Haplotypes::all(haplotypes);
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
    lay_out(clades, haplotypes)
}

fn lay_out(mut clades: Vec<Clade>, haplotypes: usize) -> Clustering {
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
    let states: Vec<Count> = members.iter().map(|members| count(members)).collect();
    let tree = Tree::new(&shape, &states).expect("the shape was laid out from these states");
    Clustering { shape, states, tree, state_of, members }
}
