//! Gives new batches to their keepers, before they are appended to the ledger.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cofit_core::{SiteName, SiteSet};
use cofit_protocol::bundle::{self, Span};
use cofit_protocol::keeping::{KeeperReply, KeeperRequest, RowSet, SentBatch};
use cofit_protocol::{Batch, Certified};
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep_until};

use super::link::KeeperLink;
use super::placement::{Candidate, EligibleSite, eligible_sites, rank};
use super::{KEEPERS, Keepers, fewest_safe_copies};
use crate::lock;
use crate::sites::JobFailure;

/// How long after another keeper's reply a keeper counts as slow, and the next is asked as well.
const MAX_LAG: Duration = Duration::from_secs(2);
/// The same while no keeper has replied. It is longer, since the coordinator's own link may be the
/// cause, and further copies would then add to its load.
const MAX_FIRST_WAIT: Duration = Duration::from_secs(10);
/// How long a keeper that cannot be replaced may take, before the scan says that it waits for it.
pub(super) const MAX_REPLY_TIME: Duration = Duration::from_secs(60);

const NO_ROOM: &str = "it has no room for its copy of the results; its operator should raise \
                       `ledger_quota_mb`, or free disk space in `history_dir`";
const CANNOT_STORE: &str = "it cannot store its copy of the results; its operator should check \
                            the disk of `history_dir`, and read the gateway's log";

/// The body of one entry: a batch that the sites have just signed, or several of one scan.
pub(crate) struct NewBody {
    pub set: RowSet,
    /// The sequence number of the entry that submitted its scan.
    pub submitted: u64,
    pub batches: Vec<(Span, Certified<Batch>)>,
}

impl NewBody {
    /// Returns the body as the keepers and the ledger store it.
    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        bundle::join(self.batches.iter().map(|(span, it)| (span.clone(), it.to_bytes())).collect())
    }

    /// Returns about the length of that.
    pub(crate) fn size_bytes(&self) -> usize {
        self.batches.iter().map(|(_, batch)| batch.size_bytes()).sum()
    }
}

impl Keepers {
    /// Returns once five of `signers` have synced each batch, or all of them if they are fewer.
    /// Other sites then make up the five, and are waited for until there are [`fewest_safe_copies`].
    ///
    /// It waits for a signer that is needed and absent. The scan's failure detector ends that wait.
    ///
    /// # Errors
    ///
    /// A signer that is needed and cannot store the batches has [declined](JobFailure::Declined).
    pub(crate) async fn store(
        &self,
        signers: &SiteSet,
        batches: &[&NewBody],
    ) -> Result<(), JobFailure> {
        let mut changes = self.changes.subscribe();
        let mut delivery = Delivery {
            keepers: self,
            eligible: Vec::new(),
            batches,
            requests: Vec::new(),
            replies: FuturesUnordered::new(),
        };
        let mut next_check = Instant::now() + MAX_FIRST_WAIT;
        loop {
            delivery.eligible = eligible_sites(&self.charter.get(), signers);
            delivery.send_missing();
            if let Some(outcome) = delivery.outcome(signers.len()) {
                return outcome;
            }
            tokio::select! {
                biased;
                Some((index, reply)) = delivery.replies.next() => {
                    delivery.receive(index, reply);
                    next_check = Instant::now() + MAX_LAG;
                }
                () = sleep_until(next_check) => {
                    delivery.note_slow_keepers();
                    delivery.ask_others_again();
                    next_check = Instant::now() + MAX_FIRST_WAIT;
                }
                _ = changes.changed() => {}
            }
        }
    }
}

/// Some new bodies on their way to their keepers.
struct Delivery<'a> {
    keepers: &'a Keepers,
    eligible: Vec<EligibleSite>,
    batches: &'a [&'a NewBody],
    requests: Vec<StoreRequest>,
    /// Gives each reply with the index of its request.
    replies: FuturesUnordered<BoxFuture<'static, (usize, Option<KeeperReply>)>>,
}

/// A request that one site store some of the batches. It is void once its link has ended, since the
/// site may return with another disk.
struct StoreRequest {
    link: Arc<KeeperLink>,
    is_signer: bool,
    batches: Vec<usize>,
    sent: Instant,
    state: RequestState,
}

#[derive(Clone, Copy, PartialEq)]
enum RequestState {
    Awaited,
    Late,
    Stored,
    Failed(&'static str),
}

impl Delivery<'_> {
    fn open_requests(&self) -> impl Iterator<Item = &StoreRequest> + Clone {
        self.requests.iter().filter(|request| request.link.is_open())
    }

    /// Asks further sites, until each batch has five that have stored it or should soon.
    fn send_missing(&mut self) {
        let mut sites = lock(&self.keepers.sites);
        let signers = self.eligible.iter().filter(|site| site.is_signer).count().min(KEEPERS);
        let needs_others = signers < fewest_safe_copies(self.eligible.len());
        let mut new = BTreeMap::<&SiteName, StoreRequest>::new();
        for (index, NewBody { set, submitted, .. }) in self.batches.iter().enumerate() {
            let asked = self.open_requests().filter(|request| request.batches.contains(&index));
            for (is_signer, wanted) in [(true, signers), (false, KEEPERS - signers)] {
                let counts = |request: &&StoreRequest| {
                    request.is_signer == is_signer
                        && matches!(request.state, RequestState::Awaited | RequestState::Stored)
                };
                let lacking = wanted.saturating_sub(asked.clone().filter(counts).count());
                let unasked = self.eligible.iter().filter(|site| {
                    lacking > 0
                        && site.is_signer == is_signer
                        && asked.clone().all(|request| request.link.site != site.name)
                });
                let candidates = unasked.filter_map(|site| {
                    let keeper = sites.get(&site.name).filter(|keeper| keeper.link.is_open())?;
                    let mut candidate = Candidate::new(site, keeper, set);
                    candidate.is_avoided = keeper.space.free_bytes == 0 || !keeper.link.is_prompt();
                    (is_signer || needs_others || !candidate.is_avoided).then_some(candidate)
                });
                let chosen: Vec<_> = rank(*submitted, candidates).take(lacking).collect();
                for Candidate { site, .. } in chosen {
                    let keeper = sites.get_mut(&site.name).expect("a candidate has reported");
                    keeper.holdings.entry(set.clone()).or_default();
                    let request = new.entry(&site.name).or_insert_with(|| StoreRequest {
                        link: keeper.link.clone(),
                        is_signer,
                        batches: Vec::new(),
                        sent: Instant::now(),
                        state: RequestState::Awaited,
                    });
                    request.batches.push(index);
                }
            }
        }
        drop(sites);
        let first = self.requests.len();
        self.requests.extend(new.into_values());
        for index in first..self.requests.len() {
            self.send(index, !self.requests[index].is_signer);
        }
    }

    fn send(&mut self, index: usize, with_records: bool) {
        let request = &self.requests[index];
        let sent = |(span, batch): &(Span, Certified<Batch>)| {
            let sent = match with_records {
                true => SentBatch::Whole(batch.to_bytes().into()),
                false => SentBatch::Signatures(
                    batch.digest(),
                    batch.signatures().to_vec(),
                    batch.path().clone(),
                ),
            };
            (span.clone(), sent)
        };
        let bodies = request.batches.iter().map(|&index| self.batches[index]);
        let batches =
            bodies.map(|body| (body.set.clone(), body.batches.iter().map(sent).collect()));
        let reply = request.link.ask(KeeperRequest::Store(batches.collect()));
        self.replies.push(Box::pin(async move {
            match reply.await {
                Some(KeeperReply::NeedsRecords) if with_records => (index, None),
                reply => (index, reply),
            }
        }));
    }

    fn receive(&mut self, index: usize, reply: Option<KeeperReply>) {
        self.requests[index].state = match reply {
            Some(KeeperReply::NeedsRecords) => return self.send(index, true),
            Some(KeeperReply::Stored) => RequestState::Stored,
            Some(KeeperReply::NoRoom) => RequestState::Failed(NO_ROOM),
            _ => RequestState::Failed(CANNOT_STORE),
        };
    }

    fn note_slow_keepers(&mut self) {
        for StoreRequest { link, sent, state, .. } in &mut self.requests {
            if matches!(state, RequestState::Awaited | RequestState::Late) {
                link.record_slowness();
                let is_hung = sent.elapsed() > MAX_REPLY_TIME && link.is_reachable();
                *state =
                    if is_hung { RequestState::Failed(CANNOT_STORE) } else { RequestState::Late };
            }
        }
    }

    /// Repeats the requests that sites other than the signers have failed, since those cannot decline.
    fn ask_others_again(&mut self) {
        for index in 0..self.requests.len() {
            let StoreRequest { link, is_signer, sent, state, .. } = &mut self.requests[index];
            if let RequestState::Failed(reason) = *state
                && !*is_signer
                && link.is_open()
            {
                tracing::warn!(site = %link.site, "a scan waits for more copies, and {reason}");
                (*state, *sent) = (RequestState::Late, Instant::now());
                self.send(index, true);
            }
        }
    }

    fn outcome(&self, signers: usize) -> Option<Result<(), JobFailure>> {
        let required = signers.min(KEEPERS);
        let is_awaited = |request: &StoreRequest| request.state == RequestState::Awaited;
        let mut is_done = !self.open_requests().any(|it| !it.is_signer && is_awaited(it));
        for index in 0..self.batches.len() {
            let asked =
                self.open_requests().filter(|it| it.is_signer && it.batches.contains(&index));
            let mut failures = asked.clone().filter_map(|request| match request.state {
                RequestState::Failed(reason) => Some((&request.link.site, reason)),
                _ => None,
            });
            if let Some((site, reason)) = failures.nth(signers - required) {
                return Some(Err(JobFailure::Declined(site.clone(), reason.into())));
            }
            is_done &= asked.filter(|it| it.state == RequestState::Stored).count() >= required;
            let has_stored = |it: &&StoreRequest| {
                it.state == RequestState::Stored && it.batches.contains(&index)
            };
            is_done &= self.open_requests().filter(has_stored).count()
                >= fewest_safe_copies(self.eligible.len());
        }
        is_done.then_some(Ok(()))
    }
}
