//! Computes a genotype column's unweighted cross products X'g, y'g and g'g in float64. They are
//! needed for the few variants for which the first pass is not precise enough.

use cofit_core::Family;
use cofit_regression::{CrossProducts, GenotypeCoding};

use super::decoder::DosageSource;
use super::design::RowMajorDesign;
use super::genotype_group::GenotypeGroup;
use super::products::{TileColumn, add_products, multiply};
use super::tile::DesignTile;
use super::tile_loop::{Kernel, TileLoop, zeroed_columns};
use super::{FusedRun, VariantRequest, VariantResult, VariantResults};
use crate::simd::{Doubles, reals_mut};

/// Adds a visitor for the requests to `fused`. Rare variants get no special treatment.
pub(super) fn plan<'a, V: Doubles>(
    design: &'a RowMajorDesign,
    requests: Vec<VariantRequest<'a, GenotypeCoding>>,
    fused: &mut FusedRun<'a, '_>,
) -> Option<()> {
    let variants = requests.chunks(1).map(|one| GenotypeGroup::new(one, |it| it)).collect();
    let kernel = CrossProductKernel::<V> { design, columns: zeroed_columns() };
    fused.visitors.extend(TileLoop::new(design, kernel).into_visitor(variants, answer));
    Some(())
}

fn answer<V: Doubles>(variant: &GenotypeGroup<V, 1>, sums: &[f64], results: &mut VariantResults) {
    let (with_columns, last) = sums.split_at(sums.len() - 2);
    for id in variant.ids() {
        let (with_columns, with_itself, with_outcome) = (with_columns.to_vec(), last[0], last[1]);
        results[id] = Some(VariantResult::CrossProducts(CrossProducts {
            with_columns,
            with_itself,
            with_outcome,
        }));
    }
}

struct CrossProductKernel<'a, V> {
    design: &'a RowMajorDesign,
    /// The indicator of the analysed samples, the outcomes, and the genotypes times that indicator.
    columns: Box<[TileColumn<V>; 3]>,
}

impl<V: Doubles> Kernel<V> for CrossProductKernel<'_, V> {
    type Item = GenotypeGroup<V, 1>;

    fn sums(&self) -> usize {
        self.design.columns + 2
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
        variant.write_into(tile, source)?;
        multiply(genotype, analysed, tile.genotype(), tile.steps);
        let (with_columns, last) = sums.split_at_mut(self.design.columns + 1);
        add_products(with_columns, [genotype], tile.with_genotype(), tile.steps);
        add_products(last, [genotype], std::slice::from_ref(outcome), tile.steps);
        Some(())
    }
}
