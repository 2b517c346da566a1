//! The loop that every kernel runs in: for each tile of people, for each variant.

use cofit_regression::Genotype;

use super::products::{Column, STEPS, add_combination};
use super::stream::Stream;
use super::table::Table;
use super::tile::{People, Tile};
use crate::simd::{Lanes, Real};

/// Sums move to float64 after so many tiles, so rounding does not grow with the site.
const TILES_BETWEEN_TOTALS: usize = 128;
/// The items that go together have sums of at most this size, to stay in the L2 cache.
const SUMS_BYTES: usize = 512 << 10;

pub(super) trait Kernel<V: Lanes> {
    /// A variant or a group of them: their dosages, and what is asked.
    type Item;

    /// How many sums an item has.
    fn sums(&self) -> usize;

    /// Called once per tile.
    fn begin(&mut self, _tile: &Tile<V>) {}

    /// Reads the item's dosages for this tile. `None` if there are too few.
    fn add(&mut self, tile: &mut Tile<V>, item: &mut Self::Item, sums: &mut [V]) -> Option<()>;
}

pub(super) struct Walker<'a, V, K> {
    table: &'a Table,
    tile: Tile<V>,
    kernel: K,
}

impl<'a, V: Lanes, K: Kernel<V>> Walker<'a, V, K> {
    pub fn new(table: &'a Table, kernel: K) -> Self {
        Self { table, tile: Tile::new(table), kernel }
    }

    /// Each item's sums over the `people`. `None` if a stream does not hold their dosages.
    pub fn walk(&mut self, people: People, items: &mut [K::Item]) -> Option<Vec<Vec<f64>>> {
        let mut totals = vec![vec![0.0; self.kernel.sums()]; items.len()];
        let most = (SUMS_BYTES / (self.kernel.sums() * size_of::<V>())).max(8);
        let together = items.len().div_ceil(items.len().div_ceil(most).max(1)).max(1);
        for (items, totals) in items.chunks_mut(together).zip(totals.chunks_mut(together)) {
            self.walk_together(people, items, totals)?;
        }
        Some(totals)
    }

    fn walk_together(
        &mut self,
        people: People,
        items: &mut [K::Item],
        totals: &mut [Vec<f64>],
    ) -> Option<()> {
        let (table, each) = (self.table, self.kernel.sums());
        let mut sums = vec![V::zeroed(); each * items.len()];
        let tiles = people.count(table).div_ceil(Tile::<V>::PEOPLE);
        // Each item asks for its share of the next tile's rows, which hides the wait for them.
        let rows_each = if items.len() < 4 { 0 } else { Tile::<V>::PEOPLE.div_ceil(items.len()) };
        for number in 1..=tiles {
            self.tile.load(table, people, (number - 1) * Tile::<V>::PEOPLE);
            self.kernel.begin(&self.tile);
            let mut next_rows = number * Tile::<V>::PEOPLE..;
            for (item, sums) in items.iter_mut().zip(sums.chunks_mut(each)) {
                for place in next_rows.by_ref().take(rows_each) {
                    table.rows.prefetch::<V>(people.row(place, &table.rows));
                }
                self.kernel.add(&mut self.tile, item, sums)?;
            }
            if number == tiles || number % TILES_BETWEEN_TOTALS == 0 {
                V::enabled(
                    #[inline(always)]
                    || {
                        for (total, sum) in totals.iter_mut().flatten().zip(&mut sums) {
                            *total += std::mem::replace(sum, V::zeroed()).total();
                        }
                    },
                );
            }
        }
        Some(())
    }
}

/// A [`Genotype`]'s column, in a kernel's precision.
pub(super) struct Source<'a, V: Lanes> {
    stream: Stream<'a>,
    mean: f64,
    less_explained: Vec<V::Real>,
}

impl<'a, V: Lanes> Source<'a, V> {
    pub fn new(stream: Stream<'a>, genotype: &Genotype) -> Self {
        let used =
            genotype.explained.iter().rposition(|&part| part != 0.0).map_or(0, |last| last + 1);
        let less_explained =
            genotype.explained[..used].iter().map(|part| Real::of(-part)).collect();
        Self { stream, mean: genotype.mean, less_explained }
    }

    /// Fills the tile's genotype column.
    pub fn write(&mut self, tile: &mut Tile<V>) -> Option<()> {
        let (people, steps) = (tile.people, tile.steps);
        let (genotype, design, codes) = tile.genotype_mut();
        self.stream.next::<V>(people, codes)?.centre(self.mean, genotype);
        if !self.less_explained.is_empty() {
            add_combination(genotype, &self.less_explained, design, steps);
        }
        Some(())
    }
}

/// Room for a kernel's own columns.
pub(super) fn spare<V: Lanes, const N: usize>() -> Box<[Column<V>; N]> {
    Box::new([[V::zeroed(); STEPS]; N])
}
