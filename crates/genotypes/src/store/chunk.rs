//! The stored form of a chunk: a table with one entry for each variant, followed by the variants'
//! records.
//!
//! The chunk's digest covers the table, and the table holds each record's checksum. One record can
//! therefore be verified against the inventory without reading the others.

use std::borrow::Borrow;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use cofit_core::defence::Defence;
use cofit_core::{CHUNK_VARIANTS, Digest, VariantIndex};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_128;

use super::frequency::RoughFrequency;
use crate::record::{self, FloatDecoder, QuantisedDecoder, RecordEncoder, RecordStats};
use crate::{Dosages, StoreError};

/// The number of readable bytes after each record in memory. The vectorised decoder loads beyond
/// the bytes that it uses, and without padding would have to leave a record's end to slower code.
pub(super) const PADDING_BYTES: usize = 192;

/// One variant's counts over all the site's samples, which are known without decoding it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VariantSummary {
    /// Whether the site's files have the variant.
    pub present: bool,
    /// The number of samples whose dosage differs from the major homozygote by 0.5 or more.
    pub carriers: u32,
    /// The number of samples whose dosage is missing, or 0 if the variant is not present.
    pub missing: u32,
}

/// One variant's entry in a chunk's table.
#[derive(Clone, Copy)]
pub(super) struct TableEntry {
    /// The record's length in bytes, which is 0 for a variant that the site lacks.
    pub length: u32,
    pub carriers: u32,
    pub missing: u32,
    pub major_homozygote: u8,
    /// The XXH3 hash of the record. It detects accidental damage, not forgery.
    pub checksum: u128,
}

impl TableEntry {
    pub(super) const BYTES: usize = 29;

    pub(super) fn parse(bytes: &[u8; Self::BYTES]) -> Self {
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

    pub(super) fn to_bytes(self) -> impl Iterator<Item = u8> {
        let counts = [self.length, self.carriers, self.missing].into_iter();
        let counts = counts.flat_map(u32::to_le_bytes);
        counts.chain([self.major_homozygote]).chain(self.checksum.to_le_bytes())
    }

    pub(super) fn matches(&self, record: &[u8]) -> bool {
        XxHash3_128::oneshot(record) == self.checksum || !Defence::RecordChecksums.is_enabled()
    }
}

/// Computes the digest that the inventory records for a chunk.
pub(super) fn table_digest(chunk: u32, sample_count: usize, table: &[u8]) -> Digest {
    let bytes = [&chunk.to_le_bytes()[..], &(sample_count as u64).to_le_bytes(), table].concat();
    Digest::of_bytes("cofit store chunk", &bytes)
}

/// A chunk that is being encoded in memory, one variant after another.
///
/// It is serialisable, so that a worker can encode a chunk for another process to store.
#[derive(Serialize, Deserialize)]
pub struct EncodedChunk {
    sample_count: usize,
    #[serde(with = "serde_bytes")]
    pub(super) table: Vec<u8>,
    #[serde(with = "serde_bytes")]
    pub(super) records: Vec<u8>,
    #[serde(skip)]
    encoder: RecordEncoder,
}

impl EncodedChunk {
    /// Makes an empty chunk for `sample_count` samples.
    pub fn new(sample_count: usize) -> Self {
        Self {
            sample_count,
            table: Vec::new(),
            records: Vec::new(),
            encoder: RecordEncoder::default(),
        }
    }

    /// Removes all variants, and keeps the memory for the next chunk.
    pub fn clear(&mut self) {
        self.table.clear();
        self.records.clear();
    }

    /// Appends variants in order, with `None` for each that the site lacks.
    ///
    /// # Errors
    ///
    /// Stops at the first variant that [`push`](Self::push) rejects, and names its position.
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

    /// Encodes and appends the next variant.
    ///
    /// # Errors
    ///
    /// Fails if the number of samples is wrong, a dosage or the denominator is out of range, or
    /// sparse indices are not ascending.
    pub fn push(&mut self, dosages: &Dosages) -> Result<(), &'static str> {
        if dosages.sample_count() != self.sample_count {
            return Err("there is not one dosage per sample");
        }
        let start = self.records.len();
        let stats = self.encoder.encode(dosages, &mut self.records)?;
        self.push_entry(start, stats);
        Ok(())
    }

    /// Appends a variant that the site lacks.
    pub fn push_absent(&mut self) {
        self.push_entry(self.records.len(), RecordStats::default());
    }

    fn push_entry(&mut self, start: usize, stats: RecordStats) {
        let record = &self.records[start..];
        let entry = TableEntry {
            length: record.len() as u32,
            carriers: stats.carriers,
            missing: stats.missing,
            major_homozygote: stats.major_homozygote,
            checksum: XxHash3_128::oneshot(record),
        };
        self.table.extend(entry.to_bytes());
    }

    pub(crate) fn table(&self) -> &[u8] {
        &self.table
    }

    pub(super) fn variants(&self) -> usize {
        self.table.len() / TableEntry::BYTES
    }

    /// Returns the size of the table and the records.
    pub fn size_bytes(&self) -> u64 {
        (self.table.len() + self.records.len()) as u64
    }

    pub(crate) fn digest(&self, chunk: u32) -> Digest {
        table_digest(chunk, self.sample_count, &self.table)
    }

    /// Returns, for each variant, whether `other` has the same record.
    pub(crate) fn agreement_with<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = bool> {
        let [ours, theirs] = [self, other].map(|chunk| chunk.table.chunks(TableEntry::BYTES));
        ours.zip(theirs).map(|(ours, theirs)| ours == theirs)
    }

    pub(super) fn write_at(&self, data: &File, offset: u64) -> io::Result<()> {
        data.write_all_at(&self.table, offset)?;
        data.write_all_at(&self.records, offset + self.table.len() as u64)
    }
}

/// Some or all records of one chunk, which have been read and verified but not decoded.
pub struct Chunk {
    pub(super) store: Arc<Path>,
    pub(super) number: u32,
    pub(super) sample_count: u32,
    pub(super) entries: Vec<TableEntry>,
    /// For each variant that was read, the range of `bytes` that holds its record.
    pub(super) spans: Vec<Option<Range<usize>>>,
    pub(super) bytes: Vec<u8>,
    pub(super) spare_buffers: Arc<SpareBuffers>,
}

/// A pool of the buffers of dropped chunks.
///
/// The page faults of a new buffer would cost more than reading a chunk into it.
#[derive(Default)]
pub(super) struct SpareBuffers(Mutex<Vec<Vec<u8>>>);

impl SpareBuffers {
    /// Returns a buffer of at least `length` bytes plus padding, with arbitrary contents.
    pub(super) fn take(&self, length: usize) -> Vec<u8> {
        let length = length + PADDING_BYTES;
        let mut spare = self.0.lock();
        // A read of a few records must not occupy a buffer that is large enough for a whole chunk.
        let suits = |buffer: &Vec<u8>| (length..=4 * length).contains(&buffer.len());
        if let Some(position) = spare.iter().rposition(suits) {
            return spare.remove(position);
        }
        // The new buffer replaces a slightly smaller one, so that the pool never has more buffers
        // of a size than were once in use together. A larger one is kept, since it will be needed
        // again.
        let is_outgrown = |buffer: &Vec<u8>| (length / 4..length).contains(&buffer.len());
        if let Some(position) = spare.iter().position(is_outgrown) {
            spare.remove(position);
        }
        drop(spare);
        vec![0; length + length / 4]
    }

    pub(super) fn free(&self) -> bool {
        !std::mem::take(&mut *self.0.lock()).is_empty()
    }
}

impl Drop for Chunk {
    fn drop(&mut self) {
        self.spare_buffers.0.lock().push(std::mem::take(&mut self.bytes));
    }
}

impl Chunk {
    /// Returns the chunk's variants, whether or not their records were read.
    pub fn variants(&self) -> Range<VariantIndex> {
        let first = self.number * CHUNK_VARIANTS;
        first..first + self.entries.len() as u32
    }

    /// Makes some variants read as if the site's files lacked them. `hidden` has a bit for each.
    #[must_use]
    pub fn hiding(mut self, hidden: u128) -> Self {
        const { assert!(CHUNK_VARIANTS <= u128::BITS) };
        let slots = self.entries.iter_mut().zip(&mut self.spans).enumerate();
        for (_, (entry, span)) in slots.filter(|(slot, _)| hidden >> slot & 1 == 1) {
            let checksum = XxHash3_128::oneshot(&[]);
            *entry =
                TableEntry { length: 0, carriers: 0, missing: 0, major_homozygote: 0, checksum };
            *span = span.as_ref().map(|_| 0..0);
        }
        self
    }

    /// Returns the summary of each variant, which needs none of the records.
    pub fn summary(&self) -> Vec<VariantSummary> {
        let summary = |entry: &TableEntry| VariantSummary {
            present: entry.length > 0,
            carriers: entry.carriers,
            missing: entry.missing,
        };
        self.entries.iter().map(summary).collect()
    }

    /// Returns a checksum of each variant's dosages, which does not depend on its place, or `None` if the site lacks it.
    pub fn checksums(&self) -> Vec<Option<u64>> {
        self.entries.iter().map(|it| (it.length > 0).then_some(it.checksum as u64)).collect()
    }

    /// Returns the rough frequency of each variant that has `min_calls` calls.
    pub fn rough_frequencies(&self, min_calls: u32) -> Vec<Option<RoughFrequency>> {
        let frequency = |entry| RoughFrequency::of(entry, self.sample_count, min_calls);
        self.entries.iter().map(frequency).collect()
    }

    /// Returns the chunk's number.
    pub fn number(&self) -> u32 {
        self.number
    }

    /// Returns the number of samples in the store.
    pub fn sample_count(&self) -> u32 {
        self.sample_count
    }

    /// Returns the total size of the records that were read.
    pub fn size_bytes(&self) -> usize {
        self.spans.iter().flatten().map(Range::len).sum()
    }

    /// Returns the size of the buffer that holds the records, which can be several times their
    /// size.
    pub fn memory_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Returns whether the variant's record was read.
    pub fn holds(&self, variant: VariantIndex) -> bool {
        self.slot(variant).is_some_and(|slot| self.spans[slot].is_some())
    }

    /// Decodes a whole variant into `into`, reusing its memory.
    ///
    /// A variant that the site lacks decodes with every dosage missing.
    ///
    /// # Errors
    ///
    /// Returns [`StoreError::NotRead`] if the variant was not read, and
    /// [`StoreError::CorruptChunk`] if its record is malformed.
    pub fn decode(&self, variant: VariantIndex, into: &mut Dosages) -> Result<(), StoreError> {
        let bytes =
            self.record(variant).ok_or(StoreError::NotRead { variant, chunk: self.number })?;
        record::decode(bytes, self.sample_count, into).ok_or_else(|| {
            let problem = format!("variant {variant} does not decode");
            StoreError::CorruptChunk {
                store: self.store.to_path_buf(),
                chunk: self.number,
                problem,
            }
        })
    }

    /// Returns an incremental decoder, if [`decode`](Self::decode) would give [`Dosages::Dense`].
    pub fn quantised_decoder(&self, variant: VariantIndex) -> Option<QuantisedDecoder<'_>> {
        record::quantised_decoder(self.record(variant)?, self.sample_count)
    }

    /// Returns an incremental decoder, if [`decode`](Self::decode) would give [`Dosages::Float`].
    pub fn float_decoder(&self, variant: VariantIndex) -> Option<FloatDecoder<'_>> {
        record::float_decoder(self.record(variant)?, self.sample_count)
    }

    /// Returns the code of a dosage of 1, unless [`decode`](Self::decode) would give [`Dosages::Float`].
    pub fn denominator(&self, variant: VariantIndex) -> Option<u16> {
        record::denominator(self.record(variant)?)
    }

    /// Returns the number of samples whose dosage is missing or is not exactly the major homozygote.
    ///
    /// Returns `None` if the record does not list them, as when they are most of the samples.
    pub fn differing_count(&self, variant: VariantIndex) -> Option<usize> {
        record::differing_count(self.record(variant)?)
    }

    /// Returns the indices of the samples that [`differing_count`](Self::differing_count) counts, and
    /// one dosage for each, as [`Dosages::Dense`] or [`Dosages::Float`].
    pub fn differing(&self, variant: VariantIndex) -> Option<(Vec<u32>, Dosages)> {
        record::differing(self.record(variant)?, self.sample_count)
    }

    /// Returns the indices and dosages of the samples that differ from the major homozygote.
    ///
    /// Returns `None` unless the variant decodes as [`Dosages::Float`] and at most one sample in 16
    /// differs.
    pub fn sparse_floats(&self, variant: VariantIndex) -> Option<(Vec<u32>, Vec<f64>)> {
        record::sparse_floats(self.record(variant)?, self.sample_count)
    }

    /// Returns whether the site has the variant and some sample's dosage is missing.
    pub fn has_missing(&self, variant: VariantIndex) -> bool {
        self.missing(variant) > 0
    }

    /// Returns the number of the variant's [missing](VariantSummary::missing) dosages.
    pub fn missing(&self, variant: VariantIndex) -> u32 {
        self.slot(variant).map_or(0, |slot| self.entries[slot].missing)
    }

    /// Returns whether some sample has no dosage, which includes that the site lacks the variant.
    pub fn lacks_dosages(&self, variant: VariantIndex) -> bool {
        self.has_missing(variant) || self.record(variant).is_none_or(<[u8]>::is_empty)
    }

    /// Returns the number of the variant's [carriers](VariantSummary::carriers).
    pub fn carriers(&self, variant: VariantIndex) -> u32 {
        self.slot(variant).map_or(0, |slot| self.entries[slot].carriers)
    }

    /// Returns the checksum of the variant's record. A record's bytes depend only on its dosages, so this
    /// identifies them.
    pub fn checksum(&self, variant: VariantIndex) -> Option<u128> {
        self.slot(variant).map(|slot| self.entries[slot].checksum)
    }

    /// Returns the dosage of the major homozygote: 0 if the site's mean dosage is at most 1, and 2
    /// otherwise.
    pub fn major_homozygote(&self, variant: VariantIndex) -> u8 {
        self.slot(variant).map_or(0, |slot| self.entries[slot].major_homozygote)
    }

    /// Returns the variant's record, followed by [`PADDING_BYTES`] arbitrary bytes unless it is
    /// empty.
    fn record(&self, variant: VariantIndex) -> Option<&[u8]> {
        let span = self.spans[self.slot(variant)?].clone()?;
        Some(if span.is_empty() { &[] } else { &self.bytes[span.start..span.end + PADDING_BYTES] })
    }

    /// Returns the variant's position in this chunk.
    fn slot(&self, variant: VariantIndex) -> Option<usize> {
        let slot = (variant % CHUNK_VARIANTS) as usize;
        (variant / CHUNK_VARIANTS == self.number && slot < self.entries.len()).then_some(slot)
    }
}
