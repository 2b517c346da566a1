//! Parses a record's header, and decodes the record whole or starts an incremental decoder on it.

use super::bitmap::set_bits;
use super::floats::FloatDecoder;
use super::quantised::QuantisedDecoder;
use super::simd::InstructionSet;
use super::state::DecoderState;
use super::{MIN_SAMPLES_PER_SPARSE_ENTRY, fill_codes, form, gaps};
use crate::input::ByteCursor;
use crate::{Dosages, MISSING};

/// A record's header fields, and the bytes that follow them.
struct ParsedRecord<'a> {
    form: u8,
    homozygote: u8,
    /// Bit `i` is set if the record has a bitmap for fill value `i`.
    bitmaps: u8,
    literals: u8,
    denominator: u16,
    body: ByteCursor<'a>,
}

impl<'a> ParsedRecord<'a> {
    fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (&[form, homozygote, bitmaps, literals, low, high], body) =
            bytes.split_first_chunk()?;
        let denominator = u16::from_le_bytes([low, high]);
        let valid =
            (1..=Dosages::MAX_DENOMINATOR).contains(&denominator) && matches!(homozygote, 0 | 2);
        valid.then_some(Self {
            form,
            homozygote,
            bitmaps,
            literals,
            denominator,
            body: ByteCursor(body),
        })
    }

    fn fills(&self) -> [u16; 4] {
        fill_codes(self.homozygote, self.denominator)
    }

    fn is_all_missing(&self) -> bool {
        self.form == form::DENSE
            && self.bitmaps == 0
            && self.fills().get(usize::from(self.literals)) == Some(&MISSING)
    }

    fn start(self, values: usize) -> Option<DecoderState<'a>> {
        let fills = self.fills();
        DecoderState::start(self.body, self.bitmaps, self.literals, fills, values)
    }

    fn float_decoder(self, values: usize) -> Option<FloatDecoder<'a>> {
        Self { denominator: 1, ..self }.start(values).map(FloatDecoder::new)
    }
}

/// Starts an incremental decoder, if the record would decode as `Dense`.
pub(crate) fn quantised_decoder(bytes: &[u8], sample_count: u32) -> Option<QuantisedDecoder<'_>> {
    let record =
        ParsedRecord::parse(bytes).filter(|r| r.form == form::DENSE && !r.is_all_missing())?;
    Some(QuantisedDecoder {
        last_literal_bytes: 0,
        denominator: record.denominator,
        state: record.start(sample_count as usize)?,
    })
}

/// Starts an incremental decoder, if the record would decode as `Float`.
pub(crate) fn float_decoder(bytes: &[u8], sample_count: u32) -> Option<FloatDecoder<'_>> {
    ParsedRecord::parse(bytes)
        .filter(|record| record.form == form::FLOAT)?
        .float_decoder(sample_count as usize)
}

/// Returns the code of a dosage of 1, unless the record holds floats.
pub(crate) fn denominator(bytes: &[u8]) -> Option<u16> {
    if bytes.is_empty() {
        return Some(1);
    }
    ParsedRecord::parse(bytes).filter(|it| it.form != form::FLOAT).map(|it| it.denominator)
}

/// Returns the number of samples that differ from the major homozygote, if the record lists them.
pub(crate) fn differing_count(bytes: &[u8]) -> Option<usize> {
    let mut record = ParsedRecord::parse(bytes)?;
    let is_listed = record.form == form::SPARSE || record.bitmaps & 1 == 1;
    Some(record.body.u32().ok().filter(|_| is_listed)? as usize)
}

/// Returns the indices of the samples that [`differing_count`] counts, and those samples' dosages.
pub(crate) fn differing(bytes: &[u8], sample_count: u32) -> Option<(Vec<u32>, Dosages)> {
    let (count, mut record) = (differing_count(bytes)?, ParsedRecord::parse(bytes)?);
    let mut indices = Vec::new();
    if record.form == form::SPARSE {
        gaps::read(&mut record.body, sample_count as usize, &mut indices)?;
    } else {
        record.body.u32().ok()?;
        indices = set_bits(record.body.bits(sample_count as usize).ok()?);
        record.bitmaps &= !1;
    }
    if indices.len() != count || indices.last() >= Some(&sample_count) {
        return None;
    }
    let dosages = if record.form == form::FLOAT {
        let mut values = vec![0.0; count];
        record.float_decoder(count)?.next_floats(&mut values)?;
        Dosages::Float(values)
    } else {
        let (mut codes, denominator) = (vec![0; count], record.denominator);
        record.start(count)?.next_codes(InstructionSet::best(), &mut codes)?;
        Dosages::Dense { codes, denominator }
    };
    Some((indices, dosages))
}

/// Is like [`differing`], but only if the record holds floats and those samples are as few as in a
/// sparse record.
pub(crate) fn sparse_floats(bytes: &[u8], sample_count: u32) -> Option<(Vec<u32>, Vec<f64>)> {
    let is_sparse = differing_count(bytes)? * MIN_SAMPLES_PER_SPARSE_ENTRY <= sample_count as usize;
    if !is_sparse || ParsedRecord::parse(bytes)?.form != form::FLOAT {
        return None;
    }
    let (indices, Dosages::Float(values)) = differing(bytes, sample_count)? else { return None };
    Some((indices, values))
}

/// Decodes a whole record, or returns `None` if it is malformed.
///
/// An empty record stands for a variant that the site lacks, and decodes as all missing.
pub(crate) fn decode(bytes: &[u8], sample_count: u32, into: &mut Dosages) -> Option<()> {
    let mut indices = if let Dosages::Sparse { indices, .. } = into {
        std::mem::take(indices)
    } else {
        Vec::new()
    };
    let mut codes = into.take_codes();
    if bytes.is_empty() || ParsedRecord::parse(bytes)?.is_all_missing() {
        indices.clear();
        codes.clear();
        *into = Dosages::Sparse { sample_count, base: MISSING, indices, codes, denominator: 1 };
        return Some(());
    }
    let mut record = ParsedRecord::parse(bytes)?;
    let (base, denominator) = (record.fills()[0], record.denominator);
    *into = match record.form {
        form::DENSE => {
            codes.resize(sample_count as usize, 0);
            record.start(codes.len())?.next_codes(InstructionSet::best(), &mut codes)?;
            Dosages::Dense { codes, denominator }
        }
        form::SPARSE => {
            gaps::read(&mut record.body, sample_count as usize, &mut indices)?;
            codes.resize(indices.len(), 0);
            record.start(codes.len())?.next_codes(InstructionSet::best(), &mut codes)?;
            Dosages::Sparse { sample_count, base, indices, codes, denominator }
        }
        form::FLOAT => {
            let mut values = into.take_values();
            values.resize(sample_count as usize, 0.0);
            record.float_decoder(values.len())?.next_floats(&mut values)?;
            Dosages::Float(values)
        }
        _ => return None,
    };
    Some(())
}
