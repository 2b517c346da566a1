//! Counts each scan's calls, dosages and carriers, with one decoding of a record for all scans.

use cofit_core::VariantIndex;
use cofit_genotypes::Chunk;
use cofit_regression::DosageCounts;
use cofit_regression::linalg::lanes::LANES;

use super::Buffers;
use super::counted_samples::{CountedSamples, SetSums};
use super::group::{Group, Request, group};
use super::linear::{LinearColumns, LinearReads};
use super::sparse_counts::SparseCounting;
use super::survey::{Purpose, Survey};
use super::task::FirstReadColumns;
use crate::simd::dispatch;
use crate::simd::register::Register;

/// Asks for some variants' counts.
pub(crate) struct CountTask<'a> {
    pub chunk: &'a Chunk,
    pub variants: &'a [VariantIndex],
    pub samples: &'a CountedSamples,
    /// Carriers are counted up to this number.
    pub enough: u32,
    /// Whether the samples are all that the scan analyses.
    pub counts_all: bool,
    /// The scan's columns, if a first read will follow. A logistic one's regressions are computed on the way.
    pub scan: Option<&'a FirstReadColumns>,
}

/// Returns each task's counts, or `None` if a record does not decode. Those of the `linear` reads that are of
/// the same scans and records are taken on the way.
///
/// The counted carriers are zero, unless the variation has proved that the site's limit allows them all.
pub(super) fn count<V: Register>(
    tasks: &[CountTask],
    linear: &mut LinearReads,
    buffers: &mut Buffers,
) -> Option<Vec<Vec<DosageCounts>>> {
    let requests = Vec::from_iter(tasks.iter().map(|task| Request {
        chunk: task.chunk,
        key: task.samples.subset.members.key,
        scan: std::ptr::from_ref(task.samples).addr(),
        variants: task.variants.iter().copied().enumerate().collect(),
    }));
    let (groups, sparse) = group(&requests, |_| true);
    let zeros = |task: &CountTask| vec![DosageCounts::default(); task.variants.len()];
    let mut replies = Vec::from_iter(tasks.iter().map(zeros));
    for group in &groups {
        count_dense::<V>(tasks, group, (&mut replies, linear), buffers)?;
    }
    dispatch(
        V::LEVEL,
        SparseCounting {
            tasks,
            records: &sparse,
            replies: &mut replies,
            buffers: &mut buffers.sparse,
        },
    )?;
    for (task, reply) in tasks.iter().zip(&mut replies) {
        for counts in reply {
            counts.away_from_zero = counts.away_from_zero.min(task.enough);
            counts.away_from_two = counts.away_from_two.min(task.enough);
            let carriers = counts.carriers();
            counts.counted_carriers =
                if counts.counted_carriers >= carriers { carriers } else { 0 };
        }
    }
    Some(replies)
}

fn count_dense<V: Register>(
    tasks: &[CountTask],
    group: &Group,
    (replies, linear): (&mut [Vec<DosageCounts>], &mut LinearReads),
    buffers: &mut Buffers,
) -> Option<()> {
    let readers = || group.readers.iter().map(|rows| &tasks[rows[0].0.request]);
    let sets = &Vec::from_iter(readers().map(|task| task.samples));
    let enough = group.readers.iter().flatten().map(|(row, _)| tasks[row.request].enough).max()?;
    let ancestry = readers().find_map(|task| match task.scan? {
        FirstReadColumns::Logistic(scan) => Some(&*scan.ancestry),
        FirstReadColumns::Linear(_) => None,
    });
    let ancestry =
        ancestry.filter(|it| group.records.iter().any(|one| it.recall(one.checksum).is_none()));
    let beside = linear.beside(tasks, group);
    let purpose = Purpose { sets, enough, ancestry, linear: &linear.scans(&beside) };
    let survey =
        Survey::of::<V>(&group.records, sets[0].subset.members.flags.len(), purpose, buffers)?;
    for (record, fit) in group.records.iter().zip(survey.fits()) {
        ancestry?.remember(record.checksum, fit);
    }
    let (sums, lanes) = (&mut SetSums::default(), group.records.len());
    let mut all = Vec::with_capacity(lanes.div_ceil(LANES));
    let mut means = vec![None; if beside.is_empty() { 0 } else { sets.len() * lanes }];
    for (set, rows) in group.readers.iter().enumerate() {
        all.clear();
        V::enabled(
            #[inline(always)]
            || {
                for first in (0..lanes).step_by(LANES) {
                    all.push(survey.counts(set, first, sums));
                }
            },
        );
        for &(row, lane) in rows {
            let mut counts = all.as_flattened()[lane];
            // The variation is that of the codes, which only approximate floats.
            counts.counted_carriers *= u32::from(!group.records[lane].has_fractions());
            replies[row.request][row.row] = counts;
            if group.records[lane].has_missing && !beside.is_empty() {
                means[set * lanes + lane] = Some(counts.mean());
            }
        }
    }
    let counted = |scan: &LinearColumns, lane: usize| {
        let is_scan = |task: &CountTask| {
            task.counts_all
                && matches!(task.scan, Some(FirstReadColumns::Linear(it)) if std::ptr::eq(it, scan))
        };
        readers().enumerate().filter(|it| is_scan(it.1)).find_map(|it| means[it.0 * lanes + lane])
    };
    linear.fill::<V>(&survey, &beside, counted);
    survey.finish(buffers);
    Some(())
}
