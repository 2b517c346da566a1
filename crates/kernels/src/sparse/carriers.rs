//! Decodes a sparse record into the list of samples that differ from the major homozygote.

use cofit_core::VariantIndex;
use cofit_genotypes::{Chunk, Dosages, MISSING};

/// A variant in which every sample has the dosage `base`, except the listed ones.
pub(super) struct Carriers {
    pub(super) base: f64,
    /// The listed samples' indices in the store, in ascending order.
    pub(super) samples: Vec<u32>,
    /// Each listed sample's dosage minus `base`, or NaN if it is missing.
    pub(super) changes: Vec<f64>,
}

impl Carriers {
    /// Returns `None` if the record is dense, has no dosage at all, or does not decode.
    pub(super) fn of(chunk: &Chunk, variant: VariantIndex) -> Option<Self> {
        if !chunk.holds(variant) || chunk.quantised_decoder(variant).is_some() {
            return None;
        }
        if let Some((samples, mut changes)) = chunk.sparse_floats(variant) {
            let base = f64::from(chunk.major_homozygote(variant));
            changes.iter_mut().for_each(|dosage| *dosage -= base);
            return Some(Self { base, samples, changes });
        } else if chunk.float_decoder(variant).is_some() {
            return None;
        }
        let mut decoded = Dosages::default();
        chunk.decode(variant, &mut decoded).ok()?;
        let Dosages::Sparse { base, indices, codes, denominator, .. } = decoded else {
            return None;
        };
        let dosage = |code: u16| match code {
            MISSING => f64::NAN,
            _ => f64::from(code) / f64::from(denominator),
        };
        let base = Some(dosage(base)).filter(|base| !base.is_nan())?;
        let changes = codes.iter().map(|&code| dosage(code) - base).collect();
        Some(Self { base, samples: indices, changes })
    }
}
