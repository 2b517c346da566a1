//! Requests and offers that are signed with a key which its member has replaced.

use cofit_core::Digest;
use cofit_masking::{Identity, KeyExchange};
use cofit_protocol::analyst::{Request, RequestError, Response, ScanControl};
use cofit_protocol::history::{
    Approval, Basis, HistoryOutcome, HistoryTask, HistoryUpdate, RebuildRequest, Ruling,
};
use cofit_protocol::site::{ToSite, epoch_context};
use cofit_protocol::{
    ControlRequest, LedgerGeneration, LossAcceptance, LossDecision, ScanId, Signed,
};

use crate::access::connect;
use crate::attacker::{MaliciousCoordinator, signed};
use crate::run;
use crate::testbed::{SITES, Testbed, identity, site_set};

/// Gives the approver a new key, and returns the old one.
fn rotate(testbed: &mut Testbed) -> Identity {
    testbed.amend(|charter| {
        let approver = charter.analysts.iter_mut().find(|a| a.name == "approver").unwrap();
        approver.former_keys.push(approver.key);
        approver.key = identity("successor").public();
    });
    identity("approver")
}

fn rebuild_request(key: &Identity) -> Signed<RebuildRequest> {
    Signed::new(RebuildRequest { nonce: [1; 16], expires: u64::MAX, without: Vec::new() }, key)
}

/// Returns the cancel of a made-up scan, which a site notes under the name that it would give to its
/// note of `approval`.
fn cancel_in_place_of(approval: &Signed<Approval>, key: &Identity) -> ToSite {
    let name = Digest::of("cofit accepted", &(approval.digest(), approval.signer));
    let fields = (name, key.public(), key.sign(&name), None::<u64>);
    let owner = postcard::from_bytes(&postcard::to_stdvec(&fields).unwrap()).unwrap();
    let scan = ScanId(format!("{name:.*}", ScanId::DIGITS));
    let cancel = ControlRequest { scan, number: 0, control: ScanControl::Cancel };
    ToSite::Controlled(Box::new((owner, Signed::new(cancel, key))))
}

#[test]
fn a_coordinator_takes_no_request_under_a_former_key() {
    run(None, async {
        let mut testbed = Testbed::without_admission();
        let old = rotate(&mut testbed);
        let _coordinator = testbed.honest_coordinator();
        testbed.start_sites();
        let mut analyst = testbed.analyst("analyst");
        let freeze = analyst.freeze(&testbed.list).await.unwrap().digest;
        let request = testbed.request(freeze, "disease");
        let (scan, hold) = (signed(request.clone()).digest(), Default::default());
        let id = analyst.submit(request).await.unwrap();

        for sender in ["analyst", "successor"] {
            let mut link = connect(&testbed, sender).await.unwrap();
            let approval = Approval { scan, hold, reason: "minute 12".into() };
            let loss = LossAcceptance { generation: LedgerGeneration(1), reason: "fire".into() };
            for request in [
                Request::Approve(id.clone(), Signed::new(approval, &old)),
                Request::Rebuild(rebuild_request(&old)),
                Request::AcceptLoss(Signed::new(
                    LossDecision { acceptance: loss, keep: None },
                    &old,
                )),
                Request::Submit(vec![Signed::new(testbed.request(freeze, "height"), &old)]),
            ] {
                link.sender.send(&request);
                let answer: Response = link.receiver.recv().await.unwrap();
                let Err(RequestError::Rejected(reason)) = answer else { panic!("it was served") };
                assert_eq!(reason, "the request is not signed with your key");
            }
        }
    });
}

#[test]
fn sites_honour_an_approval_under_a_former_key_only_if_one_of_them_saw_it_in_time() {
    for was_shown in [false, true] {
        run(None, async {
            let mut attacker = MaliciousCoordinator::new(Testbed::with_admission(8)).await;
            let (epoch, freeze) = attacker.freeze().await.unwrap();
            let request = attacker.testbed.request_on_present_files(freeze.digest, "disease");
            attacker.scan(epoch, freeze, request.clone()).await.unwrap();
            attacker.testbed.write_phenotypes("b", |text| text.replacen("\t0\n", "\t1.0\n", 1));
            let frozen = attacker.take_freeze(epoch).await.certified();
            let freeze = attacker.send_freeze(frozen.clone());
            let request = signed(attacker.testbed.request(freeze.digest, "disease"));
            let scan = attacker.send_scan(freeze, request.clone());
            let hold = attacker.admit(epoch, scan, Basis::Request).await.unwrap().certified();
            let reason = "minute 12".into();
            let approval = Approval { scan: request.digest(), hold: hold.digest(), reason };
            let approval = Box::new(Signed::new(approval, &identity("approver")));
            if was_shown {
                attacker.send_to(&["d"], &ToSite::Approved(approval.clone()));
                attacker.epoch(&SITES).await.unwrap();
            }

            let old = rotate(&mut attacker.testbed);
            SITES.iter().for_each(|site| attacker.testbed.restart(site));
            attacker.accept_sites(SITES.len()).await;
            let epoch = attacker.epoch(&SITES).await.unwrap();
            let freeze = attacker.send_freeze(frozen);
            let scan = attacker.send_scan(freeze, request.clone());
            if !was_shown {
                attacker.send_to(&SITES, &cancel_in_place_of(&approval, &old));
            }
            let update = attacker.admit(epoch, scan, Basis::Approval(approval, hold)).await;
            let HistoryOutcome::Decided(decisions) =
                update.unwrap().decode::<HistoryUpdate>().outcome
            else {
                panic!("the sites decided nothing")
            };
            match &decisions[0].ruling {
                Ruling::Admitted(_) if was_shown => {}
                Ruling::ApprovalLapsed if !was_shown => {}
                ruling => panic!("{ruling}"),
            }

            let task = HistoryTask::Rebuild { request: rebuild_request(&old), earlier: Vec::new() };
            let refusal = attacker.run_history_job(epoch, task).await.err().unwrap();
            assert!(refusal.contains("has been replaced"), "{refusal}");
        });
    }
}

/// A coordinator that withholds the new key's endorsement must do without the real site.
#[test]
fn a_site_never_accepts_both_keys_of_another() {
    run(None, async {
        let (mut testbed, keys) = (Testbed::without_admission(), [SITES[5], "next"].map(identity));
        testbed.amend(|charter| {
            charter.sites[5].former_keys.push(keys[0].public());
            charter.sites[5].key = keys[1].public();
        });
        let mut endorsed = Box::new((*testbed.charter).clone());
        endorsed.endorse(&keys[1]);
        let context = epoch_context(&endorsed, &site_set(&SITES));
        let mut attacker = MaliciousCoordinator::new(testbed).await;
        for expected in [[true, false], [false, true]] {
            for (key, is_accepted) in keys.iter().zip(expected) {
                let (id, mut offers) = (attacker.next_id(), Vec::new());
                for site in &SITES[..5] {
                    offers.push(attacker.offer(site, id, &SITES).await.unwrap());
                }
                offers.push(KeyExchange::begin(key, context).1);
                attacker.send_to(&SITES[..1], &ToSite::Offers(id, offers));
                assert_eq!(attacker.receive_reply(SITES[0], id).await.is_ok(), is_accepted);
            }
            attacker.send_to(&SITES[..1], &ToSite::Charter(endorsed.clone()));
        }
    });
}
