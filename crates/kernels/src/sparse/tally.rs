//! Computes the [`Tally`] of a sparse record.

use cofit_regression::{CarrierLimit, Tally};

use super::series::prefetch_row;
use super::{Carriers, MAX_COLUMNS, SparseGroup};
use crate::simd::{Doubles, SimdVector, Vectorised, dispatch, prefetch, reals};

/// How many carriers ahead rows are prefetched, so as to hide the memory latency.
const PREFETCH_DISTANCE_CARRIERS: usize = 24;

impl SparseGroup {
    /// Appends one variant's counts and products to `tally`. `limit_of` returns a member's limit, and
    /// is called only for members with site covariates.
    pub(super) fn tally<'a>(
        &self,
        carriers: &Carriers,
        enough: u32,
        limit_of: impl Fn(usize) -> &'a CarrierLimit,
        tally: &mut Tally,
    ) {
        let (counts, products) = dispatch(self.level, Counting { group: self, carriers });
        for (index, (member, counts)) in self.members.iter().zip(counts).enumerate() {
            let [missing, change, squares, far, opposite] = counts;
            let called = member.samples - missing;
            let dosage = carriers.base * called + change;
            // The record's major allele can be the minor one among a member's samples.
            let is_major = (dosage <= called) == (carriers.base == 0.0);
            let found = (if is_major { far } else { called - opposite } as u32).min(enough);
            let counted = if member.has_site_covariates {
                let samples = carriers.samples.iter().map(|&sample| sample as usize);
                limit_of(index).apply(found, samples.zip(carriers.changes.iter().copied()))
            } else {
                found.min(CarrierLimit::count_for(squares - change * change / called))
            };
            tally.counts.extend([called, dosage, counted.into()]);
        }
        let [mut weighted, mut called] = products;
        for ((weighted, called), all) in weighted.iter_mut().zip(&mut called).zip(&self.leader_sums)
        {
            *called = all - *called;
            *weighted += carriers.base * *called;
        }
        tally.leader_products.extend(self.members[0].convert(&weighted));
        tally.leader_products.extend(self.members[0].convert(&called));
    }
}

/// The sums over a record's listed samples, where d is a dosage minus the major homozygote.
struct Counting<'a> {
    group: &'a SparseGroup,
    carriers: &'a Carriers,
}

impl Vectorised for Counting<'_> {
    /// For each member: the missing dosages, Σ d, Σ d², and the samples with |d| ≥ 0.5 and |d| > 1.5.
    /// Then for the leader: Σ w d u, and Σ w u over the missing dosages.
    type Output = (Vec<[f64; 5]>, [[f64; MAX_COLUMNS]; 2]);

    fn run<V: SimdVector<Real = f32>>(self) -> Self::Output {
        V::enabled(
            #[inline(always)]
            || {
                let products = self.leader_products();
                (self.counts::<V::Wide>(), products)
            },
        )
    }
}

impl Counting<'_> {
    #[inline(always)]
    fn counts<V: Doubles>(&self) -> Vec<[f64; 5]> {
        let Carriers { samples, changes, .. } = self.carriers;
        let terms = |&d: &f64| match d.is_nan() {
            true => [1.0, 0.0, 0.0, 0.0, 0.0],
            false => [0.0, d, d * d, f64::from(d.abs() >= 0.5), f64::from(d.abs() > 1.5)],
        };
        let terms: Vec<[f64; 5]> = changes.iter().map(terms).collect();
        let mut counts = Vec::with_capacity(self.group.lanes);
        for lane in (0..self.group.members.len()).step_by(V::COUNT) {
            let mut sums = [V::zeroed(); 5];
            for (&sample, terms) in samples.iter().zip(&terms) {
                let analysed: V = self.group.is_analysed(sample as usize, lane);
                for (sum, &term) in sums.iter_mut().zip(terms) {
                    *sum = analysed.mul_add(V::splat(term), *sum);
                }
            }
            let of_member = |i: usize| std::array::from_fn(|j| reals(&sums)[j * V::COUNT + i]);
            counts.extend((0..V::COUNT).map(of_member));
        }
        counts
    }

    #[inline(always)]
    fn leader_products(&self) -> [[f64; MAX_COLUMNS]; 2] {
        let (group, Carriers { samples, changes, .. }) = (self.group, self.carriers);
        let mut products = [[0.0; MAX_COLUMNS]; 2];
        for (i, (&sample, &change)) in samples.iter().zip(changes).enumerate() {
            let ahead = samples[(i + PREFETCH_DISTANCE_CARRIERS).min(samples.len() - 1)] as usize;
            prefetch_row(&group.covariates, ahead, group.stride);
            prefetch(&group.leader_weights, 2 * ahead);
            let weight = group.leader_weights[sample as usize];
            let factor = if change.is_nan() { weight } else { weight * change };
            let sums = products[usize::from(change.is_nan())].as_chunks_mut::<8>().0;
            for (sums, values) in sums.iter_mut().zip(group.row(sample as usize).as_chunks::<8>().0)
            {
                *sums = std::array::from_fn(|j| sums[j] + factor * values[j]);
            }
        }
        products
    }
}
