//! Defines the requests that analysts sign.
//!
//! Sites act only on these signed requests, so a coordinator cannot start a freeze or a scan of its
//! own.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use cofit_core::decode::decode_first;
use cofit_core::format::{FormatError, Stored};
use cofit_core::{Analysis, Digest, SiteSet, VariantIndex};
use cofit_genotypes::VariantList;
use serde::{Deserialize, Serialize};

use crate::{ScanLabels, Signable, Signed, format1};

/// Asks the sites to fix a variant list and their current genotypes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FreezeRequest {
    /// Random bytes that distinguish this request from any other for the same list.
    pub nonce: [u8; 16],
    /// The digest of the consortium's variant list.
    pub list: Digest,
    /// The root of a Merkle tree over the list's variants. Each batch repeats it, so that an export
    /// can prove which variants its rows are of.
    pub identities: Digest,
    /// Where the autosomes and X lie in the list.
    pub layout: cofit_core::ChromosomeLayout,
    /// The digests of the list's parts, in order. The ledger stores each part as a document.
    pub parts: Vec<Digest>,
}

impl Stored for FreezeRequest {
    const NAME: &'static str = "a freeze request";
    const FORMAT: u8 = 2;
}

impl Signable for FreezeRequest {
    const DOMAIN: &'static str = "cofit freeze request";
}

/// What the file of a list that is to be frozen says beyond the variants.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AnnotatedList {
    /// The digest of the list with its anchor and frequencies, against which every site must have imported.
    pub digest: Digest,
    /// The usual name of the genome build to which it is anchored, if that is known.
    pub build: Option<String>,
}

impl From<&VariantList> for AnnotatedList {
    fn from(list: &VariantList) -> Self {
        Self { digest: list.annotated_digest(), build: list.build().map(String::from) }
    }
}

/// Asks the sites to test variants for association with a phenotype.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScanRequest {
    /// Random bytes that make a repeated scan a new one, while a resent request keeps its id.
    pub nonce: [u8; 16],
    /// The digest of the freeze whose genotypes are scanned.
    pub freeze: Digest,
    /// The model to fit.
    pub analysis: Analysis,
    /// The sites to include, which must be a union of whole privacy groups.
    pub sites: SiteSet,
    /// The variants to test.
    pub variants: Selection,
    /// What to do when a site is lost.
    pub on_site_loss: OnSiteLoss,
    /// How long a site may fail to respond before it counts as lost.
    pub site_timeout: Duration,
    /// Whether to ask only for the sites' verdict, and fit no variant.
    pub dry_run: bool,
    /// The analyst's labels for the scan.
    pub labels: ScanLabels,
}

impl Stored for ScanRequest {
    const NAME: &'static str = "a scan request";
    const FORMAT: u8 = 2;

    fn from_earlier(_format: u8, body: &[u8]) -> Result<Self, FormatError> {
        format1::scan_request(body)
    }
}

impl Signed<ScanRequest> {
    /// Returns the id of the scan, whichever release its request was signed with.
    pub fn id(&self) -> ScanId {
        ScanId::of(self.digest())
    }

    /// Returns roughly how much memory a node takes to keep the request. It is measured by decoding
    /// the whole of it, so that no field is left out.
    pub fn size_bytes(&self) -> usize {
        let bytes = postcard::to_stdvec(self).expect("our own types serialise");
        let decoded = decode_first::<Self>(&bytes, usize::MAX);
        SCAN_OVERHEAD_BYTES + decoded.map_or(bytes.len(), |decoded| decoded.memory_bytes)
    }
}

impl Signable for ScanRequest {
    const DOMAIN: &'static str = "cofit scan request";
}

/// The memory that is assumed for a scan's state, apart from its request.
const SCAN_OVERHEAD_BYTES: usize = 4096;
/// The most variants in a look-up. The value is a choice: it covers a locus and its surroundings.
const MAX_LOOK_UP_VARIANTS: u64 = 10_000;

impl ScanRequest {
    /// Returns whether this is a look-up: a scan of so small a part of a freeze with
    /// `freeze_variants` that it should not wait for longer scans.
    pub fn is_look_up(&self, freeze_variants: u32) -> bool {
        self.variants.count() <= MAX_LOOK_UP_VARIANTS.min(u64::from(freeze_variants / 2))
    }

    /// Returns the id that the scan gets if this release signs the request. For a request from the
    /// ledger, use [`Signed::id`].
    pub fn id(&self) -> ScanId {
        ScanId::of(self.digest())
    }

    /// Returns whether the two requests allow the same rows, so that one scan can answer both.
    pub fn asks_the_same_as(&self, other: &Self) -> bool {
        let reduces_after =
            |one: &Self| (one.on_site_loss == OnSiteLoss::Reduce).then_some(one.site_timeout);
        (self.freeze, &self.analysis, &self.sites, &self.variants, self.dry_run)
            == (other.freeze, &other.analysis, &other.sites, &other.variants, other.dry_run)
            && reduces_after(self) == reduces_after(other)
            && self.labels.source == other.labels.source
    }

    /// Returns whether the analyst agreed to results from exactly these sites.
    pub fn may_run_on(&self, sites: &SiteSet) -> bool {
        match self.on_site_loss {
            OnSiteLoss::Refuse => *sites == self.sites,
            OnSiteLoss::Reduce => sites.is_subset(&self.sites),
        }
    }

    /// Returns the notice of a scan that has a plan on `sites`, if those are fewer than it asked for.
    pub fn reduction_notice(&self, sites: &SiteSet) -> Option<String> {
        let lost: SiteSet = self.sites.difference(sites).cloned().collect();
        (!lost.is_empty()).then(|| {
            format!(
                "the scan was reduced to fewer sites after its site timeout, and went on without \
                 {lost}; the SITES column says which rows lack them"
            )
        })
    }
}

/// What a scan does when one of its sites stops responding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OnSiteLoss {
    /// The scan stops, and leaves its unpublished batches for `cofit scan resume`.
    Refuse,
    /// The scan goes on without the lost site's privacy group.
    Reduce,
}

/// Identifies a scan by the first hexadecimal digits of its request's digest.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ScanId(pub String);

impl ScanId {
    /// The number of hexadecimal digits in an id.
    pub const DIGITS: usize = 12;
    /// The shortest prefix that stands for an id. Names such as `af` and `cad` are hexadecimal too.
    pub const MIN_PREFIX_DIGITS: usize = 6;

    /// Returns whether `start` is a prefix that can stand for this id.
    pub fn has_prefix(&self, start: &str) -> bool {
        start.len() >= Self::MIN_PREFIX_DIGITS && self.0.starts_with(start)
    }

    /// Returns the id of the scan whose request has this digest.
    pub fn of(request: Digest) -> Self {
        Self(format!("{request:.*}", Self::DIGITS))
    }
}

impl fmt::Display for ScanId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

/// A subset of a freeze's variants, stored as ascending ranges with gaps between them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Selection(pub(crate) Vec<Range<VariantIndex>>);

impl Selection {
    /// Selects every variant of a list of this length.
    pub fn all(variants: u32) -> Self {
        Self(std::iter::once(0..variants).collect())
    }

    /// Returns whether the ranges are well formed and lie within a list of this length.
    ///
    /// The other methods assume this, so check it first on a selection that came from a peer.
    pub fn is_within(&self, variants: u32) -> bool {
        self.0.iter().all(|range| range.start < range.end && range.end <= variants)
            && self.0.windows(2).all(|pair| pair[0].end < pair[1].start)
    }

    /// Returns the number of selected variants.
    pub fn count(&self) -> u64 {
        self.0.iter().map(|range| range.len() as u64).sum()
    }

    /// Returns whether `variant` is selected.
    pub fn contains(&self, variant: VariantIndex) -> bool {
        let after = self.0.partition_point(|range| range.end <= variant);
        self.0.get(after).is_some_and(|range| range.contains(&variant))
    }

    /// Returns whether any of `variants` is selected.
    pub fn overlaps(&self, variants: &Range<VariantIndex>) -> bool {
        let after = self.0.partition_point(|range| range.end <= variants.start);
        self.0.get(after).is_some_and(|range| range.start < variants.end)
    }

    /// Returns whether every one of `variants` is selected.
    pub fn covers(&self, variants: &Range<VariantIndex>) -> bool {
        let shared =
            |own: &Range<VariantIndex>| own.start.max(variants.start)..own.end.min(variants.end);
        self.0.iter().map(|own| shared(own).len()).sum::<usize>() == variants.len()
    }

    /// Returns the selected variants that lie in `stretches`, which must ascend and not overlap.
    pub fn within(&self, stretches: impl Iterator<Item = Range<VariantIndex>>) -> Self {
        let shared = stretches.flat_map(|stretch| {
            self.0.iter().map(move |own| own.start.max(stretch.start)..own.end.min(stretch.end))
        });
        let mut ranges = Vec::from_iter(shared.filter(|range| !range.is_empty()));
        ranges
            .dedup_by(|next, last| (last.end == next.start).then(|| last.end = next.end).is_some());
        Self(ranges)
    }

    /// Iterates over the selected variants in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = VariantIndex> {
        self.0.iter().cloned().flatten()
    }
}

impl fmt::Display for Selection {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const MAX_SHOWN_RANGES: usize = 12;
        let name = |range: &Range<VariantIndex>| match range.len() {
            1 => range.start.to_string(),
            _ => format!("{}-{}", range.start, range.end.saturating_sub(1)),
        };
        let names: Vec<_> = self.0.iter().take(MAX_SHOWN_RANGES).map(name).collect();
        write!(
            f,
            "{}{}",
            names.join(", "),
            if self.0.len() > MAX_SHOWN_RANGES { " and more" } else { "" }
        )
    }
}

/// Collects variants, which must come in ascending order.
impl FromIterator<VariantIndex> for Selection {
    fn from_iter<I: IntoIterator<Item = VariantIndex>>(variants: I) -> Self {
        let mut ranges: Vec<Range<VariantIndex>> = Vec::new();
        for variant in variants {
            match ranges.last_mut() {
                Some(last) if last.end == variant => last.end += 1,
                _ => ranges.push(variant..variant + 1),
            }
        }
        Self(ranges)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_selection_holds_exactly_its_variants() {
        let variants = [0, 1, 2, 7, 9, 10];
        let selection: Selection = variants.into_iter().collect();
        assert_eq!(selection.0, [0..3, 7..8, 9..11]);
        assert!((0..12).all(|v| selection.contains(v) == variants.contains(&v)));
        assert_eq!(selection.within([1..2, 2..5, 10..20].into_iter()).0, [1..3, 10..11]);
        assert!(selection.is_within(11) && !selection.is_within(10));
        assert!(!Selection(vec![4..6, 0..2]).is_within(11));
    }
}
