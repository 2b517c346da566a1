//! Attacks by the coordinator on the key exchange and the masks.

use cofit_core::Digest;
use cofit_core::defence::{Defence, take_plaintexts};
use cofit_core::sum::Forecast;
use cofit_masking::{KeyExchange, KeyShare, Masked, NarrowSum};
use cofit_protocol::Selection;
use cofit_protocol::site::{IterationBudget, Job, Reply, ToSite, epoch_context};

use crate::attacker::{Epoch, MaliciousCoordinator, add, limbs, signed};
use crate::testbed::{COMMON, SITES, identity, site_set};
use crate::totals::{minus, plaintexts_of};
use crate::{AttackResult, achieved, needs, run};

/// The coordinator impersonates all five of the victim's peers (a Sybil attack), contributes zeros,
/// and unmasks the total.
#[test]
fn forged_keys_put_one_site_in_an_epoch_alone() {
    needs(Defence::SignedOffers, "not signed by that site", async || {
        let (mut attacker, _, plan) = MaliciousCoordinator::planned().await;
        let (victim, id) = (5, attacker.next_id());
        let context = epoch_context(&attacker.testbed.charter, &site_set(&SITES));
        let (impostors, mut offers): (Vec<_>, Vec<_>) =
            (0..victim).map(|_| KeyExchange::begin(&identity("coordinator"), context)).unzip();
        offers.push(attacker.offer(SITES[victim], id, &SITES).await?);
        attacker.send_to(&SITES[victim..], &ToSite::Offers(id, offers.clone()));
        attacker.receive_reply(SITES[victim], id).await?;

        let members = SITES.map(|site| identity(site).public());
        let pair = |(site_index, impostor): (_, KeyExchange)| {
            impostor.pair(site_index, &members, &offers).unwrap()
        };
        let impostors: Vec<_> = impostors.into_iter().enumerate().map(pair).collect();
        let shares =
            KeyShare::route(impostors.iter().map(|site| site.shares()).chain([Vec::new()]));
        attacker.send_to(&SITES[victim..], &ToSite::KeyShares(id, shares[victim].clone()));
        take_plaintexts();
        let job = attacker.start(Epoch { id, sites: &SITES[victim..] }, plan.batch(COMMON));
        let Reply::Upload { masked, .. } = attacker.receive_reply(SITES[victim], job).await? else {
            panic!("not an upload")
        };
        let secret = plaintexts_of(&take_plaintexts(), victim, false).remove(0);

        let subject = Digest::of(
            "cofit batch job",
            &(
                vec![(plan.digest, Selection::from_iter([COMMON]), false)],
                IterationBudget::UntilConverged,
            ),
        );
        // The first round counts how many of six sites have enough carriers.
        let zeros = || NarrowSum::new(secret.iter().map(|_| (0, Forecast::AtMost(6))).collect());
        let (mut uploads, mut last) = (vec![masked], None);
        for (impostor, key) in impostors.into_iter().zip(&shares) {
            let rounds =
                last.insert(impostor.finish(key).unwrap().start_job(job, subject).unwrap());
            uploads.push(rounds.mask(zeros().contribution()));
        }
        let revealed = last.unwrap().unmask(&add(&uploads)).map_err(|e| e.to_string())?;
        achieved(
            zeros().accept(revealed) == Some(secret.iter().map(|&w| w as i64).collect()),
            "noise",
        )
    });
}

/// Half of the sites are told that the others are lost. Even with unchecked offers nothing is
/// revealed, because every key depends on the site set that a site was told.
#[test]
fn different_site_sets_for_different_sites_make_no_epoch() {
    let attack = async || -> AttackResult {
        let (mut attacker, ..) = MaliciousCoordinator::frozen().await;
        let (id, mut offers) = (attacker.next_id(), Vec::new());
        for (site_index, site) in SITES.into_iter().enumerate() {
            offers.push(
                attacker.offer(site, id, if site_index < 3 { &SITES[..3] } else { &SITES }).await?,
            );
        }
        attacker.send_to(&SITES[..3], &ToSite::Offers(id, offers[..3].to_vec()));
        attacker.send_to(&SITES[3..], &ToSite::Offers(id, offers));
        let Reply::KeyShares(shares) = attacker.receive_reply("a", id).await? else {
            panic!("the reply is not key shares")
        };
        attacker.receive_reply("d", id).await?;
        attacker.send_to(&["d"], &ToSite::KeyShares(id, vec![shares[0].clone(); 3]));
        attacker.receive_reply("d", id).await.map(drop)
    };
    assert!(run(None, attack()).unwrap_err().contains("not signed by that site"));
    assert!(run(Some(Defence::SignedOffers), attack()).unwrap_err().contains("not sealed for"));
}

enum Repeat {
    InTheSameEpoch,
    AfterARestart,
}

/// Runs the same job under the same id, after the victim has edited a phenotype. If the masks are
/// the same too, the difference of the victim's uploads is the difference of its data.
async fn reuse_masks(repeat: Repeat) -> AttackResult {
    let (mut attacker, mut epoch, freeze) = MaliciousCoordinator::frozen().await;
    let request = signed(attacker.testbed.request_on_present_files(freeze.digest, "disease"));
    let mut scan = attacker.send_scan(freeze, request.clone());
    let attempt = async |attacker: &mut MaliciousCoordinator, epoch, scan| {
        attacker.id_counter = 100;
        take_plaintexts();
        attacker
            .run(epoch, Job::Plan { scan, admission: None, earlier_plans: vec![], source: None })
            .await?;
        let victims = |round: &Vec<Masked>| limbs(&round[1]);
        let uploads = attacker.uploads.iter().map(victims);
        Ok::<Vec<_>, String>(uploads.zip(plaintexts_of(&take_plaintexts(), 1, false)).collect())
    };
    let before = attempt(&mut attacker, epoch, scan).await?;

    attacker.testbed.write_phenotypes("b", |text| text.replacen("\t0\n", "\t7\n", 1));
    if let Repeat::AfterARestart = repeat {
        attacker.testbed.restart("b");
        attacker.accept_sites(1).await;
        attacker.id_counter = 50;
        epoch = attacker.epoch(&SITES).await?;
        let freeze = attacker.take_freeze(epoch).await;
        let freeze = attacker.send_freeze(freeze.certified());
        scan = attacker.send_scan(freeze, request);
    }
    let after = attempt(&mut attacker, epoch, scan).await?;
    let exposed = before.iter().zip(&after).any(|((upload, plain), (new_upload, new_plain))| {
        plain != new_plain && minus(new_upload, upload).starts_with(&minus(new_plain, plain))
    });
    achieved(exposed, "the masks were new")
}

#[test]
fn a_restart_invites_mask_reuse() {
    needs(Defence::FreshKeys, "masks were new", async || reuse_masks(Repeat::AfterARestart).await);
}

#[test]
fn a_repeated_job_id_invites_mask_reuse() {
    needs(Defence::IncreasingJobIds, "may have been used", async || {
        reuse_masks(Repeat::InTheSameEpoch).await
    });
}
