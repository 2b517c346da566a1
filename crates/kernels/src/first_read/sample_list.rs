//! Multiplies a plane of words by some columns, over a list of samples.
//!
//! A lane holds two samples of one variant: an even one and the next. A list pairs any even sample with any odd
//! one nearby, so its cost follows its length, wherever its samples lie. Its sums stay in registers for a *segment*,
//! which is as many blocks of one span as they can hold.

use std::array::from_fn;
use std::ops::Range;

use cofit_regression::linalg::lanes::Lanes;

use super::columns::{BLOCK, Columns};
use super::product::{PlaneIndex, PlaneSlot, PlaneWindow, Planes, load_lanes};
use super::records::{MAX_DENOMINATOR, SPAN};
use crate::simd::register::{Aligned, Register, prefetch_line};

/// The number of columns whose sums stay in registers together.
pub(super) const LIST_COLUMNS: usize = 8;
/// The place after a plane's last register, which must hold zeros. It stands for nobody.
pub(super) const NOBODY: usize = SPAN / 2;
/// The number of sums that need no column: the words, and the two parts of their squares.
const MOMENTS: usize = 3;
/// The most steps whose squares fit in an `i32`.
const MAX_SEGMENT_STEPS: usize = 256;
/// The most that the sizes of a column's words may add up to in a segment.
const MAX_SEGMENT_SIZE: i32 = i32::MAX / MAX_DENOMINATOR as i32;

/// Some of the store's samples, with their values in some columns of words.
pub(super) struct SampleList {
    /// For each step, the places in its span's plane of its even and its odd sample.
    places: Vec<[PlaneIndex; 2]>,
    /// Where each block's steps start, and where the last one's end. A segment's last block has all its steps.
    starts: Vec<usize>,
    panels: Vec<ListedColumns>,
}

/// The listed samples' values in up to [`LIST_COLUMNS`] columns.
struct ListedColumns {
    /// For each step, both samples' words.
    words: Vec<[[i16; 2]; LIST_COLUMNS]>,
    /// For each block, what a word of 1 stands for.
    units: Vec<[f64; LIST_COLUMNS]>,
}

impl SampleList {
    /// Lists those of the store's `samples` that are `chosen`. Each set of `columns` starts a new panel.
    pub(super) fn new<'a>(
        samples: usize,
        chosen: impl Fn(usize) -> bool,
        columns: impl IntoIterator<Item = &'a Columns>,
    ) -> Self {
        let columns = Vec::from_iter(columns);
        let each_column = Vec::from_iter(
            columns.iter().flat_map(|&all| (0..all.count()).map(move |it| (all, it))),
        );
        let (mut places, mut starts) = (Vec::new(), vec![0]);
        // These are the segment's numbers of even and odd samples, and each column's size and step there.
        let (mut counts, mut segment) = ([0; 2], vec![(0, 0.0); each_column.len()]);
        let (mut listed, mut own) = (Vec::new(), Vec::new());
        for (block, first) in (0..samples).step_by(BLOCK).enumerate() {
            listed.clear();
            listed.extend((first..samples.min(first + BLOCK)).filter(|&sample| chosen(sample)));
            own.clear();
            own.extend(each_column.iter().map(|&(all, column)| {
                let (words, step) = all.words((block, column));
                (listed.iter().map(|it| i32::from(words[it % BLOCK]).abs()).sum::<i32>(), step)
            }));
            let fits = |(old, new): (&(i32, f64), &(i32, f64))| {
                old.1 == new.1 && old.0 + new.0 <= MAX_SEGMENT_SIZE
            };
            let joins = !first.is_multiple_of(SPAN)
                && counts[0].max(counts[1]) + BLOCK / 2 <= MAX_SEGMENT_STEPS
                && segment.iter().zip(&own).all(fits);
            if joins {
                starts[block] = starts[block - 1];
                segment.iter_mut().zip(&own).for_each(|(old, new)| old.0 += new.0);
            } else {
                counts = [0; 2];
                segment.clone_from(&own);
            }
            for sample in &listed {
                let step = starts[block] + counts[sample % 2];
                places.extend((step == places.len()).then_some([PlaneIndex::new(NOBODY); 2]));
                places[step][sample % 2] = PlaneIndex::new(sample % SPAN / 2);
                counts[sample % 2] += 1;
            }
            starts.push(places.len());
        }
        let mut list = Self { places, starts, panels: Vec::new() };
        for all in columns {
            for first in (0..all.count()).step_by(LIST_COLUMNS) {
                list.panels.push(list.panel(all, first..all.count().min(first + LIST_COLUMNS)));
            }
        }
        list
    }

    fn steps(&self, block: usize) -> Range<usize> {
        self.starts[block]..self.starts[block + 1]
    }

    fn panel(&self, all: &Columns, numbers: Range<usize>) -> ListedColumns {
        let mut words = vec![[[0; 2]; LIST_COLUMNS]; self.places.len()];
        let mut units = vec![[0.0; LIST_COLUMNS]; self.starts.len() - 1];
        for (block, units) in units.iter_mut().enumerate() {
            for (column, number) in numbers.clone().enumerate() {
                units[column] = all.words((block, number)).1;
                let in_span: [_; SPAN / BLOCK] = from_fn(|it| {
                    all.words((block.min(block - block % (SPAN / BLOCK) + it), number)).0
                });
                for step in self.steps(block) {
                    let word = |odd: usize| {
                        let sample = 2 * self.places[step][odd].get() + odd;
                        in_span.get(sample / BLOCK).map_or(0, |words| words[sample % BLOCK])
                    };
                    words[step][column] = from_fn(word);
                }
            }
        }
        ListedColumns { words, units }
    }

    /// Returns the sum of the listed samples' values in a column over the segment that ends with a block, and that of their sizes. Each
    /// panel has [`LIST_COLUMNS`] numbers.
    pub(super) fn totals(&self, block: usize, column: usize) -> [f64; 2] {
        let (panel, column) = (&self.panels[column / LIST_COLUMNS], column % LIST_COLUMNS);
        let words =
            || panel.words[self.steps(block)].iter().flat_map(|it| it[column]).map(i32::from);
        [words().sum(), words().map(i32::abs).sum()]
            .map(|sum: i32| f64::from(sum) * panel.units[block][column])
    }
}

/// One plane's running sums over a list.
pub(super) struct ListSums<'a> {
    list: &'a SampleList,
    panels: &'a [ListedColumns],
    plane: PlaneSlot,
    /// The number of variants, padded to whole registers.
    lanes: usize,
    /// The sums in float64, by sum and variant.
    sums: Aligned,
}

impl<'a> ListSums<'a> {
    /// Returns zeros for this many `registers` of variants. It takes the list's panels only as far as so many
    /// `columns` need.
    pub(super) fn new<V: Register>(
        (list, columns): (&'a SampleList, usize),
        plane: PlaneSlot,
        registers: usize,
        spare: &mut Vec<Aligned>,
    ) -> Self {
        let panels = &list.panels[..list.panels.len().min(columns.div_ceil(LIST_COLUMNS))];
        let sums = spare.pop().unwrap_or_default();
        let mut new = Self { list, panels, plane, lanes: registers * V::LANES, sums };
        new.sums.clear();
        new.sums.grow::<f64>(new.count() * new.lanes);
        new
    }

    /// Returns the number of sums that one variant has.
    fn count(&self) -> usize {
        MOMENTS + LIST_COLUMNS * self.panels.len()
    }

    /// Gives the memory back.
    pub(super) fn finish(self, spare: &mut Vec<Aligned>) {
        spare.push(self.sums);
    }

    /// Returns the sums of the records from number `first` on.
    #[inline(always)]
    pub(super) fn of(&self, first: usize) -> LaneSums<'_> {
        LaneSums { sums: &self.sums.view()[first..], less: None, stride: self.lanes }
    }

    /// Adds the segment that ends with the planes' block, if one does.
    pub(super) fn add<V: Register>(&mut self, planes: &Planes<V>) {
        if self.list.steps(planes.block).is_empty() {
            return;
        }
        let mut rest = planes.registers.clone();
        while !rest.is_empty() {
            let planes = &planes.only(rest.clone());
            if rest.len() >= 2 && V::SUMS >= 2 * (MOMENTS + LIST_COLUMNS) {
                self.add_strip::<V, 2>(planes);
                rest.start += 2;
            } else {
                self.add_strip::<V, 1>(planes);
                rest.start += 1;
            }
        }
    }

    /// Adds the first `K` registers of variants.
    fn add_strip<V: Register, const K: usize>(&mut self, planes: &Planes<V>) {
        if self.panels.is_empty() {
            return self.add_panel::<V, K, MOMENTS, 0>(0, planes);
        }
        self.add_panel::<V, K, MOMENTS, LIST_COLUMNS>(0, planes);
        (1..self.panels.len()).for_each(|it| self.add_panel::<V, K, 0, LIST_COLUMNS>(it, planes));
    }

    /// Adds their `M` moments and `C` columns, which are each all or none.
    #[inline(always)]
    fn add_panel<V: Register, const K: usize, const M: usize, const C: usize>(
        &mut self,
        panel: usize,
        planes: &Planes<V>,
    ) {
        let (steps, stride) = (self.list.steps(planes.block), self.lanes / V::LANES);
        let places = &self.list.places[steps.clone()];
        let (words, units) = match self.panels.get(panel) {
            Some(it) => (&it.words[steps], &it.units[planes.block]),
            None => {
                (&[[[0; 2]; LIST_COLUMNS]; MAX_SEGMENT_STEPS][..places.len()], &[0.0; LIST_COLUMNS])
            }
        };
        let strip: [_; K] =
            from_fn(|k| PlaneWindow::new(&planes.buffers[k * planes.stride + self.plane.offset..]));
        let sums = self.sums.view_mut::<V>().as_chunks_mut().0;
        let sums = &mut sums[planes.registers.start..];
        V::enabled(
            #[inline(always)]
            || {
                prefetch_line(places.as_ptr_range().end, 64);
                prefetch_line(units, 2 * size_of_val(units));
                let [ones, byte, low_bits] = [0x0001_0001, 0x0100_0100, 0x00ff_00ff].map(V::splat);
                let (mut moments, mut products) =
                    ([[V::zeroed(); MOMENTS]; K], [[V::zeroed(); C]; K]);
                for (&[even, odd], values) in places.iter().zip(words) {
                    let mut pairs = [V::zeroed(); K];
                    for k in 0..K {
                        let pair = strip[k].at(even).blend_words(strip[k].at(odd));
                        if M > 0 {
                            // A block's squares would overflow, so one factor is split into bytes.
                            moments[k][0] = moments[k][0].dot_words(pair, ones);
                            moments[k][1] = moments[k][1].dot_words(pair, pair.mul_high_i16(byte));
                            moments[k][2] = moments[k][2].dot_words(pair, pair.and(low_bits));
                        }
                        pairs[k] = pair;
                    }
                    if C > 0 {
                        prefetch_line(values, size_of_val(words));
                    }
                    for column in 0..C {
                        let value = V::splat(bytemuck::cast(values[column]));
                        for k in 0..K {
                            products[k][column] = products[k][column].dot_words(pairs[k], value);
                        }
                    }
                }
                for moment in 0..M {
                    for (k, sums) in sums[moment * stride..][..K].iter_mut().enumerate() {
                        add_to(sums, moments[k][moment], 1.0);
                    }
                }
                for column in 0..C {
                    let first = (MOMENTS + panel * LIST_COLUMNS + column) * stride;
                    for (k, sums) in sums[first..][..K].iter_mut().enumerate() {
                        add_to(sums, products[k][column], units[column]);
                    }
                }
            },
        );
    }
}

#[inline(always)]
fn add_to<V: Register>(sums: &mut [V; 2], integers: V, unit: f64) {
    let ([low, high], unit) = (integers.i32_to_f64(), V::splat_f64(unit));
    *sums = [low.fma_f64(unit, sums[0]), high.fma_f64(unit, sums[1])];
}

/// Some records' sums over a list, with a record in each lane.
#[derive(Clone, Copy)]
pub(super) struct LaneSums<'a> {
    sums: &'a [f64],
    /// The sums over another list, which are subtracted.
    less: Option<&'a [f64]>,
    stride: usize,
}

impl LaneSums<'_> {
    /// Returns the sums over those samples that a part of the list leaves.
    #[inline(always)]
    pub(super) fn less(self, part: Self) -> Self {
        Self { less: Some(part.sums), ..self }
    }

    #[inline(always)]
    fn sum(self, number: usize) -> Lanes {
        let sum = load_lanes(self.sums, number * self.stride);
        let Some(less) = self.less else { return sum };
        sum - load_lanes(less, number * self.stride)
    }

    /// Returns the exact sum of the plane's words.
    #[inline(always)]
    pub(super) fn total(self) -> Lanes {
        self.sum(0)
    }

    /// Returns one of two exact parts of the sum of their squares, which float64 may be too short for.
    #[inline(always)]
    pub(super) fn squares(self, part: usize) -> Lanes {
        self.sum(1 + part) * [256.0, 1.0][part]
    }

    /// Returns their product with a column. Each panel has [`LIST_COLUMNS`] numbers.
    #[inline(always)]
    pub(super) fn product(self, column: usize) -> Lanes {
        self.sum(MOMENTS + column)
    }
}
