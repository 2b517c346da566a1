//! Attacks in which the coordinator reads, alters, replays and mixes totals.

use cofit_core::Outcome::Fitted;
use cofit_core::defence::{Defence, PlaintextVector, take_plaintexts};
use cofit_masking::Masked;
use cofit_protocol::site::{BatchPart, IterationBudget, Job, ToSite};

use crate::attacker::{Finished, MaliciousCoordinator, add, batch_job, limbs, signed, with_limbs};
use crate::testbed::{COMMON, RARE, SITES};
use crate::{AttackResult, achieved, needs, run};

/// Returns, for each round, what the site at `site_index` contributed, or with `is_total` the total
/// that it accepted.
pub(crate) fn plaintexts_of(
    plaintexts: &[PlaintextVector],
    site_index: usize,
    is_total: bool,
) -> Vec<Vec<u64>> {
    let wanted = plaintexts
        .iter()
        .filter(|vector| vector.site_index == site_index && vector.is_total == is_total);
    wanted.map(|vector| vector.limbs.clone()).collect()
}

pub(crate) fn minus(a: &[u64], b: &[u64]) -> Vec<u64> {
    a.iter().zip(b).map(|(a, b)| a.wrapping_sub(*b)).collect()
}

fn shifted(total: Masked, word: usize, by: u64) -> Masked {
    with_limbs(&total, |limbs| limbs[word] = limbs[word].wrapping_add(by))
}

/// Returns a function that adds uploads honestly, except that it shifts one word in one round.
fn shift_in(round: usize, word: usize, by: u64) -> impl Fn(usize, &[Masked]) -> Masked {
    move |now, all| if now == round { shifted(add(all), word, by) } else { add(all) }
}

/// The width of a count of the sites that have enough carriers, which are at most 6.
const COUNT_BITS: usize = 3;

/// The round that follows those of the carriers, the calls and the dosages.
const FIRST_FIT_ROUND: usize = 3;

/// Runs a batch of seven variants, and returns the first round's uploads and what the sites held.
async fn count_carriers() -> Result<(Vec<Masked>, Vec<PlaintextVector>), String> {
    let (mut attacker, epoch, plan) = MaliciousCoordinator::planned().await;
    take_plaintexts();
    attacker.run(epoch, batch_job(plan.id, RARE..8, IterationBudget::UntilConverged)).await?;
    Ok((attacker.uploads.swap_remove(0), take_plaintexts()))
}

/// Returns whether `read` equals `counts`, modulo their width.
fn are_counts(read: &[u64], counts: &[u64]) -> bool {
    counts.len() == 7 && minus(read, counts).iter().all(|error| error % (1 << COUNT_BITS) == 0)
}

/// Returns the fields of such a round. The bits above each belong to its neighbours.
fn fields(vector: &Masked) -> Vec<u64> {
    (0..7).map(|field| limbs(vector)[0] >> (field * COUNT_BITS)).collect()
}

#[test]
fn the_coordinator_reads_the_carriers_of_a_withheld_variant() {
    needs(Defence::GroupMask, "noise", async || {
        let (uploads, plaintexts) = count_carriers().await?;
        let carriers = &plaintexts_of(&plaintexts, 0, true)[0];
        achieved(are_counts(&fields(&add(&uploads)), carriers), "the total is noise")
    });
}

#[test]
fn a_site_that_is_shown_the_uploads_reads_another_sites() {
    needs(Defence::PairMasks, "noise", async || {
        let (uploads, plaintexts) = count_carriers().await?;
        // Site 5 has unmasked the total, so it knows the group mask that site 0 added.
        let (total, victims) =
            (&plaintexts_of(&plaintexts, 5, true)[0], &plaintexts_of(&plaintexts, 0, false)[0]);
        let group_mask = minus(&fields(&add(&uploads)), total);
        achieved(
            are_counts(&minus(&fields(&uploads[0]), &group_mask), victims),
            "the upload is noise",
        )
    });
}

/// Succeeds if a site accepts a first total that is not the true one.
async fn forge_first_total(forge: impl Fn(&[Masked]) -> Masked) -> AttackResult {
    let (mut attacker, epoch, plan) = MaliciousCoordinator::planned().await;
    take_plaintexts();
    let job = batch_job(plan.id, RARE..8, IterationBudget::UntilConverged);
    attacker.run(epoch, job.clone()).await?;
    let truth = plaintexts_of(&take_plaintexts(), 0, true).remove(0);
    let id = attacker.start(epoch, job);
    let total = |round, uploads: &[Masked]| if round == 0 { forge(uploads) } else { add(uploads) };
    let ending = attacker.relay(&SITES, id, total).await;
    match plaintexts_of(&take_plaintexts(), 0, true).first() {
        Some(accepted) => achieved(*accepted != truth, "the total was true"),
        None => ending.map(drop),
    }
}

/// Clears a total's check word, which an attacker can do because it involves no key.
fn cancelled(total: Masked) -> Masked {
    with_limbs(&total, |limbs| *limbs.last_mut().unwrap() = 0)
}

#[test]
fn an_altered_total() {
    for by in [1, 1 << (COUNT_BITS - 1)] {
        needs(Defence::Tag, "fails its tag", async || {
            forge_first_total(|all| shifted(add(all), 0, by)).await
        });
    }
}

/// A scan group's rounds hold counts, packed fields and full sums, of linear and logistic fits.
#[test]
fn every_total_of_a_scan_group_is_checked_at_both_ends() {
    let endings = async || {
        let (mut attacker, epoch, freeze) = MaliciousCoordinator::frozen().await;
        let mut parts = Vec::new();
        for phenotype in ["disease", "height"] {
            let request = signed(attacker.testbed.request(freeze.digest, phenotype));
            let scan = attacker.send_scan(freeze, request);
            let plan = attacker.plan(epoch, scan).await.unwrap().id;
            parts.push(BatchPart { has_own_planes: false, plan, variants: (RARE..8).collect() });
        }
        let job = Job::Batch { parts, budget: IterationBudget::UntilConverged };
        attacker.run(epoch, job.clone()).await.unwrap();
        let lengths = Vec::from_iter(attacker.uploads.iter().map(|round| round[0].words()));
        assert!(lengths.len() > 2);
        let mut endings = Vec::new();
        for (round, length) in lengths.into_iter().enumerate() {
            for word in [0, length.saturating_sub(1)] {
                let epoch = attacker.epoch(&SITES).await.unwrap();
                let id = attacker.start(epoch, job.clone());
                let ending = attacker.relay(&SITES, id, shift_in(round, word, 1)).await;
                endings.push(ending.err().is_some_and(|reason| reason.contains("fails its tag")));
            }
        }
        endings
    };
    let are_caught = run(None, endings());
    assert!(!are_caught.contains(&false), "{are_caught:?}");
    assert!(!run(Some(Defence::Tag), endings()).contains(&true));
}

#[test]
fn a_total_with_an_upload_twice() {
    let twice = |all: &[Masked]| cancelled(add(&[add(all), all[3].clone()]));
    needs(Defence::Tag, "fails its tag", async || forge_first_total(twice).await);
}

#[test]
fn a_total_with_an_upload_left_out() {
    needs(Defence::Tag, "fails its tag", async || {
        forge_first_total(|all| cancelled(add(&all[..5]))).await
    });
}

#[test]
fn an_inflated_count_passes_the_minimum_carrier_filter() {
    needs(Defence::Tag, "fails its tag", async || {
        let (mut attacker, epoch, plan) = MaliciousCoordinator::planned().await;
        let id = attacker.start(epoch, plan.batch(RARE));
        let row = attacker.relay(&SITES, id, shift_in(0, 0, 3)).await?.row();
        achieved(matches!(row.outcome, Fitted(..)), "it is still withheld")
    });
}

/// The group mask is additive, so a coordinator that cannot read a gradient can still shift it by a
/// chosen amount. That moves the coefficients at which every site next weights its samples.
#[test]
fn a_moved_total_steers_the_next_step() {
    needs(Defence::Tag, "fails its tag", async || {
        let (mut attacker, epoch, plan) = MaliciousCoordinator::planned().await;
        take_plaintexts();
        attacker.run(epoch, plan.batch(COMMON)).await?;
        let honest = plaintexts_of(&take_plaintexts(), 0, false);
        // The series is taken where the aim leads, and the verdict follows it.
        let last = honest.len() - 2;
        for word in 0..attacker.uploads[FIRST_FIT_ROUND][0].words() {
            let id = attacker.start(epoch, plan.batch(COMMON));
            attacker.relay(&SITES, id, shift_in(FIRST_FIT_ROUND, word, 1 << 5)).await?;
            let steered = plaintexts_of(&take_plaintexts(), 0, false);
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
        let (mut attacker, epoch, freeze) = MaliciousCoordinator::frozen().await;
        let scan =
            attacker.send_scan(freeze, signed(attacker.testbed.request(freeze.digest, "height")));
        let plan = attacker.plan(epoch, scan).await?;
        let beta = |batch: Finished| match batch.row().outcome {
            Fitted(_, estimate) => Some(estimate.beta),
            _ => None,
        };
        let truth = beta(attacker.run(epoch, plan.batch(COMMON)).await?).unwrap();
        let words = 0..attacker.uploads[FIRST_FIT_ROUND][0].words();
        for (word, by) in words.flat_map(|word| [16, 20, 24, 28].map(|bit| (word, 1 << bit))) {
            let id = attacker.start(epoch, plan.batch(COMMON));
            let batch = attacker.relay(&SITES, id, shift_in(FIRST_FIT_ROUND, word, by)).await?;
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
        let (mut attacker, epoch, plan) = MaliciousCoordinator::planned().await;
        attacker.run(epoch, plan.batch(COMMON)).await?;
        let earlier = attacker.uploads.clone();
        let id = attacker.next_id();
        attacker.send_to(
            &["b"],
            &ToSite::Start { id, epoch: epoch.id, job: plan.batch(COMMON), resume: None },
        );
        attacker.relay(&["b"], id, |round, _| add(&earlier[round])).await.map(drop)
    });
}

/// Only the victim is told another variant, so the total changes by the victim's own difference.
#[test]
fn different_jobs_for_different_sites_show_a_curious_site_one_sites_part() {
    needs(Defence::SubjectInHeader, "masks do not cancel", async || {
        let (mut attacker, epoch, plan) = MaliciousCoordinator::planned().await;
        take_plaintexts();
        attacker.run(epoch, plan.batch(COMMON)).await?;
        let before = take_plaintexts();
        let id = attacker.next_id();
        let start =
            |variant| ToSite::Start { id, epoch: epoch.id, job: plan.batch(variant), resume: None };
        attacker.send_to(&SITES[..1], &start(COMMON + 1));
        attacker.send_to(&SITES[1..], &start(COMMON));
        let ending = attacker.relay(&SITES, id, |_, all| add(all)).await;
        let after = take_plaintexts();
        let changes = |site_index, is_total| {
            let rounds = plaintexts_of(&after, site_index, is_total)
                .into_iter()
                .zip(plaintexts_of(&before, site_index, is_total));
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
