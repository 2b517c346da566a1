//! The planning job, which runs once for each scan and site set. It resolves the scan's columns,
//! applies the disclosure rules to them, and fits the null model.

use cofit_core::defence::Defence;
use cofit_core::{Analysis, Columns, Digest, NamedVariant, SecureSum, SiteSet};
use cofit_disclosure::Withdrawals;
use cofit_phenotypes::ResolvedModel;
use cofit_protocol::{Admissions, Admitted, Plan, SeparatedFit, Verdict};
use cofit_regression::{
    NullFitError, NullModel, fit_null, fit_null_if_shared, leave_out_separated,
};

use super::{
    DeclineReason, GatewayState, VerifiedScan, admission, conditioning, frozen_genotypes, gather,
    notices,
};
use crate::gateway::kept_columns;
use crate::gateway::worker_pool::SiteManifest;

/// The copies of a scan's columns for which planning reserves memory: the columns themselves,
/// admission's weights, and the copy for the history.
const COPIES_OF_COLUMNS: usize = 3;

/// Plans `scan` on `sites`. A scan that is refused or cannot be fitted still gets a plan, whose
/// verdict says so.
///
/// # Errors
///
/// Declines if the analyst did not request this site set, or if this site's own files are
/// unreadable or no longer match the freeze.
pub(super) async fn make(
    site: &GatewayState,
    scan: &VerifiedScan,
    sites: SiteSet,
    sum: &mut impl SecureSum,
) -> Result<Plan, DeclineReason> {
    if !scan.request.may_run_on(&sites) && Defence::AsRequested.is_enabled() {
        return Err("the analyst did not ask for this site set".into());
    }
    let manifest = frozen_genotypes(site, &scan.freeze).await?;
    let verdict = evaluate_request(site, scan, &manifest, &sites, sum).await?;
    Ok(Plan { scan: scan.digest, sites, verdict })
}

/// Reaches the verdict on a scan together with the other sites.
async fn evaluate_request(
    site: &GatewayState,
    scan: &VerifiedScan,
    manifest: &SiteManifest,
    sites: &SiteSet,
    sum: &mut impl SecureSum,
) -> Result<Verdict, DeclineReason> {
    let analysis = &scan.request.analysis;
    let refusals = sum.all_gather(disallowed_column(site, analysis).into_bytes()).await;
    if let Some(refusal) = refusals.iter().find(|refusal| !refusal.is_empty()) {
        return Ok(Verdict::Refused(String::from_utf8_lossy(refusal).into()));
    }

    let inputs = site.inputs(manifest)?;
    let (table, withdrawn) = (&*inputs.table, &inputs.withdrawn.flags);
    let resolved =
        cofit_phenotypes::resolve_model(table, &site.name, &manifest.samples, analysis, sum);
    let mut model = match resolved.await {
        Ok(model) => model,
        Err(error) => return Ok(Verdict::Failed(error.to_string())),
    };
    let columns = cofit_phenotypes::columns(table, &manifest.samples, &model, withdrawn);
    let mut columns = columns.map_err(|e| e.to_string())?;
    let _reservation = scan.link.reserve(COPIES_OF_COLUMNS * columns.size_bytes());

    model.add_notices(notices::gather(site, scan, manifest, inputs.warnings(manifest), sum).await);
    inputs.log_left_out(&scan.request.id(), manifest, &model);
    let (mut separations, covariates) = (Vec::new(), columns.covariates.len());
    leave_out_separated(&mut columns);
    // A null fit that leaves more people out is followed by new checks and a new fit.
    let ((withdrawals, admissions, conditioning_means), (null_model, segment_models)) = loop {
        let admitted = match admit(site, scan, manifest, sites, &model, &mut columns, sum).await? {
            Ok(_) if scan.request.dry_run => {
                return Ok(Verdict::Admissible(model.notices().into()));
            }
            Ok(admitted) => admitted,
            Err(refusal) => return Ok(Verdict::Refused(refusal)),
        };
        leave_out_separated(&mut columns);
        match fit_nulls(site, analysis, &columns, sum).await {
            Ok(models) => break (admitted, models),
            Err(NullFitError::Separated(separation)) => {
                separation.leave_out(&mut columns);
                columns.covariates.truncate(covariates);
                separations.push(SeparatedFit { conditioning_means: admitted.2, separation });
            }
            Err(error) if error.is_refusal() => return Ok(Verdict::Refused(error.to_string())),
            Err(error) => return Ok(Verdict::Failed(error.to_string())),
        }
    };
    let mine = (columns_digest(site, scan, &columns), columns.analysed_count() > 0);
    kept_columns::keep(site, scan.digest, mine.0, &columns)?;
    let (digests, analyses_anybody): (Vec<_>, Vec<_>) = gather(mine, sum).await.into_iter().unzip();
    let contributing = sites.iter().zip(analyses_anybody);
    Ok(Verdict::Admitted(Box::new(Admitted {
        model,
        contributing: contributing.filter(|&(_, does)| does).map(|(s, _)| s.clone()).collect(),
        columns: digests,
        withdrawals,
        admissions,
        separations,
        conditioning_means,
        null_model,
        segment_models,
    })))
}

/// Applies the disclosure rules, and returns the withdrawals, the admissions and the means of the
/// conditioning variants. The inner error is a refusal on which all sites agree.
///
/// A conditioned scan is admitted twice: first without its conditioning variants, which allows
/// their means to be revealed, and then with them among the `columns`. A dry run must not reveal
/// those means, so it stops after the first.
async fn admit(
    site: &GatewayState,
    scan: &VerifiedScan,
    manifest: &SiteManifest,
    sites: &SiteSet,
    model: &ResolvedModel,
    columns: &mut Columns,
    sum: &mut impl SecureSum,
) -> Result<Result<(Withdrawals, Admissions, Vec<f64>), String>, DeclineReason> {
    let (analysis, samples) = (&scan.request.analysis, &manifest.samples);
    let (withdrawals, admissions) =
        match admission::of_scan(site, scan, samples, sites, model, columns, sum).await? {
            Ok(admitted) => admitted,
            Err(refusal) => return Ok(Err(refusal.to_string())),
        };
    if analysis.conditioning.is_empty() || scan.request.dry_run {
        return Ok(Ok((withdrawals, admissions, Vec::new())));
    }
    let is_withheld = |&&NamedVariant { variant, .. }: &&NamedVariant| {
        !admission::allows(site, scan, sites, &admissions, variant)
            || admissions.scan.has_wide_gaps(&scan.freeze.record.eligibility, variant)
    };
    let means = match analysis.conditioning.iter().find(is_withheld) {
        Some(withheld) => Err(withheld),
        None => conditioning::pool_means(site, manifest, analysis, columns, sum).await,
    };
    let means = match means {
        Ok(means) => means,
        Err(NamedVariant { name, .. }) => {
            return Ok(Err(format!(
                "variant {name} has too few carriers or too many missing calls to be a covariate; \
                 condition on a more common one that is linked to it"
            )));
        }
    };
    conditioning::add_covariates(site, manifest, analysis, &means, columns).await;
    Ok(match admission::of_scan(site, scan, samples, sites, model, columns, sum).await? {
        Ok((again, admissions)) if again == withdrawals => Ok((withdrawals, admissions, means)),
        Ok(_) => Err("somebody withdrew while the scan was being admitted; submit it again".into()),
        Err(refusal) => Err(refusal.to_string()),
    })
}

/// Fits the genome-wide null model, and one for each of the analysis's segments. If the policy has
/// checks, the first fit includes the shared-covariate test.
async fn fit_nulls(
    site: &GatewayState,
    analysis: &Analysis,
    columns: &Columns,
    sum: &mut impl SecureSum,
) -> Result<(NullModel, Vec<NullModel>), NullFitError> {
    let whole = match site.charter().rules.policy.has_checks() {
        true => fit_null_if_shared(columns, sum).await?,
        false => fit_null(columns, sum).await?,
    };
    let whole = whole.with_options(analysis);
    let mut segments = Vec::new();
    for segment in &analysis.segments {
        segments.push(whole.for_segment(segment, columns, sum).await?);
    }
    Ok((whole, segments))
}

/// Returns a refusal that names the first column of `analysis` that this site does not allow, or an
/// empty string if it allows them all.
pub(super) fn disallowed_column(site: &GatewayState, analysis: &Analysis) -> String {
    let Some(allowed) = &site.settings.allowed_columns else { return String::new() };
    let mut used = analysis.columns().chain(analysis.offsets.as_deref());
    used.find(|column| !allowed.iter().any(|name| name == column)).map_or_else(String::new, |column| {
        format!(
            "site {} does not allow column {column}; ask it to, or leave its group out with --sites",
            site.name
        )
    })
}

/// Returns the digest by which a plan pins this site's columns. It is keyed and specific to the
/// scan, so that nobody else learns what the columns are, or whether they changed between scans.
pub(super) fn columns_digest(
    site: &GatewayState,
    scan: &VerifiedScan,
    columns: &Columns,
) -> Digest {
    let unkeyed = Digest::of("cofit columns", &(scan.digest, columns));
    site.identity().keyed_digest("cofit columns", &unkeyed.0)
}
