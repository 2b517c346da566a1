//! The planning job, which fits the null model of an admitted scan on one site set.
//!
//! It is the first job to reveal exact totals of the scan's columns, so under a policy with checks
//! it runs only on columns that every site has signed into the history.

use cofit_core::defence::Defence;
use cofit_core::format::Stored;
use cofit_core::sum::SharedSum;
use cofit_core::{Analysis, Columns, Digest, SecureSum, SiteSet, in_lockstep, side_by_side};
use cofit_disclosure::checks::{ColumnSource, fingerprint};
use cofit_protocol::history::{CheckedScan, Decision, HistoryUpdate, Ruling};
use cofit_protocol::{Admitted, Certified, InputPin, Plan, SeparatedFit, SourceInputs, Verdict};
use cofit_regression::{
    CoxError, CoxNull, DosageCounts, NullFitError, NullModel, count_voters, dosage_if_no_carriers,
    first_with_few_suppliers, fit_null, fit_null_if_shared, mean_if_enough_carriers, supplier_sets,
};

use super::absent_sites::{self, first_withheld_conditioning};
use super::columns::SiteData;
use super::earlier_plans::{
    EarlierPlans, INPUTS_CHANGED, has_inputs_of, input_pin, withdrawal_pin,
};
use super::earlier_variants::{note_refusal, note_use};
use super::recipe::{self, ColumnPermission, Rejection};
use super::site_job::{SiteJob, has_columns_from};
use super::{DeclineReason, GatewayState, VerifiedScan, frozen_genotypes, gather, notices, planes};
use crate::blocking::{block_in_place_future, poll_with_permit};
use crate::gateway::context_cache::VerifiedFreeze;
use crate::gateway::failed_read::watch_reads;
use crate::gateway::kept_tables;
use crate::gateway::null_fits::NullFit;
use crate::gateway::rounds::RemoteSum;

/// Fits the null model of a scan.
pub(super) struct PlanJob {
    pub scan: std::sync::Arc<VerifiedScan>,
    /// The update that admitted the scan.
    pub admission: Option<Certified<HistoryUpdate>>,
    /// The plans that the scan already has.
    pub earlier_plans: Vec<Certified<Plan>>,
}

impl SiteJob for PlanJob {
    fn subject(&self) -> Digest {
        Digest::of("cofit plan job", &(self.scan.digest, &self.admission, &self.earlier_plans))
    }

    fn freeze(&self) -> Option<&VerifiedFreeze> {
        Some(&self.scan.freeze)
    }

    fn reads(&self, chunk: u32) -> bool {
        has_columns_from(&self.scan, chunk) || self.scan.request.analysis.options.polygenic
    }

    async fn run(&self, sites: SiteSet, sum: &mut RemoteSum) {
        let (Self { scan, admission, earlier_plans }, site) = (self, sum.sender.site.clone());
        let plan = async {
            let plan = make(&site, scan, admission.clone(), earlier_plans, sites, sum).await?;
            super::polygenic_plan::complete(&site, scan, plan, sum).await
        };
        let record = block_in_place_future(watch_reads(plan)).await;
        if let Ok(Plan { verdict, .. }) = &record {
            sum.sender.audit(&format!("verdict on {}: {verdict}", scan.request.id()));
        }
        super::finish(sum, record).await;
    }
}

impl std::fmt::Display for PlanJob {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "the null fit of scan {:.12}", self.scan.digest)
    }
}

/// Plans `scan` on `sites`. A scan that is refused or cannot be fitted still gets a plan, whose
/// verdict says so.
///
/// # Errors
///
/// Declines if the analyst did not request this site set, if the scan was not admitted on it, or if
/// this site's own files are unreadable or no longer match the freeze or the `earlier` plans.
pub(super) async fn make(
    site: &GatewayState,
    scan: &VerifiedScan,
    admission: Option<Certified<HistoryUpdate>>,
    earlier: &[Certified<Plan>],
    sites: SiteSet,
    sum: &mut impl SecureSum,
) -> Result<Plan, DeclineReason> {
    if !scan.request.may_run_on(&sites) && Defence::AsRequested.is_enabled() {
        return Err("the analyst did not ask for this site set".into());
    }
    site.check_not_cancelled(scan.digest)?;
    let has_checks = site.charter().rules.policy.has_checks() && Defence::Admission.is_enabled();
    let is_earlier_admission = admission.as_ref().is_some_and(Certified::is_from_earlier_release);
    let admitted = has_checks.then(|| admitted_scan(site, scan, admission, &sites)).transpose()?;
    let earlier = EarlierPlans::verify(site, scan, earlier)?;
    let manifest = frozen_genotypes(site, &scan.freeze).await?;
    super::notices::check_import_is_confirmed(scan, &manifest)?;
    let (mut data, pinned) = earlier.read_data(site, manifest, scan, &sites).await?;
    let verdict = match admitted {
        // That release may have lacked a check, or have found the wrong people separated.
        Some(_) if is_earlier_admission => Verdict::Outdated,
        // The scan was admitted on these sites before it began on others.
        Some(checked) if !earlier.allows(&checked.recipe) => Verdict::Outdated,
        Some(checked) => fit(site, scan, &mut data, pinned, checked, &sites, sum).await?,
        None => {
            let permission = ColumnPermission::ask(site, &data, scan, sum).await;
            match recipe::for_scan(site, &data, scan, permission, &earlier, &sites, sum).await {
                Ok(recipe) => {
                    fit(site, scan, &mut data, pinned, CheckedScan::new(recipe), &sites, sum)
                        .await?
                }
                Err(Rejection::Refused(reason)) => Verdict::Refused(reason),
                Err(Rejection::Failed(reason)) => Verdict::Failed(reason),
            }
        }
    };
    Ok(Plan { scan: scan.digest, sites, verdict })
}

/// Returns what the checks established, provided that `admission` admits this scan on these sites.
fn admitted_scan(
    site: &GatewayState,
    scan: &VerifiedScan,
    admission: Option<Certified<HistoryUpdate>>,
    sites: &SiteSet,
) -> Result<CheckedScan, String> {
    let update = admission.ok_or("the scan has not been admitted")?;
    let update = update.verify_published(site.charter()).map_err(|e| e.to_string())?;
    match update.into_decision(scan.digest) {
        Some(Decision { ruling: Ruling::Admitted(checked), sites: on, .. }) if on == *sites => {
            Ok(*checked)
        }
        _ => Err("the scan has not been admitted on these sites".into()),
    }
}

/// Fits the null models. If the fit leaves out more people and the scan was checked, the verdict
/// sends it back to admission. The inputs must be the `pinned` ones, if that is given.
async fn fit(
    site: &GatewayState,
    scan: &VerifiedScan,
    data: &mut SiteData,
    pinned: Option<InputPin>,
    mut checked: CheckedScan,
    sites: &SiteSet,
    sum: &mut impl SecureSum,
) -> Result<Verdict, DeclineReason> {
    let (analysis, was_checked) = (&scan.request.analysis, !checked.fingerprints.is_empty());
    let warnings = data.inputs.warnings(&data.manifest);
    data.inputs.log_left_out(&scan.request.id(), &data.manifest, &checked.recipe.model);
    let _reservation = data.reserve_columns(&scan.link, checked.recipe.model.column_count())?;
    data.fetch_genotypes(site, &checked.recipe).await?;
    // Offsets are read from their file each time, so the pin is taken from the same reading.
    let read = |recipe: &_| -> Result<_, String> {
        let inputs = data.complete_cases(recipe, data.withdrawn())?;
        let pin = input_pin(site, scan.digest, data, recipe, &inputs)?;
        Ok((data.without_separated(recipe, inputs)?, pin))
    };
    let mut columns = read(&checked.recipe);
    let compare = async {
        was_checked && !is_unchanged(site, scan, data, &checked, columns.clone().map(|it| it.0))
    };
    let is_outdated = poll_with_permit(&site.planning_permits, compare).await;
    // The files may have been edited since the admission, which checked their values.
    let problem =
        pinned.is_none().then(|| data.inputs.report_value_problem(&data.manifest, analysis));
    let problem = problem.flatten().map(|problem| format!("at site {}, {problem}", site.name));
    let identify = async {
        let columns = columns.as_ref().ok().map(|it| &it.0);
        null_fit_inputs(site, data, &checked, sites, columns)
    };
    let fit_inputs = poll_with_permit(&site.planning_permits, identify).await;
    let noise = Digest::of("cofit no null fit", &(site.history_secret(), scan.digest, fit_inputs));
    let objects = vec![(is_outdated || problem.is_some()).into()];
    let vote = |mut sum| async move {
        let object = |mut sum: SharedSum| async move { sum.sum_i64(objects).await };
        let find_fit =
            |mut sum| async move { site.null_fits.agreed(fit_inputs, noise, &mut sum).await };
        side_by_side(&mut sum, object, find_fit).await
    };
    let manifest = &data.manifest;
    let warn =
        |mut sum| async move { notices::gather(site, scan, manifest, warnings, &mut sum).await };
    let (mut notices, (objections, mut earlier_fit)) = side_by_side(sum, warn, vote).await;
    if objections != [0] {
        let problems = sum.all_gather(problem.unwrap_or_default().into_bytes()).await;
        let problem = problems.iter().find(|text| !text.is_empty());
        let problem = problem.map(|text| String::from_utf8_lossy(text).into());
        return Ok(problem.map_or(Verdict::Outdated, Verdict::Failed));
    }
    if let Some(source) = &scan.request.labels.source {
        let compare = async { has_inputs_of(source, site, sites, data, &checked.recipe) };
        let has_changed = !poll_with_permit(&site.planning_permits, compare).await;
        if sum.sum_i64(vec![has_changed.into()]).await != [0] {
            return Ok(Verdict::Failed(SourceInputs::CHANGED.into()));
        }
    }
    if let Some(failure) = super::genome_build::contradiction(site, scan, manifest, sum).await? {
        return Ok(Verdict::Failed(failure));
    }
    // All that follows opens exact totals. A dry run is in no history, so nothing would keep two of them
    // from differing by one person.
    if scan.request.dry_run {
        if was_checked && let Err(refusal) = count_voters(&columns?.0, sum).await {
            return Ok(Verdict::Refused(refusal.to_string()));
        }
        return Ok(Verdict::Admissible([checked.recipe.model.notices(), &notices].concat()));
    }
    if *sites == scan.request.sites
        && let Err(failure) = super::diploid::check_label_of_males(site, scan, data, sum).await
    {
        return Ok(Verdict::Failed(failure));
    }
    let known_separations = checked.recipe.separations.len();
    loop {
        let (mut fitted, pin) = columns?;
        if pinned.is_some_and(|pinned| pinned != pin) {
            return Err(INPUTS_CHANGED.into());
        }
        let refuse = |place: usize| {
            if pinned.is_none() && known_separations == 0 && *sites == scan.request.sites {
                note_refusal(site, &scan.request.id().0, &analysis.conditioning);
            }
            Verdict::Refused(recipe::unusable_for_conditioning(&analysis.conditioning[place]))
        };
        let withheld =
            first_withheld_conditioning(site, scan, (data, &fitted), &checked.voters, sites, sum);
        if let Some(place) = withheld.await? {
            return Ok(refuse(place));
        }
        // A fit that is reused has passed the test of suppliers on the same inputs.
        let needs_suppliers = !analysis.conditioning.is_empty()
            && absent_sites::applies(site)
            && earlier_fit.is_none();
        let (shared, admitted, unconditioned) = (&*data, &checked, &fitted);
        let pool = |mut sum| async move {
            pool_means(site, scan, shared, admitted, unconditioned, &mut sum).await
        };
        let find_suppliers = |mut sum| async move {
            let sets = supplier_sets(unconditioned, &site.charter().rules, &mut sum);
            poll_with_permit(&site.planning_permits, sets).await
        };
        let (means, suppliers) = match needs_suppliers {
            true => side_by_side(sum, pool, find_suppliers).await,
            false => (pool_means(site, scan, data, &checked, &fitted, sum).await, Vec::new()),
        };
        let conditioning_means = match means? {
            Ok(means) => means,
            Err(refusal) => return Ok(Verdict::Refused(refusal)),
        };
        let carries = has_carriers(analysis, data, &fitted)?;
        if let Some(place) = first_with_few_suppliers(&carries, &suppliers, sum).await {
            return Ok(refuse(place));
        }
        if !analysis.conditioning.is_empty() {
            note_use(site, &analysis.conditioning)?;
        }
        data.add_conditioning(analysis, &conditioning_means, &mut fitted)?;
        let fits = match earlier_fit.take().filter(|it| it.conditioning_means == conditioning_means)
        {
            Some(earlier) => {
                tracing::info!(scan = %scan.request.id(), "reuses the null fit of an earlier scan");
                Ok(earlier.models)
            }
            None => {
                let fits = fit_nulls(site, analysis, &fitted, consents(site, &checked), sum);
                poll_with_permit(&site.planning_permits, fits).await
            }
        };
        let (null_model, segment_models) = match fits {
            Ok(models) => models,
            Err(NullFitError::Separated(separation)) => {
                checked.recipe.separations.push(SeparatedFit { conditioning_means, separation });
                if was_checked {
                    return Ok(Verdict::Separated(Box::new(checked)));
                }
                columns = read(&checked.recipe);
                continue;
            }
            Err(error) if error.is_refusal() => return Ok(Verdict::Refused(error.to_string())),
            Err(error) => return Ok(Verdict::Failed(error.to_string())),
        };
        let mut cox = None;
        if analysis.is_cox() {
            let fit =
                CoxNull::fit(&null_model, &fitted, site.charter().rules.policy.has_checks(), sum);
            match poll_with_permit(&site.planning_permits, fit).await {
                Ok(null) => cox = Some(null),
                Err(error @ CoxError::NotShared) => return Ok(Verdict::Refused(error.to_string())),
                Err(error @ CoxError::NoMaximum) => return Ok(Verdict::Failed(error.to_string())),
            }
        }
        let permit = site.planning_permits.acquire().await;
        let digest = columns_digest(site, scan, &fitted);
        let pins = (pin, withdrawal_pin(site, scan.digest, data));
        let mine =
            ((digest, pins), [fitted.analysed_count() > 0, site.settings.allows_founder_variants]);
        if pinned.is_none() {
            kept_tables::discard(site, scan.digest)?;
        }
        data.keep(site, scan, digest, &fitted)?;
        let plane_inputs = planes::digests(site, scan, data)?;
        drop((fitted, permit));
        let (all, planes) = side_by_side(
            sum,
            |mut sum| async move { gather(mine, &mut sum).await },
            |mut sum| async move { planes::pin(scan, plane_inputs, &mut sum).await },
        )
        .await;
        let ((digests, pins), flags): ((Vec<_>, Vec<_>), Vec<_>) = all.into_iter().unzip();
        let (inputs, withdrawals) = pins.into_iter().unzip();
        let [contributing, founder_variants]: [SiteSet; 2] = [0, 1].map(|flag| {
            sites.iter().zip(&flags).filter(|it| it.1[flag]).map(|it| it.0.clone()).collect()
        });
        if checked.recipe.separations.len() == known_separations {
            let models = (null_model.clone(), segment_models.clone());
            let id = Digest::of("cofit null fit", &(&digests, &models));
            let conditioning_means = conditioning_means.clone();
            site.null_fits.remember(fit_inputs, &NullFit { id, conditioning_means, models });
        }
        let CheckedScan { mut recipe, voters, approvals, findings, .. } = checked;
        notices.extend(approvals);
        recipe.model.add_notices(notices);
        recipe.model.note_empty_sites(sites.difference(&contributing));
        return Ok(Verdict::Admitted(Box::new(Admitted {
            recipe,
            contributing,
            columns: digests,
            voters,
            conditioning_means,
            null_model,
            segment_models,
            inputs,
            details: cofit_core::Tagged(cofit_protocol::PlanDetails {
                founder_variants,
                source_scan: None,
                cox,
                dominant_sites: findings.0.dominant_sites,
                withheld_holders: findings.0.withheld_holders,
                withdrawals,
            }),
            planes: cofit_core::Tagged(planes),
        })));
    }
}

/// Returns whether this site allows results of a scan that are nearly its own.
fn consents(site: &GatewayState, checked: &CheckedScan) -> bool {
    site.settings.allows_founder_variants || checked.findings.0.dominant_sites.contains(&site.name)
}

/// Returns a digest of all that this site puts into a null fit and its tests. The genotypes stand for
/// the dosages of any conditioning variants.
fn null_fit_inputs(
    site: &GatewayState,
    data: &SiteData,
    checked: &CheckedScan,
    sites: &SiteSet,
    columns: Option<&Columns>,
) -> Digest {
    let public = (site.charter().fingerprint(), sites, checked.recipe.to_stored());
    Digest::of(
        "cofit inputs of a null fit",
        &(site.history_secret(), public, data.manifest.digest, columns, consents(site, checked)),
    )
}

/// Returns whether this site's `columns` are those that passed the checks, and are still allowed.
fn is_unchanged(
    site: &GatewayState,
    scan: &VerifiedScan,
    data: &SiteData,
    checked: &CheckedScan,
    columns: Result<Columns, String>,
) -> bool {
    let (analysis, id) = (&scan.request.analysis, scan.request.id());
    let now = columns.and_then(|columns| data.to_checked(analysis, columns));
    let now =
        now.map(|columns| fingerprint(&site.history_secret(), &id.0, data.people(), &columns));
    now.is_ok_and(|now| checked.fingerprints.get(&site.name) == Some(&now))
        && checked.recipe.model.has_formulas_of(&data.inputs.table)
        && recipe::disallowed_column(site, &checked.recipe.model).is_empty()
}

/// Returns the pooled mean dosage of each conditioning variant, for mean imputation of its missing
/// calls. The inner error is the refusal of a variant that the scan would withhold.
async fn pool_means(
    site: &GatewayState,
    scan: &VerifiedScan,
    data: &SiteData,
    checked: &CheckedScan,
    columns: &Columns,
    sum: &mut impl SecureSum,
) -> Result<Result<Vec<f64>, String>, DeclineReason> {
    let (analysis, freeze) = (&scan.request.analysis, &scan.freeze.record);
    let consents = consents(site, checked);
    let has_any = !analysis.conditioning.is_empty();
    let share_rule =
        has_any.then(|| absent_sites::share_rule(site, scan, columns, consents)).flatten();
    let share_rule = share_rule.as_ref();
    let means = in_lockstep(&analysis.conditioning, sum, |named, mut sum| async move {
        let sum = &mut sum;
        let (halved, rules) = (analysis.is_hemizygous(named.variant), &site.charter().rules);
        let mut mean = None;
        let holders = freeze.eligibility.holder_set(named.variant);
        if !checked.findings.0.withheld_holders.contains(&holders)
            && checked.voters.allow(rules.policy, &freeze.eligibility, &freeze.sites, named.variant)
        {
            let dosages = (named.variant, data.dosages(named)?);
            mean = mean_if_enough_carriers(dosages, halved, share_rule, columns, rules, sum).await;
        }
        // The variant passed the filter before the separated people were left out.
        if mean.is_none() && !checked.recipe.separations.is_empty() {
            mean = dosage_if_no_carriers(data.dosages(named)?, columns, sum).await;
            if mean.is_none() {
                let reason = recipe::unusable_for_conditioning(named);
                let among = "without the people whose case status the covariates predict exactly";
                return Ok(Err(format!("{among}, {reason}")));
            }
        }
        Ok::<_, DeclineReason>(mean.ok_or_else(|| recipe::unusable_for_conditioning(named)))
    });
    means.await.into_iter().collect()
}

/// Says for each conditioning variant whether this site analyses a carrier.
fn has_carriers(
    analysis: &Analysis,
    data: &SiteData,
    columns: &Columns,
) -> Result<Vec<bool>, String> {
    let count = |dosages| DosageCounts::of(&mut columns.of_analysed(dosages)).carriers();
    analysis.conditioning.iter().map(|named| Ok(count(data.dosages(named)?) > 0)).collect()
}

/// Fits the genome-wide null model, and one for each of the analysis's segments. If the policy has
/// checks, each fit includes the shared-covariate test.
async fn fit_nulls(
    site: &GatewayState,
    analysis: &Analysis,
    columns: &Columns,
    consents: bool,
    sum: &mut impl SecureSum,
) -> Result<(NullModel, Vec<NullModel>), NullFitError> {
    let rules = &site.charter().rules;
    let whole = match rules.policy.has_checks() {
        true => fit_null_if_shared(columns, rules, sum).await?,
        false => fit_null(columns, sum).await?,
    };
    // A source scan runs without the options, so they are applied after it.
    let whole = if analysis.options.polygenic { whole } else { whole.with_options(analysis) };
    let segments = fit_segments(site, analysis, &whole, columns, consents, sum).await?;
    Ok((whole, segments))
}

/// Fits the null model of each of the analysis's segments, given that of the `whole` genome.
pub(super) async fn fit_segments(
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
