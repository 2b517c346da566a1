//! An epoch is a site set with fresh keys. It lasts as long as all of its links do; then its jobs
//! start again from their first round in the next one, and its uploads stay sealed for ever.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use cofit_core::{SiteName, SiteSet};
use cofit_masking::Masked;
use cofit_protocol::site::{EpochId, Job, JobId, Reply, ToSite, record_sender};
use cofit_protocol::{Certified, Charter, Record};

use super::exchange::{Exchange, ExchangeError};
use super::{SharedJobContext, SiteConnections};
use crate::lock;

/// A failed check can be bad luck with a link or a disk, but not this often for one job.
const MAX_BREAKS: u32 = 5;
const BREAK_PAUSE: Duration = Duration::from_millis(200);
const MAX_IDLE_EPOCHS: usize = 32;

type Slot = tokio::sync::Mutex<Option<Arc<Epoch>>>;

pub struct Epochs {
    switchboard: Arc<SiteConnections>,
    charter: Arc<Charter>,
    current: Mutex<BTreeMap<SiteSet, Arc<Slot>>>,
}

struct Epoch {
    handshake: Exchange,
    is_spoiled: AtomicBool,
    /// Sites take a job only if its ticket is higher than the last, so they must leave in order.
    starting: Mutex<()>,
}

/// Bytes that each site has sent for one scan.
pub type UploadedBytes = Mutex<BTreeMap<SiteName, u64>>;

/// One job, across however many epochs it takes.
pub struct Attempts<'a> {
    sites: &'a SiteSet,
    job: Job,
    brief: Option<&'a SharedJobContext>,
    meter: &'a UploadedBytes,
    /// In site order, the rounds that a site has ever got through. Repeating them is no progress.
    furthest: Vec<u32>,
    breaks: u32,
}

pub struct Finished<R> {
    pub certified: Certified<R>,
    pub record: R,
}

/// Why trying a job again at once would not help.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("site {0} stays out: {1}")]
    Declined(SiteName, String),
    #[error("a job keeps failing its checks ({0})")]
    Broken(String),
}

impl<'a> Attempts<'a> {
    pub fn new(
        sites: &'a SiteSet,
        job: Job,
        brief: Option<&'a SharedJobContext>,
        meter: &'a UploadedBytes,
    ) -> Self {
        Self { sites, job, brief, meter, furthest: vec![0; sites.len()], breaks: 0 }
    }
}

impl Epochs {
    pub fn new(switchboard: Arc<SiteConnections>, charter: Arc<Charter>) -> Self {
        Self { switchboard, charter, current: Mutex::default() }
    }

    /// Runs a job in one epoch, waiting for absent sites for as long as the caller does.
    /// `None` means that it is worth another attempt.
    pub async fn attempt<R: Record>(
        &self,
        attempts: &mut Attempts<'_>,
    ) -> Result<Option<Finished<R>>, Failure> {
        let halt = match self.epoch(attempts.sites).await {
            Err(halt) => halt,
            Ok(epoch) => match self.run(&epoch, attempts).await {
                Ok(finished) => return Ok(Some(finished)),
                Err(halt) => {
                    epoch.is_spoiled.fetch_or(matches!(halt, ExchangeError::Broken(_)), Relaxed);
                    halt
                }
            },
        };
        match halt {
            ExchangeError::LineClosed => Ok(None),
            ExchangeError::Declined(site, reason) => Err(Failure::Declined(site, reason)),
            ExchangeError::Broken(reason) if attempts.breaks == MAX_BREAKS => {
                Err(Failure::Broken(reason))
            }
            ExchangeError::Broken(reason) => {
                tracing::warn!("a job failed a check, and runs again: {reason}");
                attempts.breaks += 1;
                tokio::time::sleep(BREAK_PAUSE * attempts.breaks).await;
                Ok(None)
            }
        }
    }

    async fn epoch(&self, sites: &SiteSet) -> Result<Arc<Epoch>, ExchangeError> {
        let slot = {
            let mut current = lock(&self.current);
            if current.len() > MAX_IDLE_EPOCHS {
                current.retain(|_, slot| Arc::strong_count(slot) > 1);
            }
            current.entry(sites.clone()).or_default().clone()
        };
        let mut slot = slot.lock().await;
        slot.take_if(|epoch| {
            epoch.is_spoiled.load(Relaxed) || epoch.handshake.check_lines().is_err()
        });
        if let Some(epoch) = &*slot {
            return Ok(epoch.clone());
        }
        Ok(slot.insert(Arc::new(self.shake_hands(sites).await?)).clone())
    }

    async fn shake_hands(&self, sites: &SiteSet) -> Result<Epoch, ExchangeError> {
        let lines = self.switchboard.ready_lines(sites).await;
        let mut handshake = Exchange::open(&self.switchboard, lines.into());
        let ticket = EpochId::from(handshake.ticket);

        handshake.tell_all(&ToSite::Propose(ticket, sites.clone()));
        let mut offers = BTreeMap::new();
        let offered = |site_index, reply, _| match reply {
            Reply::Offer(offer) => Ok(offers.insert(site_index, offer).is_none()),
            _ => Ok(false),
        };
        handshake.collect(sites.len(), offered).await?;

        handshake.tell_all(&ToSite::Offers(ticket, offers.into_values().collect()));
        let mut sealed_keys = Vec::new();
        let dealt = |_, reply, _| match reply {
            Reply::GroupKeys(keys) => {
                sealed_keys = keys;
                Ok(true)
            }
            _ => Ok(false),
        };
        handshake.collect(1, dealt).await?;

        for (line, sealed) in handshake.lines.iter().zip(sealed_keys) {
            line.sender.send(&ToSite::GroupKey(ticket, sealed));
        }
        handshake.stop_listening();
        tracing::info!(ticket = ticket.0, sites = sites.len(), "a new epoch");
        Ok(Epoch { handshake, is_spoiled: AtomicBool::new(false), starting: Mutex::default() })
    }

    async fn run<R: Record>(
        &self,
        epoch: &Epoch,
        attempts: &mut Attempts<'_>,
    ) -> Result<Finished<R>, ExchangeError> {
        let mut talk = self.start(epoch, attempts);
        let (ticket, site_count) = (JobId::from(talk.ticket), talk.lines.len());
        let mut round = 0;
        loop {
            let Round { total, signatures, record } =
                Round::collect(&mut talk, round, attempts).await?;
            match (total, record) {
                (Some(total), _) if signatures.is_empty() && total.masks_cancel() => {
                    talk.tell_all(&ToSite::Total { id: ticket, round, total });
                }
                (None, Some(record)) if signatures.len() == site_count => {
                    let certified = Certified::<R>::new(record, signatures.into_values().collect());
                    let record = certified
                        .verify(&self.charter)
                        .map_err(|e| ExchangeError::Broken(e.to_string()))?;
                    if record.sites() != attempts.sites {
                        return Err(ExchangeError::Broken(
                            "the sites signed for another site set".into(),
                        ));
                    }
                    return Ok(Finished { certified, record });
                }
                _ => {
                    return Err(ExchangeError::Broken(format!(
                        "the masks of round {round} do not cancel"
                    )));
                }
            }
            round += 1;
        }
    }

    fn start(&self, epoch: &Epoch, attempts: &Attempts) -> Exchange {
        let lines = &epoch.handshake.lines;
        if let Some(brief) = attempts.brief {
            lines.iter().for_each(|line| brief.send_down(line));
        }
        let _in_order = lock(&epoch.starting);
        let talk = Exchange::open(&self.switchboard, lines.clone());
        let (ticket, job) = (JobId::from(talk.ticket), attempts.job.clone());
        talk.tell_all(&ToSite::Start { id: ticket, epoch: epoch.handshake.ticket.into(), job });
        talk
    }
}

/// One reply from every site: all uploads, or all signatures.
#[derive(Default)]
struct Round {
    total: Option<Masked>,
    signatures: BTreeMap<usize, cofit_masking::Signature>,
    record: Option<Vec<u8>>,
}

impl Round {
    async fn collect(
        talk: &mut Exchange,
        number: u32,
        attempts: &mut Attempts<'_>,
    ) -> Result<Self, ExchangeError> {
        let mut round = Self::default();
        let (lines, record_sender) =
            (talk.lines.clone(), record_sender(talk.ticket.into(), talk.lines.len()));
        let accept = |site_index: usize, reply, bytes| {
            match (reply, &mut round.total) {
                (Reply::Upload { round, masked }, Some(total)) if round == number => {
                    total.add(&masked).map_err(|e| ExchangeError::Broken(e.to_string()))?;
                }
                (Reply::Upload { round, masked }, total) if round == number => {
                    *total = Some(masked)
                }
                (Reply::Finished { signature, record }, _) => {
                    round.signatures.insert(site_index, signature);
                    if site_index == record_sender {
                        round.record = record.map(|record| record.into_vec());
                    }
                }
                _ => return Ok(false),
            }
            let line = &lines[site_index];
            *lock(attempts.meter).entry(line.site.clone()).or_default() += bytes as u64;
            if attempts.furthest[site_index] <= number {
                attempts.furthest[site_index] = number + 1;
                line.tally.useful_uploads.fetch_add(1, Relaxed);
            }
            Ok(true)
        };
        talk.collect(lines.len(), accept).await?;
        Ok(round)
    }
}
