//! Describes the products of functions of the dosages with the members' columns, and holds their results.
//!
//! Let a function p and a column c be rounded to P and C. The error of their product is
//! Σ p (C - c) + Σ (P - p) C. The two roundings have independent dithers, so the variances of those
//! two sums add, and each is a rounding's variance times the other factor's sum of squares.

use std::ops::Range;

use bytemuck::{cast_slice, pod_read_unaligned};
use cofit_core::VariantIndex;

use super::columns::ByteColumns;
use super::planes::{FLOAT_DENOMINATOR, Function};
use crate::simd::bytes::MAX_ROWS;
use crate::simd::{Doubles, reals};
use crate::tiled::decoder::VariantSlot;

/// Identifies the product of one function with some columns.
#[derive(Clone, Copy)]
pub(super) struct Term {
    pub index: usize,
    /// The index of its first column's sum.
    pub first_sum: usize,
}

/// The products to compute, grouped by function.
#[derive(Default)]
pub(super) struct Terms<'a> {
    pub by_function: Vec<(Function, Vec<(&'a ByteColumns, Term)>)>,
    pub count: usize,
    pub sums: usize,
}

impl<'a> Terms<'a> {
    pub(super) fn add(&mut self, function: Function, columns: &'a ByteColumns) -> Term {
        let term = Term { index: self.count, first_sum: self.sums };
        (self.count, self.sums) = (self.count + 1, self.sums + columns.count());
        match self.by_function.iter_mut().find(|known| known.0 == function) {
            // Small columns are kept together, as they are only quicker among themselves.
            Some((_, terms)) if columns.are_small() => terms.insert(0, (columns, term)),
            Some((_, terms)) => terms.push((columns, term)),
            None => self.by_function.push((function, vec![(columns, term)])),
        }
        term
    }
}

/// One variant of a task.
#[derive(Clone, Copy)]
pub(super) struct Row<'a> {
    /// The variant's position in its task.
    pub position: usize,
    pub variant: VariantIndex,
    /// The coefficients of the direction columns, or none if no function needs h.
    pub coefficients: &'a [f64],
    /// The dosage that replaces a missing one in h.
    pub fill: f64,
}

/// A row with what its record's header says.
#[derive(Clone, Copy)]
pub(super) struct OpenRow<'a> {
    pub row: Row<'a>,
    pub slot: VariantSlot,
    /// The dosage of the major homozygote.
    pub base: f64,
    pub has_missing: bool,
    /// The code for one allele copy, or `None` for floats.
    pub denominator: Option<u16>,
}

impl OpenRow<'_> {
    /// Returns the code for one allele copy in [`Function::Distance`].
    pub(super) fn denominator(&self) -> f64 {
        self.denominator.unwrap_or(FLOAT_DENOMINATOR).into()
    }
}

/// The rows that are multiplied together, with their results. Those with missing dosages are first.
pub(super) struct RowBlock<'a> {
    pub rows: Vec<OpenRow<'a>>,
    /// The largest |h| of each row.
    pub ranges: [f32; MAX_ROWS],
    pub sums: Vec<[f64; MAX_ROWS]>,
    pub variances: Vec<[f64; MAX_ROWS]>,
    /// For each function and then each tile, the rows' rounding variances and their sums of squares.
    pub noise: Vec<Vec<[[f64; MAX_ROWS]; 2]>>,
}

impl RowBlock<'_> {
    /// Returns a term's sum for one of its columns and one row.
    pub(super) fn sum(&self, term: Term, column: usize, row: usize) -> f64 {
        self.sums[term.first_sum + column][row]
    }

    /// Returns the variance of a term's sums for one row, as `cofit_regression::series` defines it.
    pub(super) fn variance(&self, term: Term, row: usize) -> f64 {
        self.variances[term.index][row]
    }

    /// Computes each term's variance after the last tile. That of a vector is its noisiest column's.
    #[inline(always)]
    pub(super) fn find_variances<V: Doubles>(&mut self, terms: &Terms) {
        for ((_, terms), noise) in terms.by_function.iter().zip(&self.noise) {
            for (columns, term) in terms {
                for (at, to) in self.variances[term.index].chunks_exact_mut(V::COUNT).enumerate() {
                    let of_rows = |all: &[f64; MAX_ROWS]| -> V {
                        pod_read_unaligned(cast_slice(&all[at * V::COUNT..][..V::COUNT]))
                    };
                    let mut total = V::zeroed();
                    for column in 0..columns.count() {
                        let mut sum = V::zeroed();
                        for (tile, [_, squares]) in noise.iter().enumerate() {
                            sum = of_rows(squares)
                                .mul_add(V::splat(columns.variance(tile, column)), sum);
                        }
                        total = total.max(sum);
                    }
                    for (tile, [variances, _]) in noise.iter().enumerate() {
                        total = of_rows(variances).mul_add(V::splat(columns.squares(tile)), total);
                    }
                    to.copy_from_slice(reals(&[total]));
                }
            }
        }
    }

    /// Returns the number of leading rows, and the planes, outside which `function` is zero.
    pub(super) fn extent(&self, function: Function) -> (usize, Range<usize>) {
        let rows = self.rows.partition_point(|row| row.has_missing || !function.needs_missing());
        let has = |test: fn(Option<u16>) -> bool| self.rows.iter().any(|row| test(row.denominator));
        let planes = match function {
            Function::Distance if has(|denominator| denominator.is_none()) => 0..4,
            Function::Distance if has(|denominator| denominator >= Some(128)) => 2..4,
            Function::Distance => 2..3,
            _ => 0..function.bytes(),
        };
        (rows, planes)
    }
}
