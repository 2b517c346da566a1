//! Adds the samples without a call to a first read's sums, without rounding.
//!
//! Their dosage is the scan's pooled mean, which differs between scans. So they cannot be in the planes.

use std::ops::Range;

use bytemuck::{cast_slice, pod_read_unaligned};
use cofit_core::Family;

use super::ancestry::DosageFit;
use super::expansion::{RowSums, SumValues};
use super::group::Group;
use super::read::FirstReadTask;
use super::recipe::mean_derivatives;
use super::records::{DecodedSpan, SPAN};
use crate::simd::register::Register;
use crate::tiled::{BasisRows, NullSample};

/// A sample's row is prefetched this many samples before it is used. Tuned with 2% of the calls missing.
const PREFETCH_SAMPLES: usize = 32;

/// A sample without a call.
struct Uncalled {
    sample: u32,
    /// What its dosage is multiplied by.
    factor: f32,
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
    /// The samples without a call in the current span, record after record.
    uncalled: Vec<Uncalled>,
    /// Where each record's start, and where the last one's end.
    starts: Vec<usize>,
    factors: Box<[[f64; 3]; SPAN]>,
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
            uncalled: Vec::new(),
            starts: Vec::new(),
            factors: Box::new([[0.0; 3]; SPAN]),
        }
    }

    /// Adds the `samples` that `span` holds, for the records numbered `lanes`.
    pub(super) fn add<V: Register>(
        &mut self,
        span: &DecodedSpan,
        lanes: Range<usize>,
        samples: Range<usize>,
    ) {
        let Self { tasks, group, fits, sums, uncalled, starts, factors } = self;
        if !group.records[lanes.clone()].iter().any(|record| record.has_missing) {
            return;
        }
        let ancestry = &tasks[group.readers[0][0].0.request].scan.ancestry;
        let unit = |lane: usize| 1.0 / f64::from(group.records[lane].denominator);
        uncalled.clear();
        starts.clear();
        V::enabled(
            #[inline(always)]
            || {
                let mut places = [0; SPAN + 64];
                for lane in lanes.clone() {
                    starts.push(uncalled.len());
                    let (unit, codes) = (unit(lane), span.codes(lane - lanes.start));
                    let places = find_uncalled::<V>(codes, samples.len(), &mut places);
                    uncalled.extend(places.iter().map(|&place| {
                        let sample = samples.start + usize::from(place);
                        let (factor, fitted) = ancestry.factor_and_fitted(sample, &fits[lane]);
                        Uncalled { sample: sample as u32, factor, fitted: fitted * unit }
                    }));
                }
                starts.push(uncalled.len());
            },
        );
        for (rows, sums) in group.readers.iter().zip(sums) {
            let scan = tasks[rows[0].0.request].scan;
            uncalled
                .iter()
                .take(PREFETCH_SAMPLES)
                .for_each(|one| scan.rows.prefetch(one.sample as usize));
            for (&(row, lane), sums) in
                rows.iter().zip(sums).filter(|(row, _)| lanes.contains(&row.1))
            {
                let (start, end) = (starts[lane - lanes.start], starts[lane - lanes.start + 1]);
                let row = UncalledRow {
                    rows: &scan.rows,
                    mean: tasks[row.request].points[row.row].mean,
                    intercept: f64::from(fits[lane].intercept) * unit(lane),
                    uncalled: &uncalled[start..end],
                    upcoming: uncalled.get(start + PREFETCH_SAMPLES..).unwrap_or_default(),
                };
                V::enabled(
                    #[inline(always)]
                    || match scan.family {
                        _ if row.uncalled.is_empty() => {}
                        Family::Linear => row.add::<V, 1>(factors, sums),
                        Family::Logistic => row.add::<V, 3>(factors, sums),
                    },
                );
            }
        }
    }

    /// Adds the sums of one reader's row number `place` to those over the samples with a call.
    pub(super) fn complete(&self, reader: usize, place: usize, called: &mut RowSums) {
        if let Some(sums) = self.sums.get(reader) {
            called.values.add(&sums[place]);
        }
    }
}

/// Lists the places of the missing codes among the first `count` of a span, and returns them.
#[inline(always)]
fn find_uncalled<'a, V: Register>(
    codes: &[u16],
    count: usize,
    places: &'a mut [u16; SPAN + 64],
) -> &'a [u16] {
    let mut found = 0;
    for (first, codes) in (0..count as u16).step_by(64).zip(codes.as_chunks::<64>().0) {
        let mut bits = 0u64;
        for (number, codes) in cast_slice::<_, V>(codes).iter().enumerate() {
            bits |= u64::from(codes.equals_i16(V::splat(u32::MAX)).signs_i16())
                << (2 * V::LANES * number);
        }
        // Four places are written at a time, however few there are, which spares most wrong branches.
        let fours = places[found..].as_chunks_mut::<4>().0;
        found += bits.count_ones() as usize;
        for four in fours {
            for place in four {
                *place = first + bits.trailing_zeros() as u16;
                bits &= bits.wrapping_sub(1);
            }
            if bits == 0 {
                break;
            }
        }
    }
    let places = &places[..found];
    if count == SPAN {
        places
    } else {
        &places[..places.partition_point(|&place| usize::from(place) < count)]
    }
}

/// One row's samples without a call, in one span.
struct UncalledRow<'a> {
    rows: &'a BasisRows,
    mean: f64,
    /// The intercept of the variant's regression, in dosages.
    intercept: f64,
    uncalled: &'a [Uncalled],
    /// The samples to prefetch, one for each of `uncalled`.
    upcoming: &'a [Uncalled],
}

impl UncalledRow<'_> {
    /// Adds the samples to `sums`. Γ has this many `POWERS` of h, and `factors` is working memory.
    #[inline(always)]
    fn add<V: Register, const POWERS: usize>(
        &self,
        factors: &mut [[f64; 3]; SPAN],
        sums: &mut SumValues,
    ) {
        let (mut phi, mut bounds, mut largest) = (sums.phi, sums.bounds, sums.largest);
        let mut totals = [0.0; POWERS];
        for (number, (one, factors)) in self.uncalled.iter().zip(factors.iter_mut()).enumerate() {
            if let Some(later) = self.upcoming.get(number) {
                self.rows.prefetch(later.sample as usize);
            }
            let NullSample { sign, residual, weight, q_less_p, leverage } =
                self.rows.sample(one.sample as usize);
            let dosage = f64::from(one.factor) * self.mean;
            let h = (dosage - one.fitted) * sign.abs();
            let ([c1, c2, c3, c4], h2) = (mean_derivatives(weight, q_less_p), h * h);
            let terms = [c1 * h, c2 * h2, c3 * h2 * h];
            largest = if h.abs() > largest { h.abs() } else { largest };
            phi[1] += residual * (dosage - self.intercept);
            for power in 0..POWERS {
                phi[2 + power] += terms[power] * h;
                totals[power] += terms[power];
                factors[power] = terms[power] * sign;
            }
            if POWERS > 1 {
                let (slope, squares, h4) = (c2 * h * leverage, terms[0] * h, h2 * h2);
                phi[5] += c4 * h * h4;
                let more = [squares * h4, slope.abs(), slope, squares * leverage];
                bounds = [
                    bounds[0] + more[0],
                    bounds[1] + more[1],
                    bounds[2] + more[2],
                    bounds[3] + more[3],
                ];
            }
        }
        (sums.phi, sums.bounds, sums.largest) = (phi, bounds, largest);
        for (gamma, total) in sums.gamma.iter_mut().zip(totals) {
            gamma[0] += total * self.rows.constant();
        }

        let end = BasisRows::FIRST_COLUMN + self.rows.columns();
        for start in (0..end).step_by(V::LANES) {
            let mut products = [[V::zeroed(); 2]; POWERS];
            for (one, factors) in self.uncalled.iter().zip(factors.iter()) {
                let row = &self.rows.row(one.sample as usize)[start..][..V::LANES];
                let [low, high] = pod_read_unaligned::<V>(cast_slice(row)).f32_to_f64();
                for (sums, &factor) in products.iter_mut().zip(factors) {
                    let factor = V::splat_f64(factor);
                    *sums = [low.fma_f64(factor, sums[0]), high.fma_f64(factor, sums[1])];
                }
            }
            let entries = start.max(BasisRows::FIRST_COLUMN + 1)..end.min(start + V::LANES);
            for (gamma, products) in sums.gamma.iter_mut().zip(products) {
                let products = &cast_slice::<V, f64>(&products)[entries.start - start..];
                let gamma = &mut gamma[entries.start - BasisRows::FIRST_COLUMN
                    ..entries.end - BasisRows::FIRST_COLUMN];
                gamma.iter_mut().zip(products).for_each(|(sum, product)| *sum += product);
            }
        }
    }
}
