//! Reads the records of a chunk's variants, merges those that share a variant, and encodes them.

use std::collections::BTreeSet;
use std::sync::Mutex;

use cofit_core::CHUNK_VARIANTS;

use super::matching::SourceRecord;
use super::report::{OmittedRecords, Reason};
use super::site_files::SiteFiles;
use super::third_alleles::{SplitAllele, ThirdAllele};
use super::warnings::within;
use crate::formats::{DosageReader, Locator, OddRecord};
use crate::store::EncodedChunk;
use crate::{Dosages, InputError, VariantList};

/// Two records contradict each other if they differ by more than half an allele for over this share,
/// in percent, of the people who carry the minor allele in either. Two probes for one SNP agree far
/// better, and two different variants hardly at all. The value was not tuned.
const MAX_DISCORDANT_PERCENT: usize = 25;
/// A third allele is counted as having at least this many carriers, so that one wrong call among its
/// few carriers does not cost a common SNP. The value was not tuned.
const MIN_THIRD_CARRIERS: usize = 20;
/// One reading of split indels is taken if this many times more people contradict the others, and
/// they are at least one in this many of those whose dosages depend on it. The value was not tuned.
const MIN_INDEL_EVIDENCE: usize = 10;
/// Up to this many people who contradict a reading may be wrong calls.
const MAX_WRONG_INDEL_CALLS: usize = 4;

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
        let mut reader = RecordReader { site: self.site, readers, buffers, partial_losses };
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
            None => {}
        }
        // Dosages are quantised before the alleles are swapped, because 2 - d is exact for codes.
        *quantised =
            if let Dosages::Float(values) = raw { Dosages::quantise(values) } else { None };
        let dosages = quantised.as_mut().unwrap_or(raw);
        if record.swapped {
            dosages.swap_alleles();
        }
        let third_alleles = self.site.third_alleles[file].of(record);
        if !third_alleles.is_empty() {
            match without_alleles(
                dosages,
                record.swapped,
                self.site.files[file].states_ref(),
                third_alleles,
                reader.as_mut(),
            )? {
                Ok(rest) => *dosages = rest,
                Err(reason) => return Ok(Err(reason)),
            }
        }
        self.site.samples.arrange(file, dosages);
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

/// Subtracts the copies of other alleles from `dosages`, where the file gives them. The inner error
/// says why the records cannot be taken for parts of one.
///
/// `bcftools norm --atomize` gives each record a `*` that also covers the other records' alleles.
/// Only what every `*` has is therefore a further allele.
fn without_alleles(
    dosages: &Dosages,
    swapped: bool,
    states_ref: bool,
    alleles: &[ThirdAllele<Locator>],
    reader: &mut dyn DosageReader,
) -> Result<Result<Dosages, Reason>, InputError> {
    let (mut rest, mut other, mut copies) = (Vec::new(), Dosages::default(), Vec::new());
    dosages.to_f64(&mut rest);
    let whole = rest.clone();
    let mut overlapping = vec![f64::NAN; rest.len()];
    let subtract = |rest: &mut [f64], copies: &[f64]| {
        for (rest, copies) in rest.iter_mut().zip(copies).filter(|pair| *pair.1 > 0.0) {
            // Rounded dosages can add up to a little more than 2. A missing one stays missing.
            *rest = (*rest - copies).clamp(0.0, 2.0);
        }
    };
    for allele in alleles {
        if reader.read(allele.at, &mut other)? == Some(OddRecord::NoGenotypes) {
            continue;
        } else if allele.is_first {
            other.swap_alleles();
        }
        other.to_f64(&mut copies);
        match allele.split {
            Some(SplitAllele::Indel { has_same_order, has_same_first_allele }) => {
                let found = includes_indel(&whole, &copies, has_same_order, states_ref);
                match found {
                    Some(true) => {}
                    None if has_same_order || has_same_first_allele => {
                        return Ok(Err(Reason::DoubtfulThirdAllele));
                    }
                    _ if has_same_order => continue,
                    _ => {
                        // The other record may be the one that has REF last.
                        copies = other_allele(&copies);
                        if includes_indel(&whole, &copies, false, states_ref) != Some(true) {
                            if found.is_none() || disputes_list(&whole, &copies, false) {
                                return Ok(Err(Reason::DoubtfulThirdAllele));
                            }
                            continue;
                        }
                    }
                }
            }
            Some(SplitAllele::IndelBesideSecond { has_same_order }) => {
                // Both records may have REF last. Only this one may, if the major allele is first.
                if disputes_list(&whole, &other_allele(&copies), has_same_order)
                    || (!states_ref && disputes_list(&whole, &copies, false))
                {
                    return Ok(Err(Reason::DoubtfulThirdAllele));
                }
                continue;
            }
            Some(SplitAllele::SnpWithoutOrder) if may_include_snp(&whole, &copies) => {
                return Ok(Err(Reason::DoubtfulThirdAllele));
            }
            Some(SplitAllele::SnpWithoutOrder) => continue,
            Some(SplitAllele::Snp) => match shares_haplotypes(&whole, &copies) {
                Some(true) => {
                    let pairs = copies.iter_mut().zip(&whole);
                    pairs.for_each(|(snp, counted)| *snp -= 2.0 - counted);
                }
                Some(false) => {}
                None => return Ok(Err(Reason::DoubtfulThirdAllele)),
            },
            None => {}
        }
        if allele.is_overlap {
            overlapping.iter_mut().zip(&copies).for_each(|(least, &own)| *least = least.min(own));
        } else if can_subtract(&rest, &copies, swapped && !allele.is_first) {
            subtract(&mut rest, &copies);
        } else if allele.split.is_some() || !rest.iter().any(|&counted| counted < 1.5) {
            return Ok(Err(Reason::DoubtfulThirdAllele));
        } else {
            return Ok(Err(Reason::Conflicting));
        }
    }
    subtract(&mut rest, &overlapping);
    Ok(Ok(Dosages::quantise(&rest).unwrap_or(Dosages::Float(rest))))
}

/// Returns whether `counted`, the copies of an indel's first allele, includes `third`, the copies of
/// the second allele of another indel at that position. Returns `None` if the dosages leave it open.
///
/// Nobody has more than two alleles, so each place of the genome's REF rules out some pairs of dosages.
/// It can be first in both records, last in both, or in a file without one order, last in only the
/// counted one.
///
/// The list says that the counted allele is not REF. Unless the file `states_ref`, nothing but the
/// dosages can dispute that, and it stands until they do.
fn includes_indel(
    counted: &[f64],
    third: &[f64],
    has_same_order: bool,
    states_ref: bool,
) -> Option<bool> {
    let [against_first, against_last, at_stake] = indel_evidence(counted, third, has_same_order);
    if outweighs(against_last, against_first, at_stake)
        && (states_ref || against_last > MAX_WRONG_INDEL_CALLS)
    {
        Some(true)
    } else if !states_ref {
        (!disputes_list(counted, third, has_same_order)).then_some(false)
    } else if at_stake == 0
        || outweighs(against_first, against_last, at_stake)
        // The records were never one, as with mirrored indels that were called separately.
        || (against_first > MAX_WRONG_INDEL_CALLS.max(against_last) && outweighs(against_first, 0, at_stake))
    {
        Some(false)
    } else {
        None
    }
}

/// Counts the people who rule out that `counted` includes `third`, those who rule out that the counted
/// allele is not REF, and those who have both alleles.
fn indel_evidence(counted: &[f64], third: &[f64], has_same_order: bool) -> [usize; 3] {
    let pairs = counted.iter().zip(third).filter(|(a, b)| !a.is_nan() && !b.is_nan());
    let count = |test: fn(f64, f64) -> bool| pairs.clone().filter(|&(&a, &b)| test(a, b)).count();
    let mut against_list = count(|counted, third| counted - third > 0.5);
    if !has_same_order {
        against_list = against_list.min(count(|counted, third| counted + third > 2.5));
    }
    let at_stake = count(|counted, third| counted.min(third) > 0.5);
    [count(|counted, third| third - counted > 0.5), against_list, at_stake]
}

/// Returns whether more than one wrong call says that the counted allele is REF and includes the indel
/// `third`, and hardly anything says otherwise.
fn disputes_list(counted: &[f64], third: &[f64], has_same_order: bool) -> bool {
    let [against_ref, against_list, at_stake] = indel_evidence(counted, third, has_same_order);
    at_stake > 0 && against_list > (MIN_INDEL_EVIDENCE * against_ref).max(1)
}

fn other_allele(copies: &[f64]) -> Vec<f64> {
    copies.iter().map(|copies| 2.0 - copies).collect()
}

/// Returns whether a SNP can be on haplotypes that are `counted` for an indel. If it is only on the
/// others, the dosages are the same whichever allele is REF.
fn may_include_snp(counted: &[f64], snp: &[f64]) -> bool {
    let pairs = counted.iter().zip(snp).filter(|(a, b)| !a.is_nan() && !b.is_nan());
    let count = |test: fn(f64, f64) -> bool| pairs.clone().filter(|&(&a, &b)| test(a, b)).count();
    let outside = count(|counted, snp| snp - counted > 0.5);
    let inside = count(|counted, snp| counted + snp > 2.5);
    let at_stake = count(|counted, snp| counted.min(snp) > 0.5);
    // If the SNP were on counted haplotypes, this many carriers would show it by having a second one.
    let frequency = pairs.clone().map(|pair| pair.0).sum::<f64>() / (2 * pairs.count()) as f64;
    let expected = frequency * at_stake as f64;
    let is_outside = outweighs(outside, inside, at_stake)
        || (inside == 0 && expected > MAX_WRONG_INDEL_CALLS as f64);
    at_stake > 0 && !is_outside
}

/// Returns whether the people who speak for one reading decide against those who speak for the
/// `other`, when the dosages of `at_stake` people depend on it.
fn outweighs(one: usize, other: usize, at_stake: usize) -> bool {
    one > MIN_INDEL_EVIDENCE * other && MIN_INDEL_EVIDENCE * one >= at_stake
}

/// Returns whether the rarer of an indel and a SNP at its first base is on haplotypes of the other.
/// If not, they exclude each other, as two alleles of one record do. `counted` is the copies of the
/// indel's REF. Returns `None` if the dosages leave it open and it matters, as it does for anyone who
/// has one copy of each.
fn shares_haplotypes(counted: &[f64], snp: &[f64]) -> Option<bool> {
    let pairs = counted.iter().zip(snp).filter(|(a, b)| !a.is_nan() && !b.is_nan());
    let count =
        |test: fn(f64, f64) -> bool| pairs.clone().filter(|&(a, &b)| test(2.0 - a, b)).count();
    let against_apart = count(|indel, snp| indel + snp > 2.5);
    let against_shared =
        count(|indel, snp| snp - indel > 0.5).min(count(|indel, snp| indel - snp > 0.5));
    let at_stake = count(|indel, snp| (indel - 1.0).abs().max((snp - 1.0).abs()) < 0.5);
    if outweighs(against_shared, against_apart, at_stake) {
        Some(false)
    } else if at_stake == 0 || outweighs(against_apart, against_shared, at_stake) {
        Some(true)
    } else {
        None
    }
}

/// Returns whether `third` can be the copies of an allele that `counted` includes.
///
/// It cannot if many people would have more than two alleles, as with a second probe that is on the
/// other strand. If nobody has the record's other allele, the counts cannot show that. Most of the
/// copies are then subtracted only if both records have the shared base first.
fn can_subtract(counted: &[f64], third: &[f64], is_in_order: bool) -> bool {
    let pairs = counted.iter().zip(third).filter(|(a, b)| !a.is_nan() && !b.is_nan());
    let count = |test: fn(f64, f64) -> bool| pairs.clone().filter(|&(&a, &b)| test(a, b)).count();
    let other_carriers = count(|counted, _| counted < 1.5);
    if other_carriers == 0 {
        return is_in_order || count(|_, third| third > 1.5) <= count(|_, third| third < 0.5);
    }
    let carriers = other_carriers.min(count(|_, third| third > 0.5).max(MIN_THIRD_CARRIERS));
    100 * count(|counted, third| third - counted > 0.5) <= MAX_DISCORDANT_PERCENT * carriers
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
