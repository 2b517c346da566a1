//! Groups significant variants into loci by distance.

use cofit_core::VariantIndex;

use super::VariantList;

/// The conventional threshold for genome-wide significance, p = 5e-8, as -log10 p.
pub const GENOME_WIDE_LOG10P: f64 = 7.301029995663981;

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

impl VariantList {
    /// Takes the `significant` variants in ascending order, each with its -log10 p, and returns their
    /// loci, the most significant first.
    pub fn loci(&self, significant: impl Iterator<Item = (VariantIndex, f64)>) -> Vec<Locus> {
        let (mut loci, mut significant) = (Vec::<Locus>::new(), significant.peekable());
        for (_, variants) in self.chromosomes() {
            let earlier = loci.len();
            while let Some((variant, log10p)) = significant.next_if(|it| it.0 < variants.end) {
                let at = self.position(variant);
                match loci[earlier..]
                    .last_mut()
                    .filter(|locus| at - locus.end <= MAX_LOCUS_GAP_BASES)
                {
                    Some(locus) => {
                        (locus.end, locus.significant) = (at, locus.significant + 1);
                        if log10p > locus.log10p {
                            (locus.lead, locus.log10p) = (variant, log10p);
                        }
                    }
                    None => loci.push(Locus {
                        lead: variant,
                        log10p,
                        start: at,
                        end: at,
                        significant: 1,
                    }),
                }
            }
        }
        loci.sort_by(|a, b| b.log10p.total_cmp(&a.log10p));
        loci
    }
}
