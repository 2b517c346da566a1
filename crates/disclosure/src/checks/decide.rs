//! Reaches each scan's verdict from the totals alone, so that all sites reach the same.
//!
//! The scans are taken in order. A column is judged against the history, the scans admitted so far
//! and its own scan, so a held scan neither helps nor hinders another.

use std::collections::BTreeMap;

use cofit_core::SiteSet;

use super::distance::Distances;
use super::history::{Known, Standing};
use super::job::{CheckJob, Scan, Target};
use super::pair::Pairs;
use super::verdict::{Cause, CheckVerdict, Earlier, Voters};

static NO_VOTERS_NEEDED: Voters = Voters(Vec::new());

/// The totals from which verdicts are reached. A check that has not yet run is assumed to pass.
#[derive(Clone, Copy)]
pub(crate) struct CheckTotals<'a> {
    pub(crate) pairs: &'a Pairs,
    pub(crate) distances: Option<&'a Distances>,
    /// Whether each column that was tested has an outlier.
    pub(crate) outliers: Option<&'a BTreeMap<usize, bool>>,
}

/// The verdicts of a job.
pub(crate) struct JobVerdicts {
    /// Each scan's verdict. A hold for consent does not name its sites yet.
    pub(crate) verdicts: Vec<CheckVerdict>,
    /// The standing of each column that joins the history.
    pub(crate) standings: Vec<Option<Standing>>,
    /// For each scan, its pairs that pass or fail by consent. Only an approved scan has any.
    pub(crate) consent_pairs: Vec<Vec<(usize, Target)>>,
}

struct Decider<'a> {
    job: &'a CheckJob<'a>,
    evidence: CheckTotals<'a>,
    standings: Vec<Option<Standing>>,
    /// Whether some earlier scan's columns were compared but do not join the history.
    has_dropped_columns: bool,
}

pub(crate) fn decide(job: &CheckJob, evidence: CheckTotals) -> JobVerdicts {
    let built_in = job.columns.iter().map(|c| c.scan.is_none().then(|| Standing::exempt(&c.spec)));
    let mut decider =
        Decider { job, evidence, standings: built_in.collect(), has_dropped_columns: false };
    let (mut verdicts, mut consent_pairs) = (Vec::new(), Vec::new());
    for scan in &job.scans {
        let pairs = decider.visible_pairs(scan).filter(|_| scan.is_approved);
        consent_pairs
            .push(pairs.filter(|&(c, t)| evidence.pairs.pair(c, t).needs_consent()).collect());
        let verdict = scan.early_verdict.clone().map_or_else(|| decider.admit(scan), Err);
        if verdict.is_err() || scan.submission.dry_run {
            decider.standings[scan.columns.clone()].fill(None);
            decider.has_dropped_columns |= !scan.columns.is_empty();
        }
        verdicts.push(verdict.map_or_else(|verdict| verdict, CheckVerdict::Admitted));
    }
    JobVerdicts { verdicts, standings: decider.standings, consent_pairs }
}

impl Decider<'_> {
    /// Admits a scan and returns its voters, or returns its other verdict as the error.
    fn admit(&mut self, scan: &Scan) -> Result<Voters, CheckVerdict> {
        self.check_pairs(scan).map_err(|cause| scan.held(cause))?;
        let mut all_voters = Voters::default();
        for column in scan.columns.clone() {
            let voters = self.voters(scan, column)?;
            voters.iter().for_each(|voters| all_voters.include(voters));
            self.standings[column] = Some(Standing { voters, outliers_approved: false });
        }
        for column in scan.columns.clone() {
            let outliers_approved = self.check_outliers(scan, column)?;
            self.standings[column].iter_mut().for_each(|s| s.outliers_approved = outliers_approved);
        }
        Ok(all_voters)
    }

    /// Returns the pairs that count for a scan, with the latest target of each column first.
    fn visible_pairs(&self, scan: &Scan) -> impl Iterator<Item = (usize, Target)> {
        let own = scan.columns.clone();
        let pairs =
            own.clone().flat_map(|c| self.job.targets(c).rev().map(move |target| (c, target)));
        pairs.filter(move |(_, target)| match *target {
            Target::Column(index) => own.contains(&index) || self.standings[index].is_some(),
            Target::Zero | Target::Entry(_) => true,
        })
    }

    fn check_pairs(&self, scan: &Scan) -> Result<(), Cause> {
        let pairs = self.evidence.pairs;
        let mut failing =
            self.visible_pairs(scan).filter(|&(c, t)| !pairs.pair(c, t).passes()).peekable();
        let Some(&(column, target)) = failing.peek() else { return Ok(()) };
        if scan.is_approved {
            let needs_absent = failing.any(|(_, target)| pairs.involves_absent_site(target));
            let absent =
                if needs_absent { self.job.consortium.absent_sites() } else { SiteSet::default() };
            return Err(Cause::Consent { sites: SiteSet::default(), absent });
        }
        // A column that nearly every site lacks fails against many others, but zero explains it best.
        let target = if pairs.pair(column, Target::Zero).passes() { target } else { Target::Zero };
        let (other_scan, other) = match target {
            Target::Zero => (None, None),
            Target::Entry(index) => {
                let known = &self.job.view.entries[index];
                (known.scan(), Some(&known.entry.spec))
            }
            Target::Column(index) => (
                self.job.scan_of(index).map(|s| &s.submission.scan),
                Some(&self.job.columns[index].spec),
            ),
        };
        let is_own = matches!(target, Target::Column(index) if scan.columns.contains(&index));
        let earlier = match (other_scan, other.map(|spec| spec.name.clone())) {
            (_, None) => Earlier::Zero,
            (None, Some(_)) => Earlier::Everyone,
            (Some(_), Some(column)) if is_own => Earlier::SameScan(column),
            (Some(scan), Some(column)) => Earlier::Scan { scan: scan.id.clone(), column },
        };
        let spec = &self.job.columns[column].spec;
        Err(Cause::Pair { column: spec.name.clone(), role: spec.role, earlier })
    }

    /// Returns a column's votes, or `None` for a site covariate, which needs none.
    fn voters(&self, scan: &Scan, column: usize) -> Result<Option<Voters>, CheckVerdict> {
        let spec = &self.job.columns[column].spec;
        let Some(distances) = self.evidence.distances.filter(|_| !spec.role.is_local()) else {
            return Ok(Standing::exempt(spec).voters);
        };
        let inherited = self.repeats(column).filter_map(|target| self.voters_of(target));
        if let Some(voters) = inherited.min_by_key(|voters| voters.0.len()) {
            return Ok(Some(voters.clone()));
        }
        // A column has no result only if its scan failed the pair check before another was held.
        let result = distances.of(column).ok_or(CheckVerdict::Deferred)?;
        let combined = |terms: &Vec<Target>| {
            terms.iter().try_fold(Voters::default(), |mut all, &term| {
                all.include(self.voters_of(term)?);
                Some(all)
            })
        };
        match result.voters.clone().or_else(|| result.combinations.iter().find_map(combined)) {
            Some(voters) => Ok(Some(voters)),
            None if scan.is_approved => Ok(Some(Voters::default())),
            None if self.has_dropped_columns && result.may_pass_alone => {
                Err(CheckVerdict::Deferred)
            }
            None => Err(scan.held(Cause::Distance { column: spec.name.clone(), role: spec.role })),
        }
    }

    /// Returns whether a column's outliers are approved, or the scan's verdict if they stop it.
    fn check_outliers(&self, scan: &Scan, column: usize) -> Result<bool, CheckVerdict> {
        let Some(outliers) = self.evidence.outliers else { return Ok(false) };
        let (spec, definition) = (&self.job.columns[column].spec, &scan.submission.scan);
        // A rerun on fewer sites repeats no column, but keeps what was approved for the whole scan.
        let is_earlier_run = |known: &&Known| {
            let is_wider = |sites: &SiteSet| sites.len() > definition.sites.len();
            known.entry.spec == *spec
                && known
                    .scan()
                    .is_some_and(|s| s.id == definition.id || spec.registered && is_wider(&s.sites))
        };
        let earlier_runs = self.job.view.entries.iter().filter(is_earlier_run);
        let repeats = self.repeats(column).filter_map(|target| self.standing_of(target));
        if repeats
            .chain(earlier_runs.map(|known| &known.entry.standing))
            .any(|s| s.outliers_approved)
        {
            return Ok(true);
        }
        match *outliers.get(&column).ok_or(CheckVerdict::Deferred)? {
            true if !scan.is_approved => {
                Err(scan.held(Cause::Outlier { column: spec.name.clone(), role: spec.role }))
            }
            has_outlier => Ok(has_outlier),
        }
    }

    fn repeats(&self, column: usize) -> impl Iterator<Item = Target> {
        self.job.targets(column).filter(move |&t| self.evidence.pairs.pair(column, t).differs == 0)
    }

    fn standing_of(&self, target: Target) -> Option<&Standing> {
        match target {
            Target::Zero => None,
            Target::Entry(index) => Some(&self.job.view.entries[index].entry.standing),
            Target::Column(index) => self.standings[index].as_ref(),
        }
    }

    fn voters_of(&self, target: Target) -> Option<&Voters> {
        match target {
            Target::Zero => Some(&NO_VOTERS_NEEDED),
            Target::Entry(index) => self.job.view.entries[index].voters(),
            Target::Column(_) => self.standing_of(target)?.voters.as_ref(),
        }
    }
}
