//! The product of planes and [`CompactColumns`].
//!
//! A step reads two registers of a plane from anywhere in its block. So one *strip* of a few registers of variants
//! meets a whole batch of panels, while its part of the plane stays in the first-level cache.

use std::ops::Range;

use bytemuck::cast;

use super::picks::{Pick, Picks};
use super::{CompactColumns, CompactPanel, place_of_block};
use crate::first_read::columns::Precision;
use crate::first_read::panel::{
    Bytes, MAX_PANEL_COLUMNS, MAX_STRIP_REGISTERS, Operand, Words, add_block_sums, unrolled,
};
use crate::first_read::product::{PlaneSlot, PlaneWindow, Planes};
use crate::simd::register::{Aligned, Register, prefetch_line, prefetch_near};

/// The number of panels in a batch. The next batch's columns are prefetched meanwhile. Tuned.
const BATCH_PANELS: usize = 8;
/// A step prefetches more than it reads, because the later panel may have more steps.
const PREFETCH_STEP_BYTES: usize = 32;

/// The running sums of some scans' compact columns.
pub(in crate::first_read) struct CompactProduct<'a> {
    /// Those of one plane are together.
    panels: Vec<PanelSums<'a>>,
    /// The number of all columns.
    columns: usize,
    /// The number of registers of variants, and those in each strip.
    registers: usize,
    strips: Vec<Range<usize>>,
    /// The sums in float64, by strip, column and variant.
    sums: Aligned,
    /// The current block of each panel, and then the next batch.
    blocks: Vec<PanelBlock<'a>>,
}

/// A [`CompactPanel`] and its [`Picks`]. Their fields are copied, since each further pointer would miss the cache.
struct PanelSums<'a> {
    scan: usize,
    plane: PlaneSlot,
    columns: Range<usize>,
    values: &'a [u32],
    picks: &'a [Pick],
    starts: &'a [usize],
    /// The number of columns in earlier panels.
    first: usize,
}

impl<'a> CompactProduct<'a> {
    /// Returns zeros for so many `registers` of variants, of which those in the `sweeps` will be added to. It takes a
    /// `spare` buffer if there is one.
    pub(in crate::first_read) fn new<V: Register>(
        scans: impl Iterator<Item = &'a CompactColumns>,
        registers: usize,
        sweeps: impl Iterator<Item = Range<usize>>,
        spare: &mut Vec<Aligned>,
    ) -> Self {
        let mut panels = Vec::from_iter(scans.enumerate().flat_map(|(scan, all)| {
            all.panels.iter().map(move |panel @ CompactPanel { plane, columns, values }| {
                let Picks { picks, starts } = all.picks(panel);
                PanelSums {
                    scan,
                    plane: *plane,
                    columns: columns.clone(),
                    values,
                    picks,
                    starts,
                    first: 0,
                }
            })
        }));
        panels.sort_by_key(|it| it.plane.offset);
        let (mut columns, mut strips) = (0, Vec::new());
        for sums in &mut panels {
            (sums.first, columns) = (columns, columns + sums.columns.len());
        }
        for mut rest in sweeps {
            for left in (1..=rest.len().div_ceil(widest_strip::<V>())).rev() {
                let end = rest.start + rest.len().div_ceil(left);
                strips.push(std::mem::replace(&mut rest.start, end)..end);
            }
        }
        let mut sums = spare.pop().unwrap_or_default();
        sums.clear();
        sums.grow::<[V; 2]>(columns * strips.last().map_or(0, |strip| strip.end));
        Self { panels, columns, registers, strips, sums, blocks: Vec::new() }
    }

    /// Gives the buffer back.
    pub(in crate::first_read) fn finish(self, spare: &mut Vec<Aligned>) {
        spare.push(self.sums);
    }

    /// Writes one scan's sums, by column and variant.
    pub(in crate::first_read) fn write<V: Register>(&self, scan: usize, to: &mut Aligned) {
        let registers = self.registers;
        for PanelSums { columns, first, .. } in self.panels.iter().filter(|it| it.scan == scan) {
            to.grow::<[V; 2]>(columns.end * registers);
            for strip in &self.strips {
                let from = &self.sums.view::<[V; 2]>()[strip.start * self.columns..];
                let from = from[first * strip.len()..].chunks_exact(strip.len());
                for (column, from) in columns.clone().zip(from) {
                    to.view_mut()[column * registers..][strip.clone()].copy_from_slice(from);
                }
            }
        }
    }

    /// Adds one block's products, for one sweep.
    pub(in crate::first_read) fn add<V: Register>(&mut self, planes: &Planes<V>) {
        let Self { panels, columns, strips, sums, blocks, .. } = self;
        if panels.is_empty() || planes.registers.is_empty() {
            return;
        }
        blocks.clear();
        let all = (planes.block..).flat_map(|block| panels.iter().map(move |it| it.block(block)));
        blocks.extend(all.take(panels.len() + BATCH_PANELS));
        let [first, end] = [planes.registers.start, planes.registers.end]
            .map(|register| strips.partition_point(|strip| strip.start < register));
        let alike = panels.chunk_by(|a, b| a.plane.offset == b.plane.offset);
        let mut rest = &mut blocks[..];
        for batch in alike.flat_map(|alike| alike.chunks(BATCH_PANELS)) {
            let (slot, blocks);
            (slot, (blocks, rest)) = (batch[0].plane, rest.split_at_mut(batch.len()));
            let upcoming = &rest[BATCH_PANELS - batch.len()..][..batch.len()];
            for (turn, strip) in strips[first..end].iter().enumerate() {
                // The strips take turns, which spreads the prefetches evenly.
                blocks.iter_mut().for_each(|block| block.upcoming = block.steps);
                for number in (turn..batch.len()).step_by(end - first) {
                    blocks[number].upcoming = upcoming[number].steps;
                    prefetch_all(upcoming[number].picks);
                }
                let start = (strip.start - planes.registers.start) * planes.stride;
                let plane = (&planes.buffers[start + slot.start(planes.block)..], planes.stride);
                let sums = &mut sums.view_mut()
                    [2 * (strip.start * *columns + batch[0].first * strip.len())..];
                match slot.precision {
                    Precision::Byte if V::MULTIPLIES_BYTES || cfg!(test) => {
                        add_strip::<V, Bytes>(strip.len(), blocks, plane, sums);
                    }
                    _ => add_strip::<V, Words>(strip.len(), blocks, plane, sums),
                }
            }
        }
    }
}

impl<'a> PanelSums<'a> {
    /// Returns one block, which is empty beyond the last.
    #[inline(always)]
    fn block(&self, block: usize) -> PanelBlock<'a> {
        let Some(&[start, end]) = self.starts.get(block..).and_then(<[_]>::first_chunk) else {
            return PanelBlock::default();
        };
        let values = &self.values[place_of_block(self.columns.len(), block, start..end)];
        let (steps, values) = values.split_at(2 * self.columns.len());
        PanelBlock {
            picks: &self.picks[start..end],
            values,
            steps: steps.as_chunks().0,
            upcoming: &[],
        }
    }
}

const fn widest_strip<V: Register>() -> usize {
    const { assert!(V::SUMS / MAX_PANEL_COLUMNS <= MAX_STRIP_REGISTERS) };
    V::SUMS / MAX_PANEL_COLUMNS
}

#[inline(always)]
fn prefetch_all<T>(items: &[T]) {
    for bytes in (0..size_of_val(items) + 63).step_by(64) {
        prefetch_line(items.as_ptr(), bytes);
    }
}

/// Adds a batch's products with so many `registers` of variants, given their plane and its stride.
#[inline(always)]
fn add_strip<V: Register, O: Operand>(
    registers: usize,
    batch: &[PanelBlock],
    plane: (&[V], usize),
    sums: &mut [V],
) {
    match registers {
        4 if widest_strip::<V>() >= 4 => add_batch::<V, O, 4>(batch, plane, sums),
        3 if widest_strip::<V>() >= 3 => add_batch::<V, O, 3>(batch, plane, sums),
        2 => add_batch::<V, O, 2>(batch, plane, sums),
        _ => add_batch::<V, O, 1>(batch, plane, sums),
    }
}

#[inline(always)]
fn add_batch<V: Register, O: Operand, const K: usize>(
    batch: &[PanelBlock],
    (plane, stride): (&[V], usize),
    mut sums: &mut [V],
) {
    let planes: [_; K] = std::array::from_fn(|k| PlaneWindow::new(&plane[k * stride..]));
    V::enabled(
        #[inline(always)]
        move || {
            for block in batch {
                let sums =
                    sums.split_off_mut(..2 * K * block.steps.len()).expect("each has its sums");
                match block.steps.len() {
                    3 => block.multiply::<V, O, 3, K>(planes, sums),
                    4 => block.multiply::<V, O, 4, K>(planes, sums),
                    5 => block.multiply::<V, O, 5, K>(planes, sums),
                    6 => block.multiply::<V, O, 6, K>(planes, sums),
                    _ => unreachable!("a plane has enough columns for panels of three"),
                }
            }
        },
    );
}

/// One block of a panel.
#[derive(Clone, Copy, Default)]
struct PanelBlock<'a> {
    picks: &'a [Pick],
    values: &'a [u32],
    /// The bits of each column's step.
    steps: &'a [[u32; 2]],
    /// The values that are prefetched meanwhile.
    upcoming: &'a [[u32; 2]],
}

impl PanelBlock<'_> {
    /// Adds the products of its `C` columns with `K` registers of variants.
    #[inline(always)]
    fn multiply<V: Register, O: Operand, const C: usize, const K: usize>(
        &self,
        planes: [PlaneWindow<V>; K],
        sums: &mut [V],
    ) {
        let mut partial = [[[V::zeroed(); 2]; K]; C];
        for (step, (pick, values)) in
            self.picks.iter().zip(self.values.as_chunks::<C>().0).enumerate()
        {
            prefetch_line(self.upcoming.as_ptr(), step * PREFETCH_STEP_BYTES);
            if V::MULTIPLIES_BYTES {
                prefetch_near(sums.as_ptr(), step * size_of::<V>());
            }
            let mut loaded = [[V::zeroed(); 2]; K];
            unrolled!(k < K, {
                let (first, second) =
                    (planes[k].at(pick.registers[0]), planes[k].at(pick.registers[1]));
                // With AVX-512, only a mask that the compiler cannot foresee lets it join the load and the blend.
                loaded[k][0] = match O::PRECISION.is_byte() || V::MULTIPLIES_BYTES {
                    true => first.blend_bits(second, V::splat(pick.mask)),
                    false => first.blend_words(second),
                };
            });
            unrolled!(c < C, {
                let value = V::splat(values[c]);
                unrolled!(k < K, partial[c][k] = O::add(partial[c][k], loaded[k], value));
            });
        }
        let mut steps = [0.0; C];
        unrolled!(c < C, steps[c] = cast(self.steps[c]));
        add_block_sums::<V, O, C, K>(partial, steps.each_ref(), (sums, 2 * K));
    }
}

#[cfg(test)]
mod tests {
    use cofit_core::Digest;
    use cofit_genotypes::SimdLevel;

    use super::*;
    use crate::first_read::columns::{BLOCK, Columns, Dither};
    use crate::first_read::product::WINDOW_REGISTERS;
    use crate::simd::register::{OnRegisters, with_registers};

    const REGISTERS: usize = 7;

    /// Compares the product of so many columns of this precision with plain sums, for this share of the samples.
    struct Comparison(Precision, usize, f64);

    impl OnRegisters for Comparison {
        type Output = ();

        fn run<V: Register>(self) {
            let (Self(precision, count, share), mut rng) = (self, fastrand::Rng::with_seed(1));
            let analysed = Vec::from_iter((0..3 * BLOCK + 37).map(|_| rng.f64() < share));
            let mut columns = Columns::zeros((0..count).map(|_| precision), analysed.len());
            let dither = &mut Dither::new(&Digest::default(), "test");
            for (block, column) in (0..4).flat_map(|it| (0..count).map(move |other| (it, other))) {
                let is_in = |i: usize| analysed.get(block * BLOCK + i) == Some(&true);
                let mut values = std::array::from_fn(|i| f64::from(is_in(i)) * (rng.f64() - 0.5));
                columns.set((block, column), &mut values, 32768.0, dither);
            }
            let slot =
                PlaneSlot { offset: 0, precision, has_short_words: false, holds_span: false };
            let planes = [(slot, 0..count)].into_iter();
            let compact = CompactColumns::new(&columns, &analysed, planes, true);
            let sweeps = [0..REGISTERS - 1, REGISTERS - 1..REGISTERS];
            let scans = [&compact; 2].into_iter();
            let mut product =
                CompactProduct::new::<V>(scans, REGISTERS, sweeps.iter().cloned(), &mut vec![]);

            let (lanes, stride) = (REGISTERS * V::LANES, BLOCK / 2);
            let mut plane = Aligned::zeros::<V>(REGISTERS * stride + WINDOW_REGISTERS);
            let (mut expected, mut integers) = (vec![0.0; count * lanes], [0; BLOCK]);
            for block in 0..4 {
                rng.fill(plane.view_mut());
                let all =
                    Planes { buffers: plane.view::<V>(), stride, block, registers: 0..REGISTERS };
                sweeps.iter().for_each(|sweep| product.add(&all.only(sweep.clone())));
                for (place, sum) in expected.iter_mut().enumerate() {
                    let (column, lane) = (place / lanes, place % lanes);
                    let step = columns.copy_integers((block, column), &mut integers);
                    let at =
                        |row: usize| (lane / V::LANES * stride + row) * V::LANES + lane % V::LANES;
                    let value = |i: usize| match precision {
                        Precision::Byte => i32::from(plane.view::<[u8; 4]>()[at(i / 4)][i % 4]),
                        _ => i32::from(plane.view::<[i16; 2]>()[at(i / 2)][i % 2]),
                    };
                    let total: i32 = (0..BLOCK).map(|i| value(i) * i32::from(integers[i])).sum();
                    *sum = f64::from(total).mul_add(step, *sum);
                }
            }
            let mut found = Aligned::default();
            product.write::<V>(1, &mut found);
            assert_eq!(found.view::<f64>()[..expected.len()], expected);
        }
    }

    #[test]
    fn compact_columns_give_the_plain_sums_of_bytes_and_words_on_any_processor() {
        for level in [SimdLevel::Portable, SimdLevel::Avx2, SimdLevel::Avx512] {
            for (count, share) in [(5, 0.0), (7, 0.01), (12, 0.3), (13, 0.55), (29, 1.0)] {
                with_registers(level, Comparison(Precision::Byte, count, share));
                with_registers(level, Comparison(Precision::Word, count, share));
            }
        }
    }
}
