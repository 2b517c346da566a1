//! Computes the derivatives of the logistic log-likelihood along a genotype, at any point of the
//! profile. [`Derivatives`] defines the sums and the notation.

use cofit_regression::linalg::add_scaled;
use cofit_regression::{Derivatives, ProfilePoint};

use super::decoder::{CarrierList, DosageSource};
use super::derivative_terms::{
    CHANGE_BOUND, DerivativeColumns, GAIN, INFORMATION, NullColumns, REMAINDER_BOUND, SCALARS,
    SCORE, SLOPE_BOUND,
};
use super::design::RowMajorDesign;
use super::genotype_group::{GenotypeGroup, interleave_coefficients};
use super::non_carriers::NonCarrierExpansion;
use super::products::{TileColumn, add_products, combine};
use super::tile::DesignTile;
use super::tile_loop::{Kernel, TileLoop, zeroed_columns};
use super::{FusedRun, VariantRequest, VariantResult, VariantResults};
use crate::simd::SimdVector;

/// The number of variants that are processed together. More would not fit the L1 cache.
const PAIR_VARIANTS: usize = 2;

/// Only the carriers are visited if there is at most one in this many samples. Tuned, not derived:
/// it is roughly the cost of a carrier relative to a sample that is read in order.
const MIN_SAMPLES_PER_CARRIER: usize = 8;

/// Answers the requests on rare variants at once, and adds a visitor to `fused` for the others.
pub(super) fn plan<'a, V: SimdVector>(
    design: &'a RowMajorDesign,
    requests: Vec<VariantRequest<'a, ProfilePoint>>,
    fused: &mut FusedRun<'a, '_>,
) -> Option<()> {
    let (genotypes, predictor_changes, columns, null) =
        (zeroed_columns(), zeroed_columns(), zeroed_columns(), NullColumns::new());
    let mut tile_loop = TileLoop::new(
        design,
        DerivativesKernel::<V> { design, genotypes, predictor_changes, columns, null },
    );
    let mut common = Vec::new();
    for request in requests {
        let carriers = fused.decoder.rare(request.slot, MIN_SAMPLES_PER_CARRIER);
        match carriers.and_then(|carriers| rare(&mut tile_loop, design, carriers, &request)) {
            Some(found) => fused.results[request.id] = Some(VariantResult::Derivatives(found)),
            None => common.push(request),
        }
    }
    // A pair skips the columns whose coefficients change for neither of its variants.
    common.sort_by_key(|one| one.parameters.covariate_change.iter().rposition(|&part| part != 0.0));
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

/// Unpacks one variant's accumulators: the scalars, and then the three products with each column.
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
    /// Two temporary columns.
    columns: Box<[TileColumn<V>; 2]>,
    null: NullColumns<V>,
}

impl<V: SimdVector> Kernel<V> for DerivativesKernel<'_, V> {
    type Item = VariantPair<V>;

    fn sums(&self) -> usize {
        PAIR_VARIANTS * (SCALARS + 3 * self.design.columns)
    }

    fn begin(&mut self, tile: &DesignTile<V>) {
        self.null.load(tile, self.design.constant_leverage);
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
        let [information_terms, ratios] = &mut *self.columns;
        let columns = self.genotypes.iter_mut().zip(&mut *self.predictor_changes);
        let sums = sums.chunks_mut(SCALARS + 3 * self.design.columns);
        for (((slope_terms, score_terms), &beta), sums) in columns.zip(&pair.betas).zip(sums) {
            DerivativeColumns { slope_terms, score_terms, information_terms, ratios }
                .add(tile, &self.null, beta, sums);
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
