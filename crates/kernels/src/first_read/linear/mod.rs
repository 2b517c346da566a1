//! The first read of linear scans, which multiplies their columns by the dosages' own codes.
//!
//! A linear model's likelihood is exactly quadratic, so it needs no point to expand around, and no powers of
//! a residual. The planes here are exact integers. Only the columns are rounded, to several digits, so the
//! sums serve even a row that asks for float64.

mod columns;
mod row;
mod shared;

use cofit_regression::linalg::add_scaled;

pub(crate) use self::columns::LinearColumns;
use self::row::RowSums;
use super::columns::BLOCK;
use super::counted_samples::SetProducts;
use super::group::{Group, Row};
use super::product::{MAX_SHORT_WORD, PlaneSlot, Planes, Product};
use super::records::{DenseRecord, SPAN};
use super::survey::{
    CENTRED, SQUARES, Thresholds, UNCALLED, WORD_REGISTERS, cut_squares, joined_squares,
};
use super::task::{FirstReadTask, FirstReply};
use super::{Buffers, sweeps};
use crate::simd::register::{Aligned, Register};

/// The largest denominator of a record that is read here. A larger one would cost every digit a bit.
const MAX_DENOMINATOR: u16 = MAX_SHORT_WORD;
/// The number of registers that hold all planes of one register of variants.
const PLANE_REGISTERS: usize = WORD_REGISTERS;

/// Returns whether the record's codes are its dosages exactly, and are small enough.
pub(super) fn can_read(record: &DenseRecord) -> bool {
    !record.has_fractions() && record.denominator <= MAX_DENOMINATOR
}

/// Reads a group's records and fills in its rows. Returns `None` if a record does not decode.
pub(super) fn read<V: Register>(
    tasks: &[FirstReadTask<LinearColumns>],
    group: &Group,
    replies: &mut [FirstReply],
    Buffers { span, planes: buffer, spare, .. }: &mut Buffers,
) -> Option<()> {
    let scans = Vec::from_iter(group.readers.iter().map(|rows| tasks[rows[0].0.request].scan));
    let mut records = group.records.clone();
    let registers = Vec::from_iter(records.chunks(V::LANES).map(Thresholds::<V>::new));
    let lanes = registers.len() * V::LANES;
    let centred = PlaneSlot { has_short_words: true, ..CENTRED };
    let [mut called, mut uncalled] =
        [centred, UNCALLED].map(|it| PlaneSums::new(it, &scans, lanes));
    let squares = SQUARES.map(|plane| {
        let columns = scans.iter().map(|scan| (&scan.columns, scan.factor_columns[1]));
        called.product.push(plane, columns.map(|(all, column)| (all, column..column + 1)))
    });
    let sets = Vec::from_iter(group.readers.iter().map(|rows| tasks[rows[0].0.request].counted));
    let bases = [&mut called, &mut uncalled].map(|sums| {
        sums.product
            .push(sums.plane, sets.iter().flatten().map(|it| (&it.basis, 0..it.basis.count())))
    });
    called.product = called.product.start(spare);
    uncalled.product = uncalled.product.start(spare);
    buffer.grow::<V>(registers.len() * PLANE_REGISTERS);

    let samples = tasks[0].chunk.sample_count() as usize;
    for start in (0..samples).step_by(SPAN) {
        let end = samples.min(start + SPAN);
        for (sweep, lanes) in sweeps::<V>(records.len(), scans.len()) {
            let records = &mut records[lanes];
            span.decode::<V>(records, end - start)?;
            for block in start / BLOCK..end.div_ceil(BLOCK) {
                let buffers = buffer.view_mut().chunks_exact_mut(PLANE_REGISTERS);
                for (register, (thresholds, buffer)) in
                    registers[sweep.clone()].iter().zip(buffers).enumerate()
                {
                    thresholds.cut((span, register, block), [false; 2], buffer);
                    cut_squares(buffer);
                }
                let (buffers, registers) = (buffer.view(), sweep.clone());
                let planes = Planes::<V> { buffers, stride: PLANE_REGISTERS, block, registers };
                called.add(&planes);
                uncalled.add(&planes.with_missing(records));
            }
        }
    }

    let [of_called, of_uncalled, products] = &mut <[Vec<f64>; 3]>::default();
    for (reader, rows) in group.readers.iter().enumerate() {
        called.write(reader, of_called);
        uncalled.write(reader, of_uncalled);
        let place = sets[..reader].iter().flatten().count();
        let counted = sets[reader].map(|set| {
            let of = |sums: usize| {
                let PlaneSums { product, firsts, .. } = [&called, &uncalled][sums];
                SetProducts { product, indicator: firsts[reader], basis: bases[sums][place] }
            };
            (set, [of(0), of(1)])
        });
        for &(Row { request, row }, lane) in rows {
            let squares = squares.each_ref().map(|it| called.product.sums(it[reader])[lane]);
            let scan = scans[reader];
            let sums = RowSums {
                called: &of_called[lane..],
                uncalled: &of_uncalled[lane..],
                stride: lanes,
                squares: joined_squares(squares, scan.factor_totals[1]),
            };
            let (mean, reply) = (tasks[request].points[row].mean, &mut replies[request].expansions);
            sums.expand(scan, &records[lane], (mean, products), reply.row_mut(row));
            scan.centring.apply(mean, reply.row_mut(row));
            replies[request].calls[row] = counted.as_ref().map(|(set, products)| {
                set.counts((lane, records[lane].denominator), products, squares)
            });
        }
    }
    uncalled.product.finish(spare);
    called.product.finish(spare);
    Some(())
}

/// One plane's running products with all the columns of some scans, which have the same key.
struct PlaneSums<'a> {
    plane: PlaneSlot,
    scans: &'a [&'a LinearColumns],
    lanes: usize,
    product: Product<'a>,
    /// The first column in `product` of each scan, and then of each shared digit.
    firsts: Vec<usize>,
    /// Each scan's products of the shared columns with the members whom it leaves out.
    left_out: Vec<Aligned>,
}

impl<'a> PlaneSums<'a> {
    /// The product still has to be started.
    fn new(plane: PlaneSlot, scans: &'a [&'a LinearColumns], lanes: usize) -> Self {
        let (mut product, shared) =
            (Product::new(lanes), || scans.iter().flat_map(|it| &it.shared));
        let finest = shared().max_by_key(|it| it.digits);
        let digits = finest.into_iter().flat_map(|it| &it.all.digits[..it.digits]);
        let sets = scans.iter().map(|scan| &scan.columns).chain(digits);
        let firsts = product.push(plane, sets.map(|set| (set, 0..set.count())));
        let left_out = shared().map(|it| it.zeros(lanes)).collect();
        Self { plane, scans, lanes, product, firsts, left_out }
    }

    fn add<V: Register>(&mut self, planes: &Planes<V>) {
        self.product.add(planes);
        for (shared, sums) in self.scans.iter().flat_map(|it| &it.shared).zip(&mut self.left_out) {
            shared.add_left_out((self.plane, planes), self.lanes, sums);
        }
    }

    /// Writes one scan's products in the order of [`RowSums::called`], by column and record.
    fn write(&self, reader: usize, to: &mut Vec<f64>) {
        let (scan, first) = (self.scans[reader], self.firsts[reader]);
        to.clear();
        to.resize((scan.factor_columns.len() + scan.rows.columns()) * self.lanes, 0.0);
        let mut to = to.chunks_mut(self.lanes);
        let factors = scan.factor_columns.iter().map(|&column| column..column + 1);
        let own = factors.chain(scan.rounded.iter().map(|column| column.digits.clone()));
        for (digits, to) in own.zip(&mut to) {
            digits.rev().for_each(|digit| add_scaled(to, 1.0, self.product.sums(first + digit)));
        }
        let Some(shared) = &scan.shared else { return };
        for (column, to) in to.enumerate() {
            for first in self.firsts[self.scans.len()..][..shared.digits].iter().rev() {
                add_scaled(to, 1.0, self.product.sums(first + column));
            }
            add_scaled(to, -1.0, &self.left_out[reader].view()[column * self.lanes..]);
        }
    }
}
