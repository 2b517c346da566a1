//! Turns a request into a *recipe*, the definition of its columns on which all sites agree, or
//! refuses it. Nothing here depends on whom the request's filters keep, so it can precede the
//! disclosure checks.

use cofit_core::{Analysis, NamedVariant, Policy, SecureSum, SiteSet, VariantIndex, side_by_side};
use cofit_disclosure::MIN_SITES;
use cofit_phenotypes::{ModelError, ResolvedModel};
use cofit_protocol::Freeze;
use cofit_protocol::history::Recipe;

use super::columns::{SiteData, is_registered};
use super::earlier_plans::EarlierPlans;
use super::{GatewayState, VerifiedScan, column_comparison};

/// Why a request gets no recipe. All sites agree on it.
pub(super) enum Rejection {
    /// The charter or a site's settings forbid the scan, for this reason.
    Refused(String),
    /// The model does not suit the sites' columns, for this reason.
    Failed(String),
}

/// The sites' answer to whether they allow a scan's columns: the first refusal, if there is one.
pub(super) struct ColumnPermission(Option<String>);

impl ColumnPermission {
    /// Asks every site. It takes one round if all allow the columns.
    pub(super) async fn ask(
        site: &GatewayState,
        data: &SiteData,
        scan: &VerifiedScan,
        sum: &mut impl SecureSum,
    ) -> Self {
        let analysis = &scan.request.analysis;
        let columns = analysis.columns().flat_map(|name| data.inputs.table.with_inputs(name));
        let refusals = sum.all_gather(first_disallowed(site, analysis, columns).into_bytes()).await;
        let refusal = refusals.iter().find(|refusal| !refusal.is_empty());
        Self(refusal.map(|refusal| String::from_utf8_lossy(refusal).into()))
    }
}

/// Agrees with the other `sites` on the recipe of `scan`. A scan that has begun keeps its kind of
/// regression, but sites that no `earlier` plan had together are checked as for a new scan.
pub(super) async fn for_scan(
    site: &GatewayState,
    data: &SiteData,
    scan: &VerifiedScan,
    permission: ColumnPermission,
    earlier: &EarlierPlans,
    sites: &SiteSet,
    sum: &mut impl SecureSum,
) -> Result<Recipe, Rejection> {
    let analysis = &super::site_pcs::analysis_of(site, scan).map_err(Rejection::Refused)?;
    check_charter(site, analysis).map_err(Rejection::Refused)?;
    scan.request.check_masks().map_err(Rejection::Refused)?;
    scan.request.check_heterogeneity(&scan.freeze.record).map_err(Rejection::Refused)?;
    let policy = site.charter().rules.policy;
    scan.request.check_polygenic(&scan.freeze.record, policy).map_err(Rejection::Refused)?;
    check_not_reversed(&scan.freeze.record, analysis).map_err(Rejection::Refused)?;
    let mut conditioning = analysis.conditioning.iter();
    if let Some(withheld) = conditioning.find(|c| !is_eligible(site, scan, sites, c.variant)) {
        return Err(Rejection::Refused(unusable_for_conditioning(withheld)));
    }
    if let Some(refusal) = permission.0 {
        return Err(Rejection::Refused(refusal));
    }
    super::score_rules::check(site, &data.manifest, &scan.request, sum).await?;
    let family = earlier.family().filter(|_| analysis.family.is_none());
    let failure = |error| {
        Rejection::Failed(match family.map(|family| format!("{family:?}").to_lowercase()) {
            Some(family) => format!(
                "the scan began with a {family} model on other sites, and cannot go on with it on \
                 these, so submit it again: {error}"
            ),
            None => error,
        })
    };
    if family.is_none() || !earlier.covers(sites) {
        let is_new = !earlier.covers(sites) && *sites == scan.request.sites;
        let resolve = |mut sum| async move {
            resolve_counting_sites(site, data, analysis, is_new, &mut sum).await
        };
        let compare = |mut sum| async move {
            // A follow-up must have the inputs of its source, which have been compared.
            match earlier.covers(sites) || scan.request.labels.source.is_some() {
                true => Ok(()),
                false => column_comparison::compare(site, data, scan, analysis, &mut sum).await,
            }
        };
        let (resolved, compared) = side_by_side(sum, resolve, compare).await;
        let (recipe, sites_with_trait) = resolved.map_err(failure)?;
        compared.map_err(|outvoted| Rejection::Failed(outvoted.to_string()))?;
        if let Some(count) = sites_with_trait.filter(|_| site.charter().rules.policy.has_checks())
            && let Err(refusal) = check_sharing(analysis, count)
        {
            let warnings = super::notices::about_sample_ids(site, scan, data, sites, sum).await;
            return Err(Rejection::Refused(refusal + &warnings));
        }
        if family.is_none() {
            return Ok(recipe);
        }
    }
    resolve(site, data, &Analysis { family, ..analysis.clone() }, false, sum).await.map_err(failure)
}

/// Agrees with the other sites on the family and the levels of `analysis`. A scan `is_new` if
/// it has all of its sites for the first time.
pub(super) async fn resolve(
    site: &GatewayState,
    data: &SiteData,
    analysis: &Analysis,
    is_new: bool,
    sum: &mut impl SecureSum,
) -> Result<Recipe, String> {
    Ok(resolve_counting_sites(site, data, analysis, is_new, sum).await?.0)
}

/// Does what [`resolve`] does, and for a new scan also returns how many sites have the trait.
async fn resolve_counting_sites(
    site: &GatewayState,
    data: &SiteData,
    analysis: &Analysis,
    is_new: bool,
    sum: &mut impl SecureSum,
) -> Result<(Recipe, Option<usize>), String> {
    crate::gateway::scores::compute(site, &data.manifest, analysis).await;
    let samples = data.samples_with_values();
    let (table, name) = (&data.inputs.table, &site.name);
    let model = if is_new {
        let model =
            cofit_phenotypes::resolve_model_counting_sites(table, name, samples, analysis, sum);
        model.await.map(|(model, sites)| (model, Some(sites)))
    } else {
        let model = cofit_phenotypes::resolve_model_again(table, name, samples, analysis, sum);
        model.await.map(|model| (model, None))
    };
    if let Err(ModelError::FailedRead(error)) = &model {
        data.failed_read.note(error);
    }
    if model.is_err() {
        data.inputs.report_value_problem(&data.manifest, analysis);
    }
    let list = (!analysis.conditioning.is_empty()).then_some(data.manifest.list);
    let (model, sites_with_trait) = model.map_err(|e| e.to_string())?;
    Ok((Recipe { model, separations: Vec::new(), list }, sites_with_trait))
}

/// Refuses shared covariates if too few sites have the trait to share them. The null fit would too,
/// but only after an approver and those sites had signed.
fn check_sharing(analysis: &Analysis, sites_with_trait: usize) -> Result<(), String> {
    match analysis.covariates.iter().chain(&analysis.categorical).next() {
        Some(covariate) if (1..MIN_SITES).contains(&sites_with_trait) => Err(format!(
            "the covariate {covariate} is not shared: fewer than {MIN_SITES} sites have the trait \
             {}, so a total would be those sites' own sum. No approval allows that. Have more sites \
             supply the trait, or give every covariate with --site-covar or --site-cat-covar",
            analysis.phenotype
        )),
        _ => Ok(()),
    }
}

fn check_charter(site: &GatewayState, analysis: &Analysis) -> Result<(), String> {
    let (charter, rules) = (site.charter(), site.charter().rules);
    if rules.policy.has_checks() && rules.require_site_intercepts && !analysis.site_intercepts {
        return Err(
            "the charter's rule require_site_intercepts is on; add --site-intercepts".into()
        );
    }
    let mut own = analysis.site_covariates.iter().chain(&analysis.site_categorical);
    match own.find(|name| !is_registered(&charter.registered, name)) {
        Some(name) if rules.policy == Policy::Strict => Err(format!(
            "under the strict policy a site covariate must be registered, and {name} is not; drop \
             it, or have the consortium run `cofit charter add --register {name}`"
        )),
        _ => Ok(()),
    }
}

/// Refuses a conditioning variant that `freeze` withholds because a site was outvoted on its alleles.
fn check_not_reversed(freeze: &Freeze, analysis: &Analysis) -> Result<(), String> {
    for site in freeze.sites.iter() {
        let withheld = &freeze.reversed_at(site).withheld;
        if let Some(named) = analysis.conditioning.iter().find(|it| withheld.contains(&it.variant))
        {
            return Err(format!(
                "variant {} is withheld, since site {site} seems to count its other allele; condition \
                 on a linked one, or have that site correct or exclude it and import again before \
                 the next freeze",
                named.name
            ));
        }
    }
    Ok(())
}

/// Returns whether the freeze lets sums of `variant` over `sites` be revealed.
pub(super) fn is_eligible(
    site: &GatewayState,
    scan: &VerifiedScan,
    sites: &SiteSet,
    variant: VariantIndex,
) -> bool {
    let census = &scan.freeze.record.eligibility;
    variant < census.variants()
        && census.carried_widely(variant)
        && (!site.consortium(sites).is_reduced() || census.reducible(variant))
}

/// Returns the refusal of a conditioning variant that would be withheld.
pub(super) fn unusable_for_conditioning(NamedVariant { name, .. }: &NamedVariant) -> String {
    format!(
        "variant {name} has too few carriers, or has them at too few sites, to be a covariate; \
         condition on a linked one that is common at more sites. If one site has nearly all the \
         information on it, that site can consent with `allow_founder_variants`. A variant that some \
         sites lack is also refused if the others' people differ from an earlier scan's in only a few"
    )
}

/// Returns a refusal that names the first column of `model` that this site does not allow, or an
/// empty string if it allows them all. A derived column needs its inputs to be allowed too.
pub(super) fn disallowed_column(site: &GatewayState, model: &ResolvedModel) -> String {
    first_disallowed(site, model.analysis(), model.columns_with_inputs())
}

fn first_disallowed<'a>(
    site: &GatewayState,
    analysis: &'a Analysis,
    columns: impl Iterator<Item = &'a str>,
) -> String {
    let Some(allowed) = &site.settings.allowed_columns else { return String::new() };
    let mut used = columns.chain(analysis.offsets.as_deref());
    used.find(|column| !allowed.iter().any(|name| name == column)).map_or_else(String::new, |column| {
        format!(
            "site {} does not allow column {column}; ask it to, or leave its group out with --sites",
            site.name
        )
    })
}
