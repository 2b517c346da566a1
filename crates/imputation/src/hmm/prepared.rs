//! Converts a model's block to the form that the kernel reads. It is done once, for all target
//! haplotypes.

use std::ops::Range;

use crate::model::{AltProbabilityRun, Block, Edge, NodeIndex, StateTree};

/// The probability that a typed allele differs from the copied one, through mutation or genotyping
/// error. It is assumed, not estimated.
pub(super) const MISMATCH_PROBABILITY: f32 = 1e-3;
/// The probability of recombination between blocks at the same genetic position. It keeps every
/// state reachable.
const MIN_RECOMBINATION_PROBABILITY: f64 = 1e-5;

/// The properties of a model that determine its transition and emission probabilities.
#[derive(Clone, Copy)]
pub(crate) struct HmmParameters {
    pub haplotypes: u32,
    pub min_pool: u32,
    /// Whether recombination grows with distance. If not, it stays at its minimum.
    pub has_jumps: bool,
}

impl HmmParameters {
    /// Returns the probability of switching to a uniformly chosen panel haplotype within `cm`.
    ///
    /// The rate falls with the panel's size, because copied segments get longer, and with
    /// `min_pool`, because pooled edges already mix haplotypes. It was tuned for the calibration
    /// and r² of the dosages (`journal/panel-clustering.md`).
    pub(crate) fn recombination(self, cm: f64) -> f64 {
        if !self.has_jumps {
            return MIN_RECOMBINATION_PROBABILITY;
        }
        let per_cm =
            1.5 * libm::cbrt(5000.0 / f64::from(self.haplotypes)) / f64::from(self.min_pool.max(1));
        1.0 - (1.0 - MIN_RECOMBINATION_PROBABILITY) * libm::exp(-per_cm * cm.max(0.0))
    }
}

/// A block with its transition weights, emission probabilities and dosage weights precomputed.
pub(crate) struct PreparedBlock {
    pub(super) joins: Vec<[NodeIndex; 2]>,
    /// The number of haplotypes in each state.
    pub(super) sizes: Vec<f32>,
    /// The transition from the previous block, unless this block is the first.
    pub(super) entry: Option<Transition>,
    pub(super) typed: TypedMarkers,
    /// For each variant to impute, its dosage as `(state, weight)` terms over the cumulative sum of
    /// the posterior.
    pub(super) dosage_weights: Vec<Vec<(u32, f32)>>,
}

/// The transition between two adjacent blocks. In each pair, index 0 is the earlier block and 1 the
/// later.
pub(super) struct Transition {
    pub recombination: f32,
    /// For each node, the share of the arriving haplotypes that continue to its parent.
    pub passing: [Vec<f32>; 2],
    /// Each edge's nodes, and its count divided by the numbers of haplotypes that arrive at both.
    pub edges: Vec<([NodeIndex; 2], f32)>,
}

/// A block's typed markers. Consecutive states that no marker distinguishes form one run.
pub(super) struct TypedMarkers {
    pub markers: usize,
    /// The end of each run of states, exclusive.
    pub ends: Vec<u32>,
    /// The probability of ALT, by marker and then by run.
    pub alt: Vec<f32>,
}

impl PreparedBlock {
    /// Prepares `block`. `typed` indexes its variants that are on the array, and `wanted` those to
    /// impute.
    pub(crate) fn new(
        before: Option<&Block>,
        block: &Block,
        typed: &[usize],
        wanted: Range<usize>,
        parameters: HmmParameters,
    ) -> Result<Self, &'static str> {
        let tree = block.tree()?;
        let alt_probabilities =
            |variant: usize| block.variants[variant].alt_probabilities(&tree, parameters.min_pool);
        let entry = before.map(|before| {
            let recombination = parameters.recombination(block.centre_cm - before.centre_cm);
            Transition::new([&before.tree()?, &tree], &block.edges, recombination as f32)
        });
        Ok(Self {
            joins: tree.joins().to_vec(),
            sizes: block.states.iter().map(|state| state.haplotypes as f32).collect(),
            entry: entry.transpose()?,
            typed: TypedMarkers::new(
                &typed
                    .iter()
                    .map(|&variant| alt_probabilities(variant))
                    .collect::<Result<Vec<_>, _>>()?,
                &tree,
            ),
            dosage_weights: wanted
                .map(|variant| Ok(summation_weights(&alt_probabilities(variant)?)))
                .collect::<Result<_, &'static str>>()?,
        })
    }
}

/// Applies summation by parts, so that a dosage costs one term for each run instead of one for each
/// state.
fn summation_weights(alt_probabilities: &[AltProbabilityRun]) -> Vec<(u32, f32)> {
    let next = alt_probabilities.iter().skip(1).map(|step| step.alt).chain([0.0]);
    alt_probabilities.iter().zip(next).map(|(step, next)| (step.end - 1, step.alt - next)).collect()
}

impl Transition {
    fn new(
        trees: [&StateTree; 2],
        edges: &[Edge],
        recombination: f32,
    ) -> Result<Self, &'static str> {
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
        Ok(Self { recombination, passing, edges: edges.iter().map(weigh).collect() })
    }
}

impl TypedMarkers {
    fn new(markers: &[Vec<AltProbabilityRun>], tree: &StateTree) -> Self {
        let mut ends: Vec<u32> =
            markers.iter().flatten().map(|step| step.end).chain([tree.states() as u32]).collect();
        ends.sort_unstable();
        ends.dedup();
        let alt = markers
            .iter()
            .flat_map(|alt_probabilities| {
                ends.iter().map(|&end| {
                    alt_probabilities[alt_probabilities.partition_point(|step| step.end < end)].alt
                })
            })
            .collect();
        Self { markers: markers.len(), ends, alt }
    }
}
