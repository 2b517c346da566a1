//! Runs the first read of logistic scans: for a group of records, one loop over the samples for all scans.

use bytemuck::cast_slice;
use cofit_regression::Precision;
use cofit_regression::linalg::lanes::{LANES, from_fn};

use super::ancestry::{DosageFit, PreparedAncestry};
use super::aside_sums::AsideSums;
use super::columns::BLOCK;
use super::cutter::PlaneCutter;
use super::expansion::{RecordLanes, RowSums, VariantSizes};
use super::group::{Group, Row, RowBlocks};
use super::planes::{PLANE_REGISTERS, Plane};
use super::product::{Planes, WINDOW_REGISTERS};
use super::records::{DenseRecord, SPAN};
use super::scan::ScanColumns;
use super::sums::GroupSums;
use super::survey::{Purpose, Survey};
use super::task::{FirstReadTask, FirstReply, start_vectors};
use super::{Buffers, sweeps};
use crate::simd::register::Register;

/// Reads a group's records and fills in its rows. Returns `None` if a record does not decode.
pub(super) fn read_group<V: Register>(
    tasks: &[FirstReadTask<ScanColumns>],
    group: &Group,
    replies: &mut [FirstReply],
    buffers: &mut Buffers,
) -> Option<()> {
    let ancestry = &*tasks[group.readers[0][0].0.request].scan.ancestry;
    let mut fits = fits::<V>(ancestry, &group.records, buffers)?;
    let wild = read::<V>(tasks, group, &fits, replies, buffers)?;
    if wild.is_empty() {
        return Some(());
    }
    // Without slopes, every residual fits in the planes.
    wild.iter().for_each(|&lane| fits[lane].slopes.fill(0.0));
    let fits = Vec::from_iter(wild.iter().map(|&lane| fits[lane].clone()));
    read::<V>(tasks, &group.among(&wild), &fits, replies, buffers)?.is_empty().then_some(())
}

/// Returns the records' regressions, which their counts have usually left behind.
fn fits<V: Register>(
    ancestry: &PreparedAncestry,
    records: &[DenseRecord],
    buffers: &mut Buffers,
) -> Option<Vec<DosageFit>> {
    let known: Option<Vec<_>> =
        records.iter().map(|record| ancestry.recall(record.checksum)).collect();
    known.or_else(|| {
        let purpose = Purpose { ancestry: Some(ancestry), ..Purpose::default() };
        let survey = Survey::of::<V>(records, ancestry.samples, purpose, buffers)?;
        let fits = survey.fits().collect();
        survey.finish(buffers);
        Some(fits)
    })
}

/// Reads a group's records and fills in its rows. Returns the records that have a residual too large for
/// the planes, whose rows it leaves alone.
fn read<V: Register>(
    tasks: &[FirstReadTask<ScanColumns>],
    group: &Group,
    fits: &[DosageFit],
    replies: &mut [FirstReply],
    Buffers { span, planes: buffer, spare, packer, .. }: &mut Buffers,
) -> Option<Vec<usize>> {
    let scans = Vec::from_iter(group.readers.iter().map(|rows| tasks[rows[0].0.request].scan));
    let (ancestry, mut records) = (&*scans[0].ancestry, group.records.clone());
    let registers = records.chunks(V::LANES).zip(fits.chunks(V::LANES));
    let terms = || scans.iter().flat_map(|it| &it.terms).filter(|it| !it.columns.is_empty());
    let wanted = from_fn(|plane| terms().any(|it| it.term.plane == Plane::Rounded(plane)));
    let mut cutters = Vec::from_iter(
        registers.map(|(records, fits)| PlaneCutter::<V>::new(records, fits, wanted)),
    );
    let mut sums = GroupSums::new::<V>(&scans, records.len(), spare);
    let mut aside = AsideSums::new(tasks, group, fits);
    buffer.grow::<V>(cutters.len() * PLANE_REGISTERS + WINDOW_REGISTERS);

    for start in (0..ancestry.samples).step_by(SPAN) {
        let end = ancestry.samples.min(start + SPAN);
        for (sweep, lanes) in sweeps::<V>(records.len(), scans.len()) {
            span.decode::<V>(&mut records[lanes.clone()], end - start)?;
            aside.take::<V>(span, lanes.clone(), start..end);
            let has_fractions = records[lanes.clone()].iter().any(DenseRecord::has_fractions);
            for block in start / BLOCK..end.div_ceil(BLOCK) {
                let buffers = buffer.view_mut().chunks_exact_mut(PLANE_REGISTERS);
                for (register, (cutter, buffer)) in
                    cutters[sweep.clone()].iter_mut().zip(buffers).enumerate()
                {
                    cutter.cut(
                        ancestry,
                        (span, register, block),
                        has_fractions,
                        (buffer, sums.sampled_planes(sweep.start + register)),
                    );
                }
                let planes = Planes {
                    buffers: buffer.view(),
                    stride: PLANE_REGISTERS,
                    block,
                    registers: sweep.clone(),
                };
                sums.add(&planes, &cutters[sweep.clone()], has_fractions);
            }
        }
    }

    let largest_squares = Vec::from_iter(cutters.iter().map(|cutter| cutter.largest_square));
    let sizes = group.records.iter().zip(fits).zip(cast_slice::<V, f32>(&largest_squares));
    let sizes = Vec::from_iter(
        sizes.map(|((record, fit), &square)| VariantSizes::new(record.denominator, fit, square)),
    );
    let is_wild = Vec::from_iter((0..records.len()).map(|lane| {
        let limit = fits[lane].range.limit / f64::from(records[lane].denominator);
        sizes[lane].largest > limit || sizes[lane].largest.is_nan()
    }));
    let blocks = sizes.chunks(LANES).zip(fits.chunks(LANES));
    let blocks = Vec::from_iter(blocks.map(|(sizes, fits)| RecordLanes::new(sizes, fits)));
    let (mut row_sums, mut vectors) = (RowSums::default(), Vec::new());
    let mut row_blocks = RowBlocks::default();
    for (reader, rows) in group.readers.iter().enumerate() {
        let (scan, scan_sums, mut done) = (scans[reader], sums.of::<V>(reader), 0);
        start_vectors(&scan.summary, &mut vectors);
        for own in rows.chunk_by(|a, b| a.0.request == b.0.request) {
            let (task, reply) = (&tasks[own[0].0.request], &mut replies[own[0].0.request]);
            let tame = (done..).zip(own).filter(|(_, (_, lane))| !is_wild[*lane]);
            let tame = tame.map(|(place, &(Row { row, .. }, lane))| {
                reply.is_read[row] = true;
                (place, lane)
            });
            done += own.len();
            for (first, places) in row_blocks.of(records.len(), tame) {
                V::enabled(
                    #[inline(always)]
                    || {
                        let block = &blocks[first / LANES];
                        row_sums.set(scan, block, &scan_sums, first);
                        aside.complete(reader, &places, &mut row_sums);
                        let mut scalars = row_sums.expand(scan, block, &mut vectors);
                        let rows = from_fn(|lane| places[lane].map(|place| rows[place].0.row));
                        let precision = Precision::at_null(scalars.phi[2], scan.rows.sample_share);
                        packer.push(rows, (&mut scalars, &vectors), (&precision, task.own_columns));
                    },
                );
            }
            reply.parts.push(packer.finish());
        }
    }
    sums.finish(spare);
    Some((0..records.len()).filter(|&lane| is_wild[lane]).collect())
}
