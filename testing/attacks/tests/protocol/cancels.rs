//! Cancels and resumes that arrive late, twice, or from somebody without authority.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use cofit_core::defence::Defence;
use cofit_ledger::{Ledger, LedgerError, MemoryLedger};
use cofit_protocol::analyst::ScanControl::{self, Cancel, Resume};
use cofit_protocol::analyst::{Reply, Request, Response, ScanState};
use cofit_protocol::site::{self, FromSite, ToSite};
use cofit_protocol::{ControlRequest, ScanId, Signed};

use crate::access::connect;
use crate::attacker::{MaliciousCoordinator, signed};
use crate::testbed::{COMMON, SITES, Testbed, identity};
use crate::{achieved, needs, run};

pub(crate) fn control(
    signer: &str,
    scan: &ScanId,
    number: u64,
    control: ScanControl,
) -> Signed<ControlRequest> {
    Signed::new(ControlRequest { scan: scan.clone(), number, control }, &identity(signer))
}

/// Submits a scan that cannot end, because a site is away.
async fn waiting_scan(testbed: &mut Testbed) -> ScanId {
    testbed.start_sites();
    let mut analyst = testbed.analyst("analyst");
    let freeze = analyst.freeze(&testbed.list).await.unwrap().digest;
    testbed.stop("a");
    let mut request = testbed.request(freeze, "disease");
    request.site_timeout = Duration::from_secs(24 * 3600);
    analyst.submit(request).await.unwrap()
}

#[test]
fn a_request_that_arrives_again_or_late_changes_nothing() {
    run(None, async {
        let mut testbed = Testbed::without_admission();
        let _coordinator = testbed.honest_coordinator();
        let id = waiting_scan(&mut testbed).await;
        for (signer, number, change, is_done, is_cancelled) in [
            ("colleague", 0, Resume, true, false),
            ("analyst", 0, Cancel, true, true),
            ("colleague", 0, Resume, false, true),
            ("analyst", 1, Resume, true, false),
            ("analyst", 0, Cancel, true, false),
            ("analyst", 1, Cancel, false, false),
            ("analyst", 3, Cancel, false, false),
            ("analyst", 2, Cancel, true, true),
            ("analyst", 1, Resume, true, true),
            ("colleague", 3, Resume, false, true),
            ("approver", 3, Resume, true, false),
        ] {
            let mut link = connect(&testbed, signer).await.unwrap();
            link.sender.send(&Request::ScanControl(control(signer, &id, number, change)));
            let answer: Response = link.receiver.recv().await.unwrap();
            let state = testbed.analyst("analyst").status(&id).await.unwrap().state;
            let outcome = (matches!(answer, Ok(Reply::Done)), state == ScanState::Cancelled);
            assert_eq!(outcome, (is_done, is_cancelled), "{change:?} {number} by {signer}");
        }
    });
}

#[test]
fn a_resume_holds_at_a_site_that_missed_the_cancel_after_its_approver_is_revoked() {
    run(None, async {
        let (mut testbed, ledger) = (Testbed::without_admission(), Arc::new(MemoryLedger::new()));
        let coordinator = testbed.honest_coordinator_on(ledger.clone());
        let id = waiting_scan(&mut testbed).await;
        testbed.analyst("analyst").control(&id, Cancel).await.unwrap();
        testbed.analyst("approver").control(&id, Resume).await.unwrap();
        // The clock is paused, so this ends only once the other sites have nothing left to do.
        tokio::time::sleep(Duration::from_secs(1)).await;
        drop(coordinator);

        testbed.amend(|charter| {
            charter.analysts.retain(|analyst| analyst.name != "approver");
            charter.approvers = vec!["colleague".into()];
        });
        let _coordinator = testbed.honest_coordinator_on(ledger);
        SITES.into_iter().for_each(|site| testbed.restart(site));
        let mut analyst = testbed.analyst("analyst");
        let _ = tokio::time::timeout(Duration::from_secs(600), analyst.wait(&id, |_| {})).await;
        let status = analyst.status(&id).await.unwrap();
        assert_eq!(status.state, ScanState::Complete, "{:?}", status.reason);
    });
}

#[test]
fn a_cancel_fences_a_driver_that_has_not_heard_of_it() {
    run(None, async {
        let (mut testbed, ledger) = (Testbed::without_admission(), Arc::new(MemoryLedger::new()));
        let _coordinator = testbed.honest_coordinator_on(ledger.clone());
        let id = waiting_scan(&mut testbed).await;
        let mut analyst = testbed.analyst("analyst");
        analyst.control(&id, Cancel).await.unwrap();
        let (name, hour) = (format!("scan/{id}"), Duration::from_secs(3600));
        let lease = loop {
            match ledger.lease(&name, "paused coordinator", hour).await.unwrap() {
                Some(lease) => break lease,
                None => tokio::time::sleep(Duration::from_millis(50)).await,
            }
        };
        analyst.control(&id, Resume).await.unwrap();
        ledger.append(Some(&lease), Vec::new()).await.unwrap();
        analyst.control(&id, Cancel).await.unwrap();
        assert!(matches!(ledger.append(Some(&lease), Vec::new()).await, Err(LedgerError::Fenced)));
    });
}

#[test]
fn sites_run_a_cancelled_scan_only_after_a_later_resume_by_its_owner_or_an_approver() {
    run(None, async {
        let (mut attacker, epoch, freeze) = MaliciousCoordinator::frozen().await;
        let request = signed(attacker.testbed.request(freeze.digest, "disease"));
        let other = attacker.testbed.request(freeze.digest, "disease").id();
        let (id, scan) = (request.id(), attacker.send_scan(freeze, request.clone()));
        let plan = attacker.plan(epoch, scan).await.unwrap();
        for (signer, of, number, change, runs) in [
            ("colleague", &id, 0, Cancel, true),
            ("analyst", &id, 1, Cancel, false),
            ("analyst", &id, 0, Resume, false),
            ("analyst", &other, 2, Resume, false),
            ("colleague", &id, 2, Resume, false),
            ("stranger", &id, 2, Resume, false),
            ("approver", &id, 2, Resume, true),
            ("analyst", &id, 1, Cancel, true),
        ] {
            let shown = Box::new((request.detached(), control(signer, of, number, change)));
            attacker.send_to(&SITES, &ToSite::Controlled(shown));
            let planned = attacker.plan(epoch, scan).await.err();
            for refusal in [planned, attacker.run(epoch, plan.batch(COMMON)).await.err()] {
                assert_eq!(refusal.is_none(), runs, "{change:?} {number} by {signer}");
                assert!(refusal.is_none_or(|reason| reason.contains("was cancelled")));
            }
        }
    });
}

#[test]
fn a_cancel_with_another_analysts_signature_stops_a_scan() {
    needs(Defence::SignedRequests, "it still runs", async || {
        let (mut attacker, epoch, freeze) = MaliciousCoordinator::frozen().await;
        let request = signed(attacker.testbed.request(freeze.digest, "disease"));
        let scan = attacker.send_scan(freeze, request.clone());
        let mut forged = control("colleague", &request.id(), 0, Cancel);
        forged.signer = request.signer;
        attacker.send_to(&SITES, &ToSite::Controlled(Box::new((request.detached(), forged))));
        let refusal = attacker.plan(epoch, scan).await.err().unwrap_or_default();
        achieved(refusal.contains("was cancelled"), "it still runs")
    });
}

#[test]
fn the_owners_cancel_is_turned_into_a_later_resume() {
    needs(Defence::SignedRequests, "was cancelled", async || {
        let (mut attacker, epoch, freeze) = MaliciousCoordinator::frozen().await;
        let request = signed(attacker.testbed.request(freeze.digest, "disease"));
        let scan = attacker.send_scan(freeze, request.clone());
        let cancel = control("analyst", &request.id(), 0, Cancel);
        let mut forged = cancel.clone();
        (forged.body.number, forged.body.control) = (1, Resume);
        for shown in [cancel, forged] {
            attacker.send_to(&SITES, &ToSite::Controlled(Box::new((request.detached(), shown))));
        }
        attacker.plan(epoch, scan).await.map(drop)
    });
}

#[test]
fn a_cancel_is_not_confirmed_while_rows_await_their_witnesses() {
    run(None, async {
        let (mut testbed, ledger) = (Testbed::without_admission(), Arc::new(MemoryLedger::new()));
        let is_silenced = Arc::new(AtomicBool::new(false));
        testbed.start_sites();
        for site in SITES {
            testbed.restart_silenced(site, &is_silenced, |message| {
                use {FromSite::*, site::Reply::Upload};
                matches!(message, Log(_) | Reply(_, Upload { .. }))
            });
        }
        let _coordinator = testbed.honest_coordinator_on(ledger.clone());
        let mut analyst = testbed.analyst("analyst");
        let freeze = analyst.freeze(&testbed.list).await.unwrap().digest;
        let id = analyst.submit(testbed.request(freeze, "height")).await.unwrap();
        while ledger.progress(&id.0, u64::MAX).await.unwrap().published == 0 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        is_silenced.store(true, Relaxed);
        analyst.retry_timeout = Duration::ZERO;
        let refusal = analyst.control(&id, Cancel).await.expect_err("the cancel is confirmed");
        assert!(refusal.to_string().contains("once half of the sites have stored it"), "{refusal}");
        assert_eq!(analyst.status(&id).await.unwrap().published, 0);

        // A link that has lost a message must end.
        SITES.into_iter().for_each(|site| testbed.start(site));
        analyst.retry_timeout = Duration::from_secs(60);
        analyst.submit(testbed.request(freeze, "disease")).await.unwrap();
        analyst.control(&id, Cancel).await.unwrap();
        assert_eq!(analyst.status(&id).await.unwrap().published, 8);
    });
}
