//! Reaches each scan's verdict from the totals alone, so that all sites reach the same.
//!
//! The scans are taken in order. A column is judged against the history, the scans admitted so far
//! and its own scan, so a held scan neither helps nor hinders another. Only a [listing](Pass::Listing) keeps them.

#![expect(clippy::result_large_err, reason = "there is one verdict for each scan")]

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use cofit_core::SiteSet;

use super::approval::{Check, Finding};
use super::column::Role;
use super::coverage;
use super::distance::combinations::Combinations;
use super::distance::subtraction::{FewPeople, Subtractions};
use super::distance::{self, Distance, Distances, Scope};
use super::history::Standing;
use super::job::{CheckJob, Pass, Scan, Target};
use super::listed_pairs::ListedPairs;
use super::outlier::{Outliers, approved_versions};
use super::pair::Pairs;
use super::share::{Exposure, Shares};
use super::study::{awaited_scan, is_dry_run_of_study};
use super::verdict::{
    Cause, Change, CheckVerdict, Closeness, Concentration, CoveredColumn, Earlier, Voters,
};

static NO_VOTERS_NEEDED: Voters = Voters(Vec::new());

/// The totals from which verdicts are reached. A check that has not yet run is assumed to pass.
#[derive(Clone, Copy)]
pub(crate) struct CheckTotals<'a> {
    pub(crate) pairs: &'a Pairs,
    pub(crate) listed_pairs: &'a ListedPairs,
    /// The columns that an earlier approval exempts from the distance check.
    pub(crate) approved_distances: &'a BTreeSet<usize>,
    pub(crate) distances: Option<&'a Distances>,
    pub(crate) outliers: Option<&'a Outliers>,
    pub(crate) shares: Option<&'a Shares>,
    pub(crate) combinations: &'a Combinations,
    pub(crate) subtractions: &'a Subtractions,
    /// The traits whose [polygenic offsets](distance::polygenic) an earlier scan fitted to other genotypes.
    pub(crate) refitted: &'a BTreeMap<usize, Target>,
    /// The conditioning variants that cannot be compared with an [unlisted](distance::unlisted) one.
    pub(crate) beside_unlisted: &'a BTreeMap<usize, Target>,
    /// The pairs whose [cases, controls](super::controls) or values are too close among the people who have calls.
    pub(crate) close_among_called: &'a BTreeSet<(usize, Target)>,
    /// The covariates of which a [level](super::levels) is too close to that in the people of an earlier scan.
    pub(crate) close_levels: &'a BTreeSet<(usize, Target)>,
}

/// The verdicts of a job.
pub(crate) struct JobVerdicts {
    /// Each scan's verdict. A hold for consent does not name its sites yet.
    pub(crate) verdicts: Vec<CheckVerdict>,
    /// The standing of each column that joins the history.
    pub(crate) standings: Vec<Option<Standing>>,
    /// For each scan, its pairs that pass or fail by consent. Only an approved scan has any.
    pub(crate) consent_pairs: Vec<Vec<(usize, Target)>>,
    /// For each scan, the pairs by which its hold may name sites. It must not say where a few people differ.
    pub(crate) pairs_of_sites: Vec<Vec<(usize, Target)>>,
    /// For each scan, the columns whose outliers another scan's approval covers.
    pub(crate) covered: Vec<Vec<CoveredColumn>>,
}

/// Why a column does not pass the distance check.
enum NoVoters {
    TooClose(Closeness),
    /// The result depends on a scan of the job that was not admitted.
    Undecided,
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
    let (mut verdicts, mut consent_pairs, mut covered) = (Vec::new(), Vec::new(), Vec::new());
    let keeps_dry_runs = is_dry_run_of_study(job.scans.iter().map(|scan| scan.submission));
    let mut pairs_of_sites = Vec::new();
    for scan in &job.scans {
        let is_of_sites = |pair: &_| evidence.listed_pairs.get(pair) == Some(&false);
        pairs_of_sites.push(decider.visible_pairs(scan).filter(is_of_sites).collect());
        let pairs = decider.visible_pairs(scan).filter(|_| scan.is_exempt_from(Check::Pair, None));
        consent_pairs
            .push(pairs.filter(|&(c, t)| evidence.pairs.pair(c, t).needs_consent()).collect());
        let mut verdict = scan.early_verdict.clone().map_or_else(|| decider.admit(scan), Err);
        if let Err(CheckVerdict::Held(hold)) = &mut verdict {
            hold.change = decider.change_behind(scan, &hold.cause);
        } else if let Some(id) = awaited_scan(job, scan, &verdicts).filter(|_| verdict.is_ok()) {
            verdict = Err(match job.pass {
                Pass::Decision => CheckVerdict::Deferred,
                Pass::Listing => scan.held(Cause::EarlierScan(id.into())),
            });
        }
        let is_dropped = verdict.is_err() || scan.submission.dry_run && !keeps_dry_runs;
        if is_dropped && job.pass == Pass::Decision {
            decider.standings[scan.columns.clone()].fill(None);
            decider.has_dropped_columns |= !scan.columns.is_empty();
        }
        covered.push(if verdict.is_ok() { decider.covered_columns(scan) } else { Vec::new() });
        verdicts.push(verdict.map_or_else(|verdict| verdict, CheckVerdict::Admitted));
    }
    JobVerdicts { verdicts, standings: decider.standings, consent_pairs, pairs_of_sites, covered }
}

impl Decider<'_> {
    /// Admits a scan and returns its voters, or returns its other verdict as the error.
    ///
    /// A hold names every check that the scan is known to fail, so that one approval can cover them all.
    fn admit(&mut self, scan: &Scan) -> Result<Voters, CheckVerdict> {
        let pairs = self.check_pairs(scan).map_err(|cause| scan.held(cause));
        let voters = self.check_distances(scan);
        let outliers = self.check_outliers(scan, pairs.is_err() || voters.is_err());
        let levels = self.check_levels(scan);
        let all = [pairs, voters.clone().map(drop), levels, outliers, self.check_shares(scan)];
        let failures = Vec::from_iter(all.into_iter().filter_map(Result::err));
        let to_approve = |verdict: &CheckVerdict| match verdict {
            CheckVerdict::Held(hold) if !matches!(hold.cause, Cause::Consent { .. }) => {
                Some(hold.cause.clone())
            }
            _ => None,
        };
        let causes = Vec::from_iter(failures.iter().filter_map(to_approve));
        match failures.into_iter().next() {
            Some(first) if to_approve(&first).is_some() && causes.len() > 1 => {
                Err(scan.held(Cause::Several(causes)))
            }
            Some(first) => Err(first),
            None => voters,
        }
    }

    /// Returns what has changed since the history was written, if that can explain a scan's hold.
    fn change_behind(&self, scan: &Scan, cause: &Cause) -> Option<Change> {
        let (job, pairs) = (self.job, self.evidence.pairs);
        let failing =
            Vec::from_iter(self.visible_pairs(scan).filter(|&(c, t)| !pairs.pair(c, t).passes()));
        let is_edited = |&(column, target): &(usize, Target)| {
            let (totals, ours) = (pairs.pair(column, target), job.people_of(column));
            let spec = &job.columns[column].spec;
            let is_same =
                |theirs| theirs < Target::Column(ours) && pairs.pair(ours, theirs).differs == 0;
            // A withdrawal does not count as a difference.
            totals.counts < totals.differs
                || job.spec_of(target) == Some(spec)
                    && (spec.registered || job.people_in(target).is_some_and(is_same))
        };
        if failing.iter().any(|&(_, target)| pairs.involves_former_site(target)) {
            Some(Change::Members)
        } else {
            let was_scanned = scan.columns.clone().next().is_some_and(|it| pairs.was_scanned(it));
            let is_cox = scan.columns.clone().any(|it| job.columns[it].spec.is_hazard());
            let lacks_few = |it: &Finding| {
                it.few_people == Some(true) && matches!(it.column, Some((_, Role::Analysed)))
            };
            let of_data = (was_scanned || failing.iter().any(is_edited)).then_some(Change::Data);
            of_data
                .or((is_cox && cause.findings().iter().any(lacks_few)).then_some(Change::RiskSets))
        }
    }

    /// Gives each of a scan's columns its standing, and returns their voters.
    fn check_distances(&mut self, scan: &Scan) -> Result<Voters, CheckVerdict> {
        let (mut all_voters, mut too_close) = (Voters::default(), Vec::new());
        for column in scan.columns.clone() {
            // The hold names every column that fails, so that one approval can cover them all.
            let (spec, is_first) = (&self.job.columns[column].spec, too_close.is_empty());
            let mut fail = |closeness| {
                too_close.push(((spec.name.clone(), spec.role), closeness));
                None
            };
            let voters = match self.voters(scan, column) {
                Ok(voters) => voters,
                Err(NoVoters::Undecided) if is_first => {
                    return Err(CheckVerdict::Deferred);
                }
                Err(NoVoters::Undecided) => fail(Closeness::Near),
                Err(NoVoters::TooClose(closeness)) => fail(closeness),
            };
            voters.iter().for_each(|voters| all_voters.include(voters));
            self.standings[column] = Some(Standing { voters, outliers_approved: false });
        }
        let mut too_close = too_close.into_iter();
        if let Some(((column, role), closeness)) = too_close.next() {
            let others = too_close.map(|(column, _)| column).collect();
            return Err(scan.held(Cause::Distance { column, role, others, closeness }));
        }
        Ok(all_voters)
    }

    /// Returns a scan's verdict if a level of a covariate differs in a few people from an earlier scan's.
    ///
    /// Only the scan's own approval lifts that, and it gives the column no standing. An approval of a registered
    /// covariate would otherwise cover its levels in any people.
    fn check_levels(&self, scan: &Scan) -> Result<(), CheckVerdict> {
        let Range { start, end } = scan.columns;
        let own = self.evidence.close_levels.range((start, Target::Zero)..(end, Target::Zero));
        let spec = |column: usize| &self.job.columns[column].spec;
        let mut failed = Vec::from_iter(own.filter(|&&(column, people)| {
            self.standing_of(people).is_some()
                && !scan.is_exempt_from(Check::Distance, Some(spec(column)))
        }));
        failed.dedup_by_key(|it| it.0);
        let Some((&&(first, people), others)) = failed.split_first() else { return Ok(()) };
        Err(scan.held(Cause::Distance {
            column: spec(first).name.clone(),
            role: Role::Covariate,
            others: others.iter().map(|it| (spec(it.0).name.clone(), Role::Covariate)).collect(),
            closeness: Closeness::Level(self.job.earlier(scan, people).into()),
        }))
    }

    /// Returns the pairs that count for a scan, with the latest target of each column first.
    fn visible_pairs(&self, scan: &Scan) -> impl Iterator<Item = (usize, Target)> {
        let own = scan.columns.clone();
        let targets = |column| self.evidence.pairs.notable_targets(column).rev();
        let pairs = own.clone().flat_map(move |c| targets(c).map(move |target| (c, target)));
        pairs.filter(move |(_, target)| match *target {
            Target::Column(index) => own.contains(&index) || self.standings[index].is_some(),
            Target::Zero | Target::Entry(_) => true,
        })
    }

    fn check_pairs(&self, scan: &Scan) -> Result<(), Cause> {
        let pairs = self.evidence.pairs;
        let listed = self.evidence.listed_pairs;
        let mut unapproved =
            self.visible_pairs(scan).filter(|it| listed.contains_key(it)).peekable();
        let mut failing =
            self.visible_pairs(scan).filter(|&(c, t)| !pairs.pair(c, t).passes()).peekable();
        let is_approved = scan.is_exempt_from(Check::Pair, None);
        let first = if is_approved { unapproved.peek() } else { failing.peek() };
        let Some(&(column, target)) = first else {
            if failing.peek().is_none() {
                return Ok(());
            }
            let needs_absent = failing.any(|(_, target)| pairs.involves_absent_site(target));
            let absent =
                if needs_absent { self.job.consortium.absent_sites() } else { SiteSet::default() };
            return Err(Cause::Consent { sites: SiteSet::default(), absent });
        };
        let spec = |column: usize| {
            let spec = &self.job.columns[column].spec;
            (spec.name.clone(), spec.role)
        };
        let is_uncounted = |pair: (usize, Target)| {
            pairs.changes.is_reranked(pair.1)
                || pairs.shown_by_cases.contains(&pair)
                || pairs.repeated_options.contains_key(&pair)
        };
        let listed = Vec::from_iter(unapproved.map(|(column, target)| Finding {
            check: Check::Pair,
            column: Some(spec(column)),
            earlier: Some(self.job.earlier(scan, target)),
            few_people:
                (listed[&(column, target)] || is_uncounted((column, target))).then_some(true),
        }));
        let (name, role) = spec(column);
        if pairs.changes.is_reranked(target)
            && self.job.spec_of(target) == Some(&self.job.columns[column].spec)
        {
            return Err(Cause::Reranked { column: name, role, listed });
        } else if pairs.shown_by_cases.contains(&(column, target)) {
            return Err(Cause::WithoutCases { column: name, role, listed });
        } else if let Some(dominance) = pairs.dominated.get(&(column, target))
            && !pairs.remainders.contains(&(column, target))
        {
            return Err(match dominance.is_by_fills {
                true => Cause::OtherFill { column: name, role, listed },
                false => Cause::Dominated { column: name, role, listed },
            });
        } else if pairs.close_controls.contains(&(column, target)) {
            return Err(Cause::Controls { column: name, role, listed });
        }
        let is_close_version = pairs.close_versions.contains(&(column, target));
        if pairs.remainders.contains(&(column, target)) && !is_close_version {
            return Err(Cause::Remainder { column: name, role, listed });
        }
        if !pairs.pair(column, target).is_near() && !is_close_version {
            return Err(match pairs.repeated_options.get(&(column, target)) {
                Some(&option) => {
                    Cause::RepeatedOption { column: name, role, option: option.into(), listed }
                }
                None => Cause::SiteSets { column: name, role, listed },
            });
        }
        // A column that nearly every site lacks fails against many others, but zero explains it best.
        let zero = pairs.pair(column, Target::Zero);
        let is_rare = !is_approved && zero.is_near() && !zero.passes();
        let earlier = match self.job.earlier(scan, if is_rare { Target::Zero } else { target }) {
            Earlier::Scan { scan, column } if is_close_version => Earlier::Version { scan, column },
            earlier => earlier,
        };
        Err(Cause::Pair { column: name, role, earlier, listed })
    }

    /// Returns a column's votes, or `None` if it needs none, as a site covariate or by an approval.
    fn voters(&self, scan: &Scan, column: usize) -> Result<Option<Voters>, NoVoters> {
        let spec = &self.job.columns[column].spec;
        let applies = Scope::of(self.job.consortium.rules.policy).has(spec.role);
        let has_own_approval = scan.is_exempt_from(Check::Distance, Some(spec));
        let is_approved = has_own_approval || self.evidence.approved_distances.contains(&column);
        // An earlier approval was for earlier genotypes, so only the scan's own counts.
        if let Some(&earlier) = self.evidence.refitted.get(&column) {
            let closeness = Closeness::Refitted(self.job.earlier(scan, earlier).into());
            return has_own_approval.then_some(None).ok_or(NoVoters::TooClose(closeness));
        }
        if let Some(&earlier) = self.evidence.beside_unlisted.get(&column) {
            let closeness = Closeness::Unlisted(self.job.earlier(scan, earlier).into());
            return is_approved.then_some(None).ok_or(NoVoters::TooClose(closeness));
        }
        let Combinations { explained, terms, .. } = self.evidence.combinations;
        let is_dropped =
            |&term: &usize| term < scan.columns.start && self.standings[term].is_none();
        let Subtractions { failed, rests_on, .. } = self.evidence.subtractions;
        if rests_on.get(&column).is_some_and(|earlier| earlier.iter().any(is_dropped))
            || !is_approved && explained.contains(&column) && terms.iter().any(is_dropped)
        {
            return Err(NoVoters::Undecided);
        } else if self.is_near_combination(scan, column) {
            return is_approved.then_some(None).ok_or(NoVoters::TooClose(Closeness::Near));
        } else if self.is_close_among_called(column) {
            return is_approved
                .then_some(None)
                .ok_or(NoVoters::TooClose(Closeness::NearAmongCalled));
        } else if let Some(&FewPeople { earlier, is_among_called }) = failed.get(&column) {
            let earlier = self.job.earlier(scan, earlier).into();
            let closeness = Closeness::Remainder { earlier, is_among_called };
            return is_approved.then_some(None).ok_or(NoVoters::TooClose(closeness));
        }
        let Some(distances) = self.evidence.distances.filter(|_| applies) else {
            return Ok(Standing::exempt(spec).voters);
        };
        let fail = |result: &Distance, closeness| match result.lost {
            _ if is_approved => Ok(None),
            _ if self.has_dropped_columns && result.may_pass_alone => Err(NoVoters::Undecided),
            Some(lost) => {
                Err(NoVoters::TooClose(Closeness::Unknown(self.job.earlier(scan, lost).into())))
            }
            None => Err(NoVoters::TooClose(closeness)),
        };
        let confirm = |voters| {
            let further = distances.further.get(&column).map(|it| (it, Closeness::Near));
            let among_called = distances.among_called.iter().filter(|it| it.0 == column);
            let mut results = further
                .into_iter()
                .chain(among_called.map(|it| (&it.1, Closeness::NearAmongCalled)));
            let failed = results.find(|(result, _)| self.votes_in(result).is_none());
            failed.map_or(Ok(Some(voters)), |(result, closeness)| fail(result, closeness))
        };
        let must_retest =
            |target| distance::must_retest(self.job, self.evidence.pairs, column, target);
        let trusted = self.repeats(column).filter(|&target| !must_retest(target));
        let inherited = trusted.filter_map(|target| self.voters_of(target));
        if let Some(voters) = inherited.min_by_key(|voters| voters.0.len()) {
            return confirm(voters.clone());
        }
        // A column has no result only if its scan failed the pair check before another was held.
        let result = distances.of(column).ok_or(NoVoters::Undecided)?;
        // Such a column equals another everywhere but at the sites that have consented, so it gets no votes.
        let has_consent = || {
            let mut own = self.visible_pairs(scan).filter(|&(c, _)| c == column);
            self.job.is_strict()
                && scan.is_exempt_from(Check::Pair, None)
                && own.any(|(c, target)| self.evidence.pairs.pair(c, target).is_near())
        };
        match self.votes_in(result) {
            Some(voters) => confirm(voters),
            None if has_consent() => confirm(Voters::default()),
            None => fail(result, Closeness::Near),
        }
    }

    /// Returns whether a column differs from a combination in a few people, unless the pair check has already
    /// asked for consent to its difference from another.
    fn is_near_combination(&self, scan: &Scan, column: usize) -> bool {
        let needs_consent =
            |(c, target)| c == column && self.evidence.pairs.pair(c, target).needs_consent();
        self.evidence.combinations.failed.contains(&column)
            && !self.visible_pairs(scan).any(needs_consent)
    }

    /// Returns whether a column's cases, controls or values fail against a column that has not been held.
    fn is_close_among_called(&self, column: usize) -> bool {
        let mut pairs = self.evidence.close_among_called.iter();
        pairs.any(|&(own, target)| own == column && self.standing_of(target).is_some())
    }

    /// Returns the votes of a result, or else those of one of its combinations.
    fn votes_in(&self, result: &Distance) -> Option<Voters> {
        let combined = |terms: &Vec<Target>| {
            terms.iter().try_fold(Voters::default(), |mut all, &term| {
                all.include(self.voters_of(term)?);
                Some(all)
            })
        };
        result.voters.clone().or_else(|| result.combinations.iter().find_map(combined))
    }

    /// Records which of a scan's columns have approved outliers, or returns the scan's verdict if
    /// others stop it. The hold names every such column.
    ///
    /// A scan that `has_failed` an earlier check need not have a result for every column.
    fn check_outliers(&mut self, scan: &Scan, has_failed: bool) -> Result<(), CheckVerdict> {
        let Some(outliers) = self.evidence.outliers else { return Ok(()) };
        let mut columns = Vec::new();
        for column in scan.columns.clone() {
            let has_outlier = match outliers.found.get(&column) {
                Some(&found) => found,
                None if has_failed => continue,
                None => return Err(CheckVerdict::Deferred),
            };
            let spec = &self.job.columns[column].spec;
            let is_approved = has_outlier && scan.is_exempt_from(Check::Outlier, Some(spec))
                || self.approved_in(scan, column).is_some();
            columns.extend((has_outlier && !is_approved).then(|| (spec.name.clone(), spec.role)));
            self.standings[column].iter_mut().for_each(|s| s.outliers_approved = is_approved);
        }
        if columns.is_empty() {
            return Ok(());
        }
        Err(scan.held(Cause::Outlier { columns }))
    }

    /// Returns those of a scan's columns that are known to need an approval of their shares.
    fn unapproved_shares(&self, scan: &Scan) -> Vec<(String, Role, Concentration)> {
        let shares = self.evidence.shares.into_iter();
        let exposures = shares.flat_map(|shares| shares.0.range(scan.columns.clone()));
        let describe = |(&column, exposure): (&usize, &Option<Exposure>)| {
            let exposure = exposure.as_ref().filter(|it| it.is_objected_to && !it.is_approved)?;
            let spec = &self.job.columns[column].spec;
            Some((spec.name.clone(), spec.role, exposure.concentration))
        };
        exposures.filter_map(describe).collect()
    }

    /// Returns a scan's verdict if it would expose a site that has not consented. The hold names every
    /// such column, since an approval would cover them all.
    fn check_shares(&self, scan: &Scan) -> Result<(), CheckVerdict> {
        let Some(shares) = self.evidence.shares else { return Ok(()) };
        let columns = self.unapproved_shares(scan);
        if !columns.is_empty() {
            return Err(scan.held(Cause::Share { columns }));
        }
        let mut lacks_consent = false;
        for column in scan.columns.clone() {
            let exposure = shares.0.get(&column).ok_or(CheckVerdict::Deferred)?;
            lacks_consent |= exposure.as_ref().is_some_and(|it| it.is_objected_to);
        }
        let (sites, absent) = Default::default();
        if lacks_consent { Err(scan.held(Cause::Consent { sites, absent })) } else { Ok(()) }
    }

    /// Returns the id of the first scan in which a column's outliers were approved, with these values
    /// and for these people.
    fn approved_in(&self, scan: &Scan, column: usize) -> Option<&str> {
        if let Some(&entry) = self.evidence.outliers?.approved_in.get(&column) {
            return Some(&self.job.view.entries[entry].scan()?.id);
        }
        let earlier = (0..scan.columns.start).find(|&earlier| {
            self.standings[earlier].as_ref().is_some_and(|standing| standing.outliers_approved)
                && coverage::is_same_in_job(self.job, self.evidence.pairs, column, earlier)
        });
        Some(&self.job.scan_of(earlier?)?.submission.scan.id)
    }

    /// Returns the columns of an admitted scan that rest on the approval of another. Under the strict
    /// policy each site decides alone whether it needs one, so all that it may use are listed.
    fn covered_columns(&self, scan: &Scan) -> Vec<CoveredColumn> {
        let mut covered = Vec::new();
        for column in scan.columns.clone().filter(|_| self.evidence.outliers.is_some()) {
            let spec = &self.job.columns[column].spec;
            let mut scans = BTreeSet::from_iter(self.approved_in(scan, column));
            if scans.is_empty()
                && self.job.is_strict()
                && !scan.is_exempt_from(Check::Outlier, Some(spec))
            {
                let versions = approved_versions(self.job, column);
                scans.extend(versions.filter_map(|(_, known)| Some(&*known.scan()?.id)));
            }
            scans.remove(&*scan.submission.scan.id);
            covered.extend(scans.into_iter().map(|id| CoveredColumn {
                approved_scan: id.into(),
                column: spec.name.clone(),
                role: spec.role,
            }));
        }
        covered
    }

    fn repeats(&self, column: usize) -> impl Iterator<Item = Target> {
        self.evidence
            .pairs
            .notable_targets(column)
            .filter(move |&t| self.evidence.pairs.pair(column, t).differs == 0)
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
