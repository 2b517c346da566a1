//! The first read of linear scans, which multiplies their columns by the dosages' own codes.
//!
//! A linear model's likelihood is exactly quadratic, so it needs no point to expand around, and no powers of
//! a residual. The planes here are exact integers. Only the columns are rounded, to several digits, so the
//! sums serve even a row that asks for float64.

mod columns;
mod row;
mod shared;

use std::ptr;

use cofit_core::VariantIndex;
use cofit_genotypes::Chunk;
use cofit_regression::linalg::add_scaled;
use cofit_regression::{Expansions, Packer};

pub(crate) use self::columns::LinearColumns;
use self::row::RowSums;
use super::Buffers;
use super::columns::Columns;
use super::counts::CountTask;
use super::group::{Group, Row, group};
use super::product::{MAX_SHORT_WORD, PlaneSlot, Planes, Product};
use super::records::DenseRecord;
use super::survey::{Purpose, Survey};
use super::task::{FirstReadColumns, FirstReadTask, FirstReply};
use super::words::{CENTRED, SQUARES, UNCALLED, joined_squares};
use crate::simd::register::{Aligned, Register};

/// The largest denominator of a record that is read here. A larger one would cost every digit a bit.
const MAX_DENOMINATOR: u16 = MAX_SHORT_WORD;

/// A read that directly follows its scan's count may ask for this mean, if its record [can be read](can_read). It
/// stands for the mean that the count finds.
pub(crate) const COUNTED_MEAN: f64 = f64::NAN;

/// Returns whether the record's codes are its dosages exactly, and are small enough.
pub(super) fn can_read(record: &DenseRecord) -> bool {
    !record.has_fractions() && record.denominator <= MAX_DENOMINATOR
}

/// Returns whether a variant has a dense record that [can be read](can_read).
pub(crate) fn has_whole_codes(chunk: &Chunk, variant: VariantIndex) -> bool {
    DenseRecord::of(chunk, variant).is_some_and(|record| can_read(&record))
}

/// For each scan, the rows that it wants and their records' numbers.
type Readers = Vec<Vec<(Row, usize)>>;

/// Some linear tasks, and their replies so far.
pub(super) struct LinearReads<'a> {
    tasks: &'a [FirstReadTask<'a, LinearColumns>],
    replies: Vec<FirstReply>,
    packer: Packer,
}

impl<'a> LinearReads<'a> {
    pub(super) fn new(tasks: &'a [FirstReadTask<'a, LinearColumns>]) -> Self {
        Self {
            tasks,
            replies: tasks.iter().map(FirstReply::empty).collect(),
            packer: Packer::default(),
        }
    }

    /// Returns the rows that can be read while a `group` of the `counts` is surveyed.
    pub(super) fn beside(&self, counts: &[CountTask], group: &Group) -> Readers {
        let of_scan = |rows: &Vec<(Row, usize)>| {
            let first = &counts[rows[0].0.request];
            let (Some(FirstReadColumns::Linear(scan)), true) = (first.scan, first.counts_all)
            else {
                return None;
            };
            let mut found = Vec::new();
            for (request, task) in
                self.tasks.iter().enumerate().filter(|it| ptr::eq(it.1.scan, scan))
            {
                found.extend(rows.iter().filter_map(|&(counted, lane)| {
                    let count = &counts[counted.request];
                    let row = task.variants.binary_search(&count.variants[counted.row]).ok()?;
                    let is_wanted =
                        ptr::eq(task.chunk, count.chunk) && !self.replies[request].is_read[row];
                    (is_wanted && can_read(&group.records[lane]))
                        .then_some((Row { request, row }, lane))
                }));
            }
            Some(found).filter(|found| !found.is_empty())
        };
        group.readers.iter().filter_map(of_scan).collect()
    }

    pub(super) fn scans(&self, readers: &Readers) -> Vec<&'a LinearColumns> {
        readers.iter().map(|rows| self.tasks[rows[0].0.request].scan).collect()
    }

    /// Fills in the rows of the `readers`, whose scans have these `sums` with the `records`. A row that asks for
    /// [`COUNTED_MEAN`] takes that of a reader and a record from `counted`.
    pub(super) fn fill(
        &mut self,
        sums: &LinearSums,
        records: &[DenseRecord],
        readers: &Readers,
        counted: impl Fn(&LinearColumns, usize) -> Option<f64>,
    ) {
        let ([called, uncalled], [of_called, of_uncalled, products]) =
            (&sums.planes, &mut <[Vec<f64>; 3]>::default());
        for (reader, rows) in readers.iter().enumerate() {
            called.write(reader, of_called);
            uncalled.write(reader, of_uncalled);
            for rows in rows.chunk_by(|a, b| a.0.request == b.0.request) {
                let (task, reply) =
                    (&self.tasks[rows[0].0.request], &mut self.replies[rows[0].0.request]);
                let (mut expansions, mut places) =
                    (Expansions::zeros(rows.len(), task.scan.rows.columns()), Vec::new());
                for &(Row { row, .. }, lane) in rows {
                    if std::mem::replace(&mut reply.is_read[row], true) {
                        continue;
                    }
                    let squares =
                        sums.squares.each_ref().map(|it| called.product.sums(it[reader])[lane]);
                    let sums = RowSums {
                        called: &of_called[lane..],
                        uncalled: &of_uncalled[lane..],
                        stride: called.lanes,
                        squares: joined_squares(squares, task.scan.factor_totals[1]),
                    };
                    let asked = task.points[row].mean;
                    let mean =
                        asked.is_nan().then(|| counted(task.scan, lane)).flatten().unwrap_or(asked);
                    let to = expansions.row_mut(places.len());
                    sums.expand(task.scan, &records[lane], (mean, products), to);
                    places.push(row);
                }
                reply.parts.push(self.packer.pack_first(&expansions, task.own_columns, &places));
            }
        }
    }

    /// Reads all other rows that the planes can serve. Returns `None` if a record does not decode.
    pub(super) fn finish<V: Register>(mut self, buffers: &mut Buffers) -> Option<Vec<FirstReply>> {
        let tasks = self.tasks.iter().zip(&self.replies);
        let requests =
            tasks.map(|(task, reply)| task.request(task.scan.key, |row| !reply.is_read[row]));
        for Group { records, readers } in group(&Vec::from_iter(requests), can_read).0 {
            let purpose = Purpose { linear: &self.scans(&readers), ..Purpose::default() };
            let samples = self.tasks[0].chunk.sample_count() as usize;
            let survey = Survey::of::<V>(&records, samples, purpose, buffers)?;
            self.fill(survey.linear.as_ref()?, &records, &readers, |_, _| None);
            survey.finish(buffers);
        }
        Some(self.replies)
    }
}

/// The running sums of some scans that have the same key.
pub(super) struct LinearSums<'a> {
    /// The sums of the centred codes, and of the missing calls.
    planes: [PlaneSums<'a>; 2],
    /// For each plane of squares, each scan's column in the first product.
    squares: [Vec<usize>; 2],
}

impl<'a> LinearSums<'a> {
    /// Returns zeros for this many records, which must fill whole registers.
    pub(super) fn new(
        scans: &'a [&'a LinearColumns],
        lanes: usize,
        spare: &mut Vec<Aligned>,
    ) -> Self {
        // A record that has longer words is not read, so its sums do not matter.
        let centred = PlaneSlot { has_short_words: true, ..CENTRED };
        let mut planes = [centred, UNCALLED].map(|it| PlaneSums::new(it, scans, lanes));
        let squares = SQUARES.map(|plane| {
            let columns = scans.iter().map(|scan| (&scan.columns, scan.factor_columns[1]));
            planes[0].product.push(plane, columns.map(|(all, column)| (all, column..column + 1)))
        });
        let planes = planes.map(|sums| PlaneSums { product: sums.product.start(spare), ..sums });
        Self { planes, squares }
    }

    /// Adds one block, given all its registers and those that lack calls.
    pub(super) fn add<V: Register>(&mut self, planes: [&Planes<V>; 2]) {
        self.planes.iter_mut().zip(planes).for_each(|(sums, planes)| sums.add(planes));
    }

    /// Gives the memory back.
    pub(super) fn finish(self, spare: &mut Vec<Aligned>) {
        self.planes.into_iter().rev().for_each(|sums| sums.product.finish(spare));
    }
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
        let firsts = product.push(plane, sets.map(Columns::all));
        let zeros = |scan: &&LinearColumns| scan.shared.as_ref().map(|it| it.zeros(lanes));
        let left_out = scans.iter().map(|scan| zeros(scan).unwrap_or_default()).collect();
        Self { plane, scans, lanes, product, firsts, left_out }
    }

    fn add<V: Register>(&mut self, planes: &Planes<V>) {
        self.product.add(planes);
        for (scan, sums) in self.scans.iter().zip(&mut self.left_out) {
            let Some(shared) = &scan.shared else { continue };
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
