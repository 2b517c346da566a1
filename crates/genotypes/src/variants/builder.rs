//! Builds a variant list from variants in any order.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::chromosome::{ChromosomeKey, chromosome_key, is_pseudoautosomal};
use super::{Annotation, Variant, VariantList};
use crate::alleles::ListIndex;

/// Collects variants in any order, to be sorted into a [`VariantList`].
#[derive(Default)]
pub struct VariantListBuilder {
    /// The first spelling seen of each chromosome, and of each of its pseudoautosomal regions.
    spellings: BTreeMap<ChromosomeKey, Vec<String>>,
    /// The variants in the order in which they came.
    unsorted: VariantList,
}

impl VariantListBuilder {
    /// Adds a variant. Control characters in its fields are replaced with underscores.
    pub fn push(&mut self, variant: Variant) {
        self.push_annotated(variant, Annotation::default());
    }

    pub(super) fn push_annotated(&mut self, variant: Variant, annotation: Annotation) {
        // The name is cleaned before its key is computed. Otherwise the list could be out of order
        // under the names that it stores.
        if variant.chromosome.contains(char::is_control) {
            let chromosome = &variant.chromosome.replace(char::is_control, "_");
            return self.push_annotated(Variant { chromosome, ..variant }, annotation);
        }
        let name = variant.chromosome;
        let spellings = self.spellings.entry(chromosome_key(name)).or_default();
        let is_same = |other: &String| {
            other.eq_ignore_ascii_case(name)
                || !(is_pseudoautosomal(name) || is_pseudoautosomal(other))
        };
        let spelling = spellings.iter().position(is_same).unwrap_or_else(|| {
            spellings.push(name.into());
            spellings.len() - 1
        });
        let chromosome = &spellings[spelling];
        self.unsorted.push_annotated(&Variant { chromosome, ..variant }, annotation);
    }

    /// Adds a record of a site's files in its trimmed form, unless it names no variant because it
    /// lacks a position or an allele.
    pub(crate) fn push_record(&mut self, record: Variant) {
        self.push_trimmed(record, Annotation::default());
    }

    /// Does what [`Self::push_record`] does, for a record that does not state which allele is REF.
    pub(crate) fn push_provisional(&mut self, record: Variant) {
        self.push_trimmed(record, Annotation { is_ref_provisional: true, ..Annotation::default() });
    }

    pub(super) fn push_trimmed(&mut self, record: Variant, annotation: Annotation) {
        if record.is_placed() && !record.lacks_an_allele() {
            self.push_annotated(record.trimmed(), annotation);
        }
    }

    /// Reserves addresses for the variants of a text file of this size, if the system grants them.
    /// They take no memory until they are used, whereas a vector that grows is briefly there twice.
    pub(super) fn reserve_for_file(&mut self, bytes: usize) {
        const MIN_LINE_BYTES: usize = "1 1 . A C\n".len();
        self.unsorted.names.text.try_reserve_exact(bytes).ok();
        self.unsorted.positions.try_reserve_exact(bytes / MIN_LINE_BYTES).ok();
    }

    pub(super) fn len(&self) -> usize {
        self.unsorted.positions.len()
    }

    /// Sorts the variants into genome order. Of several with the same position and alleles, it
    /// keeps the first.
    pub fn finish(self) -> VariantList {
        let Self { unsorted, .. } = self;
        if unsorted.is_sorted_and_distinct() {
            return unsorted;
        }
        let mut chromosomes = BTreeMap::<_, Vec<_>>::new();
        for (name, run) in &unsorted.chromosomes {
            let places = run.clone().map(|index| (unsorted.position(index), index));
            chromosomes.entry(chromosome_key(name)).or_default().extend(places);
        }
        let mut list = VariantList::default();
        list.positions.reserve_exact(unsorted.positions.len());
        list.names.text.reserve_exact(unsorted.names.text.len());
        for mut places in chromosomes.into_values() {
            places.sort_unstable();
            for locus in places.chunk_by(|a, b| a.0 == b.0) {
                let mut seen = BTreeSet::new();
                for &(_, index) in locus {
                    let variant = unsorted.get(index);
                    if locus.len() == 1 || seen.insert(variant.alleles_key()) {
                        list.push_annotated(&variant, unsorted.annotations.get(index));
                    }
                }
            }
        }
        list
    }
}

impl VariantList {
    /// Returns whether the variants are already what a list must be. Most files are, and then need no
    /// second copy in memory.
    fn is_sorted_and_distinct(&self) -> bool {
        let keys = self.chromosomes.iter().map(|(name, _)| chromosome_key(name));
        let is_distinct = |chromosome: Range<u32>| {
            let positions = &self.positions[chromosome.start as usize..chromosome.end as usize];
            let mut indices = chromosome;
            positions.is_sorted()
                && positions.chunk_by(|a, b| a == b).all(|locus| {
                    let mut seen = BTreeSet::new();
                    let mut here = indices.by_ref().take(locus.len());
                    here.all(|at| locus.len() == 1 || seen.insert(self.get(at).alleles_key()))
                })
        };
        keys.is_sorted() && self.chromosomes_by_key().into_values().all(is_distinct)
    }

    /// Removes each SNP that the list already has with its alleles exchanged. A site's record would
    /// supply only one of the two, so each would have the dosages of some of the sites.
    pub(crate) fn with_each_snp_once(self) -> Self {
        let (mut matcher, mut repeated) = (None, BTreeSet::new());
        for chromosome in self.chromosomes_by_key().into_values() {
            for index in chromosome.clone() {
                let variant = self.get(index);
                let follows_another = index > 0 && self.position(index - 1) == variant.position;
                if (follows_another || variant.reference.len() > 1) && variant.trimmed().is_snp() {
                    let matcher = matcher.get_or_insert_with(|| ListIndex::new(&self));
                    let mut here = matcher.at(&chromosome, variant.trimmed().position);
                    let mirror = variant.trimmed().swapped();
                    let other = here.find(|(_, other)| {
                        let other = other.trimmed();
                        other.position == mirror.position && other.same_alleles(&mirror)
                    });
                    repeated.extend(other.map(|(other, _)| other.max(index)));
                }
            }
        }
        if repeated.is_empty() {
            return self;
        }
        let mut list = Self::default();
        for index in (0..self.len()).filter(|index| !repeated.contains(index)) {
            list.push_annotated(&self.get(index), self.annotations.get(index));
        }
        list
    }
}
