//! The coordinator goes for the masks themselves.

use cofit_core::Digest;
use cofit_core::defence::{Defence, take_plaintexts};
use cofit_masking::{Contribution, KeyExchange, Masked};
use cofit_protocol::site::{IterationBudget, Job, Reply, ToSite, epoch_context};

use crate::liar::{Epoch, Liar, add, limbs, signed};
use crate::totals::{minus, plain};
use crate::world::{COMMON, SITES, identity, site_set};
use crate::{Outcome, achieved, needs, run};

/// The victim's five peers are all the coordinator, which adds zeros and opens the total.
#[test]
fn forged_keys_put_one_site_in_an_epoch_alone() {
    needs(Defence::SignedOffers, "not signed by that site", async || {
        let (mut liar, _, plan) = Liar::planned().await;
        let (victim, ticket) = (5, liar.next_ticket());
        let context = epoch_context(&liar.world.charter, &site_set(&SITES));
        let (puppets, mut offers): (Vec<_>, Vec<_>) =
            (0..victim).map(|_| KeyExchange::begin(&identity("coordinator"), context)).unzip();
        offers.push(liar.offer(SITES[victim], ticket, &SITES).await?);
        liar.tell(&SITES[victim..], &ToSite::Offers(ticket, offers.clone()));
        if Defence::SignedOffers.is_enabled() {
            return liar.hear(SITES[victim], ticket).await.map(drop);
        }

        let members = SITES.map(|site| identity(site).public());
        let pair = |(site_index, puppet): (_, KeyExchange)| {
            puppet.pair(site_index, &members, &offers).unwrap()
        };
        let mut puppets: Vec<_> = puppets.into_iter().enumerate().map(pair).collect();
        let sealed = puppets[0].seal_group_key();
        liar.tell(&SITES[victim..], &ToSite::GroupKey(ticket, sealed[victim].clone()));
        take_plaintexts();
        let job = liar.start(Epoch { ticket, sites: &SITES[victim..] }, plan.batch(COMMON));
        let Reply::Upload { masked, .. } = liar.hear(SITES[victim], job).await? else {
            panic!("not an upload")
        };
        let secret = plain(&take_plaintexts(), victim, false).remove(0);

        let subject = Digest::of(
            "cofit batch job",
            &(plan.digest, vec![COMMON], IterationBudget::UntilConverged),
        );
        let (mut uploads, mut last) = (vec![masked], None);
        for (puppet, key) in puppets.into_iter().zip(&sealed) {
            let rounds = last.insert(puppet.finish(key).unwrap().start_job(job, subject).unwrap());
            uploads.push(rounds.mask(Contribution::Words(vec![0; secret.len()])));
        }
        let opened = last.unwrap().unmask(&add(&uploads)).map_err(|e| e.to_string())?;
        achieved(opened == Contribution::Words(secret.iter().map(|&w| w as i64).collect()), "noise")
    });
}

/// Half of the sites are told that the others are lost. Even with the offers unchecked nothing
/// opens, since the epoch's id, and so every key, depends on the site set that a site was told.
#[test]
fn different_site_sets_for_different_sites_make_no_epoch() {
    let attack = async || -> Outcome {
        let (mut liar, ..) = Liar::frozen().await;
        let (ticket, mut offers) = (liar.next_ticket(), Vec::new());
        for (site_index, site) in SITES.into_iter().enumerate() {
            offers.push(
                liar.offer(site, ticket, if site_index < 3 { &SITES[..3] } else { &SITES }).await?,
            );
        }
        liar.tell(&SITES[..3], &ToSite::Offers(ticket, offers[..3].to_vec()));
        liar.tell(&SITES[3..], &ToSite::Offers(ticket, offers));
        let Reply::GroupKeys(sealed) = liar.hear("a", ticket).await? else { panic!("not a deal") };
        liar.tell(&["d"], &ToSite::GroupKey(ticket, sealed[0].clone()));
        liar.hear("d", ticket).await.map(drop)
    };
    assert!(run(None, attack()).unwrap_err().contains("not signed by that site"));
    assert!(run(Some(Defence::SignedOffers), attack()).unwrap_err().contains("not sealed for"));
}

enum Repeat {
    InTheSameEpoch,
    AfterARestart,
}

/// The same job under the same ticket, after the victim has edited a phenotype. If the masks are
/// the same too, the difference of its uploads is the difference of its data.
async fn reuse_masks(repeat: Repeat) -> Outcome {
    let (mut liar, mut epoch, freeze) = Liar::frozen().await;
    let request = signed(liar.world.request(freeze.digest, "disease"));
    let mut scan = liar.show_scan(freeze, request.clone());
    let attempt = async |liar: &mut Liar, epoch, scan| {
        liar.ticket = 100;
        take_plaintexts();
        liar.run(epoch, Job::Plan { scan }).await?;
        let victims = |round: &Vec<Masked>| limbs(&round[1]);
        let uploads = liar.uploads.iter().map(victims);
        Ok::<Vec<_>, String>(uploads.zip(plain(&take_plaintexts(), 1, false)).collect())
    };
    let before = attempt(&mut liar, epoch, scan).await?;

    liar.world.write_phenotypes("b", |text| text.replacen("\t0\n", "\t7\n", 1));
    if let Repeat::AfterARestart = repeat {
        liar.world.restart("b");
        liar.welcome(1).await;
        liar.ticket = 50;
        epoch = liar.epoch(&SITES).await?;
        let freeze = liar.take_freeze(epoch).await;
        let freeze = liar.show_freeze(freeze.certified());
        scan = liar.show_scan(freeze, request);
    }
    let after = attempt(&mut liar, epoch, scan).await?;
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
fn a_repeated_ticket_invites_mask_reuse() {
    needs(Defence::IncreasingJobIds, "may have been used", async || {
        reuse_masks(Repeat::InTheSameEpoch).await
    });
}
