//! One variant's dosages as bytes.

use crate::{Dosages, MISSING};

pub(crate) struct Record {
    pub bytes: Vec<u8>,
    pub carriers: u32,
    pub commoner_homozygote: u8,
}

pub(crate) fn encode(dosages: &Dosages) -> Result<Record, &'static str> {
    let mut values = Vec::new();
    dosages.to_f64(&mut values);
    values.retain(|value| !value.is_nan());
    if values.iter().any(|value| !(0.0..=2.0).contains(value)) {
        return Err("a dosage is not between 0 and 2");
    }
    let commoner = if values.iter().sum::<f64>() <= values.len() as f64 { 0 } else { 2 };
    let carriers = values.iter().filter(|&&d| (d - f64::from(commoner)).abs() >= 0.5).count();
    let bytes = match dosages {
        Dosages::Dense { codes, denominator } => postcard::to_stdvec(&(0u8, codes, denominator)),
        Dosages::Sparse { base, at, codes, denominator, .. } => {
            postcard::to_stdvec(&(1u8, base, at, codes, denominator))
        }
        Dosages::Real(values) => postcard::to_stdvec(&(2u8, values)),
    };
    let bytes = bytes.expect("our own types serialise");
    Ok(Record { bytes, carriers: carriers as u32, commoner_homozygote: commoner })
}

/// An empty record is a variant that the site lacks. Gives `None` if the bytes are no record.
pub(crate) fn decode(bytes: &[u8], people: u32, into: &mut Dosages) -> Option<()> {
    *into = match bytes.split_first() {
        None => {
            Dosages::Sparse { people, base: MISSING, at: vec![], codes: vec![], denominator: 1 }
        }
        Some((0, rest)) => {
            let (codes, denominator) = postcard::from_bytes(rest).ok()?;
            Dosages::Dense { codes, denominator }
        }
        Some((1, rest)) => {
            let (base, at, codes, denominator) = postcard::from_bytes(rest).ok()?;
            Dosages::Sparse { people, base, at, codes, denominator }
        }
        Some((_, rest)) => Dosages::Real(postcard::from_bytes(rest).ok()?),
    };
    Some(())
}
