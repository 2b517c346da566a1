use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use cofit_core::{SiteName, SiteSet};
use cofit_protocol::analyst::SiteHealth;
use cofit_protocol::site::{AnyId, FromSite, Reply, ToSite};
use cofit_transport::{Frame, Link, Reservation, Sender};
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

use crate::lock;
use crate::witness::WitnessTracker;

/// Links beat once a second, so a site that is silent for longer is paused or cut off.
const QUIET: Duration = Duration::from_millis(2500);

/// Holds each site's current link, and routes its replies by ticket.
pub struct SiteConnections {
    tallies: BTreeMap<SiteName, Arc<SiteCounters>>,
    lines: watch::Sender<BTreeMap<SiteName, Arc<SiteConnection>>>,
    mailboxes: Mutex<BTreeMap<AnyId, mpsc::UnboundedSender<RoutedReply>>>,
    tickets: AtomicU64,
}

/// One link to one site. A site that dials again gets a new line.
pub struct SiteConnection {
    pub id: u64,
    pub site: SiteName,
    pub sender: Sender,
    pub tally: Arc<SiteCounters>,
    pub owed_rounds: AtomicU32,
    worker_threads: AtomicU32,
    is_open: AtomicBool,
}

/// What outlasts a site's links.
#[derive(Default)]
pub struct SiteCounters {
    pub useful_uploads: AtomicU64,
    bytes_up: AtomicU64,
    disk_trouble: Mutex<Option<Instant>>,
}

pub enum RoutedReply {
    Reply { line: u64, reply: Reply, bytes: usize, held: Reservation },
    SomeLineClosed,
}

impl SiteConnection {
    pub fn is_open(&self) -> bool {
        self.is_open.load(Relaxed)
    }
}

impl SiteConnections {
    pub fn new(sites: &SiteSet) -> Self {
        Self {
            tallies: sites.iter().map(|site| (site.clone(), Arc::default())).collect(),
            lines: watch::Sender::default(),
            mailboxes: Mutex::default(),
            tickets: AtomicU64::new(1),
        }
    }

    pub fn next_ticket(&self) -> AnyId {
        AnyId(self.tickets.fetch_add(1, Relaxed))
    }

    /// Reads a site's link until it closes.
    pub async fn attend(&self, site: SiteName, link: Link, notary: &WitnessTracker) {
        let Link { sender, mut receiver, .. } = link;
        let line = Arc::new(SiteConnection {
            id: self.next_ticket().0,
            tally: self.tallies[&site].clone(),
            site,
            sender,
            owed_rounds: AtomicU32::new(0),
            worker_threads: AtomicU32::new(0),
            is_open: AtomicBool::new(true),
        });
        tracing::info!(site = %line.site, "connected");
        let mut replaced = None;
        self.lines.send_modify(|lines| replaced = lines.insert(line.site.clone(), line.clone()));
        replaced.inspect(|old| self.close(old));
        notary.announce_to(&line.sender);

        let trouble = loop {
            let message = match receiver.recv().await {
                Ok(message) => message,
                Err(trouble) => break trouble,
            };
            let bytes = receiver.last_frame_bytes();
            line.tally.bytes_up.fetch_add(bytes as u64, Relaxed);
            match message {
                FromSite::Witnessed(memory) => notary.hear(&line.site, memory),
                FromSite::DiskError => *lock(&line.tally.disk_trouble) = Some(Instant::now()),
                FromSite::Capacity(threads) => {
                    self.lines.send_modify(|_| line.worker_threads.store(threads, Relaxed));
                }
                FromSite::Reply(ticket, reply) => {
                    if let Some(mailbox) = lock(&self.mailboxes).get(&ticket) {
                        let held = receiver.keep_last();
                        drop(mailbox.send(RoutedReply::Reply {
                            line: line.id,
                            reply,
                            bytes,
                            held,
                        }));
                    }
                }
            }
        };
        tracing::warn!(site = %line.site, "lost its link: {trouble}");
        self.close(&line);
    }

    fn close(&self, line: &SiteConnection) {
        line.sender.close();
        if line.is_open.swap(false, Relaxed) {
            self.lines.send_modify(|lines| lines.retain(|_, current| current.id != line.id));
            lock(&self.mailboxes)
                .values()
                .for_each(|mailbox| drop(mailbox.send(RoutedReply::SomeLineClosed)));
        }
    }

    pub fn open_mailbox(&self, ticket: AnyId) -> mpsc::UnboundedReceiver<RoutedReply> {
        let (mailbox, mail) = mpsc::unbounded_channel();
        lock(&self.mailboxes).insert(ticket, mailbox);
        mail
    }

    pub fn close_mailbox(&self, ticket: AnyId) {
        lock(&self.mailboxes).remove(&ticket);
    }

    /// Waits until each of these sites is connected and has workers, and gives their lines in site order.
    pub async fn ready_lines(&self, sites: &SiteSet) -> Vec<Arc<SiteConnection>> {
        let mut lines = self.lines.subscribe();
        loop {
            let ready: Option<Vec<_>> = {
                let lines = lines.borrow_and_update();
                let ready =
                    |site| lines.get(site).filter(|line| line.worker_threads.load(Relaxed) > 0);
                sites.iter().map(|site| ready(site).cloned()).collect()
            };
            if let Some(ready) = ready {
                return ready;
            }
            lines.changed().await.expect("the switchboard outlives this borrow");
        }
    }

    pub fn broadcast(&self, message: &ToSite) {
        let frame = Frame::of(message);
        self.lines.borrow().values().for_each(|line| line.sender.send_frame(&frame));
    }

    pub fn connected_sites(&self) -> usize {
        self.lines.borrow().len()
    }

    pub fn health(&self, site: &SiteName) -> SiteHealth {
        let line = self.lines.borrow().get(site).cloned();
        let tally = self.tallies.get(site).cloned().unwrap_or_default();
        let has_disk_trouble = lock(&tally.disk_trouble).is_some_and(|said| said.elapsed() < QUIET);
        SiteHealth {
            has_disk_trouble,
            name: site.clone(),
            reachable: line.as_ref().is_some_and(|line| line.sender.silent_for() < QUIET),
            worker_threads: line.as_ref().map_or(0, |line| line.worker_threads.load(Relaxed)),
            owed_rounds: line.as_ref().map_or(0, |line| line.owed_rounds.load(Relaxed)),
            useful_uploads: tally.useful_uploads.load(Relaxed),
            bytes_up: tally.bytes_up.load(Relaxed),
        }
    }
}
