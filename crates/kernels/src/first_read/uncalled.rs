//! Lists the samples without a call in a stretch of some records, once for all scans.

use std::ops::Range;

use bytemuck::cast_slice;

use super::ancestry::{DosageFit, PreparedAncestry};
use super::records::{DecodedSpan, DenseRecord, SPAN};
use crate::simd::register::Register;

/// The number of samples in a batch, which is that of the lanes in a float64 vector.
pub(super) const BATCH: usize = 8;

/// A batch of one record's samples without a call. A last one is padded with samples beyond the store.
pub(super) struct Uncalled {
    pub samples: [u32; BATCH],
    /// What each one's dosage is multiplied by.
    pub factors: [f64; BATCH],
    /// What the variant's regression gives each, in dosages.
    pub fitted: [f64; BATCH],
}

impl Uncalled {
    const NOBODY: Self =
        Self { samples: [u32::MAX; BATCH], factors: [0.0; BATCH], fitted: [0.0; BATCH] };
}

/// The samples without a call, record after record.
#[derive(Default)]
pub(super) struct UncalledSamples {
    /// Each record's batches that are still growing, and the number of samples in them.
    growing: Vec<(Vec<Uncalled>, usize)>,
    pub batches: Vec<Uncalled>,
    /// Where each record's batches start, and where the last one's end.
    starts: Vec<usize>,
}

impl UncalledSamples {
    /// Notes the samples without a call in `span`, which holds these `samples` of the records numbered `lanes`.
    pub(super) fn extend<V: Register>(
        &mut self,
        ancestry: &PreparedAncestry,
        (records, fits): (&[DenseRecord], &[DosageFit]),
        (span, lanes): (&DecodedSpan, Range<usize>),
        samples: Range<usize>,
    ) {
        self.growing.resize_with(records.len(), Default::default);
        V::enabled(
            #[inline(always)]
            || {
                let mut places = [0; SPAN + 64];
                for (row, lane) in lanes.enumerate().filter(|it| records[it.1].has_missing) {
                    let (batches, count) = &mut self.growing[lane];
                    let unit = 1.0 / f64::from(records[lane].denominator);
                    for &place in find_uncalled::<V>(span.codes(row), samples.len(), &mut places) {
                        let (sample, i) = (samples.start + usize::from(place), *count % BATCH);
                        batches.extend((i == 0).then_some(Uncalled::NOBODY));
                        let (factor, fitted) = ancestry.factor_and_fitted(sample, &fits[lane]);
                        let batch = &mut batches[*count / BATCH];
                        (batch.samples[i], batch.factors[i], batch.fitted[i]) =
                            (sample as u32, factor.into(), fitted * unit);
                        *count += 1;
                    }
                }
            },
        );
    }

    /// Replaces `batches` by the samples that have been noted since the last call.
    pub(super) fn collect(&mut self) {
        self.batches.clear();
        self.starts = vec![0];
        for (batches, count) in &mut self.growing {
            self.batches.append(batches);
            self.starts.push(self.batches.len());
            *count = 0;
        }
    }

    /// Returns the numbers of one record's batches.
    pub(super) fn of(&self, record: usize) -> Range<usize> {
        self.starts[record]..self.starts[record + 1]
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
