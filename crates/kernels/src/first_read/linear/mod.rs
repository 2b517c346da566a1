//! The first read of linear scans, which multiplies their columns by the dosages' own codes.
//!
//! A linear model's likelihood is exactly quadratic, so it needs no point to expand around, and no powers of
//! a residual. The planes here are exact integers. Only the columns are rounded, to several digits, so the
//! sums serve even a row that asks for float64.

mod columns;
mod row;
mod shared;
mod sums;

use std::ptr;

use cofit_core::VariantIndex;
use cofit_genotypes::Chunk;
use cofit_regression::Packer;
use cofit_regression::linalg::lanes::from_fn;

pub(crate) use self::columns::LinearColumns;
use self::row::RowSums;
pub(super) use self::sums::LinearSums;
use super::Buffers;
use super::counts::CountTask;
use super::group::{Group, Row, RowBlocks, group};
use super::records::DenseRecord;
use super::survey::{Purpose, Survey};
use super::task::{FirstReadColumns, FirstReadTask, FirstReply, start_vectors};
use crate::simd::register::Register;

/// A read that directly follows its scan's count may ask for this mean, if its record [can be read](can_read). It
/// stands for the mean that the count finds.
pub(crate) const COUNTED_MEAN: f64 = f64::NAN;

/// Returns whether the record's codes are its dosages exactly.
pub(super) fn can_read(record: &DenseRecord) -> bool {
    !record.has_fractions()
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
            let mut found = Vec::with_capacity(rows.len());
            for (request, task) in
                self.tasks.iter().enumerate().filter(|it| ptr::eq(it.1.scan, scan))
            {
                found.extend(rows.iter().filter_map(|&(counted, lane)| {
                    let count = &counts[counted.request];
                    let variant = count.variants[counted.row];
                    let row = match task.variants.get(counted.row) == Some(&variant) {
                        true => counted.row,
                        false => task.variants.binary_search(&variant).ok()?,
                    };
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

    /// Fills in the rows of the `readers`, whose scans the `survey` has read. A row that asks for
    /// [`COUNTED_MEAN`] takes that of a reader and a record from `counted`.
    pub(super) fn fill<V: Register>(
        &mut self,
        survey: &Survey,
        readers: &Readers,
        counted: impl Fn(&LinearColumns, usize) -> Option<f64>,
    ) {
        let Some(sums) = &survey.linear else { return };
        let (mut row_sums, mut vectors) = (RowSums::default(), Vec::new());
        let mut blocks = RowBlocks::default();
        for (reader, rows) in readers.iter().enumerate() {
            for rows in rows.chunk_by(|a, b| a.0.request == b.0.request) {
                let (task, reply) =
                    (&self.tasks[rows[0].0.request], &mut self.replies[rows[0].0.request]);
                start_vectors(&task.scan.summary, &mut vectors);
                let rows = rows.iter().map(|&(Row { row, .. }, lane)| (row, lane));
                let unread = rows.filter(|it| !std::mem::replace(&mut reply.is_read[it.0], true));
                for (first, rows) in blocks.of(survey.records.len(), unread) {
                    let fill = |lane: usize| {
                        let asked = task.points[rows[lane]?].mean;
                        survey.records[first + lane].has_missing.then(|| {
                            let counted = asked.is_nan().then(|| counted(task.scan, first + lane));
                            counted.flatten().unwrap_or(asked)
                        })
                    };
                    let fills = from_fn(fill);
                    V::enabled(
                        #[inline(always)]
                        || {
                            sums.write(survey, (reader, first), &mut row_sums);
                            let records = (survey.denominators(first), fills);
                            let mut scalars = row_sums.expand(task.scan, records, &mut vectors);
                            self.packer.push(
                                rows,
                                (&mut scalars, &vectors),
                                (&Default::default(), task.own_columns),
                            );
                        },
                    );
                }
                reply.parts.push(self.packer.finish());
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
            self.fill::<V>(&survey, &readers, |_, _| None);
            survey.finish(buffers);
        }
        Some(self.replies)
    }
}
