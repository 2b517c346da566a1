//! Attacks in which a curious gateway studies the totals of a batch, which the coordinator runs in
//! scan groups of its choice.
//!
//! These have no defence to remove. They worked while scans shared a residualised genotype and sites
//! sent capped sizes, and the code for both is gone.

use std::collections::BTreeSet;

use cofit_core::VariantIndex;
use cofit_core::defence::{PlaintextVector, take_plaintexts};
use cofit_protocol::site::{BatchPart, IterationBudget, Job};

use crate::attacker::{Epoch, MaliciousCoordinator, SentContext, signed};
use crate::run;
use crate::testbed::{COMMON, RARE, SAMPLES_PER_SITE, SITES, Testbed, dosage, measurements};
use crate::totals::{minus, plaintexts_of};

/// The index of the site whose data the attacks are after.
const VICTIM: usize = 0;
/// The index of the site that studies the totals.
const CURIOUS: usize = 5;
/// From this sample on, the victim's people have no height.
const FIRST_WITHOUT_HEIGHT: usize = 150;

/// A coordinator that groups scans as the curious site would like.
struct Accomplice {
    coordinator: MaliciousCoordinator,
    epoch: Epoch,
    freeze: SentContext,
}

impl Accomplice {
    /// Starts sites whose common variants have these dosages, by site, sample and variant.
    async fn new(common: impl Fn(&str, usize, VariantIndex) -> u16) -> Self {
        let testbed = Testbed::without_admission_with(16);
        for site in SITES {
            testbed.write_store(site, SAMPLES_PER_SITE, |sample, variant| match variant {
                COMMON.. => common(site, sample, variant),
                _ => dosage(site, sample, variant),
            });
        }
        let (coordinator, epoch, freeze) = MaliciousCoordinator::frozen_in(testbed).await;
        let site = SITES[VICTIM];
        coordinator.testbed.write_phenotypes(site, |text| {
            let heights = (FIRST_WITHOUT_HEIGHT..SAMPLES_PER_SITE).map(|i| measurements(site, i));
            heights.fold(text, |text, [_, _, height]| text.replace(&height, "NA"))
        });
        Self { coordinator, epoch, freeze }
    }

    /// Plans `count` scans of one model.
    async fn plans(&mut self, count: usize, name: &str, covariates: &[&str]) -> Vec<SentContext> {
        let mut plans = Vec::new();
        for _ in 0..count {
            let mut request = self.coordinator.testbed.request(self.freeze.digest, name);
            request.analysis.covariates = covariates.iter().map(|&name| name.into()).collect();
            let scan = self.coordinator.send_scan(self.freeze, signed(request));
            plans.push(self.coordinator.plan(self.epoch, scan).await.unwrap());
        }
        plans
    }

    /// Runs one job for these scans, each with its variants, and returns what the sites held.
    async fn run(
        &mut self,
        members: &[(SentContext, &[VariantIndex])],
        budget: IterationBudget,
    ) -> Vec<PlaintextVector> {
        let part = |(plan, variants): &(SentContext, &[VariantIndex])| BatchPart {
            has_own_planes: false,
            plan: plan.id,
            variants: variants.iter().copied().collect(),
        };
        take_plaintexts();
        let job = Job::Batch { parts: members.iter().map(part).collect(), budget };
        self.coordinator.run(self.epoch, job).await.unwrap();
        take_plaintexts()
    }

    /// Runs five scans of the first trait twice, beside a sixth of each of the two traits in turn.
    /// The sixth asks only for a variant that it withholds. Returns the rounds in which a word of the
    /// total changes, by exactly as much as the victim's own word does.
    async fn rounds_that_show_victim(&mut self, traits: [&str; 2], covariate: &str) -> Vec<usize> {
        let mut five = self.plans(6, traits[0], &[covariate]).await;
        let bystanders = [five.pop().unwrap(), self.plans(1, traits[1], &[covariate]).await[0]];
        let (common, mut runs) = (Vec::from_iter(COMMON..16), Vec::new());
        for bystander in bystanders {
            let mut members = Vec::from_iter(five.iter().map(|&plan| (plan, &common[..])));
            members.push((bystander, &[RARE]));
            runs.push(self.run(&members, IterationBudget::FirstPass).await);
        }
        let changes = |site, is_total| {
            let [first, second] = [0, 1].map(|run| plaintexts_of(&runs[run], site, is_total));
            Vec::from_iter(first.iter().zip(&second).map(|(a, b)| minus(a, b)))
        };
        let (seen, victims) = (changes(CURIOUS, true), changes(VICTIM, false));
        let shows_victim = |&round: &usize| {
            seen[round].iter().zip(&victims[round]).any(|(seen, own)| *seen != 0 && seen == own)
        };
        (0..seen.len()).filter(shows_victim).collect()
    }
}

/// Returns every word of every total that the curious site has accepted.
fn words_seen(plaintexts: &[PlaintextVector]) -> BTreeSet<u64> {
    plaintexts_of(plaintexts, CURIOUS, true).into_iter().flatten().collect()
}

/// An ordinary retry regroups scans like this, when a member is cancelled or a site declines it.
#[test]
fn a_retry_in_another_group_shows_no_total_that_the_scans_do_not_show_alone() {
    run(None, async {
        let mut accomplice = Accomplice::new(dosage).await;
        let mut plans = accomplice.plans(3, "disease", &["age", "weight"]).await;
        plans.extend(accomplice.plans(1, "disease", &["age"]).await);
        plans.extend(accomplice.plans(2, "height", &["age", "weight"]).await);
        let variants = Vec::from_iter(COMMON..16);
        let members = Vec::from_iter(plans.iter().map(|&plan| (plan, &variants[..])));
        let mut alone = BTreeSet::new();
        for member in &members {
            alone.extend(words_seen(&accomplice.run(&[*member], IterationBudget::FirstPass).await));
        }
        for group in [&members[..], &members[1..], &members[..3]] {
            let seen = words_seen(&accomplice.run(group, IterationBudget::FirstPass).await);
            let new = seen.difference(&alone).count();
            assert!(seen.len() > 100 && new == 0, "{new} of {} words are new", seen.len());
        }
    });
}

/// The only homozygotes at the victim's site are people whom the five scans do not analyse.
#[test]
fn the_people_of_a_scan_that_withholds_a_variant_do_not_change_one_sites_part() {
    let common = |site: &str, sample, variant| match site == SITES[VICTIM] {
        true if sample >= FIRST_WITHOUT_HEIGHT => 2,
        true => dosage(site, sample, variant).min(1),
        false => dosage(site, sample, variant),
    };
    let rounds = run(None, async {
        Accomplice::new(common).await.rounds_that_show_victim(["height", "weight"], "age").await
    });
    assert_eq!(rounds, [0; 0], "these rounds differ by the victim's words alone");
}

/// Ranks differ between two scans only at a site where their people differ.
#[test]
fn ranks_do_not_show_where_the_people_of_two_scans_differ() {
    let rounds = run(None, async {
        Accomplice::new(dosage)
            .await
            .rounds_that_show_victim(["weight", "height"], "rint(age)")
            .await
    });
    assert_eq!(rounds, [0; 0], "these rounds differ by the victim's words alone");
}

/// At the victim's site the variants follow age, and elsewhere they are rare. So the victim's cross
/// information is large. It used to send the cap of that size, which left the other sites' sum.
#[test]
fn a_site_with_large_sums_sends_no_known_constant() {
    /// The place, the width and the cap of that size, in the word that a variant's sizes took.
    const SIZE: (u32, u32, u64) = (26, 13, 768);
    let common = |site: &str, sample: usize, variant: VariantIndex| match site == SITES[VICTIM] {
        true => 2 * u16::from(measurements(site, sample)[0].parse::<f64>().unwrap() > 65.0),
        false => u16::from(sample % 50 == variant as usize),
    };
    run(None, async {
        let mut accomplice = Accomplice::new(common).await;
        let plan = accomplice.plans(1, "disease", &["age"]).await[0];
        for variant in COMMON..16 {
            let held = accomplice.run(&[(plan, &[variant])], IterationBudget::FirstPass).await;
            let sizes = |site, is_total| {
                let rounds = plaintexts_of(&held, site, is_total).into_iter();
                let words = rounds.filter(|words| words.len() == 1).map(|words| words[0]);
                Vec::from_iter(words.map(|word| word >> SIZE.0 & ((1 << SIZE.1) - 1)))
            };
            for (victims, total) in sizes(VICTIM, false).into_iter().zip(sizes(CURIOUS, true)) {
                assert_ne!(victims, SIZE.2, "the other sites' sum is {}", total - victims);
            }
        }
    });
}

#[test]
fn the_carrier_filter_does_not_show_the_count_of_the_one_site_below_its_cap() {
    let carriers = |variant: VariantIndex| 1 + variant as usize % 3;
    let common = |site: &str, sample, variant| match site == SITES[VICTIM] {
        true => u16::from(sample < carriers(variant)),
        false => dosage(site, sample, variant),
    };
    run(None, async {
        let mut accomplice = Accomplice::new(common).await;
        let plan = accomplice.plans(1, "weight", &["age"]).await[0];
        let cap = accomplice.coordinator.testbed.charter.rules.carriers_counted_per_site();
        let (others, mut is_hidden) = (u64::from(cap) * (SITES.len() as u64 - 1), false);
        for variant in COMMON..16 {
            let held = accomplice.run(&[(plan, &[variant])], IterationBudget::FirstPass).await;
            is_hidden |= !words_seen(&held).contains(&(others + carriers(variant) as u64));
        }
        assert!(is_hidden, "the total gives the victim's carriers");
    });
}
