//! Sums a genotype column's products at the null fit. They are all that a linear model needs, and they
//! give a logistic model its first tangent.

use cofit_core::Family;

use crate::simd::Doubles;
use crate::tiled::accumulators::Accumulators;
use crate::tiled::design_rows::DesignRows;
use crate::tiled::products::{TILE_VECTORS, add_each, add_products};
use crate::tiled::tile::Tile;
use crate::tiled::visits::{Sums, Workspace};

/// The products of a [`Genotype`] g, for the null fit's weights w and residuals r.
pub(super) struct Projection {
    /// Σ w g z.
    pub coordinates: Vec<f64>,
    /// Σ w g².
    pub squares: f64,
    /// Σ r g.
    pub score: f64,
}

/// The running sums of a [`Projection`] in float64.
pub(super) struct ProjectionSums<V> {
    family: Family,
    /// The squares, the score, and the products with the tile's columns.
    sums: Accumulators<V>,
}

impl<V: Doubles> ProjectionSums<V> {
    pub(super) fn new(rows: &DesignRows) -> Self {
        Self { family: rows.family, sums: Accumulators::new(2 + rows.columns()) }
    }

    pub(super) fn finish(&mut self, rows: &DesignRows) -> Projection {
        let sums = self.sums.totals();
        let coordinates = rows.basis_products(&sums[2..]);
        Projection { coordinates, squares: sums[0], score: sums[1] }
    }
}

impl<V: Doubles> Sums<V> for ProjectionSums<V> {
    fn add(&mut self, tile: &mut Tile<V>, work: &mut Workspace<V>) {
        let Workspace { genotype, spare: [weighted, ..], prefetches } = work;
        let sums = self.sums.for_next_tile();
        V::enabled(
            #[inline(always)]
            || {
                let [mut squares, mut score] = [V::zeroed(); 2];
                for step in 0..tile.steps.min(TILE_VECTORS) {
                    prefetches.step();
                    let (g, p) = (genotype[step], tile.derived().probabilities[step]);
                    weighted[step] = match self.family {
                        Family::Linear => g,
                        Family::Logistic => p * (V::of(1.0) - p) * g,
                    };
                    squares = weighted[step].mul_add(g, squares);
                    score = tile.derived().residuals[step].mul_add(g, score);
                }
                add_each(sums, [squares, score]);
            },
        );
        add_products(&mut sums[2..], [weighted], tile.columns(), tile.steps);
    }
}
