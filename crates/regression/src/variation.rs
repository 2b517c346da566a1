//! Measures how much a variant's dosages vary at one site, which is that site's part in the variant's row.
//!
//! Missing dosages are replaced by the site's own mean, so they add no variation. Without site intercepts
//! the fit has the pooled mean, so a regression on a conditioning variant lets the missing dosages have whichever one value leaves the least.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::elimination::Elimination;
use crate::linalg::lanes::{self, LANES, Lanes};
use crate::linalg::{BLOCK, PackedTriangle, dot};
use crate::{CarrierLimit, CovariateRows, MIN_INDEPENDENT_SHARE};

/// A smaller variance than this is taken for none. Derived: it is more than the kernels' rounding leaves
/// of a variant that equals a conditioning variant.
const MIN_VARIANCE: f64 = 1e-8;
/// If the basis leaves less of the variance of who has a call, it already allows for any value of the missing.
const MIN_SHARE_LEFT_OF_CALLS: f64 = 1e-4;

/// Two sums of squares of one variant's dosages, over one site's analysed samples.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Variation {
    /// What an unweighted regression on an intercept and the site covariates leaves.
    pub adjusted: f32,
    /// What is left if that regression has the conditioning variants too.
    pub conditioned: f32,
}

impl Variation {
    /// Returns the variation of this many `called` values with this sum of `squares` about their mean, in a
    /// model without covariates.
    pub fn unadjusted(squares: f64, called: u32) -> Self {
        Self::of_sums([squares; 2], called.into())
    }

    #[inline]
    fn of_sums(sums: [f64; 2], samples: f64) -> Self {
        let [adjusted, conditioned] =
            sums.map(|sum| if sum > MIN_VARIANCE * samples { sum as f32 } else { 0.0 });
        Self { adjusted, conditioned }
    }

    /// Adds the variation within each sex, where the males' dosages are halved.
    pub(crate) fn of_sexes(males: Self, females: Self) -> Self {
        Self {
            adjusted: 0.25 * males.adjusted + females.adjusted,
            conditioned: 0.25 * males.conditioned + females.conditioned,
        }
    }

    /// Returns whether this many `called` dosages can have these sums.
    pub(crate) fn is_possible(self, called: u32) -> bool {
        [0.0, self.conditioned, self.adjusted, 1.001 * called as f32].is_sorted()
    }
}

/// The regression of some samples' dosages on their site covariates and conditioning variants.
///
/// Its *basis* is those columns in that order, centred and made orthonormal. An aliased one becomes zero.
pub struct DosageRegression {
    /// Says for each sample in the store whether it is in the regression.
    included: Vec<bool>,
    samples: usize,
    site_covariates: usize,
    rows: CovariateRows,
    conditioning: Arc<[Vec<f64>]>,
    /// The factored cross products of the intercept and the columns.
    factor: Elimination,
}

impl DosageRegression {
    /// Takes the samples and the site covariates of `limit`. Each of the `conditioning` variants has one
    /// value for each sample in the store.
    pub fn new(limit: &CarrierLimit, conditioning: Arc<[Vec<f64>]>) -> Self {
        let (included, rows) = (limit.included.clone(), limit.rows.clone());
        let (site_covariates, factor) =
            (limit.covariates, Elimination::new(PackedTriangle::zeros(0), 0));
        let samples = included.iter().filter(|&&is| is).count();
        let new = Self { included, samples, site_covariates, rows, conditioning, factor };
        let mut gram = PackedTriangle::zeros(1 + new.columns());
        let mut block = vec![[0.0; BLOCK]; gram.dimension()];
        for first in (0..new.included.len()).step_by(BLOCK) {
            new.raw_block(first, &mut block);
            for (i, j) in (0..block.len()).flat_map(|i| (0..=i).map(move |j| (i, j))) {
                gram[(i, j)] += dot(&block[i], &block[j]);
            }
        }
        let factor =
            Elimination::with_min_pivot_share(gram, 1 + new.columns(), MIN_INDEPENDENT_SHARE);
        Self { factor, ..new }
    }

    /// Says for each sample in the store whether it is in the regression.
    pub fn included(&self) -> &[bool] {
        &self.included
    }

    /// Returns the number of columns in the basis.
    pub fn columns(&self) -> usize {
        self.site_covariates + self.conditioning.len()
    }

    /// Returns whether the basis has a conditioning variant.
    pub fn is_conditioned(&self) -> bool {
        !self.conditioning.is_empty()
    }

    /// Writes the intercept, the site covariates and the conditioning variants for the samples from `first` on.
    /// They are zero for a sample that is not included.
    pub fn raw_block(&self, first: usize, columns: &mut [[f64; BLOCK]]) {
        columns.as_flattened_mut().fill(0.0);
        let mut row = vec![0.0; self.site_covariates];
        let samples = (first..self.included.len()).take(BLOCK);
        for sample in samples.filter(|&sample| self.included[sample]) {
            row.fill(0.0);
            (self.rows)(&[(sample, 1.0)], &mut row);
            let conditioning = self.conditioning.iter().map(|column| &column[sample]);
            let values = [&1.0].into_iter().chain(&row).chain(conditioning);
            values.zip(&mut *columns).for_each(|(&value, column)| column[sample - first] = value);
        }
    }

    /// Returns each column of the basis as a combination of the columns of [`Self::raw_block`].
    pub fn basis_weights(&self) -> Vec<Vec<f64>> {
        let unit = |column: usize| Vec::from_iter((0..=column).map(|it| f64::from(it == column)));
        (1..=self.columns()).map(|column| self.factor.solve(&unit(column), &[])).collect()
    }

    /// Returns the products of the basis with a column that is zero but for the included samples in `terms`.
    fn products(&self, terms: &[(usize, f64)]) -> Vec<f64> {
        if self.columns() == 0 {
            return Vec::new();
        }
        let mut products = self.factor.split(&self.raw_products(terms)).0;
        products.remove(0);
        products
    }

    fn raw_products(&self, terms: &[(usize, f64)]) -> Vec<f64> {
        let mut sums = vec![0.0; 1 + self.site_covariates];
        sums[0] = terms.iter().map(|term| term.1).sum();
        (self.rows)(terms, &mut sums[1..]);
        let product =
            |column: &Vec<f64>| terms.iter().map(|&(at, by)| by * column[at]).sum::<f64>();
        sums.extend(self.conditioning.iter().map(product));
        sums
    }

    /// Returns the variation of each lane's dosages, which have this sum of `squares` about their mean, and these
    /// `products` with the basis. So many are `called`, and `of_missing` has the products of the indicator of the
    /// others, with either sign.
    #[inline(always)]
    pub fn variation(
        &self,
        squares: Lanes,
        products: &[Lanes],
        called: Lanes,
        of_missing: &[Lanes],
    ) -> [Variation; LANES] {
        let ((first, later), samples) =
            (products.split_at(self.site_covariates), self.samples as f64);
        let adjusted = squares - lanes::dot(first, first);
        let mut conditioned = adjusted - lanes::dot(later, later);
        if self.is_conditioned() && !of_missing.is_empty() {
            let of_calls = called * (1.0 - called / samples);
            let left = of_calls - lanes::dot(of_missing, of_missing);
            let is_free = lanes::from_fn(|i| left.0[i] > MIN_SHARE_LEFT_OF_CALLS * of_calls.0[i]);
            conditioned -=
                (lanes::dot(products, of_missing).squared() / left).where_else(is_free, 0.0);
        }
        lanes::from_fn(|i| Variation::of_sums([adjusted.0[i], conditioned.0[i]], samples))
    }

    /// Returns the variation of dosages that all equal `usual`, except those `listed` with their indices in
    /// the store. NaN marks a missing dosage.
    pub fn variation_of(
        &self,
        usual: f64,
        listed: impl Iterator<Item = (usize, f64)>,
    ) -> Variation {
        let mut terms = Vec::with_capacity(listed.size_hint().0);
        terms.extend(listed.filter(|&(sample, _)| self.included[sample]));
        let (origin, unlisted) =
            if usual.is_nan() { (0.0, 0) } else { (usual, self.samples - terms.len()) };
        let (mut called, mut sum, mut squares) = (unlisted, 0.0, 0.0);
        for change in terms.iter().map(|term| term.1 - origin).filter(|it| !it.is_nan()) {
            (called, sum, squares) = (called + 1, sum + change, squares + change * change);
        }
        let shift = sum / called.max(1) as f64;
        let missing = terms
            .iter()
            .take_while(|_| self.is_conditioned())
            .filter(|term| term.1.is_nan() != usual.is_nan());
        let missing = Vec::from_iter(missing.map(|term| (term.0, 1.0)));
        let of_missing = if missing.is_empty() { Vec::new() } else { self.products(&missing) };
        let filled = |dosage: f64| if dosage.is_nan() { origin + shift } else { dosage };
        terms.iter_mut().for_each(|term| term.1 = filled(term.1) - filled(usual));
        let [products, of_missing] = [self.products(&terms), of_missing]
            .map(|all| Vec::from_iter(all.into_iter().map(Lanes::splat)));
        let [squares, called] = [squares - shift * sum, called as f64].map(Lanes::splat);
        self.variation(squares, &products, called, &of_missing)[0]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_sum_leaves_out_more_however_the_dosages_are_listed() {
        // The last sample is not analysed, and the fifth lacks a dosage.
        let analysed = [true, true, true, true, true, false];
        let limit = CarrierLimit::new(&analysed, &[vec![3.0, 3.0, 5.0, 5.0, 4.0]]);
        let lead = vec![0.0, 2.0, 0.0, 2.0, 1.0, 9.0];
        let regression = DosageRegression::new(&limit, [lead.clone(), lead].into());
        let dosages = [0.0, 0.0, 0.0, 2.0, f64::NAN, 2.0];
        for usual in [0.0, 2.0, f64::NAN] {
            let listed = dosages.into_iter().enumerate();
            let listed = listed.filter(|it| it.1.to_bits() != usual.to_bits());
            let Variation { adjusted, conditioned } = regression.variation_of(usual, listed);
            assert_eq!([adjusted, conditioned], [2.0, 1.0]);
        }
    }
}
