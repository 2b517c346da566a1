//! Keeps linear scans' running products with the planes of words.

use super::LinearColumns;
use crate::first_read::columns::Columns;
use crate::first_read::product::{PlaneSlot, Planes, Product};
use crate::first_read::sample_list::{LIST_COLUMNS, LaneSums, ListSums};
use crate::first_read::survey::Survey;
use crate::first_read::words::{CENTRED, UNCALLED};
use crate::simd::register::{Aligned, Register};

/// The running sums of some scans that have the same key.
pub(in crate::first_read) struct LinearSums<'a> {
    scans: &'a [&'a LinearColumns],
    /// The sums of the centred codes, and of the missing calls.
    planes: [PlaneSums<'a>; 2],
}

/// One plane's running sums.
struct PlaneSums<'a> {
    product: Product<'a>,
    /// The first column in `product` of each scan, and then of each shared digit.
    firsts: Vec<usize>,
    /// The sums over the list of each scan's analysed samples, and over its males if they are halved.
    lists: Vec<(ListSums<'a>, Option<ListSums<'a>>)>,
}

impl<'a> LinearSums<'a> {
    /// Returns zeros for this many `registers` of records.
    pub(in crate::first_read) fn new<V: Register>(
        scans: &'a [&'a LinearColumns],
        registers: usize,
        spare: &mut Vec<Aligned>,
    ) -> Self {
        let subtracting = scans.iter().filter(|scan| scan.analysed.subtracts);
        let finest = subtracting.flat_map(|scan| &scan.shared).max_by_key(|it| it.digits);
        // A record that has longer words is not read, so its sums do not matter.
        let planes = [PlaneSlot { has_short_words: true, ..CENTRED }, UNCALLED].map(|plane| {
            let mut over = |list| ListSums::new::<V>((list, true), plane, registers, spare);
            let lists = scans
                .iter()
                .map(|it| (over(&it.analysed.list), it.males.as_deref().map(&mut over)));
            let (lists, mut product) = (lists.collect(), Product::new(registers * V::LANES));
            let digits = finest.into_iter().flat_map(|it| &it.all.digits[..it.digits]);
            let sets = scans.iter().map(|scan| &scan.columns).chain(digits);
            let firsts = product.push(plane, sets.map(Columns::all));
            PlaneSums { product: product.start(spare), firsts, lists }
        });
        Self { scans, planes }
    }

    /// Adds one block, given all its registers and those that lack calls.
    pub(in crate::first_read) fn add<V: Register>(&mut self, planes: [&Planes<V>; 2]) {
        for (sums, planes) in self.planes.iter_mut().zip(planes) {
            sums.product.add(planes);
            for (analysed, males) in &mut sums.lists {
                [analysed].into_iter().chain(males).for_each(|list| list.add(planes));
            }
        }
    }

    /// Gives the memory back.
    pub(in crate::first_read) fn finish(self, spare: &mut Vec<Aligned>) {
        for PlaneSums { product, lists, .. } in self.planes.into_iter().rev() {
            product.finish(spare);
            for (analysed, males) in lists.into_iter().rev() {
                males.into_iter().chain([analysed]).for_each(|list| list.finish(spare));
            }
        }
    }

    /// Writes the [`called` and `uncalled`](super::RowSums) sums of one scan and record, and returns their
    /// squares. The `survey` must be the one that has these sums.
    pub(super) fn write(
        &self,
        survey: &Survey,
        (reader, lane): (usize, usize),
        to: [&mut Vec<f64>; 2],
    ) -> i64 {
        let (scan, mut squares) = (self.scans[reader], 0);
        for (plane, (PlaneSums { product, firsts, lists }, to)) in
            self.planes.iter().zip(to).enumerate()
        {
            let (listed, males) =
                (lists[reader].0.of(lane), lists[reader].1.as_ref().map(|it| it.of(lane)));
            // A male's factor is one unit, and a female's two.
            let weighted = |moment: fn(LaneSums) -> i64, female: i64| {
                let all =
                    scan.analysed.sum(moment(listed), || moment(survey.of_members(plane, lane)));
                males.map_or(all, |males| female * all - (female - 1) * moment(males))
            };
            to.clear();
            to.extend([2, 4].map(|female| weighted(|sums| sums.total() as i64, female) as f64));
            if plane == 0 {
                squares = weighted(|sums| sums.squares(), 4);
            }
            let of = |column: usize| product.sums(column)[lane];
            let digits = scan.rounded.iter().map(|column| column.digits.clone().rev());
            to.extend(digits.map(|digits| digits.map(|it| of(firsts[reader] + it)).sum::<f64>()));
            let Some(shared) = &scan.shared else { continue };
            let width = shared.rounded.len().next_multiple_of(LIST_COLUMNS);
            to.extend((0..shared.rounded.len()).map(|column| {
                let digits = || (0..shared.digits).rev();
                let all =
                    || digits().map(|digit| of(firsts[self.scans.len() + digit] + column)).sum();
                scan.analysed
                    .sum(digits().map(|it| listed.product(it * width + column)).sum::<f64>(), all)
            }));
        }
        squares
    }
}
