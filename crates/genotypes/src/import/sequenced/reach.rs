//! Decides which of the list's variants a batch was sequenced at.
//!
//! No share of the list that a batch has ever earns it a zero. Shares only choose between leaving its people
//! missing and stopping the import.

use std::collections::BTreeMap;
use std::ops::Range;

use cofit_core::VariantIndex;

use super::batch::{Batch, BatchChromosome, Reach, VariantKind, share_of_carriers};
use super::genes::GeneRecords;
use super::regions::TargetRegions;
use super::{MIN_EXPECTED, MIN_TELLING, Sequenced};
use crate::import::TestFailure;
use crate::import::record_reader::RecordReader;
use crate::import::site_files::SiteFiles;
use crate::import::warnings::within;
use crate::{ImportTest, InputError, Targets};

/// About this many variants are read to see whether a batch lacks most of those that its people must carry.
const SAMPLED_VARIANTS: usize = 200;
/// A batch lacks a stretch if it lacks this many variants in a row that its people must carry. Quality control and
/// ancestry remove single ones.
const MIN_LACKED_IN_A_ROW: usize = 3;
/// A file on the list's build has more than one in this many of the matches that it could have.
const MAX_POSSIBLE_PER_MATCH: usize = 50;

const UNKNOWN_REACH: &str = "it declares `absent = \"ref\"` and lacks listed variants outside genes, but nothing \
    shows whether its people were sequenced there. Check that it is whole and on the list's genome build. Then \
    declare `targets = \"genome\"` for whole genomes. For an exome or a panel, declare its capture kit's BED file as \
    `targets = \"FILE\"`, or `targets = \"genes\"` if you have none";

/// Gives `batch` its reach and its gaps, and runs the test `targets`.
///
/// # Errors
///
/// Fails if it declares no targets and its records do not show them, or if a file cannot be read.
pub(super) fn decide(
    batch: &mut Batch,
    site: &SiteFiles,
    all: &Sequenced,
    genes: Option<&GeneRecords>,
) -> Result<Option<TestFailure>, InputError> {
    let declared = &site.import.declared(batch.files[0] as usize).targets;
    batch.reach = match declared {
        Some(Targets::Genome) => Reach::Genome,
        Some(Targets::Genes) => Reach::Genes,
        Some(Targets::File(path)) => Reach::Regions(TargetRegions::read(path)?),
        None => Evidence { batch, site, all }.infer_reach(genes)?,
    };
    let evidence = Evidence { batch, site, all };
    let (mut gaps, mut kinds, mut failure) = (Vec::new(), Vec::new(), None);
    for chromosome in &batch.chromosomes {
        let covered = evidence.wanted(chromosome).filter(|&it| batch.reaches(site, all, it));
        let mut covered = Vec::from_iter(covered);
        for kind in evidence.lacking_kinds(&covered) {
            covered.retain(|&it| VariantKind::of(site.import.list.get(it)) != Some(kind));
            kinds.push((chromosome.variants.clone(), kind));
        }
        gaps.extend(evidence.gaps_by_frequency(chromosome, &covered)?);
        gaps.extend(evidence.gaps_beyond_chance(chromosome, &covered)?);
        if failure.is_none() {
            let problem = evidence.contradiction(chromosome, &covered, declared.is_some())?;
            let file = chromosome.files[0] as usize;
            failure = problem.and_then(|it| site.import.failure(file, ImportTest::Targets, it));
        }
    }
    gaps.sort_by_key(|gap| gap.start);
    gaps.dedup_by(|later, earlier| {
        let overlaps = later.start <= earlier.end;
        earlier.end = earlier.end.max(if overlaps { later.end } else { 0 });
        overlaps
    });
    (batch.gaps, batch.lacking_kinds) = (gaps, kinds);
    Ok(failure)
}

/// What the list and the site's files show about one batch.
struct Evidence<'a> {
    batch: &'a Batch,
    site: &'a SiteFiles<'a>,
    all: &'a Sequenced,
}

impl Evidence<'_> {
    /// Returns the variants of a chromosome that are no pools, and that the site does not exclude.
    fn wanted(&self, chromosome: &BatchChromosome) -> impl Iterator<Item = VariantIndex> {
        let import = self.site.import;
        chromosome
            .variants
            .clone()
            .filter(|&it| !import.list.get(it).is_pool() && !import.excludes(it))
    }

    fn has(&self, variant: VariantIndex) -> bool {
        self.batch.has_record_of(self.site, variant)
    }

    fn is_unit(&self, variant: VariantIndex) -> bool {
        self.all.genes_of(variant).next().is_some()
    }

    /// Returns whether the list's frequency or the site's records show that the people must carry `variant`.
    fn must_carry(
        &self,
        reader: &mut RecordReader,
        variant: VariantIndex,
    ) -> Result<bool, InputError> {
        let records = within(&self.site.sources, &(variant..variant + 1));
        let is_listed_as_common = self.batch.must_carry(self.site, variant);
        if is_listed_as_common || records.is_empty() {
            return Ok(is_listed_as_common);
        }
        let dosages = reader.merge(records, |_, _, _| {})?;
        Ok(dosages
            .is_ok_and(|it| self.batch.must_have_carriers(share_of_carriers(&it, records.len()))))
    }

    /// Returns whether the batch lacks most of those `variants` that the list or other files say that it must carry.
    fn lacks_most(
        &self,
        variants: &[VariantIndex],
        min_telling: usize,
    ) -> Result<bool, InputError> {
        let is_known = |&variant: &VariantIndex| {
            let records = within(&self.site.sources, &(variant..variant + 1));
            self.batch.must_carry(self.site, variant)
                || records.iter().any(|it| self.batch.files.binary_search(&it.file).is_err())
        };
        let known = Vec::from_iter(variants.iter().copied().filter(is_known));
        let (mut reader, mut expected, mut lacked) = (RecordReader::new(self.site), 0, 0);
        for &variant in known.iter().step_by(known.len().div_ceil(SAMPLED_VARIANTS).max(1)) {
            if self.must_carry(&mut reader, variant)? {
                (expected, lacked) = (expected + 1, lacked + usize::from(!self.has(variant)));
            }
        }
        Ok(expected >= min_telling && 2 * lacked > expected)
    }

    /// Finds the reach of a batch that declares none.
    ///
    /// Only the list's frequencies can show a genome, since the site's other files may have the same targets.
    fn infer_reach(&self, genes: Option<&GeneRecords>) -> Result<Reach, InputError> {
        let Self { batch, site, .. } = *self;
        let outside = batch.chromosomes.iter().flat_map(|it| self.wanted(it));
        let outside = Vec::from_iter(outside.filter(|&it| !self.is_unit(it)));
        let is_annotated = |variant| genes.is_some_and(|it| it.members.listed.contains(&variant));
        let common = || {
            let is_telling = |&it: &u32| batch.must_carry(site, it) && !is_annotated(it);
            outside.iter().copied().filter(is_telling)
        };
        if common().count() >= MIN_TELLING && common().all(|it| self.has(it)) {
            return Ok(Reach::Genome);
        } else if self.lacks_most(&outside, 1)? {
            return Ok(Reach::Genes);
        }
        // It needs no declaration if it would get no zero outside genes, except where it has a record of another allele.
        for &variant in outside.iter().filter(|&&it| !self.has(it) && !is_annotated(it)) {
            let (files, listed) = (batch.files_at(variant), site.import.list.get(variant));
            let is_at_record =
                files.iter().any(|&it| site.matches[it as usize].has_position_of(listed));
            if !is_at_record && !batch.must_carry(site, variant) {
                return Err(InputError::new(&site.import.files[files[0] as usize], UNKNOWN_REACH));
            }
        }
        Ok(Reach::Genome)
    }

    /// Says why the batch cannot have been sequenced at the `covered` variants of a chromosome, if it cannot.
    fn contradiction(
        &self,
        BatchChromosome { key, files, variants }: &BatchChromosome,
        covered: &[VariantIndex],
        is_declared: bool,
    ) -> Result<Option<String>, InputError> {
        let records = files.iter().map(|&it| self.site.matches[it as usize].records[key] as usize);
        let possible = covered.len().min(records.sum());
        let matched = variants.clone().filter(|&it| self.has(it)).count();
        Ok(if possible >= MIN_TELLING && MAX_POSSIBLE_PER_MATCH * matched < possible {
            Some(format!(
                "hardly any of its variants on {key} is on the list, so it seems to be on another genome build, and \
                 `absent = \"ref\"` would make up its calls. Lift it over to the list's build"
            ))
        } else if is_declared && self.lacks_most(covered, MIN_TELLING)? {
            Some(format!(
                "within its `targets` on {key}, it lacks most of the variants that its people must carry, so \
                 `absent = \"ref\"` would make up its calls. Name all its files, and declare the regions that were \
                 sequenced, on the list's genome build"
            ))
        } else {
            None
        })
    }

    /// Returns the kinds of which the batch has no `covered` variant, although its share of the others predicts many.
    fn lacking_kinds(&self, covered: &[VariantIndex]) -> Vec<VariantKind> {
        let mut counts = BTreeMap::<_, [f64; 2]>::new();
        for &variant in covered {
            let [listed, held] =
                counts.entry(VariantKind::of(self.site.import.list.get(variant))).or_default();
            (*listed, *held) = (*listed + 1.0, *held + f64::from(self.has(variant)));
        }
        let share = counts.values().map(|[listed, held]| held / listed).fold(0.0, f64::max);
        counts.retain(|_, &mut [listed, held]| held == 0.0 && share * listed >= MIN_EXPECTED);
        counts.into_keys().flatten().collect()
    }

    /// Returns the stretches in which the batch lacks several variants in a row that the list calls common.
    fn gaps_by_frequency(
        &self,
        chromosome: &BatchChromosome,
        covered: &[VariantIndex],
    ) -> Result<Vec<Range<u32>>, InputError> {
        let is_common = |&it: &u32| self.batch.must_carry(self.site, it);
        let common = Vec::from_iter(covered.iter().copied().filter(is_common));
        let runs = self.lacked_runs(&common).into_iter();
        self.gaps_around(chromosome, &common, runs.filter(|it| it.len() >= MIN_LACKED_IN_A_ROW))
    }

    /// Returns the stretches in which the batch lacks more variants in a row than chance explains, apart from those
    /// that the list says it need not carry.
    fn gaps_beyond_chance(
        &self,
        chromosome: &BatchChromosome,
        covered: &[VariantIndex],
    ) -> Result<Vec<Range<u32>>, InputError> {
        let is_judged = |&it: &u32| {
            self.batch.predicted_alleles(self.site, it).is_none_or(|it| it >= MIN_EXPECTED)
                && !self.is_unit(it)
        };
        let judged = Vec::from_iter(covered.iter().copied().filter(is_judged));
        let (runs, count) = (self.lacked_runs(&judged), judged.len() as f64);
        let lacked_share = runs.iter().map(Range::len).sum::<usize>() as f64 / count;
        let is_unlikely =
            |run: &Range<usize>| count.ln() + run.len() as f64 * lacked_share.ln() < -MIN_EXPECTED;
        self.gaps_around(chromosome, &judged, runs.into_iter().filter(is_unlikely))
    }

    /// Returns a stretch for each of these ascending `runs` among the `judged` variants. It reaches to the next of
    /// them that have many carriers, so that its ends show no rare record.
    fn gaps_around(
        &self,
        chromosome: &BatchChromosome,
        judged: &[VariantIndex],
        runs: impl Iterator<Item = Range<usize>>,
    ) -> Result<Vec<Range<u32>>, InputError> {
        let mut reader = RecordReader::new(self.site);
        let mut is_rare = |variant: VariantIndex| {
            let files = chromosome.files.iter().map(|&it| reader.carriers_in(it as usize, variant));
            let carriers = files.sum::<Result<usize, InputError>>()?;
            Ok::<_, InputError>(
                carriers < self.batch.people && self.batch.is_rare(self.site, variant, carriers),
            )
        };
        let (mut gaps, mut reached) = (Vec::new(), 0);
        for mut run in runs {
            if run.end <= reached {
                continue;
            }
            while run.start > reached && is_rare(judged[run.start - 1])? {
                run.start -= 1;
            }
            while run.end < judged.len() && is_rare(judged[run.end])? {
                run.end += 1;
            }
            reached = run.end;
            gaps.push(stretch_around(chromosome, judged, run));
        }
        Ok(gaps)
    }

    /// Returns the places among `variants` of each run that the batch has no record of.
    fn lacked_runs(&self, variants: &[VariantIndex]) -> Vec<Range<usize>> {
        let mut runs = Vec::<Range<usize>>::new();
        for place in (0..variants.len()).filter(|&it| !self.has(variants[it])) {
            match runs.last_mut().filter(|run| run.end == place) {
                Some(run) => run.end += 1,
                None => runs.push(place..place + 1),
            }
        }
        runs
    }
}

/// Returns all listed variants between the two of `variants` that enclose a `run` of them.
fn stretch_around(
    chromosome: &BatchChromosome,
    variants: &[VariantIndex],
    run: Range<usize>,
) -> Range<u32> {
    let start = variants[..run.start].last().map_or(chromosome.variants.start, |before| before + 1);
    start..variants.get(run.end).copied().unwrap_or(chromosome.variants.end)
}
