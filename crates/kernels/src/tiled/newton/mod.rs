//! Computes the loss, the score and the full information matrix for a Newton-Raphson step, with or
//! without Firth's terms.

mod moments;
mod non_carriers;
mod residues;

use std::f64::consts::LN_2;

use cofit_regression::linalg::{PackedTriangle, add_scaled};
use cofit_regression::{Evaluation, NewtonPoint, Residues};

pub(super) use self::non_carriers::NonCarrierExpansion;
use self::residues::ResidueSums;
use super::accumulators::Accumulators;
use super::decoder::is_residue;
use super::prefetches::Prefetches;
use super::products::{TILE_VECTORS, TileColumn, WeightedGram, add_products, write_combination};
use super::tile::Tile;
use super::visits::{CarrierLists, Genotype, Sums, TileCoding, Visit, Visitor, Workspace};
use crate::simd::{Doubles, MAX_EXPONENT, SimdVector, reals, reals_mut};

/// Only the carriers are visited if there is at most one in this many samples. Tuned, not derived:
/// it is roughly the cost of a carrier relative to a sample that is read in order.
const MIN_SAMPLES_PER_CARRIER: usize = 4;
/// The approximate limit on the accumulators of the variants that are visited together.
const MAX_ACCUMULATOR_BYTES: usize = 16 << 20;

// The accumulators hold the loss, then the score, then the information.
const LOSS: usize = 0;
const SCORE: usize = 1;

/// Evaluates the points in order.
///
/// For a rare variant, it takes the sums as if every sample were a major homozygote from the
/// [`NonCarrierExpansion`], and corrects them for the carriers.
pub(super) fn evaluate<V: SimdVector<Real = f32>>(
    (singles, doubles): (&mut Visitor<V>, &mut Visitor<V::Wide>),
    requests: &[(Genotype, &NewtonPoint)],
) -> Option<Vec<Evaluation>> {
    let (mut all, mut lists) =
        (Vec::<Evaluation>::with_capacity(requests.len()), CarrierLists::default());
    let most = requests.iter().map(|(_, point)| sum_count(point)).max().unwrap_or(1);
    for requests in requests.chunks(MAX_ACCUMULATOR_BYTES.div_ceil(2 * most * size_of::<V>())) {
        let (mut visits, mut repeats) = (Vec::new(), Vec::with_capacity(requests.len()));
        let (mut of_residues, mut estimated) = (Vec::new(), Vec::new());
        for &(genotype, point) in requests {
            if visits.last().is_some_and(|last| serves_too(last, (&genotype, point))) {
                repeats.push(true);
                continue;
            }
            let visit = plan::<V::Wide>(genotype, point, &mut lists)?;
            if visit.sums.drops_residues && point.residues == Residues::Estimated {
                let sums = ResidueSums::new(genotype, point);
                of_residues.push(Visit { genotype, carriers: None, sums });
                estimated.push(all.len() + repeats.len());
            }
            // A measured remainder asks for one point twice, and often gets the same method.
            let is_repeat = visits.last().is_some_and(|last| is_same(last, &visit));
            if !is_repeat {
                visits.push(visit);
            }
            repeats.push(is_repeat);
        }
        doubles.run(&mut visits)?;
        let mut visits = visits.into_iter();
        for is_repeat in repeats {
            let repeated = all.last().filter(|_| is_repeat).cloned();
            all.push(repeated.or_else(|| Some(visits.next()?.sums.finish()))?);
        }
        singles.run(&mut of_residues)?;
        for (place, visit) in estimated.into_iter().zip(of_residues) {
            all[place].add_scaled(1.0, &visit.sums.finish());
        }
    }
    Some(all)
}

/// Chooses the samples to visit. They are only the carriers if the series gives the others' sums and
/// that saves time.
fn plan<'a, V: Doubles>(
    genotype: Genotype<'a>,
    point: &'a NewtonPoint,
    lists: &mut CarrierLists,
) -> Option<Visit<'a, PointSums<'a, V>>> {
    let is_few = |count: usize| count * MIN_SAMPLES_PER_CARRIER <= genotype.rows.samples;
    let is_sparse = genotype.carrier_count.is_some_and(is_few);
    let may_drop = match point.residues {
        Residues::Exact => false,
        Residues::Estimated => genotype.rows.suits_singles() && point.hat_root.is_none(),
        Residues::Dropped => true,
    };
    let may_list = point.series_radius > 0.0
        && point.genotype.exact.is_none()
        && (is_sparse || may_drop && genotype.may_have_residues());
    let expansion = may_list.then(|| NonCarrierExpansion::of::<V>(genotype.rows)).flatten();
    let list = match expansion {
        Some(_) if is_sparse => Some(lists.of(&genotype)?),
        Some(_) => Some(lists.beyond_residues(&genotype)?),
        None => None,
    };
    let list = list.filter(|list| is_few(list.indices.len()));
    let series = expansion
        .filter(|_| list.is_some())
        .and_then(|it| it.evaluate::<V>(genotype.to_coding(&point.genotype), point));
    // An estimate needs the series' radius too.
    let drops_residues =
        list.is_some() && !is_sparse && (series.is_some() || point.residues == Residues::Dropped);
    let (genotype, coding) = match series.is_some() || drops_residues {
        true => (genotype, TileCoding::of(genotype, &point.genotype)),
        false => genotype.for_everybody(&point.genotype),
    };
    let sums = Accumulators::new(sum_count(point) * (1 + usize::from(series.is_some())));
    let carriers = list.filter(|_| series.is_some());
    Some(Visit {
        genotype,
        carriers,
        sums: PointSums { point, coding, drops_residues, series, sums },
    })
}

/// Returns whether a `visit` is to the variant of `genotype`, and at the same `point`.
fn is_at<V>(visit: &Visit<PointSums<V>>, (genotype, point): (&Genotype, &NewtonPoint)) -> bool {
    let own = visit.sums.point;
    std::ptr::eq(visit.genotype.rows, genotype.rows)
        && visit.genotype.variant == genotype.variant
        && own.coefficients == point.coefficients
        && own.genotype == point.genotype
        && own.hat_root == point.hat_root
}

/// Returns whether a `visit` to a sparse record's carriers is certainly the one that a `request` would plan.
fn serves_too<V>(visit: &Visit<PointSums<V>>, request: (&Genotype, &NewtonPoint)) -> bool {
    visit.carriers.is_some()
        && !visit.sums.drops_residues
        && visit.sums.point.series_radius <= request.1.series_radius
        && is_at(visit, request)
}

/// Returns whether two visits give the same sums.
fn is_same<V>(a: &Visit<PointSums<V>>, b: &Visit<PointSums<V>>) -> bool {
    let method =
        |visit: &Visit<PointSums<V>>| (visit.carriers.is_some(), visit.sums.drops_residues);
    method(a) == method(b) && is_at(a, (&b.genotype, b.sums.point))
}

fn sum_count(point: &NewtonPoint) -> usize {
    let order = point.coefficients.len();
    SCORE + order + WeightedGram { order }.sums()
}

/// One variant's running sums.
struct PointSums<'a, V> {
    point: &'a NewtonPoint,
    coding: TileCoding<'a>,
    drops_residues: bool,
    /// The sums as if nobody were a carrier, if only the carriers are visited.
    series: Option<Evaluation>,
    /// The visited samples' sums. With a series, they are followed by their sums as non-carriers.
    sums: Accumulators<V>,
}

impl<V: Doubles> PointSums<'_, V> {
    fn finish(mut self) -> Evaluation {
        if let Some(series) = self.series.take_if(|_| self.sums.is_untouched()) {
            return series;
        }
        let (own, as_non_carriers) = self.sums.totals().split_at(sum_count(self.point));
        let (mut sums, order) = (own.to_vec(), self.point.coefficients.len());
        add_scaled(&mut sums, -1.0, as_non_carriers);
        let (score, gram) = sums[SCORE..].split_at(order);
        let information =
            PackedTriangle::from_fn(order, |i, j| gram[WeightedGram { order }.index(i, j)]);
        let mut all = Evaluation { loss: sums[LOSS], score: score.to_vec(), information };
        self.series.inspect(|series| all.add_scaled(1.0, series));
        all
    }
}

impl<V: Doubles> Sums<V> for PointSums<'_, V> {
    const NEEDS_DESIGN: bool = true;

    fn needs_whole_store(&self) -> bool {
        self.coding.is_exact()
    }

    fn add(&mut self, tile: &mut Tile<V>, work: &mut Workspace<V>) {
        if self.drops_residues {
            V::enabled(
                #[inline(always)]
                || {
                    for g in reals_mut(&mut work.genotype[..tile.steps]) {
                        *g = if is_residue(*g) { 0.0 } else { *g };
                    }
                },
            );
        }
        let both = self.sums.for_next_tile().chunks_mut(sum_count(self.point));
        for (sums, is_subtracted) in both.zip([false, true]) {
            if is_subtracted {
                work.genotype[..tile.steps].fill(V::zeroed());
            }
            self.coding.apply(tile, work);
            let (tile, [residuals, weights, _, spare @ ..]) = (&*tile, &mut work.spare);
            write_combination(
                &mut spare[0],
                &self.point.coefficients,
                tile.with_genotype(),
                tile.steps,
            );
            V::enabled(
                #[inline(always)]
                || {
                    reals_mut(&mut sums[LOSS..])[0] +=
                        set_weights(tile, &spare[0], [residuals, weights], &mut work.prefetches);
                    if let Some(root) = &self.point.hat_root {
                        penalise(tile, root, is_subtracted, [residuals, weights], spare);
                    }
                },
            );
            let (score, gram) = sums[SCORE..].split_at_mut(self.point.coefficients.len());
            add_products(score, [residuals], tile.with_genotype(), tile.steps);
            WeightedGram::add(gram, tile.with_genotype(), weights, tile.steps);
        }
    }
}

/// Sets the residuals and weights from the changes in the linear predictor, and returns the tile's loss.
#[inline(always)]
fn set_weights<V: Doubles>(
    tile: &Tile<V>,
    predictor_changes: &TileColumn<V>,
    [residuals, weights]: [&mut TileColumn<V>; 2],
    prefetches: &mut Prefetches,
) -> f64 {
    let one = V::of(1.0);
    // The loss is taken as the logarithm of a product, so a tile needs only one logarithm. The
    // product's exponent is kept apart so that it cannot overflow.
    let (mut mantissa, mut exponent, mut beyond) = (one, V::zeroed(), V::zeroed());
    for step in 0..tile.steps.min(TILE_VECTORS) {
        prefetches.step();
        let (null_fit, is_analysed) = (tile.null_fits()[step], tile.derived().signs[step].abs());
        let against = null_fit - null_fit.sign() * predictor_changes[step];
        let odds = against.exp().0 * is_analysed;
        let chance = one / (one + odds);
        residuals[step] = null_fit.sign() * odds * chance;
        weights[step] = odds * chance * chance;
        let (scaled, more) = mantissa.mul_add(odds, mantissa).mantissa_and_exponent();
        (mantissa, exponent) = (scaled, exponent + more);
        beyond = (against - V::of(MAX_EXPONENT)).max(V::zeroed()).mul_add(is_analysed, beyond);
    }
    libm::log(reals(&[mantissa]).iter().product()) + LN_2 * exponent.total() + beyond.total()
}

/// Adds the terms of Firth's penalty (Firth, 1993) to the residuals and weights. If the sums are
/// subtracted from the non-carrier expansion, hat values enter as they do there.
#[inline(always)]
fn penalise<V: Doubles>(
    tile: &Tile<V>,
    root: &PackedTriangle,
    is_subtracted: bool,
    [residuals, weights]: [&mut TileColumn<V>; 2],
    [squares, whitened]: &mut [TileColumn<V>; 2],
) {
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
        let from_half = tile.null_fits()[step].sign().mul_add(V::of(-0.5), residuals[step]);
        residuals[step] = hat.mul_add(from_half, residuals[step]);
        weights[step] = weights[step].mul_add(hat * V::of(in_weights), weights[step]);
    }
}
