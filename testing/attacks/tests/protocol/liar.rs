//! A coordinator that holds its own key and nobody else's, and says whatever an attack needs.

use std::collections::BTreeMap;
use std::time::Duration;

use cofit_core::Outcome::Fitted;
use cofit_core::{Digest, Row, VariantIndex};
use cofit_masking::{Masked, Offer, Signature};
use cofit_protocol::site::{
    AnyId, ContextId, EpochId, FromSite, IterationBudget, Job, JobContext, JobId, Reply, ToSite,
};
use cofit_protocol::{Batch, Certified, Freeze, FreezeRequest, JobRecord, ScanRequest, Signed};
use cofit_transport::{Link, handshake};
use tokio::sync::mpsc;
use tokio::time::timeout;

use crate::world::{SITES, World, identity, site_set};

pub struct Liar {
    pub world: World,
    /// The next to be used.
    pub ticket: u64,
    /// Of the last job, by round and site index.
    pub uploads: Vec<Vec<Masked>>,
    arrivals: mpsc::Receiver<Link>,
    links: BTreeMap<String, Link>,
}

#[derive(Clone, Copy)]
pub struct Epoch {
    pub ticket: EpochId,
    pub sites: &'static [&'static str],
}

/// A job's outcome, in parts that can be put together wrongly.
pub struct Finished {
    pub record: Vec<u8>,
    pub signatures: Vec<Signature>,
}

impl Finished {
    pub fn certified<R: JobRecord>(&self) -> Certified<R> {
        Certified::new(self.record.clone(), self.signatures.clone())
    }

    pub fn decode<R: JobRecord>(&self) -> R {
        postcard::from_bytes(&self.record).unwrap()
    }

    pub fn row(&self) -> Row {
        self.decode::<Batch>().rows[0]
    }
}

/// A freeze or a plan that the sites have been shown.
#[derive(Clone, Copy)]
pub struct Shown {
    pub ticket: ContextId,
    pub digest: Digest,
}

impl Shown {
    pub fn batch(self, variant: VariantIndex) -> Job {
        Job::Batch {
            plan: self.ticket,
            variants: vec![variant],
            budget: IterationBudget::UntilConverged,
        }
    }
}

pub fn signed(request: ScanRequest) -> Signed<ScanRequest> {
    Signed::new(request, &identity("analyst"))
}

/// The allele count in a row, unless it is withheld.
pub fn copies(row: &Row) -> Option<i32> {
    let Fitted(calls, _) = row.outcome else { return None };
    Some((2.0 * calls.alt_frequency * f64::from(calls.samples)).round() as i32)
}

pub fn add(uploads: &[Masked]) -> Masked {
    let mut total = uploads[0].clone();
    uploads[1..].iter().for_each(|upload| drop(total.add(upload)));
    total
}

/// The words, the tag and the check word.
pub fn limbs(vector: &Masked) -> Vec<u64> {
    vector.bytes().as_chunks().0.iter().map(|&limb| u64::from_le_bytes(limb)).collect()
}

pub fn with_limbs(vector: &Masked, edit: impl FnOnce(&mut [u64])) -> Masked {
    let (mut limbs, mut wire) = (limbs(vector), postcard::to_stdvec(vector).unwrap());
    edit(&mut limbs);
    wire.truncate(wire.len() - vector.size_bytes());
    wire.extend(limbs.into_iter().flat_map(u64::to_le_bytes));
    postcard::from_bytes(&wire).unwrap()
}

impl Liar {
    pub async fn new(mut world: World) -> Self {
        let arrivals = world.network.listen(identity("coordinator").public());
        world.start_sites();
        let mut liar =
            Self { world, ticket: 0, uploads: Vec::new(), arrivals, links: BTreeMap::new() };
        liar.welcome(SITES.len()).await;
        liar
    }

    /// Honest as far as a freeze, on the full site set.
    pub async fn frozen() -> (Self, Epoch, Shown) {
        Self::frozen_in(World::unguarded()).await
    }

    pub async fn frozen_in(world: World) -> (Self, Epoch, Shown) {
        let mut liar = Self::new(world).await;
        let (epoch, freeze) = liar.freeze().await.unwrap();
        (liar, epoch, freeze)
    }

    /// Takes a freeze in a new epoch, and shows it.
    pub async fn freeze(&mut self) -> Result<(Epoch, Shown), String> {
        let epoch = self.epoch(&SITES).await?;
        let freeze = self.run(epoch, Job::Freeze(Box::new(self.freeze_request()))).await?;
        Ok((epoch, self.show_freeze(freeze.certified())))
    }

    /// Plans a scan and fits all of its variants, honestly.
    pub async fn scan(
        &mut self,
        epoch: Epoch,
        freeze: Shown,
        request: ScanRequest,
    ) -> Result<Vec<Row>, String> {
        let variants = request.variants.iter().collect();
        let scan = self.show_scan(freeze, signed(request));
        let plan = self.plan(epoch, scan).await?.ticket;
        let batch =
            self.run(epoch, Job::Batch { plan, variants, budget: IterationBudget::UntilConverged });
        Ok(batch.await?.decode::<Batch>().rows)
    }

    /// Honest as far as the plan of a logistic scan.
    pub async fn planned() -> (Self, Epoch, Shown) {
        let (mut liar, epoch, freeze) = Self::frozen().await;
        let scan = liar.show_scan(freeze, signed(liar.world.request(freeze.digest, "disease")));
        let plan = liar.plan(epoch, scan).await.unwrap();
        (liar, epoch, plan)
    }

    /// Hangs up on the sites.
    pub fn into_world(self) -> World {
        self.world
    }

    pub async fn welcome(&mut self, sites: usize) {
        for _ in 0..sites {
            let mut link = self.arrivals.recv().await.unwrap();
            handshake(&mut link, Some(self.world.charter.digest())).await.unwrap();
            let site = self.world.charter.site_with_key(&link.peer).unwrap();
            self.links.insert(site.to_string(), link);
        }
    }

    pub fn has_link(&self, site: &str) -> bool {
        !self.links[site].sender.is_closed()
    }

    /// Waits until all that was told to a site has left, and drops what the site has said.
    pub async fn keep_pace(&mut self, site: &str) {
        let Link { sender, receiver, .. } = self.links.get_mut(site).unwrap();
        let tick = Duration::from_millis(20);
        while let Ok(Ok(_)) = timeout(tick, receiver.recv::<FromSite>()).await {}
        while sender.backlog_bytes() > 0 && !sender.is_closed() {
            tokio::time::sleep(tick).await;
        }
    }

    pub fn next_ticket<T: From<AnyId>>(&mut self) -> T {
        self.ticket += 1;
        AnyId(self.ticket - 1).into()
    }

    pub fn tell(&self, sites: &[&str], message: &ToSite) {
        sites.iter().for_each(|&site| self.links[site].sender.send(message));
    }

    /// The site's next reply under this ticket, or why there is none.
    pub async fn hear(&mut self, site: &str, ticket: impl Into<AnyId>) -> Result<Reply, String> {
        let ticket = ticket.into();
        let receiver = &mut self.links.get_mut(site).unwrap().receiver;
        loop {
            let message = timeout(Duration::from_secs(60), receiver.recv()).await;
            match message
                .map_err(|_| format!("site {site} is silent"))?
                .map_err(|e| e.to_string())?
            {
                FromSite::Reply(to, Reply::CheckFailed(why) | Reply::Declined(why))
                    if to == ticket =>
                {
                    return Err(why);
                }
                FromSite::Reply(to, reply) if to == ticket => return Ok(reply),
                _ => {}
            }
        }
    }

    pub async fn offer(
        &mut self,
        site: &str,
        ticket: EpochId,
        of: &[&str],
    ) -> Result<Offer, String> {
        self.tell(&[site], &ToSite::Propose(ticket, site_set(of)));
        let Reply::Offer(offer) = self.hear(site, ticket).await? else { panic!("not an offer") };
        Ok(offer)
    }

    pub async fn epoch(&mut self, sites: &'static [&'static str]) -> Result<Epoch, String> {
        let (ticket, mut offers) = (self.next_ticket(), Vec::new());
        for site in sites {
            offers.push(self.offer(site, ticket, sites).await?);
        }
        self.tell(sites, &ToSite::Offers(ticket, offers));
        let Reply::GroupKeys(sealed) = self.hear(sites[0], ticket).await? else {
            panic!("not a deal")
        };
        sites
            .iter()
            .zip(sealed)
            .for_each(|(site, key)| self.tell(&[site], &ToSite::GroupKey(ticket, key)));
        Ok(Epoch { ticket, sites })
    }

    pub fn show(&mut self, brief: JobContext) -> ContextId {
        let ticket = self.next_ticket();
        self.tell(&SITES, &ToSite::JobContext(ticket, Box::new(brief)));
        ticket
    }

    pub fn freeze_request(&self) -> Signed<FreezeRequest> {
        let request =
            FreezeRequest { nonce: [0; 16], list: self.world.list.digest(), parts: Vec::new() };
        Signed::new(request, &identity("analyst"))
    }

    pub async fn take_freeze(&mut self, epoch: Epoch) -> Finished {
        self.run(epoch, Job::Freeze(Box::new(self.freeze_request()))).await.unwrap()
    }

    pub fn show_freeze(&mut self, freeze: Certified<Freeze>) -> Shown {
        Shown { digest: freeze.digest(), ticket: self.show(JobContext::Freeze(freeze)) }
    }

    pub fn show_scan(&mut self, freeze: Shown, request: Signed<ScanRequest>) -> ContextId {
        self.show(JobContext::Scan { freeze: freeze.ticket, request: Box::new(request) })
    }

    pub fn show_plan(&mut self, scan: ContextId, plan: &Finished) -> Shown {
        let plan = plan.certified();
        Shown { digest: plan.digest(), ticket: self.show(JobContext::Plan { scan, plan }) }
    }

    pub async fn plan(&mut self, epoch: Epoch, scan: ContextId) -> Result<Shown, String> {
        let plan = self.run(epoch, Job::Plan { scan }).await?;
        Ok(self.show_plan(scan, &plan))
    }

    pub fn start(&mut self, epoch: Epoch, job: Job) -> JobId {
        let ticket = self.next_ticket();
        self.tell(epoch.sites, &ToSite::Start { id: ticket, epoch: epoch.ticket, job });
        ticket
    }

    pub async fn run(&mut self, epoch: Epoch, job: Job) -> Result<Finished, String> {
        let ticket = self.start(epoch, job);
        self.relay(epoch.sites, ticket, |_, uploads| add(uploads)).await
    }

    /// Sees a started job through, answering each round's uploads with whatever `total` makes of them.
    pub async fn relay(
        &mut self,
        sites: &[&str],
        ticket: JobId,
        total: impl Fn(usize, &[Masked]) -> Masked,
    ) -> Result<Finished, String> {
        self.uploads.clear();
        loop {
            let mut finished = Finished { record: Vec::new(), signatures: Vec::new() };
            let mut uploads = Vec::new();
            for site in sites {
                match self.hear(site, ticket).await? {
                    Reply::Upload { masked, .. } => uploads.push(masked),
                    Reply::Finished { signature, record } => {
                        finished.signatures.push(signature);
                        finished.record.extend(record.into_iter().flatten());
                    }
                    _ => panic!("site {site} answers out of turn"),
                }
            }
            if uploads.is_empty() {
                return Ok(finished);
            }
            let round = self.uploads.len();
            let total = total(round, &uploads);
            self.tell(sites, &ToSite::Total { id: ticket, round: round as u32, total });
            self.uploads.push(uploads);
        }
    }
}
