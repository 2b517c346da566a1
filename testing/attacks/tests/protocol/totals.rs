//! The coordinator reads, alters, repeats and mixes totals.

use cofit_core::Outcome::Fitted;
use cofit_core::defence::{Defence, PlaintextVector, take_plaintexts};
use cofit_masking::Masked;
use cofit_protocol::site::ToSite;

use crate::liar::{Finished, Liar, add, limbs, signed, with_limbs};
use crate::world::{COMMON, RARE, SITES};
use crate::{Outcome, achieved, needs};

/// By round: what the site at this site index contributed, or the totals that it accepted.
pub fn plain(plaintexts: &[PlaintextVector], site_index: usize, is_total: bool) -> Vec<Vec<u64>> {
    let wanted = plaintexts
        .iter()
        .filter(|vector| vector.site_index == site_index && vector.is_total == is_total);
    wanted.map(|vector| vector.limbs.clone()).collect()
}

pub fn minus(a: &[u64], b: &[u64]) -> Vec<u64> {
    a.iter().zip(b).map(|(a, b)| a.wrapping_sub(*b)).collect()
}

fn shifted(total: Masked, word: usize, by: u64) -> Masked {
    with_limbs(&total, |limbs| limbs[word] = limbs[word].wrapping_add(by))
}

/// Adds honestly, but for one word of one round.
fn shift_in(round: usize, word: usize, by: u64) -> impl Fn(usize, &[Masked]) -> Masked {
    move |now, all| if now == round { shifted(add(all), word, by) } else { add(all) }
}

#[test]
fn the_coordinator_reads_the_carriers_of_a_withheld_variant() {
    needs(Defence::GroupMask, "noise", async || {
        let (mut liar, epoch, plan) = Liar::planned().await;
        take_plaintexts();
        liar.run(epoch, plan.batch(RARE)).await?;
        let carriers = &plain(&take_plaintexts(), 0, true)[0];
        achieved(limbs(&add(&liar.uploads[0])).starts_with(carriers), "the total is noise")
    });
}

#[test]
fn a_site_that_is_shown_the_uploads_reads_another_sites() {
    needs(Defence::PairMasks, "noise", async || {
        let (mut liar, epoch, plan) = Liar::planned().await;
        take_plaintexts();
        liar.run(epoch, plan.batch(COMMON)).await?;
        let plaintexts = take_plaintexts();
        // Seat 5 has opened the total, so it knows the pad that site index 0 added.
        let (total, victims) = (&plain(&plaintexts, 5, true)[0], &plain(&plaintexts, 0, false)[0]);
        let pad = minus(&limbs(&add(&liar.uploads[0])), total);
        achieved(minus(&limbs(&liar.uploads[0][0]), &pad) == *victims, "the upload is noise")
    });
}

/// Succeeds if a site goes on from a first total that is not the true one.
async fn pass_off(forge: impl Fn(&[Masked]) -> Masked) -> Outcome {
    let (mut liar, epoch, plan) = Liar::planned().await;
    take_plaintexts();
    liar.run(epoch, plan.batch(COMMON)).await?;
    let truth = plain(&take_plaintexts(), 0, true).remove(0);
    let ticket = liar.start(epoch, plan.batch(COMMON));
    let total = |round, uploads: &[Masked]| if round == 0 { forge(uploads) } else { add(uploads) };
    let ending = liar.relay(&SITES, ticket, total).await;
    match plain(&take_plaintexts(), 0, true).first() {
        Some(accepted) => achieved(*accepted != truth, "the total was true"),
        None => ending.map(drop),
    }
}

/// The check word has no key, so a liar simply clears it.
fn cancelled(total: Masked) -> Masked {
    with_limbs(&total, |limbs| *limbs.last_mut().unwrap() = 0)
}

#[test]
fn an_altered_total() {
    for by in [1, 1 << 63] {
        needs(Defence::Tag, "fails its tag", async || {
            pass_off(|all| shifted(add(all), 0, by)).await
        });
    }
}

#[test]
fn a_total_with_an_upload_twice() {
    let twice = |all: &[Masked]| cancelled(add(&[add(all), all[3].clone()]));
    needs(Defence::Tag, "fails its tag", async || pass_off(twice).await);
}

#[test]
fn a_total_with_an_upload_left_out() {
    needs(Defence::Tag, "fails its tag", async || pass_off(|all| cancelled(add(&all[..5]))).await);
}

#[test]
fn an_inflated_count_opens_the_gate() {
    needs(Defence::Tag, "fails its tag", async || {
        let (mut liar, epoch, plan) = Liar::planned().await;
        let ticket = liar.start(epoch, plan.batch(RARE));
        let row = liar.relay(&SITES, ticket, shift_in(0, 0, 9)).await?.row();
        achieved(matches!(row.outcome, Fitted(..)), "it is still withheld")
    });
}

/// The pad is additive, so even a blind coordinator can move a gradient by an amount that it picks,
/// and with it the coefficients at which every site next weighs its people.
#[test]
fn a_moved_total_steers_the_next_step() {
    needs(Defence::Tag, "fails its tag", async || {
        let (mut liar, epoch, plan) = Liar::planned().await;
        take_plaintexts();
        liar.run(epoch, plan.batch(COMMON)).await?;
        let honest = plain(&take_plaintexts(), 0, false);
        // The last round is evaluated where the total before it leads.
        let last = honest.len() - 1;
        for word in 0..honest[last - 1].len() {
            let ticket = liar.start(epoch, plan.batch(COMMON));
            liar.relay(&SITES, ticket, shift_in(last - 1, word, 1 << 44)).await?;
            let steered = plain(&take_plaintexts(), 0, false);
            if steered
                .get(last)
                .is_some_and(|sums| sums.len() == honest[last].len() && *sums != honest[last])
            {
                return Ok(());
            }
        }
        Err("the sites did not move".into())
    });
}

#[test]
fn sites_sign_an_estimate_that_the_coordinator_has_moved() {
    needs(Defence::Tag, "fails its tag", async || {
        let (mut liar, epoch, freeze) = Liar::frozen().await;
        let scan = liar.show_scan(freeze, signed(liar.world.request(freeze.digest, "height")));
        let plan = liar.plan(epoch, scan).await?;
        let beta = |batch: Finished| match batch.row().outcome {
            Fitted(_, estimate) => Some(estimate.beta),
            _ => None,
        };
        let truth = beta(liar.run(epoch, plan.batch(COMMON)).await?).unwrap();
        let last = liar.uploads.len() - 1;
        for word in 0..liar.uploads[last][0].words() {
            let ticket = liar.start(epoch, plan.batch(COMMON));
            let batch = liar.relay(&SITES, ticket, shift_in(last, word, 1 << 52)).await?;
            if beta(batch).is_some_and(|moved| (moved - truth).abs() > 1e-3) {
                return Ok(());
            }
        }
        Err("the estimate did not move".into())
    });
}

#[test]
fn replayed_totals_carry_one_site_through_a_job_alone() {
    needs(Defence::JobIdInHeader, "fails its tag", async || {
        let (mut liar, epoch, plan) = Liar::planned().await;
        liar.run(epoch, plan.batch(COMMON)).await?;
        let earlier = liar.uploads.clone();
        let ticket = liar.next_ticket();
        liar.tell(
            &["b"],
            &ToSite::Start { id: ticket, epoch: epoch.ticket, job: plan.batch(COMMON) },
        );
        liar.relay(&["b"], ticket, |round, _| add(&earlier[round])).await.map(drop)
    });
}

/// Only the victim is told another variant, so the total changes by the victim's own difference.
#[test]
fn different_jobs_for_different_sites_show_a_curious_site_one_sites_part() {
    needs(Defence::SubjectInHeader, "masks do not cancel", async || {
        let (mut liar, epoch, plan) = Liar::planned().await;
        take_plaintexts();
        liar.run(epoch, plan.batch(COMMON)).await?;
        let before = take_plaintexts();
        let ticket = liar.next_ticket();
        let start =
            |variant| ToSite::Start { id: ticket, epoch: epoch.ticket, job: plan.batch(variant) };
        liar.tell(&SITES[..1], &start(COMMON + 1));
        liar.tell(&SITES[1..], &start(COMMON));
        let ending = liar.relay(&SITES, ticket, |_, all| add(all)).await;
        let after = take_plaintexts();
        let changes = |site_index, is_total| {
            let rounds = plain(&after, site_index, is_total)
                .into_iter()
                .zip(plain(&before, site_index, is_total));
            rounds
                .map(|(after, before)| minus(&after, &before))
                .find(|change| change.iter().any(|&w| w != 0))
        };
        match changes(5, true) {
            Some(seen) => achieved(Some(seen) == changes(0, false), "it is not the victim's"),
            None => ending.and(Err("no total changed".into())),
        }
    });
}
