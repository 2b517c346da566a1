//! Computes a genotype column's unweighted cross products X'g, y'g and g'g in float64. They are
//! needed for the few variants for which the first pass is not precise enough.
//!
//! The last two are compensated sums. A plain sum would round the non-carriers' equal terms all the
//! same way, which costs a trait in large units its last digits.

use std::ops::{Add, Sub};

use cofit_core::Family;
use cofit_regression::{CrossProducts, GenotypeCoding};

use super::decoder::DosageSource;
use super::design::RowMajorDesign;
use super::genotype_group::GenotypeGroup;
use super::products::{TileColumn, add_products, multiply};
use super::tile::DesignTile;
use super::tile_loop::{Kernel, TileLoop, zeroed_columns};
use super::{FusedRun, VariantRequest, VariantResult, VariantResults};
use crate::simd::{Doubles, reals, reals_mut};

/// Adds a visitor for the requests to `fused`. Rare variants get no special treatment.
pub(super) fn plan<'a, V: Doubles>(
    design: &'a RowMajorDesign,
    requests: Vec<VariantRequest<'a, GenotypeCoding>>,
    fused: &mut FusedRun<'a, '_>,
) -> Option<()> {
    let zero = CompensatedSum { rounded: V::zeroed(), lost: V::zeroed() };
    let variant = |one| Variant {
        column: GenotypeGroup::new(one, |it| it),
        with_itself: zero,
        with_outcome: zero,
    };
    let variants = requests.chunks(1).map(variant).collect();
    let kernel = CrossProductKernel::<V> { design, columns: zeroed_columns() };
    fused.visitors.extend(TileLoop::new(design, kernel).into_visitor(variants, answer));
    Some(())
}

/// A sum in each lane, with what rounding has left out of it (Knuth's two-sum).
#[derive(Clone, Copy)]
struct CompensatedSum<T> {
    rounded: T,
    lost: T,
}

impl<T: Copy + Add<Output = T> + Sub<Output = T>> CompensatedSum<T> {
    #[inline(always)]
    fn add(&mut self, term: T) {
        let sum = self.rounded + term;
        let added = sum - self.rounded;
        self.lost = self.lost + ((self.rounded - (sum - added)) + (term - added));
        self.rounded = sum;
    }
}

impl<V: Doubles> CompensatedSum<V> {
    fn total(self) -> f64 {
        let mut sum = CompensatedSum { rounded: 0.0, lost: 0.0 };
        reals(&[self.rounded, self.lost]).iter().for_each(|&lane| sum.add(lane));
        sum.rounded + sum.lost
    }
}

/// One variant's column, and its two compensated sums.
struct Variant<V: Doubles> {
    column: GenotypeGroup<V, 1>,
    with_itself: CompensatedSum<V>,
    with_outcome: CompensatedSum<V>,
}

fn answer<V: Doubles>(variant: &Variant<V>, with_columns: &[f64], results: &mut VariantResults) {
    for id in variant.column.ids() {
        results[id] = Some(VariantResult::CrossProducts(CrossProducts {
            with_columns: with_columns.to_vec(),
            with_itself: variant.with_itself.total(),
            with_outcome: variant.with_outcome.total(),
        }));
    }
}

struct CrossProductKernel<'a, V> {
    design: &'a RowMajorDesign,
    /// The indicator of the analysed samples, the outcomes, and the genotypes times that indicator.
    columns: Box<[TileColumn<V>; 3]>,
}

impl<V: Doubles> Kernel<V> for CrossProductKernel<'_, V> {
    type Item = Variant<V>;

    fn sums(&self) -> usize {
        self.design.columns
    }

    fn begin(&mut self, tile: &DesignTile<V>) {
        let [analysed, outcome, _] = &mut *self.columns;
        for (slot, is_analysed) in reals_mut(analysed).iter_mut().zip(tile.analysed()) {
            *slot = f64::from(is_analysed);
        }
        *outcome = *tile.residual();
        if self.design.family == Family::Logistic {
            reals_mut(outcome).iter_mut().for_each(|value| *value = f64::from(*value > 0.0));
        }
    }

    #[inline(always)]
    fn add(
        &mut self,
        tile: &mut DesignTile<V>,
        variant: &mut Self::Item,
        source: &mut DosageSource,
        sums: &mut [V],
    ) -> Option<()> {
        let [analysed, outcome, genotype] = &mut *self.columns;
        variant.column.write_into(tile, source)?;
        multiply(genotype, analysed, tile.genotype(), tile.steps);
        add_products(sums, [genotype], tile.design(), tile.steps);
        for (&genotype, &outcome) in genotype[..tile.steps].iter().zip(&*outcome) {
            variant.with_itself.add(genotype * genotype);
            variant.with_outcome.add(genotype * outcome);
        }
        Some(())
    }
}
