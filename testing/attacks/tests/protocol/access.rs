//! Tests what each kind of member may do at an honest coordinator, even if a listener let them in.
//!
//! `tests/e2e/test_access.py` tests the real listeners.

use cofit_protocol::analyst::{Request, RequestError, Response, ScanControl};
use cofit_protocol::site::{FromSite, ToSite};
use cofit_protocol::{Charter, Signed};
use cofit_transport::{Link, handshake};

use crate::attacker::MaliciousCoordinator;
use crate::cancels::control;
use crate::run;
use crate::testbed::{Testbed, identity, site_set};

pub(crate) async fn connect(testbed: &Testbed, name: &str) -> Option<Link> {
    let dialer = testbed.network.dialer(identity(name).public());
    let mut link = dialer.dial("memory", identity("coordinator").public()).await.unwrap();
    handshake(&mut link, Some(testbed.charter.root())).await.ok().map(|()| link)
}

#[test]
fn only_current_members_pass_the_handshake() {
    run(None, async {
        let testbed = Testbed::without_admission();
        let _coordinator = testbed.honest_coordinator();
        for (name, is_member) in [
            ("analyst", true),
            ("a", true),
            ("stranger", false),
            ("retired", false),
            ("worker", false),
        ] {
            assert_eq!(connect(&testbed, name).await.is_some(), is_member, "{name}");
        }
    });
}

#[test]
fn a_site_that_has_left_and_rejoined_does_not_connect_with_its_revoked_key() {
    run(None, async {
        let mut testbed = Testbed::without_admission();
        let with_site = Charter::clone(&testbed.charter);
        testbed.amend(|charter| charter.change_sites(Vec::new(), &site_set(&["a"])));
        testbed.amend(|charter| *charter = with_site);
        testbed.amend(|charter| {
            let site = &mut charter.sites[0];
            site.former_keys.push(std::mem::replace(&mut site.key, identity("successor").public()));
        });
        testbed.amend(|charter| charter.sites[0].former_keys.clear());
        let _coordinator = testbed.honest_coordinator();
        assert!(connect(&testbed, "successor").await.is_some());
        assert!(connect(&testbed, "a").await.is_none());
    });
}

#[test]
fn an_analyst_cannot_contribute_and_a_site_cannot_ask() {
    run(None, async {
        let mut testbed = Testbed::without_admission();
        let _coordinator = testbed.honest_coordinator();
        testbed.start_sites();
        let mut analyst = testbed.analyst("analyst");
        analyst.freeze(&testbed.list).await.unwrap();
        testbed.stop("a");

        let impostor = connect(&testbed, "colleague").await.unwrap();
        impostor.sender.send(&FromSite::Instance(cofit_protocol::site::GatewayInstance([0; 16])));
        impostor.sender.send(&FromSite::Capacity(4));
        tokio::time::sleep(cofit_transport::HEARTBEAT_INTERVAL).await;
        assert!(!analyst.overview().await.unwrap().sites[0].is_ready());

        let mut site = connect(&testbed, "a").await.unwrap();
        site.sender.send(&Request::List(cofit_protocol::ScanFilter::All, 0));
        while let Ok(message) = site.receiver.recv().await {
            assert!(matches!(message, ToSite::Log(_) | ToSite::Withdrawals(_)));
        }
    });
}

#[test]
fn an_analyst_acts_only_in_their_own_name() {
    run(None, async {
        let mut testbed = Testbed::without_admission();
        let _coordinator = testbed.honest_coordinator();
        testbed.start_sites();
        let mut analyst = testbed.analyst("analyst");
        let freeze = analyst.freeze(&testbed.list).await.unwrap().digest;
        let id = analyst.submit(testbed.request(freeze, "disease")).await.unwrap();

        let mut colleague = connect(&testbed, "colleague").await.unwrap();
        let signed_by = |name| {
            Request::Submit(vec![Signed::new(testbed.request(freeze, "height"), &identity(name))])
        };
        for (request, is_allowed) in [
            (signed_by("colleague"), true),
            (signed_by("analyst"), false),
            (signed_by("stranger"), false),
            (Request::ScanControl(control("colleague", &id, 0, ScanControl::Cancel)), false),
            (Request::ScanControl(control("analyst", &id, 0, ScanControl::Cancel)), false),
            (
                Request::ScanControl(control("colleague", &id, 0, ScanControl::Prioritise(-1))),
                false,
            ),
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
        let (mut attacker, epoch, freeze) = MaliciousCoordinator::frozen().await;
        for signer in ["coordinator", "a", "stranger"] {
            let request =
                Signed::new(attacker.testbed.request(freeze.digest, "disease"), &identity(signer));
            let scan = attacker.send_scan(freeze, request);
            assert!(
                attacker
                    .plan(epoch, scan)
                    .await
                    .err()
                    .unwrap()
                    .contains("not signed by an analyst")
            );
        }
    });
}
