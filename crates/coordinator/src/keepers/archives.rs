//! Watches the keepers' archives, and fetches rows from them.
//!
//! Every coordinator does so, since it deletes its own rows of a retired scan only while enough archives are
//! known to have them. The sites record when they last read each file, so a pass after a restart is quick.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cofit_core::{Digest, SiteName, SiteSet};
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
/// How long a site that does not answer is taken to have its files still. The value is a choice: it outlasts a
/// restart, and the reading of a large file.
const MAX_UNVERIFIED_TIME: Duration = Duration::from_secs(3600);
/// How often the retired scans are searched for one that is due.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// What the keepers' archives have of a retired scan.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) enum ArchiveCopies {
    /// Each body is in five of them, or in those of all members.
    Enough,
    /// Some body is in fewer, apart from sites that are no longer waited for.
    TooFew,
    /// They have none of it, and some sites have no archive.
    OnlyApprovers,
    /// It depends on sites that have not answered.
    #[default]
    Unverified,
}

/// The sites' answers about their archives.
pub(super) struct ArchiveCount {
    /// How many more copies the rarest body needs.
    pub short: usize,
    /// The sites that have no archive, or cannot write to it.
    pub refused: SiteSet,
    /// The members that have not answered.
    silent: BTreeSet<SiteName>,
    /// The sites that have any of the bodies.
    holders: BTreeSet<SiteName>,
    /// Whether enough sites with an archive have answered to take the missing copies.
    can_mend: bool,
}

/// What the counts of one retirement's archives have shown.
#[derive(Default)]
pub(super) struct ArchiveRecord {
    step: ArchiveStep,
    copies: ArchiveCopies,
    /// The sites that had the scan when there were last enough copies.
    keepers: Option<BTreeSet<SiteName>>,
    /// When the present series of counts with too few confirmed copies began.
    short_since: Option<Instant>,
}

impl ArchiveRecord {
    /// Judges a new count. A silent site stands for a copy only if it may have one. While others could take its
    /// place, it does so only for a limited time, and only if it `is_awaited`.
    fn update(&mut self, count: &ArchiveCount, is_awaited: impl Fn(&SiteName) -> bool) {
        if count.short == 0 {
            (self.keepers, self.short_since) = (Some(count.holders.clone()), None);
            self.copies = ArchiveCopies::Enough;
            return;
        }
        let is_recent =
            self.short_since.get_or_insert_with(Instant::now).elapsed() < MAX_UNVERIFIED_TIME;
        let possible = count.silent.iter().filter(|&site| {
            self.keepers.as_ref().is_none_or(|keepers| keepers.contains(site))
                && (!count.can_mend || (is_recent && is_awaited(site)))
        });
        self.copies = if count.short <= possible.count() {
            ArchiveCopies::Unverified
        } else if count.holders.is_empty() && !count.refused.is_empty() {
            ArchiveCopies::OnlyApprovers
        } else {
            ArchiveCopies::TooFew
        };
    }
}

/// For whom the archives are counted.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Asker {
    /// The regular check waits for a site that is away.
    Watcher,
    /// An approver's `retire` waits only for sites that are connected.
    Approver,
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
                    let keepers = &coordinator.keepers;
                    keepers
                        .verify_archives(&scan, step, &bodies, MAX_READING_AGE, Asker::Watcher)
                        .await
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
        let records = lock(&self.archives);
        records.get(scan).filter(|it| it.step == step).map(|it| it.copies).unwrap_or_default()
    }

    /// Records a count, and returns what follows from it.
    pub(super) fn note_archives(
        &self,
        (scan, step): (&ScanId, ArchiveStep),
        count: &ArchiveCount,
        asker: Asker,
    ) -> ArchiveCopies {
        let mut connected = self.links();
        connected.retain(|link| link.is_reachable());
        let mut records = lock(&self.archives);
        let record = records.entry(scan.clone()).or_default();
        if record.step != step {
            *record = ArchiveRecord { step, ..ArchiveRecord::default() };
        }
        let earlier = record.copies;
        record.update(count, |site| {
            asker == Asker::Watcher || connected.iter().any(|it| it.site == *site)
        });
        if record.copies == ArchiveCopies::TooFew && earlier != record.copies {
            tracing::error!(%scan, "too few keepers have this retired scan in their archives; have an approver run `cofit ledger retire` for it again");
        }
        record.copies
    }

    /// Asks all members which of a scan's `bodies` their archives have. They read each file that they have not
    /// read within `max_age`.
    pub(crate) async fn verify_archives(
        &self,
        scan: &ScanId,
        step: ArchiveStep,
        bodies: &BodyList,
        max_age: Duration,
        asker: Asker,
    ) -> ArchiveCopies {
        let (members, mut links) = (self.charter.get().site_set(), self.links());
        links.retain(|link| members.contains(&link.site));
        let request = KeeperRequest::VerifyArchive(scan.clone(), bodies.clone(), max_age);
        let count = self.count_archived(&links, request, bodies).await;
        self.note_archives((scan, step), &count, asker)
    }

    /// Sends a request whose reply says what a site's archive lacks of `bodies`.
    pub(super) async fn count_archived(
        &self,
        links: &[Arc<KeeperLink>],
        request: KeeperRequest,
        bodies: &BodyList,
    ) -> ArchiveCount {
        let mut waiting = self.waiting_links();
        let is_asked = |site| links.iter().any(|link| link.site == site);
        waiting.retain(|it| {
            matches!(request, KeeperRequest::VerifyArchive(..)) && is_asked(it.site.clone())
        });
        let all = links.iter().chain(&waiting);
        let mut replies = join_all(all.map(|link| link.ask_archive(request.clone()))).await;
        let of_waiting = replies.split_off(links.len());
        let (mut lacking, mut refused) = (BTreeMap::new(), Vec::new());
        for (link, reply) in links.iter().zip(replies) {
            match reply {
                Some(KeeperReply::Archived(it)) => {
                    _ = lacking.insert(&link.site, BTreeSet::from_iter(it))
                }
                Some(KeeperReply::Refused) => refused.push(link.site.clone()),
                _ => {}
            }
        }
        // A site counts once, with what either of its gateways has.
        for (link, reply) in waiting.iter().zip(of_waiting) {
            let Some(KeeperReply::Archived(lacks)) = reply else { continue };
            let lacks = BTreeSet::from_iter(lacks);
            if bodies.iter().any(|body| !lacks.contains(&body.1)) {
                refused.retain(|site| *site != link.site);
                lacking
                    .entry(&link.site)
                    .or_insert_with(|| lacks.clone())
                    .retain(|it| lacks.contains(it));
            }
        }
        let copies = |(_, digest): &_| lacking.values().filter(|it| !it.contains(digest)).count();
        let members = self.charter.get().site_set();
        let needed = members.len().min(KEEPERS);
        let silent =
            members.iter().filter(|&it| !lacking.contains_key(it) && !refused.contains(it));
        let holders =
            lacking.iter().filter(|(_, it)| bodies.iter().any(|body| !it.contains(&body.1)));
        ArchiveCount {
            short: needed.saturating_sub(bodies.iter().map(copies).min().unwrap_or(KEEPERS)),
            silent: silent.cloned().collect(),
            holders: holders.map(|(&site, _)| site.clone()).collect(),
            can_mend: lacking.len() >= needed,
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
        for link in
            [self.links(), self.waiting_links()].concat().iter().filter(|it| it.is_reachable())
        {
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

#[cfg(test)]
mod tests {
    use super::ArchiveCopies::{Enough, TooFew, Unverified};
    use super::*;

    /// Counts six sites, each of which has the file (`+`), lacks it (`-`) or is silent (`?`).
    fn judge(record: &mut ArchiveRecord, answers: &str, is_awaited: bool) -> ArchiveCopies {
        let sites = |answer| {
            let names = answers.match_indices(answer).map(|it| format!("site{}", it.0));
            BTreeSet::from_iter(names.map(|name| SiteName::from(name.as_str())))
        };
        let (holders, silent) = (sites('+'), sites('?'));
        let (short, can_mend) = (KEEPERS - holders.len(), silent.len() < 2);
        let count =
            ArchiveCount { short, refused: SiteSet::from_iter([]), silent, holders, can_mend };
        record.update(&count, |_| is_awaited);
        record.copies
    }

    #[test]
    fn a_silent_site_that_had_no_file_hides_no_loss() {
        let record = &mut ArchiveRecord::default();
        assert_eq!(judge(record, "+++++-", true), Enough);
        assert_eq!(judge(record, "?++++-", true), Unverified);
        assert_eq!(judge(record, "-++++?", true), TooFew);
        assert_eq!(judge(record, "-+++??", true), TooFew);
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_site_is_given_up_once_others_can_take_its_place() {
        let record = &mut ArchiveRecord::default();
        assert_eq!(judge(record, "-++++?", true), Unverified);
        assert_eq!(judge(record, "-++++?", false), TooFew);
        sleep(MAX_UNVERIFIED_TIME).await;
        assert_eq!(judge(record, "-++++?", true), TooFew);
        assert_eq!(judge(record, "?++++?", false), Unverified);
        assert_eq!(judge(record, "-+++++", true), Enough);
        assert_eq!(judge(record, "-++++?", true), Unverified);
    }
}
