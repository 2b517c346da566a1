//! The reasons why a null fit gives no model.

use super::Separation;
use super::sharing::MIN_VOTERS;

/// The reason why the null model has no fit. Every site reaches the same one.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum NullFitError {
    /// No site has a sample to analyse.
    #[error(
        "nobody can be analysed: check that the phenotype files' IIDs match the genotype files', \
         that some people have the trait and every covariate, and, with --site-intercepts, that \
         some site has both cases and controls"
    )]
    NoPeople,
    /// All analysed samples have the same value of the trait.
    #[error("the trait is constant among the analysed people: check the column given to --pheno")]
    ConstantTrait,
    /// The model leaves no residual degrees of freedom.
    #[error("{people} people are too few to fit {terms} terms: use fewer covariates")]
    TooFewPeople {
        /// The pooled number of analysed samples.
        people: u32,
        /// The number of coefficients, counting the genotype and every intercept.
        terms: u32,
    },
    /// The covariates fit a quantitative trait exactly.
    #[error(
        "the covariates and intercepts explain the trait exactly, so nothing is left to test: \
         remove the trait, or what it was computed from, from --covar"
    )]
    TraitExplained,
    /// Covariates separate all cases from all controls.
    #[error(
        "separation by the covariate {}: it tells the cases from the controls, so the model has \
         no fit. Remove it from --covar, or merge its rare levels",
        .covariates.join(", ")
    )]
    Separation {
        /// The names of the covariates that contribute most to the separation.
        covariates: Vec<String>,
    },
    /// Rounding error hides whether the likelihood has a maximum, or where it is.
    #[error(
        "the model without any variant cannot be fitted accurately, because the covariates all but \
         tell some cases from the controls, or have values of very different sizes. Look for codes \
         such as 99999999 that stand for missing values, and drop covariates that nearly repeat others"
    )]
    Inaccurate,
    /// The likelihood may have no maximum, and rounding error hides who is separated.
    #[error(
        "the covariate {} has a value that is a billion or more times the spread of its others, so \
         rounding error hides their differences, or whose case status follows exactly from the \
         covariates. Transform it, as with log() or rint(), or declare the value as missing",
        .covariates.join(", ")
    )]
    VastValue {
        /// The names of the shared and site covariates that have such a value at some site.
        covariates: Vec<String>,
    },
    /// Covariates predict some people's case status exactly. The caller should leave them out with
    /// [`Separation::leave_out`], apply the disclosure checks again, and repeat the fit.
    #[error(
        "the covariate {} predicts some people's case status exactly. Remove it from --covar, or \
         merge its rare levels",
        .0.covariates.join(", ")
    )]
    Separated(Separation),
    /// The scan fails the shared-covariate test, so it must be refused.
    #[error(
        "the covariate {} is not shared: it varies at fewer than {MIN_VOTERS} sites, or almost \
         only at one or two, so a total would be those sites' own sum. No approval allows that. Drop it, \
         or give it as a site covariate with --site-covar or --site-cat-covar, which may need \
         approval and those sites' consent",
        .covariates.join(", ")
    )]
    NotShared {
        /// The names of the columns that fail.
        covariates: Vec<String>,
    },
    /// The shared intercept fails the shared-covariate test, so the scan must be refused.
    #[error(
        "the intercept is not shared: one or two sites have almost all of the information, so a \
         total would be their own sum. No approval allows that. Pass --site-intercepts"
    )]
    InterceptNotShared,
    /// What the model leaves of the trait fails that test, so the scan must be refused.
    #[error(
        "the trait is not shared: what the covariates, the offsets or the intercept leave of it is \
         almost only at one or two sites, or largely one person's, so a total would be their own. No \
         approval allows that. Pass --site-intercepts, and drop any covariate or offsets from which \
         some sites compute the trait"
    )]
    TraitNotShared,
    /// An offset fails that test, so the scan must be refused.
    #[error(
        "the offsets are not shared: those of some chromosome vary at fewer than {MIN_VOTERS} sites, \
         so the difference from a scan without them would be those sites' own sum. No approval \
         allows that. Have more sites supply real offsets, or drop --offsets"
    )]
    OffsetNotShared,
    /// One or two sites have nearly all of an offset's variation, and have not consented.
    #[error(
        "the offsets are not shared: one or two sites have nearly all of their variation, as a site with \
         many close relatives can, so the difference from a scan without them would be nearly those \
         sites' own sum. They can consent with `allow_founder_variants`. Otherwise drop --offsets or \
         --polygenic"
    )]
    OffsetDominated,
}

impl NullFitError {
    /// Returns whether the scan asks for what the disclosure rules never allow, as opposed to a
    /// model that has no fit.
    pub fn is_refusal(&self) -> bool {
        matches!(
            self,
            Self::NotShared { .. }
                | Self::InterceptNotShared
                | Self::TraitNotShared
                | Self::OffsetNotShared
                | Self::OffsetDominated
        )
    }
}
