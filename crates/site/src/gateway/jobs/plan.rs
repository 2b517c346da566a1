//! Once for each scan and site set: settle the columns, admit them, and fit the null model.

use cofit_core::defence::Defence;
use cofit_core::{Analysis, Columns, Digest, NamedVariant, SecureSum, SiteSet};
use cofit_disclosure::Withdrawals;
use cofit_phenotypes::ResolvedModel;
use cofit_protocol::{Admissions, Admitted, Plan, Verdict};
use cofit_regression::{NullFitError, NullModel, fit_null};

use super::{KnownScan, Site, Stop, admission, conditioning, frozen_genotypes, gather};
use crate::gateway::worker_pool::Catalog;

/// The columns themselves, admission's weights, and its part for the archive.
const COPIES_OF_COLUMNS: usize = 3;

pub async fn make(
    site: &Site,
    scan: &KnownScan,
    sites: SiteSet,
    sum: &mut impl SecureSum,
) -> Result<Plan, Stop> {
    if !scan.request.may_run_on(&sites) && Defence::AsRequested.is_enabled() {
        return Err("the analyst did not ask for this site set".into());
    }
    let catalog = frozen_genotypes(site, &scan.freeze).await?;
    let verdict = judge(site, scan, &catalog, &sites, sum).await?;
    Ok(Plan { scan: scan.digest, sites, verdict })
}

async fn judge(
    site: &Site,
    scan: &KnownScan,
    catalog: &Catalog,
    sites: &SiteSet,
    sum: &mut impl SecureSum,
) -> Result<Verdict, Stop> {
    let (analysis, rules) = (&scan.request.analysis, &site.charter().rules);
    let objections = sum.all_gather(objection(site, analysis).into_bytes()).await;
    if let Some(objection) = objections.iter().find(|objection| !objection.is_empty()) {
        return Ok(Verdict::Refused(String::from_utf8_lossy(objection).into()));
    }

    let table = site.phenotypes();
    let agreed = cofit_phenotypes::resolve_model(
        table.as_deref(),
        &site.name,
        &catalog.people,
        analysis,
        rules,
        sum,
    );
    let recipe = match agreed.await {
        Ok(recipe) => recipe,
        Err(problem) => return Ok(Verdict::Failed(problem.to_string())),
    };
    let columns =
        table.and_then(|table| cofit_phenotypes::columns(&table, &catalog.people, &recipe));
    let mut columns = columns.map_err(|e| e.to_string())?;
    let _held = scan.link.reserve(COPIES_OF_COLUMNS * columns.size_bytes());

    let (withdrawals, admissions, conditioning_means) =
        match admit(site, scan, catalog, sites, &recipe, &mut columns, sum).await? {
            Ok(_) if scan.request.dry_run => {
                return Ok(Verdict::Admissible(recipe.notices().into()));
            }
            Ok(admitted) => admitted,
            Err(refusal) => return Ok(Verdict::Refused(refusal)),
        };
    let (null_model, segment_models) = match fit_nulls(analysis, &columns, sum).await {
        Ok(models) => models,
        Err(error) => return Ok(Verdict::Failed(error.to_string())),
    };
    let mine = (columns_digest(site, scan, &columns), columns.analysed_count() > 0);
    let (digests, analyses_anybody): (Vec<_>, Vec<_>) = gather(mine, sum).await.into_iter().unzip();
    let contributing = sites.iter().zip(analyses_anybody);
    Ok(Verdict::Admitted(Box::new(Admitted {
        recipe,
        contributing: contributing.filter(|&(_, does)| does).map(|(s, _)| s.clone()).collect(),
        columns: digests,
        withdrawals,
        admissions,
        conditioning_means,
        null_model,
        segment_models,
    })))
}

/// A conditioned scan is admitted twice: first without its variants, whose means it may then open,
/// and again with them among the `columns`. A dry run opens nothing, so it stops after the first.
async fn admit(
    site: &Site,
    scan: &KnownScan,
    catalog: &Catalog,
    sites: &SiteSet,
    recipe: &ResolvedModel,
    columns: &mut Columns,
    sum: &mut impl SecureSum,
) -> Result<Result<(Withdrawals, Admissions, Vec<f64>), String>, Stop> {
    let (analysis, people) = (&scan.request.analysis, &catalog.people);
    let (withdrawals, admissions) =
        match admission::of_scan(site, scan, people, sites, recipe, columns, sum).await? {
            Ok(admitted) => admitted,
            Err(refusal) => return Ok(Err(refusal.to_string())),
        };
    if analysis.conditioning.is_empty() || scan.request.dry_run {
        return Ok(Ok((withdrawals, admissions, Vec::new())));
    }
    let is_closed = |&&NamedVariant { variant, .. }: &&NamedVariant| {
        !admission::allows(site, scan, sites, &admissions, variant)
            || admissions.scan.has_wide_gaps(&scan.freeze.record.census, variant)
    };
    let means = match analysis.conditioning.iter().find(is_closed) {
        Some(closed) => Err(closed),
        None => conditioning::pool_means(site, catalog, analysis, columns, sum).await,
    };
    let means = match means {
        Ok(means) => means,
        Err(NamedVariant { name, .. }) => {
            return Ok(Err(format!(
                "variant {name} has too few carriers or too many missing calls to be a covariate; \
                 condition on a commoner one that is linked to it"
            )));
        }
    };
    conditioning::add_covariates(site, catalog, analysis, &means, columns).await;
    Ok(match admission::of_scan(site, scan, people, sites, recipe, columns, sum).await? {
        Ok((again, admissions)) if again == withdrawals => Ok((withdrawals, admissions, means)),
        Ok(_) => Err("somebody withdrew while the scan was being admitted; submit it again".into()),
        Err(refusal) => Err(refusal.to_string()),
    })
}

async fn fit_nulls(
    analysis: &Analysis,
    columns: &Columns,
    sum: &mut impl SecureSum,
) -> Result<(NullModel, Vec<NullModel>), NullFitError> {
    let whole = fit_null(columns, sum).await?.with_options(analysis);
    let mut segments = Vec::new();
    for segment in &analysis.segments {
        segments.push(whole.for_segment(segment, columns, sum).await?);
    }
    Ok((whole, segments))
}

/// Empty, unless the scan uses a column that this site has not cleared.
pub fn objection(site: &Site, analysis: &Analysis) -> String {
    let Some(allowed) = &site.settings.allowed_columns else { return String::new() };
    let mut used = analysis.columns().chain(&analysis.offsets);
    used.find(|column| !allowed.contains(column)).map_or_else(String::new, |column| {
        format!(
            "site {} does not allow column {column}; ask it to, or leave its group out with --sites",
            site.name
        )
    })
}

/// Keyed and tied to the scan, so that it shows nobody what the columns are, or that they changed.
pub fn columns_digest(site: &Site, scan: &KnownScan, columns: &Columns) -> Digest {
    let numbers: Vec<_> =
        columns.numbers().map(|values| Digest::of("cofit column", values)).collect();
    let plain = Digest::of("cofit columns", &(scan.digest, &columns.analysed, numbers));
    site.identity().keyed_digest("cofit columns", &plain.0)
}
