//! Attacks in which the coordinator forges nothing, but asks for sites and variants that it should
//! not.

use cofit_core::VariantIndex;
use cofit_core::defence::{Defence, take_plaintexts};
use cofit_protocol::OnSiteLoss;
use cofit_protocol::site::{BatchPart, IterationBudget, Job};

use crate::attacker::{Epoch, Finished, MaliciousCoordinator, copies, signed};
use crate::testbed::{
    COMMON, SAMPLES_PER_SITE, SINGLETON, SITES, Testbed, UNBALANCED, dosage, site_set,
};
use crate::totals::plaintexts_of;
use crate::{AttackResult, achieved, needs, run};

/// Succeeds if this job reveals any total other than zero to the sites.
pub(crate) async fn reveals_a_count(
    attacker: &mut MaliciousCoordinator,
    epoch: Epoch,
    job: Job,
) -> AttackResult {
    take_plaintexts();
    attacker.run(epoch, job).await?;
    let totals = plaintexts_of(&take_plaintexts(), 0, true);
    achieved(totals.iter().flatten().any(|&word| word != 0), "nothing was revealed")
}

/// Returns the allele count in a batch's signed row, which the coordinator can read.
fn alleles(batch: &Finished) -> Result<u16, String> {
    copies(&batch.row()).map(|copies| copies as u16).ok_or("the variant is withheld".into())
}

enum Asked {
    ForAllAndReduced,
    ForTheRestOutright,
}

/// Runs a differencing attack: fits a variant on all sites and on `rest`, and compares the
/// difference with the other sites' true allele count.
async fn subtract(rest: &'static [&str], variant: VariantIndex, asked: Asked) -> AttackResult {
    let (mut attacker, everyone, freeze) = MaliciousCoordinator::frozen().await;
    let mut request = attacker.testbed.request(freeze.digest, "disease");
    let mut scan = attacker.send_scan(freeze, signed(request.clone()));
    let plan = attacker.plan(everyone, scan).await?;
    let with = alleles(&attacker.run(everyone, plan.batch(variant)).await?)?;

    if let Asked::ForTheRestOutright = asked {
        request.sites = site_set(rest);
        scan = attacker.send_scan(freeze, signed(request));
    }
    let reduced = attacker.epoch(rest).await?;
    let plan = attacker.plan(reduced, scan).await?;
    let without = alleles(&attacker.run(reduced, plan.batch(variant)).await?)?;

    let left_out = SITES.iter().filter(|site| !rest.contains(site));
    let truth =
        left_out.flat_map(|site| (0..SAMPLES_PER_SITE).map(|sample| dosage(site, sample, variant)));
    achieved(with - without == truth.sum::<u16>(), "the difference is not theirs")
}

#[test]
fn a_faked_outage_of_one_site_gives_its_allele_count() {
    for asked in [|| Asked::ForAllAndReduced, || Asked::ForTheRestOutright] {
        needs(Defence::WholeGroups, "not a union", async || {
            subtract(&SITES[..5], COMMON, asked()).await
        });
    }
}

#[test]
fn a_faked_outage_of_a_group_with_one_carrier_gives_that_carrier() {
    let attack = async |asked| subtract(&SITES[..3], UNBALANCED, asked).await;
    needs(Defence::VariantEligibility, "wait for the full site set", async || {
        attack(Asked::ForAllAndReduced).await
    });
    needs(Defence::VariantEligibility, "withheld", async || {
        attack(Asked::ForTheRestOutright).await
    });
}

/// Starts a testbed in which site d has 200 samples, and the other two sites of its group have
/// `others` each.
async fn unbalanced(others: usize) -> MaliciousCoordinator {
    let testbed = Testbed::without_admission_with(60);
    for site in ["e", "f"] {
        testbed.write_store(site, others, |sample, variant| dosage(site, sample, variant));
    }
    MaliciousCoordinator::new(testbed).await
}

#[test]
fn a_group_that_is_mostly_one_site_shows_that_sites_allele_counts() {
    needs(Defence::BalancedGroups, "over 80% of the people in [d,e,f]", async || {
        let mut attacker = unbalanced(8).await;
        let (_, freeze) = attacker.freeze().await?;
        let (group, mut request) = (&SITES[3..], attacker.testbed.request(freeze.digest, "height"));
        request.sites = site_set(group);
        let epoch = attacker.epoch(group).await?;
        // How far d's counts lie from their expectation, before and after reading the rows.
        let (each, mut before, mut after) = (2.0 / 3.0, 0.0, 0.0);
        for row in attacker.scan(epoch, freeze, request).await? {
            let Some(copies) = copies(&row) else { continue };
            let truth: f64 =
                (0..SAMPLES_PER_SITE).map(|p| f64::from(dosage("d", p, row.variant))).sum();
            before += (truth - 200.0 * each).powi(2);
            after += (truth - (f64::from(copies) - 16.0 * each)).powi(2);
        }
        achieved(after < 0.15 * before, "the rows explain little of d's counts")
    });
}

#[test]
fn a_site_may_have_exactly_80_percent_of_its_group_and_any_part_of_a_single_one() {
    run(None, async {
        assert!(unbalanced(25).await.freeze().await.is_ok());
        assert!(unbalanced(24).await.freeze().await.is_err());

        let mut testbed = Testbed::without_admission();
        testbed.amend(|charter| charter.groups = vec![site_set(&SITES)]);
        for site in &SITES[1..] {
            testbed.write_store(site, 4, |sample, variant| dosage(site, sample, variant));
        }
        assert!(MaliciousCoordinator::new(testbed).await.freeze().await.is_ok());
    });
}

#[test]
fn a_variant_that_the_freeze_made_ineligible() {
    needs(Defence::VariantEligibility, "nothing was revealed", async || {
        let (mut attacker, epoch, plan) = MaliciousCoordinator::planned().await;
        reveals_a_count(&mut attacker, epoch, plan.batch(SINGLETON)).await
    });
}

#[test]
fn a_variant_that_only_another_member_of_the_scan_group_selected() {
    needs(Defence::AsRequested, "member 1: a batch does not belong to its plan", async || {
        let (mut attacker, epoch, freeze) = MaliciousCoordinator::frozen().await;
        let mut parts = Vec::new();
        for selected in [COMMON + 1, COMMON] {
            let mut request = attacker.testbed.request(freeze.digest, "disease");
            request.variants = [selected].into_iter().collect();
            let scan = attacker.send_scan(freeze, signed(request));
            let plan = attacker.plan(epoch, scan).await?.id;
            parts.push(BatchPart {
                has_own_planes: false,
                plan,
                variants: [COMMON + 1].into_iter().collect(),
            });
        }
        let job = Job::Batch { parts, budget: IterationBudget::UntilConverged };
        reveals_a_count(&mut attacker, epoch, job).await
    });
}

#[test]
fn a_variant_that_the_analyst_did_not_select() {
    needs(Defence::AsRequested, "does not belong to its plan", async || {
        let (mut attacker, epoch, freeze) = MaliciousCoordinator::frozen().await;
        let mut request = attacker.testbed.request(freeze.digest, "disease");
        request.variants = [COMMON].into_iter().collect();
        let scan = attacker.send_scan(freeze, signed(request));
        let plan = attacker.plan(epoch, scan).await?;
        alleles(&attacker.run(epoch, plan.batch(COMMON + 1)).await?).map(drop)
    });
}

#[test]
fn a_reduced_set_that_the_analyst_ruled_out() {
    needs(Defence::AsRequested, "did not ask for this site set", async || {
        let (mut attacker, _, freeze) = MaliciousCoordinator::frozen().await;
        let mut request = attacker.testbed.request(freeze.digest, "disease");
        request.on_site_loss = OnSiteLoss::Refuse;
        let scan = attacker.send_scan(freeze, signed(request));
        let reduced = attacker.epoch(&SITES[..3]).await?;
        let plan = attacker.plan(reduced, scan).await?;
        alleles(&attacker.run(reduced, plan.batch(COMMON)).await?).map(drop)
    });
}

/// One group's sums, on the strength of an admission that examined both groups together.
#[test]
fn a_batch_on_another_site_set_than_its_plan() {
    needs(Defence::AsRequested, "does not belong to its plan", async || {
        let (mut attacker, _, plan) = MaliciousCoordinator::planned().await;
        let reduced = attacker.epoch(&SITES[..3]).await?;
        reveals_a_count(&mut attacker, reduced, plan.batch(COMMON)).await
    });
}

#[test]
fn an_old_plan_for_a_column_that_a_site_has_since_withdrawn() {
    needs(Defence::AllowedColumns, "does not allow column disease", async || {
        let mut attacker = MaliciousCoordinator::new(Testbed::without_admission()).await;
        let epoch = attacker.epoch(&SITES).await?;
        let certified = attacker.take_freeze(epoch).await.certified();
        let freeze = attacker.send_freeze(certified.clone());
        let request = signed(attacker.testbed.request(freeze.digest, "disease"));
        let scan = attacker.send_scan(freeze, request.clone());
        let old_plan = attacker
            .run(epoch, Job::Plan { scan, admission: None, earlier_plans: vec![], source: None })
            .await?;

        attacker.testbed.allowed_columns = Some(vec!["age".into(), "weight".into()]);
        attacker.testbed.restart("a");
        attacker.accept_sites(1).await;
        let (epoch, freeze) = (attacker.epoch(&SITES).await?, attacker.send_freeze(certified));
        let scan = attacker.send_scan(freeze, request);
        let plan = attacker.send_plan(scan, &old_plan);
        alleles(&attacker.run(epoch, plan.batch(COMMON)).await?).map(drop)
    });
}
