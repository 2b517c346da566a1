//! Keeps every published batch on the disks of five sites, which are called its *keepers*.
//!
//! The batches of one scan and site set form a *row set*, and have the same keepers. `placement`
//! chooses them, and `store` gives them a new batch before it is appended to the ledger. `fetch`
//! gets batches back for a database that lacks them. `reconcile` finds row sets with too few
//! copies, whatever the cause, and `transfer` copies those. `surplus` deletes further copies,
//! and `retired` those of scans that are in archives, which `archives` watches. `waiting` reaches the gateways that stand by.
//!
//! Nothing here is durable. The sites report what they keep whenever they connect, and after a takeover.

mod archives;
mod fetch;
mod link;
mod placement;
mod reconcile;
mod retired;
mod store;
mod surplus;
#[cfg(test)]
mod tests;
mod transfer;
mod waiting;

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use cofit_core::{LedgerPosition, SiteName, SiteSet};
use cofit_protocol::keeping::{FromKeeper, KEEPERS, RowSet, Space};
use cofit_protocol::{CharterChain, ScanId};
use cofit_transport::{Live, Reservation, Sender};
use tokio::sync::watch;
use tokio::time::Instant;

pub(crate) use self::archives::{ArchiveCopies, Asker, MAX_READING_AGE, watch_archives};
use self::link::KeeperLink;
pub(crate) use self::reconcile::run;
pub(crate) use self::retired::delete_retired;
pub(crate) use self::store::NewBody;
use crate::lock;

/// How long a site that is away is waited for. HDFS waits as long for a data node.
const MAX_ABSENCE: Duration = Duration::from_secs(600);

/// Returns how many copies outlast the loss of as many disks as the log does, up to [`KEEPERS`].
fn fewest_safe_copies(members: usize) -> usize {
    (members.div_ceil(4) + 1).min(members).min(KEEPERS)
}

/// What each site keeps, as far as this coordinator knows.
pub(crate) struct Keepers {
    charter: Live<CharterChain>,
    sites: Mutex<BTreeMap<SiteName, Keeper>>,
    /// The links of the gateways that stand by.
    waiting: Mutex<Vec<Arc<KeeperLink>>>,
    /// What their archives last had of each scan, with the step by which it was retired.
    archives: Mutex<BTreeMap<ScanId, archives::ArchiveRecord>>,
    /// Is notified when a site connects, reports or disconnects.
    changes: watch::Sender<()>,
    progress: watch::Sender<Option<Progress>>,
    /// Whether the last refill left batches that no connected site had.
    pub lacks_rows: AtomicBool,
    started: Instant,
    /// When all sites were last asked for their reports.
    reports_asked: Mutex<Instant>,
}

/// A site's last report, brought up to date with its replies.
struct Keeper {
    link: Arc<KeeperLink>,
    /// Whether the site has reported on that link, and has not failed since.
    has_reported: bool,
    /// Rises with each link and each report. A transfer that began before is void.
    revision: u64,
    holdings: BTreeMap<RowSet, Holding>,
    space: Space,
    /// When the site first disconnected or failed after its last report. Only a report ends that, and
    /// a site sends none while its copy fails its checks.
    absent_since: Option<Instant>,
    /// Whether the site has said since its last report that its disk fails. Its copies do not count.
    has_failed: bool,
    /// Whether copies that the site may have lost are still being made again.
    is_catching_up: bool,
    /// For each row set that it lacks, the sites that did not answer the last search for it.
    silent_sources: BTreeMap<RowSet, SiteSet>,
}

impl Keeper {
    /// Returns whether the site can be asked about its copies now.
    fn is_available(&self) -> bool {
        self.has_reported && self.link.is_reachable()
    }
}

/// What one site has of one row set.
#[derive(Clone, Copy, Default)]
struct Holding {
    /// The position up to which the site says that it has every batch.
    mark: LedgerPosition,
    /// The sequence number up to which this coordinator has found that true of its own ledger.
    checked: u64,
    /// When to try again, if one of the set's batches could not be found anywhere.
    retry: Option<Instant>,
    /// Since when such a batch has been awaited from a site that does not answer.
    awaited_since: Option<Instant>,
    /// Whether the site lacks batches and did not take them. It is replaced while it has no room.
    is_refused: bool,
    /// Since when the site has taken none of the batches that it lacks. This outlasts its reports,
    /// since a disk can pass every check and yet fail large writes.
    refused_since: Option<Instant>,
}

impl Holding {
    /// Returns whether a missing batch may still come from a site that is away.
    fn is_awaited(&self) -> bool {
        self.awaited_since.is_some_and(|since| since.elapsed() < MAX_ABSENCE)
    }
}

/// How far reconciliation has come.
#[derive(Clone, PartialEq)]
struct Progress {
    /// The sites whose copies were counted.
    members: SiteSet,
    /// The number of scans that have fewer whole copies than they should.
    short_scans: u64,
    /// Whether no row set is at risk, and every copy that can be made now has been made.
    is_settled: bool,
    /// The sites that did not answer when a missing batch was last sought.
    silent: SiteSet,
    /// Whether any of them has been away only briefly.
    is_awaiting: bool,
}

/// Takes the keeper's messages that arrive on one link. Dropping it ends the link's requests.
pub(crate) struct KeeperInbox<'a> {
    keepers: &'a Keepers,
    link: Arc<KeeperLink>,
    /// Counts the last report against the site's memory budget.
    report_reservation: Option<Reservation>,
}

impl Keepers {
    pub(crate) fn new(charter: Live<CharterChain>) -> Self {
        let (changes, progress, lacks_rows) = Default::default();
        Self {
            charter,
            sites: Mutex::default(),
            waiting: Mutex::default(),
            archives: Mutex::default(),
            changes,
            progress,
            lacks_rows,
            started: Instant::now(),
            reports_asked: Instant::now().into(),
        }
    }

    /// Returns the inbox for a site's new link.
    pub(crate) fn connect(&self, site: SiteName, sender: Sender) -> KeeperInbox<'_> {
        let link = Arc::new(KeeperLink::new(site, sender));
        let mut sites = lock(&self.sites);
        let keeper = match sites.remove(&link.site) {
            Some(known) => Keeper {
                link: link.clone(),
                has_reported: false,
                revision: known.revision + 1,
                absent_since: known.absent_since.or(Some(Instant::now())),
                is_catching_up: true,
                ..known
            },
            None => Keeper {
                silent_sources: BTreeMap::new(),
                link: link.clone(),
                has_reported: false,
                revision: 0,
                holdings: BTreeMap::new(),
                space: Space::default(),
                absent_since: Some(Instant::now()),
                has_failed: false,
                is_catching_up: true,
            },
        };
        sites.insert(link.site.clone(), keeper);
        self.changes.send_replace(());
        KeeperInbox { keepers: self, link, report_reservation: None }
    }

    /// Has the batches that could not be found sought again, since a gateway has come that may have them.
    fn search_again(&self, sites: &mut BTreeMap<SiteName, Keeper>) {
        let all = sites.values_mut().flat_map(|keeper| keeper.holdings.values_mut());
        all.for_each(|holding| holding.retry = None);
        self.changes.send_replace(());
    }

    /// Returns whether `site` has yet to report, or to get back the rows that it may have lost.
    pub(crate) fn is_catching_up(&self, site: &SiteName) -> bool {
        let sites = lock(&self.sites);
        sites.get(site).is_none_or(|keeper| keeper.is_catching_up)
    }

    /// Returns the space that `site` last reported.
    pub(crate) fn space(&self, site: &SiteName) -> Option<Space> {
        lock(&self.sites).get(site).filter(|keeper| keeper.has_reported).map(|keeper| keeper.space)
    }

    /// Returns how many scans have fewer copies at the sites than they should, once that is known.
    pub(crate) fn short_scans(&self) -> Option<u64> {
        self.progress.borrow().as_ref().map(|progress| progress.short_scans)
    }
}

impl KeeperInbox<'_> {
    /// Notes that the site's disk fails.
    pub(crate) fn receive_disk_error(&self) {
        if let Some(keeper) = lock(&self.keepers.sites).get_mut(&self.link.site)
            && Arc::ptr_eq(&keeper.link, &self.link)
            && !std::mem::replace(&mut keeper.has_failed, true)
        {
            (keeper.has_reported, keeper.is_catching_up) = (false, true);
            keeper.absent_since.get_or_insert_with(Instant::now);
            keeper.space.free_bytes = 0;
            self.keepers.changes.send_replace(());
        }
    }

    pub(crate) fn receive(&mut self, message: FromKeeper, reservation: Reservation) {
        let (link, mut sites) = (&self.link, lock(&self.keepers.sites));
        match message {
            _ if !link.is_open() => {}
            FromKeeper::Reply(number, reply, space) => {
                sites.entry(link.site.clone()).and_modify(|keeper| keeper.space = space);
                link.deliver(number, reply);
            }
            FromKeeper::Report(marks, space) => {
                let Some(keeper) = sites.get_mut(&link.site) else { return };
                // A site that has lost a row set stays its keeper.
                let emptied = |(set, old): (&RowSet, &Holding)| {
                    (
                        set.clone(),
                        Holding { refused_since: old.refused_since, ..Holding::default() },
                    )
                };
                let mut holdings: BTreeMap<_, _> = keeper.holdings.iter().map(emptied).collect();
                for (set, mark) in marks {
                    let unchanged = keeper.holdings.get(&set).filter(|it| it.mark == mark);
                    let checked = unchanged.map_or(0, |holding| holding.checked);
                    let holding = holdings.entry(set).or_default();
                    (holding.mark, holding.checked) = (mark, checked);
                }
                (keeper.absent_since, keeper.has_failed) = (None, false);
                (keeper.holdings, keeper.space) = (holdings, space);
                (keeper.has_reported, keeper.is_catching_up) = (true, true);
                keeper.revision += 1;
                self.report_reservation = Some(reservation);
                self.keepers.search_again(&mut sites);
            }
        }
    }
}

impl Drop for KeeperInbox<'_> {
    fn drop(&mut self) {
        self.link.close();
        if let Some(keeper) = lock(&self.keepers.sites).get_mut(&self.link.site)
            && Arc::ptr_eq(&keeper.link, &self.link)
        {
            keeper.absent_since.get_or_insert_with(Instant::now);
        }
        self.keepers.changes.send_replace(());
    }
}
