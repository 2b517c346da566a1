//! Each member in turn tries to fill another's memory with messages that are each in order.
//!
//! The allocator is watched. Without an allowance an attack must take several times as much as one
//! gives, and with it must stay near it. The figures include the attacker and all the other nodes.

use std::time::Duration;

use cofit_core::{Digest, DisclosureThresholds, defence};
use cofit_masking::{KeyExchange, Masked};
use cofit_protocol::analyst::{Request, Response};
use cofit_protocol::site::{
    AnyId, ContextId, FromSite, IterationBudget, Job, JobContext, JobId, Reply, ToSite,
    WitnessState,
};
use cofit_protocol::{FreezeRequest, Signed, keys};
use cofit_transport::{AbortOnDrop, Frame, Link, handshake, spawn};
use tokio::io::AsyncWriteExt;
use tokio::time::sleep;

use crate::liar::{Liar, signed};
use crate::world::{COMMON, SITES, World, identity};

const MIB: usize = 1 << 20;
const ALLOWANCE: usize = 16 * MIB;

#[track_caller]
fn is_bounded(attack: impl AsyncFn(World)) {
    let peak = |peer_memory_bytes| {
        let mut world = World::new(
            DisclosureThresholds { min_carriers: 12, ..DisclosureThresholds::default() },
            128,
        );
        world.peer_memory_bytes = peer_memory_bytes;
        defence::remove(None);
        let runtime =
            tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
        allocation_counter::measure(|| runtime.unwrap().block_on(attack(world))).bytes_max as usize
    };
    let (unbounded, bounded) = (peak(usize::MAX), peak(ALLOWANCE));
    println!("{} MiB without an allowance, {} MiB with", unbounded / MIB, bounded / MIB);
    assert!(unbounded > 5 * ALLOWANCE, "the attack is too weak: {} MiB", unbounded / MIB);
    assert!(bounded < 3 * ALLOWANCE, "the attack took {} MiB", bounded / MIB);
}

#[test]
fn a_coordinator_that_shows_one_large_request_again_and_again() {
    is_bounded(async |world| {
        let (mut liar, _, freeze) = Liar::frozen_in(world).await;
        let mut request = liar.world.request(freeze.digest, "disease");
        request.analysis.covariates = vec!["x".repeat(128); 4000];
        let brief = JobContext::Scan { freeze: freeze.ticket, request: Box::new(signed(request)) };
        for ticket in (1000..1200).map(ContextId) {
            liar.tell(&["a"], &ToSite::JobContext(ticket, Box::new(brief.clone())));
            liar.keep_pace("a").await;
        }
        if !liar.has_link("a") {
            // The site is none the worse, and dials again.
            liar.welcome(1).await;
            liar.epoch(&SITES).await.unwrap();
        }
    });
}

#[test]
fn a_coordinator_that_starts_batches_and_never_answers() {
    is_bounded(async |world| {
        let (mut liar, epoch, freeze) = Liar::frozen_in(world).await;
        let scan = liar.show_scan(freeze, signed(liar.world.request(freeze.digest, "disease")));
        let plan = liar.plan(epoch, scan).await.unwrap().ticket;
        let job = Job::Batch {
            plan,
            variants: (COMMON..128).collect(),
            budget: IterationBudget::UntilConverged,
        };
        for ticket in (1000..3500).map(JobId) {
            liar.tell(&["a"], &ToSite::Start { id: ticket, epoch: epoch.ticket, job: job.clone() });
            liar.keep_pace("a").await;
        }
    });
}

async fn dial(world: &World, name: &str) -> Link {
    let coordinator = identity("coordinator").public();
    let stream = world.network.plug_in(identity(name).public(), coordinator);
    let mut link = Link::over(stream, coordinator);
    handshake(&mut link, Some(world.charter.digest())).await.unwrap();
    link
}

/// Sites that go along with any epoch. The first answers each job with `upload`, and the rest stall.
async fn stalling_sites(world: &World, upload: Option<Masked>) -> Vec<AbortOnDrop<()>> {
    let mut sites = Vec::new();
    for site in SITES {
        let Link { sender, mut receiver, .. } = dial(world, site).await;
        let upload = upload.clone().filter(|_| site == SITES[0]);
        sender.send(&FromSite::Witnessed(WitnessState { position: None, has_caught_up: true }));
        sender.send(&FromSite::Capacity(1));
        sites.push(spawn(async move {
            while let Ok(message) = receiver.recv().await {
                let (ticket, reply) = match (message, &upload) {
                    (ToSite::Witness(position), _) => {
                        let memory = WitnessState { position: Some(position), has_caught_up: true };
                        sender.send(&FromSite::Witnessed(memory));
                        continue;
                    }
                    (ToSite::Propose(ticket, _), _) => (
                        AnyId::from(ticket),
                        Reply::Offer(KeyExchange::begin(&identity(site), Digest::default()).1),
                    ),
                    (ToSite::Offers(ticket, _), _) => (ticket.into(), Reply::GroupKeys(Vec::new())),
                    (ToSite::Start { id: ticket, .. }, Some(masked)) => {
                        (ticket.into(), Reply::Upload { round: 0, masked: masked.clone() })
                    }
                    _ => continue,
                };
                sender.send(&FromSite::Reply(ticket, reply));
            }
        }));
    }
    sleep(Duration::from_secs(5)).await;
    sites
}

#[test]
fn a_site_that_answers_every_job_with_a_huge_upload() {
    is_bounded(async |world| {
        let _coordinator = world.honest_coordinator();
        let words = postcard::to_stdvec(&(0u8, vec![0u8; 2 * MIB])).unwrap();
        let _sites = stalling_sites(&world, Some(postcard::from_bytes(&words).unwrap())).await;
        let mut links = Vec::new();
        for number in 0..50 {
            let request =
                FreezeRequest { nonce: [number; 16], list: Digest::default(), parts: Vec::new() };
            let link = dial(&world, "analyst").await;
            link.sender.send(&Request::Freeze(Signed::new(request, &identity("analyst"))));
            links.push(link);
            sleep(Duration::from_millis(10)).await;
        }
    });
}

#[test]
fn an_analyst_who_begins_a_large_request_on_many_links() {
    is_bounded(async |world| {
        let _coordinator = world.honest_coordinator();
        let (analyst, coordinator) =
            (identity("analyst").public(), identity("coordinator").public());
        let (mut streams, bytes) = (Vec::new(), vec![0; 2 * MIB]);
        for _ in 0..50 {
            let mut stream = world.network.plug_in(analyst, coordinator);
            let _ = stream.write_u32_le(bytes.len() as u32 + 1).await;
            let _ = stream.write_all(&bytes).await;
            streams.push(stream);
        }
    });
}

#[test]
fn an_analyst_who_asks_and_never_reads() {
    is_bounded(async |world| {
        let _coordinator = world.honest_coordinator();
        let _sites = stalling_sites(&world, None).await;
        let (mut link, piece) = (dial(&world, "analyst").await, vec![0; MIB]);
        let ask = Frame::of(&Request::Document(keys::list_part(&keys::list_part_digest(&piece))));
        link.sender.send(&Request::PutListPart(piece.into()));
        assert!(link.receiver.recv::<Response>().await.unwrap().is_ok());
        // Our own end then takes in no answer.
        link.receiver.set_frame_limit(0);
        (0..100).for_each(|_| link.sender.send_frame(&ask));
        sleep(Duration::from_secs(5)).await;

        let mut colleague = world.analyst("colleague");
        assert!(colleague.list().await.is_ok());
    });
}

#[test]
fn an_analyst_who_submits_without_end() {
    is_bounded(async |mut world| {
        let _coordinator = world.honest_coordinator();
        world.start_sites();
        let freeze = world.analyst("analyst").freeze(&world.list).await.unwrap().digest;
        SITES.iter().for_each(|site| world.stop(site));
        let mut link = dial(&world, "analyst").await;
        for _ in 0..120 {
            let mut request = world.request(freeze, "disease");
            request.analysis.covariates = vec!["x".repeat(100); 4000];
            link.sender.send(&Request::Submit(Box::new(signed(request))));
            if let Err(denial) = link.receiver.recv::<Response>().await.unwrap() {
                return assert!(denial.to_string().contains("peer_memory_mb"), "{denial}");
            }
        }
    });
}
