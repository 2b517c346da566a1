//! What an approval names: the checks that its scan failed, and that scan's variants.

use std::ops::Range;

use cofit_core::{Digest, VariantIndex};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::column::ColumnSpec;
use super::verdict::{Fingerprints, LAPSED, describe};

/// An approver's decision that a held scan may run on the data on which it was held.
#[derive(Clone, Debug)]
pub struct ApprovedHold {
    /// The fingerprints of the hold that was approved.
    pub fingerprints: Fingerprints,
    /// The recipe to which they belong, if the scan's null fit has left people out since.
    pub recipe: Option<Vec<u8>>,
    /// The text of each hold that was approved for the scan on these data. That text is what an
    /// approver reads and signs, so nothing is lifted that it does not name.
    pub reasons: Vec<String>,
    /// Whether this site agrees to be singled out by the scan. Each site gives its own value.
    pub consent: bool,
}

/// A check that can hold a scan.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Check {
    Size,
    Pair,
    Distance,
    Outlier,
    Share,
}

impl Check {
    /// Returns the words with which a hold by this check begins.
    pub(crate) fn heading(self) -> &'static str {
        match self {
            Self::Size => "held by the size check: ",
            Self::Pair => "held by the pair check: ",
            Self::Distance => "held by the distance check: ",
            Self::Outlier => "held by the outlier check: ",
            Self::Share => "held by the share check: ",
        }
    }
}

impl ApprovedHold {
    /// Returns whether the approval lifts `check`, for `column` if one is given.
    ///
    /// A scan that is too small cannot be given the other checks, so its hold names them all. Leaving
    /// people out makes new differences between sites, which no earlier hold can have named.
    pub(crate) fn lifts(&self, check: Check, column: Option<&ColumnSpec>) -> bool {
        let names_column = |text: &str| {
            column.map(|spec| describe(&spec.name, spec.role)).is_none_or(|name| {
                text.contains(&format!("{name} ")) || text.contains(&format!("{name},"))
            })
        };
        let lifts = |reason: &String| {
            let reason = reason.strip_prefix(LAPSED).unwrap_or(reason);
            reason.starts_with(Check::Size.heading())
                || reason.strip_prefix(check.heading()).is_some_and(names_column)
        };
        (check != Check::Pair || self.recipe.is_none()) && self.reasons.iter().any(lifts)
    }
}

/// The variants that a scan tests.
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
}
