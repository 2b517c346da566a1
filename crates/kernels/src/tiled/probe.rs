//! The likelihood's shape along a genotype, at any point.

use std::ops::Range;

use cofit_regression::linalg::add_scaled;
use cofit_regression::{Probe, Shape};

use super::Request;
use super::background::Background;
use super::products::{Column, STEPS, add_combination, add_each, add_products};
use super::stream::Stream;
use super::table::Table;
use super::tile::{People, Tile};
use super::walk::{Kernel, Source, Walker, spare};
use crate::simd::{Lanes, Real};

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

pub(super) fn run<V: Lanes>(table: &Table, requests: &[Request<&Probe>]) -> Option<Vec<Shape>> {
    let (doubles, singles): (Vec<_>, Vec<_>) =
        requests.iter().partition(|(_, probe)| probe.precise);
    let mut doubles = run_at::<V::Wide>(table, &doubles)?.into_iter();
    let mut singles = run_at::<V>(table, &singles)?.into_iter();
    requests
        .iter()
        .map(|(_, probe)| if probe.precise { doubles.next() } else { singles.next() })
        .collect()
}

fn run_at<V: Lanes>(table: &Table, requests: &[&Request<&Probe>]) -> Option<Vec<Shape>> {
    if requests.is_empty() {
        return Some(Vec::new());
    }
    let mut walker =
        Walker::new(table, Prober::<V> { table, columns: spare(), residuals: spare() });
    let (mut shapes, mut common) = (Vec::with_capacity(requests.len()), Vec::new());
    for &request @ (stream, probe) in requests {
        let found = rare(&mut walker, table, request);
        if found.is_none() {
            common.push(Point::new(stream.clone(), probe));
        }
        shapes.push(found);
    }
    let totals = walker.walk(People::All, &mut common)?;
    super::merge(shapes, totals.iter().map(|sums| shape(sums)))
}

/// Everyone as if they had the commoner homozygote, corrected for those who have not.
fn rare<'a, V: Lanes>(
    walker: &mut Walker<V, Prober<'a, V>>,
    table: &Table,
    (stream, probe): &Request<'a, &Probe>,
) -> Option<Shape> {
    let listed = stream.rare(table.people(), RARITY)?;
    let mut shape = Background::of::<V>(table)?.probe::<V>(listed.base_dosage(), probe)?;
    let mut both = [listed.own_dosages(), listed.base_dosages()].map(|all| Point::new(all, probe));
    let [mut own, mut base] = walker.walk(People::Listed(listed.at), &mut both)?.try_into().ok()?;
    base[TAIL..SCALARS].fill(0.0);
    add_scaled(&mut own, -1.0, &base);
    shape.add(&self::shape(&own));
    Some(shape)
}

fn shape(sums: &[f64]) -> Shape {
    let vector = |which: usize| sums[SCALARS + which..].iter().step_by(3).copied().collect();
    Shape {
        score: sums[SCORE..INFORMATION].iter().sum(),
        information: [sums[INFORMATION], sums[INFORMATION + 1], sums[INFORMATION + 2], 0.0],
        tail: sums[TAIL],
        spread: sums[SPREAD],
        drift: sums[DRIFT],
        pull: vector(0),
        tilt: vector(1),
        bend: vector(2),
    }
}

struct Point<'a, V: Lanes> {
    source: Source<'a, V>,
    beta: f64,
    others: Vec<V::Real>,
}

impl<'a, V: Lanes> Point<'a, V> {
    fn new(stream: Stream<'a>, probe: &Probe) -> Self {
        let others = probe.others.iter().copied().map(Real::of).collect();
        Self { source: Source::new(stream, &probe.genotype), beta: probe.beta, others }
    }
}

struct Prober<'a, V> {
    table: &'a Table,
    /// Each person's leverage, their departure, and the three columns to multiply the design by.
    columns: Box<[Column<V>; 5]>,
    residuals: Box<[Column<V>; 2]>,
}

impl<V: Lanes> Prober<'_, V> {
    #[inline(always)]
    fn add_people(&mut self, tile: &Tile<V>, beta: V, steps: Range<usize>) -> [V; SCALARS] {
        let [leverage, departure, pull, tilt, bend] = &mut *self.columns;
        let (mut fresh, one) = ([V::zeroed(); SCALARS], V::of(1.0));
        for step in steps.start..steps.end.min(tile.steps).min(STEPS) {
            let (h, residual) = (tile.genotype()[step], tile.residual()[step]);
            let (sign, null_weight) = (residual.sign(), tile.weight[step]);
            // The odds against the person's outcome grow by this factor.
            let (factor, growth) = (V::zeroed() - sign * h.mul_add(beta, departure[step])).exp();
            let shrink = one / residual.abs().mul_add(factor, one - residual.abs());
            let shrunk = null_weight * shrink;
            let (change, weight) = (shrunk * growth * sign, shrunk * factor * shrink);
            pull[step] = residual + change;
            tilt[step] = weight * h;
            let weighted = tilt[step] * h;
            bend[step] = weighted * (pull[step] + pull[step] - sign);
            let (square, size) = (h * h, tilt[step].abs());
            fresh = [
                self.residuals[0][step].mul_add(h, fresh[SCORE]),
                self.residuals[1][step].mul_add(h, fresh[SCORE + 1]),
                change.mul_add(h, fresh[SCORE + 2]),
                weighted + fresh[INFORMATION],
                bend[step].mul_add(h, fresh[INFORMATION + 1]),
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

impl<'a, V: Lanes> Kernel<V> for Prober<'a, V> {
    type Item = Point<'a, V>;

    fn sums(&self) -> usize {
        SCALARS + 3 * self.table.columns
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

    fn add(&mut self, tile: &mut Tile<V>, point: &mut Point<V>, sums: &mut [V]) -> Option<()> {
        point.source.write(tile)?;
        self.columns[1][..tile.steps].fill(V::zeroed());
        if !point.others.is_empty() {
            add_combination(&mut self.columns[1], &point.others, tile.design(), tile.steps);
        }
        V::enabled(
            #[inline(always)]
            || {
                let mut fresh = [V::zeroed(); SCALARS];
                for first in (0..tile.steps).step_by(RUN) {
                    add_each(
                        &mut fresh,
                        self.add_people(tile, V::of(point.beta), first..first + RUN),
                    );
                }
                add_each(sums, fresh);
            },
        );
        let [_, _, pull, tilt, bend] = &*self.columns;
        add_products(&mut sums[SCALARS..], [pull, tilt, bend], tile.design(), tile.steps);
        Some(())
    }
}
