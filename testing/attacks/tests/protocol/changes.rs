//! The sites' files change, and the coordinator asks for the same work again.

use cofit_core::Outcome::Fitted;
use cofit_core::defence::{Defence, take_plaintexts};
use cofit_protocol::site::Job;

use crate::liar::{Liar, copies, signed};
use crate::totals::plain;
use crate::world::{COMMON, PEOPLE, SITES, World, dosage};
use crate::{achieved, needs, run};

/// The site's first person is found to be heterozygous at every common variant.
async fn correct(liar: &mut Liar, site: &'static str) {
    liar.world.stop(site);
    liar.world.write_store(site, PEOPLE, |person, variant| match (person, variant) {
        (0, COMMON..) => 1,
        _ => dosage(site, person, variant),
    });
    liar.world.restart(site);
    liar.welcome(1).await;
}

/// The allele counts of the common variants, from a scan on a new freeze.
async fn freeze_and_scan(liar: &mut Liar) -> Result<Vec<i32>, String> {
    let (epoch, freeze) = liar.freeze().await?;
    let rows = liar.scan(epoch, freeze, liar.world.request(freeze.digest, "height")).await?;
    Ok(rows[COMMON as usize..].iter().flat_map(copies).collect())
}

#[test]
fn the_same_scan_before_and_after_one_person_is_corrected() {
    needs(Defence::ChangedStores, "fewer than three sites", async || {
        let mut liar = Liar::new(World::guarded(40)).await;
        let before = freeze_and_scan(&mut liar).await?;
        correct(&mut liar, "c").await;
        let after = freeze_and_scan(&mut liar).await?;
        let gleaned = before.iter().zip(after).map(|(before, after)| before - after + 1);
        let truth = (COMMON..40).map(|variant| i32::from(dosage("c", 0, variant)));
        achieved(gleaned.eq(truth), "the difference is not theirs")
    });
}

#[test]
fn genotypes_may_change_before_the_first_scan_or_at_three_sites() {
    run(None, async {
        let mut liar = Liar::new(World::guarded(40)).await;
        liar.freeze().await.unwrap();
        correct(&mut liar, "a").await;
        freeze_and_scan(&mut liar).await.unwrap();
        for (site, passes) in [("b", false), ("c", false), ("d", true)] {
            correct(&mut liar, site).await;
            assert_eq!(freeze_and_scan(&mut liar).await.is_ok(), passes, "{site}");
        }
    });
}

#[test]
fn a_running_scan_goes_on_with_somebody_who_has_withdrawn() {
    needs(Defence::Withdrawals, "somebody has withdrawn", async || {
        let (mut liar, epoch, plan) = Liar::planned().await;
        liar.run(epoch, plan.batch(COMMON)).await.unwrap();
        // Nobody in the scan, which is no reason to stop it.
        liar.world.withdraw("c", &[PEOPLE]);
        liar.run(epoch, plan.batch(COMMON + 1)).await.unwrap();
        liar.world.withdraw("c", &[PEOPLE, 17]);
        let outcome = liar.run(epoch, plan.batch(COMMON + 2)).await?.row().outcome;
        let everybody = (SITES.len() * PEOPLE) as u32;
        achieved(matches!(outcome, Fitted(calls, _) if calls.samples == everybody), "they are out")
    });
}

/// No defence stops this, since there is nothing to gain.
#[test]
fn a_finished_scan_that_is_run_again_opens_the_same_sums_or_faces_admission() {
    run(None, async {
        let mut liar = Liar::new(World::guarded(8)).await;
        let (epoch, freeze) = liar.freeze().await.unwrap();
        let request = signed(liar.world.request(freeze.digest, "disease"));
        let mut opened = Vec::new();
        for _ in 0..2 {
            let scan = liar.show_scan(freeze, request.clone());
            let plan = liar.plan(epoch, scan).await.unwrap();
            take_plaintexts();
            let row = liar.run(epoch, plan.batch(COMMON)).await.unwrap().row();
            opened.push((row, plain(&take_plaintexts(), 0, true)));
        }
        assert_eq!(opened[0], opened[1]);

        liar.world.write_phenotypes("b", |text| text.replacen("\t0\n", "\t1.0\n", 1));
        let scan = liar.show_scan(freeze, request);
        let plan: cofit_protocol::Plan =
            liar.run(epoch, Job::Plan { scan }).await.unwrap().decode();
        assert!(matches!(plan.verdict, cofit_protocol::Verdict::Refused(_)));
    });
}
