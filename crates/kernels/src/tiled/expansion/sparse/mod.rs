//! Computes the first expansions of records that list their carriers.
//!
//! The [`sums`] over a record's carriers are taken for all scans in turn, which share what they gather. The
//! algebra that follows costs a small site more than those sums, so each task's [`rows`] go through it
//! together, one in each lane.

mod rows;
mod sums;

use cofit_genotypes::{Chunk, SimdLevel};
use cofit_regression::{PackedPart, Packer, Task, Work};

use self::rows::RowSums;
use self::sums::{CarrierColumns, Powers};
use super::MIN_SAMPLES_PER_LINEAR_CARRIER;
use super::moments::MIN_DEGREE;
use super::non_carriers::affordable_degrees;
use crate::simd::{SimdVector, Vectorised, dispatch};
use crate::tiled::Spares;
use crate::tiled::decoder::CarrierList;
use crate::tiled::design_rows::DesignRows;
use crate::tiled::visits::Genotype;

/// A first read, some of whose rows are still wanted.
pub(crate) struct SparseTask<'a> {
    pub chunk: &'a Chunk,
    pub rows: &'a DesignRows,
    pub task: &'a Task,
    /// Says for each row whether it has been computed.
    pub is_read: &'a mut [bool],
}

/// Computes those wanted rows for which it pays to visit only the carriers, for a mean of zero. Returns them
/// for each task, or `None` if a record does not decode.
pub(crate) fn expand_sparse(
    level: SimdLevel,
    tasks: &mut [SparseTask],
    (packer, spares): (&mut Packer, &mut Spares),
) -> Option<Vec<Option<PackedPart>>> {
    dispatch(level, SparseReads { tasks, packer, spares })
}

struct SparseReads<'a, 'b> {
    tasks: &'b mut [SparseTask<'a>],
    packer: &'b mut Packer,
    spares: &'b mut Spares,
}

/// One row whose carriers are visited.
#[derive(Clone, Copy)]
struct SparseRow<'a> {
    genotype: Genotype<'a>,
    /// The index of the row's task, and its place there.
    place: (usize, usize),
    /// The highest degree of the non-carriers' series that a logistic row can afford.
    degree: usize,
}

impl<'a> SparseTask<'a> {
    /// Returns one of the rows of the task with this `index`, if its carriers are to be visited.
    fn row(&self, index: usize, row: usize) -> Option<SparseRow<'a>> {
        let (&Self { chunk, rows, task, .. }, place) = (self, (index, row));
        let Work::Expand(points) = task.work() else { return None };
        let genotype = Genotype::new(rows, chunk, task.variants()[row], points[row].mean);
        let degree = if rows.family.is_quantitative() {
            (genotype.carrier_count? * MIN_SAMPLES_PER_LINEAR_CARRIER <= rows.samples).then_some(0)
        } else {
            let degrees = affordable_degrees(&genotype, false).filter(|_| !points[row].exact);
            degrees.take_while(|&degree| degree <= MIN_DEGREE + 1).last()
        };
        Some(SparseRow { genotype, place, degree: degree? })
    }
}

impl Vectorised for SparseReads<'_, '_> {
    type Output = Option<Vec<Option<PackedPart>>>;

    fn run<V: SimdVector<Real = f32>>(self) -> Self::Output {
        let (mut all, mut sums) = (Vec::new(), Vec::new());
        for (index, task) in self.tasks.iter_mut().enumerate() {
            let start = all.len();
            let wanted = (0..task.is_read.len()).filter(|&row| !task.is_read[row]);
            all.extend(wanted.filter_map(|row| task.row(index, row)));
            all[start..].iter().for_each(|row| task.is_read[row.place.1] = true);
            sums.push(RowSums::new(task.rows, all.len() - start));
        }
        let mut order = Vec::from_iter(all.iter());
        order.sort_by_key(|row| row.genotype.variant);
        let (mut columns, mut powers) =
            (self.spares.take::<CarrierColumns<V>>(), self.spares.take::<Powers<V>>());
        let mut logistic = Vec::new();
        for alike in order.chunk_by(|a, b| a.genotype.is_like(&b.genotype)) {
            let first = &alike[0].genotype;
            let list = CarrierList::of(first.chunk, first.variant)?;
            columns.set_values(first, &list);
            logistic.clear();
            for &row in alike {
                if row.genotype.rows.family.is_binary() {
                    logistic.push(row);
                    continue;
                }
                let sums = &mut sums[row.place.0];
                sums.push_projection(row, columns.project_exactly(&row.genotype, &list));
            }
            add_logistic((&mut columns, &mut powers), &logistic, &list, &mut sums);
        }
        self.spares.put(columns);
        self.spares.put(powers);
        let finish = |(sums, task): (RowSums, &SparseTask)| {
            sums.expand::<V>(task.task.own_columns(), self.packer)
        };
        Some(sums.into_iter().zip(&*self.tasks).map(finish).collect())
    }
}

/// Adds the sums of some logistic `rows` of one record to those of their tasks.
fn add_logistic<V: SimdVector<Real = f32>>(
    (columns, powers): (&mut CarrierColumns<V>, &mut Powers<V>),
    rows: &[&SparseRow],
    list: &CarrierList,
    sums: &mut [RowSums],
) {
    let Some(first) = rows.first() else { return };
    columns.gather_shared(first.genotype.rows, &list.indices);
    for turn in 0..=rows.len() {
        let last = turn.checked_sub(1).map(|turn| rows[turn]);
        let [row, next] = [turn, turn + 1].map(|turn| rows.get(turn).map(|row| &row.genotype));
        let second_pass = last.map(|last| (last.genotype.rows, &mut *powers));
        let projection = columns.sweep(list, second_pass, row, next.map(|next| next.rows));
        if let Some(last) = last {
            sums[last.place.0].push_powers(powers.finish());
        }
        if let Some((row, projection)) = rows.get(turn).zip(projection) {
            powers.start(sums[row.place.0].push_projection(row, projection));
        }
    }
}
