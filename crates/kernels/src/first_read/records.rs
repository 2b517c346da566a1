//! Decodes dense records a span of samples at a time, and transposes them so that each vector lane
//! holds one variant.
//!
//! A dosage that is stored as a float becomes a 16-bit code and a *fraction* of a code. So all records
//! take the same path, and only the fractions need more. Codes that are too long are treated as floats.

use std::convert::identity;

use cofit_core::VariantIndex;
use cofit_genotypes::{Chunk, Dosages, FloatDecoder, MISSING, QuantisedDecoder};

use super::columns::BLOCK;
use crate::simd::register::{Aligned, MAX_REGISTER_LANES, Register};

/// The number of samples that are decoded at a time. With fewer, calling the decoder costs more than
/// decoding. With more, the codes crowd the L2 cache.
pub(super) const SPAN: usize = 4 * BLOCK;
/// The distance between two variants' decoded values. The padding spreads them over the cache's sets.
const ROW: usize = SPAN + 32;
/// A record's bytes are prefetched this many records ahead. Those that its decoder fetched during the last
/// span have been evicted by the product since. Tuned.
const PREFETCH_RECORDS: usize = 4;
/// The largest code of a dosage of 1, and that of a record of floats. With more, every column would lose a bit.
pub(super) const MAX_DENOMINATOR: u16 = 1 << 14;

/// A sparse record of codes is read as a dense one if it lists more than one sample in this many. Tuned for speed,
/// in `journal/first-read-roofline.md`: each listed sample costs each scan a cache miss.
const MIN_SAMPLES_PER_LISTED: usize = 32;

/// A variant whose record is dense, or is read as if it were.
#[derive(Clone)]
pub(super) struct DenseRecord<'a> {
    decoder: Decoder<'a>,
    /// The code of a dosage of 1.
    pub denominator: u16,
    /// The same in the store, if the record has codes there.
    stored_denominator: Option<u16>,
    pub has_missing: bool,
    /// The number of carriers among all the store's samples.
    pub carriers: u32,
    /// The record's checksum, which identifies its dosages.
    pub checksum: u128,
}

#[derive(Clone)]
enum Decoder<'a> {
    Codes(QuantisedDecoder<'a>),
    Floats(FloatDecoder<'a>),
    Listed(ListDecoder<'a>),
}

/// Spreads the codes of a sparse record over all samples.
#[derive(Clone)]
struct ListDecoder<'a> {
    chunk: &'a Chunk,
    variant: VariantIndex,
    /// The record, from the first call on.
    list: Option<Dosages>,
    /// The number of samples that are decoded, and of the listed ones among them.
    decoded: (usize, usize),
}

impl ListDecoder<'_> {
    fn next_codes(&mut self, to: &mut [u16]) -> Option<()> {
        if self.list.is_none() {
            self.chunk.decode(self.variant, self.list.insert(Dosages::default())).ok()?;
        }
        let Some(Dosages::Sparse { base, indices, codes, .. }) = &self.list else { return None };
        let (first, taken) = &mut self.decoded;
        to.fill(*base);
        for (&sample, &code) in indices[*taken..].iter().zip(&codes[*taken..]) {
            let Some(place) = to.get_mut((sample as usize).wrapping_sub(*first)) else { break };
            (*place, *taken) = (code, *taken + 1);
        }
        *first += to.len();
        Some(())
    }
}

impl<'a> DenseRecord<'a> {
    /// Starts decoding a variant. Returns `None` if its record lists few samples, or is absent or malformed.
    pub(super) fn of(chunk: &'a Chunk, variant: VariantIndex) -> Option<Self> {
        let stored_denominator = chunk.denominator(variant);
        let decoder = match chunk.quantised_decoder(variant) {
            Some(decoder) => Decoder::Codes(decoder),
            None if stored_denominator.is_some() => {
                let listed = chunk.differing_count(variant)?;
                (listed * MIN_SAMPLES_PER_LISTED > chunk.sample_count() as usize).then_some(())?;
                Decoder::Listed(ListDecoder { chunk, variant, list: None, decoded: (0, 0) })
            }
            None if chunk.sparse_floats(variant).is_some() => return None,
            None => Decoder::Floats(chunk.float_decoder(variant)?),
        };
        let (has_missing, checksum) = (chunk.has_missing(variant), chunk.checksum(variant)?);
        Some(Self {
            decoder,
            denominator: stored_denominator.map_or(MAX_DENOMINATOR, |it| it.min(MAX_DENOMINATOR)),
            stored_denominator,
            has_missing,
            carriers: chunk.carriers(variant),
            checksum,
        })
    }

    pub(super) fn has_fractions(&self) -> bool {
        self.stored_denominator != Some(self.denominator)
    }

    /// Returns whether the store has a code for every sample.
    pub(super) fn has_dense_codes(&self) -> bool {
        matches!(self.decoder, Decoder::Codes(_))
    }

    fn prefetch(&self, samples: usize) {
        if let Decoder::Codes(decoder) = &self.decoder {
            decoder.prefetch(samples);
        }
    }
}

/// One span of some variants' dosages, with a row for each variant.
#[derive(Default)]
pub(super) struct DecodedSpan {
    codes: Aligned,
    /// These are set only if some variant has any.
    fractions: Aligned,
    /// What float32 leaves out of each fraction. The mean that fills missing dosages needs every digit.
    remainders: Aligned,
    floats: Vec<f64>,
}

impl DecodedSpan {
    /// Decodes the next `count` samples of each record. Returns `None` if one is malformed.
    ///
    /// What lies beyond the samples and the records is arbitrary, but finite.
    pub(super) fn decode<V: Register>(
        &mut self,
        records: &mut [DenseRecord],
        count: usize,
    ) -> Option<()> {
        crate::pause::pause_point();
        let size = records.len().next_multiple_of(V::LANES) * ROW;
        let has_fractions = records.iter().any(DenseRecord::has_fractions);
        self.codes.grow::<u16>(size);
        self.fractions.grow::<f32>(if has_fractions { size } else { 0 });
        self.remainders.grow::<f32>(if has_fractions { size } else { 0 });
        records.iter().take(PREFETCH_RECORDS).for_each(|record| record.prefetch(count));
        for row in 0..records.len() {
            records.get(row + PREFETCH_RECORDS).inspect(|later| later.prefetch(count));
            let codes = &mut self.codes.view_mut()[row * ROW..][..count];
            let [fractions, remainders] = [&mut self.fractions, &mut self.remainders].map(|all| {
                all.view_mut::<f32>()
                    .get_mut(row * ROW..row * ROW + count)
                    .filter(|_| has_fractions)
            });
            let record = &mut records[row];
            match &mut record.decoder {
                Decoder::Codes(decoder) => decoder.next_codes(codes)?,
                Decoder::Listed(decoder) => decoder.next_codes(codes)?,
                Decoder::Floats(decoder) => {
                    self.floats.resize(count, 0.0);
                    decoder.next_floats(&mut self.floats)?;
                }
            }
            if !record.has_fractions() {
                fractions.into_iter().chain(remainders).for_each(|all| all.fill(0.0));
                continue;
            }
            if let Some(one) = record.stored_denominator.map(f64::from) {
                let dosage = |&code| if code == MISSING { f64::NAN } else { f64::from(code) / one };
                self.floats.clear();
                self.floats.extend(codes.iter().map(dosage));
            }
            split::<V>(&self.floats, codes, [fractions?, remainders?]);
        }
        Some(())
    }

    /// Returns one variant's codes.
    #[inline(always)]
    pub(super) fn codes(&self, row: usize) -> &[u16] {
        &self.codes.view()[row * ROW..][..SPAN]
    }

    /// Replaces one sample of a `record` by a missing one. Returns its code with any fraction, if it had a call.
    #[inline(always)]
    pub(super) fn take(
        &mut self,
        (row, record): (usize, &DenseRecord),
        sample: usize,
    ) -> Option<f64> {
        let place = row * ROW + sample;
        let code = std::mem::replace(&mut self.codes.view_mut()[place], MISSING);
        let mut fraction = 0.0;
        if record.has_fractions() {
            fraction = f64::from(std::mem::take(&mut self.fractions.view_mut::<f32>()[place]));
        }
        (code != MISSING).then_some(f64::from(code) + fraction)
    }

    /// Transposes one block's codes, for one register of variants. Each lane gets two samples, which go through
    /// `map`.
    #[inline(always)]
    pub(super) fn code_pairs<V: Register>(
        &self,
        place: (usize, usize),
        to: &mut [V],
        map: impl Fn(V) -> V,
    ) {
        transpose::<V, u16>(&self.codes, place, to, map);
    }

    /// Transposes one block's fractions, for one register of variants.
    #[inline(always)]
    pub(super) fn fractions<V: Register>(&self, register: usize, block: usize, to: &mut [V]) {
        transpose::<V, f32>(&self.fractions, (register, block), to, identity);
    }

    /// Does the same for the remainders.
    #[inline(always)]
    pub(super) fn remainders<V: Register>(&self, register: usize, block: usize, to: &mut [V]) {
        transpose::<V, f32>(&self.remainders, (register, block), to, identity);
    }
}

#[inline(always)]
fn transpose<V: Register, T>(
    rows: &Aligned,
    (register, block): (usize, usize),
    to: &mut [V],
    map: impl Fn(V) -> V,
) {
    let [stride, squares] = [ROW, BLOCK].map(|items| items * size_of::<T>() / size_of::<V>());
    let start = register * V::LANES * stride + block % (SPAN / BLOCK) * squares;
    let rows = &rows.view::<V>()[start..][..(V::LANES - 1) * stride + squares];
    let to = &mut to[..squares * V::LANES];
    for number in 0..squares {
        let mut square = [V::zeroed(); MAX_REGISTER_LANES];
        for lane in 0..V::LANES {
            square[lane] = rows[lane * stride + number];
        }
        V::transpose(&mut square);
        for (lane, to) in to[number * V::LANES..][..V::LANES].iter_mut().enumerate() {
            *to = map(square[lane]);
        }
    }
}

/// Splits dosages into codes and fractions. A code is rounded away from a dosage of 1, so that it makes
/// a sample a carrier exactly when its dosage does.
fn split<V: Register>(
    dosages: &[f64],
    codes: &mut [u16],
    [fractions, remainders]: [&mut [f32]; 2],
) {
    const ROUNDER: f64 = (1u64 << 52) as f64;
    V::enabled(
        #[inline(always)]
        || {
            let parts = fractions.iter_mut().zip(remainders);
            for ((&dosage, code), (fraction, remainder)) in dosages.iter().zip(codes).zip(parts) {
                let scaled = dosage * f64::from(MAX_DENOMINATOR);
                let whole = if dosage > 1.0 { scaled.ceil() } else { scaled.floor() };
                let (whole, rest) = match dosage.is_nan() {
                    true => (MISSING, 0.0),
                    false => ((whole + ROUNDER).to_bits() as u16, scaled - whole),
                };
                (*code, *fraction) = (whole, rest as f32);
                *remainder = (rest - f64::from(*fraction)) as f32;
            }
        },
    );
}
