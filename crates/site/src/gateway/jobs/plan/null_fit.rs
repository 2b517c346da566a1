//! The second step of planning, which fits the null models, or reuses those of an earlier scan.

use cofit_core::{Analysis, Columns, SecureSum};
use cofit_protocol::{ScanRequest, SeparatedFit};
use cofit_regression::{ModelFit, NullFitError, NullModel, fit_null, fit_null_if_shared};

use super::{Planning, Stop};
use crate::blocking::poll_with_permit;
use crate::gateway::GatewayState;
use crate::gateway::null_fits::NullFit;

/// The null models of a scan.
pub(super) struct FittedNull {
    pub conditioning_means: Vec<f64>,
    pub null_model: NullModel,
    pub segment_models: Vec<NullModel>,
    pub model: ModelFit,
}

/// The result of one attempt at the null fit.
pub(super) enum NullOutcome {
    Fitted(Box<FittedNull>),
    /// The covariates predict some people's case status exactly, so the fit must go without them.
    Separated(SeparatedFit),
}

impl Planning<'_> {
    /// Appends the conditioning variants to `columns`, and fits the null models to the result. It takes
    /// the `earlier_fit` instead if that had the same means of those variants.
    pub(super) async fn fit_null(
        &self,
        columns: &mut Columns,
        earlier_fit: Option<NullFit>,
        sum: &mut impl SecureSum,
    ) -> Result<NullOutcome, Stop> {
        let (site, request) = (self.site, &self.scan.request);
        if earlier_fit.is_none() {
            Box::pin(self.check_scores(columns, sum)).await?;
        }
        let conditioning_means = self.add_conditioning(columns, earlier_fit.is_some(), sum).await?;
        let fits = match earlier_fit.filter(|it| it.conditioning_means == conditioning_means) {
            Some(earlier) => {
                tracing::info!(scan = %request.id(), "reuses the null fit of an earlier scan");
                Ok(earlier.models)
            }
            None => {
                let fits = fit_nulls(site, request, columns, self.consents(), sum);
                poll_with_permit(&site.planning_permits, fits).await
            }
        };
        let (null_model, segment_models) = match fits {
            Ok(models) => models,
            Err(NullFitError::Separated(separation)) => {
                return Ok(NullOutcome::Separated(SeparatedFit { conditioning_means, separation }));
            }
            Err(error) if error.is_refusal() => return Err(Stop::refused(error)),
            Err(error) => return Err(Stop::failed(error)),
        };
        self.check_site_differences(&null_model)?;
        let kind = request.analysis.model_kind(columns.family);
        let has_checks = site.charter().rules.policy.has_checks();
        let fit = ModelFit::new(kind, (&null_model, columns), has_checks, sum);
        let model = match poll_with_permit(&site.planning_permits, fit).await {
            Ok(model) => model,
            Err(error) if error.is_refusal() => return Err(Stop::refused(error)),
            Err(error) => return Err(Stop::failed(error)),
        };
        let fitted = FittedNull { conditioning_means, null_model, segment_models, model };
        Ok(NullOutcome::Fitted(Box::new(fitted)))
    }

    /// Stops a scan that lacks site intercepts although the sites differ in the trait, unless its analyst
    /// has accepted that. A follow-up keeps the model of its source.
    fn check_site_differences(&self, null_model: &NullModel) -> Result<(), Stop> {
        let labels = &self.scan.request.labels;
        match null_model.confounding_by_site() {
            Some(cause) if !labels.allows_site_differences && labels.source.is_none() => {
                Err(Stop::failed(format!(
                    "{cause}. To run this model regardless, pass --no-site-intercepts"
                )))
            }
            _ => Ok(()),
        }
    }
}

/// Fits the genome-wide null model, and one for each of the analysis's segments. If the policy has
/// checks, each fit includes the shared-covariate test.
async fn fit_nulls(
    site: &GatewayState,
    request: &ScanRequest,
    columns: &Columns,
    consents: bool,
    sum: &mut impl SecureSum,
) -> Result<(NullModel, Vec<NullModel>), NullFitError> {
    let (rules, analysis) = (&site.charter().rules, &request.analysis);
    let whole = match rules.policy.has_checks() {
        true => fit_null_if_shared(columns, rules, sum).await?,
        false => fit_null(columns, sum).await?,
    };
    // A source scan runs without the options, so they are applied after it.
    let whole = if request.fits_offsets() { whole } else { whole.with_options(analysis) };
    let segments = fit_segments(site, analysis, &whole, columns, consents, sum).await?;
    Ok((whole, segments))
}

/// Fits the null model of each of the analysis's segments, given that of the `whole` genome.
pub(in crate::gateway::jobs) async fn fit_segments(
    site: &GatewayState,
    analysis: &Analysis,
    whole: &NullModel,
    columns: &Columns,
    consents: bool,
    sum: &mut impl SecureSum,
) -> Result<Vec<NullModel>, NullFitError> {
    let (rules, mut segments) = (&site.charter().rules, Vec::new());
    for segment in &analysis.segments {
        segments.push(match rules.policy.has_checks() {
            true => whole.for_segment_if_shared(segment, columns, consents, sum).await?,
            false => whole.for_segment(segment, columns, sum).await?,
        });
    }
    Ok(segments)
}
