//! The loop that every kernel runs in: for each tile of people, for each variant.

use cofit_regression::Genotype;

use super::products::{Column, STEPS, add_combination};
use super::stream::{Span, Stream};
use super::table::Table;
use super::tile::{MOST_PEOPLE, People, Tile};
use crate::simd::{Lanes, Real};

/// Sums move to float64 after so many tiles, so rounding does not grow with the site.
const TILES_BETWEEN_TOTALS: usize = 128;
/// The variants that go together have sums of at most this size, to stay in the L2 cache.
const SUMS_BYTES: usize = 512 << 10;

pub(super) trait Kernel<V: Lanes> {
    /// What the kernel knows of one variant.
    type Variant;

    /// How many sums a variant has.
    fn sums(&self) -> usize;

    /// Called once per tile.
    fn begin(&mut self, _tile: &Tile<V>) {}

    fn add(&mut self, tile: &mut Tile<V>, variant: &mut Self::Variant, span: Span, sums: &mut [V]);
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

    /// Each variant's sums over the `people`. `None` if a stream does not hold their dosages.
    pub fn walk(
        &mut self,
        people: People,
        variants: &mut [(Stream, K::Variant)],
    ) -> Option<Vec<Vec<f64>>> {
        let mut totals = vec![vec![0.0; self.kernel.sums()]; variants.len()];
        let most = (SUMS_BYTES / (self.kernel.sums() * size_of::<V>())).max(8);
        let together = variants.len().div_ceil(variants.len().div_ceil(most).max(1)).max(1);
        for (variants, totals) in variants.chunks_mut(together).zip(totals.chunks_mut(together)) {
            self.walk_together(people, variants, totals)?;
        }
        Some(totals)
    }

    fn walk_together(
        &mut self,
        people: People,
        variants: &mut [(Stream, K::Variant)],
        totals: &mut [Vec<f64>],
    ) -> Option<()> {
        let (table, each) = (self.table, self.kernel.sums());
        let mut sums = vec![V::zeroed(); each * variants.len()];
        let mut buffer = [0; MOST_PEOPLE];
        let tiles = people.count(table).div_ceil(Tile::<V>::PEOPLE);
        // Each variant asks for its share of the next tile's rows, which hides the wait for them.
        let rows_each =
            if variants.len() < 8 { 0 } else { Tile::<V>::PEOPLE.div_ceil(variants.len()) };
        for number in 1..=tiles {
            self.tile.load(table, people, (number - 1) * Tile::<V>::PEOPLE);
            self.kernel.begin(&self.tile);
            let mut next_rows = number * Tile::<V>::PEOPLE..;
            for ((stream, variant), sums) in variants.iter_mut().zip(sums.chunks_mut(each)) {
                for place in next_rows.by_ref().take(rows_each) {
                    table.rows.prefetch::<V>(people.row(place, &table.rows));
                }
                let span = stream.next::<V>(self.tile.people, &mut buffer)?;
                self.kernel.add(&mut self.tile, variant, span, sums);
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

/// A [`Genotype`] in a kernel's precision.
#[derive(Clone)]
pub(super) struct Recipe<V: Lanes> {
    mean: f64,
    less_explained: Vec<V::Real>,
}

impl<V: Lanes> Recipe<V> {
    pub fn of(genotype: &Genotype) -> Self {
        let used =
            genotype.explained.iter().rposition(|&part| part != 0.0).map_or(0, |last| last + 1);
        let less_explained =
            genotype.explained[..used].iter().map(|part| Real::of(-part)).collect();
        Self { mean: genotype.mean, less_explained }
    }

    /// Fills the tile's genotype column.
    pub fn write(&self, span: &Span, tile: &mut Tile<V>) {
        let steps = tile.steps;
        let (genotype, design) = tile.genotype_mut();
        span.centre(self.mean, genotype);
        if !self.less_explained.is_empty() {
            add_combination(genotype, &self.less_explained, design, steps);
        }
    }
}

/// Room for a kernel's own columns.
pub(super) fn spare<V: Lanes, const N: usize>() -> Box<[Column<V>; N]> {
    Box::new([[V::zeroed(); STEPS]; N])
}
