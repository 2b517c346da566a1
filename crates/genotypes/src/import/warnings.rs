//! Decides which of an import's findings are warnings, and words them.
//!
//! The thresholds are judgements. `journal/allele-matching.md` says what they were tried on.

use std::collections::BTreeMap;
use std::ops::Range;

use cofit_core::SiteWarning;

use super::haploid::HaploidSurvey;
use super::matching::{FileMatches, SourceRecord};
use super::report::VariantCount;
use crate::{ChromosomeKey, GenotypeFile, ImportTest, Omission, VariantList};

/// A site is warned if it has at most this share, in percent, of a chromosome's listed variants.
/// It is above one half, which each site has of a union of lists that are on two builds.
const MIN_COVERAGE_PERCENT: u64 = 60;
/// With at most this share, in percent, a site is taken to lack the chromosome. The value is a choice.
const MAX_ABSENT_COVERAGE_PERCENT: u64 = 10;
/// The number of listed variants below which coverage is not judged.
const MIN_VARIANTS_FOR_COVERAGE: u64 = 20;
/// The share of the site's samples, in percent, that a chromosome's files may lack.
pub(super) const MAX_ABSENT_SAMPLES_PERCENT: usize = 2;

/// Collects the warnings of one import.
pub(super) struct ImportWarnings<'a> {
    list: &'a VariantList,
    chromosomes: BTreeMap<ChromosomeKey, Range<u32>>,
    pub warnings: Vec<SiteWarning>,
}

impl<'a> ImportWarnings<'a> {
    pub(super) fn new(list: &'a VariantList) -> Self {
        Self { list, chromosomes: list.chromosomes_by_key(), warnings: Vec::new() }
    }

    /// Adds a warning about some chromosomes. It concerns every scan if the list has none of them.
    pub(super) fn add<'k>(
        &mut self,
        warning: SiteWarning,
        on: impl IntoIterator<Item = &'k ChromosomeKey>,
    ) {
        let ranges = on.into_iter().filter_map(|key| self.chromosomes.get(key).cloned());
        warning.on_chromosomes(ranges).add_to(&mut self.warnings);
    }

    /// Returns whether [`Self::check_coverage`] has warned about the chromosome with these variants.
    pub(super) fn lacks_much_of(&self, chromosome: &Range<u32>) -> bool {
        let mut about = self.warnings.iter().filter(|w| w.variants.contains(chromosome));
        about.any(|warning| {
            ["coverage", "partial coverage", "genome build"].contains(&&*warning.check)
        })
    }

    /// Warns where more than a small share of `records` records, which are in this `place`, were
    /// left out for one reason.
    pub(super) fn check_left_out<'c>(
        &mut self,
        left_out: impl Iterator<Item = (Omission, &'c VariantCount)>,
        records: u64,
        place: &str,
    ) {
        for (reason, found) in left_out {
            let detail = format!("{} {place}, such as {}", found.count, found.examples[0]);
            if let Some(warning) = reason.warning(found.count, records, detail) {
                self.add(warning, &found.chromosomes);
            }
        }
    }

    /// Warns about one file's waivers, its tests of X, Y and MT, and its records that were left out.
    /// If cofit imputed the file, its array's warnings are passed on.
    pub(super) fn check_file(
        &mut self,
        file: &GenotypeFile,
        waived: &[ImportTest],
        matches: &FileMatches,
        survey: &HaploidSurvey,
    ) {
        for warning in file.origin.warnings.iter().filter_map(|w| w.for_list(self.list)) {
            warning.add_to(&mut self.warnings);
        }
        let place = format!("in {}", file.paths[0].display());
        for test in waived {
            self.add(test.waiver(&place), []);
        }
        let haploid = [ChromosomeKey::X, ChromosomeKey::Y, ChromosomeKey::Mitochondrion];
        let held = |count| haploid[..count].iter().filter(|key| matches.records.contains_key(key));
        for (_, warning) in &survey.failures {
            self.add(warning.clone(), held(3));
        }
        if survey.people_without_sex > 0 {
            let verdict = "some of its people have no known sex, and so no dosages on X and Y; the \
                           site should give it in the .psam, .fam or .sample, or declare `sex = \
                           \"FILE\"`, a table of IID and SEX (1 or M, 2 or F), and import again";
            let detail = format!("{} people {place}", survey.people_without_sex);
            self.add(SiteWarning::new("unknown sex", verdict, detail), held(2));
        }
        if survey.has_halved_people {
            let verdict = "a few of its haploid people seem to be halved, with dosages of 1 where \
                           carriers should have 2, and have no dosages on that chromosome; the site \
                           should check their sexes, or import their batch from its own file";
            self.add(SiteWarning::new("halved people", verdict, &place), held(3));
        }
        // The survey's own warnings say which test of ploidy or scale failed.
        let left_out = matches.left_out.iter().filter(|it| it.0 != Omission::DoubtfulPloidy);
        self.check_left_out(left_out, matches.sources.len() as u64, &place);
    }

    /// Warns if the site lacks much of a chromosome, or of the whole list. Where its files have as
    /// many other variants there, the likely cause is the genome build. A site that `is_sequenced` lacks each variant
    /// that none of its people carry, so its coverage is judged without the genes' variants. Pools never count.
    pub(super) fn check_coverage(
        &mut self,
        sources: &[SourceRecord],
        files: &[FileMatches],
        is_sequenced: bool,
    ) {
        let units = self
            .list
            .genes()
            .into_iter()
            .flat_map(|table| &table.genes)
            .flat_map(|gene| &gene.units);
        let rare = units.filter(|unit| unit.is_pool || is_sequenced).map(|unit| unit.variant);
        let rare = std::collections::BTreeSet::from_iter(rare);
        let mut parts: Vec<_> = (self.chromosomes.iter())
            .map(|(key, range)| {
                let held = within(sources, range).chunk_by(|a, b| a.variant == b.variant);
                let held = held.filter(|records| !rare.contains(&records[0].variant)).count();
                let listed = range.len() - rare.range(range.clone()).count();
                let records = files.iter().filter_map(|file| file.records.get(key)).max();
                (Some(key.clone()), [listed as u64, held as u64, *records.unwrap_or(&0)])
            })
            .collect();
        // Chromosomes that are too small to be judged alone are judged together.
        let small = parts.iter().filter(|(_, [listed, ..])| *listed < MIN_VARIANTS_FOR_COVERAGE);
        parts.push((None, [0, 1, 2].map(|k| small.clone().map(|(_, counts)| counts[k]).sum())));
        for (chromosome, [listed, held, records]) in parts {
            if listed < MIN_VARIANTS_FOR_COVERAGE || 100 * held > MIN_COVERAGE_PERCENT * listed {
                continue;
            }
            let (check, verdict) = if 2 * records.saturating_sub(held) >= records.max(1) {
                let verdict = "its files seem to be on another genome build, wholly or in part: \
                               they lack much of the variant list, and have other variants instead, \
                               so the site adds nothing there; it should lift its files over to the \
                               list's build, and import them again";
                ("genome build", verdict)
            } else if 100 * held > MAX_ABSENT_COVERAGE_PERCENT * listed {
                let verdict = "its files lack much of the variant list on one or more chromosomes, \
                               and it adds only to the variants that it has. That is usual if other \
                               sites have other ancestries or arrays; otherwise it should check that it \
                               has named all its files, and that they match the other sites' positions";
                ("partial coverage", verdict)
            } else {
                let verdict = "its files lack much of the variant list on one or more chromosomes, \
                               so the site adds nothing there; it should check that it has named \
                               all its files, and that they match the other sites' positions";
                ("coverage", verdict)
            };
            let place = chromosome.as_ref().map_or(String::new(), |key| format!(" on {key}"));
            let detail = format!("it has {held} of the {listed} variants{place}");
            self.add(SiteWarning::new(check, verdict, detail), &chromosome);
        }
    }

    /// Warns if the files of a chromosome lack many samples. `held` says which they have.
    pub(super) fn check_samples(&mut self, chromosome: &ChromosomeKey, held: &[bool]) {
        let absent = held.iter().filter(|&&is_held| !is_held).count();
        if 100 * absent > MAX_ABSENT_SAMPLES_PERCENT * held.len() {
            let verdict = "many of its people are in none of the files of one or more chromosomes, \
                           and have no dosages there; the site should add the missing files, or \
                           give people the same ids in all of them, and import again";
            let detail = format!("{absent} of {} on {chromosome}", held.len());
            self.add(SiteWarning::new("people", verdict, detail), [chromosome]);
        }
    }

    /// Warns that two files have A/T and C/G SNPs on different strands, which costs the site all of them.
    pub(super) fn add_batch_strands(&mut self, files: [&GenotypeFile; 2]) {
        let verdict = "its files of different people have A/T and C/G SNPs on different strands, so \
                       all its A/T and C/G SNPs were left out; the site should check each file \
                       against a reference panel and put it on the forward strand, or set \
                       `exclude_palindromic = true`, and import again";
        let [one, other] = files.map(|file| file.paths[0].display());
        let detail = format!("their frequencies in {one} mirror those in {other}");
        self.add(SiteWarning::new("strands of batches", verdict, detail), []);
    }
}

/// Returns the part of `sources`, which are in the list's order, that supplies these variants.
pub(super) fn within<'a>(sources: &'a [SourceRecord], variants: &Range<u32>) -> &'a [SourceRecord] {
    let [start, end] = [variants.start, variants.end]
        .map(|bound| sources.partition_point(|source| source.variant < bound));
    &sources[start..end]
}
