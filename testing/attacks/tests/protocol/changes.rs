//! Differencing attacks in which a site's files change and the coordinator asks for the same work
//! again.

use cofit_core::Outcome::Fitted;
use cofit_core::defence::{Defence, take_plaintexts};
use cofit_protocol::site::Job;

use crate::attacker::{MaliciousCoordinator, copies, signed};
use crate::testbed::{COMMON, SAMPLES_PER_SITE, SITES, Testbed, dosage};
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
    needs(Defence::ChangedStores, "fewer than three sites", async || {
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
fn genotypes_may_change_before_the_first_scan_or_at_three_sites() {
    run(None, async {
        let mut attacker = MaliciousCoordinator::new(Testbed::with_admission(40)).await;
        attacker.freeze().await.unwrap();
        correct(&mut attacker, "a").await;
        freeze_and_scan(&mut attacker).await.unwrap();
        for (site, passes) in [("b", false), ("c", false), ("d", true)] {
            correct(&mut attacker, site).await;
            assert_eq!(freeze_and_scan(&mut attacker).await.is_ok(), passes, "{site}");
        }
    });
}

#[test]
fn a_running_scan_goes_on_with_somebody_who_has_withdrawn() {
    needs(Defence::Withdrawals, "somebody has withdrawn", async || {
        let (mut attacker, epoch, plan) = MaliciousCoordinator::planned().await;
        attacker.run(epoch, plan.batch(COMMON)).await.unwrap();
        // This participant is not in the scan, so their withdrawal is no reason to stop it.
        attacker.testbed.withdraw("c", &[SAMPLES_PER_SITE]);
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

/// No defence prevents a rerun, because it reveals nothing new.
#[test]
fn a_finished_scan_that_is_run_again_reveals_the_same_sums_or_faces_admission() {
    run(None, async {
        let mut attacker = MaliciousCoordinator::new(Testbed::with_admission(8)).await;
        let (epoch, freeze) = attacker.freeze().await.unwrap();
        let request = signed(attacker.testbed.request(freeze.digest, "disease"));
        let mut revealed = Vec::new();
        for _ in 0..2 {
            let scan = attacker.send_scan(freeze, request.clone());
            let plan = attacker.plan(epoch, scan).await.unwrap();
            take_plaintexts();
            let row = attacker.run(epoch, plan.batch(COMMON)).await.unwrap().row();
            revealed.push((row, plaintexts_of(&take_plaintexts(), 0, true)));
        }
        assert_eq!(revealed[0], revealed[1]);

        attacker.testbed.write_phenotypes("b", |text| text.replacen("\t0\n", "\t1.0\n", 1));
        let scan = attacker.send_scan(freeze, request);
        let plan: cofit_protocol::Plan =
            attacker.run(epoch, Job::Plan { scan }).await.unwrap().decode();
        assert!(matches!(plan.verdict, cofit_protocol::Verdict::Refused(_)));
    });
}
