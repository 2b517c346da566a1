//! Sums a genotype column's products at the null fit. They are all that a linear model needs, and they
//! give a logistic model its first tangent.

use bytemuck::cast;
use cofit_core::Family;
use cofit_genotypes::MISSING;

use crate::simd::{Doubles, SimdVector};
use crate::tiled::decoder::CarrierList;
use crate::tiled::design_rows::{BATCH, DesignRows, NullSamples};
use crate::tiled::dosage_slice::DosageValues;
use crate::tiled::products::{TILE_VECTORS, add_each, add_products};
use crate::tiled::tile::Tile;
use crate::tiled::visits::{Accumulators, Genotype, Sums, Workspace};

/// The number of batches of carriers whose rows are prefetched, and then added, together.
const BATCHES_PER_RUN: usize = 8;
const CARRIERS_PER_RUN: usize = BATCHES_PER_RUN * BATCH;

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
        let Workspace { genotype, spare: [weighted, ..] } = work;
        let sums = self.sums.for_next_tile();
        V::enabled(
            #[inline(always)]
            || {
                let [mut squares, mut score] = [V::zeroed(); 2];
                for step in 0..tile.steps.min(TILE_VECTORS) {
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
    /// Adds up the carriers' rows of float32 as they are stored, with one column in each lane.
    pub(super) fn of_carriers<V: SimdVector>(genotype: &Genotype, list: &CarrierList) -> Self {
        let (rows, indices) = (genotype.rows, &list.indices[..]);
        let (products, [squares, score]) = match list.slice(0..indices.len()).values {
            DosageValues::Reals(dosages) => {
                add_rows::<V::Wide, _>(genotype, indices, dosages, |x| x)
            }
            DosageValues::Codes { codes, denominator } => {
                let unit = f64::from(denominator).recip();
                let dosage = |code| if code == MISSING { f64::NAN } else { unit * f64::from(code) };
                add_rows::<V::Wide, _>(genotype, indices, codes, dosage)
            }
        };
        // The root bounds Σ w |g| |z|, by the Cauchy-Schwarz inequality.
        let longest = rows.summary.longest;
        let leverages = (indices.len() as f64 * longest * longest).min(rows.columns() as f64);
        let share = 0.5 * f64::from(f32::EPSILON) * rows.sources.amplification;
        let rounding = share * (squares * leverages).sqrt();
        Self { coordinates: rows.basis_products(&products), rounding, squares, score }
    }
}

/// Returns the products of w g with the sources, and Σ w g² and Σ r g.
fn add_rows<V: Doubles, T: Copy>(
    genotype: &Genotype,
    indices: &[u32],
    dosages: &[T],
    dosage: impl Fn(T) -> f64,
) -> (Vec<f64>, [f64; 2]) {
    let rows = genotype.rows;
    V::enabled(
        #[inline(always)]
        || {
            let (mut products, [mut squares, mut score, mut sum]) =
                ([vec![0.0; rows.columns()]], [V::zeroed(); 3]);
            let mut ahead = indices.chunks(CARRIERS_PER_RUN);
            rows.prefetch(ahead.next().unwrap_or_default());
            for (indices, dosages) in
                indices.chunks(CARRIERS_PER_RUN).zip(dosages.chunks(CARRIERS_PER_RUN))
            {
                let (mut samples, mut values) =
                    ([u32::MAX; CARRIERS_PER_RUN], [0.0; CARRIERS_PER_RUN]);
                samples[..indices.len()].copy_from_slice(indices);
                values
                    .iter_mut()
                    .zip(dosages)
                    .for_each(|(to, &value)| *to = genotype.value(dosage(value)));
                let batches = &samples.as_chunks().0[..indices.len().div_ceil(BATCH)];
                let mut upcoming = ahead.next().unwrap_or_default().chunks(BATCH);
                let mut factors = [[[0.0; BATCH]]; BATCHES_PER_RUN];
                for ((samples, &values), factors) in
                    batches.iter().zip(values.as_chunks::<BATCH>().0).zip(&mut factors)
                {
                    rows.prefetch(upcoming.next().unwrap_or_default());
                    let NullSamples { dosage_factor, residual, weight, .. } =
                        rows.samples::<V>(samples);
                    let g = dosage_factor * cast(values);
                    let weighted = weight * g;
                    (squares, score) = (weighted.mul_add(g, squares), residual.mul_add(g, score));
                    (sum, *factors) = (sum + weighted, cast(weighted));
                }
                rows.add_products::<V, 1, 1>(batches.iter(), &factors, &mut products);
            }
            let [mut products] = products;
            products[0] = sum.total();
            (products, [squares.total(), score.total()])
        },
    )
}
