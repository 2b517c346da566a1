//! All that the checkers get to see: the coordinators' ends of the wires, and what clients got.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::{Outcome, SiteName, SiteSet, VariantIndex};
use cofit_masking::Masked;
use cofit_protocol::analyst::ScanStatus;
use cofit_protocol::site::{ContextId, EpochId, FromSite, Job, JobContext, JobId, Reply, ToSite};
use cofit_protocol::{ScanId, ScanRequest};
use tokio::time::Instant;

/// One run of a coordinator's process, from a start to a kill.
pub type Life = u64;

#[derive(Default)]
pub struct Trace {
    pub jobs: BTreeMap<(Life, JobId), SeenJob>,
    pub scans: BTreeMap<ScanId, SeenScan>,
    /// Each variant as the ledger took it, in order.
    pub commits: Vec<(Instant, ScanId, VariantIndex)>,
    pub births: BTreeMap<Life, Instant>,
    /// When each site was first troubled, by a fault of its own or of the coordinators.
    pub troubled: BTreeMap<SiteName, Instant>,
    pub counts: BTreeMap<String, u64>,
    pub fingerprint: u64,
    epochs: BTreeMap<(Life, EpochId), SiteSet>,
    briefs: BTreeMap<(Life, ContextId), ScanId>,
}

#[derive(Default)]
pub struct SeenJob {
    pub sites: SiteSet,
    pub batch: Option<(ScanId, Vec<VariantIndex>)>,
    pub rounds: BTreeMap<u32, SeenRound>,
}

#[derive(Default)]
pub struct SeenRound {
    /// As the sites sent them, whether or not they arrived.
    pub uploads: Vec<(SiteName, Masked)>,
    pub totals: Vec<Masked>,
}

/// A scan whose id the client was given.
pub struct SeenScan {
    /// What the analyst meant to ask for.
    pub request: ScanRequest,
    pub looks: Vec<Look>,
    /// Errors that trying again cannot mend.
    pub rejections: Vec<String>,
    pub finished: bool,
}

pub struct Look {
    pub at: Instant,
    pub status: ScanStatus,
    pub rows: BTreeMap<VariantIndex, SeenRow>,
    pub refused: BTreeSet<VariantIndex>,
}

#[derive(Debug, PartialEq)]
pub struct SeenRow {
    pub sites: SiteSet,
    pub people: u32,
    pub outcome: Outcome,
}

impl Trace {
    pub fn count(&mut self, what: &str) {
        *self.counts.entry(what.to_owned()).or_default() += 1;
    }

    pub fn saw_to_site(&mut self, life: Life, message: ToSite) {
        match message {
            ToSite::Propose(ticket, sites) => drop(self.epochs.insert((life, ticket), sites)),
            ToSite::JobContext(ticket, brief) => {
                let scan = match *brief {
                    JobContext::Scan { request, .. } => Some(request.body.id()),
                    JobContext::Plan { scan, .. } => self.briefs.get(&(life, scan)).cloned(),
                    JobContext::Freeze(_) => None,
                };
                self.briefs.extend(scan.map(|scan| ((life, ticket), scan)));
            }
            ToSite::Start { id: ticket, epoch, job } => {
                let seen = self.jobs.entry((life, ticket)).or_default();
                seen.sites = self.epochs[&(life, epoch)].clone();
                if let Job::Batch { plan, variants, .. } = job {
                    seen.batch = Some((self.briefs[&(life, plan)].clone(), variants));
                }
            }
            ToSite::Total { id: ticket, round, total } => {
                let totals = &mut self.round(life, ticket, round).totals;
                if !totals.contains(&total) {
                    totals.push(total);
                }
            }
            _ => {}
        }
    }

    pub fn saw_from_site(&mut self, life: Life, site: &str, message: FromSite) {
        if let FromSite::Reply(ticket, Reply::Upload { round, masked }) = message {
            self.round(life, ticket.into(), round).uploads.push((site.into(), masked));
        }
    }

    fn round(&mut self, life: Life, ticket: JobId, round: u32) -> &mut SeenRound {
        self.jobs.entry((life, ticket)).or_default().rounds.entry(round).or_default()
    }
}
