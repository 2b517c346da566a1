//! Looks up records in a variant list, whose variants need not be trimmed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::{ChromosomeKey, Variant, VariantList};

/// An index of a list's variants by their position after trimming.
pub struct ListIndex<'a> {
    list: &'a VariantList,
    chromosomes: BTreeMap<ChromosomeKey, Range<u32>>,
    /// The few variants that trimming moves, as their new position and their index.
    moved: BTreeSet<(u32, u32)>,
    /// The furthest that any listed indel can slide to the right, in bases.
    max_shift: u32,
}

impl<'a> ListIndex<'a> {
    /// Indexes `list`, which takes one pass over it.
    pub fn new(list: &'a VariantList) -> Self {
        let trimmed = list.iter().map(|variant| variant.trimmed().position).zip(0..);
        let moved = trimmed.filter(|&(position, index)| position != list.position(index)).collect();
        let max_shift = (0..list.len()).filter_map(|index| list.shift(index)).max().unwrap_or(0);
        Self { list, chromosomes: list.chromosomes_by_key(), moved, max_shift }
    }

    pub(super) fn list(&self) -> &'a VariantList {
        self.list
    }

    /// Returns the variants of `chromosome` that are at `position` once trimmed, in that form.
    pub(super) fn trimmed_at(
        &self,
        chromosome: &Range<u32>,
        position: u32,
    ) -> impl Iterator<Item = (u32, Variant<'a>)> {
        let trimmed = self.at(chromosome, position).map(|(index, it)| (index, it.trimmed()));
        trimmed.filter(move |(_, variant)| variant.position == position)
    }

    /// Returns the indel of an anchored list that the trimmed `record` is once it is left-aligned.
    pub(super) fn left_aligned(&self, chromosome: &Range<u32>, record: Variant) -> Option<u32> {
        // An indel can be moved to the left only if its alleles end with the same base.
        let last = |allele: &str| allele.bytes().next_back().map(|base| base.to_ascii_uppercase());
        if self.max_shift == 0 || last(record.reference) != last(record.alternate) {
            return None;
        }
        let end = self.list.partition_point(chromosome, |position| position < record.position);
        let is_near = |&index: &u32| record.position - self.list.position(index) <= self.max_shift;
        let mut near = (chromosome.start..end).rev().take_while(is_near);
        near.find(|&index| self.list.is_slid_form(index, &record))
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
