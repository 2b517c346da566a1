//! The admission job, which applies the disclosure checks to several scans at once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cofit_core::defence::Defence;
use cofit_core::format::Stored;
use cofit_core::{Digest, SecureSum, SiteSet, in_lockstep};
use cofit_disclosure::checks::{
    self, Cause, CheckVerdict, History, Hold, ScanDefinition, Submission,
};
use cofit_protocol::history::{Basis, Candidate, CheckedScan, Decision, HistoryOutcome, Ruling};

use super::columns::SiteData;
use super::earlier_plans::EarlierPlans;
use super::earlier_variants::conditional_scans;
use super::history::{HistoryJobResult, HistoryRun, Interruption, unusable};
use super::near_duplicates::{self, Among, Comparisons};
use super::recipe::{self, ColumnPermission, Rejection};
use super::{
    DeclineReason, VerifiedScan, frozen_genotypes, missing_calls, registered, tested_genotypes,
};
use crate::ConsentRequest;

const NEEDS_CARRYING_OVER: &str = "the history of scans is from an earlier release of cofit, and \
    nothing is admitted until it has been carried over. An approver does that with \
    `cofit history rebuild`, which also checks this scan again";

/// A candidate whose signatures have been verified.
struct VerifiedCandidate<'a> {
    scan: &'a VerifiedScan,
    earlier_plans: EarlierPlans,
    /// The sites on which the scan would run. An approved scan's job may have more.
    sites: SiteSet,
    /// What an earlier job established, if the recipe comes from one.
    earlier: Option<CheckedScan>,
    /// The notices of the approvals under which an earlier release admitted it.
    earlier_notices: Vec<String>,
    is_approved: bool,
    /// Whether it came with an approval that no site accepted while its key was current, or with one of
    /// an earlier release's hold, whose recipe may leave out the wrong people, or after one by a former approver.
    has_lapsed: bool,
}

/// Decides on each of `candidates`, whose verified requests are `scans`.
pub(super) async fn decide(
    run: &HistoryRun<'_>,
    candidates: &[Candidate],
    scans: &[Arc<VerifiedScan>],
    sum: &mut impl SecureSum,
) -> Result<HistoryJobResult, Interruption> {
    let site = run.site;
    let applicants =
        candidates.iter().zip(scans).zip(accepted_approvals(run, candidates, sum).await);
    let applicants = applicants
        .map(|((candidate, scan), is_accepted)| verify(run, candidate, scan, is_accepted));
    let applicants: Vec<VerifiedCandidate> = applicants.collect::<Result<_, _>>()?;
    let freeze = &scans.first().ok_or("an admission needs a scan")?.freeze;
    run.audit(&format!("checking {} scans against the history", scans.len()))?;
    let manifest = frozen_genotypes(site, freeze).await?;
    // A scan that has run on other sites is checked alone, at the latest when its plan finds that
    // its columns are not those that were checked.
    let mut data = match &applicants[..] {
        [alone] => alone.earlier_plans.read_data(site, manifest, alone.scan, &alone.sites).await?.0,
        _ => SiteData::read(site, manifest)?,
    };
    let tested = Vec::from_iter(scans.iter().map(|scan| tested_genotypes::variants(&scan.request)));
    let tested = Vec::from_iter(&tested);
    let layout = &freeze.record.request.layout;
    let after_x = layout.autosomes.end.max(layout.x.end);
    data.missing_calls = Some((missing_calls::find(site, &data.manifest, &tested).await?, after_x));
    data.variant_sample =
        super::variant_sample::find(site, &data.manifest, &freeze.record.eligibility).await;
    data.holder_sets =
        freeze.record.eligibility.partial_holder_sets(&freeze.record.sites, run.sites);

    let is_used = |name: &String| {
        scans.iter().any(|scan| registered::is_covariate_of(&scan.request.analysis, name))
    };
    let shared = &data;
    let asked = Vec::from_iter(applicants.iter().map(|it| it.earlier.is_none().then_some(it.scan)));
    let ask = |mut sum| async move {
        in_lockstep(asked, &mut sum, |scan, mut sum| async move {
            Some(ColumnPermission::ask(site, shared, scan?, &mut sum).await)
        })
        .await
    };
    let permissions = registered::check_agreement_beside(site, is_used, ask, sum).await?;

    if scans.len() > 1 {
        super::column_comparison::read_ahead(site, &data, scans);
    }
    let asked = Vec::from_iter(applicants.iter().zip(permissions));
    let prepared = in_lockstep(asked, sum, |(applicant, permission), mut sum| async move {
        let plans = &applicant.earlier_plans;
        let Some(permission) = permission else {
            return Ok(applicant.earlier.clone().expect("every other scan has asked"));
        };
        recipe::for_scan(site, shared, applicant.scan, permission, plans, run.sites, &mut sum)
            .await
            .map(CheckedScan::new)
    })
    .await;
    let _reservation = data.reserve_columns(&run.sender.link, columns_held(&prepared))?;
    let mut submissions = BTreeMap::new();
    for (place, (applicant, checked)) in applicants.iter().zip(&prepared).enumerate() {
        let (Ok(checked), false) = (checked, applicant.has_lapsed) else { continue };
        data.fetch_genotypes(site, &checked.recipe).await?;
        submissions.insert(place, submission(run, applicant, checked));
    }
    // The lock is taken only once every site has read its files. The rounds so far show that for all
    // but dosages and consents.
    let has_read_more = |it: &VerifiedCandidate| {
        let analysis = &it.scan.request.analysis;
        it.earlier.is_some() || !analysis.conditioning.is_empty() || analysis.options.site_pcs > 0
    };
    if applicants.iter().any(has_read_more) {
        sum.sum_i64(vec![0]).await;
    }

    let has_earlier_scans = run.job.has_earlier_scans || site.has_earlier_history();
    let lacks_earlier_scans = |history: &History| has_earlier_scans && !history.carried_over();
    let requests =
        Vec::from_iter(submissions.keys().map(|&place| (place, &applicants[place].scan.request)));
    let compares_variants = near_duplicates::applies(site)
        && requests.iter().any(|(_, it)| !it.analysis.conditioning.is_empty());
    let keeps_dry_runs = checks::is_dry_run_of_study(submissions.values());
    // Only the history says which earlier variants are needed, and it is released while they are read.
    let mut comparisons = Comparisons::default();
    let (mut history, must_wait) = loop {
        let (history, must_wait) = run.history_and_vote(lacks_earlier_scans, sum).await?;
        let recorded = (compares_variants && !must_wait).then(|| conditional_scans(&history));
        let Some(recorded) = recorded.filter(|it| comparisons.recorded.as_ref() != Some(it)) else {
            break (history, must_wait);
        };
        drop(history);
        let recipe = |place: usize| {
            let takes_part = applicants[place].sites.contains(&site.name);
            prepared[place].as_ref().ok().filter(|_| takes_part).map(|checked| &checked.recipe)
        };
        comparisons =
            Comparisons::count(run, &data, recorded, &requests, keeps_dry_runs, recipe, sum)
                .await?;
    };
    data.unlisted_neighbours =
        comparisons.earlier.unlisted_neighbours(requests.iter().map(|it| it.1));
    // Who is analysed has not been checked yet, so the variants are first compared among everyone.
    let mut refusals = comparisons.refusals(site, Among::Everyone, |_| true, sum).await;
    submissions.retain(|place, _| !refusals.contains_key(place));

    let (places, submissions): (Vec<_>, Vec<_>) = submissions.into_iter().unzip();
    let (mut verdicts, mut record) = (BTreeMap::new(), None);
    if !must_wait && !submissions.is_empty() {
        super::lost_values::restore(run, &history, &data).await?;
        let consortium = site.consortium(run.sites);
        let admissions = checks::admit(&consortium, &mut history, &data, &submissions, sum).await;
        let admissions = admissions.map_err(unusable)?;
        verdicts.extend(places.into_iter().zip(admissions.decisions));
        record = admissions.record;
    }

    // Dry runs leave no history, so two of them could ask about people who differ by one.
    let will_run = |place: usize| {
        let verdict = verdicts.get(&place).map(|it| &it.verdict);
        matches!(verdict, Some(CheckVerdict::Admitted(_)))
            && !applicants[place].scan.request.dry_run
    };
    refusals.extend(comparisons.refusals(site, Among::Analysed(&history), will_run, sum).await);

    let mut warnings = String::new();
    let is_stopped = |result: &checks::CheckResult| match &result.verdict {
        CheckVerdict::Held(hold) => !hold.cause.findings().is_empty(),
        verdict => matches!(verdict, CheckVerdict::Refused(_)),
    };
    if let Some((&place, _)) = verdicts.iter().find(|(_, result)| is_stopped(result)) {
        let VerifiedCandidate { scan, sites, .. } = &applicants[place];
        warnings = super::notices::about_sample_ids(site, scan, &data, sites, sum).await;
    }

    let mut decisions = Vec::new();
    for (place, (applicant, checked)) in applicants.into_iter().zip(prepared).enumerate() {
        let verdict = verdicts.remove(&place);
        let checked = refusals.remove(&place).map(Rejection::Refused).map_or(checked, Err);
        let ruling = match checked.map(|checked| (checked, verdict)) {
            _ if applicant.has_lapsed => Ruling::ApprovalLapsed,
            Err(Rejection::Refused(reason)) => Ruling::Refused(reason),
            Err(Rejection::Failed(reason)) => Ruling::Failed(reason),
            Ok((_, None)) => Ruling::Waiting(NEEDS_CARRYING_OVER.into()),
            Ok((checked, Some(decision))) => ruling(run, &applicant, checked, decision, &warnings)?,
        };
        run.sender.audit(&format!("checks of {}: {ruling}", applicant.scan.request.id()));
        decisions.push(Decision { scan: applicant.scan.digest, sites: applicant.sites, ruling });
    }
    Ok((record, HistoryOutcome::Decided(decisions)))
}

/// Returns the most columns whose values the checks hold at once: those of the widest few scans, and
/// every scan's conditioning variants.
fn columns_held(prepared: &[Result<CheckedScan, Rejection>]) -> usize {
    let models = || prepared.iter().flatten().map(|checked| &checked.recipe.model);
    let mut widths =
        Vec::from_iter(models().map(|m| m.column_count() * m.analysis().checked_copies()));
    widths.sort_unstable();
    let conditioning = models().flat_map(|model| &model.analysis().conditioning);
    let variants = BTreeSet::from_iter(conditioning.map(|named| named.variant));
    widths.iter().rev().take(checks::MAX_SCANS_AT_ONCE).sum::<usize>() + variants.len()
}

/// Returns, for each candidate, whether some site of the job accepted its approval while the
/// approver's key was current. A site that was away at the time takes the others' word for that.
async fn accepted_approvals(
    run: &HistoryRun<'_>,
    candidates: &[Candidate],
    sum: &mut impl SecureSum,
) -> Vec<bool> {
    if !candidates.iter().any(|candidate| matches!(candidate.basis, Basis::Approval(..))) {
        return vec![false; candidates.len()];
    }
    let is_accepted = |candidate: &Candidate| match &candidate.basis {
        Basis::Approval(approval, _) => {
            run.site.accept_approval(approval) || !Defence::Approvers.is_enabled()
        }
        Basis::Request | Basis::Separation(_) | Basis::EarlierAdmission(_) => false,
    };
    let mine = candidates.iter().map(|candidate| is_accepted(candidate).into()).collect();
    sum.sum_i64(mine).await.into_iter().map(|sites| sites > 0).collect()
}

/// Verifies what a candidate is based on, and writes its request and any approval that `is_accepted`
/// to the audit log.
fn verify<'a>(
    run: &HistoryRun,
    candidate: &Candidate,
    scan: &'a VerifiedScan,
    is_accepted: bool,
) -> Result<VerifiedCandidate<'a>, DeclineReason> {
    let (charter, id) = (run.site.charter(), scan.request.id());
    run.site.check_not_cancelled(scan.digest)?;
    let mut has_lapsed = false;
    let mut earlier_notices = Vec::new();
    let (sites, earlier) = match &candidate.basis {
        Basis::Request => (run.sites.clone(), None),
        Basis::EarlierAdmission(admission) => {
            let update = admission.verify_published(charter).map_err(|e| e.to_string())?;
            let decision =
                update.into_decision(scan.digest).filter(|_| admission.is_from_earlier_release());
            let Some(Decision { ruling: Ruling::Admitted(checked), .. }) = decision else {
                return Err("the record is no earlier release's admission of this scan".into());
            };
            earlier_notices = checked.approvals;
            (run.sites.clone(), None)
        }
        Basis::Separation(plan) if plan.is_from_earlier_release() => {
            return Err("an earlier release of cofit found this separation".into());
        }
        Basis::Separation(plan) => {
            let plan = plan.verify(charter).map_err(|e| e.to_string())?;
            match plan.verdict {
                cofit_protocol::Verdict::Separated(checked) if plan.scan == scan.digest => {
                    (plan.sites, Some(*checked))
                }
                _ => return Err("the plan leaves nobody out of this scan".into()),
            }
        }
        Basis::Approval(approval, hold) => {
            let approver = match approval.approver_of(&candidate.request, charter) {
                Err(_) if !Defence::Approvers.is_enabled() => "nobody",
                approver => approver?,
            };
            let update = hold.verify_published(charter).map_err(|e| e.to_string())?;
            let decision =
                update.into_decision(scan.digest).filter(|_| hold.digest() == approval.body.hold);
            let Some(Decision { ruling: Ruling::Held(cause, mut checked), sites, .. }) = decision
            else {
                return Err("the approval does not name a hold of this scan".into());
            };
            // The rest of a hold's text says what can be done about it.
            let cause = cause.split(", so ").next().unwrap_or_default();
            let notice = format!("{approver} ({}), after it was {cause}", approval.body.reason);
            if is_accepted {
                run.sender.audit(&format!("scan {id} was approved by {notice}"));
            }
            has_lapsed = !is_accepted
                || hold.is_from_earlier_release()
                || Defence::Approvers.is_enabled()
                    && !checked.has_valid_approvals(&candidate.request, charter);
            checked.add_approval(approval, &notice);
            (sites, Some(*checked))
        }
    };
    let is_requested = scan.request.may_run_on(&sites) && sites.is_subset(run.sites);
    if !is_requested && Defence::AsRequested.is_enabled() {
        return Err("the analyst did not ask for this site set".into());
    }
    let earlier_plans = EarlierPlans::verify(run.site, scan, &candidate.earlier_plans)?;
    run.sender.audit(&format!("admission of {}", scan.description));
    let is_approved = matches!(candidate.basis, Basis::Approval(..));
    Ok(VerifiedCandidate {
        scan,
        earlier_plans,
        sites,
        earlier,
        earlier_notices,
        is_approved,
        has_lapsed,
    })
}

/// Identifies what a site consents to: one scan and its approved pairs, on the data on which it was approved.
fn consent_subject(checked: &CheckedScan) -> Digest {
    let pairs = checked.findings.0.approved.iter().filter(|it| it.check == checks::Check::Pair);
    Digest::of("cofit consent to a scan", &(&checked.fingerprints, Vec::from_iter(pairs)))
}

fn submission(
    run: &HistoryRun,
    applicant: &VerifiedCandidate,
    checked: &CheckedScan,
) -> Submission {
    let request = &applicant.scan.request;
    let findings = checked.findings.0.approved.clone();
    // Without an approval as its basis, the scan has just had people left out by its null fit.
    let before_separation = || {
        let mut recipe = checked.recipe.clone();
        recipe.separations.pop();
        recipe.to_stored()
    };
    let approval = (!findings.is_empty()).then(|| checks::ApprovedHold {
        fingerprints: checked.fingerprints.clone(),
        recipe: (!applicant.is_approved).then(before_separation),
        findings,
        consent: run.site.consents_to(consent_subject(checked)),
    });
    let (recipe, sites) = (checked.recipe.to_stored(), applicant.sites.clone());
    let scan = ScanDefinition { id: request.id().0, recipe, sites };
    let variants = checks::TestedVariants::new(
        applicant.scan.freeze.record.request.list,
        tested_genotypes::variants(request).iter(),
    );
    let scores = tested_genotypes::scores(run.site, applicant.scan);
    let study = request.study().map(|place| place.plan);
    Submission { scan, variants, scores, study, dry_run: request.dry_run, approval }
}

/// Turns the verdict of the checks into a ruling, and asks this site's operator for any consent.
/// A hold or a refusal ends with the sites' `warnings` about their sample ids.
fn ruling(
    run: &HistoryRun,
    applicant: &VerifiedCandidate,
    mut checked: CheckedScan,
    result: checks::CheckResult,
    warnings: &str,
) -> Result<Ruling, DeclineReason> {
    let checks::CheckResult { verdict, fingerprints, covered, .. } = result;
    if applicant.is_approved && fingerprints != checked.fingerprints {
        return Ok(Ruling::ApprovalLapsed);
    }
    checked.fingerprints = fingerprints;
    let id = applicant.scan.request.id();
    Ok(match verdict {
        CheckVerdict::Admitted(voters) => {
            let earlier = applicant.earlier_notices.iter().cloned();
            for notice in earlier.chain(covered.iter().map(ToString::to_string)) {
                run.sender.audit(&format!("scan {id}: {notice}"));
                checked.approvals.extend((!checked.approvals.contains(&notice)).then_some(notice));
            }
            checked.findings.0.dominant_sites = result.dominant_sites;
            checked.findings.0.withheld_holders = result.withheld_holders;
            checked.findings.0.close_differences = result.close_differences;
            Ruling::Admitted(Box::new(CheckedScan { voters, ..checked }))
        }
        CheckVerdict::Deferred => Ruling::Deferred,
        CheckVerdict::Failed(reason) => Ruling::Failed(reason),
        CheckVerdict::Refused(reason) => Ruling::Refused(reason + warnings),
        CheckVerdict::Held(hold) => match &hold {
            Hold { cause: Cause::EarlierScan(_), .. } => Ruling::Waiting(hold.to_string()),
            Hold { cause: Cause::Consent { sites, absent }, .. } => {
                if sites.contains(&run.site.name) {
                    let (scan, approvals) =
                        (&applicant.scan.description, checked.approvals.join("; "));
                    let variants = tested_genotypes::variants(&applicant.scan.request).count();
                    let description = format!(
                        "{scan}; variants: {variants}; {approvals}. Its results could expose this site's own sums, or one of its participants"
                    );
                    let request = ConsentRequest {
                        name: id.0.clone(),
                        subject: consent_subject(&checked),
                        description,
                        context: cofit_core::Tagged(crate::consent::ConsentContext {
                            study: applicant.scan.request.study().map(|place| place.name),
                        }),
                    };
                    run.site.ask_for_consent(&request)?;
                }
                let remedy = match absent.is_empty() {
                    true => format!(
                        "Each one's operator does so with `cofit history consent --config FILE {id}`"
                    ),
                    false => {
                        format!("Once all sites are ready, `cofit scan resume {id}` asks them")
                    }
                };
                Ruling::Waiting(format!("{hold}. {remedy}"))
            }
            _ => {
                if hold.approval_lapsed {
                    checked.approvals.clear();
                    checked.findings = cofit_core::Tagged::default();
                }
                checked.findings.0.open = hold.cause.findings();
                Ruling::Held(format!("{hold}{warnings}"), Box::new(checked))
            }
        },
    })
}
