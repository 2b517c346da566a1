//! The whole score and information matrix at a point, with or without Firth's terms.

use std::f64::consts::LN_2;

use cofit_regression::linalg::PackedTriangle;
use cofit_regression::{Evaluation, NewtonPoint};

use super::background::Background;
use super::directions::Directions;
use super::products::{Column, Gram, STEPS, add_products, write_combination};
use super::reel::{Carriers, Feed};
use super::table::{LEAST, Table};
use super::tile::Tile;
use super::walk::{Kernel, Walker, spare};
use super::{Answer, Answers, Request, Sitting};
use crate::simd::{Doubles, EXP_LIMIT, reals, reals_mut};

/// A carrier costs about as much as streaming past this many people.
const RARITY: usize = 4;

// The sums: the loss, then the score, then the information.
const LOSS: usize = 0;
const SCORE: usize = 1;

pub(super) fn plan<'a, V: Doubles>(
    table: &'a Table,
    requests: Vec<Request<'a, NewtonPoint>>,
    sitting: &mut Sitting<'a, '_>,
) -> Option<()> {
    let mut walker = Walker::new(table, Evaluator::<V> { table, columns: spare(), pair: spare() });
    let mut common = Vec::new();
    for request in requests {
        let carriers = sitting.reel.rare(request.slot, RARITY);
        match carriers.and_then(|carriers| rare(&mut walker, table, carriers, &request)) {
            Some(found) => sitting.answers[request.id] = Some(Answer::Evaluation(found)),
            None => common.push(Variant::of(request)),
        }
    }
    let answer = |variant: &Variant<V>, sums: &[f64], answers: &mut Answers| {
        answers[variant.id] = Some(Answer::Evaluation(evaluation(table.columns + 1, sums)));
    };
    sitting.tours.extend(walker.tour(common, answer));
    Some(())
}

/// Everyone as if they had the commoner homozygote, corrected for those who have not.
fn rare<'a, V: Doubles>(
    walker: &mut Walker<'a, V, Evaluator<'a, V>>,
    table: &Table,
    carriers: &Carriers,
    request: &Request<'a, NewtonPoint>,
) -> Option<Evaluation> {
    let point = Some(request.asked).filter(|point| point.series_radius > 0.0)?;
    let mut all = Background::of::<V>(table)?.evaluate::<V>(carriers.base, point)?;
    let base = Variant { is_background: true, ..Variant::of(request.about(Carriers::BASE)) };
    let mut both = [Variant::of(request.about(Carriers::OWN)), base];
    let sums = walker.carriers(carriers, &mut both)?;
    let (own, base) = sums.split_at(sums.len() / 2);
    let change: Vec<f64> = own.iter().zip(base).map(|(own, base)| own - base).collect();
    all.add_scaled(1.0, &evaluation(table.columns + 1, &change));
    Some(all)
}

fn evaluation(order: usize, sums: &[f64]) -> Evaluation {
    let (score, gram) = sums[SCORE..].split_at(order);
    let information = PackedTriangle::from_fn(order, |i, j| gram[Gram::place(i, j)]);
    Evaluation { loss: sums[LOSS], score: score.to_vec(), information }
}

struct Variant<'a, V: Doubles> {
    id: usize,
    point: &'a NewtonPoint,
    direction: Directions<V, 1>,
    /// These sums take carriers out of the background, so hat values must enter as they do there.
    is_background: bool,
}

impl<'a, V: Doubles> Variant<'a, V> {
    fn of(request: Request<'a, NewtonPoint>) -> Self {
        let (id, point) = (request.id, request.asked);
        let direction = Directions::new(&[request], |point| &point.genotype);
        Self { id, point, direction, is_background: false }
    }
}

struct Evaluator<'a, V> {
    table: &'a Table,
    /// Residuals, weights, and two for the work in between.
    columns: Box<[Column<V>; 4]>,
    pair: Box<[Column<V>; 2]>,
}

impl<V: Doubles> Evaluator<'_, V> {
    fn dimension(&self) -> usize {
        self.table.columns + 1
    }

    /// Sets the residuals and weights from the departures, and returns the loss.
    #[inline(always)]
    fn weigh(&mut self, tile: &Tile<V>) -> f64 {
        let [residuals, weights, departure, _] = &mut *self.columns;
        let one = V::of(1.0);
        // The loss is the logarithm of a product, whose exponent is kept apart.
        let (mut mantissa, mut exponent, mut beyond) = (one, V::zeroed(), V::zeroed());
        for step in 0..tile.steps.min(STEPS) {
            let null_residual = tile.residual()[step];
            let sign = null_residual.sign();
            let is_analysed = (null_residual.abs() * V::of(2.0 / LEAST)).min(one);
            let against = V::zeroed() - sign * (tile.predictor()[step] + departure[step]);
            let odds = against.exp().0 * is_analysed;
            let chance = one / (one + odds);
            residuals[step] = sign * odds * chance;
            weights[step] = odds * chance * chance;
            let (scaled, more) = mantissa.mul_add(odds, mantissa).mantissa_and_exponent();
            (mantissa, exponent) = (scaled, exponent + more);
            beyond = (against - V::of(EXP_LIMIT)).max(V::zeroed()).mul_add(is_analysed, beyond);
        }
        reals(&[mantissa]).iter().product::<f64>().ln() + LN_2 * exponent.total() + beyond.total()
    }

    #[inline(always)]
    fn penalise(&mut self, tile: &Tile<V>, root: &PackedTriangle, is_background: bool) {
        let [residuals, weights, squares, whitened] = &mut *self.columns;
        let steps = tile.steps.min(STEPS);
        squares[..steps].fill(V::zeroed());
        for row in 0..root.dimension() {
            write_combination(whitened, root.row(row), tile.with_genotype(), steps);
            for step in 0..steps {
                squares[step] = whitened[step].mul_add(whitened[step], squares[step]);
            }
        }
        // No real person's hat value exceeds 1 but by rounding, and the sums' ranges rely on that.
        let (most, in_weights) = if is_background { (f64::MAX, 0.0) } else { (1.0, 1.0) };
        for step in 0..steps {
            let hat = (weights[step] * squares[step]).min(V::of(most));
            let from_half = tile.residual()[step].sign().mul_add(V::of(-0.5), residuals[step]);
            residuals[step] = hat.mul_add(from_half, residuals[step]);
            weights[step] = weights[step].mul_add(hat * V::of(in_weights), weights[step]);
        }
    }

    fn add_point(&mut self, tile: &Tile<V>, variant: &Variant<V>, sums: &mut [V]) {
        let point = variant.point;
        let (columns, steps) = (tile.with_genotype(), tile.steps);
        write_combination(&mut self.columns[2], &point.coefficients, columns, steps);
        reals_mut(&mut sums[LOSS..])[0] += V::enabled(
            #[inline(always)]
            || self.weigh(tile),
        );
        if let Some(root) = &point.hat_root {
            V::enabled(
                #[inline(always)]
                || self.penalise(tile, root, variant.is_background),
            );
        }
        let (score, gram) = sums[SCORE..].split_at_mut(self.dimension());
        let [residuals, weights, ..] = &*self.columns;
        add_products(score, [residuals], columns, steps);
        Gram::add(gram, columns, weights, &mut self.pair, steps);
    }
}

impl<'a, V: Doubles> Kernel<V> for Evaluator<'a, V> {
    type Item = Variant<'a, V>;

    fn sums(&self) -> usize {
        SCORE + self.dimension() + Gram { order: self.dimension() }.sums()
    }

    #[inline(always)]
    fn add(
        &mut self,
        tile: &mut Tile<V>,
        variant: &mut Variant<V>,
        feed: &mut Feed,
        sums: &mut [V],
    ) -> Option<()> {
        variant.direction.write_into(tile, feed)?;
        self.add_point(tile, variant, sums);
        Some(())
    }
}
