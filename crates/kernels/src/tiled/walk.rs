//! The loop that every kernel runs in: for each tile of people, for each variant.

use std::ops::Range;

use super::Answers;
use super::products::{Column, STEPS};
use super::reel::{Carriers, Feed};
use super::table::Table;
use super::tile::{People, Tile};
use crate::simd::Lanes;

/// Sums move to float64 after so many tiles, so rounding does not grow with the site.
///
/// With few columns, many people's terms can be equal, and their rounding errors then add up.
fn tiles_between_totals(table: &Table) -> usize {
    if table.columns <= 4 { 16 } else { 128 }
}

pub(super) trait Kernel<V: Lanes> {
    /// A variant or a group of them, and what is asked.
    type Item;

    /// How many sums an item has.
    fn sums(&self) -> usize;

    /// Called once per tile.
    fn begin(&mut self, _tile: &Tile<V>) {}

    /// Reads the item's dosages for this tile. `None` if there are too few.
    ///
    /// Must be `#[inline(always)]`, as must what it calls outside [`Lanes::enabled`].
    fn add(
        &mut self,
        tile: &mut Tile<V>,
        item: &mut Self::Item,
        feed: &mut Feed,
        sums: &mut [V],
    ) -> Option<()>;
}

/// One kernel's visit to everyone, which takes turns with others so that they share the decoding.
pub(super) trait Tour {
    /// Slabs of people come in order.
    fn visit(&mut self, slab: Range<usize>, feed: &mut Feed) -> Option<()>;

    fn finish(self: Box<Self>, answers: &mut Answers);
}

pub(super) struct Walker<'a, V, K> {
    table: &'a Table,
    tile: Tile<V>,
    kernel: K,
    /// Each item's in turn. The first are all zero between walks.
    sums: Vec<V>,
    totals: Vec<f64>,
}

impl<'a, V: Lanes, K: Kernel<V> + 'a> Walker<'a, V, K> {
    pub fn new(table: &'a Table, kernel: K) -> Self {
        Self { table, tile: Tile::new(table), kernel, sums: Vec::new(), totals: Vec::new() }
    }

    /// Each item's sums in turn, over the carriers.
    pub fn carriers(&mut self, carriers: &Carriers, items: &mut [K::Item]) -> Option<&[f64]> {
        self.walk(People::Listed(&carriers.at), items, &mut Feed::Carriers(carriers))
    }

    pub fn walk(
        &mut self,
        people: People,
        items: &mut [K::Item],
        feed: &mut Feed,
    ) -> Option<&[f64]> {
        self.start(items.len());
        self.visit(people, 0..people.count(self.table), items, feed)?;
        Some(&self.totals)
    }

    /// `answer` is given each item and its sums over everyone. `None` if there are no items.
    pub fn tour(
        mut self,
        items: Vec<K::Item>,
        answer: impl Fn(&K::Item, &[f64], &mut Answers) + 'a,
    ) -> Option<Box<dyn Tour + 'a>> {
        self.start(items.len());
        (!items.is_empty()).then(|| Box::new(Touring { walker: self, items, answer }) as _)
    }

    fn start(&mut self, items: usize) {
        self.sums.resize(items * self.kernel.sums(), V::zeroed());
        self.totals.clear();
        self.totals.resize(self.sums.len(), 0.0);
    }

    fn visit(
        &mut self,
        people: People,
        places: Range<usize>,
        items: &mut [K::Item],
        feed: &mut Feed,
    ) -> Option<()> {
        let (table, each) = (self.table, self.kernel.sums());
        // Each item asks for its share of the next tile's rows, which hides the wait for them.
        let rows_each = match people {
            People::All if items.len() >= 4 => Tile::<V>::PEOPLE.div_ceil(items.len()),
            _ => 0,
        };
        for start in places.step_by(Tile::<V>::PEOPLE) {
            self.tile.load(table, people, start);
            self.kernel.begin(&self.tile);
            let end = start + Tile::<V>::PEOPLE;
            let mut ahead = end;
            V::enabled(
                #[inline(always)]
                || {
                    for (item, sums) in items.iter_mut().zip(self.sums.chunks_exact_mut(each)) {
                        let last = (ahead + rows_each).min(end + Tile::<V>::PEOPLE);
                        table.rows.prefetch_all::<V>(std::mem::replace(&mut ahead, last)..last);
                        self.kernel.add(&mut self.tile, item, feed, sums)?;
                    }
                    Some(())
                },
            )?;
            if end >= people.count(table)
                || end.is_multiple_of(tiles_between_totals(table) * Tile::<V>::PEOPLE)
            {
                V::enabled(
                    #[inline(always)]
                    || {
                        for (total, sum) in self.totals.iter_mut().zip(&mut self.sums) {
                            *total += std::mem::replace(sum, V::zeroed()).total();
                        }
                    },
                );
            }
        }
        Some(())
    }
}

struct Touring<'a, V: Lanes, K: Kernel<V>, F> {
    walker: Walker<'a, V, K>,
    items: Vec<K::Item>,
    answer: F,
}

impl<'a, V, K, F> Tour for Touring<'a, V, K, F>
where
    V: Lanes,
    K: Kernel<V> + 'a,
    F: Fn(&K::Item, &[f64], &mut Answers),
{
    fn visit(&mut self, slab: Range<usize>, feed: &mut Feed) -> Option<()> {
        self.walker.visit(People::All, slab, &mut self.items, feed)
    }

    fn finish(self: Box<Self>, answers: &mut Answers) {
        let totals = self.walker.totals.chunks(self.walker.kernel.sums());
        for (item, totals) in self.items.iter().zip(totals) {
            (self.answer)(item, totals, answers);
        }
    }
}

/// Room for a kernel's own columns.
pub(super) fn spare<V: Lanes, const N: usize>() -> Box<[Column<V>; N]> {
    Box::new([[V::zeroed(); STEPS]; N])
}
