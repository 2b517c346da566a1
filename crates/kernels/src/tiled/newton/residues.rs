//! Estimates in float32 what a rare variant's residues add to a Newton-Raphson evaluation.
//!
//! A sample's residue e moves its linear predictor by β e beyond the change d that the covariates cause. Both
//! are small, so the loss is taken to its fourth power, and differences at the midpoint d + β e / 2. The
//! information on the design's columns is left as it is. Nothing is published from such sums.

use bytemuck::Zeroable;
use cofit_regression::linalg::{PackedTriangle, add_scaled, dot};
use cofit_regression::{Evaluation, NewtonPoint};

use crate::simd::{SimdVector, reals_mut};
use crate::tiled::accumulators::Accumulators;
use crate::tiled::decoder::is_residue;
use crate::tiled::design_rows::DesignRows;
use crate::tiled::expansion::null_derivatives;
use crate::tiled::products::{TILE_VECTORS, add_each, add_products, write_combination};
use crate::tiled::tile::Tile;
use crate::tiled::visits::{Genotype, Sums, Workspace};

/// The number of sums before the products with the sources.
const SCALARS: usize = 3;

/// One variant's running sums over the samples that have a residue.
pub(super) struct ResidueSums<'a, V> {
    rows: &'a DesignRows,
    beta: f64,
    /// The coefficients of the design's columns that turn the residues into the point's genotype column.
    combination: Vec<f64>,
    /// The sources' coefficients in d.
    shift: Vec<f32>,
    /// The changes in the loss, in the residues' score and in their information. For each source there
    /// follow the changes in Σ p x and Σ w e x.
    sums: Accumulators<V>,
}

impl<'a, V: SimdVector<Real = f32>> ResidueSums<'a, V> {
    pub(super) fn new(genotype: Genotype<'a>, point: &NewtonPoint) -> Self {
        let (rows, mut of_design) = (genotype.rows, point.coefficients.clone());
        let (beta, combination) =
            (of_design.pop().unwrap_or(0.0), genotype.to_coding(&point.genotype));
        add_scaled(&mut of_design, beta, &combination);
        let mut shift = vec![0.0; rows.columns()];
        for (column, coefficient) in rows.sources.design.iter().zip(of_design) {
            add_scaled(&mut shift, coefficient, column);
        }
        let (shift, sums) = (shift.iter().map(|&it| it as f32), SCALARS + 2 * rows.columns());
        Self { rows, beta, combination, shift: shift.collect(), sums: Accumulators::new(sums) }
    }

    /// Returns what must be added to the sums without residues.
    pub(super) fn finish(mut self) -> Evaluation {
        let (scalars, products) = self.sums.totals().split_at(SCALARS);
        let [mut score, mut crossed] = [(0, -1.0), (1, 1.0)].map(|(place, sign)| {
            let with_sources = Vec::from_iter(products.chunks(2).map(|both| sign * both[place]));
            Vec::from_iter(self.rows.sources.design.iter().map(|it| dot(it, &with_sources)))
        });
        score.push(scalars[1] + dot(&self.combination, &score));
        crossed.push(scalars[2] + 2.0 * dot(&self.combination, &crossed));
        let entry = |i: usize, j: usize| if i + 1 == crossed.len() { crossed[j] } else { 0.0 };
        Evaluation {
            loss: scalars[0],
            score,
            information: PackedTriangle::from_fn(crossed.len(), entry),
        }
    }
}

impl<V: SimdVector<Real = f32>> Sums<V> for ResidueSums<'_, V> {
    fn add(&mut self, tile: &mut Tile<V>, work: &mut Workspace<V>) {
        let Workspace { genotype, spare: [shifts, moved, weighted, ..], prefetches } = work;
        let (steps, sums) = (tile.steps.min(TILE_VECTORS), self.sums.for_next_tile());
        write_combination(shifts, &self.shift, tile.columns(), steps);
        V::enabled(
            #[inline(always)]
            || {
                for g in reals_mut(&mut genotype[..steps]) {
                    *g = if is_residue(*g) { *g } else { 0.0 };
                }
                let mut totals = [V::zeroed(); SCALARS];
                for part in 0..V::PARTS {
                    let (of, [mut loss, mut score, mut information]) =
                        (V::Part::of, [V::Part::zeroed(); SCALARS]);
                    for step in 0..steps {
                        prefetches.step();
                        let (e, d) = (genotype[step].part(part), shifts[step].part(part));
                        let p = tile.derived().probabilities[step].part(part);
                        let residual = tile.null_fits()[step].part(part).sign().max(of(0.0)) - p;
                        let (terms, by_residue) = (null_derivatives(p), e * of(self.beta));
                        let [midway, midway_weight] = series(terms, by_residue.mul_add(of(0.5), d));
                        let [change, weight] = series(terms, d + by_residue);
                        *moved[step].part_mut(part) = by_residue * midway_weight;
                        *weighted[step].part_mut(part) = e * weight;
                        loss = by_residue.mul_add(midway - residual, loss);
                        score = e.mul_add(residual - change, score);
                        information = e.mul_add(e * weight, information);
                    }
                    for (total, sum) in totals.iter_mut().zip([loss, score, information]) {
                        *total.part_mut(part) = sum;
                    }
                }
                add_each(sums, totals);
            },
        );
        add_products(&mut sums[SCALARS..], [moved, weighted], tile.columns(), steps);
    }
}

/// Returns the change in p and the weight after a linear predictor has changed by `x`, given the loss's
/// derivatives from the second on.
#[inline(always)]
fn series<V: SimdVector>([second, third, fourth, _]: [V; 4], x: V) -> [V; 2] {
    let last = fourth * x;
    let change = x.mul_add(last.mul_add(V::of(1.0 / 6.0), third * V::of(0.5)), second);
    [x * change, x.mul_add(last.mul_add(V::of(0.5), third), second)]
}
