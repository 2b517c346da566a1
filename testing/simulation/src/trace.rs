//! The record of a run that the checkers examine: the messages to and from coordinators, the
//! ledger's commits, and what the clients received.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use cofit_core::format::Stored;
use cofit_core::{Digest, LedgerPosition, Outcome, SiteName, SiteSet, VariantIndex};
use cofit_ledger::{Entry, Lease};
use cofit_masking::Masked;
use cofit_protocol::analyst::{self, Response, ScanStatus};
use cofit_protocol::log::ToFollower;
use cofit_protocol::site::{ContextId, EpochId, FromSite, Job, JobContext, JobId, Reply, ToSite};
use cofit_protocol::{ScanId, ScanRequest, Selection};
use tokio::time::Instant;

use crate::checkers::Violation;
use crate::dataset::SITES;
use crate::faults::SiteOutage;
use crate::witnesses::SavedPositions;

/// Identifies one run of a coordinator's process, from its start until it is killed.
pub(crate) type Incarnation = u64;

#[derive(Default)]
pub(crate) struct Trace {
    pub jobs: BTreeMap<(Incarnation, JobId), ObservedJob>,
    pub scans: BTreeMap<ScanId, ObservedScan>,
    /// Each variant that the ledger committed, in order.
    pub commits: Vec<Commit>,
    pub start_times: BTreeMap<Incarnation, Instant>,
    /// When each site was first affected by a fault, its own or a coordinator's.
    pub first_fault: BTreeMap<SiteName, Instant>,
    /// The site that is slow but never away, beside one that keeps restarting.
    pub slow_site: Option<SiteName>,
    /// The only fault that may cost a scan a site, if the scenario has just one.
    pub outage: Option<SiteOutage>,
    /// The privacy groups of the first charter, and of each amendment that changed them.
    pub groupings: Vec<Vec<SiteSet>>,
    /// The periods in which a site's withdrawal list could not be read.
    pub unreadable_withdrawals: Vec<(SiteName, Range<Instant>)>,
    pub saved_positions: SavedPositions,
    /// The first ledger entry whose rows were served or counted before enough sites had saved it.
    pub served_unwitnessed: Option<u64>,
    /// Each position that a leader has called published, in the order in which that happened.
    pub published: Vec<LedgerPosition>,
    /// When each of them was.
    pub published_at: Vec<Instant>,
    /// The coordinator that published the last of them.
    pub leader: String,
    /// The coordinator that last sent a piece of the log.
    pub last_copier: String,
    /// Whether a site has been told that the ledger has its withdrawal.
    pub has_confirmed_withdrawal: bool,
    /// Describes each thing that was confirmed or exported, and later found to be gone.
    pub losses: Vec<String>,
    /// The digest of each batch that an analyst was sent, by its sequence number.
    served_batches: BTreeMap<u64, Digest>,
    /// Whether the ledger is an old copy at this moment, and more sites have gone back with it than
    /// the rules allow for.
    pub is_beyond_repair: bool,
    /// Until when every site that remembers what such a rollback lost is out of reach.
    pub forgotten_until: Option<Instant>,
    /// The last signed position that an analyst was sent before it, as a client stores that.
    pub read_position: Vec<u8>,
    /// The violations up to a rollback of so many sites that they can elect a leader by themselves.
    pub before_a_quorum_forgot: Option<Vec<Violation>>,
    /// The estimates in each scan's last export, or why that could not be made or verified.
    pub exports: BTreeMap<ScanId, Result<Vec<(f64, f64)>, String>>,
    /// The last status of the scan that was in flight during the upgrade.
    pub upgraded_scan: Option<Result<ScanStatus, String>>,
    /// What the schedule was still waiting for when its time ran out.
    pub stuck: Option<&'static str>,
    pub counts: BTreeMap<String, u64>,
    pub fingerprint: u64,
    epochs: BTreeMap<(Incarnation, EpochId), SiteSet>,
    contexts: BTreeMap<(Incarnation, ContextId), ScanId>,
}

/// One variant that the ledger committed.
pub(crate) struct Commit {
    pub at: Instant,
    pub scan: ScanId,
    pub variant: VariantIndex,
    /// The sequence number of its batch.
    pub sequence: u64,
    /// The ledger's head after the write.
    pub head: LedgerPosition,
    /// From when no coordinator may be unaware of it.
    pub final_at: Instant,
    /// Whether the write carried the token of the scan's lease.
    pub is_fenced: bool,
}

#[derive(Default)]
pub(crate) struct ObservedJob {
    /// When the coordinator first asked a site to run the job.
    pub started: Option<Instant>,
    /// When each site sent its first upload.
    pub first_uploads: BTreeMap<SiteName, Instant>,
    pub sites: SiteSet,
    /// The variants of each scan, if this is a batch job.
    pub batch: Vec<(ScanId, Selection)>,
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
    pub submitted: Instant,
    /// Whether it was submitted after a person's withdrawal was confirmed.
    pub has_withdrawal: bool,
    pub observations: Vec<ClientObservation>,
    /// The errors that retrying cannot fix.
    pub rejections: Vec<String>,
    pub finished: bool,
}

impl ObservedScan {
    pub(crate) fn new(request: ScanRequest, has_withdrawal: bool) -> Self {
        Self {
            request,
            has_withdrawal,
            submitted: Instant::now(),
            observations: Vec::new(),
            rejections: Vec::new(),
            finished: false,
        }
    }
}

/// A scan's status and rows, as a client received them at one time.
pub(crate) struct ClientObservation {
    pub at: Instant,
    pub status: ScanStatus,
    /// The rows of the variants that have genotypes.
    pub rows: BTreeMap<VariantIndex, ObservedRow>,
    /// The number of all rows.
    pub served: usize,
    pub refused: BTreeSet<VariantIndex>,
    /// Q and its degrees of freedom, at each lead that has them.
    pub heterogeneity: BTreeMap<VariantIndex, (f64, f64)>,
}

#[derive(Debug, PartialEq)]
pub(crate) struct ObservedRow {
    pub sites: SiteSet,
    pub sample_count: u32,
    pub outcome: Outcome,
    pub extra_cells: Vec<Option<f64>>,
}

impl Trace {
    /// Starts the trace of a consortium with these privacy groups.
    pub(crate) fn new(groups: &[SiteSet]) -> Self {
        Self { groupings: vec![groups.to_vec()], ..Self::default() }
    }

    /// Returns the number of sites in the smallest edition of the charter so far.
    pub(crate) fn fewest_sites(&self) -> usize {
        let sites = self.groupings.iter().map(|groups| groups.iter().map(|g| g.len()).sum());
        sites.min().unwrap_or(0)
    }

    /// Notes an amendment of the privacy groups. Like a fault at every site, it may stop scans.
    pub(crate) fn record_groups(&mut self, groups: &[SiteSet]) {
        self.groupings.push(groups.to_vec());
        for site in SITES {
            self.first_fault.entry(site.into()).or_insert_with(Instant::now);
        }
    }

    /// Returns whether `sites` is a union of the privacy groups of some edition of the charter.
    pub(crate) fn is_union_of_groups(&self, sites: &SiteSet) -> bool {
        self.groupings.iter().any(|groups| {
            let whole = groups.iter().filter(|group| group.is_subset(sites));
            !sites.is_empty() && whole.map(|group| group.len()).sum::<usize>() == sites.len()
        })
    }

    /// Records an append, whose last entry is at `head`.
    pub(crate) fn record_commit(
        &mut self,
        fences: &[Lease],
        entries: Vec<Entry>,
        head: LedgerPosition,
    ) {
        for (entry, sequence) in entries.into_iter().rev().zip((1..=head.sequence).rev()) {
            let Entry::Batch { scan, variants, .. } = entry else { continue };
            let is_fenced = fences.iter().any(|lease| lease.name.ends_with(&scan));
            let (at, scan) = (Instant::now(), ScanId(scan));
            let commit = |variant| Commit {
                at,
                scan: scan.clone(),
                variant,
                sequence,
                head,
                final_at: at,
                is_fenced,
            };
            self.commits.extend(variants.into_iter().map(commit));
        }
    }

    /// Drops the commits that were lost with a database before they were published.
    pub(crate) fn forget_unpublished_commits(&mut self) {
        self.commits.retain_mut(|commit| {
            let mut published = self.published.iter().zip(&self.published_at);
            let first = published.find(|&(&at, _)| self.saved_positions.leads_to(commit.head, at));
            first.map(|(_, &at)| commit.final_at = at).is_some()
        });
        // A lost batch that is computed again can get the same place and hash. Only the last write
        // before that place was published is the published one.
        let place = |commit: &Commit| (commit.sequence, commit.variant);
        let in_time = self.commits.iter().enumerate().filter(|(_, it)| it.at <= it.final_at);
        let last: BTreeMap<_, _> = in_time.map(|(index, it)| (place(it), index)).collect();
        let mut indices = 0..;
        self.commits.retain(|commit| indices.next().as_ref() >= last.get(&place(commit)));
    }

    /// Compares the rows that a reply serves or counts with what the sites have on their disks.
    pub(crate) fn record_to_analyst(&mut self, response: Response) {
        if let Ok(analyst::Reply::Batches(batches)) = &response {
            for entry in batches.chunk_by(|a, b| a.0 == b.0) {
                let (sequence, digest) = (&entry[0].0, Digest::of("a served entry", &entry));
                if entry.len() > 1 {
                    self.count("bundles served");
                }
                if *self.served_batches.entry(*sequence).or_insert(digest) != digest {
                    self.losses.push(format!("two batches were served as entry {sequence}"));
                }
            }
        }
        if let Ok(analyst::Reply::Snapshot(snapshot)) = &response
            && !self.is_beyond_repair
        {
            self.read_position = snapshot.head.to_stored();
        }
        let last_counted = |status: &ScanStatus| {
            let of_scan = self.commits.iter().filter(|commit| commit.scan == status.id);
            let mut sequences: Vec<_> = of_scan.map(|commit| commit.sequence).collect();
            sequences.sort_unstable();
            sequences.into_iter().take(status.published as usize).next_back()
        };
        let served = match response {
            Ok(analyst::Reply::Batches(batches)) => batches.last().map(|&(sequence, _)| sequence),
            Ok(analyst::Reply::Snapshot(snapshot)) => last_counted(&snapshot.status),
            Ok(analyst::Reply::Status(status)) => last_counted(&status),
            _ => None,
        };
        served.into_iter().for_each(|sequence| self.record_served(sequence, None));
    }

    /// Notes that the ledger's entries up to `sequence` were served, or marked as fit to be.
    pub(crate) fn record_served(&mut self, sequence: u64, hash: Option<Digest>) {
        if !self.saved_positions.have_saved(sequence, hash, self.fewest_sites().div_ceil(2)) {
            self.served_unwitnessed.get_or_insert(sequence);
        }
    }

    pub(crate) fn count(&mut self, what: &str) {
        *self.counts.entry(what.to_owned()).or_default() += 1;
    }

    pub(crate) fn record_to_site(
        &mut self,
        incarnation: Incarnation,
        coordinator: &str,
        message: ToSite,
    ) {
        match message {
            ToSite::Log(message) => {
                if matches!(message, ToFollower::Request { piece: Some(_), .. }) {
                    self.last_copier = coordinator.into();
                }
                if let ToFollower::Request { request, .. } = message
                    && let Some(position) = request.published()
                    && !self.published.contains(&position)
                {
                    self.record_served(position.sequence, Some(position.hash));
                    self.published.push(position);
                    self.published_at.push(Instant::now());
                    self.leader = coordinator.into();
                }
            }
            ToSite::Withdrawals(parts) => self.has_confirmed_withdrawal |= !parts.is_empty(),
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
            ToSite::Start { id, epoch, job, .. } => {
                let seen = self.jobs.entry((incarnation, id)).or_default();
                seen.started.get_or_insert_with(Instant::now);
                seen.sites = self.epochs[&(incarnation, epoch)].clone();
                if let Job::Batch { parts, .. } = job {
                    let scan_of = |plan| self.contexts[&(incarnation, plan)].clone();
                    seen.batch =
                        parts.into_iter().map(|part| (scan_of(part.plan), part.variants)).collect();
                    if seen.batch.len() > 1 {
                        self.count("starts of a job of several scans");
                    }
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
            let job = self.jobs.entry((incarnation, id.into())).or_default();
            job.first_uploads.entry(site.into()).or_insert_with(Instant::now);
            self.round(incarnation, id.into(), round).uploads.push((site.into(), masked));
        }
    }

    fn round(&mut self, incarnation: Incarnation, id: JobId, round: u32) -> &mut ObservedRound {
        self.jobs.entry((incarnation, id)).or_default().rounds.entry(round).or_default()
    }
}
