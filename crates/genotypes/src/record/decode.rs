use super::simd::Level;
use super::walk::{CodeWalk, Walk};
use super::{form, gaps, layer_codes, layer_reals};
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

    fn walk(self, values: usize) -> Option<Walk<'a, u16>> {
        let fills = self.fills();
        Walk::start(self.body, self.layers, self.tail, fills, values)
    }
}

/// Gives `None` unless the record would decode as `Dense`.
pub(crate) fn walk(bytes: &[u8], people: u32) -> Option<CodeWalk<'_>> {
    let record = Record::parse(bytes).filter(|r| r.form == form::DENSE && !r.is_all_missing())?;
    Some(CodeWalk { denominator: record.denominator, walk: record.walk(people as usize)? })
}

/// An empty record is a variant that the site lacks. Gives `None` if the bytes are no record.
pub(crate) fn decode(bytes: &[u8], people: u32, into: &mut Dosages) -> Option<()> {
    let mut at =
        if let Dosages::Sparse { at, .. } = into { std::mem::take(at) } else { Vec::new() };
    let mut codes = into.take_codes();
    if bytes.is_empty() || Record::parse(bytes)?.is_all_missing() {
        at.clear();
        codes.clear();
        *into = Dosages::Sparse { people, base: MISSING, at, codes, denominator: 1 };
        return Some(());
    }
    let mut record = Record::parse(bytes)?;
    let (base, denominator) = (record.fills()[0], record.denominator);
    *into = match record.form {
        form::DENSE => {
            codes.resize(people as usize, 0);
            record.walk(codes.len())?.next_codes(Level::best(), &mut codes)?;
            Dosages::Dense { codes, denominator }
        }
        form::SPARSE => {
            gaps::read(&mut record.body, people as usize, &mut at)?;
            codes.resize(at.len(), 0);
            record.walk(codes.len())?.next_codes(Level::best(), &mut codes)?;
            Dosages::Sparse { people, base, at, codes, denominator }
        }
        form::REAL => {
            let (mut values, fills) = (into.take_values(), layer_reals(record.homozygote));
            values.resize(people as usize, 0.0);
            let mut walk =
                Walk::start(record.body, record.layers, record.tail, fills, values.len())?;
            walk.next_in_stages(bytemuck::cast_slice_mut(&mut values))?;
            Dosages::Real(values)
        }
        _ => return None,
    };
    Some(())
}
