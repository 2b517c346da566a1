//! The record of a run that the checkers examine: the messages to and from coordinators, the
//! ledger's commits, and what the clients received.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::{Outcome, SiteName, SiteSet, VariantIndex};
use cofit_masking::Masked;
use cofit_protocol::analyst::ScanStatus;
use cofit_protocol::site::{ContextId, EpochId, FromSite, Job, JobContext, JobId, Reply, ToSite};
use cofit_protocol::{ScanId, ScanRequest};
use tokio::time::Instant;

/// Identifies one run of a coordinator's process, from its start until it is killed.
pub(crate) type Incarnation = u64;

#[derive(Default)]
pub(crate) struct Trace {
    pub jobs: BTreeMap<(Incarnation, JobId), ObservedJob>,
    pub scans: BTreeMap<ScanId, ObservedScan>,
    /// Each variant that the ledger committed, in order.
    pub commits: Vec<(Instant, ScanId, VariantIndex)>,
    pub start_times: BTreeMap<Incarnation, Instant>,
    /// When each site was first affected by a fault, its own or a coordinator's.
    pub first_fault: BTreeMap<SiteName, Instant>,
    pub counts: BTreeMap<String, u64>,
    pub fingerprint: u64,
    epochs: BTreeMap<(Incarnation, EpochId), SiteSet>,
    contexts: BTreeMap<(Incarnation, ContextId), ScanId>,
}

#[derive(Default)]
pub(crate) struct ObservedJob {
    pub sites: SiteSet,
    pub batch: Option<(ScanId, Vec<VariantIndex>)>,
    pub rounds: BTreeMap<u32, ObservedRound>,
}

#[derive(Default)]
pub(crate) struct ObservedRound {
    /// Every upload that a site sent, whether or not it arrived.
    pub uploads: Vec<(SiteName, Masked)>,
    pub totals: Vec<Masked>,
}

/// What a client saw of a scan that it submitted successfully.
pub(crate) struct ObservedScan {
    /// The request that the analyst intended, before any injected bug changed it.
    pub request: ScanRequest,
    pub observations: Vec<ClientObservation>,
    /// The errors that retrying cannot fix.
    pub rejections: Vec<String>,
    pub finished: bool,
}

/// A scan's status and rows, as a client received them at one time.
pub(crate) struct ClientObservation {
    pub at: Instant,
    pub status: ScanStatus,
    pub rows: BTreeMap<VariantIndex, ObservedRow>,
    pub refused: BTreeSet<VariantIndex>,
}

#[derive(Debug, PartialEq)]
pub(crate) struct ObservedRow {
    pub sites: SiteSet,
    pub sample_count: u32,
    pub outcome: Outcome,
}

impl Trace {
    pub(crate) fn count(&mut self, what: &str) {
        *self.counts.entry(what.to_owned()).or_default() += 1;
    }

    pub(crate) fn record_to_site(&mut self, incarnation: Incarnation, message: ToSite) {
        match message {
            ToSite::Propose(id, sites) => drop(self.epochs.insert((incarnation, id), sites)),
            ToSite::JobContext(id, context) => {
                let scan = match *context {
                    JobContext::Scan { request, .. } => Some(request.body.id()),
                    JobContext::Plan { scan, .. } => {
                        self.contexts.get(&(incarnation, scan)).cloned()
                    }
                    JobContext::Freeze(_) => None,
                };
                self.contexts.extend(scan.map(|scan| ((incarnation, id), scan)));
            }
            ToSite::Start { id, epoch, job } => {
                let seen = self.jobs.entry((incarnation, id)).or_default();
                seen.sites = self.epochs[&(incarnation, epoch)].clone();
                if let Job::Batch { plan, variants, .. } = job {
                    seen.batch = Some((self.contexts[&(incarnation, plan)].clone(), variants));
                }
            }
            ToSite::Total { id, round, total } => {
                let totals = &mut self.round(incarnation, id, round).totals;
                if !totals.contains(&total) {
                    totals.push(total);
                }
            }
            _ => {}
        }
    }

    pub(crate) fn record_from_site(
        &mut self,
        incarnation: Incarnation,
        site: &str,
        message: FromSite,
    ) {
        if let FromSite::Reply(id, Reply::Upload { round, masked }) = message {
            self.round(incarnation, id.into(), round).uploads.push((site.into(), masked));
        }
    }

    fn round(&mut self, incarnation: Incarnation, id: JobId, round: u32) -> &mut ObservedRound {
        self.jobs.entry((incarnation, id)).or_default().rounds.entry(round).or_default()
    }
}
