//! Reads the records of a chunk's variants, merges those that share a variant, and encodes them.

use std::collections::BTreeSet;
use std::sync::Mutex;

use cofit_core::CHUNK_VARIANTS;

use super::failures::RecordFaults;
use super::matching::SourceRecord;
use super::record_reader::RecordReader;
use super::report::OmittedRecords;
use super::site_files::SiteFiles;
use super::warnings::within;
use crate::store::EncodedChunk;
use crate::{InputError, Omission, VariantList};

/// Encodes chunks from a site's files, on any number of threads.
pub(super) struct ChunkEncoder<'a> {
    site: &'a SiteFiles<'a>,
    list: &'a VariantList,
    findings: Mutex<ChunkFindings>,
}

/// What only the reading of the records shows.
#[derive(Default)]
pub(super) struct ChunkFindings {
    /// The variants at which some or all samples lost their dosages.
    pub left_out: OmittedRecords,
    /// The number of variants at which no record has genotypes.
    pub empty_variants: u64,
    pub faults: RecordFaults,
    /// The chunks that added to these counts.
    chunks: BTreeSet<u32>,
}

impl<'a> ChunkEncoder<'a> {
    pub(super) fn new(site: &'a SiteFiles) -> Self {
        Self { site, list: site.import.list, findings: Mutex::default() }
    }

    pub(super) fn buffer(&self) -> EncodedChunk {
        EncodedChunk::new(self.site.samples.ids.len())
    }

    /// Returns whether something was counted when the chunk was encoded.
    pub(super) fn has_findings(&self, chunk: u32) -> bool {
        self.findings.lock().expect("no thread panicked").chunks.contains(&chunk)
    }

    /// Returns what was found in the chunks that were encoded.
    pub(super) fn finish(self) -> ChunkFindings {
        self.findings.into_inner().expect("no thread panicked")
    }

    pub(super) fn encode<'b>(
        &self,
        chunk: u32,
        encoded: &'b mut EncodedChunk,
    ) -> Result<&'b EncodedChunk, InputError> {
        self.encode_some(chunk, |_| true, encoded)
    }

    /// Encodes the variants that `is_wanted` accepts, and the others as absent.
    pub(super) fn encode_some<'b>(
        &self,
        chunk: u32,
        is_wanted: impl Fn(u32) -> bool,
        encoded: &'b mut EncodedChunk,
    ) -> Result<&'b EncodedChunk, InputError> {
        encoded.clear();
        let start = chunk.saturating_mul(CHUNK_VARIANTS);
        let variants = start..self.list.len().min(start.saturating_add(CHUNK_VARIANTS));
        let sources = within(&self.site.sources, &variants);
        let mut reader = RecordReader::new(self.site);
        for variant in variants {
            let records = within(sources, &(variant..variant + u32::from(is_wanted(variant))));
            let merged;
            let dosages = match records {
                [] => {
                    encoded.push_absent();
                    continue;
                }
                [record] => reader.read(record)?,
                _ => {
                    merged = reader.merge(records, |_, _, _| {})?;
                    merged.as_ref().map_err(|&reason| reason)
                }
            };
            let lost = dosages.err();
            match dosages {
                Ok(dosages) => encoded.push(dosages).map_err(|why| {
                    let SourceRecord { file, at, .. } = records[0];
                    self.site.files[file as usize].error_at(at, why)
                })?,
                Err(_) => encoded.push_absent(),
            }
            for reason in std::mem::take(&mut reader.partial_losses).into_iter().chain(lost) {
                let mut findings = self.findings.lock().expect("no thread panicked");
                findings.left_out.add(reason, self.list.get(variant));
                findings.empty_variants += u64::from(lost == Some(Omission::NoGenotypes));
                findings.chunks.insert(chunk);
            }
            for (file, fault) in reader.faults.drain(..) {
                let mut findings = self.findings.lock().expect("no thread panicked");
                findings.faults.add(file, fault, variant);
                findings.chunks.insert(chunk);
            }
        }
        Ok(encoded)
    }
}
