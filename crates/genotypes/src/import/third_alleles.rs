//! Finds the alleles that must be subtracted when the genome's REF is the allele to count.
//!
//! Where the list has `A>G` and a file `G>A,T`, the copies of G are two less those of A and of T.
//! The same holds if the file has that record split into neighbouring lines `G>A` and `G>T`. A BED or
//! a BGEN can have either line the other way round, so REF is the base that the lines share.
//!
//! Split indels are less plain: `A>AT` and `A>ATT` are two insertions, or two deletions that have REF
//! last. They are noted here, and their dosages decide.

use std::collections::BTreeMap;

use super::matching::SourceRecord;
use crate::formats::Locator;
use crate::{AlleleKind, AlleleOrder, Variant};

/// The allele that stands for whatever another record puts in the place of a base.
const OVERLAP: u8 = b'*';

/// An allele that replaces the counted one, and that the counted one's record takes for it.
#[derive(Clone, Copy)]
pub(super) struct ThirdAllele {
    pub at: Locator,
    /// Whether it is its record's first allele, whose copies are two less the dosage.
    pub is_first: bool,
    /// Whether it is `*`.
    pub is_overlap: bool,
    /// What is known if it is another record's indel, which the counted allele may not include.
    pub indel: Option<SplitIndel>,
}

/// How an indel's record relates to that of the counted allele.
#[derive(Clone, Copy)]
pub(super) struct SplitIndel {
    has_same_first_allele: bool,
    /// Whether the file has one order, so that both records have REF first or both have it last.
    pub has_same_order: bool,
}

/// The third alleles of each record, ALT allele and value of [`SourceRecord::swapped`] that has any.
#[derive(Clone, Default)]
pub(super) struct ThirdAlleles(BTreeMap<(u32, u16, bool), Vec<ThirdAllele>>);

impl ThirdAlleles {
    pub(super) fn of(&self, source: &SourceRecord) -> &[ThirdAllele] {
        self.0.get(&key(source)).map_or(&[], Vec::as_slice)
    }
}

fn key(source: &SourceRecord) -> (u32, u16, bool) {
    (source.at.number, source.at.allele, source.swapped)
}

/// One ALT allele at the current position of the file.
struct SeenAllele {
    at: Locator,
    /// The position, REF and ALT after trimming, if it replaces one base. Either may be `*`.
    base: Option<(u32, [u8; 2])>,
    /// The position, REF and ALT after trimming, if it is an indel.
    indel: Option<(u32, [String; 2])>,
    is_listed: bool,
}

/// Collects [`ThirdAlleles`] while a file's variants are listed.
#[derive(Default)]
pub(super) struct ThirdAlleleFinder {
    position: u32,
    here: Vec<SeenAllele>,
    found: ThirdAlleles,
}

impl ThirdAlleleFinder {
    pub(super) fn add(&mut self, variant: Variant, at: Locator, is_listed: bool) {
        if variant.position != self.position {
            self.end_position();
            self.position = variant.position;
        }
        let variant = variant.trimmed();
        let alleles = [variant.reference, variant.alternate];
        let first = |allele: &str| allele.bytes().next().unwrap_or(0).to_ascii_uppercase();
        let base = (variant.is_snp() || alleles.contains(&"*"))
            .then(|| (variant.position, alleles.map(first)));
        let indel = (variant.kind() == AlleleKind::Indel)
            .then(|| (variant.position, alleles.map(str::to_ascii_uppercase)));
        self.here.push(SeenAllele { at, base, indel, is_listed });
    }

    /// Ends a run of records with one position. It must be called when the chromosome changes.
    pub(super) fn end_position(&mut self) {
        for own in self.here.iter().filter(|own| own.is_listed && self.here.len() > 1) {
            for swapped in [false, true] {
                let others = self.third_alleles(own, swapped);
                if !others.is_empty() {
                    self.found.0.insert((own.at.number, own.at.allele, swapped), others);
                }
            }
        }
        self.here.clear();
    }

    /// Returns what to subtract from `own`'s first allele if it is `swapped`, or else from its second.
    fn third_alleles(&self, own: &SeenAllele, swapped: bool) -> Vec<ThirdAllele> {
        let Some((position, [first, second])) = own.base else {
            let others = self.here.iter().map(|other| other.at);
            return others
                .filter(|at| swapped && at.number == own.at.number && at.allele != own.at.allele)
                .map(|at| ThirdAllele { at, is_first: false, is_overlap: false, indel: None })
                .chain(if swapped { self.split_indels(own) } else { Vec::new() })
                .collect();
        };
        let (counted, opposite) = if swapped { (first, second) } else { (second, first) };
        let neighbours = self.here.iter().filter_map(|other| {
            other.base.filter(|base| base.0 == position).map(|base| (other.at, base.1))
        });
        // If other records share each of its bases, only the order of the alleles shows REF.
        let needs_order = neighbours
            .clone()
            .any(|(_, pair)| pair.contains(&opposite) && !pair.contains(&counted));
        let (mut thirds, mut seen) = (Vec::new(), vec![opposite]);
        for (at, pair) in neighbours.filter(|(_, pair)| pair.contains(&counted)) {
            let is_first = pair[0] != counted;
            let third = pair[usize::from(!is_first)];
            let is_in_order = swapped && !is_first;
            let is_third = is_in_order || (!needs_order && (!is_first || at.alternates == 1));
            // A repeated record of one base is subtracted once.
            if is_third && counted != OVERLAP && !seen.contains(&third) {
                seen.extend((third != OVERLAP).then_some(third));
                thirds.push(ThirdAllele {
                    at,
                    is_first,
                    is_overlap: third == OVERLAP,
                    indel: None,
                });
            }
        }
        thirds
    }

    /// Returns the indels that other records have at the position of `own`, each of them once.
    fn split_indels(&self, own: &SeenAllele) -> Vec<ThirdAllele> {
        let Some((position, alleles)) = &own.indel else { return Vec::new() };
        let (joined, split): (Vec<_>, Vec<_>) =
            self.here.iter().partition(|other| other.at.number == own.at.number);
        let mut seen = Vec::from_iter(joined.iter().filter_map(|other| other.indel.as_ref()));
        let mut thirds = Vec::new();
        for other in split {
            if let Some(theirs) = other.indel.as_ref().filter(|it| it.0 == *position)
                && !seen.contains(&theirs)
            {
                seen.push(theirs);
                let has_same_first_allele = theirs.1[0] == alleles[0];
                let indel = Some(SplitIndel { has_same_first_allele, has_same_order: false });
                thirds.push(ThirdAllele {
                    at: other.at,
                    is_first: false,
                    is_overlap: false,
                    indel,
                });
            }
        }
        thirds
    }

    /// Returns the third alleles of `sources`, in a file that has this `order`.
    pub(super) fn finish(mut self, sources: &[SourceRecord], order: AlleleOrder) -> ThirdAlleles {
        self.end_position();
        for thirds in self.found.0.values_mut() {
            thirds.retain_mut(|third| {
                third.indel.as_mut().is_none_or(|indel| {
                    indel.has_same_order = order == AlleleOrder::Reversed;
                    indel.has_same_order || indel.has_same_first_allele
                })
            });
        }
        let keys = sources.iter().map(key);
        ThirdAlleles(keys.filter_map(|key| self.found.0.remove_entry(&key)).collect())
    }
}
