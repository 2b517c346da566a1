//! Has the sites witness the ledger, so that one that has gone back in time is never served.
//!
//! Rows are served once half of the sites have their position on disk, and a coordinator starts
//! only when more than half have said what they remember. Those two sets always share a site.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use cofit_ledger::{LedgerError, Position};
use cofit_protocol::Signed;
use cofit_protocol::site::ToSite;
use cofit_study::SiteName;
use cofit_transport::Sender;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::book::Trust;
use crate::{Coordinator, lock};

/// How often to look for what other coordinators wrote.
const POLL: Duration = Duration::from_millis(200);
const PAUSE: Duration = Duration::from_millis(20);
/// Every announcement costs each site a synchronous write, so they are this far apart unless
/// somebody is waiting for one.
const ANNOUNCEMENTS: Duration = Duration::from_millis(250);
/// A majority is enough, but the rest get this long, in case one of the majority has an old disk.
const STRAGGLERS: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Notary {
    announced: Mutex<Option<Signed<Position>>>,
    unchecked: Mutex<BTreeMap<SiteName, Option<Signed<Position>>>>,
    news: Notify,
}

impl Notary {
    pub fn hear(&self, site: &SiteName, position: Option<Signed<Position>>) {
        lock(&self.unchecked).insert(site.clone(), position);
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
    let mut roll = Roll {
        coordinator: &coordinator,
        remembered: BTreeMap::new(),
        majority_since: None,
        next_announcement: Instant::now(),
    };
    let mut last_error = String::new();
    while !matches!(*coordinator.book.trust.borrow(), Trust::Lost(_)) {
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

struct Roll<'a> {
    coordinator: &'a Coordinator,
    /// How far each site that has spoken remembers this ledger. `None` is an empty disk.
    remembered: BTreeMap<SiteName, Option<u64>>,
    majority_since: Option<Instant>,
    next_announcement: Instant,
}

impl Roll<'_> {
    async fn call(&mut self) -> Result<(), LedgerError> {
        let Coordinator { book, charter, .. } = self.coordinator;
        self.check_memories().await?;
        book.catch_up().await?;
        if !self.is_vouched_for() {
            return Ok(());
        }
        self.announce();

        let mut sequences: Vec<u64> = self.remembered.values().flatten().copied().collect();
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
        let reports = lock(&notary.unchecked).clone();
        let mut sound = vec![*book.head.borrow()];
        for (site, report) in reports {
            let claimed = report.as_ref().map(|report| report.body);
            // Only a coordinator's signature may stop the ledger, or any one site could.
            let position =
                report.filter(|p| sound.contains(&p.body) || p.is_from_coordinator(charter));
            if let Some(Signed { body, .. }) =
                position.as_ref().filter(|p| !sound.contains(&p.body))
            {
                book.require(*body, &format!("site {site}")).await?;
                sound.push(*body);
            }
            lock(&notary.unchecked)
                .retain(|s, newest| *s != site || newest.as_ref().map(|p| p.body) != claimed);
            self.remembered.insert(site, position.map(|position| position.body.sequence));
        }
        Ok(())
    }

    fn is_vouched_for(&mut self) -> bool {
        let Coordinator { book, charter, .. } = self.coordinator;
        if 2 * self.remembered.values().flatten().count() > charter.sites.len() {
            self.majority_since.get_or_insert_with(Instant::now);
        }
        let is_enough = self.remembered.len() == charter.sites.len()
            || self.majority_since.is_some_and(|since| since.elapsed() > STRAGGLERS);
        book.trust.send_if_modified(|trust| {
            let is_news = is_enough && *trust == Trust::Unchecked;
            if is_news {
                *trust = Trust::Sound;
            }
            is_news
        });
        *book.trust.borrow() == Trust::Sound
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
