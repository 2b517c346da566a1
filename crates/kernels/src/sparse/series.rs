//! Computes the sums of [`SharedWork::Series`](cofit_regression::SharedWork::Series) for a sparse
//! record. It takes them as if no sample were a carrier, and then replaces the carriers' terms.

use cofit_core::Family;
use cofit_regression::series;

use super::lanes::{BLOCK_SAMPLES, add_products, load};
use super::moments::{Moments, write_pairs};
use super::{Carriers, MAX_COLUMNS, SparseGroup};
use crate::simd::{Doubles, SimdVector, Vectorised, dispatch, prefetch, reals};

/// How many carriers ahead rows are prefetched, so as to hide the memory latency.
const PREFETCH_DISTANCE_CARRIERS: usize = 16;

impl SparseGroup {
    /// Appends every member's series sums for one variant, given its part of the request.
    ///
    /// For the non-carriers, Σ w h⁶ and the largest |h| are upper bounds.
    pub(super) fn series(
        &self,
        carriers: &Carriers,
        coefficients: &[f64],
        means: &[f64],
        sums: &mut Vec<f64>,
    ) {
        let mut combination: Vec<f64> = coefficients.iter().map(|term| -term).collect();
        combination[0] += carriers.base;
        let change = |mean: &f64| if mean.is_nan() { 0.0 } else { mean - carriers.base };
        let mut imputed: Vec<f64> = means.iter().map(change).collect();
        imputed.resize(self.lanes, 0.0);
        dispatch(self.level, Series { group: self, carriers, combination, imputed, sums });
    }

    /// Returns an upper bound on the absolute value of a combination of the direction columns.
    fn largest(&self, combination: &[f64]) -> f64 {
        let (mut low, mut high) = (0.0f64, 0.0);
        for (term, extremes) in combination.iter().zip(&self.extremes) {
            let [a, b] = extremes.map(|extreme| term * extreme);
            (low, high) = (low + a.min(b), high + a.max(b));
        }
        (-low).max(high)
    }
}

struct Series<'a> {
    group: &'a SparseGroup,
    carriers: &'a Carriers,
    /// A non-carrier's `h`, as a combination of the direction columns.
    combination: Vec<f64>,
    /// For each lane, the dosage that replaces a missing one, minus the major homozygote.
    imputed: Vec<f64>,
    sums: &'a mut Vec<f64>,
}

/// The sums of one vector of members. The vectors are products with the union's columns.
#[derive(Clone, Copy)]
struct LaneSums<V> {
    /// The five sums that start at [`series::SCORE`].
    scalars: [V; 5],
    largest: V,
    cross: [V; MAX_COLUMNS],
    slope: [V; MAX_COLUMNS],
}

impl Vectorised for Series<'_> {
    type Output = ();

    fn run<V: SimdVector<Real = f32>>(mut self) {
        let moments = self.group.moments.get_or_init(|| Moments::new::<V::Wide>(self.group));
        let all = V::enabled(
            #[inline(always)]
            || self.sum::<V::Wide>(moments),
        );
        self.write(&all);
    }
}

impl Series<'_> {
    #[inline(always)]
    fn sum<V: Doubles>(&self, moments: &Moments) -> Vec<LaneSums<V>> {
        let (group, combination) = (self.group, &self.combination[..]);
        let mut products = vec![0.0; combination.len() * (combination.len() + 1) / 2];
        write_pairs(combination, &mut products);
        let (largest, mut all) = (group.largest(combination), Vec::new());
        for lane in (0..group.members.len()).step_by(V::COUNT) {
            let [mut cross, mut slope] = [[V::zeroed(); MAX_COLUMNS]; 2];
            let [second, third, fourth] =
                moments.evaluate::<V>(lane, (combination, &products), &mut cross, &mut slope);
            let scalars =
                [V::zeroed(), second, third, fourth, second.abs() * V::of(largest.powi(4))];
            all.push(LaneSums { scalars, largest: V::of(largest), cross, slope });
        }
        let Carriers { samples, changes, .. } = self.carriers;
        let mut rows = vec![0.0; BLOCK_SAMPLES * group.stride];
        let (mut bases, mut padded) = ([0.0; BLOCK_SAMPLES], [0.0; MAX_COLUMNS]);
        padded[..combination.len()].copy_from_slice(combination);
        for start in (0..samples.len()).step_by(BLOCK_SAMPLES) {
            let block = start..samples.len().min(start + BLOCK_SAMPLES);
            for ((i, row), base) in block.clone().zip(rows.chunks_mut(group.stride)).zip(&mut bases)
            {
                let ahead = samples[(i + PREFETCH_DISTANCE_CARRIERS).min(samples.len() - 1)];
                prefetch_row(&group.covariates, ahead as usize, group.stride);
                prefetch_row(&group.residuals, ahead as usize, group.lanes);
                *base = copy_and_combine::<V>(group.row(samples[i] as usize), row, &padded);
            }
            let block = (&samples[block.clone()], &changes[block], &bases);
            for (index, sums) in all.iter_mut().enumerate() {
                self.add_block(index * V::COUNT, block, &rows, sums);
            }
        }
        all
    }

    /// Replaces some carriers' terms for the members from `lane` on. `bases` are the values that
    /// their `h` would have as non-carriers, and `rows` are their columns.
    #[inline(always)]
    fn add_block<V: Doubles>(
        &self,
        lane: usize,
        (samples, changes, bases): (&[u32], &[f64], &[f64; BLOCK_SAMPLES]),
        rows: &[f64],
        sums: &mut LaneSums<V>,
    ) {
        let (group, imputed) = (self.group, load::<V>(&self.imputed, lane));
        let [mut cross, mut slope] = [[V::zeroed(); BLOCK_SAMPLES]; 2];
        let ([mut score, mut second, mut third, mut fourth, mut sixth], mut largest) =
            (sums.scalars, sums.largest);
        for (i, ((&sample, &change), &base)) in samples.iter().zip(changes).zip(bases).enumerate() {
            let [residual, w, w1, w2] = group.null_terms::<V>(sample as usize, lane);
            let (change, base) =
                (if change.is_nan() { imputed } else { V::splat(change) }, V::splat(base));
            let h = base + change;
            let (square, base_square) = (h * h, base * base);
            let (cube, in_square) = (square * h, square - base_square);
            (cross[i], slope[i]) = (w * change, w1 * in_square);
            score = residual.mul_add(change, score);
            second = w.mul_add(in_square, second);
            third = w1.mul_add(cube - base_square * base, third);
            fourth = (w2 * in_square).mul_add(square + base_square, fourth);
            sixth = (w * cube).mul_add(cube, sixth);
            largest = largest.max(h.abs());
        }
        (sums.scalars, sums.largest) = ([score, second, third, fourth, sixth], largest);
        let (count, stride) = (samples.len(), group.stride);
        add_products(&mut sums.cross[..stride], &cross[..count], rows, stride);
        add_products(&mut sums.slope[..stride], &slope[..count], rows, stride);
    }

    /// Appends each member's sums, with the vectors in its whitened columns.
    fn write<V: Doubles>(&mut self, all: &[LaneSums<V>]) {
        for (index, member) in self.group.members.iter().enumerate() {
            let LaneSums { scalars, largest, cross, slope } = &all[index / V::COUNT];
            let mine = |vector: &V| reals(std::slice::from_ref(vector))[index % V::COUNT];
            let mut head = [0.0; series::VECTORS];
            head[series::SCORE..=series::SIXTH].copy_from_slice(&scalars.each_ref().map(mine));
            head[series::SCORE] -= self.imputed[index] * member.residual_sum;
            head[series::LARGEST] = mine(largest);
            self.sums.extend(head);
            self.sums.extend(member.convert(&cross.each_ref().map(mine)));
            if member.family == Family::Logistic {
                self.sums.extend(member.convert(&slope.each_ref().map(mine)));
            }
        }
    }
}

/// Prefetches one row of a matrix. The row need not start at a cache line.
#[inline(always)]
pub(super) fn prefetch_row(matrix: &[f64], row: usize, stride: usize) {
    let mut column = 0;
    while column <= stride {
        prefetch(matrix, 2 * (row * stride + column.min(stride - 1)));
        column += 8;
    }
}

/// Copies a padded row, and returns its inner product with `combination`.
#[inline(always)]
fn copy_and_combine<V: Doubles>(row: &[f64], to: &mut [f64], combination: &[f64]) -> f64 {
    let mut sum = V::zeroed();
    let parts = row.chunks_exact(V::COUNT).zip(to.chunks_exact_mut(V::COUNT));
    for ((part, to), terms) in parts.zip(combination.chunks_exact(V::COUNT)) {
        to.copy_from_slice(part);
        sum = load::<V>(part, 0).mul_add(load(terms, 0), sum);
    }
    sum.total()
}
