//! Reads the records of a chunk's variants, merges those that share a variant, and encodes them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use cofit_core::CHUNK_VARIANTS;

use super::failures::RecordFaults;
use super::matching::SourceRecord;
use super::record_reader::RecordReader;
use super::report::OmittedRecords;
use super::sequenced::{
    Doubts, doubt_of_listed, file_that_shows_carriers, pool_dosages, shown_records, with_reference,
};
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
    /// The variants that fail the test `absent`, each with a file that has it.
    pub showing_carriers: BTreeMap<u32, usize>,
    pub doubts: Doubts,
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
            if !is_wanted(variant) {
                encoded.push_absent();
                continue;
            }
            let (site, merged, mut doubt) = (self.site, &mut None, None);
            let records = &*shown_records(site, &mut reader, variant, sources)?;
            let is_pool = self.list.genes().is_some() && self.list.get(variant).is_pool();
            let read = match records {
                _ if is_pool => {
                    *merged = pool_dosages(site, &mut reader, variant, &mut doubt)?;
                    merged.as_ref().map(Ok)
                }
                [] => None,
                [record] => Some(reader.read(record)?),
                _ => Some(reader.merge(records, |_, _, _| {})?.map(|it| &*merged.insert(it))),
            };
            let (dosages, lost) = (read.and_then(Result::ok), read.and_then(Result::err));
            let filled =
                if is_pool { None } else { with_reference(site, variant, records, dosages) };
            match filled.as_ref().or(dosages) {
                Some(dosages) => encoded.push(dosages).map_err(|why| {
                    let pooled = site.sequenced.records_in(variant);
                    // Zeros alone are always stored.
                    let &SourceRecord { file, at, .. } =
                        records.iter().chain(pooled).next().expect("it has a record");
                    site.files[file as usize].error_at(at, why)
                })?,
                None => encoded.push_absent(),
            }
            let listed = dosages.filter(|_| !is_pool);
            if let Some(doubt) = doubt.or_else(|| doubt_of_listed(site, variant, records, listed?))
            {
                let mut findings = self.findings.lock().expect("no thread panicked");
                findings.doubts.0.insert(variant, doubt);
                findings.chunks.insert(chunk);
            }
            let is_lost = filled.is_none() && dosages.is_none() && !is_pool;
            if is_lost && let Some(file) = file_that_shows_carriers(site, &mut reader, variant)? {
                let mut findings = self.findings.lock().expect("no thread panicked");
                findings.showing_carriers.insert(variant, file);
                findings.chunks.insert(chunk);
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
