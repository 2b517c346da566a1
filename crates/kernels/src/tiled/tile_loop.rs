//! Provides the loop that every kernel runs in: for each tile of samples, for each variant.

use std::ops::Range;

use super::VariantResults;
use super::decoder::{CarrierList, DosageSource};
use super::design::RowMajorDesign;
use super::products::{TILE_VECTORS, TileColumn};
use super::tile::{DesignTile, SampleSelection};
use crate::simd::SimdVector;

/// Returns the number of tiles after which the accumulators are added to float64 totals, so that
/// rounding error does not grow with the site.
///
/// With few columns, many samples' terms can be equal and their rounding errors add up, so the
/// interval is shorter.
fn tiles_between_totals(design: &RowMajorDesign) -> usize {
    if design.columns <= 4 { 16 } else { 128 }
}

/// The arithmetic that a [`TileLoop`] applies to each tile and item.
pub(super) trait Kernel<V: SimdVector> {
    /// A variant or a group of variants, with what is asked about them.
    type Item;

    /// Returns the number of accumulators of one item.
    fn sums(&self) -> usize;

    /// Computes what all items share. It is called once for each tile, before [`Self::add`].
    fn begin(&mut self, _tile: &DesignTile<V>) {}

    /// Adds one item's terms for this tile to `sums`. Returns `None` if its record holds too few
    /// dosages.
    ///
    /// An implementation must be `#[inline(always)]`, and so must what it calls outside
    /// [`SimdVector::enabled`]. Otherwise it is not compiled for the instruction set.
    fn add(
        &mut self,
        tile: &mut DesignTile<V>,
        item: &mut Self::Item,
        source: &mut DosageSource,
        sums: &mut [V],
    ) -> Option<()>;
}

/// One kernel's pass over all samples, a block at a time. The visitors of a fused run alternate on
/// each block, so that they share its decoding.
pub(super) trait BlockVisitor {
    /// Processes one block of samples. Blocks must come in order.
    fn visit(&mut self, block: Range<usize>, source: &mut DosageSource) -> Option<()>;

    /// Writes the results, after the last block.
    fn finish(self: Box<Self>, results: &mut VariantResults);
}

/// Runs a kernel over tiles, and owns its accumulators.
pub(super) struct TileLoop<'a, V, K> {
    design: &'a RowMajorDesign,
    tile: DesignTile<V>,
    kernel: K,
    /// The vector accumulators of each item in turn. They are all zero after a complete pass.
    sums: Vec<V>,
    /// The float64 total of each accumulator.
    totals: Vec<f64>,
}

impl<'a, V: SimdVector, K: Kernel<V> + 'a> TileLoop<'a, V, K> {
    pub(crate) fn new(design: &'a RowMajorDesign, kernel: K) -> Self {
        Self { design, tile: DesignTile::new(design), kernel, sums: Vec::new(), totals: Vec::new() }
    }

    /// Sums over the carriers only, and returns each item's totals in turn.
    pub(crate) fn carriers(
        &mut self,
        carriers: &CarrierList,
        items: &mut [K::Item],
    ) -> Option<&[f64]> {
        self.sum_over(
            SampleSelection::Listed(&carriers.indices),
            items,
            &mut DosageSource::OnlyCarriers(carriers),
        )
    }

    /// Sums over `samples`, and returns each item's totals in turn.
    pub(crate) fn sum_over(
        &mut self,
        samples: SampleSelection,
        items: &mut [K::Item],
        source: &mut DosageSource,
    ) -> Option<&[f64]> {
        self.start(items.len());
        self.visit(samples, 0..samples.count(self.design), items, source)?;
        Some(&self.totals)
    }

    /// Turns the loop into a visitor of all samples, or returns `None` if there are no items. At
    /// the end `answer` is called with each item and its totals.
    pub(crate) fn into_visitor(
        mut self,
        items: Vec<K::Item>,
        answer: impl Fn(&K::Item, &[f64], &mut VariantResults) + 'a,
    ) -> Option<Box<dyn BlockVisitor + 'a>> {
        self.start(items.len());
        (!items.is_empty()).then(|| Box::new(KernelVisitor { tile_loop: self, items, answer }) as _)
    }

    fn start(&mut self, items: usize) {
        self.sums.resize(items * self.kernel.sums(), V::zeroed());
        self.totals.clear();
        self.totals.resize(self.sums.len(), 0.0);
    }

    fn visit(
        &mut self,
        samples: SampleSelection,
        indices: Range<usize>,
        items: &mut [K::Item],
        source: &mut DosageSource,
    ) -> Option<()> {
        let (design, each) = (self.design, self.kernel.sums());
        // Each item prefetches its share of the next tile's rows, which hides the memory latency.
        let rows_each = match samples {
            SampleSelection::All if items.len() >= 4 => {
                DesignTile::<V>::SAMPLES.div_ceil(items.len())
            }
            _ => 0,
        };
        for start in indices.step_by(DesignTile::<V>::SAMPLES) {
            self.tile.load(design, samples, start);
            self.kernel.begin(&self.tile);
            let end = start + DesignTile::<V>::SAMPLES;
            let mut ahead = end;
            V::enabled(
                #[inline(always)]
                || {
                    for (item, sums) in items.iter_mut().zip(self.sums.chunks_exact_mut(each)) {
                        let last = (ahead + rows_each).min(end + DesignTile::<V>::SAMPLES);
                        design.rows.prefetch_all::<V>(std::mem::replace(&mut ahead, last)..last);
                        self.kernel.add(&mut self.tile, item, source, sums)?;
                    }
                    Some(())
                },
            )?;
            if end >= samples.count(design)
                || end.is_multiple_of(tiles_between_totals(design) * DesignTile::<V>::SAMPLES)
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

/// A [`TileLoop`] with its items, in the form that a fused run can hold beside other kernels.
struct KernelVisitor<'a, V: SimdVector, K: Kernel<V>, F> {
    tile_loop: TileLoop<'a, V, K>,
    items: Vec<K::Item>,
    answer: F,
}

impl<'a, V, K, F> BlockVisitor for KernelVisitor<'a, V, K, F>
where
    V: SimdVector,
    K: Kernel<V> + 'a,
    F: Fn(&K::Item, &[f64], &mut VariantResults),
{
    fn visit(&mut self, block: Range<usize>, source: &mut DosageSource) -> Option<()> {
        self.tile_loop.visit(SampleSelection::All, block, &mut self.items, source)
    }

    fn finish(self: Box<Self>, results: &mut VariantResults) {
        let totals = self.tile_loop.totals.chunks(self.tile_loop.kernel.sums());
        for (item, totals) in self.items.iter().zip(totals) {
            (self.answer)(item, totals, results);
        }
    }
}

/// Allocates zeroed columns for a kernel's own use.
pub(super) fn zeroed_columns<V: SimdVector, const N: usize>() -> Box<[TileColumn<V>; N]> {
    Box::new([[V::zeroed(); TILE_VECTORS]; N])
}
