//! Defines the parts of a freeze and a plan that a reader of results needs.
//!
//! These outlines can be read from the records of every release, while the whole of a record can
//! be read only by the release that runs its scans.

use std::collections::BTreeMap;

use cofit_core::format::{FormatError, Stored};
use cofit_core::{Digest, Family, SiteName, SiteSet, VariantIndex};
use serde::{Deserialize, Serialize};

use crate::{
    Admitted, Certified, CharterChain, Freeze, Plan, PlanPins, StandingConsents, Verdict,
    VerificationError, format1,
};

/// What a reader needs of a [`Freeze`].
pub struct FreezeOutline {
    /// The sites that signed the freeze.
    pub sites: SiteSet,
    /// The digest of the variant list.
    pub list: Digest,
    /// The root of the Merkle tree over the variants, which release 0.1.0's freezes lack.
    pub identities: Option<Digest>,
    /// The digests of the list's parts, in order.
    pub parts: Vec<Digest>,
    /// The number of variants in the list.
    pub variants: u32,
    /// The digest of the model with which sites imputed their genotypes, if there is one. Several
    /// digests are separated by commas.
    pub model: Option<String>,
    /// The list's [genome build](crate::FreezeDetails::build), which no freeze up to release 0.3.0 has.
    pub build: Option<String>,
    /// The sites that were outvoted at each variant, and whose dosages there are read as missing.
    pub set_aside: BTreeMap<VariantIndex, SiteSet>,
}

/// What a reader needs of a [`Plan`].
pub struct PlanOutline {
    /// The digest of the scan's request.
    pub scan: Digest,
    /// The sites that signed the plan.
    pub sites: SiteSet,
    /// The people who are analysed, or `None` if the plan lets no variant be fitted.
    pub cohort: Option<Cohort>,
    /// The model and the data of its rows. It is `None` exactly if `cohort` is.
    pub pins: Option<PlanPins>,
    /// The pooled mean of each shared covariate that the model kept, by its place in the request.
    pub covariate_means: BTreeMap<usize, f64>,
    /// The version of the sites' data, unless a release up to 0.5.0 made the plan.
    pub data: Option<crate::DataVersion>,
    /// The warnings that the analyst should read.
    pub notices: Vec<String>,
    /// What the sites' settings allowed.
    pub consents: StandingConsents,
    /// What the sites analysed. It is empty unless release 0.1.0 made the plan.
    pub first_release_columns: FirstReleaseColumns,
}

/// What a plan of release 0.1.0 says about each site's columns.
#[derive(Default)]
pub struct FirstReleaseColumns {
    /// Each site's keyed digest of them.
    pub digests: BTreeMap<SiteName, Digest>,
    /// The values that stood for the missing dosages of each conditioning variant.
    pub conditioning_means: Vec<f64>,
}

/// The people whom a scan analyses on one site set.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cohort {
    /// The sites that have at least one of them.
    pub contributing: SiteSet,
    /// How many there are.
    pub people: u32,
    /// How many of them are cases, or `None` in a linear model.
    pub cases: Option<u32>,
}

impl Cohort {
    /// Returns the number of controls, or `None` in a linear model.
    pub fn controls(&self) -> Option<u32> {
        Some(self.people.saturating_sub(self.cases?))
    }

    /// Returns the kind of regression that is fitted to these people.
    pub fn family(&self) -> Family {
        if self.cases.is_some() { Family::Logistic } else { Family::Linear }
    }
}

impl Admitted {
    /// Returns the digests that pin the columns of `site`, with any polygenic offsets and without them.
    /// `sites` are the plan's.
    pub fn columns_at(&self, sites: &SiteSet, site: &SiteName) -> Vec<Digest> {
        let of_source = self.details.0.source_scan.iter().map(|source| &source.columns);
        let all = [&self.columns].into_iter().chain(of_source);
        all.filter_map(|pins| pins.get(sites.index_of(site)?).copied()).collect()
    }

    /// Returns the people who count in the plan's `N`.
    pub fn cohort(&self) -> Cohort {
        let weightless = self.details.0.weightless.as_ref();
        let further_sites = weightless.iter().flat_map(|it| it.whole_sites.iter());
        Cohort {
            contributing: self.contributing.iter().chain(further_sites).cloned().collect(),
            people: self.null_model.sample_count() + weightless.map_or(0, |it| it.people),
            cases: self
                .null_model
                .case_count()
                .map(|cases| cases + weightless.map_or(0, |it| it.cases)),
        }
    }
}

impl crate::ScanRequest {
    /// Returns whether a published record of this scan may be signed by `sites`: they must be the
    /// requested sites, or whole privacy groups of some edition to which the scan may be reduced.
    pub fn may_have_run_on(&self, sites: &SiteSet, charter: &CharterChain) -> bool {
        let are_whole_groups = || charter.all().iter().any(|c| c.check_site_set(sites).is_ok());
        self.may_run_on(sites) && (*sites == self.sites || are_whole_groups())
    }
}

impl Plan {
    /// Returns what a reader needs of this plan.
    pub fn outline(&self) -> PlanOutline {
        let (cohort, notices) = match &self.verdict {
            Verdict::Admitted(admitted) => (Some(admitted.cohort()), admitted.notices()),
            Verdict::Admissible(notices) => (None, notices.clone()),
            _ => (None, Vec::new()),
        };
        let (pins, consents) = match &self.verdict {
            Verdict::Admitted(admitted) => {
                let founder_variants = admitted.details.0.founder_variants.clone();
                (Some(PlanPins::of(&self.sites, admitted)), StandingConsents { founder_variants })
            }
            _ => Default::default(),
        };
        let (covariate_means, data) = match &self.verdict {
            Verdict::Admitted(it) => {
                (it.null_model.covariate_means().collect(), it.details.0.data.clone())
            }
            _ => Default::default(),
        };
        PlanOutline {
            covariate_means,
            data,
            scan: self.scan,
            sites: self.sites.clone(),
            cohort,
            pins,
            notices,
            consents,
            first_release_columns: FirstReleaseColumns::default(),
        }
    }
}

fn read_plan(format: u8, body: &[u8]) -> Result<PlanOutline, FormatError> {
    match format {
        1 => format1::plan(body),
        _ => Ok(Plan::from_format(format, body)?.outline()),
    }
}

fn read_freeze(format: u8, body: &[u8]) -> Result<FreezeOutline, FormatError> {
    if format == 1 {
        return format1::freeze(body);
    }
    let Freeze { request, sites, models_in_use, eligibility, details, .. } =
        Freeze::from_format(format, body)?;
    let model = (!models_in_use.is_empty()).then(|| models_in_use.join(","));
    let variants = eligibility.variants();
    let identities = Some(request.identities);
    let mut set_aside = BTreeMap::<_, Vec<_>>::new();
    for (site, reversed) in sites.iter().zip(details.0.reversed.iter().flatten()) {
        reversed.missing.iter().for_each(|&it| set_aside.entry(it).or_default().push(site.clone()));
    }
    Ok(FreezeOutline {
        set_aside: set_aside
            .into_iter()
            .map(|(it, sites)| (it, SiteSet::from_iter(sites)))
            .collect(),
        sites,
        list: request.list,
        identities,
        parts: request.parts,
        variants,
        model,
        build: details.0.build,
    })
}

impl Certified<Plan> {
    /// Checks the signatures, and returns the outline of a plan that any release made.
    ///
    /// # Errors
    ///
    /// Fails as [`Certified::verify_published`] does.
    pub fn verify_outline(&self, charter: &CharterChain) -> Result<PlanOutline, VerificationError> {
        self.verify_any_release(charter, read_plan, |outline| &outline.sites)
    }

    /// Returns the outline of a plan of release 0.1.0, for the history of scans. If some of its
    /// sites left before the upgrade, the outline names only those that remained. Returns `None` if
    /// too few of them did to vouch for it.
    pub fn verify_for_history(&self, charter: &CharterChain) -> Option<PlanOutline> {
        self.verify_outline(charter).ok().or_else(|| {
            let (plan, sites) = self.verify_remaining(&charter.editions()[0].charter, read_plan)?;
            sites.is_subset(&plan.sites).then_some(PlanOutline { sites, ..plan })
        })
    }
}

impl Certified<Freeze> {
    /// Checks the signatures, and returns the outline of a freeze that any release made.
    ///
    /// # Errors
    ///
    /// Fails as [`Certified::verify_published`] does.
    pub fn verify_outline(
        &self,
        charter: &CharterChain,
    ) -> Result<FreezeOutline, VerificationError> {
        self.verify_any_release(charter, read_freeze, |outline| &outline.sites)
    }
}
