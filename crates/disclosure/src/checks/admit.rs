//! The admission job, which checks many scans in a number of rounds that does not grow with them.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::{Digest, SecureSum, SiteSet, side_by_side};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::approval::Check;
use super::column::{ColumnSource, Role};
use super::controls;
use super::coverage::approved_distances;
use super::decide::{CheckTotals, JobVerdicts, decide};
use super::differences::{CloseDifference, close_differences};
use super::distance::{Classes, Distances, cases, combinations, polygenic, subtraction, unlisted};
use super::dominance::dominated_pairs;
use super::evaluate::Evaluator;
use super::former_sites;
use super::history::{
    Body, EntryRef, Event, History, HistoryEntry, HistoryError, HistoryRecord, PrivatePart, View,
};
use super::holders::withheld_holders;
use super::job::{CheckJob, Pass, Submission, Target};
use super::levels::{self, Comparison};
use super::listed_pairs::list_pairs;
use super::messages::{encode, gather_within};
use super::outlier::find_outliers;
use super::pair::{Comparer, Pairs};
use super::repeated_options;
use super::share::{Shares, find_exposures};
use super::study::{decide_deferred, is_dry_run_of_study, list_holds};
use super::verdict::{Cause, CheckResult, CheckVerdict, Hold};
use super::versions;
use crate::Consortium;

/// About how much a [`ClosingStatement`] takes for each scan and for each new entry.
const CLOSING_BYTES_PER_ITEM: usize = 48;

/// The result of an admission job, which is the same at every site.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Admissions {
    /// The decision on each scan, in the order of submission.
    pub decisions: Vec<CheckResult>,
    /// What the job added to the history, if anything. This site has stored it. No admitted scan
    /// may run before all sites have signed that they did so too.
    pub record: Option<HistoryRecord>,
}

/// What each site tells the others at the end of the job.
#[derive(Serialize, Deserialize)]
struct ClosingStatement {
    /// For each scan, the site's fingerprint, and whether its verdict [names the site](is_named).
    scans: Vec<(Digest, bool)>,
    part: ByteBuf,
}

/// Checks `submissions` against the history and each other, and adds the admitted columns to it.
///
/// The sites must have the same records, as after [`agree`](super::agree).
/// The future computes for seconds between its rounds, so it needs a thread that may block.
///
/// # Errors
///
/// Fails at this site alone if it cannot use its history. The job must then be abandoned.
pub async fn admit(
    consortium: &Consortium<'_>,
    history: &mut History,
    source: &impl ColumnSource,
    submissions: &[Submission],
    sum: &mut impl SecureSum,
) -> Result<Admissions, HistoryError> {
    let mut all =
        check_together(consortium, history, source, submissions, Pass::Decision, sum).await?;
    if is_dry_run_of_study(submissions.iter()) {
        decide_deferred(consortium, history, source, submissions, &mut all.decisions, sum).await?;
    }
    list_holds(consortium, history, source, submissions, &mut all.decisions, sum).await?;
    Ok(all)
}

/// Runs every check once on all `submissions`, and records those that are admitted and are no dry runs.
pub(super) async fn check_together(
    consortium: &Consortium<'_>,
    history: &mut History,
    source: &impl ColumnSource,
    submissions: &[Submission],
    pass: Pass,
    sum: &mut impl SecureSum,
) -> Result<Admissions, HistoryError> {
    let view = View::of(history);
    if view.needs_rebuild {
        return Err(HistoryError::WrongKey);
    }
    let evaluator = Evaluator::new(consortium, history, &view, source)?;
    let scans: Vec<_> = submissions.iter().map(|submission| &submission.scan).collect();
    let evaluated = evaluator.scans(&scans, sum).await?;
    let job =
        CheckJob::new(consortium, &view, submissions, &evaluated, &evaluator, pass, sum).await;

    if let Some(values) = &evaluator.values {
        let new = job.columns.iter().map(|column| column.summary.digests.used);
        values.retain(view.stored_digests().chain(new))?;
    }

    // A check pools totals only for the scans that have passed those before it.
    let outside = former_sites::outside_job(&job, sum).await?;
    let mut pairs = Pairs::sum(&job, &outside, sum).await;
    let mut listed_pairs = list_pairs(&job, &pairs, &evaluator, sum).await;
    let approved_distances = &approved_distances(&job, &pairs, sum).await;
    let mut evidence = CheckTotals {
        pairs: &pairs,
        listed_pairs: &listed_pairs,
        approved_distances,
        distances: None,
        outliers: None,
        shares: None,
        combinations: &Default::default(),
        subtractions: &Default::default(),
        refitted: &BTreeMap::new(),
        beside_unlisted: &BTreeMap::new(),
        close_among_called: &BTreeSet::new(),
        close_levels: &BTreeSet::new(),
    };
    let distances = match &evaluator.values {
        Some(values) => {
            let columns = passing_columns(&job, evidence);
            Some(Distances::sum(&job, &pairs, &columns, &evaluator, values, sum).await?)
        }
        None => None,
    };
    evidence.distances = distances.as_ref();
    let columns = passing_columns(&job, evidence);
    let tested = with_site_covariates(&job, &columns);
    let outliers = find_outliers(&job, &pairs, tested, evaluator.values.as_ref(), sum).await;
    evidence.outliers = Some(&outliers);
    let (shares, mut unequal) = {
        let (job, pairs, evaluator, weighed) =
            (&job, &pairs, &evaluator, &columns_to_weigh(&job, evidence));
        side_by_side(
            sum,
            |mut sum| async move {
                find_exposures(job, pairs, weighed.clone(), evaluator, &mut sum).await
            },
            |mut sum| async move {
                versions::isolating(job, pairs, weighed, approved_distances, evaluator, &mut sum)
                    .await
            },
        )
        .await
    };
    let weighed = columns_to_weigh(&job, evidence);
    let no_classes = Classes::default();
    let classes = distances.as_ref().map_or(&no_classes, |it| &it.classes);
    controls::add_isolating(&job, &pairs, &weighed, classes, &evaluator, &mut unequal, sum).await;
    let mut options = repeated_options::isolating(&job, &pairs, &weighed, &evaluator, sum).await;
    options.retain(|pair, _| !unequal.few_sites.contains(pair));
    let isolating = unequal.few_sites.iter().chain(&unequal.few_people).chain(options.keys());
    if isolating.clone().next().is_some() {
        pairs.note_isolating(isolating.copied());
        (pairs.close_versions, pairs.repeated_options) = (unequal.few_people, options);
        pairs.close_controls = unequal.of_controls;
        listed_pairs = list_pairs(&job, &pairs, &evaluator, sum).await;
    }
    let inputs = subtraction::Inputs {
        job: &job,
        pairs: &pairs,
        columns: &weighed,
        classes,
        shares: &shares,
        holder_sets: source.holder_sets(),
        evaluator: &evaluator,
    };
    let (mut dominated, subtractions) = side_by_side(
        sum,
        |mut sum| async move {
            dominated_pairs(
                inputs.job,
                inputs.pairs,
                inputs.columns,
                None,
                inputs.evaluator,
                source,
                &mut sum,
            )
            .await
        },
        |mut sum| async move { subtraction::subtract(inputs, &mut sum).await },
    )
    .await;
    let mut subtractions = subtractions?;
    if !subtractions.summands.is_empty() {
        let summands = Some(&subtractions.summands);
        dominated.extend(
            dominated_pairs(&job, &pairs, &weighed, summands, &evaluator, source, sum).await,
        );
    }
    let shown = cases::shown_by_cases(&job, &pairs, &weighed, &evaluator, sum).await?;
    pairs.shown_by_cases = shown.pairs.keys().copied().collect();
    for (pair, exposure) in shown.pairs {
        dominated.entry(pair).and_modify(|known| known.add(exposure)).or_insert(exposure);
    }
    for (column, sets) in shown.rests_on {
        subtractions.rests_on.entry(column).or_default().extend(sets);
    }
    if !dominated.is_empty() || !subtractions.exposing.is_empty() {
        pairs.note_isolating(dominated.keys().copied());
        pairs.dominated = dominated;
        pairs.note_remainders(&subtractions);
        listed_pairs = list_pairs(&job, &pairs, &evaluator, sum).await;
    }
    let has_holder_sets = !source.holder_sets().is_empty();
    let comparison =
        Comparison { job: &job, pairs: &pairs, classes, has_holder_sets, evaluator: &evaluator };
    let close_levels = levels::compare(comparison, &weighed, sum).await;
    let evidence = CheckTotals {
        subtractions: &subtractions,
        pairs: &pairs,
        listed_pairs: &listed_pairs,
        approved_distances,
        distances: distances.as_ref(),
        outliers: Some(&outliers),
        shares: Some(&shares),
        beside_unlisted: &unlisted::beside_unlisted(&job, source),
        close_among_called: &unequal.among_called,
        close_levels: &close_levels.failed,
        combinations: &combinations::isolating(&job, &pairs, &columns, &evaluator, sum).await?,
        refitted: &polygenic::refitted(&job, &pairs, &columns, &evaluator, sum).await,
    };
    let mut outcome = decide(&job, evidence);
    let close = close_differences(&job, &pairs, &mut outcome, &evaluator, sum).await?;
    let mut withheld = withheld_holders(
        &job,
        &pairs,
        &outcome,
        &close_levels.counts,
        source.holder_sets(),
        &evaluator,
        sum,
    )
    .await?;
    for (&column, sets) in &subtractions.withheld {
        let has_passed = outcome.standings[column].as_ref().is_some_and(|it| it.voters.is_some());
        if let Some(scan) = job.columns[column].scan.filter(|_| has_passed) {
            withheld.entry(scan).or_default().extend(sets);
        }
    }

    let mut body = Body::new(consortium, history.next_number(), Event::Admission);
    let (mut part, max_consents) = enter_columns(&job, &pairs, &shares, &outcome, &mut body);
    if !view.withdrawals_in_ledger {
        part.withdrawals =
            Some(view.withdrawals.map_or_else(|| evaluator.withdrawals(), <[_]>::to_vec));
    }
    let has_record = submissions.iter().any(|submission| !submission.dry_run)
        && (!body.entries.is_empty() || max_consents > 0);
    let scans = evaluated.iter().enumerate();
    let report = ClosingStatement {
        scans: scans
            .map(|(i, scan)| (scan.fingerprint, is_named(&job, &pairs, &shares, &outcome, i)))
            .collect(),
        part: if has_record { history.seal(&part, &body, max_consents) } else { ByteBuf::new() },
    };
    let usual_bytes = CLOSING_BYTES_PER_ITEM * (4 + submissions.len() + body.entries.len())
        + encode(&part.extents).len();
    let reports = gather_within(report, usual_bytes, sum).await?;
    if reports.iter().any(|report| report.scans.len() != submissions.len()) {
        return Err(HistoryError::Peer);
    }
    let decisions = decisions(&job, outcome, &withheld, &close, &reports);
    let parts = reports.into_iter().map(|report| report.part).collect();
    let record = has_record.then(|| history.commit(body, parts)).transpose()?;
    Ok(Admissions { decisions, record })
}

/// Returns the columns of the scans that would be admitted on this evidence, or those of all in a listing.
fn passing_columns(job: &CheckJob, evidence: CheckTotals) -> Vec<usize> {
    let scans = job.scans.iter().zip(decide(job, evidence).verdicts);
    let passing = scans.filter(|(_, verdict)| {
        job.pass == Pass::Listing || matches!(verdict, CheckVerdict::Admitted(_))
    });
    passing.flat_map(|(scan, _)| scan.columns.clone()).collect()
}

/// Returns the sorted `passing` columns and every scan's site covariates, which each site tests for outliers alone.
/// A held scan's other columns are not tested, since their moments less an earlier scan's could be one site's own.
fn with_site_covariates(job: &CheckJob, passing: &[usize]) -> Vec<usize> {
    let is_tested =
        |at: &usize| passing.binary_search(at).is_ok() || job.columns[*at].spec.role.is_local();
    (0..job.columns.len()).filter(is_tested).collect()
}

/// Returns the columns for the share check: those of the scans that would be admitted, and those without
/// an outlier in the scans that only outliers hold. A column's weight could show an outlier's size.
fn columns_to_weigh(job: &CheckJob, evidence: CheckTotals) -> Vec<usize> {
    let is_clean =
        |column: &usize| evidence.outliers.and_then(|it| it.found.get(column)) == Some(&false);
    let mut columns = Vec::new();
    for (scan, verdict) in job.scans.iter().zip(decide(job, evidence).verdicts) {
        match verdict {
            CheckVerdict::Admitted(_) => columns.extend(scan.columns.clone()),
            CheckVerdict::Held(Hold { cause: Cause::Outlier { .. }, .. }) => {
                columns.extend(scan.columns.clone().filter(is_clean));
            }
            _ if job.pass == Pass::Listing => {
                let is_approved =
                    |&at: &usize| scan.is_exempt_from(Check::Outlier, Some(&job.columns[at].spec));
                columns.extend(scan.columns.clone().filter(|it| is_clean(it) || is_approved(it)));
            }
            _ => {}
        }
    }
    columns
}

/// Adds the admitted columns to `body`. Returns this site's part, and the most consents that any
/// site's part can hold.
fn enter_columns(
    job: &CheckJob,
    pairs: &Pairs,
    shares: &Shares,
    outcome: &JobVerdicts,
    body: &mut Body,
) -> (PrivatePart, usize) {
    let mut part = PrivatePart { fills_by_site: true, ..PrivatePart::default() };
    let mut references = BTreeMap::new();
    for (index, column) in job.columns.iter().enumerate() {
        let Some(standing) = &outcome.standings[index] else { continue };
        // A repeat needs an entry too unless it is a duplicate, or the version that was scanned
        // between two rebuilds would be forgotten.
        let mut totals = pairs.column(index);
        for &(_, group) in pairs.site_sets.split_groups.range((index, 0)..(index + 1, 0)) {
            totals.nonzero[group] = totals.nonzero[group].min(1);
        }
        let known = totals.duplicate_of.map(|entry| &job.view.entries[entry]);
        let known = known.filter(|known| {
            // Release 0.2.0 did not note a dominated group, so its entry can have higher counts.
            let is_counted_alike =
                known.body.groups == body.groups && known.entry.nonzero == totals.nonzero;
            is_counted_alike
                && known.entry.standing == *standing
                && known.voters() == standing.voters.as_ref()
        });
        let here = body.entries.iter().position(|entry| {
            let scan = entry.scan.map(|scan| &body.scans[scan]);
            entry.standing == *standing
                && job.has_definition(index, &entry.spec, scan)
                && job.is_within(index, entry.scan.map(|scan| &part.extents[scan]))
        });
        let duplicate = known.map(|known| known.reference()).or(here.map(EntryRef::Here));
        let is_approved = belongs_to_approval(job, outcome, index)
            || may_get_consent(job, shares, outcome, index);
        let duplicate = duplicate.filter(|_| !is_approved);
        references.insert(index, duplicate.unwrap_or(EntryRef::Here(body.entries.len())));
        if duplicate.is_none() {
            let scan = job.scan_of(index).map(|scan| {
                if body.scans.last() != Some(&scan.submission.scan) {
                    body.scans.push(scan.submission.scan.clone());
                    part.extents.push(scan.submission.variants.extent());
                }
                let position = body.scans.len() - 1;
                // A scan that another's approval covers has no variants beyond that one's.
                if scan.is_approved && is_approved {
                    part.variants
                        .entry(position)
                        .or_insert_with(|| scan.submission.variants.clone());
                }
                position
            });
            let (spec, standing) = (column.spec.clone(), standing.clone());
            body.entries.push(HistoryEntry { scan, spec, nonzero: totals.nonzero, standing });
            part.digests.push(Some(column.summary.digests));
        }
    }
    let mut consents = BTreeSet::new();
    let mut max_consents = 0;
    for of_scan in &outcome.consent_pairs {
        if of_scan.first().is_some_and(|(column, _)| references.contains_key(column)) {
            max_consents += of_scan.len();
            consents.extend(objections(job, pairs, of_scan).map(|(column, target)| {
                let other = match target {
                    Target::Zero => EntryRef::Zero,
                    Target::Entry(index) => job.view.entries[index].reference(),
                    Target::Column(index) => references[&index],
                };
                (references[&column], other)
            }));
        }
    }
    for (column, exposure) in (0..job.scans.len()).flat_map(|scan| shares.of(job, scan)) {
        if let Some(&reference) = references.get(&column).filter(|_| exposure.is_approved) {
            max_consents += 1;
            consents.extend(exposure.needs_my_consent.then_some((reference, EntryRef::Zero)));
        }
    }
    part.consents = consents.into_iter().collect();
    (part, max_consents)
}

/// Returns whether a column rests on an approval, or says who is analysed in a scan that has one.
/// Such a column always gets an entry, so that one record says what the approval covers.
fn belongs_to_approval(job: &CheckJob, outcome: &JobVerdicts, column: usize) -> bool {
    let is_approved = |column: usize| {
        let (standing, spec) = (outcome.standings[column].as_ref(), &job.columns[column].spec);
        standing.is_some_and(|s| s.outliers_approved || s.has_approved_distance(spec))
    };
    match job.columns[column].spec.role {
        Role::Analysed => job.scan_of(column).is_some_and(|s| s.columns.clone().any(is_approved)),
        _ => is_approved(column),
    }
}

/// Returns whether some site may record a consent to a column. Such a column always gets an entry,
/// whose scan says which variants the consent covers.
fn may_get_consent(job: &CheckJob, shares: &Shares, outcome: &JobVerdicts, column: usize) -> bool {
    job.columns[column].scan.is_some_and(|scan| {
        outcome.consent_pairs[scan].iter().any(|pair| pair.0 == column)
            || shares.of(job, scan).any(|(exposed, it)| exposed == column && it.is_approved)
    })
}

/// Returns those of the `candidates` to which this site objects, by the consents already in the history.
fn objections(
    job: &CheckJob,
    pairs: &Pairs,
    candidates: &[(usize, Target)],
) -> impl Iterator<Item = (usize, Target)> {
    candidates.chunk_by(|a, b| a.0 == b.0).flat_map(move |of_one_column| {
        let comparer = Comparer::new(job, of_one_column[0].0);
        of_one_column.iter().copied().filter(move |it| pairs.is_objected_to_here(&comparer, it.1))
    })
}

/// Returns whether a scan is admitted although it is nearly this site's own, or is held for want of its consent, or
/// would need that once approved.
fn is_named(
    job: &CheckJob,
    pairs: &Pairs,
    shares: &Shares,
    outcome: &JobVerdicts,
    scan: usize,
) -> bool {
    if let CheckVerdict::Admitted(_) = outcome.verdicts[scan] {
        return shares.of(job, scan).any(|(_, it)| it.is_nearly_mine);
    }
    if matches!(&outcome.verdicts[scan], CheckVerdict::Held(hold) if !hold.cause.findings().is_empty())
    {
        return objections(job, pairs, &outcome.pairs_of_sites[scan]).next().is_some()
            || shares.of(job, scan).any(|(_, it)| it.needs_my_consent);
    }
    let objects = objections(job, pairs, &outcome.consent_pairs[scan]).next().is_some();
    objects && !job.scans[scan].has_consent() || shares.withholds_consent(job, scan)
}

/// Completes the verdicts with what the sites reported.
fn decisions(
    job: &CheckJob,
    JobVerdicts { verdicts, covered, .. }: JobVerdicts,
    withheld: &BTreeMap<usize, BTreeSet<u16>>,
    close: &BTreeMap<usize, BTreeSet<CloseDifference>>,
    reports: &[ClosingStatement],
) -> Vec<CheckResult> {
    let decision = |(index, mut verdict): (usize, CheckVerdict)| {
        let answers =
            || job.consortium.sites.iter().cloned().zip(reports.iter().map(|r| r.scans[index]));
        let named = answers().filter(|(_, (_, is))| *is).map(|(site, _)| site).collect();
        let mut dominant_sites = SiteSet::default();
        match &mut verdict {
            CheckVerdict::Held(Hold { cause: Cause::Consent { sites, .. }, .. }) => *sites = named,
            CheckVerdict::Held(hold) => hold.sites = named,
            CheckVerdict::Admitted(_) => dominant_sites = named,
            _ => {}
        }
        let in_scan =
            answers().filter(|(site, _)| job.scans[index].submission.scan.sites.contains(site));
        CheckResult {
            verdict,
            dominant_sites,
            withheld_holders: withheld.get(&index).into_iter().flatten().copied().collect(),
            close_differences: close.get(&index).into_iter().flatten().cloned().collect(),
            covered: covered[index].clone(),
            fingerprints: in_scan.map(|(site, (digest, _))| (site, digest)).collect(),
        }
    };
    verdicts.into_iter().enumerate().map(decision).collect()
}
