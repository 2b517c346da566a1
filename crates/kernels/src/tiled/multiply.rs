//! A genotype column's unweighted products, for the few variants that a survey leaves in doubt.

use cofit_core::Family;
use cofit_regression::{CrossProducts, GenotypeCoding};

use super::directions::Directions;
use super::products::{Column, add_products, multiply};
use super::reel::Feed;
use super::table::Table;
use super::tile::Tile;
use super::walk::{Kernel, Walker, spare};
use super::{Answer, Answers, Request, Sitting};
use crate::simd::{Doubles, reals_mut};

pub(super) fn plan<'a, V: Doubles>(
    table: &'a Table,
    requests: Vec<Request<'a, GenotypeCoding>>,
    sitting: &mut Sitting<'a, '_>,
) -> Option<()> {
    let variants = requests.chunks(1).map(|one| Directions::new(one, |it| it)).collect();
    let kernel = Multiplier::<V> { table, columns: spare() };
    sitting.tours.extend(Walker::new(table, kernel).tour(variants, answer));
    Some(())
}

fn answer<V: Doubles>(variant: &Directions<V, 1>, sums: &[f64], answers: &mut Answers) {
    let (with_columns, last) = sums.split_at(sums.len() - 2);
    for id in variant.ids() {
        let (with_columns, with_itself, with_outcome) = (with_columns.to_vec(), last[0], last[1]);
        answers[id] =
            Some(Answer::CrossProducts(CrossProducts { with_columns, with_itself, with_outcome }));
    }
}

struct Multiplier<'a, V> {
    table: &'a Table,
    /// Who is analysed, their outcomes, and their genotypes.
    columns: Box<[Column<V>; 3]>,
}

impl<V: Doubles> Kernel<V> for Multiplier<'_, V> {
    type Item = Directions<V, 1>;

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

    #[inline(always)]
    fn add(
        &mut self,
        tile: &mut Tile<V>,
        variant: &mut Self::Item,
        feed: &mut Feed,
        sums: &mut [V],
    ) -> Option<()> {
        let [analysed, outcome, genotype] = &mut *self.columns;
        variant.write_into(tile, feed)?;
        multiply(genotype, analysed, tile.genotype(), tile.steps);
        let (with_columns, last) = sums.split_at_mut(self.table.columns + 1);
        add_products(with_columns, [genotype], tile.with_genotype(), tile.steps);
        add_products(last, [genotype], std::slice::from_ref(outcome), tile.steps);
        Some(())
    }
}
