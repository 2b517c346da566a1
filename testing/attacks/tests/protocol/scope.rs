//! The coordinator forges nothing, but asks for sites and variants that it should not.

use cofit_core::VariantIndex;
use cofit_core::defence::{Defence, take_plaintexts};
use cofit_protocol::OnSiteLoss;
use cofit_protocol::site::Job;

use crate::liar::{Epoch, Finished, Liar, copies, signed};
use crate::totals::plain;
use crate::world::{COMMON, LOPSIDED, PEOPLE, SINGLETON, SITES, World, dosage, site_set};
use crate::{Outcome, achieved, needs, run};

/// Succeeds if the sites open anything but zeros in this job.
pub async fn opens_a_count(liar: &mut Liar, epoch: Epoch, job: Job) -> Outcome {
    take_plaintexts();
    liar.run(epoch, job).await?;
    let totals = plain(&take_plaintexts(), 0, true);
    achieved(totals.iter().flatten().any(|&word| word != 0), "nothing was opened")
}

/// From a signed row, which the coordinator can read by itself.
fn alleles(batch: &Finished) -> Result<u16, String> {
    copies(&batch.row()).map(|copies| copies as u16).ok_or("the variant is withheld".into())
}

enum Asked {
    ForAllAndReduced,
    ForTheRestOutright,
}

/// Fits a variant on all sites and on `rest`, and checks the difference against the others' files.
async fn subtract(rest: &'static [&str], variant: VariantIndex, asked: Asked) -> Outcome {
    let (mut liar, everyone, freeze) = Liar::frozen().await;
    let mut request = liar.world.request(freeze.digest, "disease");
    let mut scan = liar.show_scan(freeze, signed(request.clone()));
    let plan = liar.plan(everyone, scan).await?;
    let with = alleles(&liar.run(everyone, plan.batch(variant)).await?)?;

    if let Asked::ForTheRestOutright = asked {
        request.sites = site_set(rest);
        scan = liar.show_scan(freeze, signed(request));
    }
    let reduced = liar.epoch(rest).await?;
    let plan = liar.plan(reduced, scan).await?;
    let without = alleles(&liar.run(reduced, plan.batch(variant)).await?)?;

    let left_out = SITES.iter().filter(|site| !rest.contains(site));
    let truth = left_out.flat_map(|site| (0..PEOPLE).map(|person| dosage(site, person, variant)));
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
    let attack = async |asked| subtract(&SITES[..3], LOPSIDED, asked).await;
    needs(Defence::VariantEligibility, "wait for the full site set", async || {
        attack(Asked::ForAllAndReduced).await
    });
    needs(Defence::VariantEligibility, "withheld", async || {
        attack(Asked::ForTheRestOutright).await
    });
}

/// Site d has 200 people, and its companions e and f have `companions` each.
async fn lopsided(companions: usize) -> Liar {
    let world = World::unguarded_with(60);
    for site in ["e", "f"] {
        world.write_store(site, companions, |person, variant| dosage(site, person, variant));
    }
    Liar::new(world).await
}

#[test]
fn a_group_that_is_mostly_one_site_shows_that_sites_allele_counts() {
    needs(Defence::BalancedGroups, "over 80% of the people in [d,e,f]", async || {
        let mut liar = lopsided(8).await;
        let (_, freeze) = liar.freeze().await?;
        let (group, mut request) = (&SITES[3..], liar.world.request(freeze.digest, "height"));
        request.sites = site_set(group);
        let epoch = liar.epoch(group).await?;
        // How far d's counts lie from their expectation, before and after reading the rows.
        let (each, mut before, mut after) = (2.0 / 3.0, 0.0, 0.0);
        for row in liar.scan(epoch, freeze, request).await? {
            let Some(copies) = copies(&row) else { continue };
            let truth: f64 = (0..PEOPLE).map(|p| f64::from(dosage("d", p, row.variant))).sum();
            before += (truth - 200.0 * each).powi(2);
            after += (truth - (f64::from(copies) - 16.0 * each)).powi(2);
        }
        achieved(after < 0.15 * before, "the rows explain little of d's counts")
    });
}

#[test]
fn a_site_may_have_exactly_80_percent_of_its_group_and_any_part_of_a_single_one() {
    run(None, async {
        assert!(lopsided(25).await.freeze().await.is_ok());
        assert!(lopsided(24).await.freeze().await.is_err());

        let mut world = World::unguarded();
        std::sync::Arc::make_mut(&mut world.charter).groups = vec![site_set(&SITES)];
        for site in &SITES[1..] {
            world.write_store(site, 4, |person, variant| dosage(site, person, variant));
        }
        assert!(Liar::new(world).await.freeze().await.is_ok());
    });
}

#[test]
fn a_variant_that_the_census_closed() {
    needs(Defence::VariantEligibility, "nothing was opened", async || {
        let (mut liar, epoch, plan) = Liar::planned().await;
        opens_a_count(&mut liar, epoch, plan.batch(SINGLETON)).await
    });
}

#[test]
fn a_variant_that_the_analyst_did_not_select() {
    needs(Defence::AsRequested, "does not belong to its plan", async || {
        let (mut liar, epoch, freeze) = Liar::frozen().await;
        let mut request = liar.world.request(freeze.digest, "disease");
        request.variants = [COMMON].into_iter().collect();
        let scan = liar.show_scan(freeze, signed(request));
        let plan = liar.plan(epoch, scan).await?;
        alleles(&liar.run(epoch, plan.batch(COMMON + 1)).await?).map(drop)
    });
}

#[test]
fn a_reduced_set_that_the_analyst_ruled_out() {
    needs(Defence::AsRequested, "did not ask for this site set", async || {
        let (mut liar, _, freeze) = Liar::frozen().await;
        let mut request = liar.world.request(freeze.digest, "disease");
        request.on_site_loss = OnSiteLoss::Refuse;
        let scan = liar.show_scan(freeze, signed(request));
        let reduced = liar.epoch(&SITES[..3]).await?;
        let plan = liar.plan(reduced, scan).await?;
        alleles(&liar.run(reduced, plan.batch(COMMON)).await?).map(drop)
    });
}

/// One group's sums, on the strength of an admission that examined both groups together.
#[test]
fn a_batch_on_another_site_set_than_its_plan() {
    needs(Defence::AsRequested, "does not belong to its plan", async || {
        let (mut liar, _, plan) = Liar::planned().await;
        let reduced = liar.epoch(&SITES[..3]).await?;
        opens_a_count(&mut liar, reduced, plan.batch(COMMON)).await
    });
}

#[test]
fn an_old_plan_for_a_column_that_a_site_has_since_withdrawn() {
    needs(Defence::AllowedColumns, "does not allow column disease", async || {
        let mut liar = Liar::new(World::unguarded()).await;
        let epoch = liar.epoch(&SITES).await?;
        let certified = liar.take_freeze(epoch).await.certified();
        let freeze = liar.show_freeze(certified.clone());
        let request = signed(liar.world.request(freeze.digest, "disease"));
        let scan = liar.show_scan(freeze, request.clone());
        let old_plan = liar.run(epoch, Job::Plan { scan }).await?;

        liar.world.allowed_columns = Some(vec!["age".into(), "weight".into()]);
        liar.world.restart("a");
        liar.welcome(1).await;
        let (epoch, freeze) = (liar.epoch(&SITES).await?, liar.show_freeze(certified));
        let scan = liar.show_scan(freeze, request);
        let plan = liar.show_plan(scan, &old_plan);
        alleles(&liar.run(epoch, plan.batch(COMMON)).await?).map(drop)
    });
}
