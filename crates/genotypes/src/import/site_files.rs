//! Opens all of a site's genotype files, and works out which records supply each variant.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use cofit_core::{Digest, SiteWarning};
use rayon::prelude::*;

use super::batch_frequencies::BatchDifferences;
use super::batch_strands::{files_on_different_strands, is_palindromic};
use super::duplicates::Concordance;
use super::haploid::{HaploidSurvey, Regions, survey_files};
use super::matching::{FileMatches, SourceRecord, match_files};
use super::record_reader::RecordReader;
use super::report::OmittedRecords;
use super::samples::SampleUnion;
use super::sequenced::Sequenced;
use super::warnings::{ImportWarnings, within};
use super::{Import, ImportReport, TestFailure, coverage, filled_calls, indels};
use crate::{
    ChromosomeKey, GenotypeFile, ImportTest, InputError, ListIndex, Omission, Variant, VariantList,
};

/// The number of variants at which each person's duplicates are compared.
const MAX_COMPARED_DUPLICATES: usize = 1000;

/// A site's open genotype files, with their records matched to the list.
pub(super) struct SiteFiles<'a> {
    pub import: &'a Import<'a>,
    pub regions: Regions<'a>,
    pub files: Vec<GenotypeFile>,
    pub fingerprint: Digest,
    pub samples: SampleUnion,
    /// The records that supply the variants, in the order of the list and then of the files.
    pub sources: Vec<SourceRecord>,
    pub sequenced: Sequenced,
    /// What else matching found in each file.
    pub matches: Vec<FileMatches>,
    pub surveys: Vec<HaploidSurvey>,
    pub batch_differences: BatchDifferences,
    pub report: ImportReport,
    pub warnings: Vec<SiteWarning>,
    /// The tests that have failed before the chunks are read.
    pub failures: Vec<TestFailure>,
}

impl<'a> SiteFiles<'a> {
    pub(super) fn open(import: &'a Import<'a>) -> Result<Self, InputError> {
        let Import { list, store, .. } = *import;
        if import.files.is_empty() {
            let problem = "there is nothing to import; name the site's genotype files";
            return Err(InputError::new(store, problem));
        }
        let files = import.files.iter().map(|path| GenotypeFile::open(path));
        let mut files = files.collect::<Result<Vec<_>, _>>()?;
        let (fingerprint, samples) = (fingerprint(import, &files)?, SampleUnion::of(&files));
        files.par_iter_mut().try_for_each(|file| file.prepare_to_seek(store))?;

        let (index, regions) = (ListIndex::new(list), Regions::new(list));
        let mut matches = match_files(&files, import, &index)?;
        let (failures, mut warnings) = (failures_of(import, &matches), ImportWarnings::new(list));
        let covered = check_coverage(import, &files, &samples, &mut matches, &mut warnings);
        if !matches.iter().any(|found| found.evidence.shows_other_strand()) || failures.is_empty() {
            // A file on the other strand matches little, and would be taken for one on another build.
            covered?;
        }
        let x = index.chromosome(&ChromosomeKey::X);
        for (file, matches) in files.iter().zip(&mut matches) {
            let on_x = file.origin.has_halved_males().then_some(Omission::DoubtfulPloidy);
            matches.leave_out(list, |it| it.omission.or(on_x.filter(|_| x.contains(&it.variant))));
        }
        let surveys = survey_files(import, &files, &samples, &matches, &regions)?;
        let (mut sources, mut report) = (Vec::new(), ImportReport::default());
        for (file, (matches, survey)) in matches.iter_mut().zip(&surveys).enumerate() {
            matches.leave_out(list, |source| survey.omission(regions.of(source)));
            warnings.check_file(&files[file], &import.declared(file).accept, matches, survey);
            report.note_left_out(&matches.left_out);
            sources.extend(std::mem::take(&mut matches.sources));
        }
        sources.sort_by_key(|source| source.variant);

        let mut site = Self {
            import,
            regions,
            files,
            fingerprint,
            samples,
            sources,
            sequenced: Sequenced::default(),
            matches,
            surveys,
            batch_differences: BatchDifferences::default(),
            report,
            warnings: Vec::new(),
            failures,
        };
        site.check_samples(list, &mut warnings)?;
        site.compare_people()?;
        site.compare_strands(&mut warnings)?;
        site.failures.extend(filled_calls::check(&site)?);
        site.batch_differences = BatchDifferences::of(&site)?;
        site.sequenced = Sequenced::find(&site, &index, &mut warnings)?;
        let Sequenced { pooled, left_out, failures, .. } = &site.sequenced;
        site.failures.extend_from_slice(failures);
        warnings.check_left_out(left_out.iter(), pooled.len() as u64, "of the pools' variants");
        site.report.note_left_out(left_out);
        site.report.pooled = pooled.len() as u64;
        site.count(list);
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

    /// Runs the test `duplicates` on each person who is in several files of the same variants.
    fn compare_people(&mut self) -> Result<(), InputError> {
        let shared = self.sources.chunk_by(|a, b| a.variant == b.variant);
        let shared = Vec::from_iter(shared.filter(|all| all[0].file != all[all.len() - 1].file));
        let (mut reader, mut overlaps) = (RecordReader::new(self), BTreeMap::new());
        let mut people = vec![Vec::new(); self.files.len()];
        for records in shared.iter().step_by(shared.len().div_ceil(MAX_COMPARED_DUPLICATES).max(1))
        {
            let files = BTreeSet::from_iter(records.iter().map(|record| record.file));
            if *overlaps.entry(files).or_insert_with_key(|files| self.samples.overlap(files)) {
                _ = reader.merge(records, |file, person, differs| {
                    people[file as usize].resize(self.samples.ids.len(), Concordance::default());
                    people[file as usize][person].add(differs);
                })?;
            }
        }
        drop(reader);
        for (file, people) in people.iter().enumerate() {
            // An error may be read outside the site, so it gives a sample's number and not its id.
            let is_discordant =
                |&(_, place): &(u32, usize)| people.get(place).is_some_and(|it| it.is_too_low());
            let mut discordant = (1..).zip(self.samples.places_of(file)).filter(is_discordant);
            let Some((number, _)) = discordant.next() else { continue };
            let problem = match self.overlapping_chunk(file as u32) {
                Some((other, [first, last])) => format!(
                    "it overlaps {} from {first} to {last}, and the two have other dosages there, as \
                     imputed chunks do near their edges. Cut each chunk to its core, as with `bcftools \
                     view -t`, so that each variant is in one file",
                    other.paths[0].display()
                ),
                None => format!(
                    "{} of its people, such as sample {number}, have other genotypes in another of the \
                     site's files. Give different people different ids, or remove the wrong samples",
                    discordant.count() + 1
                ),
            };
            self.failures.extend(self.import.failure(file, ImportTest::Duplicates, problem));
        }
        Ok(())
    }

    /// Returns a file of the same people whose variants begin and end before those of `file` or after them,
    /// and the first and the last variant of the stretch that the two share.
    fn overlapping_chunk(&self, file: u32) -> Option<(&GenotypeFile, [Variant<'_>; 2])> {
        let mut spans = BTreeMap::new();
        for SourceRecord { file, variant, .. } in &self.sources {
            spans.entry(*file).or_insert([*variant; 2])[1] = *variant;
        }
        let own = *spans.get(&file)?;
        spans.into_iter().find_map(|(other, span)| {
            let (earlier, later, other) =
                (own.min(span), own.max(span), &self.files[other as usize]);
            let is_staggered = earlier[0] < later[0] && (later[0]..later[1]).contains(&earlier[1]);
            (is_staggered && other.sample_ids() == self.files[file as usize].sample_ids())
                .then(|| (other, [later[0], earlier[1]].map(|it| self.import.list.get(it))))
        })
    }

    /// Leaves out all A/T and C/G SNPs if two files have them on different strands. Nothing shows
    /// which file is right, nor how far the flips reach.
    fn compare_strands(&mut self, warnings: &mut ImportWarnings) -> Result<(), InputError> {
        let (list, mut left_out) = (self.import.list, OmittedRecords::default());
        if let Some(files) = files_on_different_strands(self, list)? {
            warnings.add_batch_strands(files.map(|file| &self.files[file as usize]));
            for source in self.sources.extract_if(.., |it| is_palindromic(list.get(it.variant))) {
                left_out.add(Omission::DoubtfulStrand, list.get(source.variant));
            }
        }
        self.report.note_left_out(&left_out);
        Ok(())
    }

    /// Completes the report.
    fn count(&mut self, list: &VariantList) {
        let mut left_out = OmittedRecords::default();
        let mut supplied = self.sources.chunk_by(|a, b| a.variant == b.variant).peekable();
        for index in 0..list.len() {
            let Some(records) = supplied.next_if(|records| records[0].variant == index) else {
                if list.genes().is_none() || !list.get(index).is_pool() {
                    self.report.note_absent(|| list.get(index));
                }
                continue;
            };
            let report = &mut self.report;
            *(if records[0].swapped { &mut report.swapped } else { &mut report.matched }) += 1;
            for pair in records.windows(2) {
                if pair[0].file == pair[1].file || self.samples.is_whole_in(records[0].file) {
                    left_out.add(Omission::Duplicate, list.get(index));
                }
            }
        }
        self.report.note_left_out(&left_out);
        self.report.sample_count = self.samples.ids.len() as u32;
        self.report.samples_in_some_files = self.samples.in_some_files;
    }
}

/// Returns the failures of the tests `ref` and `exclude`.
fn failures_of(import: &Import, matches: &[FileMatches]) -> Vec<TestFailure> {
    let of_ref = matches.iter().enumerate().filter_map(|(file, found)| {
        import.failure(file, ImportTest::Ref, found.ref_failure.clone()?)
    });
    let seen = matches.iter().flat_map(|found| found.excluding_lines.iter().copied()).collect();
    let unmatched = import.exclusions.unmatched(import.list, &seen);
    let is_waived = import.declarations.iter().any(|it| it.accepts(ImportTest::Exclude));
    let of_exclude = unmatched.filter(|_| !is_waived);
    of_ref.chain(of_exclude.and_then(|it| import.failure(0, ImportTest::Exclude, it))).collect()
}

/// Checks the files' genome build, their indels' alignment, and what they lack of the list.
fn check_coverage(
    import: &Import,
    files: &[GenotypeFile],
    samples: &SampleUnion,
    matches: &mut [FileMatches],
    warnings: &mut ImportWarnings,
) -> Result<(), InputError> {
    coverage::leave_out_chance_matches(import.list, files, samples, matches, warnings)?;
    for (file, matches) in files.iter().zip(&*matches) {
        indels::check(import, file, matches, warnings)?;
    }
    let mut sources = Vec::from_iter(matches.iter().flat_map(|found| &found.sources).copied());
    sources.sort_by_key(|source| source.variant);
    warnings.check_coverage(&sources, matches, import.has_sequenced_files());
    coverage::check_gaps(import, files, samples, matches, &sources, warnings)
}

/// Returns a digest of the exclusions and declarations, and of the files' paths, sizes, times and inodes.
pub(super) fn fingerprint(import: &Import, files: &[GenotypeFile]) -> Result<Digest, InputError> {
    let fingerprint_of = |path: &PathBuf| {
        let metadata = path.metadata().map_err(|error| InputError::unreadable(path, error))?;
        let inode = (metadata.ino(), metadata.ctime(), metadata.ctime_nsec());
        Ok(format!("{path:?} {} {:?} {inode:?}", metadata.len(), metadata.modified().ok()))
    };
    let sex_files = import.declarations.iter().filter_map(|declared| declared.sex_file());
    let gene_files = BTreeSet::from_iter(import.declarations.iter().flat_map(|it| it.gene_files()));
    let fingerprints = files
        .iter()
        .flat_map(|file| &file.paths)
        .chain(sex_files)
        .chain(gene_files)
        .map(fingerprint_of);
    let fingerprints = fingerprints.collect::<Result<Vec<_>, InputError>>()?;
    Ok(Digest::of(
        "cofit genotype files",
        &(fingerprints, format!("{:?} {:?}", import.exclusions, import.declarations)),
    ))
}
