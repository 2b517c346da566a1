//! Defines the records that sites sign: a freeze, and a plan for each scan and site set. Batches
//! of rows have a module of their own.

use std::fmt;

use cofit_core::format::Stored;
use cofit_core::{Analysis, Digest, LedgerPosition, SiteSet, VariantIndex};
use cofit_disclosure::{
    Admission, GenotypeFingerprint, GenotypeFingerprints, VariantEligibility, Withdrawals,
};
use cofit_phenotypes::ResolvedModel;
use cofit_regression::{NullModel, Separation};
use serde::{Deserialize, Serialize};

use crate::{FreezeRequest, JobRecord, Signable};

/// The record that fixes the variant list and every site's genotypes, so that scans are comparable.
#[derive(Serialize, Deserialize)]
pub struct Freeze {
    /// The request that the sites acted on.
    pub request: FreezeRequest,
    /// The [`Charter::terms`](crate::Charter::terms) under which the variants' eligibility was
    /// decided.
    pub terms: Digest,
    /// The sites that signed the freeze.
    pub sites: SiteSet,
    /// The fingerprint of each site's genotypes, in site order.
    pub genotypes: Vec<GenotypeFingerprint>,
    /// The digest of the model with which sites imputed their genotypes, if the charter names one.
    pub model: Option<String>,
    /// Which variants the disclosure rules allow scans to report on.
    pub eligibility: VariantEligibility,
}

impl Freeze {
    /// Returns the genotype fingerprints together with their sites' names.
    pub fn fingerprints(&self) -> GenotypeFingerprints {
        GenotypeFingerprints::new(&self.sites, &self.genotypes)
    }
}

/// The sites' decision on one scan request for one site set.
#[derive(Serialize, Deserialize)]
pub struct Plan {
    /// The digest of the scan's request.
    pub scan: Digest,
    /// The sites that made and signed the decision.
    pub sites: SiteSet,
    /// Whether the scan may run.
    pub verdict: Verdict,
}

/// The possible decisions on a scan request.
#[derive(Serialize, Deserialize)]
pub enum Verdict {
    /// The scan may run, with this null model.
    Admitted(Box<Admitted>),
    /// A dry run found that the scan would be admitted, with these notices.
    ///
    /// A dry run stops before the null fit, whose exact sums could be subtracted from those of
    /// another dry run.
    Admissible(Vec<String>),
    /// The disclosure rules or a site's own policy forbid the scan, for this reason.
    Refused(String),
    /// The model cannot be fitted to the sites' columns, for this reason.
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

/// All that a site needs to fit a scan's batches, so that a restart repeats no earlier rounds.
#[derive(Serialize, Deserialize)]
pub struct Admitted {
    /// The model that the sites agreed on, with its family and categories resolved.
    pub model: ResolvedModel,
    /// A keyed digest of the columns that each site uses, in site order. It lets a site notice that
    /// its phenotypes changed during the scan.
    pub columns: Vec<Digest>,
    /// The sites that have at least one analysed sample.
    pub contributing: SiteSet,
    /// The cover exclusions that hide which participants have withdrawn their consent.
    pub withdrawals: Withdrawals,
    /// What the disclosure rules allow the scan to reveal.
    pub admissions: Admissions,
    /// The null fits that left people out, in order, before the one that converged.
    pub separations: Vec<SeparatedFit>,
    /// The mean dosage of each conditioning variant, which replaces its missing dosages.
    pub conditioning_means: Vec<f64>,
    /// The fit of the model without any tested variant.
    pub null_model: NullModel,
    /// The null model of each of the analysis's segments.
    pub segment_models: Vec<NullModel>,
}

/// A null fit in which the shared covariates predicted some people's case status exactly.
#[derive(Serialize, Deserialize)]
pub struct SeparatedFit {
    /// The mean dosages of the conditioning variants among the people in that fit.
    pub conditioning_means: Vec<f64>,
    /// What each site needs to find its separated people.
    pub separation: Separation,
}

/// The admission results for each set of samples whose sums a scan reveals.
#[derive(Serialize, Deserialize)]
pub struct Admissions {
    /// The result for all analysed samples.
    pub scan: Admission,
    /// The result for the males alone, if their dosages are halved anywhere. Halving them reveals
    /// as much as a scan of the males would.
    pub males: Option<Admission>,
}

impl Admissions {
    /// Returns whether admission lets `variant` go on to the minimum-carrier filter.
    pub fn allow(
        &self,
        eligibility: &VariantEligibility,
        analysis: &Analysis,
        variant: VariantIndex,
    ) -> bool {
        let males = self.males.iter().filter(|_| analysis.is_hemizygous(variant));
        males.chain([&self.scan]).all(|admission| admission.allows(eligibility, variant))
    }

    /// Returns whether a scan that has lost a privacy group must leave `variant` until the group is
    /// back.
    ///
    /// Withholding the variant would be final, and an outage must cost only time.
    pub fn defer(
        &self,
        eligibility: &VariantEligibility,
        analysis: &Analysis,
        variant: VariantIndex,
    ) -> bool {
        eligibility.needs_every_group(variant)
            || (eligibility.carried_widely(variant) && !self.allow(eligibility, analysis, variant))
    }
}

impl Admitted {
    /// Returns the warnings about the model and its null fit that the analyst should read.
    pub fn notices(&self) -> Vec<String> {
        let separated: Vec<_> =
            self.separations.iter().map(|fit| fit.separation.notice()).collect();
        [self.model.notices(), &separated, &self.null_model.notices()].concat()
    }
}

macro_rules! record {
    ($record:ty, $domain:literal) => {
        impl Signable for $record {
            const DOMAIN: &'static str = $domain;
        }

        impl JobRecord for $record {
            fn sites(&self) -> &SiteSet {
                &self.sites
            }
        }
    };
}

record!(Freeze, "cofit freeze");
record!(Plan, "cofit plan");

impl Stored for Freeze {
    const NAME: &'static str = "a freeze";
    const FORMAT: u8 = 2;
}

impl Stored for Plan {
    const NAME: &'static str = "a scan's plan";
    const FORMAT: u8 = 2;
}

impl Signable for LedgerPosition {
    const DOMAIN: &'static str = "cofit ledger position";
}

/// Builds the keys under which the ledger stores documents.
pub mod keys {
    use cofit_core::{Digest, SiteSet};

    use crate::ScanId;

    /// Returns the key of the certified freeze with this digest.
    pub fn freeze(digest: &Digest) -> String {
        format!("freeze/{digest}")
    }

    /// Returns the key of a scan's certified plan for one site set.
    pub fn plan(scan: &ScanId, sites: &SiteSet) -> String {
        format!("plan/{scan}/{:.16}", Digest::of("cofit site set", sites))
    }

    /// Returns the key of the variant-list part with this digest.
    pub fn list_part(digest: &Digest) -> String {
        format!("piece/{digest}")
    }

    /// Returns the digest that identifies a variant-list part.
    pub fn list_part_digest(bytes: &[u8]) -> Digest {
        Digest::of_bytes("cofit piece", bytes)
    }
}
