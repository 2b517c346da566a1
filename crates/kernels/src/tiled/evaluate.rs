//! Computes the loss, the score and the full information matrix for a Newton-Raphson step, with or
//! without Firth's terms.

use std::f64::consts::LN_2;

use cofit_regression::linalg::PackedTriangle;
use cofit_regression::{Evaluation, NewtonPoint};

use super::decoder::{CarrierList, DosageSource};
use super::design::{MIN_RESIDUAL, RowMajorDesign};
use super::genotype_group::GenotypeGroup;
use super::non_carriers::NonCarrierExpansion;
use super::products::{TILE_VECTORS, TileColumn, WeightedGram, add_products, write_combination};
use super::tile::DesignTile;
use super::tile_loop::{Kernel, TileLoop, zeroed_columns};
use super::{FusedRun, VariantRequest, VariantResult, VariantResults};
use crate::simd::{Doubles, MAX_EXPONENT, reals, reals_mut};

/// Only the carriers are visited if there is at most one in this many samples. Tuned, not derived:
/// it is roughly the cost of a carrier relative to a sample that is read in order.
const MIN_SAMPLES_PER_CARRIER: usize = 4;

// The accumulators hold the loss, then the score, then the information.
const LOSS: usize = 0;
const SCORE: usize = 1;

/// Answers the requests on rare variants at once, and adds a visitor to `fused` for the others.
pub(super) fn plan<'a, V: Doubles>(
    design: &'a RowMajorDesign,
    requests: Vec<VariantRequest<'a, NewtonPoint>>,
    fused: &mut FusedRun<'a, '_>,
) -> Option<()> {
    let mut tile_loop = TileLoop::new(
        design,
        EvaluationKernel::<V> { design, columns: zeroed_columns(), pair: zeroed_columns() },
    );
    let mut common = Vec::new();
    for request in requests {
        let carriers = fused.decoder.rare(request.slot, MIN_SAMPLES_PER_CARRIER);
        match carriers.and_then(|carriers| rare(&mut tile_loop, design, carriers, &request)) {
            Some(found) => fused.results[request.id] = Some(VariantResult::Evaluation(found)),
            None => common.push(EvaluatedVariant::of(request)),
        }
    }
    let answer = |variant: &EvaluatedVariant<V>, sums: &[f64], results: &mut VariantResults| {
        results[variant.id] = Some(VariantResult::Evaluation(evaluation(design.columns + 1, sums)));
    };
    fused.visitors.extend(tile_loop.into_visitor(common, answer));
    Some(())
}

/// Takes the sums as if every sample were a major homozygote, and corrects them for the carriers.
/// Returns `None` if the non-carrier expansion does not apply.
fn rare<'a, V: Doubles>(
    tile_loop: &mut TileLoop<'a, V, EvaluationKernel<'a, V>>,
    design: &RowMajorDesign,
    carriers: &CarrierList,
    request: &VariantRequest<'a, NewtonPoint>,
) -> Option<Evaluation> {
    let point = Some(request.parameters).filter(|point| point.series_radius > 0.0)?;
    let mut all = NonCarrierExpansion::of::<V>(design)?.evaluate::<V>(carriers.base, point)?;
    let base = EvaluatedVariant {
        is_subtracted: true,
        ..EvaluatedVariant::of(request.with_slot(CarrierList::BASE))
    };
    let mut both = [EvaluatedVariant::of(request.with_slot(CarrierList::OWN)), base];
    let sums = tile_loop.carriers(carriers, &mut both)?;
    let (own, base) = sums.split_at(sums.len() / 2);
    let change: Vec<f64> = own.iter().zip(base).map(|(own, base)| own - base).collect();
    all.add_scaled(1.0, &evaluation(design.columns + 1, &change));
    Some(all)
}

fn evaluation(order: usize, sums: &[f64]) -> Evaluation {
    let (score, gram) = sums[SCORE..].split_at(order);
    let information = PackedTriangle::from_fn(order, |i, j| gram[WeightedGram::index(i, j)]);
    Evaluation { loss: sums[LOSS], score: score.to_vec(), information }
}

struct EvaluatedVariant<'a, V: Doubles> {
    id: usize,
    point: &'a NewtonPoint,
    genotype: GenotypeGroup<V, 1>,
    /// Whether these sums are subtracted from the non-carrier expansion. Hat values must then enter
    /// as they do there.
    is_subtracted: bool,
}

impl<'a, V: Doubles> EvaluatedVariant<'a, V> {
    fn of(request: VariantRequest<'a, NewtonPoint>) -> Self {
        let (id, point) = (request.id, request.parameters);
        let genotype = GenotypeGroup::new(&[request], |point| &point.genotype);
        Self { id, point, genotype, is_subtracted: false }
    }
}

struct EvaluationKernel<'a, V> {
    design: &'a RowMajorDesign,
    /// The residuals, the weights, and two temporary columns.
    columns: Box<[TileColumn<V>; 4]>,
    pair: Box<[TileColumn<V>; 2]>,
}

impl<V: Doubles> EvaluationKernel<'_, V> {
    fn dimension(&self) -> usize {
        self.design.columns + 1
    }

    /// Sets the residuals and weights from the changes in the linear predictor, and returns the
    /// tile's loss.
    #[inline(always)]
    fn set_weights(&mut self, tile: &DesignTile<V>) -> f64 {
        let [residuals, weights, predictor_change, _] = &mut *self.columns;
        let one = V::of(1.0);
        // The loss is taken as the logarithm of a product, so a tile needs only one logarithm. The
        // product's exponent is kept apart so that it cannot overflow.
        let (mut mantissa, mut exponent, mut beyond) = (one, V::zeroed(), V::zeroed());
        for step in 0..tile.steps.min(TILE_VECTORS) {
            let null_residual = tile.residual()[step];
            let sign = null_residual.sign();
            let is_analysed = (null_residual.abs() * V::of(2.0 / MIN_RESIDUAL)).min(one);
            let against = V::zeroed() - sign * (tile.predictor()[step] + predictor_change[step]);
            let odds = against.exp().0 * is_analysed;
            let chance = one / (one + odds);
            residuals[step] = sign * odds * chance;
            weights[step] = odds * chance * chance;
            let (scaled, more) = mantissa.mul_add(odds, mantissa).mantissa_and_exponent();
            (mantissa, exponent) = (scaled, exponent + more);
            beyond = (against - V::of(MAX_EXPONENT)).max(V::zeroed()).mul_add(is_analysed, beyond);
        }
        libm::log(reals(&[mantissa]).iter().product()) + LN_2 * exponent.total() + beyond.total()
    }

    /// Adds the terms of Firth's penalty (Firth, 1993) to the residuals and weights.
    #[inline(always)]
    fn penalise(&mut self, tile: &DesignTile<V>, root: &PackedTriangle, is_subtracted: bool) {
        let [residuals, weights, squares, whitened] = &mut *self.columns;
        let steps = tile.steps.min(TILE_VECTORS);
        squares[..steps].fill(V::zeroed());
        for row in 0..root.dimension() {
            write_combination(whitened, root.row(row), tile.with_genotype(), steps);
            for step in 0..steps {
                squares[step] = whitened[step].mul_add(whitened[step], squares[step]);
            }
        }
        // A real sample's hat value can exceed 1 only by rounding. The sums' fixed-point ranges
        // rely on that limit.
        let (most, in_weights) = if is_subtracted { (f64::MAX, 0.0) } else { (1.0, 1.0) };
        for step in 0..steps {
            let hat = (weights[step] * squares[step]).min(V::of(most));
            let from_half = tile.residual()[step].sign().mul_add(V::of(-0.5), residuals[step]);
            residuals[step] = hat.mul_add(from_half, residuals[step]);
            weights[step] = weights[step].mul_add(hat * V::of(in_weights), weights[step]);
        }
    }

    fn add_point(&mut self, tile: &DesignTile<V>, variant: &EvaluatedVariant<V>, sums: &mut [V]) {
        let point = variant.point;
        let (columns, steps) = (tile.with_genotype(), tile.steps);
        write_combination(&mut self.columns[2], &point.coefficients, columns, steps);
        reals_mut(&mut sums[LOSS..])[0] += V::enabled(
            #[inline(always)]
            || self.set_weights(tile),
        );
        if let Some(root) = &point.hat_root {
            V::enabled(
                #[inline(always)]
                || self.penalise(tile, root, variant.is_subtracted),
            );
        }
        let (score, gram) = sums[SCORE..].split_at_mut(self.dimension());
        let [residuals, weights, ..] = &*self.columns;
        add_products(score, [residuals], columns, steps);
        WeightedGram::add(gram, columns, weights, &mut self.pair, steps);
    }
}

impl<'a, V: Doubles> Kernel<V> for EvaluationKernel<'a, V> {
    type Item = EvaluatedVariant<'a, V>;

    fn sums(&self) -> usize {
        SCORE + self.dimension() + WeightedGram { order: self.dimension() }.sums()
    }

    #[inline(always)]
    fn add(
        &mut self,
        tile: &mut DesignTile<V>,
        variant: &mut EvaluatedVariant<V>,
        source: &mut DosageSource,
        sums: &mut [V],
    ) -> Option<()> {
        variant.genotype.write_into(tile, source)?;
        self.add_point(tile, variant, sums);
        Some(())
    }
}
