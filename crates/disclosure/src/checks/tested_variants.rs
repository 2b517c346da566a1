//! The variants of a scan. Two scans can be subtracted only at those that both have tested.

use std::cmp::Reverse;
use std::ops::Range;

use cofit_core::{Analysis, Digest, VariantIndex};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

/// The most ranges that an [`Extent`] lists. It bounds the size of a record.
const MAX_EXTENT_RANGES: usize = 64;

/// The registered scores in a scan's model.
///
/// A score's coefficient shows a sum over its variants, so it needs an approval of them all, or of that score.
/// Its own approval does not cover their rows, nor another score of them, which show more.
#[derive(Clone, Debug, Default)]
pub struct TestedScores {
    /// Their names, which are none for most scans.
    pub names: Vec<String>,
    /// The variants over which they may sum.
    pub variants: TestedVariants,
    /// The names of all the charter's scores, which an earlier scan may have had.
    pub registered: Vec<String>,
}

impl TestedScores {
    /// Returns their variants, unless the `earlier` analysis had all these scores too.
    pub(crate) fn beyond(
        &self,
        earlier: impl FnOnce() -> Option<Analysis>,
    ) -> Option<&TestedVariants> {
        let has_all = |it: Analysis| self.names.iter().all(|name| it.columns().any(|c| c == name));
        (!self.names.is_empty() && !earlier().is_some_and(has_all)).then_some(&self.variants)
    }

    /// Returns whether the `earlier` analysis had any registered score, or is unknown and may have.
    pub(crate) fn is_any_in(&self, earlier: impl FnOnce() -> Option<Analysis>) -> bool {
        let has_any = |it: Analysis| it.columns().any(|c| self.registered.iter().any(|it| it == c));
        !self.registered.is_empty() && earlier().is_none_or(has_any)
    }
}

/// The variants that a scan tests, as rows or as conditioning variants.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "StoredVariants", into = "StoredVariants")]
pub struct TestedVariants {
    list: Digest,
    /// Ascending ranges, with gaps between them.
    ranges: Vec<Range<VariantIndex>>,
}

/// The shorter of two forms of [`TestedVariants`], each with the digest of the variant list.
#[derive(Serialize, Deserialize)]
enum StoredVariants {
    Ranges(Digest, Vec<Range<VariantIndex>>),
    /// One bit for each variant of the list up to the last that is tested, lowest bit first.
    Bitmap(Digest, ByteBuf),
}

impl From<TestedVariants> for StoredVariants {
    fn from(TestedVariants { list, ranges }: TestedVariants) -> Self {
        let bytes = ranges.last().map_or(0, |last| last.end.div_ceil(8) as usize);
        if size_of_val(&ranges[..]) <= bytes {
            return Self::Ranges(list, ranges);
        }
        let mut bitmap = vec![0; bytes];
        for variant in ranges.into_iter().flatten() {
            bitmap[variant as usize / 8] |= 1 << (variant % 8);
        }
        Self::Bitmap(list, ByteBuf::from(bitmap))
    }
}

impl From<StoredVariants> for TestedVariants {
    fn from(stored: StoredVariants) -> Self {
        match stored {
            StoredVariants::Ranges(list, ranges) => Self { list, ranges },
            StoredVariants::Bitmap(list, bitmap) => {
                let bits = bitmap.iter().flat_map(|byte| (0..8).map(move |bit| byte >> bit & 1));
                let tested = (0..VariantIndex::MAX).zip(bits).filter(|&(_, bit)| bit == 1);
                Self::new(list, tested.map(|(variant, _)| variant))
            }
        }
    }
}

impl TestedVariants {
    /// Collects ascending indices into the variant list with this digest.
    pub fn new(list: Digest, variants: impl IntoIterator<Item = VariantIndex>) -> Self {
        let mut ranges: Vec<Range<VariantIndex>> = Vec::new();
        for variant in variants {
            match ranges.last_mut() {
                Some(last) if last.end == variant => last.end += 1,
                _ => ranges.push(variant..variant + 1),
            }
        }
        Self { list, ranges }
    }

    /// Returns whether all of `other` are among these.
    pub(crate) fn includes(&self, other: &Self) -> bool {
        let includes = |range: &Range<VariantIndex>| {
            let at = self.ranges.partition_point(|own| own.end < range.end);
            self.ranges.get(at).is_some_and(|own| own.start <= range.start)
        };
        self.list == other.list && other.ranges.iter().all(includes)
    }

    /// Returns whether each of `other` is among these or the conditioning variants of `analysis`.
    ///
    /// Releases up to 0.5.0 recorded only the rows of an approved scan.
    pub(crate) fn includes_with_conditioning(&self, analysis: &Analysis, other: &Self) -> bool {
        let is_included = |variant| {
            self.first_from(variant) == Some(variant)
                || analysis.conditioning.iter().any(|it| it.variant == variant)
        };
        !analysis.conditioning.is_empty()
            && self.list == other.list
            && other.ranges.iter().cloned().flatten().all(is_included)
    }

    /// Returns those of these variants that may be among `other`, which is all of them in another list.
    pub(crate) fn shared_with(&self, other: &Self) -> Self {
        if self.list != other.list {
            return self.clone();
        }
        let ranges = self.ranges.iter().flat_map(|own| {
            let later = &other.ranges[other.ranges.partition_point(|it| it.end <= own.start)..];
            let overlapping = later.iter().take_while(|it| it.start < own.end);
            overlapping.map(|it| it.start.max(own.start)..it.end.min(own.end))
        });
        Self { list: self.list, ranges: ranges.collect() }
    }

    /// Returns whether any of the ascending `variants` is among these.
    pub(crate) fn has_any(&self, variants: &[VariantIndex]) -> bool {
        self.ranges.iter().any(|range| {
            let first = variants.get(variants.partition_point(|&it| it < range.start));
            first.is_some_and(|&first| first < range.end)
        })
    }

    /// Returns one `variant` of the same list.
    pub(crate) fn only(&self, variant: VariantIndex) -> Self {
        Self::new(self.list, [variant])
    }

    /// Returns the first of these variants that is not before `start`.
    pub(crate) fn first_from(&self, start: VariantIndex) -> Option<VariantIndex> {
        let range = self.ranges.get(self.ranges.partition_point(|it| it.end <= start))?;
        Some(range.start.max(start))
    }

    /// Yields each index at which these variants begin or cease.
    pub(crate) fn edges(&self) -> impl Iterator<Item = VariantIndex> {
        self.ranges.iter().flat_map(|it| [it.start, it.end])
    }

    /// Says for each variant, up to the last one of the `scans`, whether any of them tests it.
    pub(crate) fn flags_of_union(scans: &[&Self]) -> Vec<bool> {
        let mut flags = vec![false; scans.iter().map(|it| it.end()).max().unwrap_or(0) as usize];
        for range in scans.iter().flat_map(|it| &it.ranges) {
            flags[range.start as usize..range.end as usize].fill(true);
        }
        flags
    }

    /// Returns the index that follows the last of these variants.
    fn end(&self) -> VariantIndex {
        self.ranges.last().map_or(0, |last| last.end)
    }

    /// Returns what the history keeps of these variants.
    pub(crate) fn extent(&self) -> Extent {
        let mut ranges = self.ranges.clone();
        ranges.sort_by_key(|range| Reverse(range.len()));
        ranges.truncate(MAX_EXTENT_RANGES);
        ranges.sort_by_key(|range| range.start);
        Extent {
            digest: Digest::of("cofit history variants", self),
            longest: Self { list: self.list, ranges },
            end: self.end(),
        }
    }
}

/// A short description of the variants that a scan tested.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Extent {
    digest: Digest,
    /// The longest ranges of them.
    longest: TestedVariants,
    /// The index that follows the last of them.
    end: VariantIndex,
}

impl Extent {
    /// Returns the longest ranges that the scan tested, which are usually all.
    pub(crate) fn longest(&self) -> &TestedVariants {
        &self.longest
    }

    /// Returns whether the scan is known to have tested all these `variants`.
    pub(crate) fn includes(&self, variants: &TestedVariants) -> bool {
        self.longest.includes(variants) || self.digest == variants.extent().digest
    }

    /// Returns whether it is known to have tested all that `one` scan shares with the `other`, whose
    /// variants may be unknown.
    pub(crate) fn includes_overlap(
        &self,
        one: &TestedVariants,
        other: Option<&TestedVariants>,
    ) -> bool {
        self.includes(one)
            || other.is_some_and(|it| self.includes(it) || self.includes(&one.shared_with(it)))
    }

    /// Returns whether the scan is known to have tested none of these ascending `variants` of the list of `other`.
    pub(crate) fn lacks(&self, variants: &[VariantIndex], other: &TestedVariants) -> bool {
        let is_complete = self.longest.ranges.len() < MAX_EXTENT_RANGES;
        self.longest.list == other.list
            && (variants.first() >= Some(&self.end)
                || is_complete && !self.longest.has_any(variants))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tested(variants: impl IntoIterator<Item = VariantIndex>) -> TestedVariants {
        TestedVariants::new(Digest::default(), variants)
    }

    #[test]
    fn two_scans_share_the_overlaps_of_their_ranges() {
        let shared = tested([1, 2, 3, 7, 8, 20]).shared_with(&tested([0, 1, 3, 4, 5, 6, 7, 21]));
        assert_eq!(shared.ranges, [1..2, 3..4, 7..8]);
    }

    #[test]
    fn an_approval_that_recorded_only_rows_covers_its_own_conditioning_variants() {
        let named = cofit_core::NamedVariant { variant: 9, name: "rs9".into() };
        let analysis = Analysis { conditioning: vec![named], ..Analysis::default() };
        let covers = |other: &[_]| {
            tested(2..5).includes_with_conditioning(&analysis, &tested(other.to_vec()))
        };
        assert!(covers(&[2, 4, 9]) && covers(&[9]) && !covers(&[2, 8]) && !covers(&[9, 10]));
    }

    #[test]
    fn the_extent_of_scattered_variants_includes_them_and_no_others() {
        let scattered = tested((0..1000).step_by(2).chain(2000..3000));
        let extent = scattered.extent();
        assert!(extent.includes(&scattered) && extent.includes(&tested(2100..2200)));
        assert!(!extent.includes(&tested([1])));
    }
}
