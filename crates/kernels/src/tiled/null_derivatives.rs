//! Computes the derivatives of the logistic log-likelihood along a genotype at the null fit.
//!
//! They are the coefficients of a Taylor expansion in β. The null weights are known, so no
//! exponential is needed. [`Derivatives`] defines the sums and the notation.

use cofit_regression::{Derivatives, GenotypeCoding};

use super::decoder::DosageSource;
use super::design::RowMajorDesign;
use super::genotype_group::GenotypeGroup;
use super::products::{GROUP_VARIANTS, TILE_VECTORS, TileColumn, add_each, add_products};
use super::tile::DesignTile;
use super::tile_loop::{Kernel, TileLoop, zeroed_columns};
use super::{FusedRun, VariantRequest, VariantResult, VariantResults};
use crate::simd::SimdVector;

/// The number of scalar accumulators of a variant: the score in two parts, four derivatives and the
/// remainder bound. A group has these for each variant in turn, and then the variants' Σ w' h² x
/// for each column of the design.
///
/// The score's parts stay apart until they are in float64. Otherwise a tile's sum could again be a
/// multiple of one term, which the running sum would round the same way in every tile.
const SCALARS: usize = 7;

/// Adds a visitor for the requests to `fused`. Rare variants get no special treatment.
pub(super) fn plan<'a, V: SimdVector>(
    design: &'a RowMajorDesign,
    mut requests: Vec<VariantRequest<'a, GenotypeCoding>>,
    fused: &mut FusedRun<'a, '_>,
) -> Option<()> {
    // A group reads as many design columns as its longest projection has, so similar lengths go
    // together.
    requests.sort_by_key(|one| {
        one.parameters.projection_coefficients.iter().rposition(|&part| part != 0.0)
    });
    let groups =
        requests.chunks(GROUP_VARIANTS).map(|all| GenotypeGroup::new(all, |one| one)).collect();
    let kernel = NullDerivativesKernel::<V> {
        design,
        factors: zeroed_columns(),
        genotypes: zeroed_columns(),
    };
    fused.visitors.extend(TileLoop::new(design, kernel).into_visitor(groups, answer));
    Some(())
}

fn answer<V: SimdVector>(
    group: &GenotypeGroup<V, GROUP_VARIANTS>,
    totals: &[f64],
    results: &mut VariantResults,
) {
    let (scalars, slopes) = totals.split_at(GROUP_VARIANTS * SCALARS);
    for (index, (id, sums)) in group.ids().zip(scalars.chunks(SCALARS)).enumerate() {
        results[id] = Some(VariantResult::Derivatives(Derivatives {
            score: sums[0] + sums[1],
            information: [sums[2], sums[3], sums[4], sums[5]],
            remainder_bound: sums[6],
            cross_information_slope: slopes[index..]
                .iter()
                .step_by(GROUP_VARIANTS)
                .copied()
                .collect(),
            ..Derivatives::default()
        }));
    }
}

struct NullDerivativesKernel<'a, V> {
    design: &'a RowMajorDesign,
    /// The null weights' first three derivatives, and the residuals in two parts.
    factors: Box<[TileColumn<V>; 5]>,
    genotypes: Box<[TileColumn<V>; GROUP_VARIANTS]>,
}

/// Returns one tile's scalar sums, and replaces the genotype h with w' h².
#[inline(always)]
fn powers<V: SimdVector>(
    tile: &DesignTile<V>,
    factors: &[TileColumn<V>; 5],
    genotype: &mut TileColumn<V>,
) -> [V; SCALARS] {
    let ([first, second, third, larger, smaller], weight) = (factors, &*tile.weight);
    let mut sums = [V::zeroed(); SCALARS];
    for step in 0..tile.steps.min(TILE_VECTORS) {
        let (h, square) = (genotype[step], genotype[step] * genotype[step]);
        let (weighted, fourth, slope_term) =
            (weight[step] * square, square * square, first[step] * square);
        genotype[step] = slope_term;
        sums = [
            larger[step].mul_add(h, sums[0]),
            smaller[step].mul_add(h, sums[1]),
            weighted + sums[2],
            slope_term.mul_add(h, sums[3]),
            second[step].mul_add(fourth, sums[4]),
            third[step].mul_add(fourth * h, sums[5]),
            weighted.mul_add(fourth, sums[6]),
        ];
    }
    sums
}

impl<V: SimdVector> Kernel<V> for NullDerivativesKernel<'_, V> {
    type Item = GenotypeGroup<V, GROUP_VARIANTS>;

    fn sums(&self) -> usize {
        GROUP_VARIANTS * (SCALARS + self.design.columns)
    }

    fn begin(&mut self, tile: &DesignTile<V>) {
        let [first, second, third, larger, smaller] = &mut *self.factors;
        tile.split_residuals([larger, smaller]);
        tile.write_slopes(first);
        V::enabled(
            #[inline(always)]
            move || {
                for (step, &weight) in tile.weight.iter().enumerate() {
                    second[step] = weight * weight.mul_add(V::of(-6.0), V::of(1.0));
                    third[step] = first[step] * weight.mul_add(V::of(-12.0), V::of(1.0));
                }
            },
        );
    }

    #[inline(always)]
    fn add(
        &mut self,
        tile: &mut DesignTile<V>,
        group: &mut Self::Item,
        source: &mut DosageSource,
        sums: &mut [V],
    ) -> Option<()> {
        group.write(tile.parts(), source, &mut self.genotypes)?;
        let (scalars, slopes) = sums.split_at_mut(GROUP_VARIANTS * SCALARS);
        V::enabled(
            #[inline(always)]
            || {
                let used = &mut self.genotypes[..group.ids().len()];
                for (genotype, sums) in used.iter_mut().zip(scalars.chunks_mut(SCALARS)) {
                    add_each(sums, powers(tile, &self.factors, genotype));
                }
            },
        );
        add_products(slopes, self.genotypes.each_ref(), tile.design(), tile.steps);
        Some(())
    }
}
