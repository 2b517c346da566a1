//! Computes each sample's terms of the [`Derivatives`](cofit_regression::Derivatives), for one
//! variant and one tile.
//!
//! There are two forms. The general one works with the odds against each sample's own outcome, so that
//! nothing cancels however far a linear predictor moves. If all move little, as a common variant's
//! usually do, the odds of being a case serve as well and need fewer instructions.

use std::ops::Range;

use super::products::{TILE_VECTORS, TileColumn, add_each};
use super::tile::DesignTile;
use super::tile_loop::zeroed_columns;
use crate::simd::{MAX_LANES, MAX_SMALL_EXPONENT, Real, SimdVector, reals, reals_mut};

/// The number of vectors that are summed before the subtotal is added to the tile's. Without
/// covariates many terms are equal, so their rounding errors add up. Short runs limit that.
const VECTORS_PER_SUBTOTAL: usize = 8;

// These are the indices of a variant's scalar accumulators.
/// The score is in three parts: two for the null fit's residuals, and one for their change.
pub(super) const SCORE: usize = 0;
pub(super) const INFORMATION: usize = 3;
/// The sums of absolute values, for the error bound, start here.
pub(super) const REMAINDER_BOUND: usize = 6;
pub(super) const SLOPE_BOUND: usize = 7;
pub(super) const CHANGE_BOUND: usize = 8;
/// The gain in log-likelihood. It is summed by tile, and all scalars before it by sample.
pub(super) const GAIN: usize = 9;
pub(super) const SCALARS: usize = 10;

/// The columns of one tile that all variants share.
pub(super) struct NullColumns<V>(Box<[TileColumn<V>; 4]>);

impl<V: SimdVector> NullColumns<V> {
    pub(super) fn new() -> Self {
        Self(zeroed_columns())
    }

    /// Computes each sample's leverage, its probability of being a case, and its residual's two parts.
    pub(super) fn load(&mut self, tile: &DesignTile<V>, constant_leverage: f64) {
        let [leverages, probabilities, larger, smaller] = &mut *self.0;
        tile.split_residuals([larger, smaller]);
        V::enabled(
            #[inline(always)]
            move || {
                for step in 0..tile.steps.min(TILE_VECTORS) {
                    let mut sum = V::of(constant_leverage);
                    for column in &tile.design()[1..] {
                        sum = column[step].mul_add(column[step], sum);
                    }
                    let residual = tile.residual()[step];
                    let is_case = (residual * V::of(1e30)).max(V::zeroed()).min(V::of(1.0));
                    (leverages[step], probabilities[step]) = (sum, is_case - residual);
                }
            },
        );
    }
}

/// One variant's columns for a tile. Each is overwritten in place, and is named for what it holds
/// at the end.
pub(super) struct DerivativeColumns<'a, V> {
    /// Holds the genotype h at first, and w' h² at the end.
    pub slope_terms: &'a mut TileColumn<V>,
    /// Holds the covariates' part of the change in the linear predictor at first, and y - p at the
    /// end.
    pub score_terms: &'a mut TileColumn<V>,
    /// Holds the relative growth of the odds in between, and w h at the end.
    pub information_terms: &'a mut TileColumn<V>,
    /// Is a temporary column.
    pub ratios: &'a mut TileColumn<V>,
}

/// One vector of samples' values at the point.
struct Fitted<V> {
    /// The change of the residual from the null fit.
    change: V,
    weight: V,
    /// The factor 1 - 2p, which turns the weight into its derivative.
    skew: V,
}

impl<V: SimdVector> DerivativeColumns<'_, V> {
    /// Adds the tile's scalar sums, and leaves the final terms in the three columns.
    #[inline(always)]
    pub(super) fn add(
        &mut self,
        tile: &DesignTile<V>,
        null: &NullColumns<V>,
        beta: f64,
        sums: &mut [V],
    ) {
        let small = match 1.5 * beta.abs() < MAX_SMALL_EXPONENT {
            true => self.exponentiate_small(tile, null, V::of(beta)),
            false => None,
        };
        let logarithms = if let Some((in_cases, ratios)) = small {
            self.add_all::<true>(tile, null, sums);
            sums[GAIN] = sums[GAIN] + in_cases;
            sum_of_ln_1p(&ratios)
        } else {
            self.exponentiate(tile, V::of(beta));
            self.add_all::<false>(tile, null, sums);
            sum_of_ln_1p(&self.ratios[..tile.steps])
        };
        let gain = &mut reals_mut(&mut sums[GAIN..])[0];
        *gain = Real::of(gain.wide() - logarithms);
    }

    /// Writes the growth e^δ - 1 of the odds of being a case, and 1 / (1 + p (e^δ - 1)) into `ratios`.
    /// Returns `None` if some δ is too large for an exponential without range reduction.
    ///
    /// A sample gains y δ - ln(1 + p (e^δ - 1)). So it returns Σ y δ, and for each run of samples the
    /// product of the logarithms' arguments minus one, in which small terms keep their precision.
    #[inline(always)]
    fn exponentiate_small(
        &mut self,
        tile: &DesignTile<V>,
        null: &NullColumns<V>,
        beta: V,
    ) -> Option<(V, [V; TILE_VECTORS / VECTORS_PER_SUBTOTAL])> {
        let ([_, probabilities, ..], one) = (&*null.0, V::of(1.0));
        let (mut most, mut in_cases) = (V::zeroed(), V::zeroed());
        let mut products = [V::zeroed(); TILE_VECTORS / VECTORS_PER_SUBTOTAL];
        for (product, run) in products.iter_mut().zip(runs(tile)) {
            for step in run {
                let x = self.slope_terms[step].mul_add(beta, self.score_terms[step]);
                let (growth, probability) = (x.small_exp_less_one(), probabilities[step]);
                let excess = probability * growth;
                let ratio = one + excess;
                (self.information_terms[step], self.ratios[step]) = (growth, one / ratio);
                *product = product.mul_add(excess, *product + excess);
                in_cases = (tile.residual()[step] + probability).mul_add(x, in_cases);
                most = most.max(x * x);
            }
        }
        let limit = Real::of(MAX_SMALL_EXPONENT * MAX_SMALL_EXPONENT);
        let is_small = reals(&[most]).iter().fold(true, |all, &square| all & (square <= limit));
        is_small.then_some((in_cases, products))
    }

    /// Writes the growth e^x - 1 of the odds against each sample's outcome, and e^x itself into
    /// `score_terms`.
    ///
    /// This is a loop of its own because, merged with the next, its dependency chain would be
    /// longer than a CPU's out-of-order window.
    #[inline(always)]
    fn exponentiate(&mut self, tile: &DesignTile<V>, beta: V) {
        for step in 0..tile.steps.min(TILE_VECTORS) {
            let against = (V::zeroed() - tile.residual()[step]).sign();
            let x = against * self.slope_terms[step].mul_add(beta, self.score_terms[step]);
            (self.score_terms[step], self.information_terms[step]) = x.exp();
        }
    }

    /// Continues from [`Self::exponentiate_small`].
    #[inline(always)]
    fn fit_small(&self, null_weight: V, probability: V, step: usize) -> Fitted<V> {
        let (growth, shrink) = (self.information_terms[step], self.ratios[step]);
        let shrunk = null_weight * shrink;
        let rise = shrunk * growth;
        let skew = (probability + rise).mul_add(V::of(-2.0), V::of(1.0));
        Fitted { change: V::zeroed() - rise, weight: (shrunk + rise) * shrink, skew }
    }

    /// Continues from [`Self::exponentiate`]. It leaves in `ratios` each sample's likelihood at the
    /// null fit divided by that at this point, minus one.
    #[inline(always)]
    fn fit(&mut self, null_weight: V, residual: V, step: usize) -> Fitted<V> {
        let (growth, factor) = (self.information_terms[step], self.score_terms[step]);
        let (sign, one) = (residual.sign(), V::of(1.0));
        self.ratios[step] = residual.abs() * growth;
        let shrink = one / residual.abs().mul_add(factor, one - residual.abs());
        let shrunk = null_weight * shrink;
        let change = shrunk * (growth * sign);
        let skew = (residual + change).mul_add(V::of(2.0), V::zeroed() - sign);
        Fitted { change, weight: shrunk * (factor * shrink), skew }
    }

    /// Adds all scalars but the gain. `SMALL` says that [`Self::exponentiate_small`] wrote the growth.
    #[inline(always)]
    fn add_all<const SMALL: bool>(
        &mut self,
        tile: &DesignTile<V>,
        null: &NullColumns<V>,
        sums: &mut [V],
    ) {
        let mut partial = [V::zeroed(); GAIN];
        for run in runs(tile) {
            add_each(&mut partial, self.add_samples::<SMALL>(tile, null, run));
        }
        add_each(sums, partial);
    }

    #[inline(always)]
    fn add_samples<const SMALL: bool>(
        &mut self,
        tile: &DesignTile<V>,
        null: &NullColumns<V>,
        steps: Range<usize>,
    ) -> [V; GAIN] {
        let [leverage, probabilities, larger, smaller] = &*null.0;
        let (mut partial, one) = ([V::zeroed(); GAIN], V::of(1.0));
        for step in steps {
            let (h, residual) = (self.slope_terms[step], tile.residual()[step]);
            let null_weight = tile.weight[step];
            let Fitted { change, weight, skew } = match SMALL {
                true => self.fit_small(null_weight, probabilities[step], step),
                false => self.fit(null_weight, residual, step),
            };
            let (information_terms, square) = (weight * h, h * h);
            let (weighted, size) = (weight * square, information_terms.abs());
            let slope_terms = weighted * skew;
            (self.score_terms[step], self.information_terms[step], self.slope_terms[step]) =
                (residual + change, information_terms, slope_terms);
            partial = [
                larger[step].mul_add(h, partial[SCORE]),
                smaller[step].mul_add(h, partial[SCORE + 1]),
                change.mul_add(h, partial[SCORE + 2]),
                weighted + partial[INFORMATION],
                slope_terms.mul_add(h, partial[INFORMATION + 1]),
                (weighted * square)
                    .mul_add(weight.mul_add(V::of(-6.0), one), partial[INFORMATION + 2]),
                size.mul_add(square * square, partial[REMAINDER_BOUND]),
                size.mul_add(leverage[step], partial[SLOPE_BOUND]),
                (weight - null_weight).abs().mul_add(leverage[step], partial[CHANGE_BOUND]),
            ];
        }
        partial
    }
}

/// Divides the tile's vectors into runs of up to [`VECTORS_PER_SUBTOTAL`].
#[inline(always)]
fn runs<V>(tile: &DesignTile<V>) -> impl Iterator<Item = Range<usize>> {
    let steps = tile.steps.min(TILE_VECTORS);
    (0..TILE_VECTORS / VECTORS_PER_SUBTOTAL)
        .map(move |run| run * VECTORS_PER_SUBTOTAL..steps.min((run + 1) * VECTORS_PER_SUBTOTAL))
}

/// Returns Σ ln(1 + x) over all lanes. It takes one logarithm of a product in float64, unless that
/// product leaves the range of a float.
#[inline(always)]
fn sum_of_ln_1p<V: SimdVector>(vectors: &[V]) -> f64 {
    let mut products = [1.0; MAX_LANES];
    for lanes in reals(vectors).chunks_exact(V::COUNT) {
        products.iter_mut().zip(lanes).for_each(|(product, x)| *product *= 1.0 + x.wide());
    }
    let product: f64 = products[..V::COUNT].iter().product();
    if (1e-100..1e100).contains(&product) {
        libm::log(product)
    } else {
        reals(vectors).iter().map(|x| libm::log1p(x.wide())).sum()
    }
}
