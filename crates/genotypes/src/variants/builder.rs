use std::collections::{BTreeMap, BTreeSet};

use super::chromosome::{ChromosomeKey, chromosome_key};
use super::{Names, Variant, VariantList};

/// Collects variants in any order.
#[derive(Default)]
pub struct VariantListBuilder {
    /// Each chromosome's first spelling, and its variants' positions and places in `names`.
    chromosomes: BTreeMap<ChromosomeKey, (String, Vec<(u32, u32)>)>,
    names: Names,
}

impl VariantListBuilder {
    pub fn push(&mut self, variant: Variant) {
        // Before the key is taken, or the list would be out of order under its stored names.
        if variant.chromosome.contains(char::is_control) {
            let chromosome = &variant.chromosome.replace(char::is_control, "_");
            return self.push(Variant { chromosome, ..variant });
        }
        let (_, variants) = self
            .chromosomes
            .entry(chromosome_key(variant.chromosome))
            .or_insert_with(|| (variant.chromosome.to_owned(), Vec::new()));
        variants.push((variant.position, self.names.ends.len() as u32));
        self.names.push(&variant);
    }

    pub(super) fn len(&self) -> usize {
        self.names.ends.len()
    }

    /// Sorts into genome order. Of variants with the same position and alleles, the first stays.
    pub fn finish(self) -> VariantList {
        let mut list = VariantList::default();
        list.positions.reserve_exact(self.len());
        list.names.ends.reserve_exact(self.len());
        list.names.text.reserve_exact(self.names.text.len());
        for (name, mut variants) in self.chromosomes.into_values() {
            variants.sort_unstable();
            let start = list.len();
            for locus in variants.chunk_by(|a, b| a.0 == b.0) {
                let mut seen = BTreeSet::new();
                for &(position, place) in locus {
                    let variant = self.names.variant(place as usize, &name, position);
                    if locus.len() == 1 || seen.insert(alleles_key(&variant)) {
                        list.positions.push(position);
                        list.names.push(&variant);
                    }
                }
            }
            list.chromosomes.push((name, start..list.len()));
        }
        list
    }
}

pub(super) fn alleles_key(variant: &Variant) -> (String, String) {
    (variant.reference.to_ascii_uppercase(), variant.alternate.to_ascii_uppercase())
}
