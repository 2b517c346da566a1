//! Groups significant variants into loci by distance.

use cofit_core::VariantIndex;

use crate::Results;

/// Consecutive significant variants at most this far apart belong to one locus.
///
/// The sites reveal no linkage disequilibrium, so a conventional distance replaces clumping.
pub const MAX_LOCUS_GAP_BASES: u32 = 500_000;

/// A group of nearby significant variants on one chromosome.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize)]
pub struct Locus {
    /// The most significant variant.
    pub lead: VariantIndex,
    /// The lead variant's -log10 p.
    pub log10p: f64,
    /// The position of the first significant variant.
    pub start: u32,
    /// The position of the last significant variant.
    pub end: u32,
    /// The number of significant variants.
    pub significant: u32,
}

/// Returns the loci formed by the variants whose -log10 p reaches `threshold`, the most significant
/// first.
pub fn loci(results: &Results, threshold: f64) -> Vec<Locus> {
    let mut loci: Vec<Locus> = Vec::new();
    for (_, variants) in results.list.chromosomes() {
        let earlier = loci.len();
        for variant in variants {
            let log10p = results.estimate(variant).map(|estimate| estimate.log10p);
            let Some(log10p) = log10p.filter(|&log10p| log10p >= threshold) else { continue };
            let at = results.list.position(variant);
            match loci[earlier..].last_mut().filter(|locus| at - locus.end <= MAX_LOCUS_GAP_BASES) {
                Some(locus) => {
                    (locus.end, locus.significant) = (at, locus.significant + 1);
                    if log10p > locus.log10p {
                        (locus.lead, locus.log10p) = (variant, log10p);
                    }
                }
                None => {
                    loci.push(Locus { lead: variant, log10p, start: at, end: at, significant: 1 })
                }
            }
        }
    }
    loci.sort_by(|a, b| b.log10p.total_cmp(&a.log10p));
    loci
}
