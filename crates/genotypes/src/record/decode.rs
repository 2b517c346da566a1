use super::reals::{FloatDecoder, set_bits};
use super::simd::InstructionSet;
use super::walk::{QuantisedDecoder, Walk};
use super::{SPARSE_ONE_IN, form, gaps, layer_codes};
use crate::input::Cursor;
use crate::{Dosages, MISSING};

struct Record<'a> {
    form: u8,
    homozygote: u8,
    layers: u8,
    tail: u8,
    denominator: u16,
    body: Cursor<'a>,
}

impl<'a> Record<'a> {
    fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (&[form, homozygote, layers, tail, low, high], body) = bytes.split_first_chunk()?;
        let denominator = u16::from_le_bytes([low, high]);
        let valid =
            (1..=Dosages::MAX_DENOMINATOR).contains(&denominator) && matches!(homozygote, 0 | 2);
        valid.then_some(Self { form, homozygote, layers, tail, denominator, body: Cursor(body) })
    }

    fn fills(&self) -> [u16; 4] {
        layer_codes(self.homozygote, self.denominator)
    }

    fn is_all_missing(&self) -> bool {
        self.form == form::DENSE
            && self.layers == 0
            && self.fills().get(usize::from(self.tail)) == Some(&MISSING)
    }

    fn walk(self, values: usize) -> Option<Walk<'a>> {
        let fills = self.fills();
        Walk::start(self.body, self.layers, self.tail, fills, values)
    }

    fn float_decoder(self, values: usize) -> Option<FloatDecoder<'a>> {
        Self { denominator: 1, ..self }.walk(values).map(FloatDecoder::new)
    }
}

/// Gives `None` unless the record would decode as `Dense`.
pub(crate) fn walk(bytes: &[u8], people: u32) -> Option<QuantisedDecoder<'_>> {
    let record = Record::parse(bytes).filter(|r| r.form == form::DENSE && !r.is_all_missing())?;
    Some(QuantisedDecoder { denominator: record.denominator, walk: record.walk(people as usize)? })
}

/// Gives `None` unless the record would decode as `Float`.
pub(crate) fn float_decoder(bytes: &[u8], people: u32) -> Option<FloatDecoder<'_>> {
    Record::parse(bytes).filter(|record| record.form == form::REAL)?.float_decoder(people as usize)
}

/// The people who differ from the commoner homozygote and their dosages, if these are reals and
/// as few as a sparse record's.
pub(crate) fn sparse_floats(bytes: &[u8], people: u32) -> Option<(Vec<u32>, Vec<f64>)> {
    let mut record = Record::parse(bytes).filter(|r| r.form == form::REAL && r.layers & 1 == 1)?;
    let count = record.body.u32().ok()? as usize;
    if count * SPARSE_ONE_IN > people as usize {
        return None;
    }
    let (whole, rest) = record.body.bytes(people.div_ceil(8) as usize).ok()?.as_chunks();
    let last = rest.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte));
    let words = whole.iter().copied().map(u64::from_le_bytes).chain([last]);
    let mut at = Vec::with_capacity(count + 1);
    at.extend(set_bits(words).take(count + 1).map(|person| person as u32));
    let mut values = vec![0.0; count];
    Record { layers: record.layers & !1, ..record }
        .float_decoder(count)?
        .next_floats(&mut values)?;
    (at.len() == count && at.last() < Some(&people)).then_some((at, values))
}

/// An empty record is a variant that the site lacks. Gives `None` if the bytes are no record.
pub(crate) fn decode(bytes: &[u8], people: u32, into: &mut Dosages) -> Option<()> {
    let mut at = if let Dosages::Sparse { indices: at, .. } = into {
        std::mem::take(at)
    } else {
        Vec::new()
    };
    let mut codes = into.take_codes();
    if bytes.is_empty() || Record::parse(bytes)?.is_all_missing() {
        at.clear();
        codes.clear();
        *into = Dosages::Sparse {
            sample_count: people,
            base: MISSING,
            indices: at,
            codes,
            denominator: 1,
        };
        return Some(());
    }
    let mut record = Record::parse(bytes)?;
    let (base, denominator) = (record.fills()[0], record.denominator);
    *into = match record.form {
        form::DENSE => {
            codes.resize(people as usize, 0);
            record.walk(codes.len())?.next_codes(InstructionSet::best(), &mut codes)?;
            Dosages::Dense { codes, denominator }
        }
        form::SPARSE => {
            gaps::read(&mut record.body, people as usize, &mut at)?;
            codes.resize(at.len(), 0);
            record.walk(codes.len())?.next_codes(InstructionSet::best(), &mut codes)?;
            Dosages::Sparse { sample_count: people, base, indices: at, codes, denominator }
        }
        form::REAL => {
            let mut values = into.take_values();
            values.resize(people as usize, 0.0);
            record.float_decoder(values.len())?.next_floats(&mut values)?;
            Dosages::Float(values)
        }
        _ => return None,
    };
    Some(())
}
