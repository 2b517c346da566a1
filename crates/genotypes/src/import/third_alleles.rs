//! Finds the alleles that must be subtracted when a record's REF is the allele to count.
//!
//! Where the list has `A>G` and a file `G>A,T`, the copies of G are two less those of A and of T.
//! The same holds if the file has that record split into neighbouring lines `G>A` and `G>T`.

use std::collections::BTreeMap;

use super::matching::SourceRecord;
use crate::Variant;
use crate::formats::Locator;

/// For each of a file's swapped alleles that has any, the other alleles that replace its REF.
#[derive(Clone, Default)]
pub(super) struct ThirdAlleles(BTreeMap<(u32, u16), Vec<Locator>>);

impl ThirdAlleles {
    pub(super) fn of(&self, at: Locator) -> &[Locator] {
        self.0.get(&(at.number, at.allele)).map_or(&[], Vec::as_slice)
    }
}

/// One ALT allele at the current position of the file.
struct SeenAllele {
    at: Locator,
    /// The position, REF and ALT after trimming, if it replaces one base. ALT may be `*`.
    base: Option<(u32, u8, u8)>,
    may_be_swapped: bool,
}

/// Collects [`ThirdAlleles`] while a file's variants are listed.
#[derive(Default)]
pub(super) struct ThirdAlleleFinder {
    position: u32,
    here: Vec<SeenAllele>,
    found: ThirdAlleles,
}

impl ThirdAlleleFinder {
    pub(super) fn add(&mut self, variant: Variant, at: Locator, may_be_swapped: bool) {
        if variant.position != self.position {
            self.end_position();
            self.position = variant.position;
        }
        let variant = variant.trimmed();
        let first = |allele: &str| allele.bytes().next().unwrap_or(0).to_ascii_uppercase();
        let base = (variant.is_snp() || variant.alternate == "*")
            .then(|| (variant.position, first(variant.reference), first(variant.alternate)));
        self.here.push(SeenAllele { at, base, may_be_swapped });
    }

    /// Ends a run of records with one position. It must be called when the chromosome changes.
    pub(super) fn end_position(&mut self) {
        for own in self.here.iter().filter(|own| own.may_be_swapped && self.here.len() > 1) {
            let (mut others, mut counted) = (Vec::new(), Vec::from_iter(own.base));
            for other in &self.here {
                let is_third = match (own.base, other.base) {
                    // A repeated record of one allele is subtracted once.
                    (Some(ours), Some(theirs)) => {
                        (ours.0, ours.1) == (theirs.0, theirs.1) && !counted.contains(&theirs)
                    }
                    (Some(_), None) => false,
                    (None, _) => {
                        other.at.number == own.at.number && other.at.allele != own.at.allele
                    }
                };
                if is_third {
                    counted.extend(other.base);
                    others.push(other.at);
                }
            }
            if !others.is_empty() {
                self.found.0.insert((own.at.number, own.at.allele), others);
            }
        }
        self.here.clear();
    }

    /// Returns the third alleles of those `sources` that are swapped.
    pub(super) fn finish(mut self, sources: &[SourceRecord]) -> ThirdAlleles {
        self.end_position();
        let swapped = sources.iter().filter(|source| source.swapped);
        let keys = swapped.map(|source| (source.at.number, source.at.allele));
        ThirdAlleles(keys.filter_map(|key| self.found.0.remove_entry(&key)).collect())
    }
}
