//! Pools the haplotypes' transitions from one block's tree to the next into edges.

use super::cluster::Clustering;
use super::count;
use crate::model::{Edge, NodeIndex};

/// Merges transitions up both trees until each edge has enough people.
struct EdgeAggregator<'a> {
    sides: [&'a Clustering; 2],
    min_pool: u32,
    edges: Vec<([NodeIndex; 2], Vec<u32>)>,
}

/// Assigns every haplotype to exactly one edge of at least `min_pool` people.
pub(super) fn pool_edges(before: &Clustering, after: &Clustering, min_pool: u32) -> Vec<Edge> {
    let mut aggregator = EdgeAggregator { sides: [before, after], min_pool, edges: Vec::new() };
    let roots = [before.tree.root(), after.tree.root()];
    let mut rest = aggregator.descend(roots, (0..before.state_of.len() as u32).collect());
    if !rest.is_empty() {
        // The remaining haplotypes are too few for their own edge, and omitting them would reveal
        // them by subtraction. They are merged with the least specific edge.
        let breadth = |&([from, to], _): &([NodeIndex; 2], _)| {
            u64::from(before.tree.haplotypes(from)) * u64::from(after.tree.haplotypes(to))
        };
        let broadest =
            (0..aggregator.edges.len()).max_by_key(|&index| breadth(&aggregator.edges[index]));
        rest.extend(aggregator.edges.swap_remove(broadest.expect("the panel fills one pool")).1);
        rest.sort_unstable();
        aggregator.edges.push((roots, rest));
    }
    let mut edges: Vec<Edge> = aggregator
        .edges
        .iter()
        .map(|&([from, to], ref members)| Edge { from, to, count: count(members) })
        .collect();
    edges.sort_unstable_by_key(|edge| (edge.from, edge.to));
    edges
}

impl<'a> EdgeAggregator<'a> {
    /// Chooses the tree in which to descend, and returns its node's children.
    ///
    /// A split that keeps all members together is preferred, because it loses nothing. Otherwise
    /// the larger node is split.
    fn side_to_split(
        &self,
        pair: [NodeIndex; 2],
        members: &[u32],
    ) -> Option<(usize, [NodeIndex; 2])> {
        let inner =
            (0..2).filter_map(|side| Some((side, self.sides[side].tree.children(pair[side])?)));
        inner.max_by_key(|&(side, children)| {
            let goes_left = self.goes_left(side, children);
            let together = members.iter().all(|member| goes_left(member) == goes_left(&members[0]));
            (together, self.sides[side].tree.haplotypes(pair[side]))
        })
    }

    fn goes_left(&self, side: usize, [left, _]: [NodeIndex; 2]) -> impl Fn(&u32) -> bool + use<'a> {
        let Clustering { tree, state_of, .. } = self.sides[side];
        let boundary = tree.span(left).end;
        move |&member| state_of[member as usize] < boundary
    }

    /// Creates edges for the haplotypes below a pair of nodes, and returns those left over.
    fn descend(&mut self, pair: [NodeIndex; 2], mut members: Vec<u32>) -> Vec<u32> {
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
