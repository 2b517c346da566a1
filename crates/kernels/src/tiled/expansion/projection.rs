//! Sums a genotype column's products at the null fit. They are all that a linear model needs, and they
//! give a logistic model its first tangent.

use cofit_core::Family;
use cofit_genotypes::MISSING;

use super::FLOAT32_ALLOWANCE;
use crate::simd::{Doubles, MAX_LANES, SimdVector, reals};
use crate::tiled::basis_rows::{BasisRows, LEVERAGE, null_fit_of, sign_of};
use crate::tiled::basis_tile::{BasisTile, PREFETCH_DISTANCE_SAMPLES};
use crate::tiled::decoder::CarrierList;
use crate::tiled::dosage_slice::DosageValues;
use crate::tiled::products::{TILE_VECTORS, add_each, add_products};
use crate::tiled::visits::{Accumulators, Genotype, Sums, Workspace};

/// The number of carriers whose rows are added in float32.
const CARRIERS_PER_SUBTOTAL: usize = 64;

/// The products of a [`Genotype`] g, for the null fit's weights w and residuals r.
pub(super) struct Projection {
    /// Σ w g z.
    pub coordinates: Vec<f64>,
    /// An allowance for the length of the error in `coordinates`. The first has none.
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
    pub(super) fn new(rows: &BasisRows) -> Self {
        Self { family: rows.family, sums: Accumulators::new(2 + rows.columns) }
    }

    pub(super) fn finish(&mut self, rows: &BasisRows) -> Projection {
        let sums = self.sums.totals();
        let coordinates = rows.basis_products::<V>(&sums[2..]);
        Projection { coordinates, rounding: 0.0, squares: sums[0], score: sums[1] }
    }
}

impl<V: Doubles> Sums<V> for ProjectionSums<V> {
    fn add(&mut self, tile: &BasisTile<V>, work: &mut Workspace<V>) {
        let Workspace { genotype, spare: [weighted, ..] } = work;
        let sums = self.sums.for_next_tile();
        V::enabled(
            #[inline(always)]
            || {
                let [mut squares, mut score] = [V::zeroed(); 2];
                for step in 0..tile.steps.min(TILE_VECTORS) {
                    let (g, p) = (genotype[step], tile.probabilities()[step]);
                    weighted[step] = match self.family {
                        Family::Linear => g,
                        Family::Logistic => p * (V::of(1.0) - p) * g,
                    };
                    squares = weighted[step].mul_add(g, squares);
                    score = tile.residuals()[step].mul_add(g, score);
                }
                add_each(sums, [squares, score]);
            },
        );
        add_products(&mut sums[2..], [weighted], tile.columns(), tile.steps);
    }
}

impl Projection {
    /// Adds up the carriers' float32 rows as they are stored, with one column in each lane. The scalar
    /// sums are in float64.
    pub(super) fn of_carriers<V: SimdVector<Real = f32>>(
        genotype: &Genotype,
        list: &CarrierList,
    ) -> Self {
        let (rows, indices) = (genotype.rows, &list.indices[..]);
        let mut sums = match list.slice(CarrierList::OWN, 0..indices.len()).values {
            DosageValues::Reals(dosages) => add_rows::<V, _>(genotype, indices, dosages, |x| x),
            DosageValues::Codes { codes, denominator } => {
                let unit = f64::from(denominator).recip();
                let dosage = |code| if code == MISSING { f64::NAN } else { unit * f64::from(code) };
                add_rows::<V, _>(genotype, indices, codes, dosage)
            }
        };
        sums.truncate(LEVERAGE + rows.columns);
        let [squares, score] = [sums[0], sums[1]];
        // This bounds Σ w |g| |z| by the Cauchy-Schwarz inequality.
        let longest = rows.summary.longest;
        let leverages = (indices.len() as f64 * longest * longest).min(rows.columns as f64 - 1.0);
        Self {
            coordinates: rows.basis_products::<V>(&sums[LEVERAGE..]),
            rounding: 0.5 * FLOAT32_ALLOWANCE * (squares * leverages).sqrt(),
            squares,
            score,
        }
    }
}

/// Returns the sum of the rows times w g. The entries before the basis's second column are replaced by
/// Σ w g², Σ r g and Σ w g.
fn add_rows<V: SimdVector<Real = f32>, T: Copy>(
    genotype: &Genotype,
    indices: &[u32],
    dosages: &[T],
    dosage: impl Fn(T) -> f64,
) -> Vec<f64> {
    let rows = genotype.rows;
    let mut totals = vec![0.0; rows.width().next_multiple_of(MAX_LANES)];
    let [mut squares, mut score, mut sum] = [0.0; 3];
    V::enabled(
        #[inline(always)]
        || {
            let mut ahead = indices.iter();
            ahead
                .by_ref()
                .take(PREFETCH_DISTANCE_SAMPLES)
                .for_each(|&at| rows.prefetch(at as usize));
            let mut factors = [0.0; CARRIERS_PER_SUBTOTAL];
            let runs =
                indices.chunks(CARRIERS_PER_SUBTOTAL).zip(dosages.chunks(CARRIERS_PER_SUBTOTAL));
            for (indices, dosages) in runs {
                for ((&sample, &value), factor) in indices.iter().zip(dosages).zip(&mut factors) {
                    if let Some(&at) = ahead.next() {
                        rows.prefetch(at as usize);
                    }
                    let row = rows.row(sample as usize);
                    let (sign, null_fit) = (sign_of(row), null_fit_of(row));
                    let copies = rows.male_share.map_or(1.0, |_| row[LEVERAGE + rows.columns]);
                    let g = sign * f64::from(copies) * genotype.value(dosage(value));
                    let (weighted, residual) = match rows.family {
                        Family::Linear => (g, null_fit),
                        Family::Logistic => {
                            let p = null_fit.abs();
                            (p * (1.0 - p) * g, f64::from(null_fit > 0.0) - p)
                        }
                    };
                    (squares, score) = (squares + weighted * g, score + residual * g);
                    (sum, *factor) = (sum + sign * weighted, weighted as f32);
                }
                for (from, totals) in
                    (0..).step_by(MAX_LANES).zip(totals.chunks_exact_mut(MAX_LANES))
                {
                    let mut subtotal = V::zeroed();
                    for (&sample, &factor) in indices.iter().zip(&factors) {
                        let row = V::from_split(&rows.row(sample as usize)[from..], &[]);
                        subtotal = row.mul_add(V::splat(factor), subtotal);
                    }
                    for (total, &lane) in totals.iter_mut().zip(reals(&[subtotal])) {
                        *total += f64::from(lane);
                    }
                }
            }
        },
    );
    totals[..=LEVERAGE].copy_from_slice(&[squares, score, sum]);
    totals
}
