use super::layers::Value;
use super::{form, gaps, layer_codes, layer_reals, tail};
use crate::input::Cursor;
use crate::{Dosages, MISSING};

/// An empty record is a variant that the site lacks. Gives `None` if the bytes are no record.
pub(crate) fn decode(bytes: &[u8], people: u32, into: &mut Dosages) -> Option<()> {
    let mut at =
        if let Dosages::Sparse { at, .. } = into { std::mem::take(at) } else { Vec::new() };
    let mut codes = into.take_codes();
    let Some((&[form, homozygote, layers, tail, low, high], body)) = bytes.split_first_chunk()
    else {
        *into = nobody(people, at, codes);
        return bytes.is_empty().then_some(());
    };
    let denominator = u16::from_le_bytes([low, high]);
    if !(1..=Dosages::MAX_DENOMINATOR).contains(&denominator) || !matches!(homozygote, 0 | 2) {
        return None;
    }
    let (mut body, fills) = (Cursor(body), layer_codes(homozygote, denominator));
    *into = match form {
        form::DENSE if layers == 0 && fills.get(usize::from(tail)) == Some(&MISSING) => {
            nobody(people, at, codes)
        }
        form::DENSE => {
            codes.resize(people as usize, 0);
            Layers::parse(body, layers, codes.len())?.decode_codes(tail, fills, &mut codes)?;
            Dosages::Dense { codes, denominator }
        }
        form::SPARSE => {
            gaps::read(&mut body, people as usize, &mut at)?;
            codes.resize(at.len(), 0);
            Layers::parse(body, layers, codes.len())?.decode_codes(tail, fills, &mut codes)?;
            Dosages::Sparse { people, base: fills[0], at, codes, denominator }
        }
        form::REAL => {
            let mut values = into.take_values();
            values.resize(people as usize, 0.0);
            Layers::parse(body, layers, values.len())?.decode_reals(
                tail,
                layer_reals(homozygote),
                &mut values,
            )?;
            Dosages::Real(values)
        }
        _ => return None,
    };
    Some(())
}

fn nobody(people: u32, mut at: Vec<u32>, mut codes: Vec<u16>) -> Dosages {
    at.clear();
    codes.clear();
    Dosages::Sparse { people, base: MISSING, at, codes, denominator: 1 }
}

#[derive(Clone, Copy)]
struct Layer<'a> {
    values: usize,
    kept: usize,
    mask: &'a [u8],
}

struct Layers<'a> {
    layers: [Option<Layer<'a>>; 4],
    tail_values: usize,
    tail_bytes: &'a [u8],
}

impl<'a> Layers<'a> {
    fn parse(mut body: Cursor<'a>, written: u8, mut values: usize) -> Option<Self> {
        let mut layers = [None; 4];
        for (index, layer) in layers.iter_mut().enumerate() {
            if written >> index & 1 == 1 {
                let kept = Some(body.u32().ok()? as usize).filter(|&kept| kept <= values)?;
                *layer = Some(Layer { values, kept, mask: body.bits(values).ok()? });
                values = kept;
            }
        }
        Some(Self { layers, tail_values: values, tail_bytes: body.0 })
    }

    fn decode_codes(&self, tail: u8, fills: [u16; 4], codes: &mut [u16]) -> Option<()> {
        match tail {
            tail::BYTES => {
                self.read_tail(codes, |[byte]| if byte == u8::MAX { MISSING } else { byte.into() })?
            }
            tail::WORDS => self.read_tail(codes, u16::from_le_bytes)?,
            layer => codes[..self.tail_values].fill(*fills.get(usize::from(layer))?),
        }
        self.restore(fills, codes)
    }

    fn decode_reals(&self, tail: u8, fills: [u64; 4], values: &mut [f64]) -> Option<()> {
        match tail {
            tail::SINGLES => self.read_tail(values, |bytes| f32::from_le_bytes(bytes).into())?,
            tail::SWAPPED_SINGLES => {
                self.read_tail(values, |bytes| 2.0 - f64::from(f32::from_le_bytes(bytes)))?
            }
            tail::DOUBLES => self.read_tail(values, f64::from_le_bytes)?,
            layer => {
                values[..self.tail_values].fill(f64::from_bits(*fills.get(usize::from(layer))?))
            }
        }
        self.restore(fills, bytemuck::cast_slice_mut(values))
    }

    fn read_tail<T, const WIDTH: usize>(
        &self,
        values: &mut [T],
        read: impl Fn([u8; WIDTH]) -> T,
    ) -> Option<()> {
        for (value, &bytes) in values.iter_mut().zip(self.tail_bytes.as_chunks().0) {
            *value = read(bytes);
        }
        (self.tail_bytes.len() == WIDTH * self.tail_values).then_some(())
    }

    fn restore<T: Value>(&self, fills: [T; 4], values: &mut [T]) -> Option<()> {
        for (layer, fill) in self.layers.into_iter().zip(fills).rev() {
            if let Some(layer) = layer {
                T::restore(&mut values[..layer.values], layer.kept, fill, layer.mask)?;
            }
        }
        Some(())
    }
}
