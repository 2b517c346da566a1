//! Forms the residualised genotype h in float32, one tile at a time.

use bytemuck::{Zeroable, cast_slice, cast_slice_mut};
use cofit_regression::{Design, DirectionColumns};

use super::columns::SQUARES_MARGIN;
use crate::simd::bytes::{ROW_STEP, TILE_SAMPLES, TileSingles};
use crate::simd::{SimdVector, reals};

/// The [`DirectionColumns`] in tiles.
pub(crate) struct TiledDirection {
    columns: usize,
    /// For each tile, the columns in order. The first is not constant: it is 0 for a sample that no
    /// member analyses, so that such a sample's dosage has no effect on any scale.
    tiles: Vec<TileSingles>,
}

/// What [`TiledDirection::residualise`] finds out about one variant's tile.
#[derive(Clone, Copy, Default)]
pub(super) struct TileSummary {
    /// The largest |h|.
    pub range: f32,
    /// An upper bound on the sum of squares of the values from which h was formed.
    pub dosage_squares: f64,
}

impl TiledDirection {
    pub(super) fn new(direction: &DirectionColumns, designs: &[&Design]) -> Self {
        let (columns, samples) = (direction.columns.len(), designs[0].analysed.len());
        let mut tiles = vec![TileSingles::zeroed(); columns * samples.div_ceil(TILE_SAMPLES)];
        for sample in (0..samples).filter(|&i| designs.iter().any(|design| design.analysed[i])) {
            let tile = tiles[sample / TILE_SAMPLES * columns..].iter_mut();
            for (to, column) in tile.zip(&direction.columns) {
                to.0[sample % TILE_SAMPLES] = column[sample] as f32;
            }
        }
        Self { columns, tiles }
    }

    pub(super) fn memory_bytes(&self) -> usize {
        size_of_val(&self.tiles[..])
    }

    /// Adds a combination of the columns to the first `samples` values of each variant's tile.
    /// `terms` has the variants' coefficients for each column.
    #[inline(always)]
    pub(super) fn residualise<V: SimdVector<Real = f32>>(
        &self,
        tile: usize,
        samples: usize,
        terms: &[[f32; ROW_STEP]],
        values: &mut [TileSingles; ROW_STEP],
    ) -> [TileSummary; ROW_STEP] {
        let (included, covariates) = self.tiles[tile * self.columns..][..self.columns]
            .split_first()
            .expect("there is an intercept");
        let vectors = |tile| cast_slice::<f32, [V; 2]>(tile);
        let (mut ranges, mut squares) = ([V::zeroed(); ROW_STEP], [V::zeroed(); ROW_STEP]);
        for (i, included) in vectors(&included.0[..samples]).iter().enumerate() {
            let mut sums = [[V::zeroed(); 2]; ROW_STEP];
            for (column, terms) in covariates.iter().zip(&terms[1..]) {
                let column = vectors(&column.0)[i];
                for row in 0..ROW_STEP {
                    for k in 0..2 {
                        sums[row][k] = column[k].mul_add(V::splat(terms[row]), sums[row][k]);
                    }
                }
            }
            for row in 0..ROW_STEP {
                let values = &mut cast_slice_mut::<f32, [V; 2]>(&mut values[row].0)[i];
                for k in 0..2 {
                    let dosage = values[k] * included[k];
                    // The intercept and the dosage come last, as they are the largest terms.
                    values[k] = dosage + included[k].mul_add(V::splat(terms[0][row]), sums[row][k]);
                    squares[row] = dosage.mul_add(dosage, squares[row]);
                    ranges[row] = ranges[row].max(values[k].abs());
                }
            }
        }
        let mut summaries = [TileSummary::default(); ROW_STEP];
        for row in 0..ROW_STEP {
            summaries[row].range = largest_magnitude(reals(&ranges[row..=row]));
            summaries[row].dosage_squares = SQUARES_MARGIN * squares[row].total();
        }
        summaries
    }
}

/// Returns the largest absolute value. It compares the bits, which the compiler can vectorise.
#[inline(always)]
pub(super) fn largest_magnitude(values: &[f32]) -> f32 {
    f32::from_bits(values.iter().fold(0, |most, value| value.abs().to_bits().max(most)))
}
