//! A malicious coordinator, which holds only its own key and sends whatever an attack needs.

use std::collections::BTreeMap;
use std::time::Duration;

use cofit_core::Outcome::Fitted;
use cofit_core::{Digest, Row, VariantIndex};
use cofit_masking::{Masked, Offer, Signature};
use cofit_protocol::history::{Basis, Candidate, HistoryJob, HistoryTask};
use cofit_protocol::keeping::{FromKeeper, KeeperReply, KeeperRequest};
use cofit_protocol::site::{
    AnyId, BatchPart, ContextId, EpochId, FromSite, IterationBudget, Job, JobContext, JobId, Reply,
    SealedWithdrawals, SignedRecords, ToSite,
};
use cofit_protocol::{Batch, Certified, Freeze, FreezeRequest, JobRecord, ScanRequest, Signed};
use cofit_transport::{Link, handshake};
use tokio::sync::mpsc;
use tokio::time::timeout;

use crate::testbed::{SITES, Testbed, identity, site_set};

/// A coordinator that a test drives message by message, connected to the testbed's real sites.
pub(crate) struct MaliciousCoordinator {
    pub testbed: Testbed,
    /// The number of the next epoch, context or job. An attack can set it back to reuse an id.
    pub id_counter: u64,
    /// The last job's uploads, by round and site index.
    pub uploads: Vec<Vec<Masked>>,
    arrivals: mpsc::Receiver<Link>,
    links: BTreeMap<String, Link>,
    /// The withdrawals that each site has sent, which an honest coordinator would keep in its ledger.
    pub withdrawals: BTreeMap<String, Vec<SealedWithdrawals>>,
    /// The freeze and the request of each scan's context.
    scans: BTreeMap<ContextId, (ContextId, Signed<ScanRequest>)>,
}

/// An epoch whose key exchange is complete.
#[derive(Clone, Copy)]
pub(crate) struct Epoch {
    pub id: EpochId,
    pub sites: &'static [&'static str],
}

/// A job's record and the sites' signatures, kept apart so that an attack can combine them wrongly.
pub(crate) struct Finished {
    pub record: Vec<u8>,
    pub signatures: Vec<Signature>,
}

impl Finished {
    pub(crate) fn certified<R: JobRecord>(&self) -> Certified<R> {
        Certified::new(self.record.clone(), self.signatures.clone())
    }

    pub(crate) fn decode<R: JobRecord>(&self) -> R {
        postcard::from_bytes(&self.record).unwrap()
    }

    pub(crate) fn row(&self) -> Row {
        self.decode::<Batch>().rows()[0]
    }
}

/// A freeze or a plan that has been sent to the sites.
#[derive(Clone, Copy)]
pub(crate) struct SentContext {
    pub id: ContextId,
    pub digest: Digest,
}

impl SentContext {
    pub(crate) fn batch(self, variant: VariantIndex) -> Job {
        batch_job(self.id, [variant], IterationBudget::UntilConverged)
    }
}

/// Returns a batch job for one scan.
pub(crate) fn batch_job(
    plan: ContextId,
    variants: impl IntoIterator<Item = VariantIndex>,
    budget: IterationBudget,
) -> Job {
    Job::Batch {
        parts: vec![BatchPart {
            has_own_planes: false,
            plan,
            variants: variants.into_iter().collect(),
        }],
        budget,
    }
}

pub(crate) fn signed(request: ScanRequest) -> Signed<ScanRequest> {
    Signed::new(request, &identity("analyst"))
}

/// Returns a row's count of ALT alleles, unless the row is withheld.
pub(crate) fn copies(row: &Row) -> Option<i32> {
    let Fitted(calls, _) = row.outcome else { return None };
    Some((2.0 * calls.alt_frequency * f64::from(calls.samples)).round() as i32)
}

pub(crate) fn add(uploads: &[Masked]) -> Masked {
    let mut total = uploads[0].clone();
    uploads[1..].iter().for_each(|upload| drop(total.add(upload)));
    total
}

/// Returns a masked vector's 64-bit limbs: its words, then its tag and its check word.
pub(crate) fn limbs(vector: &Masked) -> Vec<u64> {
    vector.bytes().as_chunks().0.iter().map(|&limb| u64::from_le_bytes(limb)).collect()
}

pub(crate) fn with_limbs(vector: &Masked, edit: impl FnOnce(&mut [u64])) -> Masked {
    let (mut limbs, mut wire) = (limbs(vector), postcard::to_stdvec(vector).unwrap());
    edit(&mut limbs);
    wire.truncate(wire.len() - vector.size_bytes());
    wire.extend(limbs.into_iter().flat_map(u64::to_le_bytes));
    postcard::from_bytes(&wire).unwrap()
}

impl MaliciousCoordinator {
    pub(crate) async fn new(mut testbed: Testbed) -> Self {
        let arrivals = testbed.network.listen(identity("coordinator").public());
        testbed.start_sites();
        let mut attacker = Self {
            testbed,
            id_counter: 0,
            uploads: Vec::new(),
            arrivals,
            links: BTreeMap::new(),
            withdrawals: BTreeMap::new(),
            scans: BTreeMap::new(),
        };
        attacker.accept_sites(SITES.len()).await;
        attacker
    }

    /// Starts a testbed, and follows the protocol honestly up to a freeze on the full site set.
    pub(crate) async fn frozen() -> (Self, Epoch, SentContext) {
        Self::frozen_in(Testbed::without_admission()).await
    }

    pub(crate) async fn frozen_in(testbed: Testbed) -> (Self, Epoch, SentContext) {
        let mut attacker = Self::new(testbed).await;
        let (epoch, freeze) = attacker.freeze().await.unwrap();
        (attacker, epoch, freeze)
    }

    /// Makes a freeze in a new epoch, and sends it to the sites.
    pub(crate) async fn freeze(&mut self) -> Result<(Epoch, SentContext), String> {
        let epoch = self.epoch(&SITES).await?;
        let freeze = self.run(epoch, self.freeze_job(self.freeze_request())).await?;
        Ok((epoch, self.send_freeze(freeze.certified())))
    }

    /// Plans a scan and fits all of its variants, honestly.
    pub(crate) async fn scan(
        &mut self,
        epoch: Epoch,
        freeze: SentContext,
        request: ScanRequest,
    ) -> Result<Vec<Row>, String> {
        let variants = request.variants.clone();
        let scan = self.send_scan(freeze, signed(request));
        let plan = self.plan(epoch, scan).await?.id;
        let batch =
            self.run(epoch, batch_job(plan, variants.iter(), IterationBudget::UntilConverged));
        Ok(batch.await?.decode::<Batch>().rows())
    }

    /// Starts a testbed, and follows the protocol honestly up to the plan of a logistic scan.
    pub(crate) async fn planned() -> (Self, Epoch, SentContext) {
        let (mut attacker, epoch, freeze) = Self::frozen().await;
        let scan =
            attacker.send_scan(freeze, signed(attacker.testbed.request(freeze.digest, "disease")));
        let plan = attacker.plan(epoch, scan).await.unwrap();
        (attacker, epoch, plan)
    }

    /// Disconnects from the sites, and returns the testbed.
    pub(crate) fn into_testbed(self) -> Testbed {
        self.testbed
    }

    pub(crate) async fn accept_sites(&mut self, sites: usize) {
        for _ in 0..sites {
            let mut link = self.arrivals.recv().await.unwrap();
            handshake(&mut link, Some(self.testbed.charter.root())).await.unwrap();
            let site = self.testbed.charter.site_using(&link.peer).unwrap();
            link.sender.send(&ToSite::Withdrawals(
                self.withdrawals.entry(site.to_string()).or_default().clone(),
            ));
            self.links.insert(site.to_string(), link);
        }
    }

    pub(crate) fn has_link(&self, site: &str) -> bool {
        !self.links[site].sender.is_closed()
    }

    /// Discards a site's messages, and waits until everything that was queued for it has been sent.
    pub(crate) async fn drain(&mut self, site: &str) {
        let Link { sender, receiver, .. } = self.links.get_mut(site).unwrap();
        let tick = Duration::from_millis(20);
        while let Ok(Ok(_)) = timeout(tick, receiver.recv::<FromSite>()).await {}
        while sender.backlog_bytes() > 0 && !sender.is_closed() {
            tokio::time::sleep(tick).await;
        }
    }

    pub(crate) fn next_id<T: From<AnyId>>(&mut self) -> T {
        self.id_counter += 1;
        AnyId(self.id_counter - 1).into()
    }

    pub(crate) fn send_to(&self, sites: &[&str], message: &ToSite) {
        sites.iter().for_each(|&site| self.links[site].sender.send(message));
    }

    /// Returns the site's next reply for this id, or the reason why it declined or did not respond.
    pub(crate) async fn receive_reply(
        &mut self,
        site: &str,
        id: impl Into<AnyId>,
    ) -> Result<Reply, String> {
        let id = id.into();
        let Link { sender, receiver, .. } = self.links.get_mut(site).unwrap();
        loop {
            let message = timeout(Duration::from_secs(60), receiver.recv()).await;
            match message
                .map_err(|_| format!("site {site} did not respond"))?
                .map_err(|e| e.to_string())?
            {
                FromSite::Reply(to, Reply::CheckFailed(why)) if to == id => return Err(why),
                FromSite::Reply(to, Reply::Declined(why)) if to == id => {
                    return Err(why.to_string());
                }
                FromSite::Reply(to, Reply::DeclinedMembers(why)) if to == id => {
                    let reasons = why.iter().map(|(member, why)| format!("member {member}: {why}"));
                    return Err(reasons.collect::<Vec<_>>().join("; "));
                }
                FromSite::Reply(_, Reply::FewRowsLeft | Reply::Steps(_)) => {}
                FromSite::Reply(to, reply) if to == id => return Ok(reply),
                FromSite::Withdrawals(part) => {
                    let parts = self.withdrawals.entry(site.into()).or_default();
                    parts.push(part);
                    sender.send(&ToSite::Withdrawals(parts.clone()));
                }
                _ => {}
            }
        }
    }

    /// Returns every site's reply to a request about its copy of the ledger.
    pub(crate) async fn ask_keepers(&mut self, request: KeeperRequest) -> Vec<KeeperReply> {
        self.send_to(&SITES, &ToSite::Keep(0, request));
        let mut replies = Vec::new();
        for link in self.links.values_mut() {
            replies.push(loop {
                let message = link.receiver.recv().await.unwrap();
                if let FromSite::Keep(FromKeeper::Reply(_, reply, _)) = message {
                    break reply;
                }
            });
        }
        replies
    }

    pub(crate) async fn offer(
        &mut self,
        site: &str,
        id: EpochId,
        of: &[&str],
    ) -> Result<Offer, String> {
        self.send_to(&[site], &ToSite::Propose(id, site_set(of)));
        let Reply::Offer(offer) = self.receive_reply(site, id).await? else {
            panic!("not an offer")
        };
        Ok(offer)
    }

    /// Runs an honest key exchange among `sites`.
    pub(crate) async fn epoch(&mut self, sites: &'static [&'static str]) -> Result<Epoch, String> {
        let (id, mut offers) = (self.next_id(), Vec::new());
        for site in sites {
            offers.push(self.offer(site, id, sites).await?);
        }
        self.send_to(sites, &ToSite::Offers(id, offers));
        let mut sent = Vec::new();
        for site in sites {
            let Reply::KeyShares(shares) = self.receive_reply(site, id).await? else {
                panic!("the reply is not key shares")
            };
            sent.push(shares);
        }
        for (site, shares) in sites.iter().zip(cofit_masking::KeyShare::route(sent)) {
            self.send_to(&[site], &ToSite::KeyShares(id, shares));
        }
        Ok(Epoch { id, sites })
    }

    pub(crate) fn send_context(&mut self, context: JobContext) -> ContextId {
        let id = self.next_id();
        self.send_to(&SITES, &ToSite::JobContext(id, Box::new(context)));
        id
    }

    pub(crate) fn freeze_request(&self) -> Signed<FreezeRequest> {
        let request = FreezeRequest {
            nonce: [0; 16],
            list: self.testbed.list.digest(),
            ..FreezeRequest::default()
        };
        Signed::new(request, &identity("analyst"))
    }

    pub(crate) fn freeze_job(&self, request: Signed<FreezeRequest>) -> Job {
        Job::Freeze(Box::new(request), (&self.testbed.list).into(), Box::default())
    }

    pub(crate) async fn take_freeze(&mut self, epoch: Epoch) -> Finished {
        self.run(epoch, self.freeze_job(self.freeze_request())).await.unwrap()
    }

    pub(crate) fn send_freeze(&mut self, freeze: Certified<Freeze>) -> SentContext {
        SentContext { digest: freeze.digest(), id: self.send_context(JobContext::Freeze(freeze)) }
    }

    pub(crate) fn send_scan(
        &mut self,
        freeze: SentContext,
        request: Signed<ScanRequest>,
    ) -> ContextId {
        let context = JobContext::Scan { freeze: freeze.id, request: Box::new(request.clone()) };
        let id = self.send_context(context);
        self.scans.insert(id, (freeze.id, request));
        id
    }

    pub(crate) fn send_plan(&mut self, scan: ContextId, plan: &Finished) -> SentContext {
        let plan = plan.certified();
        SentContext {
            digest: plan.digest(),
            id: self.send_context(JobContext::Plan { scan, plan }),
        }
    }

    /// Has the sites check one scan, and shows them nothing of the ledger.
    pub(crate) async fn admit(
        &mut self,
        epoch: Epoch,
        scan: ContextId,
        basis: Basis,
    ) -> Result<Finished, String> {
        let (freeze, request) = self.scans[&scan].clone();
        self.run_history_job(
            epoch,
            HistoryTask::Admit {
                freeze,
                candidates: vec![Candidate { request, basis, earlier_plans: vec![] }],
            },
        )
        .await
    }

    pub(crate) async fn run_history_job(
        &mut self,
        epoch: Epoch,
        task: HistoryTask,
    ) -> Result<Finished, String> {
        let (ledger_records, restored) = Default::default();
        let job = HistoryJob { ledger_records, restored, has_earlier_scans: false, task };
        self.run(epoch, Job::History(job.into())).await
    }

    pub(crate) async fn plan(
        &mut self,
        epoch: Epoch,
        scan: ContextId,
    ) -> Result<SentContext, String> {
        let mut admission = None;
        if self.testbed.charter.rules.policy.has_checks() {
            admission = Some(self.admit(epoch, scan, Basis::Request).await?.certified());
        }
        let plan = self
            .run(epoch, Job::Plan { scan, admission, earlier_plans: vec![], source: None })
            .await?;
        Ok(self.send_plan(scan, &plan))
    }

    pub(crate) fn start(&mut self, epoch: Epoch, job: Job) -> JobId {
        let id = self.next_id();
        self.send_to(epoch.sites, &ToSite::Start { id, epoch: epoch.id, job, resume: None });
        id
    }

    pub(crate) async fn run(&mut self, epoch: Epoch, job: Job) -> Result<Finished, String> {
        let id = self.start(epoch, job);
        self.relay(epoch.sites, id, |_, uploads| add(uploads)).await
    }

    /// Drives a started job to its end, and responds to each round's uploads with whatever `total`
    /// computes from them.
    pub(crate) async fn relay(
        &mut self,
        sites: &[&str],
        id: JobId,
        total: impl Fn(usize, &[Masked]) -> Masked,
    ) -> Result<Finished, String> {
        self.uploads.clear();
        loop {
            let mut finished = Finished { record: Vec::new(), signatures: Vec::new() };
            let mut uploads = Vec::new();
            for site in sites {
                match self.receive_reply(site, id).await? {
                    Reply::Upload { masked, .. } => uploads.push(masked),
                    Reply::Finished(SignedRecords { signature, records }) => {
                        finished.signatures.push(signature);
                        finished.record.extend(records.into_iter().take(1).flatten());
                    }
                    _ => panic!("site {site} sent an unexpected reply"),
                }
            }
            if uploads.is_empty() {
                return Ok(finished);
            }
            let round = self.uploads.len();
            let total = total(round, &uploads);
            self.send_to(sites, &ToSite::Total { id, round: round as u32, total });
            self.uploads.push(uploads);
        }
    }
}
