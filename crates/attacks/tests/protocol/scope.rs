//! The coordinator forges nothing, but asks for sites and variants that it should not.

use cofit_protocol::OnSiteLoss;
use cofit_protocol::site::Job;
use cofit_study::Outcome::Fitted;
use cofit_study::VariantIndex;
use cofit_study::defence::{Defence, take_overheard};

use crate::liar::{Epoch, Finished, Liar, signed};
use crate::totals::plain;
use crate::world::{COMMON, LOPSIDED, PEOPLE, SINGLETON, SITES, dosage, site_set};
use crate::{Outcome, achieved, needs};

/// Succeeds if the sites open anything but zeros in this job.
pub async fn opens_a_count(liar: &mut Liar, epoch: Epoch, job: Job) -> Outcome {
    take_overheard();
    liar.run(epoch, job).await?;
    let totals = plain(&take_overheard(), 0, true);
    achieved(totals.iter().flatten().any(|&word| word != 0), "nothing was opened")
}

/// From a signed row, which the coordinator can read by itself.
fn alleles(batch: &Finished) -> Result<u16, String> {
    match batch.row().outcome {
        Fitted(calls, _) => {
            Ok((2.0 * calls.alt_frequency * f64::from(calls.people)).round() as u16)
        }
        _ => Err("the variant is withheld".into()),
    }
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
    needs(Defence::Census, "wait for the full site set", async || {
        attack(Asked::ForAllAndReduced).await
    });
    needs(Defence::Census, "withheld", async || attack(Asked::ForTheRestOutright).await);
}

#[test]
fn a_variant_that_the_census_closed() {
    needs(Defence::Census, "nothing was opened", async || {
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
        let mut liar = Liar::new(crate::world::World::unguarded()).await;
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
