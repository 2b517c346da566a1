//! Linear and logistic regression over all sites' samples, computed from secure sums.
//!
//! [`fit_null`] fits the model without any variant, once per scan. [`fit_batch`] then fits one
//! batch of variants at a time. It gets this site's sums over genotypes from [`Workers`], and adds
//! them across the sites. A gateway calls [`fit_group`], which does the same for several scans at
//! once.
//!
//! Every site must take the same decisions and publish the same bits, on any CPU. So everything
//! that decides the content of a round or a published number is computed from pooled totals, in
//! scalar code with `libm` and a fixed order of operations.
//!
//! # Example
//!
//! This fits the null model of a quantitative trait, in a consortium of one site.
//!
//! ```
//! use cofit_core::sum::local_sums;
//! use cofit_core::{Columns, Family};
//! use cofit_regression::{SiteModel, fit_null};
//!
//! let columns = Columns {
//!     family: Family::Linear,
//!     analysed: vec![true; 4],
//!     outcome: vec![1.0, 2.0, 4.0, 8.0],
//!     ..Columns::default()
//! };
//! let mut sum = local_sums(1).remove(0);
//! let null = futures::executor::block_on(fit_null(&columns, &mut sum))?;
//! assert_eq!(null.sample_count(), 4);
//!
//! // The design has one column, the intercept.
//! assert_eq!(SiteModel::new(&null, &columns).shape().columns, 1);
//! # Ok::<(), cofit_regression::NullFitError>(())
//! ```

mod ancestry;
mod batch;
mod carrier_count;
mod carrier_filter;
mod conditioning;
mod cox;
mod design;
mod elimination;
mod fixed_point;
mod group;
mod heterogeneity;
pub mod linalg;
pub mod logistic;
mod model_fit;
mod null;
mod p_value;
mod scan_options;
mod shares;
mod site_basis;
mod task;
mod unexplained;
mod variation;

pub use ancestry::{Ancestry, AncestryCoordinates};
pub use batch::{
    BatchError, CalledPeople, CaseFrequencies, FittedBatch, IterationBudget, MaskColumn, MaskModel,
    NonCarrierSums, PrivacyGroups, Tallies, UnitPairs, WeightlessPeople, fit_batch,
};
pub use carrier_count::{CarrierLimit, CovariateRows};
pub use conditioning::{
    conditioning_column, dosage_if_no_carriers, have_few_suppliers, mean_if_enough_carriers,
    pass_as_covariates,
};
pub use cox::{CoxDesign, CoxError, CoxNull};
pub use design::{Design, DesignShape, MaleSamples, PooledSize, raw};
pub use group::{GroupError, GroupMember, GroupWorkers, fit_group};
pub use heterogeneity::{
    HeterogeneityTest, MIN_HETEROGENEITY_SITES, PublishedEffect, SiteScoreTest, test_heterogeneity,
};
pub use model_fit::{ModelFit, ModelFitError};
pub use null::{
    DesignChoices, NullFitError, NullModel, Separation, SiteModel, SiteResiduals, count_voters,
    fit_null, fit_null_if_shared, leave_out_separated, supplier_sets,
};
pub use p_value::{normal_log10p, student_log10p};
pub use scan_options::{PartRules, ScanOptions, VariantPart};
pub use shares::{CarrierShares, PatternOf, ShareRule};
pub use site_basis::{BasisOutline, BasisSummary, SiteBasis};
pub use task::{
    Centring, CodeSum, CoxPoint, CrossProducts, DosageCounts, Evaluation, ExactCentre, ExactCoding,
    Expansion, ExpansionVectors, Expansions, GAMMA_TERMS, GammaEstimate, GenotypeCoding,
    NewtonPoint, NullPoint, PHI_TERMS, PackedExpansions, PackedPart, Packer, Partials, Precision,
    Residues, SampleGroup, SeriesPoint, SeriesPoints, Task, WeightlessSums, Work, Workers,
};
pub use unexplained::{FilledDosages, unexplained_people};
pub use variation::{DosageRegression, Variation};

/// A covariate or a variant is collinear if 1 - R² on the columns before it is below this.
///
/// The value is part of the model's definition, so changing it changes which results are published.
const MIN_INDEPENDENT_SHARE: f64 = 1e-10;
