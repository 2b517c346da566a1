//! Watches the keepers' archives, and fetches rows from them.
//!
//! Every coordinator does so, since it deletes its own rows of a retired scan only while enough archives are
//! known to have them. The sites record when they last read each file, so a pass after a restart is quick.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cofit_core::{Digest, SiteSet};
use cofit_ledger::ArchiveStep;
use cofit_protocol::ScanId;
use cofit_protocol::keeping::{KEEPERS, KeeperReply, KeeperRequest};
use cofit_protocol::retirement::{ArchiveHealth, BodyList};
use futures::future::join_all;
use tokio::time::{Instant, sleep};

use super::Keepers;
use super::fetch::fetch_from;
use super::link::KeeperLink;
use crate::{Coordinator, lock};

/// How long a site trusts a file that has not changed since it read it. Derived: it reads its rows as often.
pub(crate) const MAX_READING_AGE: Duration = Duration::from_secs(7 * 24 * 3600);
/// The pause between two questions about one scan, for each retired scan. The value is a choice: each answer
/// is a line of a site's audit log.
const PAUSE_PER_SCAN: Duration = Duration::from_secs(30);
const MAX_PAUSE: Duration = Duration::from_secs(24 * 3600);
/// How often the retired scans are searched for one that is due.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// What the keepers' archives have of a retired scan.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum ArchiveCopies {
    /// Each body is in five of them, or in those of all members.
    Enough,
    /// Some body is in fewer, whatever the absent sites have.
    TooFew,
    /// They have none of it, and some sites have no archive.
    OnlyApprovers,
    /// It depends on sites that have not answered.
    Unverified,
}

/// The sites' answers about their archives.
pub(super) struct ArchiveCount {
    /// How many more copies the rarest body needs.
    pub short: usize,
    /// The sites that have no archive, or cannot write to it.
    pub refused: SiteSet,
    /// The number of members that have not answered.
    silent: usize,
    has_any_body: bool,
}

/// Verifies the keepers' archives of each retired scan from time to time. It never returns.
pub(crate) async fn watch_archives(coordinator: Arc<Coordinator>) {
    let (view, mut due) = (&coordinator.view, BTreeMap::new());
    loop {
        view.wait_for_sites_history().await;
        let retired = view.retired_steps();
        let longest = PAUSE_PER_SCAN.mul_f64(retired.len() as f64).min(MAX_PAUSE);
        due.retain(|(scan, step), _| retired.get(scan) == Some(step));
        for (scan, step) in retired {
            let (at, pause) =
                due.entry((scan.clone(), step)).or_insert((Instant::now(), POLL_INTERVAL));
            let Some(registered) = view.scan(&scan).filter(|_| *at <= Instant::now()) else {
                continue;
            };
            crate::pause::point("watch-archives", &scan).await;
            let copies = match coordinator.body_list(&registered).await {
                Ok(bodies) => {
                    coordinator.keepers.verify_archives(&scan, step, &bodies, MAX_READING_AGE).await
                }
                Err(_) => ArchiveCopies::Unverified,
            };
            if copies == ArchiveCopies::Enough {
                // A database that fails over to a replica can get rows back without losing any entry.
                coordinator.settle_bodies(&scan).await.ok();
            }
            // A site that is away for a moment is soon asked again.
            let is_answered = copies != ArchiveCopies::Unverified;
            *pause = if is_answered { POLL_INTERVAL } else { (2 * *pause).min(longest) };
            *at = Instant::now() + if is_answered { longest } else { *pause };
        }
        sleep(POLL_INTERVAL).await;
    }
}

impl Coordinator {
    /// Counts the retired scans that are not known to be in enough archives, if any scan is retired.
    pub(crate) fn archive_health(&self) -> Option<ArchiveHealth> {
        let (retired, mut health) = (self.view.retired_steps(), ArchiveHealth::default());
        for (scan, &step) in &retired {
            match self.keepers.archive_copies(scan, step) {
                ArchiveCopies::Enough => {}
                ArchiveCopies::TooFew => health.too_few += 1,
                ArchiveCopies::OnlyApprovers => health.only_approvers += 1,
                ArchiveCopies::Unverified => health.unverified += 1,
            }
        }
        (!retired.is_empty()).then_some(health)
    }
}

impl Keepers {
    /// Returns what was last found out about the archives of `scan`, since the retirement with this `step`.
    pub(crate) fn archive_copies(&self, scan: &ScanId, step: ArchiveStep) -> ArchiveCopies {
        let known = lock(&self.archives).get(scan).copied();
        known.filter(|it| it.0 == step).map_or(ArchiveCopies::Unverified, |it| it.1)
    }

    pub(super) fn note_archives(&self, scan: &ScanId, step: ArchiveStep, copies: ArchiveCopies) {
        let earlier = lock(&self.archives).insert(scan.clone(), (step, copies));
        if copies == ArchiveCopies::TooFew && earlier != Some((step, copies)) {
            tracing::error!(%scan, "too few keepers have this retired scan in their archives; have an approver run `cofit ledger retire` for it again");
        }
    }

    /// Asks all members which of a scan's `bodies` their archives have. They read each file that they have not
    /// read within `max_age`.
    pub(crate) async fn verify_archives(
        &self,
        scan: &ScanId,
        step: ArchiveStep,
        bodies: &BodyList,
        max_age: Duration,
    ) -> ArchiveCopies {
        let (members, mut links) = (self.charter.get().site_set(), self.links());
        links.retain(|link| members.contains(&link.site));
        let request = KeeperRequest::VerifyArchive(scan.clone(), bodies.clone(), max_age);
        let count = self.count_archived(&links, request, bodies).await;
        let copies = match count.short {
            0 => ArchiveCopies::Enough,
            short if short <= count.silent => ArchiveCopies::Unverified,
            _ if !count.has_any_body && !count.refused.is_empty() => ArchiveCopies::OnlyApprovers,
            _ => ArchiveCopies::TooFew,
        };
        self.note_archives(scan, step, copies);
        copies
    }

    /// Sends a request whose reply says what a site's archive lacks of `bodies`.
    pub(super) async fn count_archived(
        &self,
        links: &[Arc<KeeperLink>],
        request: KeeperRequest,
        bodies: &BodyList,
    ) -> ArchiveCount {
        let replies = join_all(links.iter().map(|link| link.ask_archive(request.clone()))).await;
        let (mut lacking, mut refused) = (Vec::new(), Vec::new());
        for (link, reply) in links.iter().zip(replies) {
            match reply {
                Some(KeeperReply::Archived(it)) => lacking.push(BTreeSet::from_iter(it)),
                Some(KeeperReply::Refused) => refused.push(link.site.clone()),
                _ => {}
            }
        }
        let copies = |(_, digest): &_| lacking.iter().filter(|it| !it.contains(digest)).count();
        let (members, copies) = (self.charter.get().site_set().len(), bodies.iter().map(copies));
        ArchiveCount {
            short: members.min(KEEPERS).saturating_sub(copies.clone().min().unwrap_or(KEEPERS)),
            silent: members.saturating_sub(lacking.len() + refused.len()),
            has_any_body: copies.max() > Some(0),
            refused: refused.into_iter().collect(),
        }
    }

    /// Fills in the missing bodies of `found`, which have these `digests` and are among a scan's `bodies`, from
    /// any site's archive. Returns the connected sites that did not answer, if a body is still missing.
    pub(crate) async fn fetch_archived(
        &self,
        (scan, bodies): (&ScanId, &BodyList),
        digests: &[Digest],
        found: &mut [Option<Vec<u8>>],
    ) -> SiteSet {
        let mut silent = Vec::new();
        for link in self.links().iter().filter(|link| link.is_reachable()) {
            let ask = |it| {
                link.ask_archive(KeeperRequest::FetchArchived(scan.clone(), bodies.clone(), it))
            };
            if !fetch_from(ask, digests, found).await {
                silent.push(link.site.clone());
            }
        }
        silent.into_iter().filter(|_| found.contains(&None)).collect()
    }

    fn links(&self) -> Vec<Arc<KeeperLink>> {
        lock(&self.sites).values().map(|keeper| keeper.link.clone()).collect()
    }
}
