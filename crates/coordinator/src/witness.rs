//! Has the sites witness the ledger, so that one that has gone back in time is never served.
//!
//! Rows are served once half of the sites have their position on disk. A coordinator starts only
//! when more than half have said what they remember, so those two sets always share a site. A site
//! that has restarted may be on an old disk, and does not count until it has caught up; when too
//! many have, it takes every site's word.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use cofit_core::{LedgerPosition, SiteName, SiteSet};
use cofit_ledger::LedgerError;
use cofit_protocol::Signed;
use cofit_protocol::site::{ToSite, WitnessState};
use cofit_transport::Sender;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::ledger_view::LedgerStatus;
use crate::{Coordinator, lock};

/// How often to look for what other coordinators wrote.
const POLL: Duration = Duration::from_millis(200);
const PAUSE: Duration = Duration::from_millis(20);
/// Every announcement costs each site a synchronous write, so they are this far apart unless
/// somebody is waiting for one.
const ANNOUNCEMENTS: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct WitnessTracker {
    announced: Mutex<Option<Signed<LedgerPosition>>>,
    unchecked: Mutex<BTreeMap<SiteName, WitnessState>>,
    /// The operator's word that these need not be heard.
    pub skipped_sites: Mutex<SiteSet>,
    news: Notify,
}

impl WitnessTracker {
    pub fn hear(&self, site: &SiteName, memory: WitnessState) {
        lock(&self.unchecked).insert(site.clone(), memory);
        self.news.notify_one();
    }

    pub fn announce_to(&self, site: &Sender) {
        lock(&self.announced)
            .iter()
            .for_each(|position| site.send(&ToSite::Witness(position.clone())));
    }
}

pub async fn run(coordinator: Arc<Coordinator>) {
    let mut head = coordinator.book.head.subscribe();
    let mut roll = WitnessQuorum {
        coordinator: &coordinator,
        remembered: BTreeMap::new(),
        next_announcement: Instant::now(),
    };
    let mut last_error = String::new();
    while !matches!(*coordinator.book.trust.borrow(), LedgerStatus::Invalid(_)) {
        let error = roll.call().await.err().map_or_else(String::new, |error| error.to_string());
        if !error.is_empty() && error != last_error {
            tracing::warn!("{error}");
        }
        last_error = error;
        sleep(PAUSE).await;
        tokio::select! {
            biased;
            () = coordinator.notary.news.notified() => {}
            _ = head.changed() => {}
            () = sleep(POLL) => {}
        }
    }
}

struct WitnessQuorum<'a> {
    coordinator: &'a Coordinator,
    /// Of each site that has spoken: how far it remembers this ledger, and if it has caught up.
    remembered: BTreeMap<SiteName, (u64, bool)>,
    next_announcement: Instant,
}

impl WitnessQuorum<'_> {
    async fn call(&mut self) -> Result<(), LedgerError> {
        let Coordinator { book, charter, .. } = self.coordinator;
        self.check_memories().await?;
        book.catch_up().await?;
        if !self.is_vouched_for() {
            return Ok(());
        }
        self.announce();

        let mut sequences: Vec<u64> =
            self.remembered.values().map(|&(sequence, _)| sequence).collect();
        sequences.sort_unstable_by(|a, b| b.cmp(a));
        match sequences.get(charter.sites.len().div_ceil(2) - 1) {
            Some(&witnessed) if witnessed > *book.witnessed.borrow() => {
                book.confirm(witnessed).await
            }
            _ => Ok(()),
        }
    }

    async fn check_memories(&mut self) -> Result<(), LedgerError> {
        let Coordinator { book, charter, notary, .. } = self.coordinator;
        let mut reports = std::mem::take(&mut *lock(&notary.unchecked));
        let mut sound = vec![*book.head.borrow()];
        while let Some((site, WitnessState { position, has_caught_up })) = reports.first_key_value()
        {
            // Only a coordinator's signature may stop the ledger, or any one site could.
            let is_genuine =
                |p: &&Signed<_>| sound.contains(&p.body) || p.is_from_coordinator(charter);
            let signed = position.as_ref().filter(is_genuine);
            let position = signed.map(|signed| signed.body);
            if let Some(signed) = signed.filter(|signed| !sound.contains(&signed.body)) {
                // A made-up position looks just like a lost one, so the operator is told whose it is.
                let (position, signer) = (signed.body, signed.signer);
                let mut coordinators = charter.coordinators.iter();
                let by = coordinators.find(|coordinator| coordinator.keys().any(|k| *k == signer));
                let by = by.map_or("", |coordinator| &coordinator.name);
                let witness = format!("site {site}, on the word of {by} (key {signer}),");
                if let Err(error) = book.require(position, &witness).await {
                    let mut unchecked = lock(&notary.unchecked);
                    reports.append(&mut unchecked);
                    *unchecked = reports;
                    return Err(error);
                }
                sound.push(position);
            }
            self.remembered
                .insert(site.clone(), (position.unwrap_or_default().sequence, *has_caught_up));
            reports.pop_first();
        }
        Ok(())
    }

    fn is_vouched_for(&self) -> bool {
        let Coordinator { book, charter, notary, .. } = self.coordinator;
        let caught_up = self.remembered.values().filter(|&&(_, has_caught_up)| has_caught_up);
        let is_accounted_for =
            |site| self.remembered.contains_key(site) || lock(&notary.skipped_sites).contains(site);
        let sites = charter.site_set();
        let is_enough = 2 * caught_up.count() > sites.len() || sites.iter().all(is_accounted_for);
        book.trust.send_if_modified(|trust| {
            let is_news = is_enough && *trust == LedgerStatus::Unverified;
            if is_news {
                *trust = LedgerStatus::Verified;
            }
            is_news
        });
        *book.trust.borrow() == LedgerStatus::Verified
    }

    fn announce(&mut self) {
        let Coordinator { book, notary, identity, switchboard, .. } = self.coordinator;
        let head = *book.head.borrow();
        let mut announced = lock(&notary.announced);
        let is_due = book.is_settling() || Instant::now() >= self.next_announcement;
        if is_due && announced.as_ref().is_none_or(|announced| announced.body != head) {
            self.next_announcement = Instant::now() + ANNOUNCEMENTS;
            let position = announced.insert(Signed::new(head, identity));
            switchboard.broadcast(&ToSite::Witness(position.clone()));
        }
    }
}
