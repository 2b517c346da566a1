//! The scans and columns of one admission job, beside the history that they are compared with.

use std::collections::BTreeMap;
use std::ops::Range;

use cofit_core::defence::Defence;
use cofit_core::shares::MIN_ANALYSED_PEOPLE;
use cofit_core::{Analysis, Policy, SecureSum, SiteSet};

use super::approval::{ApprovedHold, Check};
use super::column::{ColumnSource, ColumnSpec, Role, ScanDefinition};
use super::digest::ColumnDigest;
use super::evaluate::{Evaluated, Evaluator, Summary};
use super::history::{Known, View};
use super::screen::similar_entries;
use super::tested_variants::{Extent, TestedScores, TestedVariants};
use super::unshared::SharedCovariates;
use super::verdict::{Cause, CheckVerdict, Earlier, Hold};
use crate::counts::count_sites;
use crate::{Consortium, MIN_SITES};

/// The most pairs of columns that one job compares, unless its first scan alone has more. The scans
/// beyond that are left for a later job. The counts of a pair take one to two bytes.
const MAX_PAIRS: usize = 8 << 20;

/// A scan that waits to be checked.
#[derive(Clone, Debug)]
pub struct Submission {
    /// The scan. Its sites must be among those of the job.
    pub scan: ScanDefinition,
    /// The variants that the scan tests.
    pub variants: TestedVariants,
    /// The registered scores in its model.
    pub scores: TestedScores,
    /// Whether the scan is only checked, and leaves no trace in the history.
    pub dry_run: bool,
    /// Identifies the scan's study, if it has one.
    pub study: Option<String>,
    /// The approval of an earlier hold of this scan, if it has one.
    pub approval: Option<ApprovedHold>,
}

/// What a run of the checks is for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Pass {
    /// It admits scans. One that is held is not tested further, and later scans are not compared with it.
    Decision,
    /// It finds all that a [study's](super::study) held scans need, as if they will all run.
    Listing,
}

/// Everything that the checks of one job work on.
pub(crate) struct CheckJob<'a> {
    pub(crate) consortium: &'a Consortium<'a>,
    pub(crate) view: &'a View<'a>,
    source: &'a dyn ColumnSource,
    pub(crate) pass: Pass,
    pub(crate) scans: Vec<Scan<'a>>,
    /// The columns of the scans that passed the size check, in order. They follow the column of
    /// everyone if this is the first job on its site set.
    pub(crate) columns: Vec<NewColumn>,
    /// The entries of the history that are not [plainly different](super::screen) from all `columns`.
    pub(crate) similar_entries: Vec<usize>,
}

/// One scan of a job.
pub(crate) struct Scan<'a> {
    pub(crate) submission: &'a Submission,
    /// The scan's positions in [`CheckJob::columns`].
    pub(crate) columns: Range<usize>,
    /// The verdict, if it was reached before the columns were compared.
    pub(crate) early_verdict: Option<CheckVerdict>,
    /// Whether the scan has an approval that matches every site's data.
    pub(crate) is_approved: bool,
}

/// One new column of a job.
pub(crate) struct NewColumn {
    /// The index of its scan, or `None` for the column of everyone.
    pub(crate) scan: Option<usize>,
    pub(crate) spec: ColumnSpec,
    pub(crate) summary: Summary,
}

/// A column with which a new one is compared.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub(crate) enum Target {
    Zero,
    /// An index into [`View::entries`].
    Entry(usize),
    /// An index into [`CheckJob::columns`].
    Column(usize),
}

impl Target {
    /// Returns zero, then `entries`, and then the job's columns before `column`.
    pub(crate) fn before(
        column: usize,
        entries: impl DoubleEndedIterator<Item = usize> + Clone,
    ) -> impl DoubleEndedIterator<Item = Self> + Clone {
        let entries = entries.map(Self::Entry);
        [Self::Zero].into_iter().chain(entries).chain((0..column).map(Self::Column))
    }
}

impl Scan<'_> {
    /// Returns whether the scan's own approval lifts `check`, for `column` if one is given.
    pub(crate) fn is_exempt_from(&self, check: Check, column: Option<&ColumnSpec>) -> bool {
        let approval = self.submission.approval.as_ref().filter(|_| self.is_approved);
        approval.is_some_and(|approval| approval.lifts(check, column))
    }

    /// Returns whether this site agrees to the differences that the scan's approved holds list.
    pub(crate) fn has_consent(&self) -> bool {
        self.is_exempt_from(Check::Pair, None)
            && self.submission.approval.as_ref().is_some_and(|approval| approval.consent)
    }

    pub(crate) fn held(&self, cause: Cause) -> CheckVerdict {
        let approval_lapsed = self.submission.approval.is_some() && !self.is_approved;
        CheckVerdict::Held(Hold { approval_lapsed, ..cause.into() })
    }
}

impl<'a> CheckJob<'a> {
    /// Applies the size check and verifies the approvals, in one round, and lists the columns of
    /// the scans that go on. A second round screens the history.
    pub(crate) async fn new(
        consortium: &'a Consortium<'a>,
        view: &'a View<'a>,
        submissions: &'a [Submission],
        evaluated: &[Evaluated],
        evaluator: &Evaluator<'a>,
        pass: Pass,
        sum: &mut impl SecureSum,
    ) -> Self {
        let all =
            Vec::from_iter(submissions.iter().zip(evaluated).map(|(submission, evaluated)| {
                let shared =
                    SharedCovariates::of(evaluator.analysis(&submission.scan), &evaluated.specs);
                (submission, evaluated, shared)
            }));
        let flags = all.iter().flat_map(|(submission, evaluated, shared)| {
            let people = evaluated.summaries.iter().flatten().next().map_or(0, |s| s.spread.people);
            let approved =
                submission.approval.as_ref().and_then(|a| a.fingerprints.get(consortium.me));
            let present = || match submission.approval.as_ref().and_then(|a| a.recipe.as_ref()) {
                Some(recipe) => evaluator.fingerprint(&submission.scan.id, recipe),
                None => Some(evaluated.fingerprint),
            };
            let has_changed = submission.scan.sites.contains(consortium.me)
                && approved.is_none_or(|&approved| present() != Some(approved));
            let is_large = people >= MIN_ANALYSED_PEOPLE || !Defence::MinSampleCount.is_enabled();
            [is_large, has_changed, evaluated.counted.is_some()]
                .into_iter()
                .chain(shared.votes(evaluated, is_large))
        });
        let totals = count_sites(flags.collect(), sum).await;

        let (scans, columns) = (Vec::new(), Vec::new());
        let source = evaluator.source;
        let mut job =
            Self { consortium, view, source, pass, scans, columns, similar_entries: Vec::new() };
        let is_everyone =
            |known: &Known| known.scan().is_none() && known.sites() == consortium.sites;
        if !view.entries.iter().any(is_everyone) {
            job.columns.push(NewColumn {
                scan: None,
                spec: ColumnSpec::everyone(),
                summary: evaluator.everyone(),
            });
        }
        let mut rest = &totals[..];
        for (index, (submission, evaluated, shared)) in all.into_iter().enumerate() {
            let totals =
                rest.split_off(..3 + shared.vote_count()).expect("each scan has sent these");
            let (large_sites, changed_sites, with_weightless) = (totals[0], totals[1], totals[2]);
            let is_approved = submission.approval.is_some() && changed_sites == 0;
            let start = job.columns.len();
            let mut scan =
                Scan { submission, columns: start..start, early_verdict: None, is_approved };
            if let Some(failure) = &evaluated.failure {
                scan.early_verdict = Some(CheckVerdict::Failed(failure.clone()));
            } else if let Some(refusal) = shared.refusal(large_sites, &totals[3..]) {
                scan.early_verdict = Some(CheckVerdict::Refused(refusal));
            } else if large_sites < MIN_SITES && !scan.is_exempt_from(Check::Size, None) {
                // The message is fixed, and no column is compared, or a filter could look up one person.
                scan.early_verdict = Some(scan.held(Cause::TooFewPeople));
            } else if !job.has_room_for(&(start..start + evaluated.specs.len())) {
                scan.early_verdict = Some(CheckVerdict::Deferred);
            } else {
                let columns =
                    evaluated.specs.iter().cloned().zip(evaluated.summaries.iter().flatten());
                job.columns.extend(columns.map(|(spec, &summary)| NewColumn {
                    scan: Some(index),
                    spec,
                    summary,
                }));
                if with_weightless > 0 {
                    job.add_counted_people(start, evaluated.counted);
                }
                scan.columns.end = job.columns.len();
            }
            job.scans.push(scan);
        }
        job.similar_entries = similar_entries(&job, sum).await;
        job.defer_excess_scans();
        job
    }

    /// Returns whether the job can take a scan with these columns. It always takes one.
    fn has_room_for(&self, Range { start, end }: &Range<usize>) -> bool {
        self.columns[..*start].iter().all(|column| column.scan.is_none())
            || end * (self.similar_entries.len() + end / 2) <= MAX_PAIRS
    }

    /// Leaves the first scan that has too many pairs, and all after it, to a later job.
    fn defer_excess_scans(&mut self) {
        let is_excess = |scan: &Scan| !scan.columns.is_empty() && !self.has_room_for(&scan.columns);
        let Some(first) = self.scans.iter().position(is_excess) else { return };
        let end = self.scans[first].columns.start;
        self.columns.truncate(end);
        for scan in &mut self.scans[first..] {
            scan.columns = end..end;
            scan.early_verdict.get_or_insert(CheckVerdict::Deferred);
        }
    }

    pub(crate) fn is_strict(&self) -> bool {
        self.consortium.rules.policy == Policy::Strict
    }

    /// Returns everything that comes before a column: zero, the history and the job's earlier columns.
    pub(crate) fn targets(&self, column: usize) -> impl Iterator<Item = Target> + use<> {
        Target::before(column, 0..self.view.entries.len())
    }

    /// Returns those of a column's [`targets`](Self::targets) that it may not be plainly different from.
    pub(crate) fn similar_targets(&self, column: usize) -> impl Iterator<Item = Target> + Clone {
        Target::before(column, self.similar_entries.iter().copied())
    }

    /// Returns the whole history, and then these of the job's `columns`.
    pub(crate) fn entries_and(&self, columns: &[usize]) -> impl Iterator<Item = Target> {
        (0..self.view.entries.len())
            .map(Target::Entry)
            .chain(columns.iter().copied().map(Target::Column))
    }

    /// Returns a column's scan, or `None` for the column of everyone.
    pub(crate) fn scan_of(&self, column: usize) -> Option<&Scan<'a>> {
        self.columns[column].scan.map(|index| &self.scans[index])
    }

    /// Returns how a hold of `scan` names `target`.
    pub(crate) fn earlier(&self, scan: &Scan, target: Target) -> Earlier {
        let (other, spec) = match target {
            Target::Zero => return Earlier::Zero,
            Target::Column(index) if scan.columns.contains(&index) => {
                return Earlier::SameScan(self.columns[index].spec.name.clone());
            }
            Target::Column(index) => {
                (self.scan_of(index).map(|it| &it.submission.scan), &self.columns[index].spec)
            }
            Target::Entry(index) => {
                let known = &self.view.entries[index];
                (known.scan(), &known.entry.spec)
            }
        };
        other.map_or(Earlier::Everyone, |other| Earlier::Scan {
            scan: other.id.clone(),
            column: spec.name.clone(),
        })
    }

    /// Returns the column that says who is analysed in `column`.
    pub(crate) fn people_of(&self, column: usize) -> usize {
        let is_people = |column: &NewColumn| column.spec.role == Role::Analysed;
        self.columns[..=column].iter().rposition(is_people).expect("a scan starts with its people")
    }

    /// Returns the column that says who is analysed in `target`, if there is one.
    pub(crate) fn people_in(&self, target: Target) -> Option<Target> {
        let entries = &self.view.entries;
        match target {
            Target::Zero => None,
            Target::Column(index) => Some(Target::Column(self.people_of(index))),
            Target::Entry(index) => {
                let analysis = |at: usize| entries[at].scan().map(|it| (&it.recipe, &it.sites));
                let is_people = |&at: &usize| {
                    entries[at].entry.spec.gives_people_of(&entries[index].entry.spec)
                        && analysis(at) == analysis(index)
                };
                (0..=index).rfind(is_people).map(Target::Entry)
            }
        }
    }

    /// Returns the analysis of a scan of the job or the history.
    pub(crate) fn analysis(&self, scan: &ScanDefinition) -> Option<Analysis> {
        self.source.analysis(&scan.recipe)
    }

    /// Yields the variants that `own` tests, and then those of its scores, unless the `earlier` scan had these too.
    /// Whatever passes because of that scan must pass for each.
    pub(crate) fn variants_beside<'s>(
        &self,
        own: &'s Submission,
        earlier: Option<&ScanDefinition>,
    ) -> impl Iterator<Item = &'s TestedVariants> + use<'s> {
        [&own.variants].into_iter().chain(own.scores.beyond(|| self.analysis(earlier?)))
    }

    /// Returns whether the scan with this `extent` tested every variant that the scan of `column` does.
    pub(crate) fn is_within(&self, column: usize, extent: Option<&Extent>) -> bool {
        self.scan_of(column)
            .zip(extent)
            .is_some_and(|(it, all)| all.includes(&it.submission.variants))
    }

    /// Returns the description of `target`, unless it is the column of zeros.
    pub(crate) fn spec_of(&self, target: Target) -> Option<&ColumnSpec> {
        match target {
            Target::Zero => None,
            Target::Entry(index) => Some(&self.view.entries[index].entry.spec),
            Target::Column(index) => Some(&self.columns[index].spec),
        }
    }

    /// Returns the scan to which `target` belongs, if it belongs to one.
    pub(crate) fn definition_in(&self, target: Target) -> Option<&ScanDefinition> {
        match target {
            Target::Zero => None,
            Target::Entry(index) => self.view.entries[index].scan(),
            Target::Column(index) => self.scan_of(index).map(|scan| &scan.submission.scan),
        }
    }

    /// Returns the digest under which this site stores the values of `target`, unless it has given them up.
    pub(crate) fn stored_digest(&self, target: Target) -> Option<ColumnDigest> {
        match target {
            Target::Zero => Some(ColumnDigest::ZERO),
            Target::Entry(index) => self.view.entries[index].current,
            Target::Column(index) => Some(self.columns[index].summary.digests.used),
        }
    }

    /// Returns whether `target` is in the history whatever becomes of the job's scans.
    pub(crate) fn is_admitted(&self, target: Target) -> bool {
        !matches!(target, Target::Column(index) if self.columns[index].scan.is_some())
    }

    /// Returns whether a column is computed in the same way as one with `spec` in `scan`.
    pub(crate) fn has_definition(
        &self,
        column: usize,
        spec: &ColumnSpec,
        scan: Option<&ScanDefinition>,
    ) -> bool {
        let own = self.definition_of(column);
        own.is_some() && own == definition(spec, scan)
    }

    fn definition_of(&self, column: usize) -> Option<Definition<'_>> {
        definition(&self.columns[column].spec, self.scan_of(column).map(|it| &it.submission.scan))
    }

    /// Returns, for each column, the latest entry of the history that has its definition.
    pub(crate) fn latest_with_definitions(&self) -> Vec<Option<usize>> {
        let own = Vec::from_iter((0..self.columns.len()).map(|column| self.definition_of(column)));
        let mut latest = BTreeMap::from_iter(own.iter().flatten().map(|&key| (key, None)));
        for (index, known) in self.view.entries.iter().enumerate() {
            let key = definition(&known.entry.spec, known.scan());
            if let Some(latest) = key.and_then(|key| latest.get_mut(&key)) {
                *latest = Some(index);
            }
        }
        own.into_iter().map(|key| latest[&key?]).collect()
    }
}

/// How a scan's column is computed: the recipe unless it is registered, its description and its sites.
type Definition<'a> = (&'a [u8], &'a ColumnSpec, &'a SiteSet);

fn definition<'a>(
    spec: &'a ColumnSpec,
    scan: Option<&'a ScanDefinition>,
) -> Option<Definition<'a>> {
    scan.map(|scan| (if spec.registered { &[] } else { &scan.recipe[..] }, spec, &scan.sites))
}
