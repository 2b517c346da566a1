//! A block as the kernel wants it. It is prepared once, and shared by all targets.

use std::ops::Range;

use crate::model::{Block, Edge, Node, Step, Tree};

/// The chance that a typed allele differs from the one copied.
pub const MISMATCH: f32 = 1e-3;
/// The chance of a jump between blocks that the map puts at the same place.
const LEAST_JUMP: f64 = 1e-5;

#[derive(Clone, Copy)]
pub struct Parameters {
    pub haplotypes: u32,
    pub min_pool: u32,
}

impl Parameters {
    /// The chance of a jump to any haplotype of the panel. In a larger panel the copied stretches are longer,
    /// and pooled edges already do much of the mixing.
    pub fn jump(self, cm: f64) -> f64 {
        let per_cm =
            1.5 * libm::cbrt(5000.0 / f64::from(self.haplotypes)) / f64::from(self.min_pool.max(1));
        1.0 - (1.0 - LEAST_JUMP) * libm::exp(-per_cm * cm.max(0.0))
    }
}

pub struct Stage {
    pub(super) joins: Vec<[Node; 2]>,
    /// The haplotypes in each state.
    pub(super) sizes: Vec<f32>,
    pub(super) entry: Option<Passage>,
    pub(super) typed: Typed,
    /// For each variant to impute, its dosage as weights on the posterior's running sum over the states.
    pub(super) readouts: Vec<Vec<(u32, f32)>>,
}

/// The way from the block before. Index 0 is that block's side, and 1 this one's.
pub(super) struct Passage {
    pub jump: f32,
    /// By node, the share of the haplotypes arriving there that go on up.
    pub passing: [Vec<f32>; 2],
    pub edges: Vec<([Node; 2], f32)>,
}

/// The block's typed markers, over the runs of states that they cannot tell apart.
pub(super) struct Typed {
    pub markers: usize,
    pub ends: Vec<u32>,
    /// The chance of ALT, by marker and then by run.
    pub alt: Vec<f32>,
}

impl Stage {
    /// `typed` and `wanted` index the block's variants.
    pub fn new(
        before: Option<&Block>,
        block: &Block,
        typed: &[usize],
        wanted: Range<usize>,
        parameters: Parameters,
    ) -> Result<Self, &'static str> {
        let tree = block.tree()?;
        let steps = |variant: usize| block.variants[variant].steps(&tree, parameters.min_pool);
        let entry = before.map(|before| {
            let jump = parameters.jump(block.centre_cm - before.centre_cm);
            Passage::new([&before.tree()?, &tree], &block.edges, jump as f32)
        });
        Ok(Self {
            joins: tree.joins().to_vec(),
            sizes: block.states.iter().map(|state| state.haplotypes as f32).collect(),
            entry: entry.transpose()?,
            typed: Typed::new(
                &typed.iter().map(|&variant| steps(variant)).collect::<Result<Vec<_>, _>>()?,
                &tree,
            ),
            readouts: wanted
                .map(|variant| Ok(readout(&steps(variant)?)))
                .collect::<Result<_, &'static str>>()?,
        })
    }
}

/// Summation by parts, so that a variant costs its few steps and not all the states.
fn readout(steps: &[Step]) -> Vec<(u32, f32)> {
    let next = steps.iter().skip(1).map(|step| step.alt).chain([0.0]);
    steps.iter().zip(next).map(|(step, next)| (step.end - 1, step.alt - next)).collect()
}

impl Passage {
    fn new(trees: [&Tree; 2], edges: &[Edge], jump: f32) -> Result<Self, &'static str> {
        let from = trees[0].flow(edges.iter().map(|edge| (edge.from, edge.count.haplotypes)))?;
        let to = trees[1].flow(edges.iter().map(|edge| (edge.to, edge.count.haplotypes)))?;
        let weigh = |edge: &Edge| {
            let pairs =
                from.arriving[edge.from as usize] as f32 * to.arriving[edge.to as usize] as f32;
            ([edge.from, edge.to], edge.count.haplotypes as f32 / pairs.max(1.0))
        };
        let passing = [&from, &to].map(|flow| {
            let shares = flow.passing.iter().zip(&flow.arriving);
            shares.map(|(&passing, &arriving)| passing as f32 / arriving.max(1) as f32).collect()
        });
        Ok(Self { jump, passing, edges: edges.iter().map(weigh).collect() })
    }
}

impl Typed {
    fn new(markers: &[Vec<Step>], tree: &Tree) -> Self {
        let mut ends: Vec<u32> =
            markers.iter().flatten().map(|step| step.end).chain([tree.states() as u32]).collect();
        ends.sort_unstable();
        ends.dedup();
        let alt = markers
            .iter()
            .flat_map(|steps| {
                ends.iter().map(|&end| steps[steps.partition_point(|step| step.end < end)].alt)
            })
            .collect();
        Self { markers: markers.len(), ends, alt }
    }
}
