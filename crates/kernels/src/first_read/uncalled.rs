//! Lists the samples without a call in one span of some records, once for all scans.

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

/// The samples without a call, record after record.
#[derive(Default)]
pub(super) struct UncalledSamples {
    pub batches: Vec<Uncalled>,
    /// Where each record's batches start, and where the last one's end.
    starts: Vec<usize>,
}

impl UncalledSamples {
    /// Replaces the list by that of `span`, which holds these `samples` of the `records`.
    pub(super) fn list<V: Register>(
        &mut self,
        ancestry: &PreparedAncestry,
        (records, fits): (&[DenseRecord], &[DosageFit]),
        span: &DecodedSpan,
        samples: Range<usize>,
    ) {
        self.batches.clear();
        self.starts = vec![0];
        V::enabled(
            #[inline(always)]
            || {
                let mut places = [0; SPAN + 64];
                for (row, (record, fit)) in records.iter().zip(fits).enumerate() {
                    let unit = 1.0 / f64::from(record.denominator);
                    for places in find_uncalled::<V>(span.codes(row), samples.len(), &mut places)
                        .chunks(BATCH)
                    {
                        let mut batch = Uncalled {
                            samples: [u32::MAX; BATCH],
                            factors: [0.0; BATCH],
                            fitted: [0.0; BATCH],
                        };
                        for (i, &place) in places.iter().enumerate() {
                            let sample = samples.start + usize::from(place);
                            let (factor, fitted) = ancestry.factor_and_fitted(sample, fit);
                            (batch.samples[i], batch.factors[i], batch.fitted[i]) =
                                (sample as u32, factor.into(), fitted * unit);
                        }
                        self.batches.push(batch);
                    }
                    self.starts.push(self.batches.len());
                }
            },
        );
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
