//! A reference implementation of forward-backward, against which the tests check the SIMD kernel.
//!
//! It handles one haplotype at a time, in `f64`, with dense transition matrices.

use super::HmmParameters;
use super::prepared::MISMATCH_PROBABILITY;
use crate::model::{Block, NodeIndex, StateTree};

type Matrix = Vec<Vec<f64>>;

/// Returns each target's probability of ALT at each variant. A target has an entry for every
/// variant of the blocks.
pub(crate) fn dosages(
    blocks: &[Block],
    parameters: HmmParameters,
    targets: &[Vec<Option<bool>>],
) -> Vec<Vec<f64>> {
    let alts: Vec<Matrix> =
        blocks.iter().map(|block| alt_probability_matrix(block, parameters)).collect();
    let matrices: Vec<_> =
        blocks.windows(2).map(|pair| transitions(&pair[0], &pair[1], parameters)).collect();
    targets.iter().map(|calls| forward_backward(blocks, &alts, &matrices, calls)).collect()
}

fn forward_backward(
    blocks: &[Block],
    alts: &[Matrix],
    matrices: &[Matrix],
    calls: &[Option<bool>],
) -> Vec<f64> {
    let mut calls = calls.iter();
    let mut emissions = Vec::new();
    for (block, alts) in blocks.iter().zip(alts) {
        let mut emission = vec![1.0; block.states.len()];
        for (alt, call) in
            alts.iter().zip(&mut calls).filter_map(|(alt, call)| Some((alt, (*call)?)))
        {
            for (emission, alt) in emission.iter_mut().zip(alt) {
                let seen = f64::from(MISMATCH_PROBABILITY)
                    + (1.0 - 2.0 * f64::from(MISMATCH_PROBABILITY)) * alt;
                *emission *= if call { seen } else { 1.0 - seen };
            }
        }
        emissions.push(emission);
    }

    let sizes: Vec<f64> =
        blocks[0].states.iter().map(|state| f64::from(state.haplotypes)).collect();
    let mut forward = vec![normalised(&sizes, &emissions[0])];
    for (matrix, emission) in matrices.iter().zip(&emissions[1..]) {
        let last = &forward[forward.len() - 1];
        let prior = |to: usize| last.iter().zip(matrix).map(|(mass, row)| mass * row[to]).sum();
        forward.push(normalised(&(0..emission.len()).map(prior).collect::<Vec<f64>>(), emission));
    }
    let mut backward = vec![vec![1.0; emissions[emissions.len() - 1].len()]];
    for (matrix, emission) in matrices.iter().zip(&emissions[1..]).rev() {
        let next = normalised(&backward[0], emission);
        backward.insert(0, matrix.iter().map(|row| dot(row, &next)).collect());
    }
    let posteriors =
        forward.iter().zip(&backward).map(|(forward, backward)| normalised(forward, backward));
    posteriors
        .zip(alts)
        .flat_map(|(posterior, alts)| alts.iter().map(move |alt| dot(alt, &posterior)))
        .collect()
}

fn dot(a: &[f64], b: &[f64]) -> f64 {
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}

fn normalised(a: &[f64], b: &[f64]) -> Vec<f64> {
    let total = dot(a, b);
    a.iter().zip(b).map(|(a, b)| a * b / total).collect()
}

/// Returns the probability of ALT, by variant and then by state.
fn alt_probability_matrix(block: &Block, parameters: HmmParameters) -> Matrix {
    let tree = block.tree().unwrap();
    let by_state = |alt_probabilities: Vec<crate::model::AltProbabilityRun>| {
        (0..tree.states() as u32)
            .map(|state| alt_probabilities.iter().find(|step| state < step.end).unwrap().alt.into())
            .collect()
    };
    block
        .variants
        .iter()
        .map(|variant| by_state(variant.alt_probabilities(&tree, parameters.min_pool).unwrap()))
        .collect()
}

/// Returns the probability of each state of `after`, given each state of `before`.
fn transitions(before: &Block, after: &Block, parameters: HmmParameters) -> Matrix {
    let ends = |end: fn(&crate::model::Edge) -> NodeIndex| -> Vec<(NodeIndex, u32)> {
        after.edges.iter().map(|edge| (end(edge), edge.count.haplotypes)).collect()
    };
    let sources = origins(&before.tree().unwrap(), &ends(|edge| edge.from));
    let targets = origins(&after.tree().unwrap(), &ends(|edge| edge.to));
    let recombination = parameters.recombination(after.centre_cm - before.centre_cm);
    let chance = |from: usize, to: usize| {
        let flows = after.edges.iter().map(|edge| {
            f64::from(edge.count.haplotypes)
                * sources[edge.from as usize][from]
                * targets[edge.to as usize][to]
        });
        (1.0 - recombination) * flows.sum::<f64>() / f64::from(before.states[from].haplotypes)
            + recombination * f64::from(after.states[to].haplotypes)
                / f64::from(parameters.haplotypes)
    };
    (0..before.states.len())
        .map(|from| (0..after.states.len()).map(|to| chance(from, to)).collect())
        .collect()
}

/// Returns, for each node, each state's share of the haplotypes that take an edge there.
fn origins(tree: &StateTree, ends: &[(NodeIndex, u32)]) -> Matrix {
    let mut unplaced: Vec<f64> =
        (0..tree.states() as u32).map(|state| tree.haplotypes(state).into()).collect();
    let mut shares = vec![vec![0.0; tree.states()]; tree.nodes()];
    for (node, shares) in (0..).zip(&mut shares) {
        let used: u32 = ends.iter().filter(|end| end.0 == node).map(|end| end.1).sum();
        let below = tree.span(node).map(|state| state as usize);
        let arriving: f64 = below.clone().map(|state| unplaced[state]).sum();
        for state in below.filter(|_| used > 0) {
            shares[state] = unplaced[state] / arriving;
            unplaced[state] -= shares[state] * f64::from(used);
        }
    }
    shares
}
