//! Reads an array's records, and matches them to the model's variants by the rules of an import.

use std::collections::BTreeMap;
use std::path::Path;

use cofit_genotypes::{
    AlleleMatcher, ChromosomeKey, Declarations, FileRecord, HaplotypeFile, ListIndex,
    PhasedVariant, RefAllele, Sex, Variant, VariantList, VariantListBuilder, chromosome_key,
};

use super::finder::VariantFinder;
use super::markers::{CallFile, ChromosomeMarkers, Marker, TypedVariant};
use crate::Error;
use crate::haplotype_set::HaplotypeSet;
use crate::model::ModelLocus;
use crate::phasing::phasing_advice;

/// One ALT allele of a record that lies within the model.
struct ArrayRecord {
    chromosome: String,
    locus: ModelLocus,
    states_ref: bool,
    is_multiallelic: bool,
    /// The record as a marker that matches nothing.
    unmatched: Marker,
}

/// What one pass over an array has found.
pub(super) struct ArrayRecords {
    /// The number of all markers, within the model or not.
    pub total: u64,
    records: Vec<ArrayRecord>,
    /// The model's variants at the records' positions. Each has its index in the model as its ID.
    nearby: VariantList,
    /// Whether each person has a haploid call on X.
    is_haploid: Vec<bool>,
}

impl ArrayRecords {
    /// Reads `file`, which is at `path`, and writes the `calls` of the records that the model may have.
    pub(super) fn read(
        file: &HaplotypeFile,
        path: &Path,
        finder: &mut VariantFinder,
        calls: &mut CallFile,
    ) -> Result<Self, Error> {
        let (mut total, mut records, mut nearby) = (0, Vec::new(), VariantListBuilder::default());
        let mut is_haploid = vec![false; calls.people];
        file.for_each(|phased| {
            let &PhasedVariant { variant, alleles, states_ref, is_multiallelic, .. } = phased;
            // The message goes to logs, so it does not say who is heterozygous.
            if phased.unphased.is_some() {
                let problem = format!(
                    "the genotypes are unphased, first at {variant}, and imputation needs haplotypes. {}",
                    phasing_advice(path)
                );
                return Err(Error::input(path, problem));
            }
            total += 1;
            if chromosome_key(variant.chromosome) == ChromosomeKey::X {
                phased.haploid.iter().for_each(|&person| is_haploid[person] = true);
            }
            let Some(listed) = finder.at(&variant)? else { return Ok(()) };
            for &(number, listed) in &listed {
                nearby.push(Variant { id: &number.to_string(), ..listed });
            }
            let sets = [0, 1].map(|allele| HaplotypeSet::with(alleles, allele));
            let unmatched = Marker {
                position: variant.position,
                kind: None,
                counts: sets.each_ref().map(HaplotypeSet::count),
                row: if listed.is_empty() { 0 } else { calls.push(&sets)? },
                variant: None,
                omission: None,
                fault: None,
                lacks_an_allele: variant.lacks_an_allele(),
            };
            let (chromosome, locus) = (variant.chromosome.into(), ModelLocus::from(&variant));
            records.push(ArrayRecord { chromosome, locus, states_ref, is_multiallelic, unmatched });
            Ok(())
        })?;
        Ok(Self { total, records, nearby: nearby.finish(), is_haploid })
    }

    /// Returns whether anybody has a haploid call on X.
    pub(super) fn has_haploid_calls(&self) -> bool {
        self.is_haploid.contains(&true)
    }

    /// Returns the sexes of an array without a table of them. They are unknown unless the site has
    /// declared that they follow the ploidy on X.
    pub(super) fn sexes(&self, is_by_ploidy: bool) -> Vec<Option<Sex>> {
        let sex =
            |&is_haploid| is_by_ploidy.then_some(if is_haploid { Sex::Male } else { Sex::Female });
        self.is_haploid.iter().map(sex).collect()
    }

    /// Decides which variant each record is. One without ALT gives a marker for each SNP that it types.
    pub(super) fn markers(
        &self,
        declared: &Declarations,
        path: &Path,
        finder: &mut VariantFinder,
    ) -> Result<Vec<ChromosomeMarkers>, Error> {
        let index = ListIndex::new(&self.nearby);
        let mut matcher = AlleleMatcher::new(&index, declared);
        let mut by_key = BTreeMap::<ChromosomeKey, Vec<Marker>>::new();
        let mut keep = |record: &ArrayRecord, marker| {
            by_key.entry(chromosome_key(&record.chromosome)).or_default().push(marker);
        };
        for record @ &ArrayRecord { states_ref, is_multiallelic, .. } in &self.records {
            let variant = record.locus.on(&record.chromosome);
            if matcher.add(FileRecord { variant, states_ref, is_multiallelic }, record).is_err() {
                keep(record, record.unmatched);
            }
        }
        let declares_ref = declared.reference.is_some_and(RefAllele::is_fixed);
        if let Some(problem) = matcher.ref_failure().filter(|_| declares_ref) {
            return Err(Error::input(path, problem));
        }
        for (record, index, outcome) in matcher.matches() {
            let listed = self.nearby.get(index);
            let mut marker =
                Marker { kind: Some(listed.kind()), omission: outcome.err(), ..record.unmatched };
            if let Ok(swapped) = outcome {
                let number = listed.id.parse().expect("each ID is an index in the model");
                let panel_frequency = finder.frequency(number)?.into();
                marker.variant = Some(TypedVariant { number, swapped, panel_frequency });
            }
            keep(record, marker);
        }
        let chromosomes = finder.chromosomes().map(|(key, name, variants)| {
            let mut markers = by_key.remove(key).unwrap_or_default();
            markers.sort_by_key(|marker| marker.position);
            ChromosomeMarkers { name: name.into(), variants, markers }
        });
        Ok(chromosomes.collect())
    }
}
