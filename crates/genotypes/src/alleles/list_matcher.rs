//! Looks up records in a variant list, whose variants need not be trimmed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::{ChromosomeKey, Variant, VariantList};

/// An index of a list's variants by their position after trimming.
pub(crate) struct ListMatcher<'a> {
    list: &'a VariantList,
    chromosomes: BTreeMap<ChromosomeKey, Range<u32>>,
    /// The few variants that trimming moves, as their new position and their index.
    moved: BTreeSet<(u32, u32)>,
}

impl<'a> ListMatcher<'a> {
    pub(crate) fn new(list: &'a VariantList) -> Self {
        let trimmed = list.iter().map(|variant| variant.trimmed().position).zip(0..);
        let moved = trimmed.filter(|&(position, index)| position != list.position(index)).collect();
        Self { list, chromosomes: list.chromosomes_by_key(), moved }
    }

    /// Returns the list's variants on a chromosome.
    pub(crate) fn chromosome(&self, key: &ChromosomeKey) -> Range<u32> {
        self.chromosomes.get(key).cloned().unwrap_or_default()
    }

    /// Returns the variants of `chromosome` that are at `position`, before or after trimming.
    pub(crate) fn at(
        &self,
        chromosome: &Range<u32>,
        position: u32,
    ) -> impl Iterator<Item = (u32, Variant<'a>)> {
        let moved = self.moved.range((position, chromosome.start)..(position, chromosome.end));
        let indices = self.list.at_position(chromosome, position).chain(moved.map(|entry| entry.1));
        indices.map(|index| (index, self.list.get(index)))
    }
}
