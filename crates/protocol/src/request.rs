//! What analysts sign. Sites act on these, and never on a coordinator's word alone.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use cofit_core::{Analysis, Digest, SiteSet, VariantIndex};
use serde::{Deserialize, Serialize};

use crate::Signable;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FreezeRequest {
    pub nonce: [u8; 16],
    /// The digest of the consortium's variant list.
    pub list: Digest,
    /// The list itself, as documents in the ledger.
    pub pieces: Vec<Digest>,
}

impl Signable for FreezeRequest {
    const DOMAIN: &'static str = "cofit freeze request";
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScanRequest {
    /// Makes a repeat a new scan, and a resent request the same one.
    pub nonce: [u8; 16],
    pub freeze: Digest,
    pub analysis: Analysis,
    pub sites: SiteSet,
    pub variants: Selection,
    pub on_site_loss: OnSiteLoss,
    pub site_timeout: Duration,
    /// Ask for the sites' verdict, and fit no variant.
    pub dry_run: bool,
}

impl Signable for ScanRequest {
    const DOMAIN: &'static str = "cofit scan request";
}

impl ScanRequest {
    pub fn id(&self) -> ScanId {
        ScanId(format!("{:.*}", ScanId::DIGITS, self.digest()))
    }

    /// Roughly, in memory.
    pub fn size_bytes(&self) -> usize {
        let Analysis { conditioning, segments, .. } = &self.analysis;
        let names = self.analysis.columns().chain(conditioning.iter().map(|variant| &variant.name));
        let names: usize = names.map(|name| name.len() + 64).sum();
        let lists = size_of_val(&self.variants.0[..]) + size_of_val(&segments[..]);
        4096 + 64 * self.sites.len() + names + lists
    }

    /// Whether the analyst agreed to results from exactly these sites.
    pub fn may_run_on(&self, sites: &SiteSet) -> bool {
        match self.on_site_loss {
            OnSiteLoss::Refuse => *sites == self.sites,
            OnSiteLoss::Reduce => sites.is_subset(&self.sites),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OnSiteLoss {
    /// Stop, and leave the unpublished batches for `scan resume`.
    Refuse,
    /// Go on without the lost site's privacy group.
    Reduce,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ScanId(pub String);

impl ScanId {
    pub const DIGITS: usize = 12;
}

impl fmt::Display for ScanId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

/// Some of the freeze's variants, as ascending ranges that do not touch.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Selection(Vec<Range<VariantIndex>>);

impl Selection {
    pub fn all(variants: u32) -> Self {
        Self(std::iter::once(0..variants).collect())
    }

    /// A peer's selection must pass this before the other methods mean anything.
    pub fn is_within(&self, variants: u32) -> bool {
        self.0.iter().all(|range| range.start < range.end && range.end <= variants)
            && self.0.windows(2).all(|pair| pair[0].end < pair[1].start)
    }

    pub fn count(&self) -> u64 {
        self.0.iter().map(|range| range.len() as u64).sum()
    }

    pub fn contains(&self, variant: VariantIndex) -> bool {
        let after = self.0.partition_point(|range| range.end <= variant);
        self.0.get(after).is_some_and(|range| range.contains(&variant))
    }

    pub fn iter(&self) -> impl Iterator<Item = VariantIndex> {
        self.0.iter().cloned().flatten()
    }
}

impl fmt::Display for Selection {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const SHOWN: usize = 12;
        let name = |range: &Range<VariantIndex>| match range.len() {
            1 => range.start.to_string(),
            _ => format!("{}-{}", range.start, range.end.saturating_sub(1)),
        };
        let names: Vec<_> = self.0.iter().take(SHOWN).map(name).collect();
        write!(f, "{}{}", names.join(", "), if self.0.len() > SHOWN { " and more" } else { "" })
    }
}

/// Collects ascending variants.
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
        assert!(selection.is_within(11) && !selection.is_within(10));
        assert!(!Selection(vec![4..6, 0..2]).is_within(11));
    }
}
