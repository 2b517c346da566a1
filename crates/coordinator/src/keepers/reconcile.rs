//! Applies one rule in the background: the five best keepers of each row set get what they lack.
//!
//! That uploads a ledger of an earlier release, refills a site that has lost its disk, and replaces
//! a keeper that is full, has left the charter, or stays away or failing. Once those five have all of a scan
//! that has ended, any other site deletes its copy.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cofit_core::{LedgerPosition, LogEntry, SiteName, SiteSet};
use cofit_ledger::LedgerError;
use cofit_protocol::CharterChain;
use cofit_protocol::keeping::{KeeperRequest, RowSet};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::placement::{Candidate, EligibleSite, eligible_sites, rank};
use super::transfer::{Interruption, LedgerRows, Transfer};
use super::{Holding, KEEPERS, Keepers, MAX_ABSENCE, Progress, fewest_safe_copies};
use crate::ledger_view::LedgerStatus;
use crate::{Coordinator, lock};

/// How often the keepers of running scans are checked. New batches have their copies already.
const CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// The least time between two passes over the row sets.
const MIN_PASS_INTERVAL: Duration = Duration::from_millis(20);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// How long after its start or a takeover the coordinator waits for every site's report before it chooses a new
/// keeper. Gateways try to connect every second.
const MAX_REPORT_WAIT: Duration = Duration::from_secs(10);
/// The most sites to which rows are copied at once, which bounds the memory and the traffic.
const MAX_TRANSFERS: usize = 8;
/// How long after one attempt to delete a surplus copy the next is made. The value is a choice.
const SURPLUS_RETRY_PAUSE: Duration = Duration::from_secs(30);
const LOG_PAGE_BYTES: usize = 1 << 20;
/// How long a request waits for a leaving site's rows to be copied, before it is told of that.
const MAX_HAND_OVER_WAIT: Duration = Duration::from_secs(3);

/// Reconciles whenever the ledger may be used. It never returns.
pub(crate) async fn run(coordinator: Arc<Coordinator>) {
    let (keepers, mut status) = (&coordinator.keepers, coordinator.view.status.subscribe());
    loop {
        drop(status.wait_for(|status| *status == LedgerStatus::Verified).await);
        if coordinator.has_rivals() {
            keepers.ask_for_reports();
        }
        let is_in_doubt =
            async { drop(status.wait_for(|status| *status != LedgerStatus::Verified).await) };
        tokio::select! {
            biased;
            () = is_in_doubt => {}
            () = Reconciler::new(coordinator.clone()).run() => {}
        }
        keepers.progress.send_replace(None);
        sleep(RETRY_PAUSE).await;
        // The ledger may come back with other entries.
        for keeper in lock(&keepers.sites).values_mut() {
            keeper.revision += 1;
            for holding in keeper.holdings.values_mut() {
                *holding = Holding { mark: holding.mark, ..Holding::default() };
            }
        }
    }
}

impl Keepers {
    /// Has every site say again what it keeps. Another coordinator may have placed rows since it last did,
    /// and those would otherwise be given to five sites anew.
    fn ask_for_reports(&self) {
        for keeper in lock(&self.sites).values_mut().filter(|keeper| keeper.link.is_open()) {
            keeper.has_reported = false;
            drop(keeper.link.ask(KeeperRequest::Report));
        }
        *lock(&self.reports_asked) = Instant::now();
    }

    /// Returns whether the charter's present members have the rows that the `leaving` sites kept. However
    /// long one is away, it may still have the only copy of a batch that is missing.
    pub(crate) fn is_handed_over(&self, leaving: &SiteSet) -> bool {
        self.has_rows_of(leaving, &self.progress.borrow())
    }

    fn has_rows_of(&self, leaving: &SiteSet, progress: &Option<Progress>) -> bool {
        self.is_settled(progress)
            && progress.as_ref().is_some_and(|it| it.silent.is_disjoint(leaving))
    }

    /// Returns whether no read need wait for a removed site any more.
    pub(crate) fn has_stopped_waiting(&self) -> bool {
        let progress = self.progress.borrow();
        self.is_settled(&progress) && progress.as_ref().is_some_and(|it| !it.is_awaiting)
    }

    fn is_settled(&self, progress: &Option<Progress>) -> bool {
        progress
            .as_ref()
            .is_some_and(|it| it.is_settled && it.members == self.charter.get().site_set())
    }

    /// Returns whether a site has had no link for longer than a running gateway needs to connect.
    pub(crate) fn is_away(&self, site: &SiteName) -> bool {
        let since = lock(&self.sites).get(site).map_or(Some(self.started), |keeper| {
            keeper.absent_since.filter(|_| !keeper.link.is_open())
        });
        since.is_some_and(|since| since.elapsed() >= MAX_REPORT_WAIT)
    }

    /// Waits briefly until the charter's present members have the rows that the `leaving` sites kept.
    ///
    /// # Errors
    ///
    /// Returns [`LedgerError::Unavailable`] if they do not have them yet.
    pub(crate) async fn wait_for_hand_over(&self, leaving: &SiteSet) -> Result<(), LedgerError> {
        let mut progress = self.progress.subscribe();
        let reason = "the results that the leaving sites keep are being copied to the others, \
                      which must be connected and have room; `cofit doctor` shows the progress";
        let waited =
            timeout(MAX_HAND_OVER_WAIT, progress.wait_for(|it| self.has_rows_of(leaving, it)))
                .await;
        waited.map(drop).map_err(|_| LedgerError::Unavailable(reason.into()))
    }
}

/// Reconciles the sites with one history of the ledger.
struct Reconciler {
    coordinator: Arc<Coordinator>,
    /// The head when reconciliation began. Any scan may have batches up to it.
    first_head: u64,
    /// The position up to which the log has been read since.
    read: LedgerPosition,
    /// The sequence number of each scan's newest batch in that part of the log.
    newest_batches: BTreeMap<String, u64>,
    /// The head when a site last reported, disconnected, joined or left. Later batches got their
    /// copies before they were appended, so only those up to here can have too few.
    due: u64,
    transfers: JoinSet<SiteName>,
    receiving: BTreeSet<SiteName>,
    /// The site that is deleting a copy. There is one at a time, since it can vouch for no other meanwhile.
    deleting: Option<SiteName>,
    /// When each surplus copy was last to be deleted.
    tried: BTreeMap<(SiteName, RowSet), Instant>,
}

/// A site's copy of a row set, which five other sites have whole.
struct Surplus {
    site: SiteName,
    rows: Arc<LedgerRows>,
    keepers: Vec<SiteName>,
}

/// What one pass over the row sets has found.
#[derive(Default)]
struct Survey {
    work: BTreeMap<SiteName, Vec<Arc<LedgerRows>>>,
    short_scans: BTreeSet<String>,
    /// Whether some of the work concerns batches that may have too few copies.
    is_copying: bool,
    /// The sites that become keepers unless a site that has yet to report is one.
    awaiting_reports: BTreeSet<SiteName>,
    /// Whether a row set would not survive the loss of as many disks as the log does.
    is_at_risk: bool,
    silent: BTreeSet<SiteName>,
    is_awaiting: bool,
    surplus: Option<Surplus>,
}

impl Survey {
    /// Takes note of a keeper's copy that lacks batches, and of the sites that were `silent` about them.
    fn add_incomplete(&mut self, holding: &Holding, silent: Option<&SiteSet>) {
        self.is_awaiting |= holding.is_awaited();
        self.silent.extend(silent.into_iter().flat_map(|sites| sites.iter().cloned()));
    }

    fn progress(&self, charter: &CharterChain) -> Progress {
        Progress {
            members: charter.site_set(),
            short_scans: self.short_scans.len() as u64,
            is_settled: !self.is_copying && !self.is_at_risk && self.awaiting_reports.is_empty(),
            silent: self.silent.iter().cloned().collect(),
            is_awaiting: self.is_awaiting,
        }
    }
}

impl Reconciler {
    fn new(coordinator: Arc<Coordinator>) -> Self {
        let read = *coordinator.view.head.borrow();
        Self {
            coordinator,
            first_head: read.sequence,
            read,
            newest_batches: BTreeMap::new(),
            due: read.sequence,
            transfers: JoinSet::new(),
            receiving: BTreeSet::new(),
            deleting: None,
            tried: BTreeMap::new(),
        }
    }

    /// Runs until the ledger no longer has the entries that were read.
    async fn run(mut self) {
        let coordinator = self.coordinator.clone();
        let mut sites = coordinator.keepers.changes.subscribe();
        let mut registry = coordinator.view.registry.subscribe();
        let (mut charter, mut next_read) = (coordinator.charter(), Instant::now());
        loop {
            let newest = coordinator.charter();
            let has_changed = sites.borrow_and_update().has_changed()
                | (std::mem::replace(&mut charter, newest).sites != charter.sites);
            if has_changed || !coordinator.unreleased_sites().is_empty() {
                self.due = coordinator.view.head.borrow().sequence;
            }
            let has_events = registry.borrow_and_update().has_changed();
            if has_events || self.due > self.read.sequence || Instant::now() >= next_read {
                next_read = Instant::now() + CHECK_INTERVAL;
                match self.read_log().await {
                    Ok(true) => {}
                    Ok(false) => return,
                    Err(error) => {
                        coordinator.view.invalidate_if_corrupt(error);
                        sleep(RETRY_PAUSE).await;
                        continue;
                    }
                }
            }
            self.pass(&charter, &sites);
            sleep(MIN_PASS_INTERVAL).await;
            let scans = registry.borrow().scans.len();
            crate::pacing::pause_after_walk(scans).await;
            tokio::select! {
                biased;
                Some(site) = self.transfers.join_next() => {
                    let ended = std::iter::from_fn(|| self.transfers.try_join_next());
                    for site in ended.chain([site]) {
                        let site = site.expect("a transfer does not panic");
                        self.deleting.take_if(|deleting| *deleting == site);
                        self.receiving.remove(&site);
                    }
                }
                _ = sites.changed() => sites.mark_changed(),
                _ = registry.changed() => registry.mark_changed(),
                () = coordinator.charter.wait_for(|newer| newer.sites != charter.sites) => {}
                () = sleep_until(next_read) => {}
            }
        }
    }

    /// Notes the new batches, and returns whether they continue the entries that were read before.
    async fn read_log(&mut self) -> Result<bool, LedgerError> {
        let view = &self.coordinator.view;
        let head = *view.head.borrow();
        while self.read.sequence < head.sequence {
            let page = view.ledger.log(self.read.sequence, head.sequence, LOG_PAGE_BYTES).await?;
            if page.first().is_none_or(|(at, entry)| entry.position_after(self.read) != *at) {
                return Ok(false);
            }
            for (position, entry) in page {
                if let LogEntry::Batch { scan, .. } = entry {
                    self.newest_batches.insert(scan, position.sequence);
                }
                self.read = position;
            }
        }
        Ok(self.read == head)
    }

    fn row_sets(&self) -> Vec<Arc<LedgerRows>> {
        let (mut sets, retired) = (Vec::new(), self.coordinator.view.retired_scans());
        let registry = self.coordinator.view.registry.borrow();
        let scans = registry.scans.values().filter(|scan| !retired.contains(&scan.id.0));
        for scan in scans.filter(|scan| !scan.request.body.dry_run) {
            let earlier = (scan.submitted < self.first_head).then_some(&self.first_head);
            let Some(&upto) = self.newest_batches.get(&scan.id.0).or(earlier) else { continue };
            sets.extend(scan.site_sets.iter().map(|signers| {
                let (set, is_mixed) = (RowSet::new(&scan.id, signers), scan.site_sets.len() > 1);
                Arc::new(LedgerRows {
                    set,
                    signers: signers.clone(),
                    is_mixed,
                    submitted: scan.submitted,
                    upto,
                    has_ended: scan.state().has_ended(),
                })
            }));
        }
        sets.sort_by_key(|rows| rows.submitted);
        sets
    }

    /// Starts the transfers that are needed, and reports the progress.
    fn pass(&mut self, charter: &CharterChain, changes: &watch::Receiver<()>) {
        let (coordinator, row_sets) = (self.coordinator.clone(), self.row_sets());
        let mut sites = lock(&coordinator.keepers.sites);
        let survey = self.survey(charter, &sites, row_sets);
        let is_due_current = matches!(changes.has_changed(), Ok(false));
        for (site, keeper) in sites.iter_mut().filter(|(_, it)| is_due_current && it.has_reported) {
            // Another site may have taken an emptied one's place, so any unfinished copy counts.
            keeper.is_catching_up &=
                survey.is_copying || survey.is_awaiting || survey.awaiting_reports.contains(site);
        }
        coordinator.keepers.progress.send_replace(Some(survey.progress(charter)));
        // The site that is furthest behind goes first, so that running scans starve none.
        let mut work = Vec::from_iter(survey.work);
        work.sort_by_cached_key(|(site, sets)| {
            sets.iter().map(|rows| Some(sites[site].holdings.get(&rows.set)?.checked)).min()
        });
        for (site, sets) in work {
            if self.receiving.len() < MAX_TRANSFERS && self.receiving.insert(site.clone()) {
                let (link, revision) = (sites[&site].link.clone(), sites[&site].revision);
                let coordinator = coordinator.clone();
                self.transfers.spawn(async move {
                    transfer(Transfer { coordinator: &coordinator, link, revision }, sets).await;
                    site
                });
            }
        }
        // Copies are deleted only while none is lacking, and only by the coordinator that leads.
        if let Some(surplus) = survey.surplus.filter(|_| is_due_current && !survey.is_copying)
            && coordinator.replication.summary().is_leading
            && self.receiving.insert(surplus.site.clone())
        {
            self.start_deleting(surplus, &mut sites);
        }
    }

    fn start_deleting(
        &mut self,
        Surplus { site, rows, keepers }: Surplus,
        sites: &mut BTreeMap<SiteName, super::Keeper>,
    ) {
        self.tried.retain(|_, at| at.elapsed() < SURPLUS_RETRY_PAUSE);
        self.tried.insert((site.clone(), rows.set.clone()), Instant::now());
        self.deleting = Some(site.clone());
        // From now on the copy must not count, even if the site becomes one of the five again.
        if let Some(holding) = sites.get_mut(&site).and_then(|it| it.holdings.get_mut(&rows.set)) {
            holding.checked = 0;
        }
        let link_of = |site: &SiteName| (sites[site].link.clone(), sites[site].revision);
        let (own, keepers) = (link_of(&site), Vec::from_iter(keepers.iter().map(link_of)));
        let coordinator = self.coordinator.clone();
        self.transfers.spawn(async move {
            let to = |(link, revision)| Transfer { coordinator: &coordinator, link, revision };
            let keepers = Vec::from_iter(keepers.into_iter().map(to));
            if let Err(error) = to(own).delete_surplus(&rows, &keepers).await {
                tracing::debug!(%site, scan = %rows.set.scan, "cannot delete a copy now: {error}");
                if let Interruption::Ledger(error) = error {
                    coordinator.view.invalidate_if_corrupt(error);
                }
            }
            site
        });
    }

    /// Finds a site that has some of `rows`, and is not among their five `whole` keepers.
    fn find_surplus(
        &self,
        rows: &Arc<LedgerRows>,
        whole: &[&EligibleSite],
        eligible: &[EligibleSite],
        sites: &BTreeMap<SiteName, super::Keeper>,
    ) -> Option<Surplus> {
        let is_surplus = |site: &&EligibleSite| {
            let has_rows = sites.get(&site.name).is_some_and(|keeper| {
                keeper.holdings.contains_key(&rows.set) && keeper.is_available()
            });
            // A signer that was passed over for lack of room would be given the rows again.
            has_rows
                && whole.iter().all(|it| it.name != site.name && (it.is_signer || !site.is_signer))
                && (self.tried.get(&(site.name.clone(), rows.set.clone())))
                    .is_none_or(|at| at.elapsed() >= SURPLUS_RETRY_PAUSE)
        };
        let site = eligible.iter().find(is_surplus)?.name.clone();
        let keepers = whole.iter().map(|keeper| keeper.name.clone()).collect();
        Some(Surplus { site, rows: rows.clone(), keepers })
    }

    fn survey(
        &self,
        charter: &CharterChain,
        sites: &BTreeMap<SiteName, super::Keeper>,
        row_sets: Vec<Arc<LedgerRows>>,
    ) -> Survey {
        let (mut survey, mut eligible) = (Survey::default(), BTreeMap::<SiteSet, _>::new());
        for rows in row_sets {
            let (set, due) = (&rows.set, rows.upto.min(self.due));
            let eligible = &*eligible
                .entry(rows.signers.clone())
                .or_insert_with(|| eligible_sites(charter, &rows.signers));
            let candidates = eligible.iter().filter_map(|site| {
                let keeper = sites.get(&site.name)?;
                let is_present = keeper.absent_since.is_none_or(|at| at.elapsed() < MAX_ABSENCE);
                let can_receive = keeper.link.is_open() && keeper.space.free_bytes > 0;
                let may_have_all = keeper.holdings.get(set).is_some_and(|it| !it.is_refused);
                let refused_since = keeper.holdings.get(set).and_then(|it| it.refused_since);
                let mut candidate = Candidate::new(site, keeper, set);
                candidate.is_avoided = refused_since.is_some_and(|at| at.elapsed() >= MAX_ABSENCE);
                (is_present && (can_receive || may_have_all)).then_some(candidate)
            });
            let awaits_reports = lock(&self.coordinator.keepers.reports_asked).elapsed()
                < MAX_REPORT_WAIT
                && eligible.len() > KEEPERS
                && eligible
                    .iter()
                    .any(|site| sites.get(&site.name).is_none_or(|it| !it.has_reported));
            let (mut copies, mut best_possible_copies, mut whole) = (0, 0, Vec::new());
            for Candidate { site, .. } in rank(rows.submitted, candidates).take(KEEPERS) {
                let keeper = &sites[&site.name];
                let holding = keeper.holdings.get(set);
                let Holding { checked, retry, .. } = holding.copied().unwrap_or_default();
                let is_behind = checked < due && rows.submitted < due;
                let is_failing = keeper.has_failed;
                copies += usize::from(!is_behind && !is_failing);
                let is_available = keeper.is_available();
                whole.extend((is_available && checked >= rows.upto).then_some(site));
                best_possible_copies += usize::from((!is_behind || retry.is_some()) && !is_failing);
                if let Some(holding) = holding.filter(|_| is_behind) {
                    survey.add_incomplete(holding, keeper.silent_sources.get(set));
                }
                let is_postponed = retry.is_some_and(|at| at > Instant::now());
                if checked >= rows.upto || is_postponed || !is_available {
                    continue;
                }
                if holding.is_none() && awaits_reports {
                    survey.awaiting_reports.extend(is_behind.then(|| site.name.clone()));
                } else {
                    survey.is_copying |= is_behind;
                    survey.work.entry(site.name.clone()).or_default().push(rows.clone());
                }
            }
            if rows.has_ended && whole.len() == KEEPERS && self.deleting.is_none() {
                let found = survey.surplus.take();
                survey.surplus =
                    found.or_else(|| self.find_surplus(&rows, &whole, eligible, sites));
            }
            let wanted = eligible.len().min(KEEPERS);
            survey.is_at_risk |= best_possible_copies < fewest_safe_copies(eligible.len());
            if copies < wanted {
                survey.short_scans.insert(set.scan.clone());
            }
        }
        survey
    }
}

/// Completes some of one site's row sets. It stops after a while, since the keepers may have changed.
async fn transfer(transfer: Transfer<'_>, sets: Vec<Arc<LedgerRows>>) {
    let started = Instant::now();
    for rows in sets.iter().take_while(|_| started.elapsed() < CHECK_INTERVAL) {
        if let Err(error) = transfer.complete(rows).await {
            let (site, scan) = (&transfer.link.site, &rows.set.scan);
            tracing::debug!(%site, %scan, "cannot copy rows now: {error}");
            return sleep(RETRY_PAUSE).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn no_absence_completes_the_hand_over_of_a_missing_batch() {
        let (keepers, _) = crate::keepers::tests::consortium(3);
        let unanswered = Holding { awaited_since: Some(Instant::now()), ..Holding::default() };
        tokio::time::advance(2 * MAX_ABSENCE).await;
        let [away, sound] =
            ["away", "sound"].map(|name| SiteSet::from_iter([SiteName::from(name)]));
        let mut survey = Survey::default();
        survey.add_incomplete(&unanswered, Some(&away));
        keepers.progress.send_replace(Some(survey.progress(&keepers.charter.get())));
        assert!(keepers.has_stopped_waiting());
        assert!(!keepers.is_handed_over(&away) && keepers.is_handed_over(&sound));
    }
}
