//! Finds the variants at which one of a site's batches of people counts the other allele.
//!
//! Such a batch has the mirror image of the others' frequency. Ancestry and chance move frequencies too, so a
//! sample of variants first shows how far two batches usually differ. The thresholds were tuned in
//! `journal/reversed-alleles.md`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::f64::consts::FRAC_PI_2;

use super::batch_strands::{frequencies, frequency};
use super::haploid::Region;
use super::matching::SourceRecord;
use super::record_reader::RecordReader;
use super::site_files::SiteFiles;
use super::warnings::within;
use crate::{ImportTest, InputError};

/// About this many variants show how far the batches differ.
const SAMPLED_VARIANTS: usize = 4_000;
/// Only those count whose rarer allele has this frequency in either batch, since rarer ones hardly differ.
const MIN_SAMPLED_FREQUENCY: f64 = 0.05;
/// Two batches with fewer such variants are not compared.
const MIN_SAMPLED_VARIANTS: usize = 50;
/// The usual difference is that which this share of the variants stay below.
const USUAL_SHARE: f64 = 0.9;
/// Batches that usually differ by more are not compared. Between continents, selection gives some sound variants
/// opposite frequencies.
const MAX_USUAL_DIFFERENCE: f64 = 0.2;
/// A reversed variant differs by at least this many usual differences.
const MIN_DIFFERENCE: f64 = 3.0;
/// It also differs by this much, as 0.45 does from 0.55. Large batches of cases and of controls would otherwise lose
/// some true associations.
const MIN_ABSOLUTE_DIFFERENCE: f64 = 0.1;
/// Its mirror image differs by at most this many.
const MAX_MIRRORED_DIFFERENCE: f64 = 2.0;
/// Its linkage is measured with up to this many variants on each side, among so many of the list.
const NEIGHBOURS: usize = 8;
const MAX_DISTANCE: u32 = 1000;
/// It is kept if the products of the two batches' correlations add up to over this.
const MIN_AGREEMENT: f64 = 0.1;

/// How far the frequencies in a site's batches usually differ. The default compares none.
#[derive(Default)]
pub(super) struct BatchDifferences {
    /// Each file's batch, which is the first file that has the same people.
    batches: Vec<usize>,
    /// The usual difference of a smaller batch, which comes second, from a larger one.
    usual: BTreeMap<[usize; 2], f64>,
}

impl BatchDifferences {
    /// Measures them on a sample of variants, which is the same in every shard.
    pub(super) fn of(site: &SiteFiles) -> Result<Self, InputError> {
        if site.samples.in_some_files == 0 {
            return Ok(Self::default());
        }
        let mut first_files = HashMap::new();
        let files = site.files.iter().enumerate();
        let batches = files.map(|(at, file)| *first_files.entry(file.sample_ids()).or_insert(at));
        let mut found = Self { batches: batches.collect(), usual: BTreeMap::new() };

        let shared = || {
            let variants = site.sources.chunk_by(|a, b| a.variant == b.variant);
            variants.filter(|all| all.len() > 1 && is_compared(site, &all[0]))
        };
        let step = shared().count().div_ceil(SAMPLED_VARIANTS).max(1);
        let sampled = frequencies(site, shared().step_by(step).flatten())?;
        let mut differences = BTreeMap::<_, Vec<_>>::new();
        for records in shared().step_by(step) {
            let of_files =
                records.iter().filter_map(|it| Some((it.file, sampled[&(it.file, it.variant)]?)));
            for (files, both) in found.pairs(site, &Vec::from_iter(of_files)) {
                if both.iter().any(|it| it.min(1.0 - it) >= MIN_SAMPLED_FREQUENCY) {
                    // A batch with many reversed variants must not pass for a distant one.
                    let [direct, mirrored] = distances(both);
                    differences
                        .entry(found.batches_of(files))
                        .or_default()
                        .push(direct.min(mirrored));
                }
            }
        }
        for (pair, mut all) in
            differences.extract_if(.., |_, all| all.len() >= MIN_SAMPLED_VARIANTS)
        {
            all.sort_unstable_by(f64::total_cmp);
            found.usual.insert(pair, all[(USUAL_SHARE * all.len() as f64) as usize]);
        }
        found.usual.retain(|_, usual| *usual <= MAX_USUAL_DIFFERENCE);
        Ok(found)
    }

    /// Returns whether the frequency in this record is compared with that in others.
    pub(super) fn compares(&self, site: &SiteFiles, record: &SourceRecord) -> bool {
        !self.usual.is_empty() && is_compared(site, record)
    }

    /// Returns whether one of a `variant`'s `frequencies`, each with its file, mirrors that in the largest batch,
    /// and its linkage does not show that it is sound.
    pub(super) fn has_reversal(
        &self,
        site: &SiteFiles,
        variant: u32,
        frequencies: &[(u32, f64)],
    ) -> Result<bool, InputError> {
        for (files, both) in self.pairs(site, frequencies) {
            let Some(&usual) = self.usual.get(&self.batches_of(files)) else { continue };
            let [direct, mirrored] = distances(both);
            if direct > MIN_ABSOLUTE_DIFFERENCE.max(MIN_DIFFERENCE * usual)
                && mirrored < MAX_MIRRORED_DIFFERENCE * usual
                && !is_vouched_for(site, variant, files, usual)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn batches_of(&self, files: [u32; 2]) -> [usize; 2] {
        files.map(|file| self.batches[file as usize])
    }

    /// Pairs the file of the largest batch with that of each other one, and gives their frequencies.
    fn pairs<'a>(
        &'a self,
        site: &SiteFiles,
        frequencies: &'a [(u32, f64)],
    ) -> impl Iterator<Item = ([u32; 2], [f64; 2])> + use<'a> {
        let batch = |file: u32| self.batches[file as usize];
        let size =
            |it: &&(u32, f64)| (site.files[batch(it.0)].sample_ids().len(), Reverse(batch(it.0)));
        let largest = frequencies.iter().max_by_key(size);
        frequencies.iter().filter_map(move |&(file, own)| {
            let &(larger, other) = largest.filter(|it| batch(it.0) != batch(file))?;
            Some(([larger, file], [other, own]))
        })
    }
}

/// Returns whether a `variant` has the same linkage in two `files` with neighbours that are plainly not reversed.
/// A true association can mirror the frequencies of cases and controls, but it keeps the signs of those correlations.
fn is_vouched_for(
    site: &SiteFiles,
    variant: u32,
    files: [u32; 2],
    usual: f64,
) -> Result<bool, InputError> {
    let mut reader = RecordReader::new(site);
    let mut read = |variant: u32| {
        let (records, mut both) =
            (within(&site.sources, &(variant..variant + 1)), [Vec::new(), Vec::new()]);
        for (values, file) in both.iter_mut().zip(files) {
            if let Some(record) = records.iter().find(|it| it.file == file)
                && let Ok(dosages) = reader.read(record)?
            {
                dosages.to_f64(values);
            }
        }
        Ok::<_, InputError>(both)
    };
    let (own, mut agreement) = (read(variant)?, 0.0);
    let is_in_both = |records: &&[SourceRecord]| {
        files.iter().all(|&file| records.iter().any(|it| it.file == file))
    };
    let shared = |range| {
        within(&site.sources, &range).chunk_by(|a, b| a.variant == b.variant).filter(is_in_both)
    };
    let before = shared(variant.saturating_sub(MAX_DISTANCE)..variant).rev().take(NEIGHBOURS);
    let after = shared(variant + 1..variant.saturating_add(MAX_DISTANCE)).take(NEIGHBOURS);
    for records in before.chain(after) {
        let other = read(records[0].variant)?;
        let of_file =
            |at: usize| frequency(&other[at], site.files[files[at] as usize].sample_ids().len());
        let Some([direct, mirrored]) = of_file(0).zip(of_file(1)).map(|it| distances(it.into()))
        else {
            continue;
        };
        let [one, two] = [0, 1].map(|at| correlation(&own[at], &other[at]));
        if mirrored > direct + MIN_DIFFERENCE * usual {
            agreement += one * two;
        }
    }
    Ok(agreement > MIN_AGREEMENT)
}

/// Returns the correlation among the people who have both dosages, less three standard errors of one near zero.
fn correlation(one: &[f64], other: &[f64]) -> f64 {
    let mut sums = [0.0; 6];
    for (&a, &b) in one.iter().zip(other).filter(|(a, b)| !(*a + *b).is_nan()) {
        sums.iter_mut().zip([1.0, a, b, a * a, b * b, a * b]).for_each(|(sum, it)| *sum += it);
    }
    let [n, a, b, aa, bb, ab] = sums;
    let correlation = (n * ab - a * b) / ((n * aa - a * a) * (n * bb - b * b)).max(1.0).sqrt();
    correlation.signum() * (correlation.abs() - 3.0 / n.sqrt()).max(0.0)
}

/// Y and MT are each inherited whole, so their variants differ far more than the others do.
fn is_compared(site: &SiteFiles, record: &SourceRecord) -> bool {
    !matches!(site.regions.of(record), Region::Y | Region::Mitochondrion)
        && !site.import.declared(record.file as usize).accepts(ImportTest::Frequency)
}

/// Returns how far two frequencies are apart, and how far they would be if one were reversed. On this scale,
/// chance and drift move all frequencies alike.
fn distances(frequencies: [f64; 2]) -> [f64; 2] {
    let [one, other] = frequencies.map(|it| libm::asin(it.sqrt()));
    [(one - other).abs(), (one + other - FRAC_PI_2).abs()]
}
