//! Opens all of a site's genotype files, and works out which records supply each variant.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use cofit_core::{Digest, SiteWarning};
use rayon::prelude::*;

use super::matching::{SourceRecord, match_file};
use super::report::{OmittedRecords, Reason};
use super::samples::SampleUnion;
use super::warnings::{ImportWarnings, within};
use super::{Import, ImportReport, coverage, indels};
use crate::alleles::ListMatcher;
use crate::{ChromosomeKey, GenotypeFile, HAPLOID_X, InputError, VariantList};

/// The number of a file's records from which its samples' ploidy is inferred. Most variants may be
/// rare, and only common ones show that a sample can have a dosage above 1.
const MAX_PLOIDY_RECORDS: usize = 1000;

/// A site's open genotype files, with their records matched to the list.
pub(super) struct SiteFiles {
    pub files: Vec<GenotypeFile>,
    pub fingerprint: Digest,
    pub samples: SampleUnion,
    /// The records that supply the variants, in the order of the list and then of the files.
    pub sources: Vec<SourceRecord>,
    pub report: ImportReport,
    pub warnings: Vec<SiteWarning>,
}

impl SiteFiles {
    pub(super) fn open(import: &Import) -> Result<Self, InputError> {
        let Import { list, store, .. } = *import;
        let none =
            || InputError::new(store, "there is nothing to import; name the site's genotype files");
        let first = import.files.first().ok_or_else(none)?;
        let files = import.files.iter().map(|path| GenotypeFile::open(path));
        let mut files = files.collect::<Result<Vec<_>, _>>()?;
        let (fingerprint, samples) = (fingerprint(import, &files)?, SampleUnion::of(&files));
        files.par_iter_mut().try_for_each(|file| file.prepare_to_seek(store))?;

        let matcher = ListMatcher::new(list);
        let numbered = files.par_iter().zip(0..files.len() as u32);
        let matches: Vec<_> = numbered.map(|file| match_file(file, list, &matcher)).collect();
        let mut matches = matches.into_iter().collect::<Result<Vec<_>, _>>()?;
        let (mut warnings, mut report) = (ImportWarnings::new(list), ImportReport::default());
        coverage::leave_out_chance_matches(list, &files, &samples, &mut matches, &mut warnings)?;
        for (file, matches) in files.iter().zip(&mut matches) {
            indels::check(import, file, matches, &mut warnings)?;
        }
        let mut sources = Vec::new();
        for (file, matches) in files.iter_mut().zip(&matches) {
            warnings.check_file(file, matches);
            infer_ploidy(file, &matches.sources, list, &matcher, &mut warnings)?;
            report.note_left_out(&matches.left_out);
            sources.extend_from_slice(&matches.sources);
        }
        sources.sort_by_key(|source| source.variant);
        warnings.check_coverage(&sources, &matches);
        coverage::check_gaps(import, &files, &samples, &matches, &sources, &mut warnings)?;

        let mut site = Self { files, fingerprint, samples, sources, report, warnings: Vec::new() };
        site.check_samples(list, &mut warnings)?;
        site.exclude_and_count(import);
        if site.sources.is_empty() {
            let problem = format!(
                "has no variant of the list ({}); check the genome build and the alleles",
                site.report
            );
            return Err(InputError::new(first, problem));
        }
        Ok(Self { warnings: warnings.warnings, ..site })
    }

    /// Checks that each chromosome has nearly all samples. Files may split the samples, as batches
    /// or the sexes on X do, but chromosomes without a sample in common have different ids.
    fn check_samples(
        &self,
        list: &VariantList,
        warnings: &mut ImportWarnings,
    ) -> Result<(), InputError> {
        let mut first: Option<(u32, Vec<bool>)> = None;
        for (chromosome, variants) in list.chromosomes_by_key() {
            let files: BTreeSet<_> =
                within(&self.sources, &variants).iter().map(|s| s.file).collect();
            let Some(&file) = files.first().filter(|_| chromosome != ChromosomeKey::Y) else {
                continue;
            };
            let held = self.samples.held_by(files.into_iter());
            warnings.check_samples(&chromosome, &held);
            let (first_file, first_held) = first.get_or_insert_with(|| (file, held.clone()));
            if !held.iter().zip(first_held).any(|(&here, there)| here && *there) {
                let problem = format!(
                    "has none of the samples of {}; give each person the same IID in all files",
                    self.files[*first_file as usize].paths[0].display()
                );
                return Err(InputError::new(&self.files[file as usize].paths[0], problem));
            }
        }
        Ok(())
    }

    /// Removes the excluded variants from the sources, and completes the report.
    fn exclude_and_count(&mut self, Import { list, exclusions, .. }: &Import) {
        let mut left_out = OmittedRecords::default();
        if !exclusions.is_empty() {
            self.sources.retain(|source| {
                let is_excluded = exclusions.contains(list.get(source.variant));
                if is_excluded {
                    left_out.add(Reason::Excluded, list.get(source.variant));
                }
                !is_excluded
            });
        }
        let mut supplied = self.sources.chunk_by(|a, b| a.variant == b.variant).peekable();
        for index in 0..list.len() {
            let Some(records) = supplied.next_if(|records| records[0].variant == index) else {
                self.report.note_absent(|| list.get(index));
                continue;
            };
            let report = &mut self.report;
            *(if records[0].swapped { &mut report.swapped } else { &mut report.matched }) += 1;
            for pair in records.windows(2) {
                if pair[0].file == pair[1].file || self.samples.is_whole_in(records[0].file) {
                    left_out.add(Reason::Duplicate, list.get(index));
                }
            }
        }
        self.report.note_left_out(&left_out);
        self.report.sample_count = self.samples.ids.len() as u32;
        self.report.samples_in_some_files = self.samples.in_some_files;
    }
}

/// Has a file infer its samples' ploidy from its records on X, or else on Y or the mitochondrion.
fn infer_ploidy(
    file: &mut GenotypeFile,
    sources: &[SourceRecord],
    list: &VariantList,
    matcher: &ListMatcher,
    warnings: &mut ImportWarnings,
) -> Result<(), InputError> {
    let chromosomes = [ChromosomeKey::X, ChromosomeKey::Y, ChromosomeKey::Mitochondrion];
    let records = chromosomes.each_ref().map(|key| within(sources, &matcher.chromosome(key)));
    let Some(chosen) = records.iter().position(|records| !records.is_empty()) else {
        return Ok(());
    };
    let is_haploid = |source: &SourceRecord| HAPLOID_X.contains(&list.position(source.variant));
    let has_haploid_part = chosen == 0 && records[0].iter().any(is_haploid);
    let surveyed: Vec<_> =
        records[chosen].iter().filter(|source| !has_haploid_part || is_haploid(source)).collect();
    let step = surveyed.len().div_ceil(MAX_PLOIDY_RECORDS);
    let surveyed: Vec<_> = surveyed.iter().step_by(step).map(|source| source.at).collect();
    let mut affected: Vec<_> = records.concat().iter().map(|source| source.at.number).collect();
    affected.sort_unstable();
    // On the other two chromosomes everyone has the same scale, so a doubt there biases nothing
    // between the sexes.
    if let Some(doubt) = file.infer_ploidy(&surveyed, affected)?.filter(|_| chosen == 0) {
        warnings.add_ploidy(file, &ChromosomeKey::X, doubt);
    }
    Ok(())
}

/// Returns a digest of the exclusions, and of the files' paths, sizes, times and inodes.
pub(super) fn fingerprint(import: &Import, files: &[GenotypeFile]) -> Result<Digest, InputError> {
    let fingerprint_of = |path: &PathBuf| {
        let metadata = path.metadata().map_err(|error| InputError::unreadable(path, error))?;
        let inode = (metadata.ino(), metadata.ctime(), metadata.ctime_nsec());
        Ok(format!("{path:?} {} {:?} {inode:?}", metadata.len(), metadata.modified().ok()))
    };
    let fingerprints = files.iter().flat_map(|file| &file.paths).map(fingerprint_of);
    let fingerprints = fingerprints.collect::<Result<Vec<_>, InputError>>()?;
    Ok(Digest::of("cofit genotype files", &(fingerprints, format!("{:?}", import.exclusions))))
}
