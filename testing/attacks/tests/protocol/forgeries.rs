//! The coordinator edits what analysts and sites have signed.

use std::sync::Arc;
use std::time::Duration;

use cofit_core::LedgerPosition;
use cofit_core::Outcome::Fitted;
use cofit_core::defence::Defence;
use cofit_core::sum::local_sums;
use cofit_disclosure::{Consortium, VariantCounts, take_census};
use cofit_protocol::site::{Job, ToSite};
use cofit_protocol::{Freeze, Plan, Signed, Verdict};
use futures::future::join_all;
use tokio::time::sleep;

use crate::liar::{Finished, Liar, signed};
use crate::scope::opens_a_count;
use crate::world::{COMMON, PEOPLE, SINGLETON, SITES, World, identity};
use crate::{achieved, needs, run};

#[test]
fn a_scan_that_no_analyst_asked_for() {
    needs(Defence::SignedRequests, "not signed by an analyst", async || {
        let (mut liar, epoch, freeze) = Liar::frozen().await;
        let mut request = signed(liar.world.request(freeze.digest, "disease"));
        request.body.analysis.phenotype = "height".into();
        let scan = liar.show_scan(freeze, request);
        let plan = liar.plan(epoch, scan).await?;
        let row = liar.run(epoch, plan.batch(COMMON)).await?.row();
        achieved(matches!(row.outcome, Fitted(..)), "no estimate")
    });
}

#[test]
fn a_freeze_that_no_analyst_asked_for() {
    needs(Defence::SignedRequests, "not signed by an analyst", async || {
        let (mut liar, epoch, _) = Liar::frozen().await;
        let mut request = liar.freeze_request();
        request.body.nonce = [1; 16];
        liar.run(epoch, Job::Freeze(Box::new(request))).await.map(drop)
    });
}

/// The null model holds the coefficients that every variant's first round is evaluated at.
#[test]
fn a_plan_with_a_null_model_of_the_coordinators_choosing() {
    needs(Defence::SignedRecords, "a record was altered", async || {
        let (mut liar, epoch, freeze) = Liar::frozen().await;
        let request = liar.world.request(freeze.digest, "disease");
        let mut swapped = request.clone();
        swapped.analysis.covariates[0] = "height".into();
        let [scan, other] =
            [request, swapped].map(|request| liar.show_scan(freeze, signed(request)));
        let honest = liar.run(epoch, Job::Plan { scan }).await?;
        let other: Plan = liar.run(epoch, Job::Plan { scan: other }).await?.decode();

        let mut forged: Plan = honest.decode();
        let (Verdict::Admitted(ours), Verdict::Admitted(theirs)) =
            (&mut forged.verdict, other.verdict)
        else {
            panic!("both are admitted")
        };
        ours.null_model = theirs.null_model;
        let forged = Finished { record: postcard::to_stdvec(&forged).unwrap(), ..honest };
        let plan = liar.show_plan(scan, &forged);
        let ticket = liar.start(epoch, plan.batch(COMMON));
        liar.hear("a", ticket).await.map(drop)
    });
}

/// The analyst pins whichever freeze the coordinator names, so only the sites' signatures guard it.
#[test]
fn a_freeze_whose_census_opens_every_variant() {
    needs(Defence::SignedRecords, "a record was altered", async || {
        let mut liar = Liar::new(World::unguarded()).await;
        let epoch = liar.epoch(&SITES).await?;
        let honest = liar.take_freeze(epoch).await;
        let mut forged: Freeze = honest.decode();
        let (charter, sites) = (&liar.world.charter, &forged.sites);
        let carried = VariantCounts { present: true, carriers: 100, missing: 0 };
        let counts = vec![carried; forged.eligibility.variants() as usize];
        let censuses =
            local_sums(sites.len()).into_iter().zip(sites.iter()).map(async |(mut sum, me)| {
                let consortium =
                    Consortium { rules: &charter.rules, groups: &charter.groups, sites, me };
                take_census(&consortium, PEOPLE as u32, &counts, &mut sum).await
            });
        forged.eligibility = join_all(censuses).await.remove(0);

        let forged = Finished { record: postcard::to_stdvec(&forged).unwrap(), ..honest };
        let freeze = liar.show_freeze(forged.certified());
        let scan = liar.show_scan(freeze, signed(liar.world.request(freeze.digest, "disease")));
        let plan = liar.plan(epoch, scan).await?;
        opens_a_count(&mut liar, epoch, plan.batch(SINGLETON)).await
    });
}

/// This cannot be told from a ledger that has lost entries, so the others must stop. They name the
/// signer, and start again once the charter no longer has its key.
#[test]
fn a_made_up_ledger_position_stops_the_ledger_until_its_signer_is_revoked() {
    run(None, async {
        let (mut world, thief) = (World::unguarded(), identity("stolen"));
        Arc::make_mut(&mut world.charter).coordinators[0].former_keys.push(thief.public());
        let liar = Liar::new(world).await;
        let position = LedgerPosition { sequence: u64::MAX, ..LedgerPosition::default() };
        liar.tell(&SITES, &ToSite::Witness(Signed::new(position, &thief)));
        sleep(Duration::from_secs(1)).await;
        let mut world = liar.into_world();

        let coordinator = world.honest_coordinator();
        let stopped = world.analyst("analyst").freeze(&world.list).await.err().unwrap().to_string();
        assert!(stopped.contains(&thief.public().to_string()), "{stopped}");

        drop(coordinator);
        Arc::make_mut(&mut world.charter).coordinators[0].former_keys.clear();
        SITES.into_iter().for_each(|site| world.start(site));
        let _coordinator = world.honest_coordinator();
        world.analyst("analyst").freeze(&world.list).await.unwrap();
    });
}
