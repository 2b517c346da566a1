//! The genes of a variant list, for tests of rare variants.
//!
//! A gene's *units* are its listed variants and one *pool* for each annotation class. A pool is a symbolic entry
//! of the list, whose dosage is a person's largest among the class's unlisted variants. A *mask* is a set of
//! units. The table of genes is part of the list's digest, so a freeze fixes it.

mod files;
mod frequencies;
mod lines;
mod members;
mod pools;

use std::collections::BTreeSet;

use cofit_core::VariantIndex;
pub use files::GeneFiles;
pub(super) use lines::GeneLines;
pub(crate) use members::PoolMembers;
pub use pools::PoolReport;
use serde::{Deserialize, Serialize};

use super::{Variant, VariantList};

/// The highest frequency of a listed variant in each of a definition's masks.
pub const FREQUENCY_BINS: [f64; 3] = [0.01, 0.001, 0.0001];
/// The start of a pool's ALT allele.
const POOL_TAG: &str = "<POOL:";

/// The genes, and the classes that make up their masks.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct GeneTable {
    /// The number of people from which it was predicted which variants to list.
    pub people: u64,
    /// The annotation classes, the most severe first.
    pub classes: Vec<String>,
    /// Each definition's name, and its classes by their places.
    pub definitions: Vec<(String, Vec<u8>)>,
    /// The genes, in the order that decides between their pools.
    pub genes: Vec<GeneUnits>,
}

/// One gene.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GeneUnits {
    /// Its name.
    pub name: String,
    /// Its units, in the list's order.
    pub units: Vec<Unit>,
}

/// A listed variant or a pool, in one gene.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Unit {
    /// Its index in the list.
    pub variant: VariantIndex,
    /// The place of its class.
    pub class: u8,
    /// Whether it is a pool, which is in every bin.
    pub is_pool: bool,
}

/// Some of a gene's units that are tested together.
#[derive(Clone, Debug, PartialEq)]
pub struct Mask {
    /// The definition's name and the bin, as in `M1.0.001`.
    pub name: String,
    /// The units, in ascending order.
    pub units: Vec<VariantIndex>,
}

impl GeneTable {
    /// Returns a gene's distinct masks in one scan, each under the first name that it has. `frequency` gives the
    /// published frequency of ALT in each unit that has an estimate. No other unit is in any mask.
    pub fn masks(
        &self,
        gene: &GeneUnits,
        frequency: impl Fn(VariantIndex) -> Option<f64>,
    ) -> Vec<Mask> {
        let fitted =
            Vec::from_iter(gene.units.iter().filter_map(|it| Some((it, frequency(it.variant)?))));
        let mut masks = Vec::<Mask>::new();
        for (name, classes) in &self.definitions {
            for bin in FREQUENCY_BINS {
                let is_in = |(unit, frequency): &&(&Unit, f64)| {
                    classes.contains(&unit.class) && (unit.is_pool || *frequency <= bin)
                };
                let units = Vec::from_iter(fitted.iter().filter(is_in).map(|it| it.0.variant));
                if !units.is_empty() && masks.iter().all(|mask| mask.units != units) {
                    masks.push(Mask { name: format!("{name}.{bin}"), units });
                }
            }
        }
        masks
    }

    /// Returns whether a table that came from elsewhere fits `list`.
    pub(super) fn fits(&self, list: &VariantList) -> bool {
        let is_class = |class: &u8| usize::from(*class) < self.classes.len();
        let is_sound = |unit: &Unit| {
            unit.variant < list.len()
                && is_class(&unit.class)
                && list.get(unit.variant).is_pool() == unit.is_pool
        };
        let has_units = |GeneUnits { units, .. }: &GeneUnits| {
            let pools =
                BTreeSet::from_iter(units.iter().filter(|it| it.is_pool).map(|it| it.class));
            units.is_sorted_by(|a, b| a.variant < b.variant)
                && units.iter().all(is_sound)
                && pools.len() == self.classes.len()
        };
        !self.classes.is_empty()
            && self.genes.iter().all(has_units)
            && self.definitions.iter().flat_map(|it| &it.1).all(is_class)
    }
}

impl GeneUnits {
    /// Returns the gene's first pool, which has its position.
    ///
    /// # Panics
    ///
    /// Panics if it has none, which no gene of a list can.
    pub fn place(&self) -> VariantIndex {
        self.units
            .iter()
            .find(|unit| unit.is_pool)
            .expect("a gene has a pool for each class")
            .variant
    }
}

impl Variant<'_> {
    /// Returns whether this entry of a list stands for a pool.
    pub fn is_pool(&self) -> bool {
        self.alternate.starts_with(POOL_TAG)
    }
}

impl VariantList {
    /// Returns the list's genes, if it has pools.
    pub fn genes(&self) -> Option<&GeneTable> {
        self.genes.as_deref()
    }

    /// Returns the list without its genes and pools, and without the variants that are not `wanted`.
    pub(super) fn without_genes(&self, is_wanted: impl Fn(&Variant) -> bool) -> Self {
        let Self { is_reference_aligned, ref anchor, .. } = *self;
        let mut list = Self { is_reference_aligned, anchor: anchor.clone(), ..Self::default() };
        for (index, variant) in
            (0..).zip(self.iter()).filter(|it| !it.1.is_pool() && is_wanted(&it.1))
        {
            list.push_annotated(&variant, self.annotations.get(index));
        }
        list
    }

    /// Returns the list without its genes and pools.
    #[must_use]
    pub fn without_pools(self) -> Self {
        if self.genes.is_some() { self.without_genes(|_| true) } else { self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mask_has_its_classes_fitted_pools_and_their_variants_within_its_bin() {
        let unit = |variant, class, is_pool| Unit { variant, class, is_pool };
        let units = vec![
            unit(0, 0, true),
            unit(1, 1, true),
            unit(2, 0, false),
            unit(3, 1, false),
            unit(4, 0, false),
        ];
        let definitions = vec![("M1".into(), vec![0]), ("M2".into(), vec![0, 1])];
        let table = GeneTable { definitions, ..GeneTable::default() };
        let frequencies = [Some(0.02), None, Some(0.001), Some(0.005), Some(0.3)];
        let masks =
            table.masks(&GeneUnits { name: "A".into(), units }, |it| frequencies[it as usize]);
        let masks = Vec::from_iter(masks.iter().map(|it| (&*it.name, &*it.units)));
        assert_eq!(masks, [("M1.0.01", &[0, 2][..]), ("M1.0.0001", &[0]), ("M2.0.01", &[0, 2, 3])]);
    }
}
