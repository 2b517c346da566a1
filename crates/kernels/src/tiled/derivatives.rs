//! Computes the derivatives of the logistic log-likelihood along a genotype, at any point of the
//! profile. [`Derivatives`] defines the sums and the notation.

use std::ops::Range;

use cofit_regression::linalg::add_scaled;
use cofit_regression::{Derivatives, ProfilePoint};

use super::decoder::{CarrierList, DosageSource};
use super::design::RowMajorDesign;
use super::genotype_group::{GenotypeGroup, interleave_coefficients};
use super::non_carriers::NonCarrierExpansion;
use super::products::{TILE_VECTORS, TileColumn, add_each, add_products, combine};
use super::tile::DesignTile;
use super::tile_loop::{Kernel, TileLoop, zeroed_columns};
use super::{FusedRun, VariantRequest, VariantResult, VariantResults};
use crate::simd::{MAX_LANES, MAX_SMALL_EXPONENT, Real, SimdVector, reals, reals_mut};

/// The number of variants that are processed together. More would not fit the L1 cache.
const PAIR_VARIANTS: usize = 2;

/// Only the carriers are visited if there is at most one in this many samples. Tuned, not derived:
/// it is roughly the cost of a carrier relative to a sample that is read in order.
const MIN_SAMPLES_PER_CARRIER: usize = 8;

/// The number of vectors that are summed before the subtotal is added to the tile's. Without
/// covariates many terms are equal, so their rounding errors add up. Short runs limit that.
const VECTORS_PER_SUBTOTAL: usize = 8;

// These are the indices of a variant's scalar accumulators. After them come the three products with
// each column of the design in turn.
/// The score is in three parts: two for the null fit's residuals, and one for their change.
const SCORE: usize = 0;
const INFORMATION: usize = 3;
/// The sums of absolute values, for the error bound, start here.
const REMAINDER_BOUND: usize = 6;
const SLOPE_BOUND: usize = 7;
const CHANGE_BOUND: usize = 8;
/// The gain in log-likelihood. It is summed by tile, and all scalars before it by sample.
const GAIN: usize = 9;
const SCALARS: usize = 10;

/// Answers the requests on rare variants at once, and adds a visitor to `fused` for the others.
pub(super) fn plan<'a, V: SimdVector>(
    design: &'a RowMajorDesign,
    requests: Vec<VariantRequest<'a, ProfilePoint>>,
    fused: &mut FusedRun<'a, '_>,
) -> Option<()> {
    let (genotypes, predictor_changes, columns, residuals) =
        (zeroed_columns(), zeroed_columns(), zeroed_columns(), zeroed_columns());
    let mut tile_loop = TileLoop::new(
        design,
        DerivativesKernel::<V> { design, genotypes, predictor_changes, columns, residuals },
    );
    let mut common = Vec::new();
    for request in requests {
        let carriers = fused.decoder.rare(request.slot, MIN_SAMPLES_PER_CARRIER);
        match carriers.and_then(|carriers| rare(&mut tile_loop, design, carriers, &request)) {
            Some(found) => fused.results[request.id] = Some(VariantResult::Derivatives(found)),
            None => common.push(request),
        }
    }
    let answer = |pair: &VariantPair<V>, sums: &[f64], results: &mut VariantResults| {
        for (id, sums) in pair.genotypes.ids().zip(sums.chunks(sums.len() / PAIR_VARIANTS)) {
            results[id] = Some(VariantResult::Derivatives(derivatives(sums)));
        }
    };
    fused.visitors.extend(
        tile_loop.into_visitor(common.chunks(PAIR_VARIANTS).map(VariantPair::of).collect(), answer),
    );
    Some(())
}

/// Takes the sums as if every sample were a major homozygote, and corrects them for the carriers.
/// Returns `None` if the non-carrier expansion does not apply.
fn rare<'a, V: SimdVector>(
    tile_loop: &mut TileLoop<'a, V, DerivativesKernel<'a, V>>,
    design: &RowMajorDesign,
    carriers: &CarrierList,
    request: &VariantRequest<ProfilePoint>,
) -> Option<Derivatives> {
    let mut derivatives = NonCarrierExpansion::of::<V>(design)?
        .derivatives::<V>(carriers.base, request.parameters)?;
    let pair =
        VariantPair::of(&[CarrierList::OWN, CarrierList::BASE].map(|slot| request.with_slot(slot)));
    let mut sums = tile_loop.carriers(carriers, &mut [pair])?.to_vec();
    let (own, base) = sums.split_at_mut(SCALARS + 3 * design.columns);
    base[REMAINDER_BOUND..GAIN].fill(0.0);
    add_scaled(own, -1.0, base);
    derivatives.add(&self::derivatives(own));
    Some(derivatives)
}

/// Unpacks one variant's accumulators.
fn derivatives(sums: &[f64]) -> Derivatives {
    let vector = |which: usize| sums[SCALARS + which..].iter().step_by(3).copied().collect();
    Derivatives {
        gain: sums[GAIN],
        score: sums[SCORE..INFORMATION].iter().sum(),
        information: [sums[INFORMATION], sums[INFORMATION + 1], sums[INFORMATION + 2], 0.0],
        remainder_bound: sums[REMAINDER_BOUND],
        information_slope_bound: sums[SLOPE_BOUND],
        information_change_bound: sums[CHANGE_BOUND],
        covariate_score: vector(0),
        cross_information: vector(1),
        cross_information_slope: vector(2),
    }
}

/// One or two variants, with the points at which their derivatives are taken.
struct VariantPair<V: SimdVector> {
    genotypes: GenotypeGroup<V, PAIR_VARIANTS>,
    betas: Vec<f64>,
    covariate_changes: Vec<[V::Real; PAIR_VARIANTS]>,
}

impl<V: SimdVector> VariantPair<V> {
    fn of(requests: &[VariantRequest<ProfilePoint>]) -> Self {
        Self {
            genotypes: GenotypeGroup::new(requests, |point| &point.genotype),
            betas: requests.iter().map(|one| one.parameters.beta).collect(),
            covariate_changes: interleave_coefficients(
                requests.iter().map(|one| &one.parameters.covariate_change[..]),
                1.0,
            ),
        }
    }
}

struct DerivativesKernel<'a, V> {
    design: &'a RowMajorDesign,
    genotypes: Box<[TileColumn<V>; PAIR_VARIANTS]>,
    predictor_changes: Box<[TileColumn<V>; PAIR_VARIANTS]>,
    /// Each sample's leverage, and two temporary columns.
    columns: Box<[TileColumn<V>; 3]>,
    residuals: Box<[TileColumn<V>; 2]>,
}

/// One variant's columns for a tile. Each is overwritten in place, and is named for what it holds
/// at the end.
struct DerivativeColumns<'a, V> {
    /// Holds the genotype h at first, and w' h² at the end.
    slope_terms: &'a mut TileColumn<V>,
    /// Holds the covariates' part of the change in the linear predictor at first, and y - p at the
    /// end.
    score_terms: &'a mut TileColumn<V>,
    /// Holds the relative growth of the odds against the sample's outcome at first, and w h at the
    /// end.
    information_terms: &'a mut TileColumn<V>,
    /// Holds each sample's likelihood at the null fit divided by that at this point, minus one.
    likelihood_ratios: &'a mut TileColumn<V>,
}

impl<V: SimdVector> DerivativeColumns<'_, V> {
    /// Returns the change in the log odds against each sample's outcome.
    #[inline(always)]
    fn exponent(&self, tile: &DesignTile<V>, beta: V, step: usize) -> V {
        let against = (V::zeroed() - tile.residual()[step]).sign();
        against * self.slope_terms[step].mul_add(beta, self.score_terms[step])
    }

    /// Writes the odds' growth without range reduction, and returns whether every exponent was
    /// small enough for that. A common variant's usually are.
    #[inline(always)]
    fn exponentiate_small(&mut self, tile: &DesignTile<V>, beta: V) -> bool {
        let mut most = V::zeroed();
        for step in 0..tile.steps.min(TILE_VECTORS) {
            let x = self.exponent(tile, beta, step);
            (self.information_terms[step], most) = (x.small_exp_less_one(), most.max(x * x));
        }
        let limit = Real::of(MAX_SMALL_EXPONENT * MAX_SMALL_EXPONENT);
        reals(&[most]).iter().fold(true, |all, &square| all & (square <= limit))
    }

    /// Writes the odds' growth e^x - 1, and e^x itself into `score_terms`.
    ///
    /// This is a loop of its own because, merged with the next, its dependency chain would be
    /// longer than a CPU's out-of-order window.
    #[inline(always)]
    fn exponentiate(&mut self, tile: &DesignTile<V>, beta: V) {
        for step in 0..tile.steps.min(TILE_VECTORS) {
            (self.score_terms[step], self.information_terms[step]) =
                self.exponent(tile, beta, step).exp();
        }
    }

    /// Adds the tile's scalar sums, and leaves the final terms in the three columns. `SMALL` says
    /// that [`Self::exponentiate_small`] wrote the growth.
    #[inline(always)]
    fn add_all<const SMALL: bool>(
        &mut self,
        tile: &DesignTile<V>,
        leverage: &TileColumn<V>,
        residuals: &[TileColumn<V>; 2],
        sums: &mut [V],
    ) {
        let mut partial = [V::zeroed(); GAIN];
        for first in (0..tile.steps).step_by(VECTORS_PER_SUBTOTAL) {
            add_each(
                &mut partial,
                self.add_samples::<SMALL>(
                    tile,
                    leverage,
                    residuals,
                    first..first + VECTORS_PER_SUBTOTAL,
                ),
            );
        }
        add_each(sums, partial);
        let gain = &mut reals_mut(&mut sums[GAIN..])[0];
        *gain = Real::of(gain.wide() - sum_of_ln_1p(&self.likelihood_ratios[..tile.steps]));
    }

    #[inline(always)]
    fn add_samples<const SMALL: bool>(
        &mut self,
        tile: &DesignTile<V>,
        leverage: &TileColumn<V>,
        [larger, smaller]: &[TileColumn<V>; 2],
        steps: Range<usize>,
    ) -> [V; GAIN] {
        let (mut partial, one) = ([V::zeroed(); GAIN], V::of(1.0));
        for step in steps.start..steps.end.min(tile.steps).min(TILE_VECTORS) {
            let (h, growth) = (self.slope_terms[step], self.information_terms[step]);
            let factor = if SMALL { growth + one } else { self.score_terms[step] };
            let (residual, null_weight) = (tile.residual()[step], tile.weight[step]);
            let sign = residual.sign();
            self.likelihood_ratios[step] = residual.abs() * growth;
            let shrink = one / residual.abs().mul_add(factor, one - residual.abs());
            let shrunk = null_weight * shrink;
            let (change, weight) = (shrunk * (growth * sign), shrunk * (factor * shrink));
            let (score_terms, information_terms, square) = (residual + change, weight * h, h * h);
            let (weighted, size) = (weight * square, information_terms.abs());
            let slope_terms = weighted * score_terms.mul_add(V::of(2.0), V::zeroed() - sign);
            (self.score_terms[step], self.information_terms[step], self.slope_terms[step]) =
                (score_terms, information_terms, slope_terms);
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
        product.ln()
    } else {
        reals(vectors).iter().map(|x| x.wide().ln_1p()).sum()
    }
}

impl<V: SimdVector> Kernel<V> for DerivativesKernel<'_, V> {
    type Item = VariantPair<V>;

    fn sums(&self) -> usize {
        PAIR_VARIANTS * (SCALARS + 3 * self.design.columns)
    }

    fn begin(&mut self, tile: &DesignTile<V>) {
        tile.split_residuals(self.residuals.each_mut());
        V::enabled(
            #[inline(always)]
            move || {
                for (step, leverage) in self.columns[0][..tile.steps].iter_mut().enumerate() {
                    let mut sum = V::of(self.design.constant_leverage);
                    for column in &tile.design()[1..] {
                        sum = column[step].mul_add(column[step], sum);
                    }
                    *leverage = sum;
                }
            },
        );
    }

    #[inline(always)]
    fn add(
        &mut self,
        tile: &mut DesignTile<V>,
        pair: &mut VariantPair<V>,
        source: &mut DosageSource,
        sums: &mut [V],
    ) -> Option<()> {
        pair.genotypes.write(tile.parts(), source, &mut self.genotypes)?;
        combine::<V, PAIR_VARIANTS, false>(
            &mut self.predictor_changes,
            &pair.covariate_changes,
            tile.design(),
            tile.steps,
        );
        let [leverage, information_terms, likelihood_ratios] = &mut *self.columns;
        let columns = self.genotypes.iter_mut().zip(&mut *self.predictor_changes);
        let sums = sums.chunks_mut(SCALARS + 3 * self.design.columns);
        for (((slope_terms, score_terms), &beta), sums) in columns.zip(&pair.betas).zip(sums) {
            let mut terms = DerivativeColumns {
                slope_terms,
                score_terms,
                information_terms,
                likelihood_ratios,
            };
            if 1.5 * beta.abs() < MAX_SMALL_EXPONENT && terms.exponentiate_small(tile, V::of(beta))
            {
                terms.add_all::<true>(tile, leverage, &self.residuals, sums);
            } else {
                terms.exponentiate(tile, V::of(beta));
                terms.add_all::<false>(tile, leverage, &self.residuals, sums);
            }
            add_products(
                &mut sums[SCALARS..],
                [score_terms, information_terms, slope_terms],
                tile.design(),
                tile.steps,
            );
        }
        Some(())
    }
}
