//! GenotypeCoding columns, as a [`GenotypeCoding`] defines them and in a kernel's precision.

use cofit_regression::GenotypeCoding;

use super::Request;
use super::products::{Column, combine};
use super::reel::{Feed, Slot};
use super::span::Centre;
use super::tile::{Tile, TileParts};
use crate::simd::{Lanes, Real};

/// Up to `G` variants, which go through the design's columns together.
pub(super) struct Directions<V: Lanes, const G: usize> {
    /// Where each one's answer goes, its dosages, and their mean.
    variants: Vec<(usize, Slot, Centre<V::Real>)>,
    less_explained: Vec<[V::Real; G]>,
}

/// Up to `G` combinations of the design's columns, as far as any of them reaches.
pub(super) fn side_by_side<'a, R: Real, const G: usize>(
    combinations: impl Iterator<Item = &'a [f64]>,
    factor: f64,
) -> Vec<[R; G]> {
    let mut factors = Vec::new();
    for (place, combination) in combinations.enumerate() {
        let used = combination.iter().rposition(|&part| part != 0.0).map_or(0, |last| last + 1);
        factors.resize(used.max(factors.len()), [R::of(0.0); G]);
        for (factors, part) in factors.iter_mut().zip(&combination[..used]) {
            factors[place] = R::of(factor * part);
        }
    }
    factors
}

impl<V: Lanes, const G: usize> Directions<V, G> {
    pub fn new<T>(requests: &[Request<T>], genotype: impl Fn(&T) -> &GenotypeCoding) -> Self {
        let variant = |one: &Request<T>| (one.id, one.slot, Centre::at(genotype(one.asked).mean));
        let explained = requests.iter().map(|one| &genotype(one.asked).projection_coefficients[..]);
        Self {
            variants: requests.iter().map(variant).collect(),
            less_explained: side_by_side(explained, -1.0),
        }
    }

    pub fn ids(&self) -> impl ExactSizeIterator<Item = usize> {
        self.variants.iter().map(|&(id, ..)| id)
    }

    /// Columns beyond the last variant are left as they were.
    #[inline(always)]
    pub fn write(
        &mut self,
        tile: TileParts<V>,
        feed: &mut Feed,
        to: &mut [Column<V>; G],
    ) -> Option<()> {
        for ((_, slot, mean), column) in self.variants.iter_mut().zip(&mut *to) {
            tile.span(feed, *slot)?.centre(mean, column);
            tile.halve_males(mean.dosage, column);
        }
        combine::<V, G, true>(to, &self.less_explained, tile.design, tile.steps);
        Some(())
    }
}

impl<V: Lanes> Directions<V, 1> {
    /// Fills the tile's own genotype column.
    #[inline(always)]
    pub fn write_into(&mut self, tile: &mut Tile<V>, feed: &mut Feed) -> Option<()> {
        let (parts, genotype) = tile.genotype_mut();
        self.write(parts, feed, std::array::from_mut(genotype))
    }
}
