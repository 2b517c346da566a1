//! What sites sign: a freeze, a plan for each scan and site set, and each batch of rows.

use std::fmt;

use cofit_core::{Analysis, Digest, Row, SiteSet, VariantIndex};
use cofit_disclosure::{
    Admission, GenotypeFingerprint, GenotypeFingerprints, VariantEligibility, Withdrawals,
};
use cofit_phenotypes::ResolvedModel;
use cofit_regression::NullModel;
use serde::{Deserialize, Serialize};

use crate::{FreezeRequest, Record, Signable};

/// Fixes the variant list and every site's genotypes.
#[derive(Serialize, Deserialize)]
pub struct Freeze {
    pub request: FreezeRequest,
    /// The charter's groups and rules, under which the census was taken.
    pub terms: Digest,
    pub sites: SiteSet,
    /// In site order.
    pub genotypes: Vec<GenotypeFingerprint>,
    /// The digest of the model from which sites with arrays imputed theirs.
    pub model: Option<String>,
    pub census: VariantEligibility,
}

impl Freeze {
    pub fn seals(&self) -> GenotypeFingerprints {
        GenotypeFingerprints::new(&self.sites, &self.genotypes)
    }
}

/// The sites' answer to one scan on one site set.
#[derive(Serialize, Deserialize)]
pub struct Plan {
    /// The digest of the scan's request.
    pub scan: Digest,
    pub sites: SiteSet,
    pub verdict: Verdict,
}

#[derive(Serialize, Deserialize)]
pub enum Verdict {
    Admitted(Box<Admitted>),
    /// A dry run's yes, with its notices. It stops before the null fit, whose exact sums could be
    /// subtracted from another dry run's.
    Admissible(Vec<String>),
    /// The disclosure rules, or a site's own, forbid the scan.
    Refused(String),
    /// The columns cannot be fitted.
    Failed(String),
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Admitted(_) => f.write_str("admitted"),
            Self::Admissible(_) => f.write_str("it would be admitted"),
            Self::Refused(reason) => write!(f, "refused: {reason}"),
            Self::Failed(reason) => write!(f, "failed: {reason}"),
        }
    }
}

/// All that a site needs to fit batches, so that a restart costs no new rounds.
#[derive(Serialize, Deserialize)]
pub struct Admitted {
    pub recipe: ResolvedModel,
    /// In site order, a keyed digest of the columns that each site uses.
    pub columns: Vec<Digest>,
    /// The sites that analyse anybody.
    pub contributing: SiteSet,
    pub withdrawals: Withdrawals,
    pub admissions: Admissions,
    /// What fills the missing dosages of each variant that the scan is conditioned on.
    pub conditioning_means: Vec<f64>,
    pub null_model: NullModel,
    /// One for each of the analysis's segments.
    pub segment_models: Vec<NullModel>,
}

#[derive(Serialize, Deserialize)]
pub struct Admissions {
    pub scan: Admission,
    /// Halving the males' dosages opens as much as a scan of the males would.
    pub males: Option<Admission>,
}

impl Admissions {
    /// Whether admission lets the variant go on to the gate.
    pub fn allow(
        &self,
        census: &VariantEligibility,
        analysis: &Analysis,
        variant: VariantIndex,
    ) -> bool {
        let males = self.males.iter().filter(|_| analysis.is_hemizygous(variant));
        males.chain([&self.scan]).all(|admission| admission.allows(census, variant))
    }

    /// Whether a scan that has lost a group must leave the variant until the group is back.
    /// Withholding it would be final, and an outage may cost only time.
    pub fn defer(
        &self,
        census: &VariantEligibility,
        analysis: &Analysis,
        variant: VariantIndex,
    ) -> bool {
        census.needs_every_group(variant)
            || (census.carried_widely(variant) && !self.allow(census, analysis, variant))
    }
}

impl Admitted {
    /// What the analyst should know about the fit.
    pub fn notices(&self) -> Vec<String> {
        [self.recipe.notices(), &self.null_model.notices()].concat()
    }
}

#[derive(Serialize, Deserialize)]
pub struct Batch {
    /// The digest of the plan, which names the scan.
    pub plan: Digest,
    pub sites: SiteSet,
    /// In genome order. A hard variant is missing here, and comes in a later batch.
    pub rows: Vec<Row>,
}

macro_rules! record {
    ($record:ty, $domain:literal) => {
        impl Signable for $record {
            const DOMAIN: &'static str = $domain;
        }

        impl Record for $record {
            fn sites(&self) -> &SiteSet {
                &self.sites
            }
        }
    };
}

record!(Freeze, "cofit freeze");
record!(Plan, "cofit plan");
record!(Batch, "cofit batch");

impl Signable for cofit_core::LedgerPosition {
    const DOMAIN: &'static str = "cofit ledger position";
}

/// Where the ledger keeps each document.
pub mod keys {
    use cofit_core::{Digest, SiteSet};

    use crate::ScanId;

    pub fn freeze(digest: &Digest) -> String {
        format!("freeze/{digest}")
    }

    pub fn plan(scan: &ScanId, sites: &SiteSet) -> String {
        format!("plan/{scan}/{:.16}", Digest::of("cofit site set", sites))
    }

    pub fn list_part(digest: &Digest) -> String {
        format!("piece/{digest}")
    }

    pub fn list_part_digest(bytes: &[u8]) -> Digest {
        Digest::of_bytes("cofit piece", bytes)
    }
}
