//! Keeps linear scans' running products with the planes of words.

use std::ops::Range;

use cofit_regression::linalg::lanes::Lanes;

use super::LinearColumns;
use super::row::RowSums;
use crate::first_read::columns::Columns;
use crate::first_read::compact::CompactProduct;
use crate::first_read::members::Subset;
use crate::first_read::product::{Planes, Product, load_lanes};
use crate::first_read::sample_list::{LIST_COLUMNS, ListSums};
use crate::first_read::survey::Survey;
use crate::first_read::words::{CENTRED, UNCALLED};
use crate::simd::register::{Aligned, Register};

/// The running sums of some scans that have the same key.
pub(in crate::first_read) struct LinearSums<'a> {
    scans: &'a [&'a LinearColumns],
    /// The sums of the centred codes, and of the missing calls.
    planes: [PlaneSums<'a>; 2],
    /// The number of records, padded to whole registers.
    lanes: usize,
}

/// One plane's running sums.
struct PlaneSums<'a> {
    product: Product<'a>,
    /// The first column in `product` of each scan, and then of each shared digit.
    firsts: Vec<usize>,
    compact: CompactProduct<'a>,
    /// Each scan's sums from that, once they are [collected](LinearSums::collect).
    of_compact: Vec<Aligned>,
    /// The sums over the list of each scan's analysed samples, and over its males if they are halved.
    lists: Vec<(ListSums<'a>, Option<ListSums<'a>>)>,
}

impl<'a> LinearSums<'a> {
    /// Returns zeros for this many `registers` of records. Each plane has the registers of its own `sweeps`.
    pub(in crate::first_read) fn new<V: Register>(
        scans: &'a [&'a LinearColumns],
        registers: usize,
        sweeps: [Vec<Range<usize>>; 2],
        spare: &mut Vec<Aligned>,
    ) -> Self {
        let subtracting = scans.iter().filter(|scan| scan.analysed.subtracts);
        let finest = subtracting.flat_map(|scan| &scan.shared).max_by_key(|it| it.digits);
        let planes = [(CENTRED, &sweeps[0]), (UNCALLED, &sweeps[1])].map(|(plane, sweeps)| {
            let mut over = |list| ListSums::new::<V>((list, usize::MAX), plane, registers, spare);
            let lists = scans
                .iter()
                .map(|it| (over(&it.analysed.list), it.males.as_deref().map(&mut over)));
            let (lists, mut product) = (lists.collect(), Product::new(registers * V::LANES));
            let digits = finest.into_iter().flat_map(|it| it.all.digits(it.digits));
            let sets = scans.iter().map(|scan| &scan.columns).chain(digits);
            let firsts = product.push(plane, sets.map(Columns::all));
            let (product, all) = (product.start(spare), scans.iter().map(|scan| &scan.compact));
            let compact = CompactProduct::new::<V>(all, registers, sweeps.iter().cloned(), spare);
            PlaneSums { product, firsts, compact, of_compact: Vec::new(), lists }
        });
        Self { scans, planes, lanes: registers * V::LANES }
    }

    /// Adds one block, given all its registers and those that lack calls.
    pub(in crate::first_read) fn add<V: Register>(&mut self, planes: [&Planes<V>; 2]) {
        for ((sums, planes), slot) in self.planes.iter_mut().zip(planes).zip([CENTRED, UNCALLED]) {
            sums.product.add(planes);
            // The compact columns look for the first plane, and the second has the same form.
            let (buffers, registers) =
                (&planes.buffers[slot.offset - CENTRED.offset..], planes.registers.clone());
            sums.compact.add(&Planes { buffers, registers, ..*planes });
            for (analysed, males) in &mut sums.lists {
                [analysed].into_iter().chain(males).for_each(|list| list.add(planes));
            }
        }
    }

    /// Sorts the sums of the compact columns by scan, after the last block.
    pub(in crate::first_read) fn collect<V: Register>(&mut self) {
        for PlaneSums { compact, of_compact, .. } in &mut self.planes {
            of_compact.resize(self.scans.len(), Aligned::default());
            of_compact.iter_mut().enumerate().for_each(|(scan, to)| compact.write::<V>(scan, to));
        }
    }

    /// Returns both planes' sums over the list of some scan's `analysed` samples.
    #[inline(always)]
    pub(in crate::first_read) fn over(&self, analysed: &Subset) -> [&ListSums<'a>; 2] {
        let scan = self.scans.iter().position(|it| std::ptr::eq(&*it.analysed, analysed));
        self.planes.each_ref().map(|it| &it.lists[scan.expect("a scan has those samples")].0)
    }

    /// Gives the memory back.
    pub(in crate::first_read) fn finish(self, spare: &mut Vec<Aligned>) {
        for PlaneSums { product, compact, lists, .. } in self.planes.into_iter().rev() {
            compact.finish(spare);
            product.finish(spare);
            for (analysed, males) in lists.into_iter().rev() {
                males.into_iter().chain([analysed]).for_each(|list| list.finish(spare));
            }
        }
    }

    /// Writes one scan's sums for the records from number `first` on. The `survey` must be the one that has
    /// these sums.
    #[inline(always)]
    pub(super) fn write(&self, survey: &Survey, (reader, first): (usize, usize), to: &mut RowSums) {
        let (scan, RowSums { called, uncalled, squares, .. }) = (self.scans[reader], to);
        for (plane, to) in [called, uncalled].into_iter().enumerate() {
            let PlaneSums { product, firsts, of_compact, lists, .. } = &self.planes[plane];
            let (listed, males) = &lists[reader];
            let analysed = survey.over(&scan.analysed, (plane, listed), first);
            // A male's factor is one unit, and a female's two.
            macro_rules! weighted {
                ($female:literal, $($moment:tt)*) => {
                    match males {
                        Some(males) => {
                            $female * analysed.$($moment)* - ($female - 1.0) * males.of(first).$($moment)*
                        }
                        None => analysed.$($moment)*,
                    }
                };
            }
            to.clear();
            to.extend([weighted!(2.0, total()), weighted!(4.0, total())]);
            if plane == 0 {
                *squares = [weighted!(4.0, squares(0)), weighted!(4.0, squares(1))];
            }
            let own = match scan.columns.count() {
                0 => of_compact[reader].view(),
                _ => product.sums(firsts[reader]),
            };
            for column in &scan.rounded {
                let mut sum = Lanes::ZERO;
                for digit in column.digits.clone().rev() {
                    sum += load_lanes(own, digit * self.lanes + first);
                }
                to.push(sum);
            }
            let Some(shared) = &scan.shared else { continue };
            let width = shared.rounded.len().next_multiple_of(LIST_COLUMNS);
            for column in 0..shared.rounded.len() {
                let [mut of_list, mut of_all] = [Lanes::ZERO; 2];
                for digit in (0..shared.digits).rev() {
                    of_list += listed.of(first).product(digit * width + column);
                    if scan.analysed.subtracts {
                        of_all += product.lanes(firsts[self.scans.len() + digit] + column, first);
                    }
                }
                to.push(scan.analysed.sum(of_list, || of_all));
            }
        }
    }
}
