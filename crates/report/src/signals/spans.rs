//! Finds the regions in which signals are sought.

use std::ops::{Range, RangeInclusive};

use cofit_core::VariantIndex;
use cofit_genotypes::{ChromosomeKey, Locus, VariantList, chromosome_key};

/// How far a region reaches beyond its significant variants.
const FLANK_BASES: u32 = 500_000;
/// The extended MHC on chromosome 6, in GRCh37 and GRCh38. Its linkage reaches too far for this method.
const MHC_POSITIONS: RangeInclusive<u32> = 25_000_000..=35_000_000;

/// Where a [`Region`](super::Region) lies.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub struct RegionSpan {
    /// The region's part of the variant list.
    pub variants: Range<VariantIndex>,
    /// Whether the region is in the MHC.
    pub is_mhc: bool,
}

impl RegionSpan {
    /// Returns whether two regions of one list share a variant.
    pub fn overlaps(&self, other: &Self) -> bool {
        self.variants.start < other.variants.end && other.variants.start < self.variants.end
    }
}

/// Widens the `loci` and merges those that then overlap. The result is in genome order.
pub fn region_spans(list: &VariantList, mut loci: Vec<Locus>) -> Vec<RegionSpan> {
    let mut regions = Vec::new();
    loci.sort_by_key(|locus| locus.lead);
    for (name, all) in list.chromosomes() {
        let mhc = (chromosome_key(&name) == ChromosomeKey::Autosome(6)).then_some(MHC_POSITIONS);
        let mut spans = Vec::<(u32, u32, bool)>::new();
        for locus in loci.iter().filter(|locus| all.contains(&locus.lead)) {
            let start = locus.start.saturating_sub(FLANK_BASES);
            let end = locus.end.saturating_add(FLANK_BASES);
            let (start, end, is_mhc) = match mhc.clone().map(RangeInclusive::into_inner) {
                None => (start, end, false),
                Some((first, _)) if locus.end < first => (start, end.min(first - 1), false),
                Some((_, last)) if locus.start > last => (start.max(last + 1), end, false),
                Some(_) => (locus.start, locus.end, true),
            };
            match spans.last_mut().filter(|last| start <= last.1) {
                Some(last) => last.1 = end,
                None => spans.push((start, end, is_mhc)),
            }
        }
        regions.extend(spans.into_iter().map(|(start, end, is_mhc)| {
            let first = list.partition_point(&all, |at| at < start);
            RegionSpan { variants: first..list.partition_point(&all, |at| at <= end), is_mhc }
        }));
    }
    regions
}
