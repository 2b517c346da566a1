//! Reads a site's records as dosages of the list's ALT, and runs the tests that each record allows.

use std::collections::BTreeSet;

use super::batch_strands::frequency;
use super::calls;
use super::duplicates::{Comparison, Concordance, MergedRecords};
use super::failures::RecordFault;
use super::haploid::Region;
use super::matching::{NamedRecord, SourceRecord};
use super::site_files::SiteFiles;
use crate::formats::{DosageField, DosageReader, OddRecord, Twin, double_beside_haploid_calls};
use crate::{AlleleKind, Dosages, ImportTest, InputError, Omission, VariantList};

/// A record fails the test `frequency` if it is this close to the frequency of its other reading.
const MAX_DISTANCE_FROM_OPPOSITE: f64 = 0.1;
/// It must also be this far from the list's own frequency. Both values are judgements.
const MIN_DISTANCE_FROM_LISTED: f64 = 0.3;
/// The number of people with a dosage below which a frequency says too little.
const MIN_PEOPLE_FOR_FREQUENCY: usize = 20;

/// Reads records from any of a site's files, for one thread.
pub(super) struct RecordReader<'a> {
    site: &'a SiteFiles<'a>,
    readers: Vec<Option<Box<dyn DosageReader + 'a>>>,
    /// The dosages as they were read, and in quantised form if they were floats that have one.
    buffers: (Dosages, Option<Dosages>),
    /// Why some of the samples have no dosage in the records that were read.
    pub partial_losses: BTreeSet<Omission>,
    /// The faults in those records that the site has not waived, each with its file.
    pub faults: Vec<(u32, RecordFault)>,
}

impl<'a> RecordReader<'a> {
    pub(super) fn new(site: &'a SiteFiles) -> Self {
        let (buffers, partial_losses, faults) = Default::default();
        Self {
            site,
            readers: site.files.iter().map(|_| None).collect(),
            buffers,
            partial_losses,
            faults,
        }
    }

    /// Returns a record's dosages of the list's ALT for all the site's samples.
    pub(super) fn read(
        &mut self,
        record: &SourceRecord,
    ) -> Result<Result<&Dosages, Omission>, InputError> {
        if let Err(reason) = self.read_as_written(record)? {
            return Ok(Err(reason));
        }
        let (import, file, (raw, quantised)) =
            (self.site.import, record.file as usize, &mut self.buffers);
        let present = |dosages: &Dosages| {
            let mut values = Vec::new();
            dosages.to_f64(&mut values);
            values.retain(|value| !value.is_nan());
            values
        };
        // Any other dosage is that of an allele which the record no longer names.
        if record
            .sole_dosage
            .is_some_and(|sole| present(raw).iter().any(|&it| it != f64::from(sole)))
        {
            return Ok(Err(Omission::Monomorphic));
        }
        // Dosages are quantised before the alleles are swapped, because 2 - d is exact for codes.
        *quantised =
            if let Dosages::Float(values) = raw { Dosages::quantise(values) } else { None };
        let dosages = quantised.as_mut().unwrap_or(raw);
        if record.swapped {
            dosages.swap_alleles();
        }
        if let Some([listed, opposite]) = frequencies_of_readings(import.list, record.variant)
            && !import.declared(file).accepts(ImportTest::Frequency)
        {
            let values = present(dosages);
            let own = values.iter().sum::<f64>() / (2 * values.len()) as f64;
            let [from_listed, from_opposite] = [listed, opposite].map(|it| (own - it).abs());
            let is_telling = values.len() >= MIN_PEOPLE_FOR_FREQUENCY;
            if is_telling
                && from_opposite <= MAX_DISTANCE_FROM_OPPOSITE
                && from_listed > MIN_DISTANCE_FROM_LISTED
            {
                return Ok(Err(Omission::OppositeFrequency));
            } else if record.may_be_mirror
                && !(is_telling && from_opposite > from_listed.max(MIN_DISTANCE_FROM_LISTED))
            {
                return Ok(Err(Omission::UnconfirmedIndel));
            }
        }
        self.site.samples.arrange(file, dosages);
        Ok(Ok(dosages))
    }

    /// Reads a record's dosages of its own ALT into the first buffer, in the file's order of samples.
    fn read_as_written(
        &mut self,
        record: &SourceRecord,
    ) -> Result<Result<(), Omission>, InputError> {
        let (site, file, at, raw) =
            (self.site, record.file as usize, record.at, &mut self.buffers.0);
        let reader = self.readers[file].get_or_insert_with(|| site.files[file].reader());
        match reader.read(at, raw)? {
            Some(OddRecord::Polyploid) => _ = self.partial_losses.insert(Omission::Polyploid),
            Some(OddRecord::NoGenotypes) => return Ok(Err(Omission::NoGenotypes)),
            None => {}
        }
        let (cells, mut faults) = (reader.cells(), Vec::new());
        match (site.regions.of(record), &mut *raw) {
            (Region::Autosomes, Dosages::Float(values))
                if cells.iter().any(|it| it.ploidy == 1) =>
            {
                double_beside_haploid_calls(values, cells)
                    .map_err(|problem| site.files[file].error_at(at, problem))?;
                let has_gp = cells.iter().any(|it| it.ploidy == 1 && it.field == DosageField::Gp);
                faults.extend(has_gp.then_some(RecordFault::HaploidGpOnAutosome));
            }
            (Region::Autosomes, _) => {}
            (region, _) => {
                if let Err(reason) = site.surveys[file].reading.apply(region, raw, cells) {
                    return Ok(Err(reason));
                }
            }
        }
        let calls_confirm =
            || matches!(raw, Dosages::Float(values) if calls::confirm_dosages(values, cells));
        if site.files[file].has_unswapped_dosages(at, cells, calls_confirm) {
            return Ok(Err(Omission::SwappedByLiftover));
        }
        faults.extend(
            site.files[file].may_use_filled_calls(cells).then_some(RecordFault::FilledCalls),
        );
        if let Dosages::Float(values) = raw {
            faults.extend(calls::faults_of(
                values,
                cells,
                at.alternates,
                site.files[file].has_forced_ref(),
            ));
        }
        let lacks_autosomal_call = || {
            matches!(site.regions.of(record), Region::Autosomes)
                && raw.missing_mask().iter().any(|&word| word != 0)
        };
        let is_uncheckable = site.files[file].hides_stale_dosages(cells, lacks_autosomal_call);
        faults.extend(is_uncheckable.then_some(RecordFault::Uncheckable));
        let runs = &site.matches[file].runs;
        let begun = &runs[..runs.partition_point(|run| run[0].at.number <= at.number)];
        let mut outcome = Ok(());
        if let Some(run) = begun.last()
            && let Some(own) = run.iter().find(|it| it.at.number == at.number)
        {
            let twins = reader.twins(at, &Vec::from_iter(run.iter().map(|it| it.at)))?;
            let has_rival = |&(other, twin): &(usize, Twin)| {
                twin == Twin::Uncalled && own.excludes(&run[other])
            };
            let has_rival = twins.iter().any(has_rival);
            if twins.iter().any(|it| it.1 == Twin::OtherCalls) || has_rival && own.is_snp {
                faults.push(RecordFault::CopiedDosages);
            } else if has_rival {
                // Panels that were phased record by record have some pairs of indels on one haplotype.
                outcome = Err(Omission::SharedDosages);
            }
        }
        faults.into_iter().for_each(|fault| self.note(record.file, fault));
        Ok(outcome)
    }

    /// Returns how many samples carry a listed variant in a file's records, even if those were set aside. It is
    /// zero unless the site has sequenced files.
    pub(super) fn carriers_in(&mut self, file: usize, variant: u32) -> Result<usize, InputError> {
        let records = self.site.matches[file].records_of(variant);
        records.map(|record| self.count_carriers(file, record)).sum()
    }

    fn count_carriers(&mut self, file: usize, record: &NamedRecord) -> Result<usize, InputError> {
        let (site, raw, mut values) = (self.site, &mut self.buffers.0, Vec::new());
        let reader = self.readers[file].get_or_insert_with(|| site.files[file].reader());
        if !matches!(reader.read(record.at, raw)?, Some(OddRecord::NoGenotypes)) {
            raw.to_f64(&mut values);
        }
        Ok(values
            .into_iter()
            .filter(|&it| if record.swapped { it <= 1.5 } else { it >= 0.5 })
            .count())
    }

    fn note(&mut self, file: u32, fault: RecordFault) {
        if !self.site.import.declared(file as usize).accepts(fault.test()) {
            self.faults.push((file, fault));
        }
    }

    /// Combines several records of one variant. `compared` is told the later record's file, the
    /// person and the outcome of each comparison with ALT.
    pub(super) fn merge(
        &mut self,
        records: &[SourceRecord],
        mut compared: impl FnMut(u32, usize, bool),
    ) -> Result<Result<Dosages, Omission>, InputError> {
        let mut merged = MergedRecords::new(self.site.samples.ids.len());
        let (site, mut frequencies) = (self.site, Vec::new());
        let (mut values, mut lost) = (Vec::new(), Vec::new());
        let is_sequenced =
            |record: &&SourceRecord| site.import.declared(record.file as usize).is_sequenced();
        for record in
            records.iter().filter(is_sequenced).chain(records.iter().filter(|it| !is_sequenced(it)))
        {
            match self.read(record)? {
                Ok(dosages) => dosages.to_f64(&mut values),
                Err(reason) => {
                    lost.push((record.file, reason));
                    continue;
                }
            }
            if site.batch_differences.compares(site, record) {
                let people = site.files[record.file as usize].sample_ids().len();
                frequencies.extend(frequency(&values, people).map(|it| (record.file, it)));
            }
            let mut concordance = Concordance::default();
            merged.add(
                &values,
                is_sequenced(&record),
                |person, Comparison { differs, is_overruled }| {
                    compared(record.file, person, differs);
                    if !is_overruled {
                        concordance.add(differs);
                        self.partial_losses.extend(differs.then_some(Omission::Conflicting));
                    }
                },
            );
            if concordance.is_too_low() {
                self.note(record.file, RecordFault::DiscordantDuplicates);
            }
        }
        if lost.len() == records.len() {
            return Ok(Err(lost[0].1));
        } else if site.batch_differences.has_reversal(site, records[0].variant, &frequencies)? {
            // Nothing shows which batch is right.
            return Ok(Err(Omission::OppositeInBatch));
        }
        let merged = merged.finish();
        for (file, reason) in lost {
            if self.site.samples.places_of(file as usize).any(|place| merged[place].is_nan()) {
                self.partial_losses.insert(reason);
            }
        }
        Ok(Ok(Dosages::quantise(&merged).unwrap_or(Dosages::Float(merged))))
    }
}

/// For a variant whose record could also be a reversed one, returns the frequency that the list
/// expects if it is sound, and if it is not. A reversed A/T or C/G SNP is the same SNP on the other
/// strand, and a reversed indel is its mirror.
fn frequencies_of_readings(list: &VariantList, index: u32) -> Option<[f64; 2]> {
    let (listed, variant) = (list.alt_frequency(index)?, list.get(index));
    let reversed = match variant.kind() {
        AlleleKind::PalindromicSnp => index,
        AlleleKind::Indel => list.mirror_of(index)?,
        _ => return None,
    };
    Some([listed, 1.0 - list.alt_frequency(reversed)?].map(f64::from))
}
