//! Reads the records of a chunk's variants, merges those that share a variant, and encodes them.

use std::collections::BTreeSet;
use std::sync::Mutex;

use cofit_core::CHUNK_VARIANTS;

use super::matching::SourceRecord;
use super::report::{OmittedRecords, Reason};
use super::site_files::SiteFiles;
use super::subtraction::{StatesRef, without_alleles};
use super::third_alleles::ThirdAllele;
use super::warnings::within;
use crate::formats::{DosageReader, Locator, OddRecord};
use crate::store::EncodedChunk;
use crate::{Dosages, InputError, VariantList};

/// Two records contradict each other if they differ by more than half an allele for over this share,
/// in percent, of the people who carry the minor allele in either. Two probes for one SNP agree far
/// better, and two different variants hardly at all. The value was not tuned.
pub(super) const MAX_DISCORDANT_PERCENT: usize = 25;

/// Encodes chunks from a site's files, on any number of threads.
pub(super) struct ChunkEncoder<'a> {
    site: &'a SiteFiles,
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
    /// The chunks that added to these counts.
    chunks: BTreeSet<u32>,
}

impl<'a> ChunkEncoder<'a> {
    pub(super) fn new(site: &'a SiteFiles, list: &'a VariantList) -> Self {
        Self { site, list, findings: Mutex::default() }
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
        encoded.clear();
        let start = chunk.saturating_mul(CHUNK_VARIANTS);
        let variants = start..self.list.len().min(start.saturating_add(CHUNK_VARIANTS));
        let sources = within(&self.site.sources, &variants);
        let readers = self.site.files.iter().map(|_| None).collect();
        let (buffers, partial_losses) = Default::default();
        let mut reader =
            RecordReader { site: self.site, list: self.list, readers, buffers, partial_losses };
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
            let lost = dosages.err();
            match dosages {
                Ok(dosages) => encoded.push(dosages).map_err(|why| {
                    let SourceRecord { file, at, .. } = records[0];
                    let path = &self.site.files[file as usize].paths[0];
                    InputError::new(path, format!("record {}: {why}", at.number))
                })?,
                Err(_) => encoded.push_absent(),
            }
            for reason in std::mem::take(&mut reader.partial_losses).into_iter().chain(lost) {
                let mut findings = self.findings.lock().expect("no thread panicked");
                findings.left_out.add(reason, self.list.get(variant));
                findings.empty_variants += u64::from(lost == Some(Reason::NoGenotypes));
                findings.chunks.insert(chunk);
            }
        }
        Ok(encoded)
    }
}

/// Reads records from any of a site's files, for one thread.
struct RecordReader<'a> {
    site: &'a SiteFiles,
    list: &'a VariantList,
    readers: Vec<Option<Box<dyn DosageReader + 'a>>>,
    /// The dosages as they were read, and in quantised form if they were floats that have one.
    buffers: (Dosages, Option<Dosages>),
    /// Why some of the samples have no dosage at the variant that is being read.
    partial_losses: BTreeSet<Reason>,
}

impl RecordReader<'_> {
    /// Returns a record's dosages of the list's ALT for all the site's samples.
    fn read(&mut self, record: &SourceRecord) -> Result<Result<&Dosages, Reason>, InputError> {
        let (file, (raw, quantised)) = (record.file as usize, &mut self.buffers);
        let reader = self.readers[file].get_or_insert_with(|| self.site.files[file].reader());
        match reader.read(record.at, raw)? {
            Some(OddRecord::Polyploid) => _ = self.partial_losses.insert(Reason::Polyploid),
            Some(OddRecord::NoGenotypes) => return Ok(Err(Reason::NoGenotypes)),
            Some(OddRecord::StaleDosages) => return Ok(Err(Reason::StaleDosages)),
            None => {}
        }
        if has_copied_dosages(self.site, reader.as_mut(), file, record.at)? {
            return Ok(Err(Reason::StaleDosages));
        }
        // Dosages are quantised before the alleles are swapped, because 2 - d is exact for codes.
        *quantised =
            if let Dosages::Float(values) = raw { Dosages::quantise(values) } else { None };
        let dosages = quantised.as_mut().unwrap_or(raw);
        if record.swapped {
            dosages.swap_alleles();
        }
        let sole_allele = self.site.sole_alleles[file].get(&(record.variant, record.at.number));
        if let Some(&is_counted) = sole_allele {
            // Any other dosage is that of an allele which the record no longer names.
            let (only, mut values) = (if is_counted { 2.0 } else { 0.0 }, Vec::new());
            dosages.to_f64(&mut values);
            if values.iter().any(|&value| value != only && !value.is_nan()) {
                return Ok(Err(Reason::StaleDosages));
            }
        }
        self.site.samples.arrange(file, dosages);
        let Some(alleles) = read_third_alleles(self.site, reader.as_mut(), record)? else {
            return Ok(Err(Reason::StaleDosages));
        };
        if !alleles.is_empty() {
            let states_ref = StatesRef {
                list: self.list.is_reference_aligned(),
                file: self.site.files[file].states_ref(),
            };
            match without_alleles(dosages, record.swapped, states_ref, &alleles) {
                Ok(rest) => *dosages = rest,
                Err(reason) => return Ok(Err(reason)),
            }
        }
        Ok(Ok(dosages))
    }

    /// Combines several records of one variant. Each sample gets its dosage from the first that has
    /// one.
    fn merge(&mut self, records: &[SourceRecord]) -> Result<Result<Dosages, Reason>, InputError> {
        let mut merged = vec![f64::NAN; self.site.samples.ids.len()];
        let (mut values, mut empty_files) = (Vec::new(), Vec::new());
        for record in records {
            let dosages = match self.read(record)? {
                Ok(dosages) => dosages,
                Err(Reason::NoGenotypes) => {
                    empty_files.push(record.file);
                    continue;
                }
                Err(reason) => return Ok(Err(reason)),
            };
            dosages.to_f64(&mut values);
            if records_contradict(&merged, &values) {
                return Ok(Err(Reason::Conflicting));
            }
            let gaps = merged.iter_mut().zip(&values).filter(|(ours, _)| ours.is_nan());
            gaps.for_each(|(ours, &theirs)| *ours = theirs);
        }
        if empty_files.len() == records.len() {
            return Ok(Err(Reason::NoGenotypes));
        } else if !empty_files.is_empty() {
            let theirs = self.site.samples.held_by(empty_files.into_iter());
            if theirs.iter().zip(&merged).any(|(&is_theirs, dosage)| is_theirs && dosage.is_nan()) {
                self.partial_losses.insert(Reason::NoGenotypes);
            }
        }
        Ok(Ok(Dosages::quantise(&merged).unwrap_or(Dosages::Float(merged))))
    }
}

/// A third allele, with its copies in each of the site's samples.
pub(super) type ThirdCopies = (ThirdAllele<Locator>, Vec<f64>);

/// Returns whether a record has the dosages of another at its position, as after a split that copied them.
fn has_copied_dosages(
    site: &SiteFiles,
    reader: &mut dyn DosageReader,
    file: usize,
    at: Locator,
) -> Result<bool, InputError> {
    let runs = &site.runs[file];
    let begun = &runs[..runs.partition_point(|run| run[0].number <= at.number)];
    match begun.last().filter(|run| run.iter().any(|other| other.number == at.number)) {
        Some(run) => reader.has_copied_dosages(at, run),
        None => Ok(false),
    }
}

/// Reads a record's third alleles. Returns `None` if the dosages of one are stale.
fn read_third_alleles(
    site: &SiteFiles,
    reader: &mut dyn DosageReader,
    record: &SourceRecord,
) -> Result<Option<Vec<ThirdCopies>>, InputError> {
    let (file, mut found) = (record.file as usize, Vec::new());
    for &allele in site.third_alleles[file].of(record).iter().chain(site.distant[file].of(record)) {
        let (mut dosages, mut copies) = (Dosages::default(), Vec::new());
        let odd = reader.read(allele.at, &mut dosages)?;
        if odd == Some(OddRecord::NoGenotypes) {
            continue;
        } else if odd == Some(OddRecord::StaleDosages)
            || has_copied_dosages(site, reader, file, allele.at)?
        {
            return Ok(None);
        } else if allele.is_first {
            dosages.swap_alleles();
        }
        site.samples.arrange(file, &mut dosages);
        dosages.to_f64(&mut copies);
        found.push((allele, copies));
    }
    Ok(Some(found))
}

/// Returns whether two records disagree too often about the people who have a dosage in both.
pub fn records_contradict(one: &[f64], other: &[f64]) -> bool {
    let pairs = one.iter().zip(other).filter(|(a, b)| !a.is_nan() && !b.is_nan());
    let discordant = pairs.clone().filter(|&(a, b)| (a - b).abs() > 0.5).count();
    let carriers_of = |major: f64| {
        pairs.clone().filter(|&(a, b)| (a - major).abs().max((b - major).abs()) > 0.5).count()
    };
    100 * discordant > MAX_DISCORDANT_PERCENT * carriers_of(0.0).min(carriers_of(2.0))
}
