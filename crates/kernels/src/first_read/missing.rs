//! Adds the samples without a call to a first read's sums, without rounding.
//!
//! Their dosage is the scan's pooled mean, which differs between scans. So they cannot be in the planes.

use std::ops::Range;

use cofit_core::Family;
use cofit_genotypes::MISSING;
use cofit_regression::linalg::add_scaled;

use super::ancestry::DosageFit;
use super::expansion::{RowSums, SumValues};
use super::group::Group;
use super::read::FirstReadTask;
use super::recipe::mean_derivatives;
use super::records::DecodedSpan;
use super::scan::ScanColumns;
use crate::simd::register::Register;
use crate::tiled::NullSample;

/// A sample without a call.
struct Uncalled {
    sample: usize,
    /// What its dosage is multiplied by.
    factor: f64,
    /// What the variant's regression gives it, in dosages.
    fitted: f64,
}

/// The sums over the samples without a call, for each row of a group.
pub(super) struct MissingCalls<'a> {
    tasks: &'a [FirstReadTask<'a>],
    group: &'a Group<'a>,
    fits: &'a [DosageFit],
    /// The sums of each reader's rows. They are empty if no record has a missing dosage.
    sums: Vec<Vec<SumValues>>,
    /// Each record's samples without a call, in the current span.
    uncalled: Vec<Vec<Uncalled>>,
}

impl<'a> MissingCalls<'a> {
    pub(super) fn new(
        tasks: &'a [FirstReadTask<'a>],
        group: &'a Group<'a>,
        fits: &'a [DosageFit],
    ) -> Self {
        let mut sums = Vec::new();
        if group.records.iter().any(|record| record.has_missing) {
            for rows in &group.readers {
                let mut zeros = SumValues::default();
                zeros.clear(tasks[rows[0].0.request].scan.summary.null_score.len());
                sums.push(vec![zeros; rows.len()]);
            }
        }
        Self {
            tasks,
            group,
            fits,
            sums,
            uncalled: group.records.iter().map(|_| Vec::new()).collect(),
        }
    }

    /// Adds the `samples` that `span` holds, for the records numbered `lanes`.
    pub(super) fn add<V: Register>(
        &mut self,
        span: &DecodedSpan,
        lanes: Range<usize>,
        samples: Range<usize>,
    ) {
        let Self { tasks, group, fits, sums, uncalled } = self;
        if !group.records[lanes.clone()].iter().any(|record| record.has_missing) {
            return;
        }
        let ancestry = &tasks[group.readers[0][0].0.request].scan.ancestry;
        V::enabled(
            #[inline(always)]
            || {
                for lane in lanes.clone().filter(|&lane| group.records[lane].has_missing) {
                    let unit = 1.0 / f64::from(group.records[lane].denominator);
                    uncalled[lane].clear();
                    for (first, codes) in samples
                        .clone()
                        .step_by(32)
                        .zip(span.codes(lane - lanes.start).as_chunks::<32>().0)
                    {
                        let mut bits = (0..32)
                            .fold(0u32, |bits, i| bits | u32::from(codes[i] == MISSING) << i);
                        while bits != 0 && first + (bits.trailing_zeros() as usize) < samples.end {
                            let sample = first + bits.trailing_zeros() as usize;
                            let (factor, fitted) = ancestry.factor_and_fitted(sample, &fits[lane]);
                            uncalled[lane].push(Uncalled { sample, factor, fitted: fitted * unit });
                            bits &= bits - 1;
                        }
                    }
                }
                for (rows, sums) in group.readers.iter().zip(sums) {
                    for (&(row, lane), sums) in
                        rows.iter().zip(sums).filter(|(row, _)| lanes.contains(&row.1))
                    {
                        let task = &tasks[row.request];
                        add_samples(task.scan, task.points[row.row].mean, &uncalled[lane], sums);
                    }
                }
            },
        );
    }

    /// Adds the sums of one reader's row number `place` to those over the samples with a call.
    pub(super) fn complete(&self, reader: usize, place: usize, called: &mut RowSums) {
        if let Some(sums) = self.sums.get(reader) {
            called.values.add(&sums[place]);
        }
    }
}

#[inline(always)]
fn add_samples(scan: &ScanColumns, mean: f64, uncalled: &[Uncalled], sums: &mut SumValues) {
    let SumValues { phi, gamma, bounds, largest } = sums;
    let z = &mut vec![0.0; scan.rows.columns()];
    uncalled.iter().for_each(|one| scan.rows.prefetch(one.sample));
    for &Uncalled { sample, factor, fitted } in uncalled {
        let Some(NullSample { residual, weight, q_less_p, leverage }) = scan.rows.sample(sample, z)
        else {
            continue;
        };
        let h = factor * mean - fitted;
        let [c1, c2, c3, c4] = mean_derivatives(weight, q_less_p);
        let (h2, h3) = (h * h, h * h * h);
        *largest = largest.max(h.abs());
        phi[1] += residual * factor * mean;
        phi[2] += c1 * h2;
        add_scaled(&mut gamma[0], c1 * h, z);
        if scan.family == Family::Logistic {
            add_scaled(&mut phi[3..], h3, &[c2, c3 * h, c4 * h2]);
            add_scaled(&mut gamma[1], c2 * h2, z);
            add_scaled(&mut gamma[2], c3 * h3, z);
            let slope = c2 * h * leverage;
            add_scaled(bounds, 1.0, &[c1 * h3 * h3, slope.abs(), slope, c1 * h2 * leverage]);
        }
    }
}
