use std::ops::Range;

use super::Count;

/// A node of a [`Tree`]. The states come first, from left to right, and every inner node after its children.
pub type Node = u32;

/// The binary tree over one block's states.
pub struct Tree {
    children: Vec<[Node; 2]>,
    spans: Vec<Range<u32>>,
    haplotypes: Vec<u32>,
}

impl Tree {
    /// Reads a shape in postfix: `false` is the next state, and `true` joins the last two subtrees.
    pub fn new(shape: &[bool], states: &[Count]) -> Result<Self, &'static str> {
        if shape.len() + 1 != 2 * states.len() {
            return Err("a tree does not fit its states");
        }
        let mut tree = Self {
            children: Vec::with_capacity(states.len()),
            spans: (0..states.len() as u32).map(|state| state..state + 1).collect(),
            haplotypes: states.iter().map(|state| state.haplotypes).collect(),
        };
        let mut unplaced = 0..states.len() as Node;
        let mut subtrees = Vec::new();
        for &join in shape {
            if !join {
                subtrees.push(unplaced.next().ok_or("a tree has more leaves than states")?);
                continue;
            }
            let (Some(right), Some(left)) = (subtrees.pop(), subtrees.pop()) else {
                return Err("a tree joins a subtree to nothing");
            };
            subtrees.push(tree.nodes() as Node);
            tree.children.push([left, right]);
            tree.spans.push(tree.span(left).start..tree.span(right).end);
            tree.haplotypes.push(tree.haplotypes(left).saturating_add(tree.haplotypes(right)));
        }
        Ok(tree)
    }

    pub fn states(&self) -> usize {
        self.children.len() + 1
    }

    pub fn nodes(&self) -> usize {
        self.spans.len()
    }

    pub fn root(&self) -> Node {
        self.nodes() as Node - 1
    }

    /// The children of every inner node, in order.
    pub fn joins(&self) -> &[[Node; 2]] {
        &self.children
    }

    pub fn children(&self, node: Node) -> Option<[Node; 2]> {
        (node as usize).checked_sub(self.states()).map(|inner| self.children[inner])
    }

    /// The states below a node.
    pub fn span(&self, node: Node) -> Range<u32> {
        self.spans[node as usize].clone()
    }

    pub fn haplotypes(&self, node: Node) -> u32 {
        self.haplotypes[node as usize]
    }

    /// Follows the haplotypes up from their states, where each edge takes its count away at its node.
    pub fn flow(&self, edges: impl Iterator<Item = (Node, u32)>) -> Result<Flow, &'static str> {
        let mut used = vec![0_u32; self.nodes()];
        for (node, count) in edges {
            let used = used.get_mut(node as usize).ok_or("an edge ends outside its tree")?;
            *used = used.saturating_add(count);
        }
        let mut flow = Flow { arriving: Vec::new(), passing: Vec::new() };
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

/// By node: the haplotypes that took no edge below it, and those that take none at it either.
pub struct Flow {
    pub arriving: Vec<u32>,
    pub passing: Vec<u32>,
}

#[cfg(test)]
mod tests {
    use super::*;

    const STATES: [Count; 3] = [Count { haplotypes: 6, people: 5 }; 3];

    #[test]
    fn haplotypes_flow_up_until_an_edge_takes_them() {
        let tree = Tree::new(&[false, false, true, false, true], &STATES).unwrap();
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
            assert_eq!(Tree::new(&shape, &STATES).is_ok(), bits == 0b10100 || bits == 0b11000);
        }
    }
}
