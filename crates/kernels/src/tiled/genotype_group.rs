//! Builds a tile's genotype columns, as a [`GenotypeCoding`] defines them and in a kernel's
//! precision.

use cofit_regression::GenotypeCoding;

use super::VariantRequest;
use super::decoder::{DosageSource, VariantSlot};
use super::dosage_slice::Centre;
use super::products::{TileColumn, combine};
use super::tile::{DesignTile, TileParts};
use crate::simd::{Real, SimdVector};

/// Up to `G` variants whose columns are built together, so that each load of a design column serves
/// all of them.
pub(super) struct GenotypeGroup<V: SimdVector, const G: usize> {
    /// Each variant's index in the results, the slot of its dosages, and their mean.
    variants: Vec<(usize, VariantSlot, Centre<V::Real>)>,
    /// For each design column, the variants' projection coefficients, negated.
    negated_projections: Vec<[V::Real; G]>,
}

/// Transposes up to `G` coefficient vectors into one array for each design column, scaled by
/// `factor`. Trailing columns whose coefficients are all zero are left out.
pub(super) fn interleave_coefficients<'a, R: Real, const G: usize>(
    combinations: impl Iterator<Item = &'a [f64]>,
    factor: f64,
) -> Vec<[R; G]> {
    let mut factors = Vec::new();
    for (index, combination) in combinations.enumerate() {
        let used = combination.iter().rposition(|&part| part != 0.0).map_or(0, |last| last + 1);
        factors.resize(used.max(factors.len()), [R::of(0.0); G]);
        for (factors, part) in factors.iter_mut().zip(&combination[..used]) {
            factors[index] = R::of(factor * part);
        }
    }
    factors
}

impl<V: SimdVector, const G: usize> GenotypeGroup<V, G> {
    pub(crate) fn new<T>(
        requests: &[VariantRequest<T>],
        genotype: impl Fn(&T) -> &GenotypeCoding,
    ) -> Self {
        let variant =
            |one: &VariantRequest<T>| (one.id, one.slot, Centre::at(genotype(one.parameters).mean));
        let projections =
            requests.iter().map(|one| &genotype(one.parameters).projection_coefficients[..]);
        Self {
            variants: requests.iter().map(variant).collect(),
            negated_projections: interleave_coefficients(projections, -1.0),
        }
    }

    /// Returns each variant's index in the results.
    pub(crate) fn ids(&self) -> impl ExactSizeIterator<Item = usize> {
        self.variants.iter().map(|&(id, ..)| id)
    }

    /// Writes each variant's centred and residualised column for one tile. Columns beyond the last
    /// variant are left as they were.
    #[inline(always)]
    pub(crate) fn write(
        &mut self,
        tile: TileParts<V>,
        source: &mut DosageSource,
        to: &mut [TileColumn<V>; G],
    ) -> Option<()> {
        for ((_, slot, mean), column) in self.variants.iter_mut().zip(&mut *to) {
            tile.slice(source, *slot)?.centre(mean, column);
            tile.halve_males(mean.dosage, column);
        }
        combine::<V, G, true>(to, &self.negated_projections, tile.design, tile.steps);
        Some(())
    }
}

impl<V: SimdVector> GenotypeGroup<V, 1> {
    /// Fills the tile's own genotype column.
    #[inline(always)]
    pub(crate) fn write_into(
        &mut self,
        tile: &mut DesignTile<V>,
        source: &mut DosageSource,
    ) -> Option<()> {
        let (parts, genotype) = tile.genotype_mut();
        self.write(parts, source, std::array::from_mut(genotype))
    }
}
