//! Pools the haplotypes' passage from one block's tree to the next.

use super::cluster::Clustering;
use super::count;
use crate::model::{Edge, Node};

struct Pooler<'a> {
    sides: [&'a Clustering; 2],
    min_pool: u32,
    edges: Vec<([Node; 2], Vec<u32>)>,
}

pub fn pool_edges(before: &Clustering, after: &Clustering, min_pool: u32) -> Vec<Edge> {
    let mut pooler = Pooler { sides: [before, after], min_pool, edges: Vec::new() };
    let roots = [before.tree.root(), after.tree.root()];
    let mut rest = pooler.descend(roots, (0..before.state_of.len() as u32).collect());
    if !rest.is_empty() {
        // Too few for an edge of their own, and leaving them out would show them by subtraction.
        let breadth = |&([from, to], _): &([Node; 2], _)| {
            u64::from(before.tree.haplotypes(from)) * u64::from(after.tree.haplotypes(to))
        };
        let broadest = (0..pooler.edges.len()).max_by_key(|&index| breadth(&pooler.edges[index]));
        rest.extend(pooler.edges.swap_remove(broadest.expect("the panel fills one pool")).1);
        rest.sort_unstable();
        pooler.edges.push((roots, rest));
    }
    let mut edges: Vec<Edge> = pooler
        .edges
        .iter()
        .map(|&([from, to], ref members)| Edge { from, to, count: count(members) })
        .collect();
    edges.sort_unstable_by_key(|edge| (edge.from, edge.to));
    edges
}

impl<'a> Pooler<'a> {
    /// A split that keeps the members together costs nothing. Failing that, the larger node is split.
    fn side_to_split(&self, pair: [Node; 2], members: &[u32]) -> Option<(usize, [Node; 2])> {
        let inner =
            (0..2).filter_map(|side| Some((side, self.sides[side].tree.children(pair[side])?)));
        inner.max_by_key(|&(side, children)| {
            let goes_left = self.goes_left(side, children);
            let together = members.iter().all(|member| goes_left(member) == goes_left(&members[0]));
            (together, self.sides[side].tree.haplotypes(pair[side]))
        })
    }

    fn goes_left(&self, side: usize, [left, _]: [Node; 2]) -> impl Fn(&u32) -> bool + use<'a> {
        let Clustering { tree, state_of, .. } = self.sides[side];
        let boundary = tree.span(left).end;
        move |&member| state_of[member as usize] < boundary
    }

    /// Gives edges to the haplotypes below a pair of nodes, and returns those that are left over.
    fn descend(&mut self, pair: [Node; 2], mut members: Vec<u32>) -> Vec<u32> {
        if members.len() < self.min_pool as usize {
            return members;
        }
        if let Some((side, children)) = self.side_to_split(pair, &members) {
            let goes_left = self.goes_left(side, children);
            let halves = std::mem::take(&mut members).into_iter().partition(goes_left);
            for (child, half) in children.into_iter().zip(<[Vec<u32>; 2]>::from(halves)) {
                let mut pair = pair;
                pair[side] = child;
                members.extend(self.descend(pair, half));
            }
            members.sort_unstable();
        }
        if count(&members).people >= self.min_pool {
            self.edges.push((pair, std::mem::take(&mut members)));
        }
        members
    }
}
