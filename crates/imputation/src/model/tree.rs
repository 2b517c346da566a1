//! The binary tree over a block's states, and the flow of haplotypes through it to the edges.

use std::ops::Range;

use super::PooledCount;

/// The index of a node in a block's tree.
///
/// The states come first, from left to right, and every inner node comes after its children.
pub type NodeIndex = u32;

/// The binary tree whose leaves are one block's states.
pub(crate) struct StateTree {
    children: Vec<[NodeIndex; 2]>,
    spans: Vec<Range<u32>>,
    haplotypes: Vec<u32>,
}

impl StateTree {
    /// Builds the tree from [`Block::shape`](super::Block::shape), or says why the shape is
    /// malformed.
    pub(crate) fn new(shape: &[bool], states: &[PooledCount]) -> Result<Self, &'static str> {
        if shape.len() + 1 != 2 * states.len() {
            return Err("a tree does not fit its states");
        }
        let mut tree = Self {
            children: Vec::with_capacity(states.len()),
            spans: (0..states.len() as u32).map(|state| state..state + 1).collect(),
            haplotypes: states.iter().map(|state| state.haplotypes).collect(),
        };
        let mut unplaced = 0..states.len() as NodeIndex;
        let mut subtrees = Vec::new();
        for &join in shape {
            if !join {
                subtrees.push(unplaced.next().ok_or("a tree has more leaves than states")?);
                continue;
            }
            let (Some(right), Some(left)) = (subtrees.pop(), subtrees.pop()) else {
                return Err("a tree joins a subtree to nothing");
            };
            subtrees.push(tree.nodes() as NodeIndex);
            tree.children.push([left, right]);
            tree.spans.push(tree.span(left).start..tree.span(right).end);
            tree.haplotypes.push(tree.haplotypes(left).saturating_add(tree.haplotypes(right)));
        }
        Ok(tree)
    }

    pub(crate) fn states(&self) -> usize {
        self.children.len() + 1
    }

    pub(crate) fn nodes(&self) -> usize {
        self.spans.len()
    }

    pub(crate) fn root(&self) -> NodeIndex {
        self.nodes() as NodeIndex - 1
    }

    /// Returns the children of every inner node, in order.
    pub(crate) fn joins(&self) -> &[[NodeIndex; 2]] {
        &self.children
    }

    pub(crate) fn children(&self, node: NodeIndex) -> Option<[NodeIndex; 2]> {
        (node as usize).checked_sub(self.states()).map(|inner| self.children[inner])
    }

    /// Returns the range of states below a node.
    pub(crate) fn span(&self, node: NodeIndex) -> Range<u32> {
        self.spans[node as usize].clone()
    }

    pub(crate) fn haplotypes(&self, node: NodeIndex) -> u32 {
        self.haplotypes[node as usize]
    }

    /// Counts the haplotypes on their way from the leaves to the root, as each edge removes its own
    /// at its node.
    ///
    /// It fails unless the edges account for every haplotype exactly once.
    pub(crate) fn flow(
        &self,
        edges: impl Iterator<Item = (NodeIndex, u32)>,
    ) -> Result<HaplotypeFlow, &'static str> {
        let mut used = vec![0_u32; self.nodes()];
        for (node, count) in edges {
            let used = used.get_mut(node as usize).ok_or("an edge ends outside its tree")?;
            *used = used.saturating_add(count);
        }
        let mut flow = HaplotypeFlow { arriving: Vec::new(), passing: Vec::new() };
        for node in 0..=self.root() {
            let arriving = match self.children(node) {
                Some([left, right]) => {
                    flow.passing[left as usize].saturating_add(flow.passing[right as usize])
                }
                None => self.haplotypes(node),
            };
            let passing = arriving.checked_sub(used[node as usize]);
            flow.passing.push(passing.ok_or("edges take more haplotypes than their node has")?);
            flow.arriving.push(arriving);
        }
        match flow.passing.last() {
            Some(0) => Ok(flow),
            _ => Err("some haplotypes take no edge"),
        }
    }
}

/// The number of haplotypes that reach and that pass each node of a tree.
pub(crate) struct HaplotypeFlow {
    /// For each node, the haplotypes below it that took no edge at a lower node.
    pub arriving: Vec<u32>,
    /// For each node, those of the arriving haplotypes that take no edge at it either.
    pub passing: Vec<u32>,
}

#[cfg(test)]
mod tests {
    use super::*;

    const STATES: [PooledCount; 3] = [PooledCount { haplotypes: 6, people: 5 }; 3];

    #[test]
    fn haplotypes_flow_up_until_an_edge_takes_them() {
        let tree = StateTree::new(&[false, false, true, false, true], &STATES).unwrap();
        assert_eq!((tree.span(3), tree.haplotypes(4)), (0..2, 18));
        let flow = tree.flow([(0, 5), (3, 7), (4, 6)].into_iter()).unwrap();
        assert_eq!(flow.arriving, [6, 6, 6, 7, 6]);
        assert!(tree.flow([(0, 7), (4, 11)].into_iter()).is_err());
        assert!(tree.flow([(4, 17)].into_iter()).is_err());
    }

    #[test]
    fn only_whole_trees_are_read() {
        for bits in 0..32 {
            let shape: Vec<bool> = (0..5).map(|i| bits >> i & 1 == 1).collect();
            assert_eq!(StateTree::new(&shape, &STATES).is_ok(), bits == 0b10100 || bits == 0b11000);
        }
    }
}
