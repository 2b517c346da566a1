//! Tests of the SIMD kernel against the reference implementation.

use super::*;
use crate::hmm::{
    DosageSink, HmmParameters, HmmWorkspace, LANES, Lanes, ObservedAlleles, PreparedBlock,
    reference,
};

impl DosageSink for Vec<[f32; LANES]> {
    fn take(&mut self, alt: Lanes) {
        self.push(alt.0);
    }
}

/// Runs both kernels on sixteen targets, typed at one variant in `step`.
fn compare(
    spacing: u32,
    step: usize,
    min_pool: u32,
    allele: impl Fn(&TestVariant, usize) -> u8,
    tolerance: f64,
) {
    let (folder, everyone) = (TestFolder::new(), population(7, 108, 400, spacing));
    folder.build(&people(&everyone, 0..100), min_pool).unwrap();
    let (blocks, parameters) =
        (folder.blocks(), HmmParameters { haplotypes: 200, min_pool, has_jumps: true });
    let (mut prepared_blocks, mut observed, mut calls) =
        (Vec::new(), Vec::new(), vec![Vec::new(); LANES]);
    for (index, block) in blocks.iter().enumerate() {
        let mut typed = Vec::new();
        for (slot, variant) in block.variants.iter().enumerate() {
            let record =
                everyone.iter().find(|record| record.position == variant.locus.position).unwrap();
            let is_typed = calls[0].len() % step == 0;
            let bits = |wanted| {
                (0..LANES).map(|lane| u16::from(allele(record, lane) == wanted) << lane).sum()
            };
            if is_typed {
                typed.push(slot);
                observed.push(ObservedAlleles { reference: bits(0), alternate: bits(1) });
            }
            for (lane, calls) in calls.iter_mut().enumerate() {
                calls.push(
                    Some(allele(record, lane)).filter(|&a| is_typed && a < 2).map(|a| a == 1),
                );
            }
        }
        let before = index.checked_sub(1).map(|index| &blocks[index]);
        prepared_blocks.push(
            PreparedBlock::new(before, block, &typed, 0..block.variants.len(), parameters).unwrap(),
        );
    }
    let (mut fast, mut scalar) = (Vec::new(), Vec::new());
    HmmWorkspace::default().run(&prepared_blocks, 200, &observed, &mut fast);
    HmmWorkspace::default().run_on(
        pulp::Arch::Scalar,
        &prepared_blocks,
        200,
        &observed,
        &mut scalar,
    );
    assert!(fast == scalar, "every instruction set must give the same bits");
    for (lane, expected) in reference::dosages(&blocks, parameters, &calls).iter().enumerate() {
        assert_eq!(expected.len(), fast.len());
        for (expected, fast) in expected.iter().zip(&fast) {
            assert!(
                (expected - f64::from(fast[lane])).abs() < tolerance,
                "{expected} and {}",
                fast[lane]
            );
        }
    }
}

#[test]
fn the_simd_kernel_agrees_with_the_reference_implementation() {
    let allele =
        |record: &TestVariant, lane: usize| match (record.position as usize / 3000 + lane) % 11 {
            0 => 2,
            _ => record.calls[100 + lane / 2][lane % 2],
        };
    for min_pool in [1, 5] {
        compare(3000, 5, min_pool, allele, 2e-5);
    }
}

#[test]
fn dozens_of_mismatches_in_one_block_do_not_underflow() {
    compare(100, 1, 5, |record, lane| 1 - record.calls[lane][0], 1e-4);
}
