//! Finds the variants at which one of a site's batches of people counts the other allele.
//!
//! Such a batch has the mirror image of the others' frequency. Ancestry and chance move frequencies too, so a
//! sample of variants first shows how far two batches usually differ. The thresholds were tuned in
//! `journal/reversed-alleles.md`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::f64::consts::FRAC_PI_2;

use super::batch_strands::frequencies;
use super::haploid::Region;
use super::matching::SourceRecord;
use super::site_files::SiteFiles;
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
            for (pair, both) in found.pairs(site, &Vec::from_iter(of_files)) {
                if both.iter().any(|it| it.min(1.0 - it) >= MIN_SAMPLED_FREQUENCY) {
                    // A batch with many reversed variants must not pass for a distant one.
                    let [direct, mirrored] = distances(both);
                    differences.entry(pair).or_default().push(direct.min(mirrored));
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

    /// Returns whether one of a variant's `frequencies`, each with its file, mirrors that in the largest batch.
    pub(super) fn has_reversal(&self, site: &SiteFiles, frequencies: &[(u32, f64)]) -> bool {
        self.pairs(site, frequencies).any(|(pair, both)| {
            let [direct, mirrored] = distances(both);
            self.usual.get(&pair).is_some_and(|usual| {
                direct > MIN_ABSOLUTE_DIFFERENCE.max(MIN_DIFFERENCE * usual)
                    && mirrored < MAX_MIRRORED_DIFFERENCE * usual
            })
        })
    }

    /// Pairs the largest of the batches with each other one, and gives their frequencies.
    fn pairs<'a>(
        &'a self,
        site: &SiteFiles,
        frequencies: &'a [(u32, f64)],
    ) -> impl Iterator<Item = ([usize; 2], [f64; 2])> + use<'a> {
        let of_batches = frequencies.iter().map(|&(file, it)| (self.batches[file as usize], it));
        let size =
            |&(batch, _): &(usize, f64)| (site.files[batch].sample_ids().len(), Reverse(batch));
        let largest = of_batches.clone().max_by_key(size);
        of_batches.filter_map(move |(batch, own)| {
            let (larger, other) = largest.filter(|it| it.0 != batch)?;
            Some(([larger, batch], [other, own]))
        })
    }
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
