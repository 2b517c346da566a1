//! Fits the null model, which has the covariates but no variant, once per scan.
//!
//! The fit also fixes the basis of the design and the bounds of all later fixed-point sums.

mod basis;
mod checked_fit;
mod codes;
mod combinations;
mod concentration;
mod data;
mod error;
mod formulas;
mod leverage;
mod mixture;
mod newton;
mod null_columns;
mod own_columns;
mod precise_column;
mod residuals;
mod search;
mod segments;
mod separation;
mod sharing;
mod site_differences;
mod site_model;
mod terms;

use cofit_core::{Analysis, Columns, Family, Firth, SecureSum, Test};
use serde::{Deserialize, Serialize};

pub(crate) use self::basis::mix_columns;
use self::basis::{Basis, ColumnScale, unweighted_gram};
pub(crate) use self::combinations::squares_about_mean;
use self::data::AnalysedData;
pub use self::error::NullFitError;
use self::leverage::LeverageMoments;
pub(crate) use self::own_columns::{OwnColumns, largest};
pub use self::residuals::SiteResiduals;
use self::segments::ChromosomeOffset;
pub use self::separation::{Separation, leave_out_separated};
pub(crate) use self::sharing::{MAX_INFORMATION_SHARE, MIN_VOTERS, offset_votes};
pub use self::sharing::{count_voters, fit_null_if_shared, supplier_sets};
pub use self::site_model::{DesignChoices, SiteModel};
use crate::linalg::{PackedTriangle, add_scaled, dot};

/// The largest value of (y - p)² / loss for a binary outcome. Derived.
const MAX_SQUARED_RESIDUAL_PER_LOSS: f64 = 0.41;

/// The fitted null model of a scan.
///
/// It holds only pooled quantities, so it has the same bits at every site. Its *shared columns* are
/// those whose coefficients all sites have in common: the covariates, and the intercept unless each
/// site has its own.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NullModel {
    pub(crate) family: Family,
    pub(crate) site_intercepts: bool,
    /// The pooled number of analysed samples.
    samples: u32,
    /// The number of the sites' own columns that are not aliased, at all sites together.
    pub(crate) own_rank: u32,
    /// The names of the covariates that were dropped as collinear.
    dropped: Vec<String>,
    pub(crate) basis: Basis,
    /// The matrix that turns the shared columns into ones that are orthonormal without weights.
    pub(crate) to_orthonormal: PackedTriangle,
    /// The coefficients of the shared columns. Those of the sites' own are never pooled.
    pub(crate) coefficients: Vec<f64>,
    /// The outcome's pooled mean and spread, which standardise a quantitative trait.
    pub(crate) outcome_scale: ColumnScale,
    /// The negative log-likelihood, or the standardised trait's residual sum of squares.
    pub(crate) loss: f64,
    /// The pooled, unweighted length of each shared column.
    pub(crate) lengths: Vec<f64>,
    pub(crate) leverage: LeverageMoments,
    /// Whether variants may be fitted by the shared pass and Taylor series, where the error bounds
    /// allow.
    pub(crate) shortcuts: bool,
    pub(crate) firth: Firth,
    pub(crate) test: Test,
    /// Whether the rows report each variant's imputation quality, INFO.
    pub(crate) info: bool,
    pub(crate) offset: Option<ChromosomeOffset>,
    /// The share of males, where their dosages are halved.
    pub(crate) male_share: Option<f64>,
    /// Whether the model has one intercept although the sites differ in the trait, binary or not.
    case_rates_differ: bool,
    /// Whether any site left people out because its own covariates separate them.
    has_separated_people: bool,
    /// The columns of the shared-covariate test whose voters are counted for each variant.
    partly_shared: Vec<usize>,
}

impl NullModel {
    /// Returns the number of analysed samples at all sites together.
    pub fn sample_count(&self) -> u32 {
        self.samples
    }

    /// Returns the residual degrees of freedom of a variant's fit.
    pub fn residual_freedom(&self) -> u32 {
        self.samples.saturating_sub(self.rank())
    }

    /// Returns the number of cases among the analysed samples, or `None` in a linear model.
    pub fn case_count(&self) -> Option<u32> {
        let cases = (self.outcome_scale.centre * f64::from(self.samples)).round() as u32;
        (self.family.is_binary()).then_some(cases)
    }

    /// Returns the place among those requested, and the pooled mean, of each shared covariate that was not dropped.
    pub fn covariate_means(&self) -> impl Iterator<Item = (usize, f64)> {
        self.basis.means()
    }

    /// Returns the mean absolute deviation of the pooled outcome.
    pub fn outcome_spread(&self) -> f64 {
        self.outcome_scale.spread
    }

    /// Returns the length of a quantitative trait's pooled residuals, in the trait's own unit. A
    /// [`Design`](crate::Design)'s outcome has been divided by it.
    pub fn residual_length(&self) -> f64 {
        self.outcome_scale.spread * self.loss.sqrt()
    }

    /// Turns off the shared pass and Taylor series, so that every logistic fit takes Newton-Raphson
    /// rounds from the null fit. Tests use this as the reference.
    pub fn without_shortcuts(self) -> Self {
        Self { shortcuts: false, ..self }
    }

    /// Returns whether workers may treat non-carriers as having the site's major homozygote, as
    /// their Taylor series in Newton-Raphson rounds does. That does not hold
    /// where the males' dosages are halved.
    pub(crate) fn uses_sparse_shortcuts(&self) -> bool {
        self.shortcuts && self.male_share.is_none()
    }

    /// Returns the pooled sum of the null weights, each of which is 1 for a quantitative trait.
    pub(crate) fn weight(&self) -> f64 {
        match self.family {
            Family::Logistic => self.leverage.weight,
            Family::Linear => self.samples.into(),
        }
    }

    /// Returns an upper bound on the length of the pooled residuals, on the design's scale.
    pub(crate) fn max_residual_length(&self) -> f64 {
        match self.family {
            Family::Logistic => (MAX_SQUARED_RESIDUAL_PER_LOSS * self.loss).sqrt(),
            Family::Linear => 1.0,
        }
    }

    /// Returns the factor that turns an effect on the design's outcome into the trait's own units.
    pub(crate) fn trait_unit(&self) -> f64 {
        match self.family {
            Family::Logistic => 1.0,
            Family::Linear => self.outcome_scale.spread * self.loss.sqrt(),
        }
    }

    /// Estimates Σ w' / Σ w from the case rate and from how much the samples' risks vary around it.
    pub(crate) fn weight_growth(&self) -> f64 {
        let rate = self.outcome_scale.centre;
        let evenness = self.leverage.weight / (f64::from(self.samples) * rate * (1.0 - rate));
        ((1.0 - 2.0 * rate) * evenness * evenness).clamp(-1.0, 1.0)
    }

    /// Copies the options of `analysis` that affect the variants' fits but not the null fit.
    pub fn with_options(self, analysis: &Analysis) -> Self {
        let cofit_core::ModelOptions {
            info,
            rint_residuals: _,
            case_frequencies: _,
            coding: _,
            heterogeneity: _,
            masks: _,
            polygenic: _,
            site_pcs: _,
            autosomes: _,
            time: _,
            entry: _,
        } = analysis.options;
        Self {
            shortcuts: self.shortcuts && !analysis.full_newton,
            firth: analysis.firth,
            test: analysis.test,
            info,
            ..self
        }
    }

    /// Returns warnings for the analyst: about dropped covariates, about people whom site
    /// covariates separate, and about a trait that differs between the sites.
    pub fn notices(&self) -> Vec<String> {
        let intercept = if self.site_intercepts { "the site intercepts" } else { "the intercept" };
        let notice = |name| {
            format!(
                "covariate {name} was dropped: it is collinear with {intercept} and the covariates before it"
            )
        };
        let separated = "some people have no weight in the fit, because their case status follows \
                         exactly from their site's own covariates, as in a level with no cases or no \
                         controls. They still count in N and ALT_FREQ";
        self.dropped
            .iter()
            .map(notice)
            .chain(self.has_separated_people.then(|| separated.into()))
            .chain(self.confounding_by_site())
            .collect()
    }

    /// Returns the cause and the remedy if the model lacks site intercepts although the sites differ in the
    /// trait.
    pub fn confounding_by_site(&self) -> Option<String> {
        let what =
            if self.family == Family::Linear { "the trait's mean" } else { "their case rates" };
        self.case_rates_differ.then(|| {
            format!(
                "the sites differ in {what}, so any variant whose frequency differs between them may look \
                 associated: pass --site-intercepts"
            )
        })
    }

    /// Returns the number of coefficients in a variant's fit, counting the genotype and every
    /// site's own columns.
    pub(crate) fn rank(&self) -> u32 {
        self.own_rank.saturating_add(self.coefficients.len() as u32 + 1)
    }
}

/// Fits the null model to all sites' samples. Every site calls this at once, and gets the same
/// result.
///
/// `columns` must have passed through [`leave_out_separated`].
///
/// # Errors
///
/// Returns a [`NullFitError`] if the pooled data do not allow a fit.
///
/// # Cancel safety
///
/// Dropping the future leaves `sum` out of step with the other sites, so it must not be used again.
pub async fn fit_null(
    columns: &Columns,
    sum: &mut impl SecureSum,
) -> Result<NullModel, NullFitError> {
    Ok(fit_with(&AnalysedData::of(columns, None), None, sum).await?.0)
}

/// What a null fit leaves at one site, for the shared-covariate test.
struct SiteFit {
    /// The site's part of the information on the shared columns.
    information: PackedTriangle,
    /// The sum of its weights, and its residuals, if the model is logistic.
    logistic: Option<(f64, Vec<f64>)>,
}

/// Fits the null model to the `data` that have this `offset`.
async fn fit_with(
    data: &AnalysedData<'_>,
    offset: Option<ChromosomeOffset>,
    sum: &mut impl SecureSum,
) -> Result<(NullModel, SiteFit), NullFitError> {
    let (columns, mine) = (data.columns, data.outcome.len() as f64);
    let separated = f64::from(columns.has_separated_people);
    let counts = add(sum, vec![mine, mine.min(1.0), data.own.rank() as f64, separated]).await;
    let samples = counts[0];
    if samples < 1.0 {
        return Err(NullFitError::NoPeople);
    }
    let scales = ColumnScale::pooled(data, samples, sum).await;
    // In a Cox model, everybody may have the event.
    let of_events = columns.has_times().then_some(ColumnScale { centre: 1.0, spread: 1.0 });
    let outcome_scale = scales[0].or(of_events).ok_or(NullFitError::ConstantTrait)?;
    let basis = Basis::orthonormal(data, &scales[1..], samples, sum).await;
    let shared = basis.column_count();
    // Only false totals from another site can make even the intercept look collinear.
    if shared == 0 && !columns.site_intercepts {
        return Err(NullFitError::NoPeople);
    }

    let names = columns.covariates.iter().map(|covariate| covariate.name.clone()).enumerate();
    let dropped = names.filter(|(place, _)| !basis.covariates().any(|kept| kept == *place));
    let mut null = NullModel {
        family: columns.family,
        site_intercepts: columns.site_intercepts,
        samples: samples as u32,
        own_rank: counts[2] as u32,
        dropped: dropped.map(|(_, name)| name).collect(),
        basis,
        to_orthonormal: PackedTriangle::identity(shared),
        coefficients: vec![0.0; shared],
        outcome_scale,
        loss: 0.0,
        lengths: vec![1.0; shared],
        leverage: LeverageMoments::default(),
        shortcuts: true,
        firth: Firth::default(),
        test: Test::default(),
        info: false,
        offset,
        male_share: None,
        case_rates_differ: false,
        has_separated_people: counts[3] > 0.0,
        partly_shared: Vec::new(),
    };
    if null.samples <= null.rank() {
        return Err(NullFitError::TooFewPeople { people: null.samples, terms: null.rank() });
    }
    let share = match columns.family {
        Family::Linear => {
            let information = fit_linear(&mut null, data, counts[1], sum).await?;
            SiteFit { information, logistic: None }
        }
        Family::Logistic => {
            let share = checked_fit::fit_logistic(&mut null, data, columns, sum).await?;
            null.case_rates_differ = !null.site_intercepts
                && site_differences::in_case_rates(
                    &data.outcome,
                    outcome_scale.centre,
                    counts[1],
                    sum,
                )
                .await;
            share
        }
    };
    Ok((null, share))
}

/// Fits the linear null model by projecting the outcome on the orthonormal shared columns.
/// Returns this site's part of their Gram matrix. `sites` is the number of sites that analyse anybody.
async fn fit_linear(
    null: &mut NullModel,
    data: &AnalysedData<'_>,
    sites: f64,
    sum: &mut impl SecureSum,
) -> Result<PackedTriangle, NullFitError> {
    // The residual must be orthogonal to the exact columns that the variants' fits will use, so
    // they are recomputed here in the same way. They are not kept during a round.
    let mut shared = null.basis.columns(data);
    let mut residual = null.outcome_scale.apply(&data.outcome);
    data.own.unweighted().residualise(&mut residual);
    let share = unweighted_gram(&shared);
    // The second projection removes what rounding left of the first.
    for _ in 0..2 {
        let mine = shared.into_iter().map(|column| dot(&column, &residual)).collect();
        let step = add(sum, mine).await;
        shared = null.basis.columns(data);
        shared.iter().zip(&step).for_each(|(column, s)| add_scaled(&mut residual, -s, column));
        add_scaled(&mut null.coefficients, 1.0, &step);
    }
    drop(shared);
    null.loss = add(sum, vec![dot(&residual, &residual)]).await[0];
    if null.loss > 1e-20 * f64::from(null.samples) {
        let variance = null.loss / f64::from(null.residual_freedom());
        null.case_rates_differ = !null.site_intercepts
            && site_differences::in_residuals(&residual, variance, sites, sum).await;
        Ok(share)
    } else {
        Err(NullFitError::TraitExplained)
    }
}

/// Adds `mine` across the sites in one round.
pub(crate) async fn add(sum: &mut impl SecureSum, mine: Vec<f64>) -> Vec<f64> {
    let length = mine.len();
    let totals = sum.sum_f64(mine).await;
    assert_eq!(totals.len(), length, "a secure sum returns as many numbers as it was given");
    totals
}

/// Returns, for each of `values`, the least power of two from 2^-128 to 2^127 that no site's value
/// exceeds, or zero if all are smaller. The sites learn only how many of them have each power.
async fn powers_of_two_above<const N: usize>(
    values: [f64; N],
    sum: &mut impl SecureSum,
) -> [f64; N] {
    const POWERS: usize = 256;
    let power = |place: usize| libm::ldexp(1.0, place as i32 - 128);
    let exceeds = |value: f64| (0..POWERS).map(move |place| i64::from(value > 0.5 * power(place)));
    let sites = sum.sum_i64(values.into_iter().flat_map(exceeds).collect()).await;
    std::array::from_fn(|i| {
        sites[i * POWERS..][..POWERS].iter().rposition(|&count| count > 0).map_or(0.0, power)
    })
}

async fn add_matrices(sum: &mut impl SecureSum, mine: PackedTriangle) -> PackedTriangle {
    PackedTriangle::try_from(add(sum, mine.into()).await)
        .expect("the length is that of our own triangle")
}
