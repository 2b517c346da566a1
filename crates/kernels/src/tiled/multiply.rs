//! A genotype column's unweighted products, for the few variants that a survey leaves in doubt.

use cofit_regression::{Genotype, Products};
use cofit_study::Family;

use super::Request;
use super::products::{Column, add_products, multiply};
use super::table::Table;
use super::tile::{People, Tile};
use super::walk::{Kernel, Source, Walker, spare};
use crate::simd::{Doubles, reals_mut};

pub(super) fn run<V: Doubles>(
    table: &Table,
    requests: &[Request<&Genotype>],
) -> Option<Vec<Products>> {
    let mut variants: Vec<_> =
        requests.iter().map(|(stream, genotype)| Source::new(stream.clone(), genotype)).collect();
    let kernel = Multiplier::<V> { table, columns: spare() };
    let products = |mut sums: Vec<f64>| {
        let last = sums.split_off(table.columns);
        Products { with_columns: sums, with_itself: last[0], with_outcome: last[1] }
    };
    let totals = Walker::new(table, kernel).walk(People::All, &mut variants)?;
    Some(totals.into_iter().map(products).collect())
}

struct Multiplier<'a, V> {
    table: &'a Table,
    /// Who is analysed, their outcomes, and their genotypes.
    columns: Box<[Column<V>; 3]>,
}

impl<'a, V: Doubles> Kernel<V> for Multiplier<'a, V> {
    type Item = Source<'a, V>;

    fn sums(&self) -> usize {
        self.table.columns + 2
    }

    fn begin(&mut self, tile: &Tile<V>) {
        let [analysed, outcome, _] = &mut *self.columns;
        for (slot, is_analysed) in reals_mut(analysed).iter_mut().zip(tile.analysed()) {
            *slot = f64::from(is_analysed);
        }
        *outcome = *tile.residual();
        if self.table.family == Family::Logistic {
            reals_mut(outcome).iter_mut().for_each(|value| *value = f64::from(*value > 0.0));
        }
    }

    fn add(&mut self, tile: &mut Tile<V>, source: &mut Source<V>, sums: &mut [V]) -> Option<()> {
        let [analysed, outcome, genotype] = &mut *self.columns;
        source.write(tile)?;
        multiply(genotype, analysed, tile.genotype(), tile.steps);
        let (with_columns, last) = sums.split_at_mut(self.table.columns + 1);
        add_products(with_columns, [genotype], tile.with_genotype(), tile.steps);
        add_products(last, [genotype], std::slice::from_ref(outcome), tile.steps);
        Some(())
    }
}
