//! Attacks in which one member tries to exhaust another's memory with messages that are each valid.
//!
//! An allocator measures the peak memory of all nodes together, the attacker included. Without a
//! memory budget an attack must take several times the budget, and with one it must stay near it.

use std::sync::Arc;
use std::time::Duration;

use cofit_core::{Digest, DisclosureThresholds, defence};
use cofit_masking::{KeyExchange, Masked, PublicKey};
use cofit_protocol::analyst::{Request, RequestError, Response};
use cofit_protocol::site::{
    AnyId, ContextId, FromSite, IterationBudget, JobContext, JobId, Reply, ToSite,
};
use cofit_protocol::{Coordinator, FreezeRequest, Member, Signed, keys};
use cofit_transport::{AbortOnDrop, Dial, Frame, Link, handshake, spawn};
use futures::future::BoxFuture;
use tokio::io::AsyncWriteExt;
use tokio::time::sleep;

use crate::attacker::{MaliciousCoordinator, batch_job, signed};
use crate::scripted_follower::{Disk, caught_up};
use crate::testbed::{COMMON, SITES, Testbed, identity};

const MIB: usize = 1 << 20;
const BUDGET_BYTES: usize = 16 * MIB;

#[track_caller]
fn is_bounded(attack: impl AsyncFn(Testbed)) {
    let peak = |peer_memory_bytes| {
        let mut testbed = Testbed::new(
            DisclosureThresholds { min_carriers: 12, ..DisclosureThresholds::default() },
            128,
        );
        testbed.peer_memory_bytes = peer_memory_bytes;
        defence::remove(None);
        let runtime =
            tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
        allocation_counter::measure(|| runtime.unwrap().block_on(attack(testbed))).bytes_max
            as usize
    };
    let (unbounded, bounded) = (peak(usize::MAX), peak(BUDGET_BYTES));
    println!("{} MiB without a memory budget, {} MiB with one", unbounded / MIB, bounded / MIB);
    assert!(unbounded > 5 * BUDGET_BYTES, "the attack is too weak: {} MiB", unbounded / MIB);
    assert!(bounded < 3 * BUDGET_BYTES, "the attack took {} MiB", bounded / MIB);
}

#[test]
fn a_coordinator_that_sends_one_large_request_again_and_again() {
    is_bounded(async |testbed| {
        let (mut attacker, _, freeze) = MaliciousCoordinator::frozen_in(testbed).await;
        let mut request = attacker.testbed.request(freeze.digest, "disease");
        request.analysis.covariates = vec!["x".repeat(128); 4000];
        let context = JobContext::Scan { freeze: freeze.id, request: Box::new(signed(request)) };
        for id in (1000..1200).map(ContextId) {
            attacker.send_to(&["a"], &ToSite::JobContext(id, Box::new(context.clone())));
            attacker.drain("a").await;
        }
        if !attacker.has_link("a") {
            // The site has dropped the link but is unharmed, and reconnects.
            attacker.accept_sites(1).await;
            attacker.epoch(&SITES).await.unwrap();
        }
    });
}

#[test]
fn a_coordinator_that_starts_batches_and_never_answers() {
    is_bounded(async |testbed| {
        let (mut attacker, epoch, freeze) = MaliciousCoordinator::frozen_in(testbed).await;
        let scan =
            attacker.send_scan(freeze, signed(attacker.testbed.request(freeze.digest, "disease")));
        let plan = attacker.plan(epoch, scan).await.unwrap().id;
        let job = batch_job(plan, COMMON..128, IterationBudget::UntilConverged);
        for id in (1000..6000).map(JobId) {
            attacker.send_to(
                &["a"],
                &ToSite::Start { id, epoch: epoch.id, job: job.clone(), resume: None },
            );
            attacker.drain("a").await;
        }
    });
}

/// Opens a link to the coordinator as the member `name`.
pub(crate) async fn dial(testbed: &Testbed, name: &str) -> Link {
    let coordinator = identity("coordinator").public();
    let stream = testbed.network.connect_raw(identity(name).public(), coordinator);
    let mut link = Link::over(stream, coordinator);
    handshake(&mut link, Some(testbed.charter.root())).await.unwrap();
    link
}

/// Starts fake sites that agree to any epoch. The first responds to each job with `upload`, and the
/// others never respond.
async fn stalling_sites(testbed: &Testbed, upload: Option<Masked>) -> Vec<AbortOnDrop<()>> {
    let mut sites = Vec::new();
    for site in SITES {
        let Link { sender, mut receiver, .. } = dial(testbed, site).await;
        let upload = upload.clone().filter(|_| site == SITES[0]);
        sender.send(&FromSite::Instance(cofit_protocol::site::GatewayInstance([0; 16])));
        let mut follower = caught_up();
        sender.send(&FromSite::Capacity(1));
        sites.push(spawn(async move {
            while let Ok(message) = receiver.recv().await {
                let (id, reply) = match (message, &upload) {
                    (ToSite::Log(message), _) => {
                        sender.send(&FromSite::Log(follower.answer(message, Disk::Saves).unwrap()));
                        continue;
                    }
                    (ToSite::Propose(id, _), _) => (
                        AnyId::from(id),
                        Reply::Offer(KeyExchange::begin(&identity(site), Digest::default()).1),
                    ),
                    (ToSite::Offers(id, _), _) => (id.into(), Reply::KeyShares(Vec::new())),
                    (ToSite::Start { id, .. }, Some(masked)) => {
                        (id.into(), Reply::Upload { round: 0, masked: masked.clone() })
                    }
                    _ => continue,
                };
                sender.send(&FromSite::Reply(id, reply));
            }
        }));
    }
    sleep(Duration::from_secs(5)).await;
    sites
}

#[test]
fn a_site_that_answers_every_job_with_a_huge_upload() {
    is_bounded(async |testbed| {
        // The freezes stand for the many jobs of scans, so they must all run at once.
        defence::remove([defence::Defence::RequestPermits]);
        let _coordinator = testbed.honest_coordinator();
        let words = postcard::to_stdvec(&(0u8, vec![0u8; 2 * MIB])).unwrap();
        let _sites = stalling_sites(&testbed, Some(postcard::from_bytes(&words).unwrap())).await;
        let (mut links, list) = (Vec::new(), &testbed.list);
        let mut uploading = dial(&testbed, "analyst").await;
        uploading.sender.send(&Request::PutListPart(list.to_bytes().into()));
        uploading.receiver.recv::<cofit_protocol::analyst::Response>().await.unwrap().unwrap();
        for number in 0..50 {
            let request = FreezeRequest {
                nonce: [number; 16],
                list: list.digest(),
                identities: list.identities(),
                layout: list.layout(),
                parts: vec![keys::list_part_digest(&list.to_bytes())],
            };
            let link = dial(&testbed, "analyst").await;
            link.sender
                .send(&Request::Freeze(Signed::new(request, &identity("analyst")), list.into()));
            links.push(link);
            sleep(Duration::from_millis(10)).await;
        }
    });
}

#[test]
fn an_analyst_who_begins_a_large_request_on_many_links() {
    is_bounded(async |testbed| {
        let _coordinator = testbed.honest_coordinator();
        let (analyst, coordinator) =
            (identity("analyst").public(), identity("coordinator").public());
        let (mut streams, bytes) = (Vec::new(), vec![0; 2 * MIB]);
        for _ in 0..50 {
            let mut stream = testbed.network.connect_raw(analyst, coordinator);
            let _ = stream.write_u32_le(bytes.len() as u32 + 1).await;
            let _ = stream.write_all(&bytes).await;
            streams.push(stream);
        }
    });
}

#[test]
fn an_analyst_who_asks_and_never_reads() {
    is_bounded(async |testbed| {
        let _coordinator = testbed.honest_coordinator();
        let _sites = stalling_sites(&testbed, None).await;
        let (mut link, part) = (dial(&testbed, "analyst").await, vec![0; MIB]);
        let ask = Frame::of(&Request::Document(keys::list_part(&keys::list_part_digest(&part))));
        link.sender.send(&Request::PutListPart(part.into()));
        assert!(link.receiver.recv::<Response>().await.unwrap().is_ok());
        // With this limit the attacker's end reads no more responses.
        link.receiver.set_frame_limit(0);
        (0..100).for_each(|_| link.sender.send_frame(&ask));
        sleep(Duration::from_secs(5)).await;

        let mut colleague = testbed.analyst("colleague");
        assert!(colleague.list().await.is_ok());
    });
}

#[test]
fn an_analyst_who_submits_without_end() {
    is_bounded(async |mut testbed| {
        let _coordinator = testbed.honest_coordinator();
        testbed.start_sites();
        let freeze = testbed.analyst("analyst").freeze(&testbed.list).await.unwrap().digest;
        SITES.iter().for_each(|site| testbed.stop(site));
        let mut link = dial(&testbed, "analyst").await;
        for _ in 0..120 {
            let mut request = testbed.request(freeze, "disease");
            request.analysis.covariates = vec!["x".repeat(100); 4000];
            link.sender.send(&Request::Submit(vec![signed(request)]));
            if let Err(error) = link.receiver.recv::<Response>().await.unwrap()
                && !matches!(error, RequestError::Unpublished(_))
            {
                return assert!(error.to_string().contains("peer_memory_mb"), "{error}");
            }
        }
    });
}

/// Returns the peak memory while the peers with these `names` leave fifty large messages unfinished.
fn peak_of_unfinished_messages(mut testbed: Testbed, names: &[String]) -> usize {
    testbed.peer_memory_bytes = BUDGET_BYTES;
    let attack = async {
        let _coordinator = testbed.honest_coordinator();
        let (mut streams, bytes) = (Vec::new(), vec![0; 2 * MIB]);
        for name in names.iter().cycle().take(50) {
            let (from, to) = (identity(name).public(), identity("coordinator").public());
            let mut stream = testbed.network.connect_raw(from, to);
            let _ = stream.write_u32_le(bytes.len() as u32 + 1).await;
            let _ = stream.write_all(&bytes).await;
            streams.push(stream);
        }
    };
    allocation_counter::measure(|| crate::run(None, attack)).bytes_max as usize
}

#[test]
fn several_members_together_stay_near_the_limit() {
    let peak = |members: usize| {
        let names = Vec::from_iter((0..members).map(|number| format!("member{number}")));
        let mut testbed = Testbed::without_admission();
        let listed = names.iter().map(|name| Member::new(name, identity(name).public()));
        testbed.amend(|charter| charter.analysts.extend(listed));
        peak_of_unfinished_messages(testbed, &names)
    };
    let (one, ten) = (peak(1), peak(10));
    assert!(one < 3 * BUDGET_BYTES, "one member took {} MiB", one / MIB);
    assert!(ten < 3 * BUDGET_BYTES, "the members together took {} MiB", ten / MIB);
}

#[test]
fn several_sites_together_stay_near_the_limit() {
    let peak = peak_of_unfinished_messages(Testbed::without_admission(), &SITES.map(String::from));
    assert!(peak < 3 * BUDGET_BYTES, "the sites together took {} MiB", peak / MIB);
}

/// Plays coordinators that each leave a message of almost the budget unfinished.
struct StallingCoordinators(Arc<[u8]>);

impl Dial for StallingCoordinators {
    fn dial(&self, _address: &str, peer: PublicKey) -> BoxFuture<'static, std::io::Result<Link>> {
        let ((near, mut far), part) = (tokio::io::duplex(1 << 16), self.0.clone());
        tokio::spawn(async move {
            let parts = BUDGET_BYTES / part.len() - 1;
            far.write_u32_le((parts * part.len() + 1) as u32).await?;
            for _ in 0..parts {
                far.write_all(&part).await?;
            }
            tokio::io::copy(&mut far, &mut tokio::io::sink()).await
        });
        Box::pin(async move { Ok(Link::over(near, peer)) })
    }
}

/// Returns a gateway's peak of memory when the first coordinator and these `others` all stall.
fn peak_of_stalling_coordinators(others: &[&'static str]) -> usize {
    let mut testbed = Testbed::without_admission();
    testbed.peer_memory_bytes = BUDGET_BYTES;
    let listed = |name| Coordinator::new(name, name, identity(name).public());
    testbed.amend(|charter| charter.coordinators.extend(others.iter().copied().map(listed)));
    let attack = async {
        let [_, worker] = testbed.dialers("a");
        testbed.write_phenotypes("a", |text| text);
        testbed.start_with("a", [Arc::new(StallingCoordinators(vec![0; MIB].into())), worker]);
        sleep(Duration::from_secs(2)).await;
    };
    allocation_counter::measure(|| crate::run(None, attack)).bytes_max as usize
}

#[test]
fn several_coordinators_together_stay_near_a_gateways_limit() {
    let peak = peak_of_stalling_coordinators(&["c2", "c3", "c4", "c5"]);
    assert!(peak < 2 * BUDGET_BYTES / 8 * 7, "the coordinators together took {} MiB", peak / MIB);
}

#[test]
fn two_coordinators_together_leave_a_gateway_some_memory() {
    // The default limit is half of the memory.
    let (peak, memory) = (peak_of_stalling_coordinators(&["c2"]), 2 * BUDGET_BYTES);
    assert!(peak < memory / 8 * 7, "two coordinators took {} MiB", peak / MIB);
}
