//! The likelihood's shape along a genotype, at any point.

use std::ops::Range;

use cofit_regression::linalg::add_scaled;
use cofit_regression::{Derivatives, ProfilePoint};

use super::background::Background;
use super::directions::{Directions, side_by_side};
use super::products::{Column, STEPS, add_each, add_products, combine};
use super::reel::{Carriers, Feed};
use super::table::Table;
use super::tile::Tile;
use super::walk::{Kernel, Walker, spare};
use super::{Answer, Answers, Request, Sitting};
use crate::simd::{Lanes, Real, SMALL_EXPONENT, reals};

/// Two variants go through the design's columns together. More would not fit the L1 cache.
const PAIR: usize = 2;

/// A carrier costs about as much as streaming past this many people.
const RARITY: usize = 8;

/// Without covariates many terms are equal, and their rounding errors add up. Short runs limit that.
const RUN: usize = 8;

// The sums. After them come the three products with each column of the design in turn.
/// The score is in three parts: two for the null fit's residuals, and one for their change.
const SCORE: usize = 0;
const INFORMATION: usize = 3;
/// The sums of absolute values, for the error bound, start here.
const TAIL: usize = 6;
const SPREAD: usize = 7;
const DRIFT: usize = 8;
const SCALARS: usize = 9;

pub(super) fn plan<'a, V: Lanes>(
    table: &'a Table,
    requests: Vec<Request<'a, ProfilePoint>>,
    sitting: &mut Sitting<'a, '_>,
) -> Option<()> {
    let (genotypes, departures, columns, residuals) = (spare(), spare(), spare(), spare());
    let mut walker =
        Walker::new(table, Prober::<V> { table, genotypes, departures, columns, residuals });
    let mut common = Vec::new();
    for request in requests {
        let carriers = sitting.reel.rare(request.slot, RARITY);
        match carriers.and_then(|carriers| rare(&mut walker, table, carriers, &request)) {
            Some(found) => sitting.answers[request.id] = Some(Answer::Derivatives(found)),
            None => common.push(request),
        }
    }
    let answer = |pair: &Pair<V>, sums: &[f64], answers: &mut Answers| {
        for (id, sums) in pair.directions.ids().zip(sums.chunks(sums.len() / PAIR)) {
            answers[id] = Some(Answer::Derivatives(shape(sums)));
        }
    };
    sitting.tours.extend(walker.tour(common.chunks(PAIR).map(Pair::of).collect(), answer));
    Some(())
}

/// Everyone as if they had the commoner homozygote, corrected for those who have not.
fn rare<'a, V: Lanes>(
    walker: &mut Walker<'a, V, Prober<'a, V>>,
    table: &Table,
    carriers: &Carriers,
    request: &Request<ProfilePoint>,
) -> Option<Derivatives> {
    let mut shape = Background::of::<V>(table)?.probe::<V>(carriers.base, request.asked)?;
    let pair = Pair::of(&[Carriers::OWN, Carriers::BASE].map(|slot| request.about(slot)));
    let mut sums = walker.carriers(carriers, &mut [pair])?.to_vec();
    let (own, base) = sums.split_at_mut(SCALARS + 3 * table.columns);
    base[TAIL..SCALARS].fill(0.0);
    add_scaled(own, -1.0, base);
    shape.add(&self::shape(own));
    Some(shape)
}

fn shape(sums: &[f64]) -> Derivatives {
    let vector = |which: usize| sums[SCALARS + which..].iter().step_by(3).copied().collect();
    Derivatives {
        score: sums[SCORE..INFORMATION].iter().sum(),
        information: [sums[INFORMATION], sums[INFORMATION + 1], sums[INFORMATION + 2], 0.0],
        remainder_bound: sums[TAIL],
        information_slope_bound: sums[SPREAD],
        information_change_bound: sums[DRIFT],
        covariate_score: vector(0),
        cross_information: vector(1),
        cross_information_slope: vector(2),
    }
}

struct Pair<V: Lanes> {
    directions: Directions<V, PAIR>,
    betas: Vec<f64>,
    others: Vec<[V::Real; PAIR]>,
}

impl<V: Lanes> Pair<V> {
    fn of(requests: &[Request<ProfilePoint>]) -> Self {
        Self {
            directions: Directions::new(requests, |probe| &probe.genotype),
            betas: requests.iter().map(|one| one.asked.beta).collect(),
            others: side_by_side(requests.iter().map(|one| &one.asked.covariate_change[..]), 1.0),
        }
    }
}

struct Prober<'a, V> {
    table: &'a Table,
    genotypes: Box<[Column<V>; PAIR]>,
    departures: Box<[Column<V>; PAIR]>,
    /// Each person's leverage, and room for one more column.
    columns: Box<[Column<V>; 2]>,
    residuals: Box<[Column<V>; 2]>,
}

/// A variant's columns, each of which is worked on in place.
struct Terms<'a, V> {
    /// The genotype, and in the end w' h².
    bend: &'a mut Column<V>,
    /// The departure, and in the end y - p.
    pull: &'a mut Column<V>,
    /// The share by which the odds against the person's outcome grow, and in the end w h.
    tilt: &'a mut Column<V>,
}

impl<V: Lanes> Terms<'_, V> {
    #[inline(always)]
    fn exponent(&self, tile: &Tile<V>, beta: V, step: usize) -> V {
        let against = (V::zeroed() - tile.residual()[step]).sign();
        against * self.bend[step].mul_add(beta, self.pull[step])
    }

    /// Writes the odds' growth if every exponent is small, as a common variant's are, and says
    /// whether they were.
    #[inline(always)]
    fn exponentiate_small(&mut self, tile: &Tile<V>, beta: V) -> bool {
        let mut most = V::zeroed();
        for step in 0..tile.steps.min(STEPS) {
            let x = self.exponent(tile, beta, step);
            (self.tilt[step], most) = (x.small_exp_less_one(), most.max(x * x));
        }
        let limit = Real::of(SMALL_EXPONENT * SMALL_EXPONENT);
        reals(&[most]).iter().fold(true, |all, &square| all & (square <= limit))
    }

    /// Writes the odds' growth, and in place of the departure the factor itself. In one loop with
    /// the rest, the chain of steps that wait for each other would be longer than a CPU looks ahead.
    #[inline(always)]
    fn exponentiate(&mut self, tile: &Tile<V>, beta: V) {
        for step in 0..tile.steps.min(STEPS) {
            (self.pull[step], self.tilt[step]) = self.exponent(tile, beta, step).exp();
        }
    }

    #[inline(always)]
    fn add_all<const SMALL: bool>(
        &mut self,
        tile: &Tile<V>,
        leverage: &Column<V>,
        residuals: &[Column<V>; 2],
        sums: &mut [V],
    ) {
        let mut fresh = [V::zeroed(); SCALARS];
        for first in (0..tile.steps).step_by(RUN) {
            add_each(
                &mut fresh,
                self.add_people::<SMALL>(tile, leverage, residuals, first..first + RUN),
            );
        }
        add_each(sums, fresh);
    }

    #[inline(always)]
    fn add_people<const SMALL: bool>(
        &mut self,
        tile: &Tile<V>,
        leverage: &Column<V>,
        [larger, smaller]: &[Column<V>; 2],
        steps: Range<usize>,
    ) -> [V; SCALARS] {
        let (mut fresh, one) = ([V::zeroed(); SCALARS], V::of(1.0));
        for step in steps.start..steps.end.min(tile.steps).min(STEPS) {
            let (h, growth) = (self.bend[step], self.tilt[step]);
            let factor = if SMALL { growth + one } else { self.pull[step] };
            let (residual, null_weight) = (tile.residual()[step], tile.weight[step]);
            let sign = residual.sign();
            let shrink = one / residual.abs().mul_add(factor, one - residual.abs());
            let shrunk = null_weight * shrink;
            let (change, weight) = (shrunk * (growth * sign), shrunk * (factor * shrink));
            let (pull, tilt, square) = (residual + change, weight * h, h * h);
            let (weighted, size) = (weight * square, tilt.abs());
            let bend = weighted * pull.mul_add(V::of(2.0), V::zeroed() - sign);
            (self.pull[step], self.tilt[step], self.bend[step]) = (pull, tilt, bend);
            fresh = [
                larger[step].mul_add(h, fresh[SCORE]),
                smaller[step].mul_add(h, fresh[SCORE + 1]),
                change.mul_add(h, fresh[SCORE + 2]),
                weighted + fresh[INFORMATION],
                bend.mul_add(h, fresh[INFORMATION + 1]),
                (weighted * square)
                    .mul_add(weight.mul_add(V::of(-6.0), one), fresh[INFORMATION + 2]),
                size.mul_add(square * square, fresh[TAIL]),
                size.mul_add(leverage[step], fresh[SPREAD]),
                (weight - null_weight).abs().mul_add(leverage[step], fresh[DRIFT]),
            ];
        }
        fresh
    }
}

impl<V: Lanes> Kernel<V> for Prober<'_, V> {
    type Item = Pair<V>;

    fn sums(&self) -> usize {
        PAIR * (SCALARS + 3 * self.table.columns)
    }

    fn begin(&mut self, tile: &Tile<V>) {
        tile.split_residuals(self.residuals.each_mut());
        V::enabled(
            #[inline(always)]
            move || {
                for (step, leverage) in self.columns[0][..tile.steps].iter_mut().enumerate() {
                    let mut sum = V::of(self.table.constant_leverage);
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
        tile: &mut Tile<V>,
        pair: &mut Pair<V>,
        feed: &mut Feed,
        sums: &mut [V],
    ) -> Option<()> {
        pair.directions.write(tile.parts(), feed, &mut self.genotypes)?;
        combine::<V, PAIR, false>(&mut self.departures, &pair.others, tile.design(), tile.steps);
        let [leverage, tilt] = &mut *self.columns;
        let columns = self.genotypes.iter_mut().zip(&mut *self.departures);
        let sums = sums.chunks_mut(SCALARS + 3 * self.table.columns);
        for (((bend, pull), &beta), sums) in columns.zip(&pair.betas).zip(sums) {
            let mut terms = Terms { bend, pull, tilt };
            if 1.5 * beta.abs() < SMALL_EXPONENT && terms.exponentiate_small(tile, V::of(beta)) {
                terms.add_all::<true>(tile, leverage, &self.residuals, sums);
            } else {
                terms.exponentiate(tile, V::of(beta));
                terms.add_all::<false>(tile, leverage, &self.residuals, sums);
            }
            add_products(&mut sums[SCALARS..], [pull, tilt, bend], tile.design(), tile.steps);
        }
        Some(())
    }
}
