//! Multiplies planes by the columns of any number of scans, one block of samples at a time.
//!
//! This is a blocked matrix product with variants in the vector lanes. A *panel* is a few columns
//! whose sums stay in registers while a block goes by. A block's sum of integers is exact, other
//! products are added in the order of the samples, and blocks are added in order. So a sum does not
//! depend on the other columns or variants.

use std::ops::Range;

use bytemuck::{cast_slice, cast_slice_mut, pod_read_unaligned};
use cofit_regression::linalg::lanes::{Lanes, from_fn};

use super::columns::{BLOCK, Columns, Precision};
use super::panel::{
    Bytes, Doubles, MAX_PANEL_COLUMNS, MAX_STRIP_REGISTERS, Operand, PREFETCH_STREAMS, Panel,
    Singles, Strip, Words, halves_product,
};
use super::records::SPAN;
use crate::simd::register::{Aligned, MAX_REGISTER_LANES, Register, prefetch_line};

/// A panel prefetches the columns and the sums of the one that comes this many later.
const PREFETCH_PANELS: usize = 2;
/// The largest word of a plane from which any column's can be subtracted.
pub(super) const MAX_SHORT_WORD: u16 = 1 << 14;
/// The narrowest panel that gains by Winograd's product. Tuned.
const MIN_WINOGRAD_COLUMNS: usize = 4;
/// That product has so many operands that it takes at most this many registers of variants at once.
const MAX_WINOGRAD_REGISTERS: usize = 3;

/// Where a plane lies in the buffer of one register of variants, and what it holds.
#[derive(Clone, Copy)]
pub(super) struct PlaneSlot {
    /// The number of registers before it.
    pub offset: usize,
    pub precision: Precision,
    /// Whether it holds words of at most [`MAX_SHORT_WORD`] in size, up to the last sample.
    pub has_short_words: bool,
    /// Whether it holds words for a whole span, one block after another.
    pub holds_span: bool,
}

impl PlaneSlot {
    /// Returns the number of registers before one block of the plane.
    #[inline(always)]
    pub(super) fn start(self, block: usize) -> usize {
        self.offset + if self.holds_span { block * BLOCK % SPAN / 2 } else { 0 }
    }
}

/// One block's planes, for some consecutive registers of variants.
pub(super) struct Planes<'a, V> {
    /// The buffer of each register of variants in turn.
    pub buffers: &'a [V],
    /// The length of one buffer.
    pub stride: usize,
    pub block: usize,
    /// The numbers of the registers of variants.
    pub registers: Range<usize>,
}

impl<V: Register> Planes<'_, V> {
    /// Returns some of the registers.
    pub(super) fn only(&self, registers: Range<usize>) -> Self {
        let skipped = registers.start - self.registers.start;
        Self { buffers: &self.buffers[skipped * self.stride..], registers, ..*self }
    }
}

/// The number of a plane's register. It is stored as the distance in bytes of the widest registers, which spares
/// their loads an instruction.
#[derive(Clone, Copy)]
pub(super) struct PlaneIndex(u16);

impl PlaneIndex {
    const SCALE: usize = MAX_REGISTER_LANES * size_of::<u32>();

    pub(super) const fn new(register: usize) -> Self {
        Self((register * Self::SCALE) as u16)
    }

    pub(super) fn get(self) -> usize {
        usize::from(self.0) / Self::SCALE
    }
}

/// The number of registers in a [`PlaneWindow`]. A buffer needs so many beyond its planes.
pub(super) const WINDOW_REGISTERS: usize = (1 << u16::BITS) / PlaneIndex::SCALE + 1;

/// A plane with what follows it. That is so long that no [`PlaneIndex`] needs a check.
#[derive(Clone, Copy)]
pub(super) struct PlaneWindow<'a, V>(&'a [V; WINDOW_REGISTERS]);

impl<'a, V: Register> PlaneWindow<'a, V> {
    #[inline(always)]
    pub(super) fn new(plane: &'a [V]) -> Self {
        Self(plane.first_chunk().expect("the buffer has room"))
    }

    #[inline(always)]
    pub(super) fn at(self, index: PlaneIndex) -> V {
        let start = usize::from(index.0) / (PlaneIndex::SCALE / size_of::<V>());
        pod_read_unaligned(&cast_slice(self.0)[start..][..size_of::<V>()])
    }
}

/// Loads some records' numbers. Narrow registers may leave the last lanes without any.
#[inline(always)]
pub(super) fn load_lanes(numbers: &[f64], first: usize) -> Lanes {
    Lanes(match numbers[first..].first_chunk() {
        Some(&all) => all,
        None => from_fn(|lane| numbers.get(first + lane).copied().unwrap_or(0.0)),
    })
}

/// The running sums of some planes times their columns.
pub(super) struct Product<'a> {
    columns: Vec<Column<'a>>,
    panels: Vec<(PlaneSlot, Range<usize>)>,
    /// The number of variants, padded to whole registers.
    lanes: usize,
    /// The sums in float64, by column and variant. After them is room for a panel's columns, if they must
    /// be converted before they are multiplied.
    sums: Aligned,
    /// Each register of variants' [`halves_product`], for the plane at `halves_offset` in this block.
    halves: Aligned,
    halves_offset: Option<usize>,
}

/// One of a set of [`Columns`].
struct Column<'a> {
    blocks: &'a [u8],
    stride: usize,
    /// The column's number in its set.
    number: u32,
    /// Where its values start in a block.
    start: u32,
    precision: Precision,
}

impl<'a> Product<'a> {
    /// Returns a product without any plane. `lanes` must be a multiple of the registers' width.
    pub(super) fn new(lanes: usize) -> Self {
        let (columns, panels, sums, halves, halves_offset) = Default::default();
        Self { columns, panels, lanes, sums, halves, halves_offset }
    }

    /// Adds a plane and the columns that multiply it, which are some of each set. Returns the number that
    /// each set's first gets.
    pub(super) fn push(
        &mut self,
        plane: PlaneSlot,
        sets: impl IntoIterator<Item = (&'a Columns, Range<usize>)>,
    ) -> Vec<usize> {
        let mut start = self.columns.len();
        let add = |(set, numbers): (&'a Columns, Range<usize>)| {
            let first = self.columns.len();
            self.columns.extend(numbers.map(|number| Column {
                blocks: &set.blocks,
                stride: set.stride,
                number: number as u32,
                start: set.layout[number].1 as u32,
                precision: set.layout[number].0,
            }));
            first
        };
        let firsts = sets.into_iter().map(add).collect();
        // Panels of nearly equal width keep the last one from being slow.
        for left in (1..=(self.columns.len() - start).div_ceil(MAX_PANEL_COLUMNS)).rev() {
            let width = (self.columns.len() - start).div_ceil(left);
            self.panels.push((plane, start..start + width));
            start += width;
        }
        firsts
    }

    /// Sets all sums to zero, in a `spare` buffer if there is one. It must be called after the last
    /// [`push`](Self::push).
    pub(super) fn start(mut self, spare: &mut Vec<Aligned>) -> Self {
        self.sums = spare.pop().unwrap_or_default();
        self.sums.clear();
        self.sums.grow::<f64>(self.columns.len() * self.lanes + MAX_PANEL_COLUMNS * BLOCK);
        self
    }

    /// Gives the buffer back, because a new one's page faults cost as much as a small site's product.
    pub(super) fn finish(self, spare: &mut Vec<Aligned>) {
        spare.push(self.sums);
    }

    /// Returns the sums from one column on, by column and variant.
    #[inline(always)]
    pub(super) fn sums(&self, column: usize) -> &[f64] {
        &self.sums.view()[column * self.lanes..]
    }

    /// Returns one column's sums for the variants from number `first` on.
    #[inline(always)]
    pub(super) fn lanes(&self, column: usize, first: usize) -> Lanes {
        load_lanes(self.sums(column), first)
    }

    /// Adds one block's products.
    pub(super) fn add<V: Register>(&mut self, planes: &Planes<V>) {
        if planes.registers.is_empty() {
            return;
        }
        self.halves_offset = None;
        for number in 0..self.panels.len() {
            match self.panels[number].0.precision {
                Precision::Byte if V::MULTIPLIES_BYTES => self.add_any::<V, Bytes>(number, planes),
                Precision::Byte | Precision::Word => self.add_any::<V, Words>(number, planes),
                Precision::Single => self.add_any::<V, Singles>(number, planes),
                Precision::Double => self.add_any::<V, Doubles>(number, planes),
            }
        }
    }

    fn add_any<V: Register, O: Operand>(&mut self, panel: usize, planes: &Planes<V>) {
        match self.panels[panel].1.len() {
            1 => self.add_panel::<V, O, 1>(panel, planes),
            2 => self.add_panel::<V, O, 2>(panel, planes),
            3 => self.add_panel::<V, O, 3>(panel, planes),
            4 => self.add_panel::<V, O, 4>(panel, planes),
            5 => self.add_panel::<V, O, 5>(panel, planes),
            _ => self.add_panel::<V, O, MAX_PANEL_COLUMNS>(panel, planes),
        }
    }

    /// Returns where the columns of the panel that is prefetched during `panel` start.
    #[inline(always)]
    fn upcoming(&self, panel: usize, block: usize) -> [*const u8; PREFETCH_STREAMS] {
        let (mut panel, mut block) = (panel + PREFETCH_PANELS, block);
        while panel >= self.panels.len() {
            (panel, block) = (panel - self.panels.len(), block + 1);
        }
        let mut streams = [self.sums.view::<u8>().as_ptr(); PREFETCH_STREAMS];
        for (stream, column) in streams.iter_mut().zip(&self.columns[self.panels[panel].1.clone()])
        {
            let block = column.blocks.as_ptr().wrapping_add(block * column.stride);
            prefetch_line(block, column.number as usize * size_of::<f64>());
            *stream = block.wrapping_add(column.start as usize);
        }
        streams
    }

    /// Sets `halves` for a plane of words, unless an earlier panel has.
    fn multiply_halves<V: Register>(&mut self, slot: PlaneSlot, planes: &Planes<V>) {
        if self.halves_offset.replace(slot.offset) == Some(slot.offset) {
            return;
        }
        self.halves.grow::<V>(planes.registers.len());
        V::enabled(
            #[inline(always)]
            || {
                for register in 0..planes.registers.len() {
                    let words =
                        &planes.buffers[register * planes.stride + slot.start(planes.block)..];
                    self.halves.view_mut()[register] = halves_product(&words[..BLOCK / 2]);
                }
            },
        );
    }

    fn add_panel<V: Register, O: Operand, const C: usize>(
        &mut self,
        number: usize,
        planes: &Planes<V>,
    ) {
        let upcoming = &self.upcoming(number, planes.block);
        let (slot, first) = (self.panels[number].0, self.panels[number].1.start);
        let Column { blocks, stride, .. } = self.columns[first];
        let is_last_block = (planes.block + 1) * stride == blocks.len();
        let by_winograd = const { C >= MIN_WINOGRAD_COLUMNS && O::STEPS == BLOCK / 2 }
            && slot.has_short_words
            && !is_last_block
            && V::has_idle_adders();
        if by_winograd {
            self.multiply_halves(slot, planes);
        }
        let column_stride = 2 * self.lanes / V::LANES;
        let (sums, room) =
            self.sums.view_mut::<V>().split_at_mut(self.columns.len() * column_stride);
        let mut room = cast_slice_mut(room).chunks_exact_mut(O::PRECISION.block_bytes());
        let mut panel = Panel::<O, C> { values: [&[]; C], steps: [&0.0; C], upcoming };
        for (place, column) in self.columns[first..][..C].iter().enumerate() {
            let block = &column.blocks[planes.block * column.stride..][..column.stride];
            let mut bytes = &block[column.start as usize..];
            let step = &cast_slice(block)[column.number as usize];
            if column.precision != O::PRECISION {
                let converted = room.next().expect("there is room for a panel");
                V::enabled(
                    #[inline(always)]
                    || O::convert((bytes, column.precision), converted),
                );
                bytes = converted;
            }
            (panel.values[place], panel.steps[place]) = (cast_slice(bytes), step);
        }
        let (mut done, count) = (0, planes.registers.len());
        let most = const { V::SUMS / (C * O::SUMS) }.min(MAX_STRIP_REGISTERS);
        let of_columns = by_winograd.then(|| panel.halves_products::<V>());
        while done < count {
            let strip = Strip {
                later_sums: sums.as_ptr().wrapping_add((first + C) * column_stride + 2 * C * done),
                plane: &planes.buffers[done * planes.stride + slot.start(planes.block)..],
                stride: planes.stride,
                sums: &mut sums[first * column_stride + 2 * (planes.registers.start + done)..],
                column_stride,
            };
            // The last two strips share what is left, because a narrow one is slow.
            let left = count - done;
            let widest = if by_winograd { MAX_WINOGRAD_REGISTERS } else { most };
            let width = if left <= widest { left } else { widest.min(left.div_ceil(2)) };
            match (width, of_columns.as_ref().map(|it| (&self.halves.view()[done..], it))) {
                (3, Some(halves)) => panel.multiply_halves::<V, 3>(strip, halves),
                (2, Some(halves)) => panel.multiply_halves::<V, 2>(strip, halves),
                (4, _) if most >= 4 => panel.multiply::<V, 4>(strip),
                (3, _) if most >= 3 => panel.multiply::<V, 3>(strip),
                (2, _) if most >= 2 => panel.multiply::<V, 2>(strip),
                _ => panel.multiply::<V, 1>(strip),
            }
            done += width;
        }
    }
}
