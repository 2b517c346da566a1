//! The whole score and information matrix at a point, with or without Firth's terms.

use std::f64::consts::LN_2;

use cofit_regression::linalg::{Lower, add_scaled};
use cofit_regression::{Evaluation, Point};

use super::Request;
use super::background::Background;
use super::products::{Column, Gram, STEPS, add_combination, add_products};
use super::stream::Stream;
use super::table::{LEAST, Table};
use super::tile::{People, Tile};
use super::walk::{Kernel, Source, Walker, spare};
use crate::simd::{Doubles, EXP_LIMIT, reals, reals_mut};

/// A carrier costs about as much as streaming past this many people.
const RARITY: usize = 4;

// The sums: the loss, then the score, then the information.
const LOSS: usize = 0;
const SCORE: usize = 1;

pub(super) fn run<V: Doubles>(
    table: &Table,
    requests: &[Request<&Point>],
) -> Option<Vec<Evaluation>> {
    let order = table.columns + 1;
    let mut walker = Walker::new(table, Evaluator::<V> { table, columns: spare(), pair: spare() });
    let mut evaluations = Vec::with_capacity(requests.len());
    let mut common = Vec::new();
    for request @ &(ref stream, point) in requests {
        let found = rare(&mut walker, table, request);
        if found.is_none() {
            common.push(Variant::at(stream.clone(), point));
        }
        evaluations.push(found);
    }
    let totals = walker.walk(People::All, &mut common)?;
    super::merge(evaluations, totals.iter().map(|sums| evaluation(order, sums)))
}

/// Everyone as if they had the commoner homozygote, corrected for those who have not.
fn rare<'a, V: Doubles>(
    walker: &mut Walker<V, Evaluator<'a, V>>,
    table: &Table,
    &(ref stream, point): &Request<'a, &'a Point>,
) -> Option<Evaluation> {
    let listed = stream.rare(table.people(), RARITY).filter(|_| point.reach > 0.0)?;
    let mut all = Background::of::<V>(table)?.evaluate::<V>(listed.base_dosage(), point)?;
    let as_background =
        Variant { is_background: true, ..Variant::at(listed.base_dosages(), point) };
    let mut both = [Variant::at(listed.own_dosages(), point), as_background];
    let [mut own, base] = walker.walk(People::Listed(listed.at), &mut both)?.try_into().ok()?;
    add_scaled(&mut own, -1.0, &base);
    all.add_scaled(1.0, &evaluation(table.columns + 1, &own));
    Some(all)
}

fn evaluation(order: usize, sums: &[f64]) -> Evaluation {
    let (score, gram) = sums[SCORE..].split_at(order);
    let information = Lower::from_fn(order, |i, j| gram[Gram::place(i, j)]);
    Evaluation { loss: sums[LOSS], score: score.to_vec(), information }
}

struct Variant<'a, V: Doubles> {
    point: &'a Point,
    source: Source<'a, V>,
    /// These sums take carriers out of the background, so hat values must enter as they do there.
    is_background: bool,
}

impl<'a, V: Doubles> Variant<'a, V> {
    fn at(stream: Stream<'a>, point: &'a Point) -> Self {
        Self { point, source: Source::new(stream, &point.genotype), is_background: false }
    }
}

struct Evaluator<'a, V> {
    table: &'a Table,
    /// Residuals, weights, and two for the work in between.
    columns: Box<[Column<V>; 4]>,
    pair: Box<[Column<V>; 2]>,
}

impl<V: Doubles> Evaluator<'_, V> {
    fn order(&self) -> usize {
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
    fn penalise(&mut self, tile: &Tile<V>, root: &Lower, is_background: bool) {
        let [residuals, weights, squares, whitened] = &mut *self.columns;
        let steps = tile.steps.min(STEPS);
        squares[..steps].fill(V::zeroed());
        for row in 0..root.order() {
            whitened[..steps].fill(V::zeroed());
            add_combination(whitened, root.row(row), tile.with_genotype(), steps);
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
        self.columns[2][..steps].fill(V::zeroed());
        add_combination(&mut self.columns[2], &point.coefficients, columns, steps);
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
        let (score, gram) = sums[SCORE..].split_at_mut(self.order());
        let [residuals, weights, ..] = &*self.columns;
        add_products(score, [residuals], columns, steps);
        Gram::add(gram, columns, weights, &mut self.pair, steps);
    }
}

impl<'a, V: Doubles> Kernel<V> for Evaluator<'a, V> {
    type Item = Variant<'a, V>;

    fn sums(&self) -> usize {
        SCORE + self.order() + Gram { order: self.order() }.sums()
    }

    fn add(&mut self, tile: &mut Tile<V>, variant: &mut Variant<V>, sums: &mut [V]) -> Option<()> {
        variant.source.write(tile)?;
        self.add_point(tile, variant, sums);
        Some(())
    }
}
