//! A few hundred people's rows, turned into columns. One tile serves all the variants of a task.

use cofit_study::Family;

use super::products::{Column, STEPS};
use super::table::{COVARIATES, PREDICTOR, RESIDUAL, Table};
use crate::simd::{Doubles, Lanes, MOST_DOUBLES, prefetch, reals_mut};

/// The most people in a tile, at any width.
pub(super) const MOST_PEOPLE: usize = 16 * STEPS;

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
    fn row(self, place: usize, table: &Table) -> usize {
        let person = match self {
            Self::All => place,
            Self::Listed(list) => list.get(place).map_or(usize::MAX, |&person| person as usize),
        };
        person.min(table.people())
    }
}

pub(super) struct Tile<V> {
    /// A row's numbers with the constant before the covariates, then room for the genotype, and
    /// for what the last transposed block reads beyond a row.
    store: Vec<Column<V>>,
    columns: usize,
    pub weight: Box<Column<V>>,
    pub excluded: [u16; MOST_PEOPLE],
    pub people: usize,
    /// The vectors that hold these people. Spare lanes hold nobody.
    pub steps: usize,
}

impl<V: Lanes> Tile<V> {
    pub const PEOPLE: usize = STEPS * V::COUNT;

    pub fn new(table: &Table) -> Self {
        let mut store = vec![[V::zeroed(); STEPS]; table.width() + 1 + MOST_DOUBLES];
        store[COVARIATES] = [V::of(table.constant); STEPS];
        let (weight, excluded) = (Box::new([V::zeroed(); STEPS]), [0; MOST_PEOPLE]);
        Self { store, columns: table.columns, weight, excluded, people: 0, steps: 0 }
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

    /// The genotype's column to write, and the design's to read.
    pub fn genotype_mut(&mut self) -> (&mut Column<V>, &[Column<V>]) {
        let (design, rest) = self.store[COVARIATES..].split_at_mut(self.columns);
        (&mut rest[0], design)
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

    /// Takes in the `people` from place `start` on.
    pub fn load(&mut self, table: &Table, people: People, start: usize) {
        self.people = (people.count(table) - start).min(Self::PEOPLE);
        self.steps = self.people.div_ceil(V::COUNT);
        V::enabled(
            #[inline(always)]
            || {
                for block in 0..self.steps * (V::COUNT / V::Wide::COUNT) {
                    self.transpose(table, people, start, block * V::Wide::COUNT);
                }
                for step in 0..self.steps {
                    let miss = self.store[RESIDUAL][step].abs();
                    self.weight[step] = match table.family {
                        Family::Logistic => miss * (V::of(1.0) - miss),
                        Family::Linear => self.store[PREDICTOR][step],
                    };
                }
            },
        );
    }

    #[inline(always)]
    fn transpose(&mut self, table: &Table, people: People, start: usize, first: usize) {
        /// Far enough to cover the wait for memory.
        const AHEAD: usize = 24;
        let lanes = V::Wide::COUNT;
        let mut rows: [&[f64]; MOST_DOUBLES] = [&[]; MOST_DOUBLES];
        for (lane, row) in rows[..lanes].iter_mut().enumerate() {
            let person = people.row(start + first + lane, table);
            *row = &table.rows_from(person)[..table.width().next_multiple_of(lanes)];
            self.excluded[first + lane] = table.excluded[person];
            if let People::Listed(_) = people {
                let later = table.rows_from(people.row(start + first + lane + AHEAD, table));
                later[..table.width()].iter().step_by(8).for_each(prefetch);
                prefetch(&later[table.width() - 1]);
            }
        }
        for from in (0..table.width()).step_by(lanes) {
            let mut block = [V::Wide::of(0.0); MOST_DOUBLES];
            for lane in 0..lanes {
                block[lane] = V::Wide::load(&rows[lane][from..]);
            }
            let block = V::Wide::transpose(block);
            for (place, &numbers) in (from..).zip(&block[..lanes]) {
                let column = &mut self.store[place + usize::from(place >= COVARIATES)];
                V::narrow(numbers, &mut reals_mut(column)[first..]);
            }
        }
    }
}
