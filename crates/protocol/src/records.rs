//! Defines the records that sites sign: a freeze, and a plan for each scan and site set. Batches
//! of rows have a module of their own.

use std::fmt;

use cofit_core::format::{FormatError, Stored, decode};
use cofit_core::{Digest, SiteName, SiteSet, Tagged, VariantIndex};
use cofit_disclosure::VariantEligibility;
use cofit_disclosure::checks::Voters;
use cofit_regression::{NullModel, Separation};
use serde::{Deserialize, Serialize};

use crate::history::{CheckedScan, Recipe};
use crate::{FreezeRequest, InputPin, JobRecord, PlanePins, Signable};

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
    /// A keyed digest of each site's genotypes, in site order.
    pub genotypes: Vec<Digest>,
    /// The digest of the panel model that the charter names, if it names one.
    pub model: Option<String>,
    /// The digests of the panel models from which the sites' genotypes were in fact imputed.
    pub models_in_use: Vec<String>,
    /// Which variants the disclosure rules allow scans to report on.
    pub eligibility: VariantEligibility,
    /// The fields that later releases added.
    pub details: Tagged<FreezeDetails>,
}

/// The numbered fields of a [`Freeze`].
#[derive(Default, minicbor::Encode, minicbor::Decode)]
pub struct FreezeDetails {
    /// The usual name of the genome build to which the list is anchored, if that is known.
    #[n(0)]
    pub build: Option<String>,
    /// What each site has set aside, in site order, if any site has.
    #[n(1)]
    pub reversed: Option<Vec<ReversedVariants>>,
    /// The genes' units that are withheld because some site's pools have changed, in ascending order, if any are.
    #[n(2)]
    pub changed_units: Option<Vec<VariantIndex>>,
    /// The same for variants that are not shared among the sites that a scan of an earlier freeze left out.
    #[n(3)]
    pub unshared: Option<Vec<VariantIndex>>,
}

/// The variants at which the other sites have outvoted one, which so seems to count the other allele.
/// Both lists ascend.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize, minicbor::Encode, minicbor::Decode)]
pub struct ReversedVariants {
    /// Those that are missing at that site.
    #[n(0)]
    pub missing: Vec<VariantIndex>,
    /// Those that are withheld everywhere, since an earlier row may have the same dosages of that
    /// site, or lack them. Two rows would otherwise differ by its own sums.
    #[n(1)]
    pub withheld: Vec<VariantIndex>,
    /// How the site recognises them in a later freeze. Release 0.5.0 did not record that.
    #[n(2)]
    pub dosages: Option<SetAsideDosages>,
}

/// Keyed checksums of one site's dosages, which only that site can compare.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize, minicbor::Encode, minicbor::Decode)]
pub struct SetAsideDosages {
    /// Identifies the key, and the samples in their order. Checksums are comparable only while this stays.
    #[n(0)]
    pub key: u64,
    /// Those that only missing variants have, or had before they left the list.
    #[n(1)]
    pub unique: Vec<u64>,
    /// Those of missing variants that others have too, and of those that are withheld since they may have been missing.
    #[n(2)]
    pub others: Vec<u64>,
    /// For each missing variant whose frequency is not near one half, a checksum of its place and its commoner allele.
    #[n(3)]
    pub major_alleles: Vec<u64>,
}

impl ReversedVariants {
    /// Yields the variants that some earlier row may lack this site at.
    pub fn carried(&self) -> impl Iterator<Item = VariantIndex> {
        self.missing.iter().chain(self.withheld.iter().filter(|_| self.dosages.is_some())).copied()
    }
}

impl Freeze {
    /// Returns whether a variant is withheld because of the rows of earlier freezes.
    pub fn is_closed_by_earlier_rows(&self, variant: VariantIndex) -> bool {
        let FreezeDetails { reversed, changed_units, unshared, .. } = &self.details.0;
        let outvoted = reversed.iter().flatten().map(|it| &it.withheld);
        outvoted.chain(changed_units).chain(unshared).any(|it| it.binary_search(&variant).is_ok())
    }

    /// Returns the units that are withheld because some site's pools have changed, in ascending order.
    pub fn changed_units(&self) -> &[VariantIndex] {
        self.details.0.changed_units.as_deref().unwrap_or_default()
    }

    /// Returns what `site` has set aside.
    pub fn reversed_at(&self, site: &SiteName) -> &ReversedVariants {
        const NONE: &ReversedVariants =
            &ReversedVariants { missing: Vec::new(), withheld: Vec::new(), dosages: None };
        let of_sites = self.details.0.reversed.as_deref().unwrap_or_default();
        self.sites.index_of(site).and_then(|index| of_sites.get(index)).unwrap_or(NONE)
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
    /// The null fit leaves out more people, so the scan must be checked again with this recipe.
    Separated(Box<CheckedScan>),
    /// A site's columns are no longer those that were checked, or an earlier release checked them. The
    /// scan must be checked again.
    Outdated,
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Admitted(_) => f.write_str("admitted"),
            Self::Admissible(_) => f.write_str("it would be admitted"),
            Self::Refused(reason) => write!(f, "refused: {reason}"),
            Self::Failed(reason) => write!(f, "failed: {reason}"),
            Self::Separated(_) | Self::Outdated => f.write_str("it is checked again"),
        }
    }
}

/// All that a site needs to fit a scan's batches, so that a restart repeats no earlier rounds.
#[derive(Clone, Serialize, Deserialize)]
pub struct Admitted {
    /// How each site computes its columns.
    pub recipe: Recipe,
    /// A keyed digest of the columns that each site uses, in site order. It lets a site notice that
    /// its phenotypes changed during the scan.
    pub columns: Vec<Digest>,
    /// The sites that have at least one sample with weight in the fit.
    pub contributing: SiteSet,
    /// The sites whose data hide each column. A variant is withheld unless three of them hold it.
    pub voters: Voters,
    /// The pooled mean dosage of each conditioning variant, which replaces its missing dosages. It is empty if
    /// each site uses its own mean.
    pub conditioning_means: Vec<f64>,
    /// The fit of the model without any tested variant.
    pub null_model: NullModel,
    /// The null model of each of the analysis's segments.
    pub segment_models: Vec<NullModel>,
    /// Each site's pin, in site order, to which it holds the scan's later plans. A plan of release
    /// 0.2.0 has none.
    pub inputs: Vec<InputPin>,
    /// The numbered fields, among which new ones go.
    pub details: Tagged<PlanDetails>,
    /// The pins of the ordinary planes, and then of those where males are hemizygous if it has any.
    pub planes: Tagged<Vec<PlanePins>>,
}

/// The numbered fields of [`Admitted`].
#[derive(Clone, Default, minicbor::Encode, minicbor::Decode)]
pub struct PlanDetails {
    /// [`StandingConsents::founder_variants`], as the sites' settings were when they made the plan.
    #[cbor(n(0), default)]
    pub founder_variants: SiteSet,
    /// What the polygenic offsets were fitted from, if the scan has any.
    #[n(1)]
    pub source_scan: Option<crate::SourceScan>,
    /// The null fit of a Cox model.
    #[n(2)]
    pub cox: Option<cofit_regression::CoxNull>,
    /// The sites that have nearly all of the scan's people or trait. Their consent to that covers its rows.
    #[cbor(n(3), default)]
    pub dominant_sites: SiteSet,
    /// Each site's pin of who had withdrawn, in site order.
    #[cbor(n(4), default)]
    pub withdrawals: Vec<InputPin>,
    /// The sorted numbers of the census's sets of holders among whom the scan differs from another in too few people.
    #[cbor(n(5), default)]
    pub withheld_holders: Vec<u16>,
    /// The differences from earlier scans by which each row is judged.
    #[cbor(n(6), default)]
    pub close_differences: Vec<cofit_disclosure::checks::CloseDifference>,
    /// The people who count in `N` without weight in the fit, if there are any.
    #[n(7)]
    pub weightless: Option<Weightless>,
    /// The version of the sites' data. Releases up to 0.5.0 did not record it.
    #[n(8)]
    pub data: Option<crate::DataVersion>,
    /// For each shared categorical covariate, the places of the levels in which nobody has weight. Releases up to
    /// 0.5.0 did not record them.
    #[cbor(n(9), default)]
    pub empty_levels: Vec<Vec<u32>>,
}

/// The people of a scan who have no weight in its fit, as at a site without cases.
#[derive(Clone, minicbor::Encode, minicbor::Decode)]
pub struct Weightless {
    /// Their number.
    #[n(0)]
    pub people: u32,
    /// The number of cases among them.
    #[n(1)]
    pub cases: u32,
    /// The sites all of whose people in `N` are among them.
    #[n(2)]
    pub whole_sites: SiteSet,
}

/// The sites whose settings give up a protection for every scan.
#[derive(Clone, Default)]
pub struct StandingConsents {
    /// The sites that allow rows that are nearly their own.
    pub founder_variants: SiteSet,
}

/// A null fit in which the shared covariates predicted some people's case status exactly.
#[derive(Clone, Serialize, Deserialize)]
pub struct SeparatedFit {
    /// The [`Admitted::conditioning_means`] among the people in that fit.
    pub conditioning_means: Vec<f64>,
    /// What each site needs to find its separated people.
    pub separation: Separation,
}

impl Admitted {
    /// Returns the warnings about the model and its null fit that the analyst should read.
    pub fn notices(&self) -> Vec<String> {
        let separated: Vec<_> =
            self.recipe.separations.iter().map(|fit| fit.separation.notice()).collect();
        let weightless = self.details.0.weightless.iter().map(|_| {
            format!("{} of the people in N have weight in the fit", self.null_model.sample_count())
        });
        let weightless = Vec::from_iter(weightless);
        [self.recipe.model.notices(), &separated, &self.null_model.notices(), &weightless].concat()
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
    const FORMAT: u8 = 3;

    fn from_earlier(format: u8, body: &[u8]) -> Result<Self, FormatError> {
        match format {
            // It lacks the details at the end, for which a zero is the default.
            2 => decode(Self::NAME, &[body, &[0]].concat()),
            _ => Err(FormatError::Retired(Self::NAME, format)),
        }
    }
}

impl Stored for Plan {
    const NAME: &'static str = "a scan's plan";
    /// A plan in an earlier format gives no more rows. So raise this, even if the layout stays the same,
    /// with any fix that can change a plan's people, columns, null fit or disclosure checks.
    const FORMAT: u8 = 9;

    fn from_earlier(format: u8, body: &[u8]) -> Result<Self, FormatError> {
        match format {
            // These lack at most three fields at the end, for which a zero is the default: an admitting
            // plan's planes, consents and pins, or the findings of a separating one.
            2..=5 => {
                let with = |zeros| decode(Self::NAME, &[body, &[0; 3][..zeros]].concat());
                (0..3).rev().fold(with(3), |plan, zeros| plan.or_else(|_| with(zeros)))
            }
            6..=8 => decode(Self::NAME, body),
            _ => Err(FormatError::Retired(Self::NAME, format)),
        }
    }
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

    /// Returns the key of one part of a scan's certified burden masks.
    pub fn masks(scan: &ScanId, part: u32) -> String {
        match part {
            0 => format!("masks/{scan}"),
            _ => format!("masks/{scan}/{part}"),
        }
    }

    /// Returns the key of a scan's certified tests of heterogeneity.
    pub fn heterogeneity(scan: &ScanId) -> String {
        format!("heterogeneity/{scan}")
    }

    /// Returns the key of the certified update of the history with this digest.
    pub fn history_update(digest: &Digest) -> String {
        format!("history/{digest}")
    }

    /// Returns the key of the variant-list part with this digest.
    pub fn list_part(digest: &Digest) -> String {
        format!("piece/{digest}")
    }

    /// Returns the key of the hashes of the blocks of the variant list with this digest.
    pub fn list_hashes(list: &Digest) -> String {
        format!("list-hashes/{list}")
    }

    /// Returns the digest that identifies a variant-list part.
    pub fn list_part_digest(bytes: &[u8]) -> Digest {
        Digest::of_bytes("cofit piece", bytes)
    }
}
