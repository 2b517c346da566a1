//! Serialises a vector with an entry for each sample in few bytes, without losing a bit.
//!
//! Every worker is sent every scan's columns, and at a site of dozens of workers that delays the first rows.
//! Most values were read from short decimals, and Pcodec finds those.

use pco::ChunkConfig;
use pco::standalone::{simple_compress, simple_decompress};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use serde_bytes::ByteBuf;

/// Some compressed numbers. A worker keeps a covariate in this form, in which a dummy takes next to nothing.
#[derive(Serialize, Deserialize)]
pub struct Numbers(ByteBuf);

impl Numbers {
    /// Compresses `values`.
    ///
    /// # Panics
    ///
    /// Panics if they would not come back with the same bits, which nothing later would notice.
    pub fn new(values: &[f64]) -> Self {
        let bytes = simple_compress(values, &ChunkConfig::default()).expect("numbers compress");
        let numbers = Self(bytes.into());
        let back = numbers.values().unwrap_or_default();
        assert!(back.iter().map(|it| it.to_bits()).eq(values.iter().map(|it| it.to_bits())));
        numbers
    }

    /// Returns the numbers, unless the bytes are malformed.
    pub(crate) fn values(&self) -> Option<Vec<f64>> {
        simple_decompress(&self.0).ok()
    }
}

pub(crate) fn serialize<S: Serializer>(values: &[f64], to: S) -> Result<S::Ok, S::Error> {
    Numbers::new(values).serialize(to)
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<f64>, D::Error> {
    Numbers::deserialize(from)?.values().ok_or_else(|| de::Error::custom("malformed numbers"))
}

/// Does the same for flags.
pub(crate) mod flags {
    use super::{Deserializer, Serializer};

    pub(crate) fn serialize<S: Serializer>(flags: &[bool], to: S) -> Result<S::Ok, S::Error> {
        super::serialize(&Vec::from_iter(flags.iter().map(|&is| f64::from(is))), to)
    }

    pub(crate) fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<bool>, D::Error> {
        Ok(super::deserialize(from)?.into_iter().map(|flag| flag == 1.0).collect())
    }
}

/// Does the same for who is analysed, the outcome, the sexes and the offsets of a scan's columns.
pub(crate) mod columns {
    use cofit_core::Columns;

    use super::{Deserialize, Deserializer, Serialize, Serializer};

    #[derive(Serialize, Deserialize)]
    struct Column(#[serde(with = "super")] Vec<f64>);

    #[derive(Serialize, Deserialize)]
    struct Divided {
        #[serde(with = "super::flags")]
        analysed: Vec<bool>,
        numbers: Vec<Column>,
        rest: Columns,
    }

    fn numbers(columns: &mut Columns) -> impl Iterator<Item = &mut Vec<f64>> {
        let offsets = columns.offsets.values_mut().map(|offset| &mut offset.values);
        [&mut columns.outcome].into_iter().chain(&mut columns.male).chain(offsets)
    }

    pub(crate) fn serialize<S: Serializer>(columns: &Columns, to: S) -> Result<S::Ok, S::Error> {
        let mut rest = columns.clone();
        let numbers = numbers(&mut rest).map(std::mem::take).map(Column).collect();
        Divided { analysed: std::mem::take(&mut rest.analysed), numbers, rest }.serialize(to)
    }

    pub(crate) fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Columns, D::Error> {
        let Divided { analysed, numbers: values, mut rest } = Divided::deserialize(from)?;
        numbers(&mut rest).zip(values).for_each(|(place, values)| *place = values.0);
        Ok(Columns { analysed, ..rest })
    }
}

#[cfg(test)]
mod tests {
    use cofit_transport::Frame;

    use crate::messages::ModelPart;

    #[test]
    fn every_bit_comes_back_and_decimals_take_few_bytes() {
        let decimal = |index: i32| format!("{:.6}", 0.01 * f64::from(index).sin()).parse().unwrap();
        let mut values: Vec<f64> = (0..20_000).map(decimal).collect();
        let odd = [f64::NAN, -f64::NAN, -0.0, f64::INFINITY, 5e-324, f64::MAX, 0.1 + 0.2];
        values.splice(700..700, odd);
        for values in [&values[..], &odd, &[]] {
            let part = ModelPart::Covariate(super::Numbers::new(values));
            assert!(Frame::of(&part).size_bytes() < 200 + 3 * values.len());
            let bytes = postcard::to_stdvec(&part).unwrap();
            let Ok(ModelPart::Covariate(back)) = postcard::from_bytes(&bytes) else { panic!() };
            let back = back.values().unwrap();
            assert!(back.iter().map(|it| it.to_bits()).eq(values.iter().map(|it| it.to_bits())));
        }
    }
}
