//! A few hundred people's rows, turned into columns. One tile serves all the variants of a task.

use std::ops::Range;

use cofit_core::Family;

use super::products::{Column, STEPS};
use super::reel::{Feed, Slot};
use super::rows::Rows;
use super::span::Span;
use super::table::{COVARIATES, PREDICTOR, RESIDUAL, Table};
use crate::simd::{Lanes, MOST_LANES, Real, reals};

/// The most people in a tile, at any width.
pub(super) const MOST_PEOPLE: usize = MOST_LANES * STEPS;
/// So many people ahead, rows are asked for early enough to cover the wait for memory.
const AHEAD: usize = 32;

/// A hash of each place, for a whole number of tiles. They must follow no pattern: the multiples of
/// a number would all be rounded the same way at some allele frequencies.
static SCATTERED: [u16; 16 * MOST_PEOPLE] = {
    let (mut codes, mut place) = ([0; 16 * MOST_PEOPLE], 0);
    while place < codes.len() {
        let mixed = (place as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        codes[place] = ((mixed ^ mixed >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 48) as u16;
        place += 1;
    }
    codes
};

/// Whom a kernel visits.
#[derive(Clone, Copy)]
pub(super) enum People<'a> {
    All,
    Listed(&'a [u32]),
}

impl People<'_> {
    pub fn count(self, table: &Table) -> usize {
        match self {
            Self::All => table.people(),
            Self::Listed(list) => list.len(),
        }
    }

    /// The row of the person at `place`. Beyond the last it is nobody's.
    #[inline(always)]
    pub fn row(self, place: usize, rows: &Rows) -> usize {
        let person = match self {
            Self::All => place,
            Self::Listed(list) => list.get(place).map_or(usize::MAX, |&person| person as usize),
        };
        person.min(rows.people())
    }
}

pub(super) struct Tile<V> {
    /// A row's numbers with the constant before the covariates, then room for the genotype, and
    /// for what the last transposed block reads beyond a row.
    store: Vec<Column<V>>,
    columns: usize,
    family: Family,
    pub weight: Box<Column<V>>,
    /// Where males are halved: one for each of them, and their pooled share.
    males: Option<(Box<Column<V>>, f64)>,
    /// The first person's place.
    start: usize,
    /// The vectors that hold these people. Spare lanes hold nobody.
    pub steps: usize,
}

impl<V: Lanes> Tile<V> {
    pub const PEOPLE: usize = STEPS * V::COUNT;

    pub fn new(table: &Table) -> Self {
        let mut store =
            vec![[V::zeroed(); STEPS]; table.rows.width().next_multiple_of(V::COUNT) + 2];
        store[COVARIATES] = [V::of(table.constant); STEPS];
        let weight = Box::new([V::zeroed(); STEPS]);
        Self {
            store,
            columns: table.columns,
            family: table.family,
            weight,
            males: table.males.map(|share| (Box::new([V::zeroed(); STEPS]), share)),
            start: 0,
            steps: 0,
        }
    }

    pub fn residual(&self) -> &Column<V> {
        &self.store[RESIDUAL]
    }

    pub fn predictor(&self) -> &Column<V> {
        &self.store[PREDICTOR]
    }

    /// The design's columns.
    pub fn design(&self) -> &[Column<V>] {
        &self.store[COVARIATES..][..self.columns]
    }

    /// The design's columns and then the genotype.
    pub fn with_genotype(&self) -> &[Column<V>] {
        &self.store[COVARIATES..][..=self.columns]
    }

    pub fn genotype(&self) -> &Column<V> {
        &self.store[COVARIATES + self.columns]
    }

    #[inline(always)]
    pub fn parts(&self) -> TileParts<'_, V> {
        TileParts {
            design: self.design(),
            males: &self.males,
            start: self.start,
            steps: self.steps,
        }
    }

    pub fn genotype_mut(&mut self) -> (TileParts<'_, V>, &mut Column<V>) {
        let (design, rest) = self.store[COVARIATES..].split_at_mut(self.columns);
        (
            TileParts { design, males: &self.males, start: self.start, steps: self.steps },
            &mut rest[0],
        )
    }

    /// Whether each lane holds somebody who is analysed.
    #[inline(always)]
    pub fn analysed(&self) -> impl Iterator<Item = bool> {
        let telling = if self.family == Family::Logistic { RESIDUAL } else { PREDICTOR };
        reals(&self.store[telling][..self.steps]).iter().map(|number| number.wide() != 0.0)
    }

    /// Writes w (1 - 2p), the derivative of each null weight.
    pub fn write_slopes(&self, to: &mut Column<V>) {
        V::enabled(
            #[inline(always)]
            move || {
                for (step, &residual) in self.residual()[..self.steps].iter().enumerate() {
                    to[step] = self.weight[step] * (residual + residual - residual.sign());
                }
            },
        );
    }

    /// Writes two parts that add up to each residual, in a proportion that differs by person.
    ///
    /// Without continuous covariates most terms of a score are equal. In float32 they would all be
    /// rounded the same way, which has moved BETA by 3e-7.
    pub fn split_residuals(&self, [larger, smaller]: [&mut Column<V>; 2]) {
        V::enabled(
            #[inline(always)]
            move || {
                let codes = &SCATTERED[self.start % SCATTERED.len()..];
                for (step, &residual) in self.residual()[..self.steps].iter().enumerate() {
                    // The square takes the shares off the codes' grid, which is a pattern too.
                    let draw = V::from_codes(&codes[step * V::COUNT..]) * V::of(1.0 / 65_537.0);
                    let share = draw.mul_add(draw.mul_add(V::of(0.2), V::of(0.29)), V::of(0.5));
                    larger[step] = residual * share;
                    smaller[step] = residual - larger[step];
                }
            },
        );
    }

    /// Takes in the `people` from place `start` on.
    pub fn load(&mut self, table: &Table, people: People, start: usize) {
        self.start = start;
        self.steps = (people.count(table) - start).min(Self::PEOPLE).div_ceil(V::COUNT);
        let rows = &table.rows;
        let in_a_row = match people {
            People::All => ((rows.people() - start) / V::COUNT).min(self.steps),
            People::Listed(_) => 0,
        };
        for from in (0..rows.width()).step_by(V::COUNT) {
            let (store, first) = (&mut self.store[..], |step| start + step * V::COUNT);
            transpose(
                store,
                from,
                0..in_a_row,
                #[inline(always)]
                |step, block| {
                    if from == 0 {
                        rows.prefetch_all::<V>(first(step) + AHEAD..first(step + 1) + AHEAD);
                    }
                    rows.vectors(first(step), from, block);
                },
            );
            transpose(
                store,
                from,
                in_a_row..self.steps,
                #[inline(always)]
                |step, block| {
                    for (place, vector) in (first(step)..).zip(&mut block[..V::COUNT]) {
                        if from == 0 {
                            rows.prefetch::<V>(people.row(place + AHEAD, rows));
                        }
                        *vector = rows.vector(people.row(place, rows), from);
                    }
                },
            );
        }
        V::enabled(
            #[inline(always)]
            || {
                for step in 0..self.steps.min(STEPS) {
                    let miss = self.store[RESIDUAL][step].abs();
                    self.weight[step] = match self.family {
                        Family::Logistic => miss * (V::of(1.0) - miss),
                        Family::Linear => self.store[PREDICTOR][step],
                    };
                }
            },
        );
        if let Some((males, _)) = &mut self.males {
            **males = self.store[COVARIATES + self.columns];
        }
    }
}

/// What it takes to make a genotype column.
#[derive(Clone, Copy)]
pub(super) struct TileParts<'a, V> {
    pub design: &'a [Column<V>],
    pub males: &'a Option<(Box<Column<V>>, f64)>,
    start: usize,
    pub steps: usize,
}

impl<V: Lanes> TileParts<'_, V> {
    #[inline(always)]
    pub fn span<'a>(self, feed: &'a mut Feed, slot: Slot) -> Option<Span<'a>> {
        feed.span(slot, self.start..self.start + self.steps * V::COUNT)
    }

    /// Halving moves the mean too, which is put back so that the column stays centred.
    #[inline(always)]
    pub fn halve_males(self, mean: f64, centred: &mut Column<V>) {
        let Some((males, share)) = self.males else { return };
        V::enabled(
            #[inline(always)]
            move || {
                for (centred, &male) in centred.iter_mut().zip(&males[..self.steps]) {
                    let shift = male.mul_add(V::of(-0.5 * mean), V::of(0.5 * share * mean));
                    *centred = centred.mul_add(male.mul_add(V::of(-0.5), V::of(1.0)), shift);
                }
            },
        );
    }
}

/// Fills some `steps` of the columns for a row's places `from` on. `read` gives a step's rows.
fn transpose<V: Lanes>(
    store: &mut [Column<V>],
    from: usize,
    steps: Range<usize>,
    read: impl Fn(usize, &mut [V; MOST_LANES]),
) {
    V::enabled(
        #[inline(always)]
        move || {
            let columns = &mut store[from..][..=V::COUNT];
            for step in steps.take_while(|&step| step < STEPS) {
                let mut block = [V::zeroed(); MOST_LANES];
                read(step, &mut block);
                V::transpose(&mut block);
                for (lane, &numbers) in block[..V::COUNT].iter().enumerate() {
                    columns[lane + usize::from(from + lane >= COVARIATES)][step] = numbers;
                }
            }
        },
    );
}
