//! Makes chunks in memory, whose records hold other columns than a site's dosages.

use cofit_core::{Coding, VariantIndex};

use super::chunk::{Chunk, EncodedChunk, TableEntry};
use crate::{Dosages, MISSING, StoreError};

impl Chunk {
    /// Returns chunk 0 of a store with this many `samples`, whose only variant nobody carries.
    pub fn without_carriers(samples: u32) -> Self {
        let mut encoded = EncodedChunk::new(samples as usize);
        let zeros = Dosages::Dense { codes: vec![0; samples as usize], denominator: 1 };
        encoded.push(&zeros).expect("zeros can always be stored");
        let EncodedChunk { table, records: mut bytes, .. } = encoded;
        let spans = vec![Some(0..bytes.len())];
        bytes.resize(bytes.len() + super::chunk::PADDING_BYTES, 0);
        Self {
            store: std::path::Path::new("").into(),
            number: 0,
            sample_count: samples,
            entries: table.as_chunks().0.iter().map(TableEntry::parse).collect(),
            spans,
            bytes,
            spare_buffers: Default::default(),
        }
    }

    /// Returns a chunk with the `coding` of some variants, which the kernels can read like a stored one.
    ///
    /// `adds_one` returns `None` for a variant that is not wanted, and otherwise whether its column
    /// is to run from 1 to 2 instead of from 0 to 1.
    ///
    /// # Errors
    ///
    /// Fails if a wanted variant was not read, or its record is malformed.
    pub fn recoded(
        &self,
        coding: Coding,
        adds_one: impl Fn(VariantIndex) -> Option<bool>,
    ) -> Result<Self, StoreError> {
        let mut encoded = EncodedChunk::new(self.sample_count as usize);
        encoded.records = self.spare_buffers.take(self.size_bytes());
        let buffer_bytes = encoded.records.len();
        encoded.clear();
        let (mut dosages, mut spans) = (Dosages::default(), Vec::new());
        for (variant, entry) in self.variants().zip(&self.entries) {
            let (start, wanted) = (encoded.records.len(), adds_one(variant));
            if let Some(adds_one) = wanted.filter(|_| entry.length > 0) {
                self.decode(variant, &mut dosages)?;
                recode(&mut dosages, coding, adds_one);
                encoded.push(&dosages).map_err(|problem| StoreError::CorruptChunk {
                    store: self.store.to_path_buf(),
                    chunk: self.number,
                    problem: format!("variant {variant}: {problem}"),
                })?;
            } else {
                encoded.push_absent();
            }
            spans.push(wanted.map(|_| start..encoded.records.len()));
        }
        let EncodedChunk { table, records: mut bytes, .. } = encoded;
        bytes.resize(buffer_bytes.max(bytes.len() + super::chunk::PADDING_BYTES), 0);
        Ok(Self {
            store: self.store.clone(),
            entries: table.as_chunks().0.iter().map(TableEntry::parse).collect(),
            spans,
            bytes,
            spare_buffers: self.spare_buffers.clone(),
            ..*self
        })
    }
}

fn recode(dosages: &mut Dosages, coding: Coding, adds_one: bool) {
    let recode_codes = |codes: &mut [u16], one: u16| {
        let (least, most) = match coding {
            Coding::Additive => (0, 2 * one),
            Coding::Dominant => (0, one),
            Coding::Recessive => (one, 2 * one),
        };
        let added = u16::from(adds_one) * one;
        for code in codes {
            let recoded = (*code).min(most).saturating_sub(least).wrapping_add(added);
            *code = if *code == MISSING { MISSING } else { recoded };
        }
    };
    match dosages {
        Dosages::Dense { codes, denominator } => recode_codes(codes, *denominator),
        Dosages::Sparse { base, codes, denominator, .. } => {
            recode_codes(codes, *denominator);
            recode_codes(std::slice::from_mut(base), *denominator);
        }
        Dosages::Float(values) => {
            values.iter_mut().for_each(|value| *value = coding.apply(*value) + f64::from(adds_one))
        }
    }
}
