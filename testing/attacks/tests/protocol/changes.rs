//! Differencing attacks in which a site's files change and the coordinator asks for the same work
//! again.

use std::time::Duration;

use cofit_core::Outcome::Fitted;
use cofit_core::defence::{Defence, take_plaintexts};
use cofit_protocol::history::{
    Approval, Basis, HistoryOutcome, HistoryTask, HistoryUpdate, RebuildRequest,
};
use cofit_protocol::site::{ContextId, Job, ToSite};
use cofit_protocol::{Freeze, Plan, ReversedVariants, Signed, Verdict};

use crate::attacker::{Epoch, MaliciousCoordinator, copies, signed};
use crate::testbed::{COMMON, SAMPLES_PER_SITE, SITES, Testbed, dosage, identity};
use crate::totals::plaintexts_of;
use crate::{achieved, needs, run};

/// Corrects a site's store, so that its first sample is heterozygous at every common variant.
async fn correct(attacker: &mut MaliciousCoordinator, site: &'static str) {
    attacker.testbed.stop(site);
    attacker.testbed.write_store(site, SAMPLES_PER_SITE, |sample, variant| {
        match (sample, variant) {
            (0, COMMON..) => 1,
            _ => dosage(site, sample, variant),
        }
    });
    attacker.testbed.restart(site);
    attacker.accept_sites(1).await;
}

/// Makes a new freeze, scans it, and returns the allele counts of the common variants.
async fn freeze_and_scan(attacker: &mut MaliciousCoordinator) -> Result<Vec<i32>, String> {
    let (epoch, freeze) = attacker.freeze().await?;
    let rows =
        attacker.scan(epoch, freeze, attacker.testbed.request(freeze.digest, "height")).await?;
    Ok(rows[COMMON as usize..].iter().flat_map(copies).collect())
}

#[test]
fn the_same_scan_before_and_after_one_person_is_corrected() {
    needs(Defence::ChangedStores, "without an approval", async || {
        let mut attacker = MaliciousCoordinator::new(Testbed::with_admission(40)).await;
        let before = freeze_and_scan(&mut attacker).await?;
        correct(&mut attacker, "c").await;
        let after = freeze_and_scan(&mut attacker).await?;
        let inferred = before.iter().zip(after).map(|(before, after)| before - after + 1);
        let truth = (COMMON..40).map(|variant| i32::from(dosage("c", 0, variant)));
        achieved(inferred.eq(truth), "the difference is not theirs")
    });
}

#[test]
fn genotypes_change_only_with_an_approver_even_before_the_first_scan() {
    run(None, async {
        let mut attacker = MaliciousCoordinator::new(Testbed::with_admission(40)).await;
        attacker.freeze().await.unwrap();
        for site in ["a", "b", "c"] {
            correct(&mut attacker, site).await;
        }
        for (signer, passes) in [("analyst", false), ("approver", true)] {
            let epoch = attacker.epoch(&SITES).await.unwrap();
            let request = Signed::new(attacker.freeze_request().body, &identity(signer));
            attacker.run_history_job(epoch, HistoryTask::Freeze(request)).await.unwrap();
            assert_eq!(freeze_and_scan(&mut attacker).await.is_ok(), passes, "{signer}");
        }
    });
}

/// Makes the later half of a site's variants rare, and has the last count the other allele if it `is_reversed`. The
/// vote learns from the others what a rare allele is worth.
fn write_last_variant(testbed: &Testbed, site: &str, is_reversed: bool) {
    let last = testbed.list.len() - 1;
    testbed.write_store(site, SAMPLES_PER_SITE, |sample, variant| {
        let is_carrier = (sample + 13 * variant as usize) % SAMPLES_PER_SITE < 12;
        match is_carrier {
            _ if variant < last / 2 => dosage(site, sample, variant),
            true => 1,
            false => 2 * u16::from(is_reversed && variant == last),
        }
    });
}

/// Returns what the site "a" sets aside in a second freeze, once it has lost its note of the first and the
/// coordinator withholds that. Its last variant is reversed, and so are the others' where `are_reversed` says so.
async fn set_aside_without_a_note(are_reversed: [bool; 2], is_scanned: bool) -> ReversedVariants {
    let testbed = Testbed::with_admission(400);
    SITES
        .iter()
        .for_each(|&site| write_last_variant(&testbed, site, site == "a" || are_reversed[0]));
    let (mut attacker, epoch, freeze) = MaliciousCoordinator::frozen_in(testbed).await;
    if is_scanned {
        let request = attacker.testbed.request(freeze.digest, "height");
        attacker.scan(epoch, freeze, request).await.unwrap();
    }
    for site in SITES {
        attacker.testbed.stop(site);
        write_last_variant(&attacker.testbed, site, site == "a" || are_reversed[1]);
        attacker.testbed.restart(site);
        attacker.accept_sites(1).await;
    }
    let epoch = attacker.epoch(&SITES).await.unwrap();
    let request = Signed::new(attacker.freeze_request().body, &identity("approver"));
    attacker.run_history_job(epoch, HistoryTask::Freeze(request)).await.unwrap();
    attacker.take_freeze(epoch).await.decode::<Freeze>().reversed_at(&"a".into()).clone()
}

#[test]
fn a_withheld_freeze_does_not_take_a_sites_part_out_of_a_row() {
    let lists = |is_scanned| {
        let found = run(None, set_aside_without_a_note([true, false], is_scanned));
        [found.missing, found.withheld]
    };
    assert_eq!([lists(false), lists(true)], [[vec![399], vec![]], [vec![], vec![399]]]);
}

/// See `journal/bugs/withheld-freeze-shows-reversed-part.md`.
#[test]
#[should_panic(expected = "the row gains the site's part")]
fn a_withheld_freeze_does_not_put_a_sites_part_back_into_a_row() {
    let found = run(None, set_aside_without_a_note([false, true], true));
    assert!(found != ReversedVariants::default(), "the row gains the site's part");
}

/// Scans a trait, corrects one person's value, and returns the context of the same scan again.
async fn scan_and_correct() -> (MaliciousCoordinator, Epoch, ContextId) {
    let mut attacker = MaliciousCoordinator::new(Testbed::with_admission(8)).await;
    let (epoch, freeze) = attacker.freeze().await.unwrap();
    let request = attacker.testbed.request_on_present_files(freeze.digest, "disease");
    attacker.scan(epoch, freeze, request.clone()).await.unwrap();
    attacker.testbed.write_phenotypes("b", |text| text.replacen("\t0\n", "\t1.0\n", 1));
    let scan = attacker.send_scan(freeze, signed(request));
    (attacker, epoch, scan)
}

#[test]
fn a_coordinator_plans_a_held_scan() {
    needs(Defence::Admission, "has not been admitted", async || {
        let (mut attacker, epoch, scan) = scan_and_correct().await;
        let plan = attacker.plan(epoch, scan).await?;
        attacker.run(epoch, plan.batch(COMMON)).await.map(drop)
    });
}

#[test]
fn an_analyst_approves_their_own_scan() {
    let approve_as = async |signer| {
        let (mut attacker, epoch, scan) = scan_and_correct().await;
        let held = attacker.admit(epoch, scan, Basis::Request).await?;
        let HistoryOutcome::Decided(decisions) = held.decode::<HistoryUpdate>().outcome else {
            panic!("the sites decided nothing")
        };
        let (hold, reason) = (held.certified::<HistoryUpdate>(), "it is mine".into());
        let approval = Approval { scan: decisions[0].scan, hold: hold.digest(), reason };
        let basis = Basis::Approval(Signed::new(approval, &identity(signer)).into(), hold);
        let admission = Some(attacker.admit(epoch, scan, basis).await?.certified());
        attacker
            .run(epoch, Job::Plan { scan, admission, earlier_plans: vec![], source: None })
            .await
            .map(drop)
    };
    needs(Defence::Approvers, "not an approver", async || approve_as("analyst").await);
    assert_eq!(run(None, approve_as("approver")), Ok(()));
}

#[test]
fn an_old_request_for_a_rebuild_is_kept_until_after_a_correction() {
    run(None, async {
        let (mut attacker, epoch, _) = scan_and_correct().await;
        for (signer, expires, refusal) in [
            ("approver", 1, Some("expired")),
            ("analyst", u64::MAX, Some("not an approver")),
            ("approver", u64::MAX, None),
        ] {
            let request = Signed::new(
                RebuildRequest { nonce: [1; 16], expires, without: Vec::new() },
                &identity(signer),
            );
            let task = HistoryTask::Rebuild { request, earlier: Vec::new() };
            let reason = attacker.run_history_job(epoch, task).await.err();
            assert_eq!(reason.is_some(), refusal.is_some(), "{reason:?}");
            assert!(reason.unwrap_or_default().contains(refusal.unwrap_or_default()));
        }
    });
}

#[test]
fn a_running_scan_goes_on_with_somebody_who_has_withdrawn() {
    needs(Defence::Withdrawals, "somebody has withdrawn", async || {
        let (mut attacker, epoch, plan) = MaliciousCoordinator::planned().await;
        attacker.run(epoch, plan.batch(COMMON)).await.unwrap();
        // This participant was never genotyped. Once the site's operator has confirmed that, their
        // withdrawal is no reason to stop the scan.
        attacker.testbed.withdraw("c", &[SAMPLES_PER_SITE]);
        assert!(attacker.run(epoch, plan.batch(COMMON + 1)).await.is_err());
        attacker.testbed.confirm_withdrawal("c", SAMPLES_PER_SITE);
        attacker.run(epoch, plan.batch(COMMON + 1)).await.unwrap();
        attacker.testbed.withdraw("c", &[SAMPLES_PER_SITE, 17]);
        let outcome = attacker.run(epoch, plan.batch(COMMON + 2)).await?.row().outcome;
        let everybody = (SITES.len() * SAMPLES_PER_SITE) as u32;
        achieved(
            matches!(outcome, Fitted(calls, _) if calls.samples == everybody),
            "the participant was left out",
        )
    });
}

#[test]
fn a_falsified_copy_of_the_withdrawals_neither_adds_nor_removes_one() {
    run(None, async {
        let (mut attacker, epoch, freeze) = MaliciousCoordinator::frozen().await;
        let people = async |attacker: &mut MaliciousCoordinator| {
            let request = attacker.testbed.request(freeze.digest, "height");
            let rows = attacker.scan(epoch, freeze, request).await.unwrap();
            let Fitted(calls, _) = rows[COMMON as usize].outcome else { panic!("no estimate") };
            calls.samples as usize
        };
        attacker.testbed.withdraw("c", &[17]);
        assert_eq!(people(&mut attacker).await, SITES.len() * SAMPLES_PER_SITE - 1);
        let genuine = attacker.withdrawals["c"].clone();
        let mut altered = genuine.clone();
        altered.iter_mut().for_each(|part| part.0[70] ^= 1);
        let show = |attacker: &mut MaliciousCoordinator, site: &str, parts: Vec<_>| {
            attacker.send_to(&[site], &ToSite::Withdrawals(parts.clone()));
            attacker.withdrawals.insert(site.into(), parts);
        };
        show(&mut attacker, "c", Vec::new());
        assert_eq!(people(&mut attacker).await, SITES.len() * SAMPLES_PER_SITE - 1);
        assert!(!attacker.withdrawals["c"].is_empty());
        for (site, parts) in [("c", altered), ("b", genuine)] {
            // A part that the site cannot read could be a withdrawal that its disk has lost.
            show(&mut attacker, site, parts.clone());
            let request = attacker.testbed.request(freeze.digest, "height");
            let declined = attacker.scan(epoch, freeze, request).await.expect_err("the scan ran");
            assert!(declined.contains("withdrawals that this site cannot read"), "{declined}");
            assert_eq!(attacker.withdrawals[site].len() > parts.len(), site == "c");

            show(&mut attacker, site, Vec::new());
            assert_eq!(people(&mut attacker).await, SITES.len() * SAMPLES_PER_SITE - 1);
            // Only the site with a withdrawal has anything to send again.
            assert_eq!(attacker.withdrawals[site].is_empty(), site != "c");
        }
    });
}

/// No defence prevents a rerun, because it reveals nothing new.
#[test]
fn a_finished_scan_that_is_run_again_reveals_the_same_sums_or_faces_admission() {
    run(None, async {
        let mut attacker = MaliciousCoordinator::new(Testbed::with_admission(8)).await;
        let (epoch, freeze) = attacker.freeze().await.unwrap();
        let request = signed(attacker.testbed.request_on_present_files(freeze.digest, "disease"));
        let mut revealed = Vec::new();
        for _ in 0..2 {
            let scan = attacker.send_scan(freeze, request.clone());
            let plan = attacker.plan(epoch, scan).await.unwrap();
            take_plaintexts();
            let row = attacker.run(epoch, plan.batch(COMMON)).await.unwrap().row();
            revealed.push((row, plaintexts_of(&take_plaintexts(), 0, true)));
        }
        assert_eq!(revealed[0], revealed[1]);

        // An admission that the coordinator has kept does not cover changed data.
        let scan = attacker.send_scan(freeze, request);
        let admission =
            Some(attacker.admit(epoch, scan, Basis::Request).await.unwrap().certified());
        attacker.testbed.write_phenotypes("b", |text| text.replacen("\t0\n", "\t1.0\n", 1));
        let plan: Plan = attacker
            .run(epoch, Job::Plan { scan, admission, earlier_plans: vec![], source: None })
            .await
            .unwrap()
            .decode();
        assert!(matches!(plan.verdict, Verdict::Outdated));
        assert!(attacker.plan(epoch, scan).await.is_err());
    });
}

/// Sites keep the phenotypes of a scan that may be rerun. A site reads its file if it has lost them,
/// or is not shown the scan's earlier plan.
#[test]
fn a_scan_that_allows_a_rerun_never_reveals_sums_of_edited_phenotypes() {
    run(None, async {
        let mut attacker = MaliciousCoordinator::new(Testbed::with_admission(8)).await;
        let (epoch, freeze) = attacker.freeze().await.unwrap();
        let request = signed(attacker.testbed.request(freeze.digest, "disease"));
        let scan = attacker.send_scan(freeze, request.clone());
        let admission = attacker.admit(epoch, scan, Basis::Request).await.unwrap();
        let plan_job = |scan, earlier_plans| Job::Plan {
            scan,
            admission: Some(admission.certified()),
            earlier_plans,
            source: None,
        };
        let (mut revealed, mut earlier) = (Vec::new(), Vec::new());
        for _ in 0..2 {
            let scan = attacker.send_scan(freeze, request.clone());
            let plan = attacker.run(epoch, plan_job(scan, earlier)).await.unwrap();
            earlier = vec![plan.certified()];
            let plan = attacker.send_plan(scan, &plan);
            take_plaintexts();
            let row = attacker.run(epoch, plan.batch(COMMON)).await.unwrap().row();
            revealed.push((row, plaintexts_of(&take_plaintexts(), 1, true)));
            attacker.testbed.write_phenotypes("b", |text| text.replacen("\t0\n", "\t1.0\n", 1));
        }
        assert_eq!(revealed[0], revealed[1]);

        let plan: Plan = attacker.run(epoch, plan_job(scan, vec![])).await.unwrap().decode();
        assert!(matches!(plan.verdict, Verdict::Outdated));
        assert!(attacker.plan(epoch, scan).await.is_err());

        attacker.testbed.restart("b");
        attacker.accept_sites(1).await;
        let epoch = attacker.epoch(&SITES).await.unwrap();
        let freeze = attacker.take_freeze(epoch).await;
        let freeze = attacker.send_freeze(freeze.certified());
        let scan = attacker.send_scan(freeze, request);
        assert!(attacker.plan(epoch, scan).await.is_err());
    });
}

/// A freeze has two jobs, and a site that vanishes between them must not be waited for either.
/// The pause between them is 20 ms of virtual time, so one of these delays falls in it.
#[test]
fn a_freeze_does_not_wait_for_a_site_that_has_gone() {
    for delay in (0..400).step_by(15).map(Duration::from_millis) {
        run(None, async {
            let mut testbed = Testbed::with_admission(8);
            testbed.start_sites();
            let (_coordinator, list) = (testbed.honest_coordinator(), testbed.list.clone());
            let mut analyst = testbed.analyst("analyst");
            analyst.retry_timeout = Duration::ZERO;
            tokio::time::sleep(Duration::from_secs(5)).await;
            let stop = async {
                tokio::time::sleep(delay).await;
                testbed.stop("f");
            };
            let freeze = tokio::time::timeout(Duration::from_secs(30), analyst.freeze(&list));
            assert!(tokio::join!(freeze, stop).0.is_ok(), "it waited, after {delay:?}");
        });
    }
}
