//! The first pass: a variant's counts and its products with the null fit, all at once.

use cofit_regression::{CrossProducts, DosageCounts, NullStats};

use super::products::{Column, GROUP, STEPS, add_each, add_products};
use super::reel::{Carriers, Feed, Slot};
use super::span::{Centre, Values};
use super::table::Table;
use super::tally::{Roll, Tally};
use super::tile::Tile;
use super::walk::{Kernel, Walker, spare};
use super::{Answer, Answers, Request, Sitting};
use crate::simd::{Lanes, Real};

/// Fetching a carrier's row costs about as much as streaming past this many people.
const RARITY: usize = 25;

// A column's scalars.
const WITH_RESIDUAL: usize = 0;
const SQUARES: usize = 1;
const CUBES: usize = 2;
const SCALARS: usize = 3;

/// Each request says how far carriers must be counted.
pub(super) fn plan<'a, V: Lanes>(
    table: &'a Table,
    requests: Vec<Request<'a, u32>>,
    sitting: &mut Sitting<'a, '_>,
) -> Option<()> {
    let mut walker = Walker::new(table, Surveyor::<V, 1>::new(table));
    let mut groups: Vec<Vec<Variant<V>>> = Vec::new();
    for Request { id, slot, asked: &enough } in requests {
        if sitting.reel.is_absent(slot) {
            sitting.answers[id] = Some(Answer::NullStats(absent(table)));
        } else if let Some(carriers) = sitting.reel.rare(slot, RARITY) {
            sitting.answers[id] = Some(Answer::NullStats(rare(&mut walker, table, carriers)?));
        } else {
            let (origin, tally) = (Centre::at(sitting.reel.origin(slot)), Tally::new(enough));
            let variant = Variant { id, slot, origin, tally };
            match groups.last_mut() {
                Some(group) if group.len() < GROUP => group.push(variant),
                _ => groups.push(vec![variant]),
            }
        }
    }
    let answer = |group: &Vec<Variant<V>>, sums: &[f64], answers: &mut Answers| {
        for (place, Variant { id, origin, tally, .. }) in group.iter().enumerate() {
            let survey = survey::<GROUP>(table, origin.dosage, tally.finish(), sums, place);
            answers[*id] = Some(Answer::NullStats(survey));
        }
    };
    sitting.tours.extend(Walker::new(table, Surveyor::<V, GROUP>::new(table)).tour(groups, answer));
    Some(())
}

fn absent(table: &Table) -> NullStats {
    let departure = CrossProducts::zeros(table.columns);
    NullStats {
        counts: DosageCounts::default(),
        major_homozygote: 0.0,
        centred: departure,
        third_moment: 0.0,
        missing: None,
    }
}

fn rare<'a, V: Lanes>(
    walker: &mut Walker<'a, V, Surveyor<'a, V, 1>>,
    table: &Table,
    carriers: &Carriers,
) -> Option<NullStats> {
    let (origin, tally) = (carriers.base, Tally::new(u32::MAX));
    let mut group =
        [vec![Variant { id: 0, slot: Carriers::OWN, origin: Centre::at(origin), tally }]];
    let totals = walker.carriers(carriers, &mut group)?;
    let (mut counts, others) =
        (group[0][0].tally.finish(), table.analysed - group[0][0].tally.visited);
    counts.called += others;
    counts.dosage += origin * f64::from(others);
    counts.away_from_zero += if origin >= 0.5 { others } else { 0 };
    counts.away_from_two += if origin <= 1.5 { others } else { 0 };
    Some(survey::<1>(table, origin, counts, totals, 0))
}

/// From the sums of a group of `G`: each variant's scalars, then for each column of the design the
/// variants' products, and then for each variant the same of the marks of the missing.
fn survey<const G: usize>(
    table: &Table,
    origin: f64,
    counts: DosageCounts,
    sums: &[f64],
    place: usize,
) -> NullStats {
    let products = |scalars: &[f64], with_columns: &[f64], every: usize| CrossProducts {
        with_columns: with_columns.iter().step_by(every).take(table.columns).copied().collect(),
        with_outcome: scalars[WITH_RESIDUAL],
        with_itself: scalars[SQUARES],
    };
    let (scalars, marks) =
        (&sums[place * SCALARS..], &sums[(G + place) * (SCALARS + table.columns)..]);
    NullStats {
        counts,
        major_homozygote: origin,
        centred: products(scalars, &sums[G * SCALARS + place..], G),
        third_moment: scalars[CUBES],
        missing: (1..table.analysed)
            .contains(&counts.called)
            .then(|| products(marks, &marks[SCALARS..], 1)),
    }
}

struct Variant<V: Lanes> {
    id: usize,
    slot: Slot,
    origin: Centre<V::Real>,
    tally: Tally,
}

struct Surveyor<'a, V, const G: usize> {
    table: &'a Table,
    genotypes: Box<[Column<V>; G]>,
    /// The null weights' derivatives, and the marks of the missing.
    columns: Box<[Column<V>; 2]>,
    roll: Box<Roll>,
}

impl<'a, V: Lanes, const G: usize> Surveyor<'a, V, G> {
    fn new(table: &'a Table) -> Self {
        let roll = Box::new(Roll::new());
        Self { table, genotypes: spare(), columns: spare(), roll }
    }
}

/// Adds a column's scalars, and writes it times the weights. `at` is given each step, and what the
/// column holds there.
#[inline(always)]
fn weigh<V: Lanes>(
    tile: &Tile<V>,
    slopes: &Column<V>,
    column: &mut Column<V>,
    sums: &mut [V],
    at: impl Fn(usize, V) -> V,
) {
    let (residual, weight) = (tile.residual(), &*tile.weight);
    let mut fresh = [V::zeroed(); SCALARS];
    for step in 0..tile.steps.min(STEPS) {
        let g = at(step, column[step]);
        let (weighted, square) = (weight[step] * g, g * g);
        column[step] = weighted;
        fresh = [
            residual[step].mul_add(g, fresh[WITH_RESIDUAL]),
            weighted.mul_add(g, fresh[SQUARES]),
            // Only a linear trait is surveyed in float64, and it has no use for cubes.
            if V::Real::IS_SINGLE {
                (slopes[step] * g).mul_add(square, fresh[CUBES])
            } else {
                fresh[CUBES]
            },
        ];
    }
    add_each(sums, fresh);
}

impl<V: Lanes, const G: usize> Kernel<V> for Surveyor<'_, V, G> {
    type Item = Vec<Variant<V>>;

    fn sums(&self) -> usize {
        2 * G * (SCALARS + self.table.columns)
    }

    fn begin(&mut self, tile: &Tile<V>) {
        tile.write_slopes(&mut self.columns[0]);
        self.roll.call::<V>(tile.analysed());
    }

    #[inline(always)]
    fn add(
        &mut self,
        tile: &mut Tile<V>,
        group: &mut Self::Item,
        feed: &mut Feed,
        sums: &mut [V],
    ) -> Option<()> {
        let ([slopes, marks], each) = (&mut *self.columns, SCALARS + self.table.columns);
        for (place, (variant, genotype)) in group.iter_mut().zip(&mut *self.genotypes).enumerate() {
            let span = tile.parts().span(feed, variant.slot)?;
            variant.tally.add(span, &self.roll);
            let scalars = &mut sums[place * SCALARS..];
            if let (Values::Codes { codes, denominator }, false) = (span.values, span.any_missing) {
                let centring = variant.origin.on_grid::<V>(denominator);
                let codes = &codes[..tile.steps.min(STEPS) * V::COUNT];
                weigh(
                    tile,
                    slopes,
                    genotype,
                    scalars,
                    #[inline(always)]
                    |step, _| centring.apply(V::from_codes(&codes[step * V::COUNT..])),
                );
                continue;
            }
            span.centre(&mut variant.origin, genotype);
            weigh(
                tile,
                slopes,
                genotype,
                scalars,
                #[inline(always)]
                |_, g| g,
            );
            if span.any_missing {
                let sums = &mut sums[(G + place) * each..];
                span.mark_missing(marks);
                weigh(
                    tile,
                    slopes,
                    marks,
                    sums,
                    #[inline(always)]
                    |_, mark| mark,
                );
                add_products(&mut sums[SCALARS..], [marks], tile.design(), tile.steps);
            }
        }
        add_products(
            &mut sums[G * SCALARS..],
            self.genotypes.each_ref(),
            tile.design(),
            tile.steps,
        );
        Some(())
    }
}
