//! Multiplies planes by the columns of any number of scans, one block of samples at a time.
//!
//! This is a blocked matrix product with variants in the vector lanes. A *panel* is a few columns
//! whose sums stay in registers while a block goes by. A block's sum of integers is exact, float64
//! products are added in the order of the samples, and blocks are added in order. So a sum does not
//! depend on the other columns or variants.

use std::array::from_fn;
use std::ops::Range;

use bytemuck::cast_slice;

use super::columns::{BLOCK, Columns, Precision};
use super::panel::{
    Bytes, Doubles, MAX_PANEL_COLUMNS, MAX_STRIP_REGISTERS, Operand, PREFETCH_STREAMS, Panel, Strip, Words,
};
use crate::simd::register::{Aligned, Register, prefetch_line};

/// A panel prefetches the columns and the sums of the one that comes this many later.
const PREFETCH_PANELS: usize = 2;

/// Where a plane lies in the buffer of one register of variants, and what it holds.
#[derive(Clone, Copy)]
pub(super) struct PlaneSlot {
    /// The number of registers before it.
    pub offset: usize,
    pub precision: Precision,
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

/// The running sums of some planes times their columns.
pub(super) struct Product<'a> {
    columns: Vec<(&'a Columns, usize)>,
    panels: Vec<(PlaneSlot, Range<usize>)>,
    /// The number of variants, padded to whole registers.
    lanes: usize,
    /// The sums in float64, by column and variant.
    sums: Aligned,
    /// A panel's columns, if they are stored in a narrower type than they are multiplied in.
    widened: Aligned,
}

impl<'a> Product<'a> {
    /// Returns a product without any plane. `lanes` must be a multiple of the registers' width.
    pub(super) fn new(lanes: usize) -> Self {
        let widened = Aligned::zeros::<f64>(MAX_PANEL_COLUMNS * BLOCK);
        Self { columns: Vec::new(), panels: Vec::new(), lanes, sums: Aligned::default(), widened }
    }

    /// Adds a plane and the columns that multiply it. Returns the number of each set's first column.
    pub(super) fn push(
        &mut self,
        plane: PlaneSlot,
        sets: impl IntoIterator<Item = &'a Columns>,
    ) -> Vec<usize> {
        let mut start = self.columns.len();
        let add = |set: &'a Columns| {
            self.columns.extend((0..set.count).map(|column| (set, column)));
            self.columns.len() - set.count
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

    /// Returns one column's sum for each variant.
    pub(super) fn sums(&self, column: usize) -> &[f64] {
        &self.sums.view()[column * self.lanes..][..self.lanes]
    }

    /// Sets all sums to zero. It must be called after the last [`push`](Self::push).
    pub(super) fn start(mut self) -> Self {
        self.sums = Aligned::zeros::<f64>(self.columns.len() * self.lanes);
        self
    }

    /// Adds one block's products.
    pub(super) fn add<V: Register>(&mut self, planes: &Planes<V>) {
        for number in 0..self.panels.len() {
            match self.panels[number].0.precision {
                Precision::Byte if V::MULTIPLIES_BYTES => self.add_any::<V, Bytes>(number, planes),
                Precision::Byte | Precision::Word => self.add_any::<V, Words>(number, planes),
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
        let columns = &self.columns[self.panels[panel].1.clone()];
        from_fn(|place| {
            let (set, column) = columns[place.min(columns.len() - 1)];
            let piece = block * set.count + column;
            prefetch_line(set.steps.as_ptr(), piece * size_of::<f64>());
            set.values.view::<u8>().as_ptr().wrapping_add(piece * BLOCK * set.precision.bytes())
        })
    }

    fn add_panel<V: Register, O: Operand, const C: usize>(
        &mut self,
        number: usize,
        planes: &Planes<V>,
    ) {
        V::enabled(
            #[inline(always)]
            || {
                let upcoming = self.upcoming(number, planes.block);
                let (slot, first) = (self.panels[number].0, self.panels[number].1.start);
                let mut panel = Panel::<O, C> { values: [&[]; C], steps: [0.0; C], upcoming };
                let widened = self.widened.view_mut::<u8>().chunks_exact_mut(8 * BLOCK);
                for (place, widened) in widened.take(C).enumerate() {
                    let (set, column) = self.columns[first + place];
                    let (piece, size) = (planes.block * set.count + column, set.precision.bytes());
                    let mut bytes =
                        &set.values.view::<u8>()[piece * BLOCK * size..][..BLOCK * size];
                    if set.precision != O::PRECISION {
                        O::widen(cast_slice(&bytes[..BLOCK]), widened);
                        bytes = widened;
                    }
                    (panel.values[place], panel.steps[place]) =
                        (cast_slice(bytes), set.steps[piece]);
                }
                let column_stride = 2 * self.lanes / V::LANES;
                let all_sums = &mut self.sums.view_mut::<V>()[first * column_stride..];
                let (mut done, count) = (0, planes.registers.len());
                let most = (V::SUMS / (C * O::SUMS)).min(MAX_STRIP_REGISTERS);
                for left in (1..=count.div_ceil(most)).rev() {
                    let strip = Strip {
                        plane: &planes.buffers[done * planes.stride + slot.offset..],
                        stride: planes.stride,
                        sums: &mut all_sums[2 * (planes.registers.start + done)..],
                        column_stride,
                    };
                    let width = (count - done).div_ceil(left);
                    match width {
                        4 if most >= 4 => panel.multiply::<V, 4>(strip),
                        3 if most >= 3 => panel.multiply::<V, 3>(strip),
                        2 if most >= 2 => panel.multiply::<V, 2>(strip),
                        _ => panel.multiply::<V, 1>(strip),
                    }
                    done += width;
                }
            },
        );
    }
}
