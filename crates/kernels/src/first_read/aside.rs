//! Takes the samples that the planes cannot hold out of some records, and lists them once for all scans.
//!
//! A sample without a call is *set aside* because its dosage is the scan's mean, which differs between scans.
//! So are a rare variant's few large dosages. The planes of the many small ones can then be far finer.

use std::ops::Range;

use bytemuck::cast_slice;
use cofit_genotypes::MISSING;

use super::ancestry::{DosageFit, PreparedAncestry};
use super::records::{DecodedSpan, DenseRecord, SPAN};
use crate::simd::register::Register;

/// The number of samples in a batch, which is that of the lanes in a float64 vector.
pub(super) const BATCH: usize = 8;

/// A variant is rare if its mean is at most this many dosages from a homozygote. Tuned for speed, as is the
/// next limit. Their ratio bounds the share of samples that are set aside.
const MAX_RARE_MEAN: f64 = 1.0 / 64.0;
/// A rare variant's planes hold the dosages that are at most this far from that homozygote.
const MAX_KEPT_DOSAGE: f64 = 1.0 / 8.0;

/// Returns the least and the greatest code that the planes hold, if a record with this `mean` code is rare.
/// A sparse record is in the planes only because it lists too many samples to add them one by one.
pub(super) fn kept_codes(record: &DenseRecord, mean: f64) -> Option<[u16; 2]> {
    let (one, two) = (f64::from(record.denominator), 2 * record.denominator);
    let most = (MAX_KEPT_DOSAGE * one) as u16;
    let is_rare = mean.min(2.0 * one - mean) <= MAX_RARE_MEAN * one && record.has_dense_codes();
    is_rare.then(|| if mean < one { [0, most] } else { [two - most, two] })
}

/// Some of one record's samples that are set aside. A last batch is padded with samples beyond the store.
pub(super) struct Batch {
    pub samples: [u32; BATCH],
    /// Each one's dosage is this one, plus the scan's mean times `filled`. Both are halved if they must be.
    pub dosages: [f64; BATCH],
    pub filled: [f64; BATCH],
    /// What the variant's regression gives each, in dosages.
    pub fitted: [f64; BATCH],
    /// The dosage that the plane of codes has for each, halved likewise.
    pub centres: [f64; BATCH],
}

impl Batch {
    const NOBODY: Self = Self {
        samples: [u32::MAX; BATCH],
        dosages: [0.0; BATCH],
        filled: [0.0; BATCH],
        fitted: [0.0; BATCH],
        centres: [0.0; BATCH],
    };
}

/// The samples that are set aside. It has each record's batches, and the number of samples in them.
#[derive(Default)]
pub(super) struct AsideSamples(Vec<(Vec<Batch>, usize)>);

impl AsideSamples {
    /// Notes the samples to be set aside in `span`, which holds these `samples` of the records numbered `lanes`.
    /// It leaves missing codes in their place.
    pub(super) fn extend<V: Register>(
        &mut self,
        ancestry: &PreparedAncestry,
        (records, fits): (&[DenseRecord], &[DosageFit]),
        (span, lanes): (&mut DecodedSpan, Range<usize>),
        samples: Range<usize>,
    ) {
        self.0.resize_with(records.len(), Default::default);
        V::enabled(
            #[inline(always)]
            || {
                let mut places = [0; SPAN + 64];
                for (row, lane) in
                    lanes.enumerate().filter(|it| fits[it.1].sets_aside(&records[it.1]))
                {
                    let (batches, count) = &mut self.0[lane];
                    let unit = 1.0 / f64::from(records[lane].denominator);
                    let (codes, kept) =
                        (span.codes(row), fits[lane].kept.unwrap_or([0, MISSING - 1]));
                    for &place in find_others::<V>((codes, kept), samples.len(), &mut places) {
                        let (sample, i) = (samples.start + usize::from(place), *count % BATCH);
                        batches.extend((i == 0).then_some(Batch::NOBODY));
                        let (factor, fitted) = ancestry.factor_and_fitted(sample, &fits[lane]);
                        let batch = &mut batches[*count / BATCH];
                        (batch.samples[i], batch.fitted[i]) = (sample as u32, fitted * unit);
                        batch.centres[i] = f64::from(factor) * f64::from(fits[lane].centre) * unit;
                        match span.take((row, &records[lane]), place.into()) {
                            None => batch.filled[i] = factor.into(),
                            Some(code) => batch.dosages[i] = f64::from(factor) * code * unit,
                        }
                        *count += 1;
                    }
                }
            },
        );
    }

    /// Returns the batches of one record.
    pub(super) fn of(&self, record: usize) -> &[Batch] {
        &self.0[record].0
    }

    /// Iterates over the batches of each record.
    pub(super) fn records(&self) -> impl Iterator<Item = &[Batch]> {
        self.0.iter().map(|(batches, _)| &batches[..])
    }

    /// Forgets all samples, and keeps their memory.
    pub(super) fn clear(&mut self) {
        for (batches, count) in &mut self.0 {
            batches.clear();
            *count = 0;
        }
    }
}

/// Lists the places of the codes outside a range among the first `count` of a span, and returns them.
#[inline(always)]
fn find_others<'a, V: Register>(
    (codes, [least, greatest]): (&[u16], [u16; 2]),
    count: usize,
    places: &'a mut [u16; SPAN + 64],
) -> &'a [u16] {
    // With the least code moved to the least signed word, one comparison serves.
    let [origin, last] =
        [least, greatest - least].map(|it| V::splat(u32::from(it ^ 0x8000) * 0x1_0001));
    let mut found = 0;
    for (first, codes) in (0..count as u16).step_by(64).zip(codes.as_chunks::<64>().0) {
        let mut bits = 0u64;
        for (number, codes) in cast_slice::<_, V>(codes).iter().enumerate() {
            bits |= u64::from(codes.sub_i16(origin).exceeds_i16(last).signs_i16())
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
