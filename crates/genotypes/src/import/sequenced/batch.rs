//! A group of people who were sequenced alike, and the places at which that is known.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use cofit_core::VariantIndex;

use super::regions::TargetRegions;
use super::{MIN_EXPECTED, MIN_SHOWN_CARRIERS, Sequenced};
use crate::import::site_files::SiteFiles;
use crate::{AlleleKind, ChromosomeKey, Dosages, Variant};

/// A lower frequency in one population predicts nothing about another, or about controls, however many people they
/// have. It is the usual bound of common variants.
pub(super) const MIN_COMMON_FREQUENCY: f64 = 0.05;
/// Chance leaves a common variant with under this share of its predicted alleles in at most one batch of 50,000.
const MIN_SHARE_OF_PREDICTED: f64 = 0.25;

/// The sequenced files that have the same people and declare the same targets, as a cohort's chromosomes do.
pub(super) struct Batch {
    /// The files, of which there is at least one.
    pub files: Vec<u32>,
    /// The number of people.
    pub people: usize,
    /// The listed chromosomes that the files have records of, in the list's order.
    pub chromosomes: Vec<BatchChromosome>,
    pub reach: Reach,
    /// The disjoint stretches of the list that the files seem to lack, in ascending order.
    pub gaps: Vec<Range<VariantIndex>>,
    /// The kinds of variant that the files seem to lack, each with the list's variants on that chromosome.
    pub lacking_kinds: Vec<(Range<VariantIndex>, VariantKind)>,
    /// The genes that lie outside the targets, or that the files seem to lack.
    pub lacking_genes: BTreeSet<u32>,
    /// The genes in which the files have no record.
    pub empty_genes: BTreeSet<u32>,
}

/// A chromosome that a batch has records of.
pub(super) struct BatchChromosome {
    pub key: ChromosomeKey,
    /// The list's variants on it.
    pub variants: Range<VariantIndex>,
    /// The files that have those records.
    pub files: Vec<u32>,
}

/// The kinds of variant that are often called by different tools, and kept in different files.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum VariantKind {
    Snp,
    Indel,
    Other,
}

impl VariantKind {
    /// Returns the kind of a listed variant, unless it is a pool.
    pub(super) fn of(variant: Variant) -> Option<Self> {
        let variant = Some(variant).filter(|it| !it.is_pool())?.trimmed();
        Some(match variant.kind() {
            _ if variant.is_snp() => Self::Snp,
            AlleleKind::Indel => Self::Indel,
            _ => Self::Other,
        })
    }
}

/// The places that a batch is declared or shown to have been sequenced at.
#[derive(Default)]
pub(super) enum Reach {
    /// Nothing is known yet.
    #[default]
    Nowhere,
    /// The genes' units.
    Genes,
    /// The listed variants in these regions, and the pools of the genes that they meet.
    Regions(TargetRegions),
    Genome,
}

impl Batch {
    /// Returns a site's batches, which cover nothing yet, and the index of each file's batch.
    pub(super) fn all_of(site: &SiteFiles) -> (Vec<Self>, Vec<Option<usize>>) {
        let (mut numbers, mut groups) = (BTreeMap::new(), Vec::<Vec<u32>>::new());
        let number_of = |file: usize| {
            let declared = Some(site.import.declared(file)).filter(|it| it.is_sequenced())?;
            let mut people = Vec::from_iter(site.samples.places_of(file));
            people.sort_unstable();
            let number = *numbers.entry((people, &declared.targets)).or_insert(groups.len());
            groups.resize(groups.len().max(number + 1), Vec::new());
            groups[number].push(file as u32);
            Some(number)
        };
        let batch_of = Vec::from_iter((0..site.files.len()).map(number_of));
        (Vec::from_iter(groups.into_iter().map(|files| Self::new(site, files))), batch_of)
    }

    fn new(site: &SiteFiles, files: Vec<u32>) -> Self {
        let mut chromosomes = Vec::new();
        for (key, variants) in site.import.list.chromosomes_by_key() {
            let has_it = |&file: &u32| site.matches[file as usize].records.contains_key(&key);
            let files = Vec::from_iter(files.iter().copied().filter(has_it));
            chromosomes.extend((!files.is_empty()).then_some(BatchChromosome {
                key,
                variants,
                files,
            }));
        }
        let (reach, gaps, lacking_kinds, lacking_genes, empty_genes) = Default::default();
        let people = site.files[files[0] as usize].sample_ids().len();
        Self { files, people, chromosomes, reach, gaps, lacking_kinds, lacking_genes, empty_genes }
    }

    /// Returns the files that have records on the chromosome of `variant`.
    pub(super) fn files_at(&self, variant: VariantIndex) -> &[u32] {
        let later = self.chromosomes.partition_point(|it| it.variants.end <= variant);
        let chromosome = self.chromosomes.get(later).filter(|it| it.variants.start <= variant);
        chromosome.map_or(&[], |it| &it.files)
    }

    /// Returns whether some record may be this listed variant, even if it is set aside.
    pub(super) fn has_record_of(&self, site: &SiteFiles, variant: VariantIndex) -> bool {
        self.files_at(variant).iter().any(|&it| site.matches[it as usize].has_record_of(variant))
    }

    /// Returns whether the absence of `variant` makes the people homozygous REF. A common variant that they lack
    /// has more likely been removed by quality control.
    pub(super) fn covers(&self, site: &SiteFiles, all: &Sequenced, variant: VariantIndex) -> bool {
        self.reaches(site, all, variant) && !self.must_carry(site, variant)
    }

    /// Returns whether the people are known to have been sequenced at `variant`, if they were on its chromosome.
    pub(super) fn reaches(&self, site: &SiteFiles, all: &Sequenced, variant: VariantIndex) -> bool {
        let is_reached = match &self.reach {
            Reach::Nowhere => false,
            Reach::Genes => all.genes_of(variant).next().is_some(),
            Reach::Regions(regions) => {
                let listed @ Variant { chromosome, position, .. } = site.import.list.get(variant);
                listed.is_pool() || regions.meet(chromosome, position..=position)
            }
            Reach::Genome => true,
        };
        let gap = self.gaps.get(self.gaps.partition_point(|it| it.end <= variant));
        let is_of_kind = |(variants, kind): &(Range<VariantIndex>, VariantKind)| {
            variants.contains(&variant)
                && VariantKind::of(site.import.list.get(variant)) == Some(*kind)
        };
        is_reached
            && !self.lacking_kinds.iter().any(is_of_kind)
            && gap.is_none_or(|gap| gap.start > variant)
            && all.genes_of(variant).all(|gene| !self.lacking_genes.contains(&gene))
    }

    /// Returns the number of ALT alleles that the list's frequency of `variant` predicts, if it has one.
    pub(super) fn predicted_alleles(&self, site: &SiteFiles, variant: VariantIndex) -> Option<f64> {
        Some(2.0 * self.people as f64 * f64::from(site.import.list.alt_frequency(variant)?))
    }

    /// Returns whether the list's frequency shows that these people must carry `variant`.
    pub(super) fn must_carry(&self, site: &SiteFiles, variant: VariantIndex) -> bool {
        let least = MIN_EXPECTED.max(2.0 * self.people as f64 * MIN_COMMON_FREQUENCY);
        self.predicted_alleles(site, variant).is_some_and(|it| it >= least)
    }

    /// Returns whether these people must have carriers, given the share of carriers in the site's other files.
    pub(super) fn must_have_carriers(&self, share: f64) -> bool {
        share >= 2.0 * MIN_COMMON_FREQUENCY && self.people as f64 * share >= MIN_EXPECTED
    }

    /// Returns whether a record with this many `carriers` must count as absent where the batch does not cover
    /// `variant`. A small batch has few carriers even of a common variant, and those show nobody's rare one.
    pub(super) fn is_rare(&self, site: &SiteFiles, variant: VariantIndex, carriers: usize) -> bool {
        let predicted =
            self.predicted_alleles(site, variant).filter(|_| self.must_carry(site, variant));
        carriers < MIN_SHOWN_CARRIERS
            && predicted.is_none_or(|it| (carriers as f64) < MIN_SHARE_OF_PREDICTED * it)
    }
}

/// Returns the share of carriers among the people who have `dosages`, or zero if few people show it.
///
/// Those come from this many `files`, each of which may have a record only because it has a carrier. So one carrier
/// of each is left out, as in Weinberg's proband method.
pub(super) fn share_of_carriers(dosages: &Dosages, files: usize) -> f64 {
    let mut values = Vec::new();
    dosages.to_f64(&mut values);
    let called = values.iter().filter(|it| !it.is_nan()).count();
    let carriers = values.iter().filter(|&&it| it >= 0.5).count().saturating_sub(files);
    if carriers < MIN_SHOWN_CARRIERS { 0.0 } else { carriers as f64 / (called - files) as f64 }
}
