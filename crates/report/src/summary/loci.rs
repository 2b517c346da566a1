use cofit_core::VariantIndex;

use crate::Results;

/// Significant variants within this many bases of each other are one locus. The sites open no
/// linkage, so distance is all there is to go by.
pub const LOCUS_GAP: u32 = 500_000;

#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize)]
pub struct Locus {
    /// The most significant variant, and its -log10 p.
    pub lead: VariantIndex,
    pub log10p: f64,
    /// The positions of the first and the last significant variant.
    pub start: u32,
    pub end: u32,
    pub significant: u32,
}

/// The loci whose -log10 p reaches `threshold`, the strongest first.
pub fn loci(results: &Results, threshold: f64) -> Vec<Locus> {
    let mut loci: Vec<Locus> = Vec::new();
    for (_, variants) in results.list.chromosomes() {
        let earlier = loci.len();
        for variant in variants {
            let log10p = results.estimate(variant).map(|estimate| estimate.log10p);
            let Some(log10p) = log10p.filter(|&log10p| log10p >= threshold) else { continue };
            let at = results.list.position(variant);
            match loci[earlier..].last_mut().filter(|locus| at - locus.end <= LOCUS_GAP) {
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
