//! Defines which scans may fit burden masks, and the record of their estimates.

use std::collections::BTreeMap;

use cofit_core::format::{FormatError, Stored, decode};
use cofit_core::{Coding, Digest, Estimate, SiteSet, VariantIndex};
use serde::{Deserialize, Serialize};

use crate::rounding::RoundedEstimate;
use crate::{Certified, JobRecord, OnSiteLoss, ScanRequest, Signable};

/// The most parts of a scan's masks, which bounds what preparing each one costs.
const MAX_MASK_PARTS: u64 = 64;

impl ScanRequest {
    /// Returns the numbers of the scan's [`Masks`] records. Each is published alone, so a lost node costs at most the
    /// parts that were running. Nine million variants have 47.
    pub fn mask_parts(&self) -> std::ops::Range<u32> {
        let parts = (self.variants.count().isqrt() / 64 + 1).min(MAX_MASK_PARTS);
        0..if self.fits_masks() { parts as u32 } else { 0 }
    }

    /// Returns whether the scan needs [`Masks`] records to be complete.
    pub fn fits_masks(&self) -> bool {
        self.analysis.options.masks && !self.dry_run
    }

    /// Checks that the fit of a mask would use the trait only through the sums that its units' rows have opened.
    ///
    /// # Errors
    ///
    /// Returns the refusal.
    pub fn check_masks(&self) -> Result<(), String> {
        let (analysis, options) = (&self.analysis, &self.analysis.options);
        let unsupported = [
            ("--model cox", options.time.is_some()),
            ("--coding", options.coding != Coding::Additive),
            ("--case-freq", options.case_frequencies),
            ("--condition", !analysis.conditioning.is_empty()),
            ("--on-site-loss reduce", self.on_site_loss == OnSiteLoss::Reduce),
        ];
        match unsupported.iter().find(|it| options.masks && it.1) {
            Some((option, _)) => {
                Err(format!("--masks cannot be combined with {option}: leave one of them out"))
            }
            None => Ok(()),
        }
    }
}

/// The record of one part of a scan's burden masks, which its sites sign after its last row.
#[derive(Serialize, Deserialize)]
pub struct Masks {
    /// The digest of the scan's request.
    pub scan: Digest,
    /// The sites that signed the record.
    pub sites: SiteSet,
    /// The number of the part.
    pub part: u32,
    /// How many parts the scan's masks have.
    pub parts: u32,
    /// The number of masks that were not fitted, since only one or two sites carry some pair of their units.
    pub withheld: u32,
    /// The residual degrees of freedom of a least-squares fit.
    freedom: u32,
    /// The units of each mask that has several, and an estimate.
    rows: Vec<(Vec<VariantIndex>, RoundedEstimate)>,
}

impl Masks {
    /// Returns a record without any mask.
    pub fn new(request: &ScanRequest, sites: SiteSet, part: u32, freedom: u32) -> Self {
        let (scan, parts) = (request.digest(), request.mask_parts().end);
        Self { scan, sites, part, parts, withheld: 0, freedom, rows: Vec::new() }
    }

    /// Adds the mask of these `units`, rounded as a row is.
    pub fn push(&mut self, units: &[VariantIndex], estimate: Estimate) {
        self.rows.extend(RoundedEstimate::new(estimate).map(|it| (units.to_vec(), it)));
    }

    /// Returns whether no mask has an estimate.
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    /// Returns each mask's published estimate, by its units.
    pub fn into_estimates(self) -> BTreeMap<Vec<VariantIndex>, Estimate> {
        self.rows.into_iter().map(|(units, it)| (units, it.expand(self.freedom))).collect()
    }
}

impl Certified<Masks> {
    /// Returns the record without checking its signatures.
    pub fn stated_masks(&self) -> Option<Masks> {
        self.read_unchecked(Masks::from_format).ok()
    }
}

impl Stored for Masks {
    const NAME: &'static str = "a scan's burden masks";
    const FORMAT: u8 = 2;

    /// Release 0.5.0 published all of a scan's masks in one record, and withheld none.
    fn from_earlier(_format: u8, body: &[u8]) -> Result<Self, FormatError> {
        let (scan, sites, freedom, rows) = decode(Self::NAME, body)?;
        Ok(Self { scan, sites, part: 0, parts: 1, withheld: 0, freedom, rows })
    }
}

impl Signable for Masks {
    const DOMAIN: &'static str = "cofit masks";
}

impl JobRecord for Masks {
    fn sites(&self) -> &SiteSet {
        &self.sites
    }
}
