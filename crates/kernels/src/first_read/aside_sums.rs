//! Adds the samples that are [set aside](super::aside) to a first read's sums, without rounding.

use std::ops::Range;

use bytemuck::cast;

use super::ancestry::DosageFit;
use super::aside::{AsideSamples, BATCH, Batch};
use super::expansion::{RowSums, SumValues};
use super::group::Group;
use super::recipe::mean_derivatives;
use super::records::{DecodedSpan, SPAN};
use super::scan::ScanColumns;
use super::task::FirstReadTask;
use crate::simd::register::Register;
use crate::simd::{SimdVector, Vectorised, dispatch};
use crate::tiled::{DesignRows, NullSamples};

/// The number of samples from which those set aside are added together. With 1% of them, a span alone would spend
/// most of its time in starting and finishing each row's loops.
const STRETCH: usize = 16 * SPAN;
/// The number of powers of h in Γ.
const POWERS: usize = 3;

/// The sums over the samples that are set aside, for each row of a group.
pub(super) struct AsideSums<'a> {
    tasks: &'a [FirstReadTask<'a, ScanColumns>],
    group: &'a Group<'a>,
    fits: &'a [DosageFit],
    /// The sums of each reader's rows that have any. They are empty if no record has such.
    sums: Vec<Vec<Option<Box<SumValues>>>>,
    aside: AsideSamples,
    /// What one row's samples add to each power's part of Γ, for each unit of their z.
    factors: Vec<[[f64; BATCH]; POWERS]>,
}

impl<'a> AsideSums<'a> {
    pub(super) fn new(
        tasks: &'a [FirstReadTask<'a, ScanColumns>],
        group: &'a Group<'a>,
        fits: &'a [DosageFit],
    ) -> Self {
        let (mut sums, factors) = (Vec::new(), Vec::new());
        if group.records.iter().zip(fits).any(|(record, fit)| fit.sets_aside(record)) {
            sums.extend(group.readers.iter().map(|rows| vec![None; rows.len()]));
        }
        Self { tasks, group, fits, sums, aside: AsideSamples::default(), factors }
    }

    /// Takes those to be set aside out of `span`, which holds these `samples` of the records numbered `lanes`. Spans must come in order, and
    /// each one's lanes too.
    pub(super) fn take<V: Register>(
        &mut self,
        span: &mut DecodedSpan,
        lanes: Range<usize>,
        samples: Range<usize>,
    ) {
        if self.sums.is_empty() {
            return;
        }
        let ancestry = &self.tasks[self.group.readers[0][0].0.request].scan.ancestry;
        let ends_stretch = lanes.end == self.group.records.len()
            && (samples.end.is_multiple_of(STRETCH) || samples.end == ancestry.samples);
        let records = (&self.group.records[..], self.fits);
        self.aside.extend::<V>(ancestry, records, (span, lanes), samples);
        if ends_stretch {
            dispatch(V::LEVEL, &mut *self);
            self.aside.clear();
        }
    }

    /// Adds the sums of one reader's rows at these `places` to those over the samples in the planes.
    pub(super) fn complete(
        &mut self,
        reader: usize,
        places: &[Option<usize>],
        called: &mut RowSums,
    ) {
        let Some(rows) = self.sums.get_mut(reader) else { return };
        let scan = self.tasks[self.group.readers[reader][0].0.request].scan;
        for (lane, place) in places.iter().enumerate() {
            let Some(mut sums) = place.and_then(|place| rows[place].take()) else { continue };
            // The sums so far are products with the scan's sources.
            sums.gamma.iter_mut().for_each(|sums| scan.rows.to_basis_products(sums));
            called.values.add(lane, &sums);
        }
    }
}

impl Vectorised for &mut AsideSums<'_> {
    type Output = ();

    /// Adds the listed samples to every row.
    fn run<V: SimdVector<Real = f32>>(self) {
        let AsideSums { tasks, group, sums, aside, factors, .. } = self;
        let most = aside.records().map(<[_]>::len).max();
        factors.resize(factors.len().max(most.unwrap_or(0)), [[0.0; BATCH]; POWERS]);
        for (reader, (rows, sums)) in group.readers.iter().zip(sums).enumerate() {
            let upcoming =
                group.readers.get(reader + 1).map(|rows| &*tasks[rows[0].0.request].scan.rows);
            let scan = tasks[rows[0].0.request].scan;
            scan.rows.fetch(aside.records().flatten().map(|batch| &batch.samples));
            for (&(row, lane), sums) in rows.iter().zip(sums) {
                let row = AsideRow {
                    rows: &scan.rows,
                    upcoming,
                    mean: tasks[row.request].points[row.row].mean,
                    batches: aside.of(lane),
                };
                if !row.batches.is_empty() {
                    let zeros = || {
                        let mut zeros = Box::<SumValues>::default();
                        zeros.clear(scan.rows.columns());
                        zeros
                    };
                    row.add::<V::Wide>(factors, sums.get_or_insert_with(zeros));
                }
            }
        }
    }
}

/// One row's samples that are set aside, in one stretch.
struct AsideRow<'a> {
    rows: &'a DesignRows,
    /// The next scan's rows, which are prefetched.
    upcoming: Option<&'a DesignRows>,
    mean: f64,
    batches: &'a [Batch],
}

impl AsideRow<'_> {
    /// Adds the samples to `sums`.
    fn add<D: SimdVector<Real = f64>>(
        &self,
        factors: &mut [[[f64; BATCH]; POWERS]],
        sums: &mut SumValues,
    ) {
        D::enabled(
            #[inline(always)]
            || {
                self.add_scalars::<D>(factors, sums);
                let samples = self.batches.iter().map(|batch| &batch.samples);
                self.rows.add_products::<D, POWERS>(samples, factors, &mut sums.gamma);
            },
        );
    }

    /// Adds all but the covariates' entries of Γ, with a sample in each lane, and sets `factors`.
    #[inline(always)]
    fn add_scalars<D: SimdVector<Real = f64>>(
        &self,
        factors: &mut [[[f64; BATCH]; POWERS]],
        sums: &mut SumValues,
    ) {
        let zero = D::zeroed();
        let (mut phi, mut bounds, mut totals, mut largest) =
            ([zero; 5], [zero; 3], [zero; POWERS], zero);
        for (batch, factors) in self.batches.iter().zip(factors) {
            if let Some(upcoming) = self.upcoming {
                upcoming.prefetch_own(&batch.samples);
            }
            let NullSamples { sign, residual, weight, q_less_p, leverage } =
                self.rows.samples::<D>(&batch.samples);
            let dosage = cast::<_, D>(batch.filled).mul_add(D::of(self.mean), cast(batch.dosages));
            let h = (dosage - cast(batch.fitted)) * sign.abs();
            let ([c1, c2, c3, c4], h2) = (mean_derivatives(weight, q_less_p, D::of), h * h);
            let terms = [c1 * h, c2 * h2, c3 * h2 * h];
            largest = largest.max(h.abs());
            phi[0] = phi[0] + residual * (dosage - cast(batch.centres));
            for power in 0..POWERS {
                phi[1 + power] = phi[1 + power] + terms[power] * h;
                totals[power] = totals[power] + terms[power];
                factors[power] = cast(terms[power]);
            }
            let (squares, h4) = (terms[0] * h, h2 * h2);
            phi[4] = phi[4] + c4 * h * h4;
            bounds = [
                bounds[0] + squares * h4,
                bounds[1] + squares * leverage,
                bounds[2] + (squares - c1).max(zero) * leverage,
            ];
        }
        for (sum, part) in sums.phi[1..].iter_mut().zip(&phi) {
            *sum += part.total();
        }
        for (sum, bound) in sums.bounds.iter_mut().zip(&bounds) {
            *sum += bound.total();
        }
        for (gamma, total) in sums.gamma.iter_mut().zip(&totals) {
            gamma[0] += total.total();
        }
        for size in cast::<_, [f64; BATCH]>(largest) {
            sums.largest = if size > sums.largest { size } else { sums.largest };
        }
    }
}
