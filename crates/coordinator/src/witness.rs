//! Has the sites witness the ledger's position, so that a rolled-back ledger is never served.
//!
//! The guarantee comes from quorum intersection. Rows are served once at least half of the sites
//! have their ledger position on disk. A coordinator starts serving only once more than half have
//! reported their position, so at least one site is in both sets.
//!
//! A site that has restarted may be on an old disk, so its report counts towards that majority only
//! after it has caught up. Without such a majority, the coordinator needs a report from every site
//! that is not named in `skip_witnesses`.
//!
//! Sites report each new position to every coordinator, so one that stays up also finds out when its
//! database falls behind.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use cofit_core::{SiteName, SiteSet};
use cofit_ledger::LedgerError;
use cofit_protocol::site::{ToSite, WitnessState};
use cofit_protocol::{Signed, WitnessedPosition};
use cofit_transport::Sender;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::ledger_view::LedgerStatus;
use crate::{Coordinator, lock};

/// How often to check for entries that other coordinators wrote.
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The shortest time between two checks, so that a burst of reports is handled together.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The shortest time between announcements of the head, unless a task is waiting for one. Each
/// announcement costs every site a synchronous disk write.
const MIN_ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(250);
/// How often an invalid ledger is read again, in case it has been restored or repaired.
const RECOVERY_INTERVAL: Duration = Duration::from_secs(1);
/// How long a coordinator may go without reading the ledger before it asks the sites again.
const MAX_POLL_GAP: Duration = Duration::from_secs(10);

/// The state that the site connections share with the witness task, [`run`].
#[derive(Default)]
pub(crate) struct WitnessTracker {
    /// The position that the sites were last asked to witness.
    announced: Mutex<Option<Signed<WitnessedPosition>>>,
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

    /// Sends the last announced position to a site that has just connected.
    pub(crate) fn announce_to(&self, site: &Sender) {
        lock(&self.announced)
            .iter()
            .for_each(|position| site.send(&ToSite::Witness(position.clone())));
    }
}

/// Checks reports, announces new positions and raises the watermark. It never returns.
pub(crate) async fn run(coordinator: Arc<Coordinator>) {
    let view = &coordinator.view;
    let mut head = view.head.subscribe();
    let mut quorum = WitnessQuorum {
        coordinator: &coordinator,
        witnessed_by: BTreeMap::new(),
        next_announcement: Instant::now(),
    };
    let (mut last_error, mut last_poll) = (String::new(), Instant::now());
    loop {
        if view.is_event_repaired().await {
            view.status.send_replace(LedgerStatus::Invalid("it is being read again".into()));
        }
        if matches!(*view.status.borrow(), LedgerStatus::Invalid(_)) {
            while view.recover().await != Ok(true) {
                sleep(RECOVERY_INTERVAL).await;
            }
            quorum.start_again();
        }
        let polled = quorum.poll().await;
        // While this coordinator could not read the ledger, another may have added entries that a
        // failover then lost. Only the sites can tell.
        let was_blind = matches!(polled, Err(LedgerError::Unavailable(_)))
            || std::mem::replace(&mut last_poll, Instant::now()).elapsed() > MAX_POLL_GAP;
        let is_verified = *view.status.borrow() == LedgerStatus::Verified;
        if was_blind && is_verified && coordinator.charter().coordinators.len() > 1 {
            view.status.send_replace(LedgerStatus::Unverified);
            quorum.start_again();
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
    /// For each site that has reported, its witnessed sequence number and whether it has caught up.
    witnessed_by: BTreeMap<SiteName, (u64, bool)>,
    next_announcement: Instant,
}

impl WitnessQuorum<'_> {
    /// Forgets every report, and asks the sites for new ones.
    fn start_again(&mut self) {
        let Coordinator { witnesses, site_connections, .. } = self.coordinator;
        self.witnessed_by.clear();
        *lock(&witnesses.announced) = None;
        site_connections.broadcast(&ToSite::ReportPosition);
    }

    async fn poll(&mut self) -> Result<(), LedgerError> {
        let view = &self.coordinator.view;
        view.catch_up().await?;
        self.check_reports().await?;
        let sites = self.coordinator.charter().site_set();
        self.witnessed_by.retain(|site, _| sites.contains(site));
        if !self.update_ledger_status() {
            return Ok(());
        }
        self.announce();

        let mut sequences: Vec<u64> =
            self.witnessed_by.values().map(|&(sequence, _)| sequence).collect();
        sequences.sort_unstable_by(|a, b| b.cmp(a));
        match sequences.get(sites.len().div_ceil(2) - 1) {
            Some(&witnessed) if witnessed > *view.witnessed.borrow() => {
                view.confirm(witnessed).await
            }
            _ => Ok(()),
        }
    }

    /// Checks that the ledger contains every reported position. After an error, the unchecked
    /// reports are queued again.
    async fn check_reports(&mut self) -> Result<(), LedgerError> {
        let Coordinator { view, witnesses, .. } = self.coordinator;
        let charter = &self.coordinator.charter();
        let mut reports = std::mem::take(&mut *lock(&witnesses.unchecked));
        let head = *view.head.borrow();
        let mut verified = vec![view.witnessed_form(head)];
        while let Some((site, WitnessState { position, has_caught_up })) = reports.first_key_value()
        {
            // A position counts only if a coordinator signed it. Otherwise any one site could stop
            // the ledger by inventing one.
            let is_genuine =
                |p: &&Signed<_>| verified.contains(&p.body) || p.is_from_coordinator(charter);
            let is_current =
                |p: &&Signed<WitnessedPosition>| p.body.generation >= verified[0].generation;
            let signed = position.as_ref().filter(is_current).filter(is_genuine);
            let position = signed.map(|signed| signed.body);
            if let Some(signed) = signed.filter(|signed| !verified.contains(&signed.body)) {
                // A position that a coordinator invented looks like one that was lost, so the error
                // names the signer.
                let (position, signer) = (signed.body, signed.signer);
                let mut coordinators = charter.coordinators.iter();
                let by = coordinators.find(|coordinator| coordinator.keys().any(|k| *k == signer));
                let by = by.map_or("", |coordinator| &coordinator.name);
                let witness = format!("site {site}, with the signature of {by} (key {signer}),");
                if let Err(error) = view.require_position(position, &witness).await {
                    let mut unchecked = lock(&witnesses.unchecked);
                    reports.append(&mut unchecked);
                    *unchecked = reports;
                    return Err(error);
                }
                verified.push(position);
            }
            self.witnessed_by.insert(
                site.clone(),
                (position.unwrap_or_default().position.sequence, *has_caught_up),
            );
            reports.pop_first();
        }
        Ok(())
    }

    /// Marks the ledger as verified once enough sites have reported, and returns whether it is.
    fn update_ledger_status(&self) -> bool {
        let Coordinator { view, witnesses, .. } = self.coordinator;
        let charter = &self.coordinator.charter();
        let caught_up = self.witnessed_by.values().filter(|&&(_, has_caught_up)| has_caught_up);
        let is_accounted_for = |site| {
            self.witnessed_by.contains_key(site) || lock(&witnesses.skipped_sites).contains(site)
        };
        let sites = charter.site_set();
        let is_enough = 2 * caught_up.count() > sites.len() || sites.iter().all(is_accounted_for);
        view.status.send_if_modified(|status| {
            let is_changed = is_enough && *status == LedgerStatus::Unverified;
            if is_changed {
                *status = LedgerStatus::Verified;
            }
            is_changed
        });
        *view.status.borrow() == LedgerStatus::Verified
    }

    fn announce(&mut self) {
        let Coordinator { view, witnesses, identity, site_connections, .. } = self.coordinator;
        let head = *view.head.borrow();
        let head = view.witnessed_form(head);
        let mut announced = lock(&witnesses.announced);
        let is_due = view.has_waiters() || Instant::now() >= self.next_announcement;
        if is_due
            && announced.as_ref().is_none_or(|announced| {
                announced.body != head || announced.signer != identity.get().public()
            })
        {
            self.next_announcement = Instant::now() + MIN_ANNOUNCEMENT_INTERVAL;
            let position = announced.insert(Signed::new(head, &identity.get()));
            site_connections.broadcast(&ToSite::Witness(position.clone()));
        }
    }
}
