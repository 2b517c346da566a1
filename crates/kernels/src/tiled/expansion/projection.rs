//! Sums a genotype column's products at the null fit. They are all that a linear model needs, and they
//! give a logistic model its first tangent.

use bytemuck::{Zeroable, cast, cast_slice, cast_slice_mut};
use cofit_core::Family;
use cofit_genotypes::MISSING;

use super::FLOAT32_ALLOWANCE;
use crate::simd::{Doubles, MAX_LANES, SimdVector};
use crate::tiled::decoder::CarrierList;
use crate::tiled::design_rows::DesignRows;
use crate::tiled::dosage_slice::DosageValues;
use crate::tiled::products::{MAX_TILE_SAMPLES, TILE_VECTORS, add_each, add_products};
use crate::tiled::tile::{Samples, Tile};
use crate::tiled::visits::{Accumulators, Genotype, Sums, Visitor, Workspace};

/// The products of a [`Genotype`] g, for the null fit's weights w and residuals r.
pub(super) struct Projection {
    /// Σ w g z.
    pub coordinates: Vec<f64>,
    /// An allowance for the length of the error in `coordinates`.
    pub rounding: f64,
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
        Projection { coordinates, rounding: 0.0, squares: sums[0], score: sums[1] }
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

impl Projection {
    /// Adds up the carriers' rows. Only the products with the covariates are in float32.
    pub(super) fn of_carriers<V: SimdVector<Real = f32>>(
        Visitor { tile, work }: &mut Visitor<V>,
        genotype: &Genotype,
        list: &CarrierList,
    ) -> Self {
        let (rows, indices) = (genotype.rows, &list.indices[..]);
        let mut products = Accumulators::new(rows.columns() - 1);
        let (mut scalars, mut values) = ([V::Wide::zeroed(); 3], [0.0; MAX_TILE_SAMPLES]);
        for start in (0..indices.len()).step_by(Tile::<V>::SAMPLES) {
            let later = indices.get(start + Tile::<V>::SAMPLES..);
            work.prefetches.list::<V>(later.map(|list| (rows, Samples::Listed(list))));
            tile.load(rows, Samples::Listed(&indices[start..]));
            V::enabled(
                #[inline(always)]
                || {
                    match list.slice(start..start + tile.steps * V::COUNT).values {
                        DosageValues::Reals(dosages) => {
                            values
                                .iter_mut()
                                .zip(dosages)
                                .for_each(|(to, &it)| *to = genotype.value(it));
                        }
                        DosageValues::Codes { codes, denominator } => {
                            let unit = f64::from(denominator).recip();
                            let dosage = |code| {
                                if code == MISSING { f64::NAN } else { unit * f64::from(code) }
                            };
                            values
                                .iter_mut()
                                .zip(codes)
                                .for_each(|(to, &it)| *to = genotype.value(dosage(it)));
                        }
                    }
                    weigh(rows.family, tile, &values, work, &mut scalars);
                },
            );
            add_products(
                products.for_next_tile(),
                [&work.genotype],
                &tile.columns()[1..],
                tile.steps,
            );
        }
        let [squares, score, sum] = scalars.map(|lanes| lanes.total());
        // The root bounds Σ w |g| |z|, by the Cauchy-Schwarz inequality.
        let longest = rows.summary.longest;
        let leverages = (indices.len() as f64 * longest * longest).min(rows.columns() as f64);
        let rounding =
            FLOAT32_ALLOWANCE * rows.sources.amplification * (squares * leverages).sqrt();
        Self {
            coordinates: rows.basis_products(&[&[sum], products.totals()].concat()),
            rounding,
            squares,
            score,
        }
    }
}

/// Writes w g as the genotype column, given the tile's `values` before any flipping or halving. Adds to
/// Σ w g², Σ r g and Σ w g in float64.
#[inline(always)]
fn weigh<V: SimdVector<Real = f32>>(
    family: Family,
    tile: &Tile<V>,
    values: &[f64; MAX_TILE_SAMPLES],
    Workspace { genotype, prefetches, .. }: &mut Workspace<V>,
    sums: &mut [V::Wide; 3],
) {
    const HALF: usize = MAX_LANES / 2;
    let (derived, one, [mut squares, mut score, mut sum]) =
        (tile.derived(), V::Wide::of(1.0), *sums);
    for half in 0..2 * tile.steps.min(TILE_VECTORS) {
        prefetches.step();
        let null_fit = widen(tile.null_fits(), half) + widen(&derived.residuals, half);
        let g = widen(&derived.dosage_factors, half) * cast(values.as_chunks::<HALF>().0[half]);
        let (residual, weighted) = match family {
            Family::Linear => (null_fit, g),
            Family::Logistic => {
                let p = null_fit.abs();
                (null_fit.sign().max(V::Wide::zeroed()) - p, p * (one - p) * g)
            }
        };
        (squares, score) = (weighted.mul_add(g, squares), residual.mul_add(g, score));
        sum = weighted.mul_add(widen(&derived.signs, half), sum);
        cast_slice_mut::<_, [f32; HALF]>(genotype)[half] =
            cast::<_, [f64; HALF]>(weighted).map(|it| it as f32);
    }
    *sums = [squares, score, sum];
}

/// Returns one half of a vector in float64.
#[inline(always)]
fn widen<V: SimdVector<Real = f32>>(column: &[V], half: usize) -> V::Wide {
    cast(cast_slice::<_, [f32; MAX_LANES / 2]>(column)[half].map(f64::from))
}
