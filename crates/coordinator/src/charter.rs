//! Keeps the charter's editions and endorsements in the ledger, and passes them on to the sites.
//!
//! A coordinator learns of an edition from its operator, from the ledger, from another coordinator,
//! or from the sites, once half of them have endorsed it. The last is how a restored ledger gets its revocations back. If
//! one of these is on another branch than the ledger, its revocations are made again on the ledger's.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use cofit_core::{SiteName, SiteSet};
use cofit_ledger::{Entry, LedgerError};
use cofit_masking::PublicKey;
use cofit_protocol::site::{FromSite, ToSite};
use cofit_protocol::{CharterChain, Endorsement};
use cofit_transport::{Link, Live, Sender};

use crate::ledger_view::{LedgerEvent, LedgerStatus};
use crate::replication::LogLink;
use crate::{Coordinator, lock};

/// How often to check that the ledger has all that this coordinator knows of the charter.
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// The parts of the charter that the ledger holds.
#[derive(Clone, Default)]
pub(crate) struct RecordedCharter {
    editions: Vec<String>,
    endorsements: BTreeMap<(u32, PublicKey), Endorsement>,
    /// The sequence number of the entry of each of `editions`.
    sequences: Vec<u64>,
    /// The editions whose [hand-over](crate::hand_over) is not finished.
    pub hand_overs: BTreeSet<u32>,
}

impl RecordedCharter {
    /// Adds the charter's events among `events`, and brings `charter` up to date. Where the two
    /// have different editions, the ledger's prevail, so that all coordinators agree, and a further
    /// edition repeats the others' revocations.
    ///
    /// # Errors
    ///
    /// Returns a message if the ledger's charter cannot be read, or has another first edition.
    pub(crate) fn read(
        &mut self,
        events: &[(u64, LedgerEvent)],
        charter: &Live<CharterChain>,
    ) -> Result<(), String> {
        let before = (self.editions.len(), self.endorsements.len());
        for (sequence, event) in events {
            match event {
                LedgerEvent::CharterEdition(index, text)
                    if *index == self.editions.len() as u32 =>
                {
                    self.sequences.push(*sequence);
                    self.editions.push(text.clone())
                }
                LedgerEvent::HandOver { edition, is_done: false } => {
                    self.hand_overs.insert(*edition);
                }
                LedgerEvent::HandOver { edition, is_done: true } => {
                    self.hand_overs.remove(edition);
                }
                LedgerEvent::CharterEndorsed(signed) => {
                    self.endorsements.insert((signed.edition, signed.key), signed.clone());
                }
                _ => {}
            }
        }
        if self.editions.is_empty() || before == (self.editions.len(), self.endorsements.len()) {
            return Ok(());
        }
        let endorsements: Vec<_> = self.endorsements.values().cloned().collect();
        let recorded = CharterChain::from_parts(&self.editions, &endorsements)
            .map_err(|error| format!("the ledger's charter cannot be read: {error}"))?;
        if recorded.root() != charter.get().root() {
            return Err(format!(
                "the ledger was begun under charter {:?}, and the coordinator's does not descend \
                 from that. If it was edited by hand, put the old file back, apply the edits with \
                 `cofit charter amend`, and restart the coordinator",
                recorded.root()
            ));
        }
        charter.update(|own| {
            let merged = recorded.merged_with(own);
            logged(&merged, merged.with_revocations_of(own))
        });
        Ok(())
    }

    /// Returns how many editions the entries up to `sequence` have.
    pub(crate) fn editions_upto(&self, sequence: u64) -> usize {
        self.sequences.partition_point(|&at| at <= sequence)
    }

    /// Returns whether the next edition of `charter` to be recorded lacks a site of the one before.
    fn is_removal_next(&self, charter: &CharterChain) -> bool {
        let last = self.editions.len().checked_sub(1);
        let pair = last.and_then(|last| charter.editions().windows(2).nth(last));
        pair.is_some_and(|pair| !pair[0].charter.site_set().is_subset(&pair[1].charter.site_set()))
    }

    /// Returns the entries that would add the next part of `charter`. Editions are added one by one,
    /// so that none comes to follow another coordinator's, whose changes it would undo.
    fn missing(&self, charter: &CharterChain) -> Vec<Entry> {
        let editions = charter.editions().iter().zip(0..).skip(self.editions.len());
        let editions = editions.map(|(edition, index)| {
            LedgerEvent::CharterEdition(index, edition.text())
                .entry(Some(format!("charter/{index}")))
        });
        let mut entries: Vec<_> = editions.take(1).collect();
        if self.is_removal_next(charter) {
            entries.insert(0, crate::hand_over::entry(self.editions.len() as u32, false));
        }
        // Endorsements wait for their editions, since another coordinator may record different ones.
        if entries.is_empty() {
            let is_new = |e: &Endorsement| !self.endorsements.contains_key(&(e.edition, e.key));
            entries.extend(charter.endorsements().filter(is_new).map(|signed| {
                let key = format!("charter/{}/{}", signed.edition, signed.key);
                LedgerEvent::CharterEndorsed(signed).entry(Some(key))
            }));
        }
        entries
    }
}

/// Returns `after`, and logs it if it has an edition that repeats another branch's revocations.
pub(crate) fn logged(before: &CharterChain, after: CharterChain) -> CharterChain {
    if after.extends(before) {
        tracing::error!(
            "an old edition of the charter was amended, so edition {} repeats the revocations of \
             that branch; read it with `cofit charter check`, and run `cofit doctor` at each site",
            after.editions().len()
        );
    }
    after
}

/// Endorses each new edition and records it in the ledger. It never returns.
///
/// An empty ledger may be about to be restored, and any entry would give it a history of its own. So it stays
/// empty until somebody asks for something, or amends the charter.
pub(crate) async fn run(coordinator: Arc<Coordinator>) {
    let at_start = coordinator.charter().fingerprint();
    let mut known = coordinator.charter().fingerprint();
    loop {
        // A site may have endorsed an edition before this coordinator had it.
        if std::mem::replace(&mut known, coordinator.charter().fingerprint()) != known {
            coordinator.site_charters.follow_again();
        }
        coordinator.endorse_newest_edition();
        if *coordinator.view.status.borrow() == LedgerStatus::Verified
            && (coordinator.view.head.borrow().sequence > 0 || known != at_start)
            && let Err(error) =
                coordinator.record_charter().await.and(coordinator.release_sites().await)
        {
            tracing::debug!("cannot record the charter: {error}");
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

impl Coordinator {
    /// Returns the charter as this coordinator knows it now.
    pub fn charter(&self) -> Arc<CharterChain> {
        self.charter.get()
    }

    /// Endorses the charter's newest edition with the key in use. Only that shows a new key to be in use.
    pub fn endorse_newest_edition(&self) {
        let (mut charter, identity) = (self.charter(), self.identity.get());
        let newest = charter.editions().len() - 1;
        if newest > 0 && !charter.is_endorsed_by(newest, &identity.public()) {
            Arc::make_mut(&mut charter).endorse_as_node(&identity);
            self.charter.update(|own| own.with_endorsements_of(&charter));
        }
    }

    /// Returns whether this coordinator has read the sites' log, and so every recorded endorsement.
    pub fn has_sites_log(&self) -> bool {
        *self.view.status.borrow() == LedgerStatus::Verified
    }

    /// Returns the sites of the ledger's newest edition, or of the charter if the ledger has none.
    pub(crate) fn recorded_sites(&self) -> SiteSet {
        let newest = lock(&self.view.recorded_charter).editions.len().checked_sub(1);
        let charter = self.charter();
        let recorded = newest.and_then(|index| charter.editions().get(index));
        recorded.map_or_else(|| charter.site_set(), |edition| edition.charter.site_set())
    }

    /// Appends what the ledger lacks of the charter. Call it before recording a request that only
    /// the newest edition may allow.
    pub(crate) async fn record_charter(&self) -> Result<(), LedgerError> {
        for _ in 0..=self.charter().editions().len() {
            let charter = self.charter();
            let entries = lock(&self.view.recorded_charter).missing(&charter);
            if entries.is_empty() {
                break;
            }
            self.view.append(None, entries).await?;
            self.view.catch_up().await?;
        }
        Ok(())
    }

    /// Returns whether the holder of `key` may connect. A removed site may until it is released, and
    /// while rows are missing of which it could have the last copy.
    pub fn admits(&self, key: &PublicKey) -> bool {
        let charter = self.charter();
        charter.user_of(key).is_some()
            || self.is_leaving(key)
            || charter.former_site(key).is_some_and(|(site, _)| {
                self.keepers.lacks_rows.load(Relaxed) || self.unreleased_sites().contains(&site)
            })
    }

    /// Returns whether a removed site may still count in replication. It hears of no later edition, so
    /// it would refuse a new key of this coordinator.
    pub fn may_need_removed_sites(&self) -> bool {
        let (charter, summary) = (self.charter(), self.replication.summary());
        let are_voters_known =
            summary.is_standby || *self.view.status.borrow() == LedgerStatus::Verified;
        let sites = charter.site_set();
        match are_voters_known {
            true => !summary.voters.is_subset(&sites),
            false => charter.editions().iter().any(|it| !it.charter.site_set().is_subset(&sites)),
        }
    }

    /// Returns whether `key` is that of a removed site whose endorsement or log is still needed.
    fn is_leaving(&self, key: &PublicKey) -> bool {
        let charter = self.charter();
        let watermark = *self.view.witnessed.borrow();
        let published = lock(&self.view.recorded_charter).editions_upto(watermark);
        let counts = |(site, removal)| {
            (1..=removal).contains(&published) || self.replication.summary().voters.contains(&site)
        };
        charter.leaving_site(key).is_some() || charter.former_site(key).is_some_and(counts)
    }

    /// Shows a site the edition that removed it, takes its endorsement, and uses its copy of the ledger
    /// until that edition is published. After that it is only asked for missing rows.
    pub(crate) async fn serve_former_site(&self, mut link: Link, site: SiteName, removal: usize) {
        link.sender.send(&ToSite::Charter(Box::new(self.charter().up_to(removal))));
        let mut keeper = self.keepers.connect(site.clone(), link.sender.clone());
        let (key, is_leaving) = (link.peer, self.is_leaving(&link.peer));
        let log = is_leaving.then(|| LogLink::open(&self.replication, site, link.sender.clone()));
        let hearing = async {
            while let Ok(message) = link.receiver.recv().await {
                match (message, &log) {
                    (FromSite::Charter(accepted), Some(_)) => {
                        self.charter.update(|own| own.with_endorsements_of(&accepted))
                    }
                    (FromSite::Keep(message), _) => {
                        keeper.receive(message, link.receiver.keep_last())
                    }
                    (FromSite::Log(message), Some(log)) => {
                        log.deliver(message, link.receiver.keep_last())
                    }
                    _ => {}
                }
            }
        };
        let needed = async {
            while self.admits(&key)
                && self.is_leaving(&key) == is_leaving
                && self.charter().user_of(&key).is_none()
            {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            () = needed => {}
            () = hearing => {}
        }
        link.sender.close();
    }

    /// Sends another node the charter whenever it changes, and closes the link once `key` is no longer
    /// that node's. It never returns.
    pub(crate) async fn send_charters<M: serde::Serialize>(
        &self,
        link: Sender,
        key: PublicKey,
        site: Option<&SiteName>,
        message: fn(Box<CharterChain>) -> M,
    ) {
        loop {
            let charter = self.charter();
            if charter.editions().len() > 1 {
                link.send(&message(Box::new((*charter).clone())));
            }
            // A link counts for the name under which it was opened.
            let is_renamed = charter.site_using(&key).as_ref() != site;
            if is_renamed || matches!(charter.user_of(&key), None | Some(("analyst", _))) {
                link.close();
            }
            self.charter.wait_for(|newer| *newer != *charter).await;
        }
    }
}
