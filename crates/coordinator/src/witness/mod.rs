//! Has the sites witness the ledger's position, so that a rolled-back ledger is never served.
//!
//! The guarantee comes from quorum intersection. Rows are served once at least half of the sites
//! have their ledger position on disk. A coordinator starts serving only once more than half have
//! reported their position, so at least one site is in both sets.
//!
//! A site that has restarted may be on an old disk, so its report counts towards that majority only
//! after it has caught up. Without such a majority, the coordinator needs a report from every site
//! that is not named in `skip_witnesses`, and a start without those is recorded as a possible loss.
//!
//! Sites report each new position to every coordinator, so one that stays up also finds out when its
//! database falls behind.

mod reports;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use cofit_core::{SiteName, SiteSet};
use cofit_ledger::LedgerError;
use cofit_masking::PublicKey;
use cofit_protocol::site::{ToSite, WitnessState};
use cofit_protocol::{Signed, WitnessedPosition};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use self::reports::CheckedReport;
use crate::ledger_view::{BEING_REREAD, LedgerEvent, LedgerStatus};
use crate::loss::PossibleLoss;
use crate::{Coordinator, lock};

/// How long a start waits for skipped sites all the same, since going on without them ends the
/// unfinished scans. The value is a choice: it is half of the time for which a client keeps trying.
const SKIPPED_SITES_GRACE: Duration = Duration::from_secs(30);
const WAITING: &str = "is waiting for the sites to confirm the ledger's position";
/// How often to check for entries that other coordinators wrote.
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The shortest time between two checks, so that a burst of reports is handled together.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The shortest time between announcements of the head, unless a task is waiting for one. Each
/// announcement costs every site a synchronous disk write.
const MIN_ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(250);
/// How often an invalid ledger is read again, in case it has been restored or repaired, and how
/// often a verified one is searched for the note of a rollback.
const RECOVERY_INTERVAL: Duration = Duration::from_secs(1);
/// How long a coordinator may go without reading the ledger before it asks the sites again.
const MAX_POLL_GAP: Duration = Duration::from_secs(10);

/// The state that the site connections share with the witness task, [`run`].
#[derive(Default)]
pub(crate) struct WitnessTracker {
    /// The sites that have connected since the last announcement, and so may have missed it.
    newly_connected: Mutex<BTreeSet<SiteName>>,
    /// What keeps the ledger from being verified, as the end of a sentence about the coordinator.
    obstacle: Mutex<Option<String>>,
    /// Whether so many sites are skipped that an approver must accept a possible loss.
    needs_approver: AtomicBool,
    /// Whether an approver has done so.
    is_approved: AtomicBool,
    /// Each site's newest report that has not been compared with the ledger yet.
    unchecked: Mutex<BTreeMap<SiteName, WitnessState>>,
    /// The sites whose report the operator has chosen not to wait for.
    pub skipped_sites: Mutex<SiteSet>,
    report_arrived: Notify,
}

impl WitnessTracker {
    /// Queues a site's report for the witness task.
    pub(crate) fn record_report(&self, site: &SiteName, state: WitnessState) {
        lock(&self.unchecked).insert(site.clone(), state);
        self.report_arrived.notify_one();
    }

    /// Notes that a site has connected. It is shown a position once its report has been checked.
    pub(crate) fn record_connection(&self, site: &SiteName) {
        lock(&self.newly_connected).insert(site.clone());
    }

    /// Says why the ledger is not verified yet, in words that follow "the coordinator".
    pub(crate) fn obstacle(&self) -> String {
        lock(&self.obstacle).clone().unwrap_or_else(|| WAITING.into())
    }

    /// Returns whether only an approver's acceptance keeps the ledger from being verified.
    pub(crate) fn needs_approver(&self) -> bool {
        self.needs_approver.load(Relaxed)
    }

    /// Lets the coordinator start without the skipped sites, once the ledger has that acceptance.
    pub(crate) fn record_approval(&self) {
        self.is_approved.store(true, Relaxed);
    }
}

/// Checks reports, announces new positions and raises the watermark. It never returns.
pub(crate) async fn run(coordinator: Arc<Coordinator>) {
    let view = &coordinator.view;
    let mut head = view.head.subscribe();
    let mut quorum = WitnessQuorum::new(&coordinator);
    let mut last_error = String::new();
    loop {
        if view.is_event_repaired().await {
            view.status.send_replace(LedgerStatus::Invalid(BEING_REREAD.into()));
        }
        if matches!(*view.status.borrow(), LedgerStatus::Invalid(_)) {
            loop {
                // A lasting fault must replace a reason that tells clients to try again.
                view.invalidate_if_corrupt(match view.recover().await {
                    Ok(true) => break,
                    Ok(false) => LedgerError::Corrupt("it was rolled back".into()),
                    Err(error) => error,
                });
                sleep(RECOVERY_INTERVAL).await;
            }
            quorum.start_again();
        }
        let polled = quorum.poll().await;
        // While this coordinator could not read the ledger, another may have added entries that a
        // failover then lost. Only the sites can tell.
        let was_blind = matches!(polled, Err(LedgerError::Unavailable(_))) || quorum.was_paused();
        quorum.last_poll = Instant::now();
        let is_verified = *view.status.borrow() == LedgerStatus::Verified;
        if was_blind && is_verified && coordinator.charter().coordinators.len() > 1 {
            view.status.send_replace(LedgerStatus::Unverified);
            quorum.start_again();
        }
        if let Err(error) = &polled {
            *lock(&coordinator.witnesses.obstacle) = Some(format!("cannot start serving: {error}"));
        }
        let error = polled.err().map_or_else(String::new, |error| error.to_string());
        if !error.is_empty() && error != last_error {
            tracing::warn!("{error}");
        }
        last_error = error;
        sleep(MIN_POLL_INTERVAL).await;
        tokio::select! {
            biased;
            () = coordinator.witnesses.report_arrived.notified() => {}
            _ = head.changed() => {}
            () = sleep(POLL_INTERVAL) => {}
        }
    }
}

/// The witness task's record of the reports that it has checked.
struct WitnessQuorum<'a> {
    coordinator: &'a Coordinator,
    reports: BTreeMap<SiteName, CheckedReport>,
    /// The reports of a missing position whose signer no edition of the charter lists. The site may
    /// have invented it, or this coordinator's charter may be old, so the site counts as unheard.
    /// So does a site whose position is unreadable.
    doubtful: BTreeMap<SiteName, WitnessState>,
    /// For each revoked key, the newest missing entry that it vouched for, until that is recorded.
    revoked: BTreeMap<PublicKey, u64>,
    /// Whether enough sites have reported since they were last asked.
    has_quorum: bool,
    /// The position that the sites are asked to witness.
    announced: Option<Signed<WitnessedPosition>>,
    next_announcement: Instant,
    next_note_check: Instant,
    last_poll: Instant,
    /// Since when only skipped sites have been missing.
    only_skipped_since: Option<Instant>,
}

impl<'a> WitnessQuorum<'a> {
    fn new(coordinator: &'a Coordinator) -> Self {
        let now = Instant::now();
        Self {
            coordinator,
            reports: BTreeMap::new(),
            doubtful: BTreeMap::new(),
            revoked: BTreeMap::new(),
            has_quorum: false,
            announced: None,
            next_announcement: now,
            next_note_check: now,
            last_poll: now,
            only_skipped_since: None,
        }
    }

    /// Forgets every report, and asks the sites for new ones.
    fn start_again(&mut self) {
        let Coordinator { witnesses, site_connections, .. } = self.coordinator;
        *self = Self::new(self.coordinator);
        witnesses.needs_approver.store(false, Relaxed);
        witnesses.is_approved.store(false, Relaxed);
        site_connections.broadcast(&ToSite::ReportPosition);
    }

    /// Returns whether another coordinator may have written entries that this one never saw.
    fn was_paused(&self) -> bool {
        self.last_poll.elapsed() > MAX_POLL_GAP && self.coordinator.charter().coordinators.len() > 1
    }

    async fn poll(&mut self) -> Result<(), LedgerError> {
        let view = &self.coordinator.view;
        view.catch_up().await?;
        self.check_note().await?;
        self.check_reports().await?;
        let sites = self.coordinator.charter().site_set();
        self.reports.retain(|site, _| sites.contains(site));
        self.doubtful.retain(|site, _| sites.contains(site));
        if !self.update_ledger_status().await? || self.was_paused() {
            return Ok(());
        }
        self.announce();

        let mut sequences: Vec<u64> = self.reports.values().map(|report| report.sequence).collect();
        sequences.sort_unstable_by(|a, b| b.cmp(a));
        match sequences.get(sites.len().div_ceil(2) - 1) {
            Some(&witnessed) if witnessed > *view.witnessed.borrow() => {
                view.confirm(witnessed).await
            }
            _ => Ok(()),
        }
    }

    /// Marks the ledger as verified once enough sites have reported and every possible loss is
    /// recorded, and returns whether it is.
    async fn update_ledger_status(&mut self) -> Result<bool, LedgerError> {
        let Coordinator { view, witnesses, .. } = self.coordinator;
        let set_status = |from: LedgerStatus, to: LedgerStatus| {
            view.status.send_if_modified(|status| {
                let is_changed = *status == from;
                if is_changed {
                    *status = to;
                }
                is_changed
            })
        };
        if !self.revoked.is_empty() {
            set_status(LedgerStatus::Verified, LedgerStatus::Unverified);
        }
        let mut obstacle = self.reach_quorum().await?;
        if obstacle.is_none() {
            obstacle = self.drop_revoked_positions().await?;
        }
        if obstacle.is_none() {
            set_status(LedgerStatus::Unverified, LedgerStatus::Verified);
        }
        *lock(&witnesses.obstacle) = obstacle;
        Ok(*view.status.borrow() == LedgerStatus::Verified)
    }

    /// Decides whether enough sites have reported. If not, it returns what is still needed.
    async fn reach_quorum(&mut self) -> Result<Option<String>, LedgerError> {
        let Coordinator { view, witnesses, .. } = self.coordinator;
        let sites = self.coordinator.charter().site_set();
        let caught_up = self.reports.values().filter(|report| report.has_caught_up).count();
        let unheard = sites.iter().filter(|&site| !self.reports.contains_key(site));
        let unheard: SiteSet = unheard.cloned().collect();
        let is_skipped = unheard.is_subset(&lock(&witnesses.skipped_sites));
        self.has_quorum |= 2 * caught_up > sites.len()
            || unheard.is_empty()
            || (is_skipped && witnesses.is_approved.load(Relaxed));
        // Half of the sites can be all the witnesses of a row, even if no disk was lost.
        let is_minority = 2 * unheard.len() < sites.len();
        witnesses.needs_approver.store(!self.has_quorum && is_skipped && !is_minority, Relaxed);
        if !self.has_quorum && is_skipped && is_minority && self.only_skipped_since.is_none() {
            tracing::warn!("waiting for the skipped sites for {SKIPPED_SITES_GRACE:?}: {unheard}");
        }
        let since = self.only_skipped_since.unwrap_or_else(Instant::now);
        self.only_skipped_since = (is_skipped && is_minority).then_some(since);
        if !self.has_quorum && is_skipped && is_minority && since.elapsed() >= SKIPPED_SITES_GRACE {
            let key = format!("loss/skipped/{}", view.head.borrow().sequence);
            self.record(PossibleLoss::SkippedWitnesses(unheard.clone()), key).await?;
            self.has_quorum = true;
        }
        if self.has_quorum {
            return Ok(None);
        }
        let advice = if let Some((site, WitnessState { position: Some(signed), .. })) =
            self.doubtful.first_key_value()
        {
            format!(
                "Site {site} remembers entry {}, which is damaged, or is missing and signed with a \
                 key that the coordinator's charter never listed ({}). If `cofit ledger check` \
                 finds damage, repair it. Otherwise put back the newest charter and ledger, \
                 and repeat in that charter any revocation that only the present one has",
                signed.body.position.sequence, signed.signer
            )
        } else if is_skipped && is_minority {
            format!(
                "They are in `skip_witnesses`, so it starts without them after {SKIPPED_SITES_GRACE:?}"
            )
        } else if is_skipped {
            "They are in `skip_witnesses`, but they alone may know that the ledger was rolled back. \
             Bring one back, or have an approver run `cofit ledger accept-loss`"
                .into()
        } else {
            "Start their gateways. A site that is gone for good can be named in the coordinator's \
             `skip_witnesses`, which ends unfinished scans and records that rows may be lost"
                .into()
        };
        Ok(Some(format!("{WAITING}; not ready: {unheard}. {advice}")))
    }

    /// Records the loss of what revoked keys vouched for, once half of the sites have accepted the
    /// revocation. Until then, it returns what is still needed.
    async fn drop_revoked_positions(&mut self) -> Result<Option<String>, LedgerError> {
        while let Some((&key, &lost_upto)) = self.revoked.first_key_value() {
            let charter = self.coordinator.charter();
            let behind = charter.sites_behind(|edition| !edition.lists_coordinator_key(&key));
            if 2 * behind.len() > charter.sites.len() {
                return Ok(Some(format!(
                    "lacks ledger entry {lost_upto}, which the revoked key {key} vouched for. Put \
                     back the newest ledger, or have the sites accept the revocation with \
                     `cofit charter accept`; not yet: {behind}"
                )));
            }
            let loss = PossibleLoss::RevokedKey { key, lost_upto };
            self.record(loss, format!("loss/revoked/{key}")).await?;
            self.revoked.remove(&key);
        }
        Ok(None)
    }

    /// Appends a possible loss to the ledger, and reads it back, before anything is served.
    async fn record(&self, loss: PossibleLoss, key: String) -> Result<(), LedgerError> {
        let view = &self.coordinator.view;
        if let LedgerStatus::Invalid(reason) = &*view.status.borrow() {
            return Err(LedgerError::Corrupt(reason.clone()));
        }
        view.ledger.append(None, vec![LedgerEvent::PossibleLoss(loss).entry(Some(key))]).await?;
        view.catch_up().await?;
        view.registry.borrow().accepted_losses.last().inspect(|loss| tracing::error!("{loss}"));
        Ok(())
    }

    /// Shows the head to each site whose report has been checked, and that does not have it yet.
    fn announce(&mut self) {
        let Coordinator { view, witnesses, identity, site_connections, .. } = self.coordinator;
        let head = *view.head.borrow();
        let head = view.witnessed_form(head);
        let is_due = view.has_waiters() || Instant::now() >= self.next_announcement;
        if is_due
            && self.announced.as_ref().is_none_or(|announced| {
                announced.body != head || announced.signer != identity.get().public()
            })
        {
            self.next_announcement = Instant::now() + MIN_ANNOUNCEMENT_INTERVAL;
            self.announced = Some(Signed::new(head, &identity.get()));
            self.reports.values_mut().for_each(|report| report.is_answered = false);
        }
        let Some(announced) = &self.announced else { return };
        let newly_connected = std::mem::take(&mut *lock(&witnesses.newly_connected));
        for (site, report) in &mut self.reports {
            report.is_answered &= !newly_connected.contains(site);
            if !std::mem::replace(&mut report.is_answered, true) && report.needs(&announced.body) {
                let message = ToSite::Witness(Box::new(announced.clone()), report.position);
                site_connections.send_to(site, &message);
            }
        }
    }
}
