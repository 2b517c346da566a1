//! The first pass: a variant's counts and its products with the null fit, all at once.

use cofit_regression::linalg::add_scaled;
use cofit_regression::{Counts, Products, Survey};

use super::Request;
use super::products::{Column, STEPS, add_each, add_products};
use super::stream::{Listed, Span};
use super::table::Table;
use super::tally::{Roll, Tally};
use super::tile::{People, Tile};
use super::walk::{Kernel, Walker, spare};
use crate::simd::Lanes;

/// Fetching a carrier's row costs about as much as streaming past this many people.
const RARITY: usize = 50;

// The sums of one column. Its products with the design follow.
const WITH_RESIDUAL: usize = 0;
const SQUARES: usize = 1;
const CUBES: usize = 2;
const WITH_COLUMNS: usize = 3;

#[derive(Clone, Copy)]
pub(super) struct Asked {
    /// The variant's commoner homozygote.
    pub origin: f64,
    pub enough: u32,
}

pub(super) fn run<V: Lanes>(table: &Table, requests: &[Request<&Asked>]) -> Option<Vec<Survey>> {
    let kernel =
        Surveyor::<V> { each: WITH_COLUMNS + table.columns, columns: spare(), roll: Roll::new() };
    let mut walker = Walker::new(table, kernel);
    let mut surveys: Vec<Option<Survey>> = Vec::with_capacity(requests.len());
    let mut common = Vec::new();
    for &(ref stream, &Asked { origin, enough }) in requests {
        surveys.push(if stream.is_absent() {
            Some(absent(table))
        } else if let Some(listed) = stream.rare(table.people(), RARITY) {
            Some(rare(&mut walker, table, listed)?)
        } else {
            common.push((stream.clone(), (origin, Tally::new(enough))));
            None
        });
    }
    let totals = walker.walk(People::All, &mut common)?;
    let common = common.iter().zip(totals);
    let common =
        common.map(|((_, (origin, tally)), sums)| survey(table, *origin, tally.finish(), &sums));
    super::merge(surveys, common)
}

fn absent(table: &Table) -> Survey {
    let zeros = Products::zeros(table.columns);
    let counts = Counts::default();
    Survey { counts, origin: 0.0, departure: zeros.clone(), cubes: 0.0, called: zeros }
}

fn rare<V: Lanes>(
    walker: &mut Walker<V, Surveyor<V>>,
    table: &Table,
    listed: Listed,
) -> Option<Survey> {
    let origin = listed.base_dosage();
    let mut variant = [(listed.own_dosages(), (origin, Tally::new(u32::MAX)))];
    let totals = walker.walk(People::Listed(listed.at), &mut variant)?;
    let mut counts = variant[0].1.1.finish();
    let others = table.analysed - variant[0].1.1.visited;
    counts.called += others;
    counts.dosage += origin * f64::from(others);
    counts.away_from_zero += if origin >= 0.5 { others } else { 0 };
    counts.away_from_two += if origin <= 1.5 { others } else { 0 };
    Some(survey(table, origin, counts, &totals[0]))
}

fn survey(table: &Table, origin: f64, counts: Counts, sums: &[f64]) -> Survey {
    let (departure, missing) = sums.split_at(sums.len() / 2);
    let mut called = table.everyone.clone();
    add_scaled(&mut called.with_columns, -1.0, &missing[WITH_COLUMNS..]);
    called.with_outcome -= missing[WITH_RESIDUAL];
    called.with_itself -= missing[SQUARES];
    if counts.called == 0 {
        return absent(table);
    }
    let products = Products {
        with_columns: departure[WITH_COLUMNS..].to_vec(),
        with_outcome: departure[WITH_RESIDUAL],
        with_itself: departure[SQUARES],
    };
    Survey { counts, origin, departure: products, cubes: departure[CUBES], called }
}

struct Surveyor<V> {
    /// The sums of the dosages, and again of the marks of the missing.
    each: usize,
    /// The weights' derivatives, and the weighted genotype.
    columns: Box<[Column<V>; 2]>,
    roll: Roll,
}

impl<V: Lanes> Surveyor<V> {
    fn multiply(&mut self, tile: &Tile<V>, sums: &mut [V]) {
        let [slope, weighted] = &mut *self.columns;
        V::enabled(
            #[inline(always)]
            || {
                let (genotype, residual, weight) =
                    (tile.genotype(), tile.residual(), &*tile.weight);
                let [mut with_residual, mut squares, mut cubes] = [V::zeroed(); 3];
                for step in 0..tile.steps.min(STEPS) {
                    let (g, square) = (genotype[step], genotype[step] * genotype[step]);
                    weighted[step] = weight[step] * g;
                    with_residual = residual[step].mul_add(g, with_residual);
                    squares = weight[step].mul_add(square, squares);
                    cubes = (slope[step] * g).mul_add(square, cubes);
                }
                add_each(sums, [with_residual, squares, cubes]);
            },
        );
        add_products(&mut sums[WITH_COLUMNS..], [weighted], tile.design(), tile.steps);
    }
}

impl<V: Lanes> Kernel<V> for Surveyor<V> {
    type Variant = (f64, Tally);

    fn sums(&self) -> usize {
        2 * self.each
    }

    fn begin(&mut self, tile: &Tile<V>) {
        tile.write_slopes(&mut self.columns[0]);
        self.roll.call(tile);
    }

    fn add(&mut self, tile: &mut Tile<V>, variant: &mut Self::Variant, span: Span, sums: &mut [V]) {
        let (origin, tally) = variant;
        let any_missing = span.centre(*origin, tile.genotype_mut().0);
        tally.add::<V>(&span, &self.roll, any_missing);
        self.multiply(tile, sums);
        if any_missing {
            span.mark_missing(tile.genotype_mut().0);
            self.multiply(tile, &mut sums[self.each..]);
        }
    }
}
