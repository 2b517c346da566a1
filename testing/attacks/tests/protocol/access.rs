//! Who may do what at an honest coordinator, even if a listener were to let them in.
//! `tests/e2e/test_access.py` tries the real listeners.

use cofit_protocol::Signed;
use cofit_protocol::analyst::{Request, RequestError, Response, ScanControl};
use cofit_protocol::site::{FromSite, ToSite};
use cofit_transport::{Link, handshake};

use crate::liar::Liar;
use crate::run;
use crate::world::{World, identity};

async fn connect(world: &World, name: &str) -> Option<Link> {
    let dialer = world.network.dialer(identity(name).public());
    let mut link = dialer.dial("memory", identity("coordinator").public()).await.unwrap();
    handshake(&mut link, Some(world.charter.digest())).await.ok().map(|()| link)
}

#[test]
fn only_current_members_are_greeted() {
    run(None, async {
        let world = World::unguarded();
        let _coordinator = world.honest_coordinator();
        for (name, is_member) in [
            ("analyst", true),
            ("a", true),
            ("stranger", false),
            ("retired", false),
            ("worker", false),
        ] {
            assert_eq!(connect(&world, name).await.is_some(), is_member, "{name}");
        }
    });
}

#[test]
fn an_analyst_cannot_contribute_and_a_site_cannot_ask() {
    run(None, async {
        let mut world = World::unguarded();
        let _coordinator = world.honest_coordinator();
        world.start_sites();
        let mut analyst = world.analyst("analyst");
        analyst.freeze(&world.list).await.unwrap();
        world.stop("a");

        let impostor = connect(&world, "colleague").await.unwrap();
        impostor.sender.send(&FromSite::Capacity(4));
        tokio::time::sleep(cofit_transport::HEARTBEAT_INTERVAL).await;
        assert!(!analyst.overview().await.unwrap().sites[0].is_ready());

        let mut site = connect(&world, "a").await.unwrap();
        site.sender.send(&Request::List);
        while let Ok(message) = site.receiver.recv().await {
            assert!(matches!(message, ToSite::Witness(_)));
        }
    });
}

#[test]
fn an_analyst_acts_only_in_their_own_name() {
    run(None, async {
        let mut world = World::unguarded();
        let _coordinator = world.honest_coordinator();
        world.start_sites();
        let mut analyst = world.analyst("analyst");
        let freeze = analyst.freeze(&world.list).await.unwrap().digest;
        let id = analyst.submit(world.request(freeze, "disease")).await.unwrap();

        let mut colleague = connect(&world, "colleague").await.unwrap();
        let signed_by = |name| {
            Request::Submit(Box::new(Signed::new(world.request(freeze, "height"), &identity(name))))
        };
        for (request, is_allowed) in [
            (signed_by("colleague"), true),
            (signed_by("analyst"), false),
            (signed_by("stranger"), false),
            (Request::ScanControl(id.clone(), ScanControl::Cancel), false),
            (Request::ScanControl(id, ScanControl::Prioritise(-1)), false),
        ] {
            colleague.sender.send(&request);
            let answer: Response = colleague.receiver.recv().await.unwrap();
            assert_eq!(!matches!(answer, Err(RequestError::Rejected(_))), is_allowed);
        }
    });
}

#[test]
fn sites_run_no_scan_that_another_kind_of_member_has_signed() {
    run(None, async {
        let (mut liar, epoch, freeze) = Liar::frozen().await;
        for signer in ["coordinator", "a", "stranger"] {
            let request =
                Signed::new(liar.world.request(freeze.digest, "disease"), &identity(signer));
            let scan = liar.show_scan(freeze, request);
            assert!(
                liar.plan(epoch, scan).await.err().unwrap().contains("not signed by an analyst")
            );
        }
    });
}
