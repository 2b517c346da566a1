//! Finds the listed variant that somebody else's table of results reports on.
//!
//! Such a table names an effect allele and another, and need not say which is REF.

use std::ops::Range;

use super::{AlleleKind, ListIndex};
use crate::{ChromosomeKey, Variant};

/// How a reported pair of alleles relates to a listed variant's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AlleleMatch {
    /// Whether the pair's second allele is the listed REF.
    pub is_swapped: bool,
    /// Whether the pair is a SNP's on the other strand. A/T and C/G are taken as forward.
    pub is_other_strand: bool,
}

impl Variant<'_> {
    /// Compares this variant's alleles with those of `listed`, whatever their positions.
    pub fn match_alleles(&self, listed: &Variant) -> Option<AlleleMatch> {
        let (own, listed) = (self.trimmed(), listed.trimmed());
        let orders = [own, own.swapped()];
        let found =
            |order, is_other_strand| AlleleMatch { is_swapped: order == 1, is_other_strand };
        if let Some(order) = orders.iter().position(|it| it.same_alleles(&listed)) {
            return Some(found(order, false));
        }
        let order = orders.iter().position(|it| it.complements(&listed))?;
        (own.kind() == AlleleKind::Snp).then(|| found(order, true))
    }
}

impl<'a> ListIndex<'a> {
    /// Returns the list's variants on a chromosome, for [`Self::at_place_of`].
    pub fn variants_on(&self, chromosome: &ChromosomeKey) -> Range<u32> {
        self.chromosome(chromosome)
    }

    /// Returns the variants of `chromosome` that have the position of `reported` once both are trimmed.
    pub fn at_place_of(
        &self,
        chromosome: &Range<u32>,
        reported: &Variant,
    ) -> impl Iterator<Item = (u32, Variant<'a>)> {
        self.trimmed_at(chromosome, reported.trimmed().position)
    }
}
