//! Attacks in which the coordinator alters what analysts and sites have signed.

use std::time::Duration;

use cofit_core::LedgerPosition;
use cofit_core::Outcome::Fitted;
use cofit_core::defence::Defence;
use cofit_core::sum::local_sums;
use cofit_disclosure::{Consortium, VariantCounts, take_census};
use cofit_protocol::log::{Claim, Piece, ToFollower};
use cofit_protocol::site::{Job, ToSite};
use cofit_protocol::{
    Freeze, LedgerGeneration, LossAcceptance, Plan, Signed, Verdict, WitnessedPosition,
};
use cofit_replication::{Request, RequestBody, Store, Term};
use futures::future::join_all;
use tokio::time::sleep;

use crate::attacker::{Finished, MaliciousCoordinator, signed};
use crate::scope::reveals_a_count;
use crate::testbed::{COMMON, SINGLETON, SITES, Testbed, identity};
use crate::{achieved, needs, run};

#[test]
fn a_scan_that_no_analyst_asked_for() {
    needs(Defence::SignedRequests, "not signed by an analyst", async || {
        let (mut attacker, epoch, freeze) = MaliciousCoordinator::frozen().await;
        let mut request = signed(attacker.testbed.request(freeze.digest, "disease"));
        request.body.analysis.phenotype = "height".into();
        let scan = attacker.send_scan(freeze, request);
        let plan = attacker.plan(epoch, scan).await?;
        let row = attacker.run(epoch, plan.batch(COMMON)).await?.row();
        achieved(matches!(row.outcome, Fitted(..)), "no estimate")
    });
}

#[test]
fn a_freeze_that_no_analyst_asked_for() {
    needs(Defence::SignedRequests, "not signed by an analyst", async || {
        let (mut attacker, epoch, _) = MaliciousCoordinator::frozen().await;
        let mut request = attacker.freeze_request();
        request.body.nonce = [1; 16];
        attacker.run(epoch, attacker.freeze_job(request)).await.map(drop)
    });
}

/// The null model holds the coefficients that every variant's first round is evaluated at.
#[test]
fn a_plan_with_a_null_model_of_the_coordinators_choosing() {
    needs(Defence::SignedRecords, "a record was altered", async || {
        let (mut attacker, epoch, freeze) = MaliciousCoordinator::frozen().await;
        let request = attacker.testbed.request(freeze.digest, "disease");
        let mut swapped = request.clone();
        swapped.analysis.covariates[0] = "height".into();
        let [scan, other] =
            [request, swapped].map(|request| attacker.send_scan(freeze, signed(request)));
        let honest = attacker
            .run(epoch, Job::Plan { scan, admission: None, earlier_plans: vec![], source: None })
            .await?;
        let other: Plan = attacker
            .run(
                epoch,
                Job::Plan { scan: other, admission: None, earlier_plans: vec![], source: None },
            )
            .await?
            .decode();

        let mut forged: Plan = honest.decode();
        let (Verdict::Admitted(ours), Verdict::Admitted(theirs)) =
            (&mut forged.verdict, other.verdict)
        else {
            panic!("both are admitted")
        };
        ours.null_model = theirs.null_model;
        let forged = Finished { record: postcard::to_stdvec(&forged).unwrap(), ..honest };
        let plan = attacker.send_plan(scan, &forged);
        let id = attacker.start(epoch, plan.batch(COMMON));
        attacker.receive_reply("a", id).await.map(drop)
    });
}

/// The analyst pins whichever freeze the coordinator names, so only the sites' signatures guard it.
#[test]
fn a_freeze_that_makes_every_variant_eligible() {
    needs(Defence::SignedRecords, "a record was altered", async || {
        let mut attacker = MaliciousCoordinator::new(Testbed::without_admission()).await;
        let epoch = attacker.epoch(&SITES).await?;
        let honest = attacker.take_freeze(epoch).await;
        let mut forged: Freeze = honest.decode();
        let (charter, sites) = (&attacker.testbed.charter, &forged.sites);
        let carried = VariantCounts { present: true, carriers: 100 };
        let counts = vec![carried; forged.eligibility.variants() as usize];
        let eligibilities =
            local_sums(sites.len()).into_iter().zip(sites.iter()).map(async |(mut sum, me)| {
                let consortium =
                    Consortium { rules: &charter.rules, groups: &charter.groups, sites, me };
                take_census(&consortium, &counts, &mut sum).await.eligibility
            });
        forged.eligibility = join_all(eligibilities).await.remove(0);

        let forged = Finished { record: postcard::to_stdvec(&forged).unwrap(), ..honest };
        let freeze = attacker.send_freeze(forged.certified());
        let scan =
            attacker.send_scan(freeze, signed(attacker.testbed.request(freeze.digest, "disease")));
        let plan = attacker.plan(epoch, scan).await?;
        reveals_a_count(&mut attacker, epoch, plan.batch(SINGLETON)).await
    });
}

/// A forged position cannot be told apart from a ledger that has lost entries, so an honest
/// coordinator must stop. It names the signer, and works again once an approver has accepted the loss.
#[test]
fn a_made_up_ledger_position_or_term_stops_the_ledger_only_until_its_loss_is_accepted() {
    run(None, async {
        let (mut testbed, thief) = (Testbed::without_admission(), identity("stolen"));
        testbed.amend(|charter| charter.coordinators[0].former_keys.push(thief.public()));
        let attacker = MaliciousCoordinator::new(testbed).await;
        let position = LedgerPosition { sequence: u64::MAX, ..LedgerPosition::default() };
        let store = Store {
            term: Term { generation: 0, number: 1 << 30, nonce: u64::MAX },
            after: 0,
            head: u64::MAX,
            required: u64::MAX,
            voters: None,
            published: position,
            now_ms: u64::MAX,
            is_steady: true,
        };
        let last = Term { generation: u64::MAX, number: u64::MAX, nonce: u64::MAX };
        for body in [RequestBody::Store(store), RequestBody::Promise(last)] {
            let request = Box::new(Request { serial: 0, has_quorum: true, body });
            let claims = Claim::of_request(&request, LedgerPosition::default());
            let prove = |claim: &Claim| claim.prove(&thief, &attacker.testbed.charter);
            let proofs = claims.iter().map(prove).collect();
            let piece = request.entries().map(|_| Piece::default());
            attacker.send_to(&SITES, &ToSite::Log(ToFollower::Request { request, piece, proofs }));
        }
        sleep(Duration::from_secs(1)).await;
        let mut testbed = attacker.into_testbed();

        let coordinator = testbed.honest_coordinator();
        let stopped =
            testbed.analyst("analyst").freeze(&testbed.list).await.err().unwrap().to_string();
        assert!(stopped.contains(&thief.public().to_string()), "{stopped}");

        drop(coordinator);
        testbed.amend(|charter| charter.coordinators[0].former_keys.clear());
        SITES.into_iter().for_each(|site| testbed.start(site));
        let _coordinator = testbed.honest_coordinator();
        let loss = LossAcceptance { generation: LedgerGeneration(1), reason: "a theft".into() };
        testbed.analyst("approver").accept_loss(loss).await.unwrap();
        testbed.analyst("analyst").freeze(&testbed.list).await.unwrap();
    });
}

#[test]
fn a_site_keeps_the_newest_lost_position() {
    run(None, async {
        let (mut testbed, signer) = (Testbed::without_admission(), identity("earlier"));
        testbed.amend(|charter| charter.coordinators[0].former_keys.push(signer.public()));
        let attacker = MaliciousCoordinator::new(testbed).await;
        for sequence in [900, 800] {
            let position = LedgerPosition { sequence, ..LedgerPosition::default() };
            let lost = WitnessedPosition { position, ..WitnessedPosition::default() };
            let lost = Signed::published(lost, &signer, &attacker.testbed.charter);
            attacker.send_to(&SITES, &ToSite::Log(ToFollower::Lost(lost.into())));
        }
        sleep(Duration::from_secs(1)).await;
        let mut testbed = attacker.into_testbed();
        SITES.into_iter().for_each(|site| testbed.start(site));

        let _coordinator = testbed.honest_coordinator();
        let stopped = testbed.analyst("analyst").freeze(&testbed.list).await.err().unwrap();
        assert!(stopped.to_string().contains("entry 900"), "{stopped}");
    });
}
