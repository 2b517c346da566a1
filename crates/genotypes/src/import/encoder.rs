//! Reads the records of a chunk's variants, merges those that share a variant, and encodes them.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use cofit_core::CHUNK_VARIANTS;

use super::matching::SourceRecord;
use super::report::{OmittedRecords, Reason};
use super::site_files::SiteFiles;
use super::warnings::within;
use crate::formats::{DosageReader, OddRecord};
use crate::store::EncodedChunk;
use crate::{Dosages, InputError, VariantList};

/// Two records contradict each other if they differ by more than half an allele for over this share,
/// in percent, of the people who carry the minor allele in either. Two probes for one SNP agree far
/// better, and two different variants hardly at all. The value was not tuned.
const MAX_DISCORDANT_PERCENT: usize = 25;

/// Encodes chunks from a site's files, on any number of threads.
pub(super) struct ChunkEncoder<'a> {
    site: &'a SiteFiles,
    list: &'a VariantList,
    variants_read: AtomicU64,
    left_out: Mutex<OmittedRecords>,
}

impl<'a> ChunkEncoder<'a> {
    pub(super) fn new(site: &'a SiteFiles, list: &'a VariantList) -> Self {
        Self { site, list, variants_read: AtomicU64::new(0), left_out: Mutex::default() }
    }

    pub(super) fn buffer(&self) -> EncodedChunk {
        EncodedChunk::new(self.site.samples.ids.len())
    }

    /// Returns the records that were left out so far, and the number of variants that were read.
    pub(super) fn finish(self) -> (OmittedRecords, u64) {
        (self.left_out.into_inner().expect("no thread panicked"), self.variants_read.into_inner())
    }

    pub(super) fn encode<'b>(
        &self,
        chunk: u32,
        encoded: &'b mut EncodedChunk,
    ) -> Result<&'b EncodedChunk, InputError> {
        encoded.clear();
        let start = chunk.saturating_mul(CHUNK_VARIANTS);
        let variants = start..self.list.len().min(start.saturating_add(CHUNK_VARIANTS));
        let sources = within(&self.site.sources, &variants);
        let readers = self.site.files.iter().map(|_| None).collect();
        let mut reader = RecordReader { site: self.site, readers, buffers: Default::default() };
        for variant in variants {
            let records = within(sources, &(variant..variant + 1));
            let merged;
            let dosages = match records {
                [] => {
                    encoded.push_absent();
                    continue;
                }
                [record] => reader.read(record)?,
                _ => {
                    merged = reader.merge(records)?;
                    merged.as_ref().map_err(|&reason| reason)
                }
            };
            self.variants_read.fetch_add(1, Ordering::Relaxed);
            match dosages {
                Ok(dosages) => encoded.push(dosages).map_err(|why| {
                    let SourceRecord { file, at, .. } = records[0];
                    let path = &self.site.files[file as usize].paths[0];
                    InputError::new(path, format!("record {}: {why}", at.number))
                })?,
                Err(reason) => {
                    let mut left_out = self.left_out.lock().expect("no thread panicked");
                    left_out.add(reason, self.list.get(variant));
                    encoded.push_absent();
                }
            }
        }
        Ok(encoded)
    }
}

/// Reads records from any of a site's files, for one thread.
struct RecordReader<'a> {
    site: &'a SiteFiles,
    readers: Vec<Option<Box<dyn DosageReader + 'a>>>,
    /// The dosages as they were read, and in quantised form if they were floats that have one.
    buffers: (Dosages, Option<Dosages>),
}

impl RecordReader<'_> {
    /// Returns a record's dosages of the list's ALT for all the site's samples.
    fn read(&mut self, record: &SourceRecord) -> Result<Result<&Dosages, Reason>, InputError> {
        let (file, (raw, quantised)) = (record.file as usize, &mut self.buffers);
        let reader = self.readers[file].get_or_insert_with(|| self.site.files[file].reader());
        match reader.read(record.at, raw)? {
            Some(OddRecord::Polyploid) => return Ok(Err(Reason::Polyploid)),
            Some(OddRecord::NoGenotypes) => return Ok(Err(Reason::NoGenotypes)),
            None => {}
        }
        // Dosages are quantised before the alleles are swapped, because 2 - d is exact for codes.
        *quantised =
            if let Dosages::Float(values) = raw { Dosages::quantise(values) } else { None };
        let dosages = quantised.as_mut().unwrap_or(raw);
        if record.swapped {
            dosages.swap_alleles();
        }
        self.site.samples.arrange(file, dosages);
        Ok(Ok(dosages))
    }

    /// Combines several records of one variant. Each sample gets its dosage from the first file that
    /// has one, and later records of the same file are only compared.
    fn merge(&mut self, records: &[SourceRecord]) -> Result<Result<Dosages, Reason>, InputError> {
        let mut merged = vec![f64::NAN; self.site.samples.ids.len()];
        let (mut values, mut last_file) = (Vec::new(), Err(Reason::NoGenotypes));
        for record in records {
            match self.read(record)? {
                Ok(dosages) => dosages.to_f64(&mut values),
                Err(reason) => {
                    last_file = last_file.or(Err(reason));
                    continue;
                }
            }
            if contradict(&merged, &values) {
                return Ok(Err(Reason::Conflicting));
            } else if last_file != Ok(record.file) {
                let gaps = merged.iter_mut().zip(&values).filter(|(ours, _)| ours.is_nan());
                gaps.for_each(|(ours, &theirs)| *ours = theirs);
            }
            last_file = Ok(record.file);
        }
        Ok(last_file.map(|_| Dosages::quantise(&merged).unwrap_or(Dosages::Float(merged))))
    }
}

/// Returns whether two records disagree too often about the people who have a dosage in both.
fn contradict(one: &[f64], other: &[f64]) -> bool {
    let pairs = one.iter().zip(other).filter(|(a, b)| !a.is_nan() && !b.is_nan());
    let discordant = pairs.clone().filter(|&(a, b)| (a - b).abs() > 0.5).count();
    let carriers_of = |major: f64| {
        pairs.clone().filter(|&(a, b)| (a - major).abs().max((b - major).abs()) > 0.5).count()
    };
    100 * discordant > MAX_DISCORDANT_PERCENT * carriers_of(0.0).min(carriers_of(2.0))
}
