//! A chunk is a table with one entry per variant, and then the variants' records.
//!
//! The chunk's digest hashes the table, and the table has each record's checksum. So one record can
//! be checked against the inventory without reading the others.

use std::borrow::Borrow;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, Mutex};

use cofit_core::defence::Defence;
use cofit_core::{CHUNK_VARIANTS, Digest, VariantIndex};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_128;

use super::locked;
use crate::record::{self, Encoder, FloatDecoder, QuantisedDecoder, Tally};
use crate::{Dosages, StoreError};

const SLACK_BYTES: usize = 192;

/// Over all the site's people.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VariantSummary {
    /// Whether the site's files have the variant.
    pub present: bool,
    /// People whose dosage is 0.5 or more from the commoner homozygote.
    pub carriers: u32,
    /// People without a dosage, where the site's files have the variant.
    pub missing: u32,
}

#[derive(Clone, Copy)]
pub(super) struct Entry {
    /// Zero for a variant that the site lacks.
    pub length: u32,
    pub carriers: u32,
    pub missing: u32,
    pub major_homozygote: u8,
    pub checksum: u128,
}

impl Entry {
    pub const BYTES: usize = 29;

    pub fn parse(bytes: &[u8; Self::BYTES]) -> Self {
        let [l0, l1, l2, l3, c0, c1, c2, c3, m0, m1, m2, m3, major_homozygote, checksum @ ..] =
            *bytes;
        Self {
            length: u32::from_le_bytes([l0, l1, l2, l3]),
            carriers: u32::from_le_bytes([c0, c1, c2, c3]),
            missing: u32::from_le_bytes([m0, m1, m2, m3]),
            major_homozygote,
            checksum: u128::from_le_bytes(checksum),
        }
    }

    pub fn matches(&self, record: &[u8]) -> bool {
        XxHash3_128::oneshot(record) == self.checksum || !Defence::RecordChecksums.is_enabled()
    }
}

pub(super) fn table_digest(chunk: u32, people: usize, table: &[u8]) -> Digest {
    let bytes = [&chunk.to_le_bytes()[..], &(people as u64).to_le_bytes(), table].concat();
    Digest::of_bytes("cofit store chunk", &bytes)
}

/// A chunk's bytes, as they are put together.
#[derive(Serialize, Deserialize)]
pub struct EncodedChunk {
    people: usize,
    #[serde(with = "serde_bytes")]
    table: Vec<u8>,
    #[serde(with = "serde_bytes")]
    records: Vec<u8>,
    #[serde(skip)]
    encoder: Encoder,
}

impl EncodedChunk {
    pub fn new(people: usize) -> Self {
        Self { people, table: Vec::new(), records: Vec::new(), encoder: Encoder::default() }
    }

    /// Keeps the memory.
    pub fn clear(&mut self) {
        self.table.clear();
        self.records.clear();
    }

    /// Takes every variant of a chunk in order, with `None` for those that the site lacks.
    pub fn push_all<V: Borrow<Option<Dosages>>>(
        &mut self,
        variants: impl IntoIterator<Item = V>,
    ) -> Result<(), String> {
        for (slot, dosages) in variants.into_iter().enumerate() {
            match dosages.borrow() {
                Some(dosages) => {
                    self.push(dosages).map_err(|why| format!("variant {slot}: {why}"))?
                }
                None => self.push_absent(),
            }
        }
        Ok(())
    }

    pub fn push(&mut self, dosages: &Dosages) -> Result<(), &'static str> {
        if dosages.sample_count() != self.people {
            return Err("there is not one dosage per person");
        }
        let start = self.records.len();
        let tally = self.encoder.encode(dosages, &mut self.records)?;
        self.push_entry(start, tally);
        Ok(())
    }

    pub fn push_absent(&mut self) {
        self.push_entry(self.records.len(), Tally::default());
    }

    fn push_entry(&mut self, start: usize, tally: Tally) {
        let record = &self.records[start..];
        self.table.extend((record.len() as u32).to_le_bytes());
        self.table.extend(tally.carriers.to_le_bytes());
        self.table.extend(tally.missing.to_le_bytes());
        self.table.push(tally.major_homozygote);
        self.table.extend(XxHash3_128::oneshot(record).to_le_bytes());
    }

    pub(super) fn variants(&self) -> usize {
        self.table.len() / Entry::BYTES
    }

    pub(super) fn size_bytes(&self) -> u64 {
        (self.table.len() + self.records.len()) as u64
    }

    pub(super) fn digest(&self, chunk: u32) -> Digest {
        table_digest(chunk, self.people, &self.table)
    }

    pub(super) fn write_at(&self, data: &File, offset: u64) -> io::Result<()> {
        data.write_all_at(&self.table, offset)?;
        data.write_all_at(&self.records, offset + self.table.len() as u64)
    }
}

/// Some variants of one chunk, read and checked but not yet decoded.
pub struct Chunk {
    pub(super) store: Arc<Path>,
    pub(super) number: u32,
    pub(super) people: u32,
    pub(super) entries: Vec<Entry>,
    /// Where in `bytes` each variant that was read has its record.
    pub(super) spans: Vec<Option<Range<usize>>>,
    pub(super) bytes: Vec<u8>,
    pub(super) spare_buffers: Arc<SpareBuffers>,
}

/// The memory of dropped chunks. Fresh pages would cost more than reading into them does.
#[derive(Default)]
pub(super) struct SpareBuffers(Mutex<Vec<Vec<u8>>>);

impl SpareBuffers {
    /// A buffer of at least this length, with any contents.
    pub fn take(&self, length: usize) -> Vec<u8> {
        let length = length + SLACK_BYTES;
        let mut spare = locked(&self.0);
        // A few stragglers' records must not hold on to the memory of a whole chunk.
        let suits = |buffer: &Vec<u8>| (length..=4 * length).contains(&buffer.len());
        if let Some(place) = spare.iter().rposition(suits) {
            return spare.remove(place);
        }
        // The new one replaces one of its own kind, so of each size there are never more than were
        // once in use together. Giving up a larger one would only have it made again.
        let is_outgrown = |buffer: &Vec<u8>| (length / 4..length).contains(&buffer.len());
        if let Some(place) = spare.iter().position(is_outgrown) {
            spare.remove(place);
        }
        drop(spare);
        vec![0; length + length / 4]
    }

    pub fn free(&self) {
        locked(&self.0).clear();
    }
}

impl Drop for Chunk {
    fn drop(&mut self) {
        locked(&self.spare_buffers.0).push(std::mem::take(&mut self.bytes));
    }
}

impl Chunk {
    pub fn number(&self) -> u32 {
        self.number
    }

    pub fn sample_count(&self) -> u32 {
        self.people
    }

    /// The size of the records that were read.
    pub fn size_bytes(&self) -> usize {
        self.spans.iter().flatten().map(Range::len).sum()
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Whether the variant's record was read.
    pub fn holds(&self, variant: VariantIndex) -> bool {
        self.slot(variant).is_some_and(|slot| self.spans[slot].is_some())
    }

    /// Reuses the memory of `into`.
    pub fn decode(&self, variant: VariantIndex, into: &mut Dosages) -> Result<(), StoreError> {
        let bytes =
            self.record(variant).ok_or(StoreError::NotRead { variant, chunk: self.number })?;
        record::decode(bytes, self.people, into).ok_or_else(|| {
            let problem = format!("variant {variant} does not decode");
            StoreError::CorruptChunk {
                store: self.store.to_path_buf(),
                chunk: self.number,
                problem,
            }
        })
    }

    /// Decodes a few people at a time. Gives `None` unless [`decode`](Self::decode) gives `Dense`.
    pub fn quantised_decoder(&self, variant: VariantIndex) -> Option<QuantisedDecoder<'_>> {
        record::walk(self.record(variant)?, self.people)
    }

    /// The same for a variant that decodes as `Float`.
    pub fn float_decoder(&self, variant: VariantIndex) -> Option<FloatDecoder<'_>> {
        record::float_decoder(self.record(variant)?, self.people)
    }

    /// If a variant that decodes as `Float` is rare: who differs from the commoner homozygote, and
    /// their dosages.
    pub fn sparse_floats(&self, variant: VariantIndex) -> Option<(Vec<u32>, Vec<f64>)> {
        record::sparse_floats(self.record(variant)?, self.people)
    }

    /// Whether anybody lacks a dosage, where the site's files have the variant.
    pub fn has_missing(&self, variant: VariantIndex) -> bool {
        self.slot(variant).is_some_and(|slot| self.entries[slot].missing > 0)
    }

    /// 0 if the mean over all the site's people is at most 1, else 2.
    pub fn major_homozygote(&self, variant: VariantIndex) -> u8 {
        self.slot(variant).map_or(0, |slot| self.entries[slot].major_homozygote)
    }

    /// With some bytes after it that are never used, but let vector loads run over its end.
    fn record(&self, variant: VariantIndex) -> Option<&[u8]> {
        let span = self.spans[self.slot(variant)?].clone()?;
        Some(if span.is_empty() { &[] } else { &self.bytes[span.start..span.end + SLACK_BYTES] })
    }

    fn slot(&self, variant: VariantIndex) -> Option<usize> {
        let slot = (variant % CHUNK_VARIANTS) as usize;
        (variant / CHUNK_VARIANTS == self.number && slot < self.entries.len()).then_some(slot)
    }
}
