//! People without weight count in `N`, and hide nobody.

use cofit_core::Digest;
use cofit_core::Policy::Standard;
use cofit_disclosure::checks::{Submission, TestedVariants};

use crate::cohort::Model;
use crate::network::{Network, approved};
use crate::{six_sites, summary};

/// Adds a disease of which the first `spared` people of each site have no case, and no weight.
fn add_disease(network: &mut Network, name: &str, spared: [usize; 6]) {
    network.add(name, |random, _, _| f64::from(random.normal() > 1.2));
    take_weight(network, name, spared);
}

fn take_weight(network: &mut Network, name: &str, spared: [usize; 6]) {
    let marks = format!("weightless in {name}");
    network.add(&marks, |_, _, _| 0.0);
    for (site, people) in spared.into_iter().enumerate() {
        network.column(site, name).iter_mut().take(people).for_each(|it| *it *= 0.0);
        network.column(site, &marks).iter_mut().take(people).for_each(|it| *it = 1.0);
    }
}

const ALL: usize = usize::MAX;

#[test]
fn endpoints_pass_whichever_sites_or_batches_have_no_case() {
    let spared = [[0; 6], [ALL, 0, 0, 0, 0, 0], [0, ALL, 0, 0, 0, 0], [ALL, 0, 50, 0, 0, 0]];
    for is_one_job in [false, true] {
        let mut network = six_sites(Standard);
        network.add("dose", |random, _, _| random.normal());
        let models = Vec::from_iter(spared.iter().enumerate().map(|(at, &spared)| {
            add_disease(&mut network, &format!("disease{at}"), spared);
            Model { covariates: vec!["dose".into()], ..Model::of(&format!("disease{at}")) }
        }));
        for job in models.chunks(if is_one_job { models.len() } else { 1 }) {
            assert_eq!(network.check_all(job), vec!["admitted"; job.len()]);
        }
        assert_eq!(network.check_all(&models), ["admitted"; 4]);
    }
}

#[test]
fn people_without_weight_do_not_hide_a_difference_of_one_person() {
    // The two fits differ in one control, and the two sets in N in thirty more people.
    let mut network = six_sites(Standard);
    add_disease(&mut network, "first", [20, 20, 20, 0, 0, 0]);
    add_disease(&mut network, "second", [20, 20, 20, 1, 0, 0]);
    (0..3).for_each(|site| network.column(site, "second")[..10].fill(f64::NAN));
    assert_eq!(network.check(&Model::of("first")), "admitted");
    assert!(network.check(&Model::of("second")).starts_with("distance who has weight"));

    // The two sets in N differ in one person, and the fits in many.
    let mut network = six_sites(Standard);
    add_disease(&mut network, "first", [0; 6]);
    add_disease(&mut network, "second", [20, 20, 20, 0, 0, 0]);
    network.column(0, "second")[0] = f64::NAN;
    assert_eq!(network.check(&Model::of("first")), "admitted");
    assert!(network.check(&Model::of("second")).starts_with("pair who counts in N"));
}

#[test]
fn one_sites_batch_may_not_lose_its_weight_in_a_trait_that_was_scanned() {
    let mut network = six_sites(Standard);
    add_disease(&mut network, "first", [0; 6]);
    network.column(2, "first")[..50].fill(0.0);
    network.add("second", |_, _, _| 0.0);
    for site in 0..6 {
        let values = network.column(site, "first").to_vec();
        network.column(site, "second").copy_from_slice(&values);
    }
    take_weight(&mut network, "second", [0, 0, 50, 0, 0, 0]);
    assert_eq!(network.check(&Model::of("first")), "admitted");
    assert!(network.check(&Model::of("second")).starts_with("pair who has weight"));
}

#[test]
fn batches_without_weight_do_not_hide_one_sites_controls_by_whom_two_diseases_differ() {
    for lacking in [0, 1] {
        let mut network = six_sites(Standard);
        add_disease(&mut network, "first", [0; 6]);
        add_disease(&mut network, "second", [20, 20, 20, 0, 0, 0]);
        for (site, person) in (0..6).flat_map(|site| (0..600).map(move |person| (site, person))) {
            let cases = ["first", "second"].map(|it| network.column(site, it)[person] == 1.0);
            for (name, (own, other)) in [("first", (0, 1)), ("second", (1, 0))] {
                let is_lacking = name == "second" && site == 4 && person < 30 * lacking;
                if !cases[own] && (cases[other] || is_lacking) {
                    network.column(site, name)[person] = f64::NAN;
                }
            }
        }
        for site in 0..6 {
            for name in ["first", "second"] {
                network.column(site, name)[600..].fill(0.0);
            }
        }
        assert_eq!(network.check(&Model::of("first")), "admitted");
        assert_eq!(network.check(&Model::of("second")) == "admitted", lacking == 0);
    }
}

#[test]
fn the_people_without_weight_are_none_or_ten() {
    for (people, verdict) in [(1, "distance"), (9, "distance"), (10, "admitted")] {
        let mut network = six_sites(Standard);
        add_disease(&mut network, "ill", [0, 0, people, 0, 0, 0]);
        (0..6).for_each(|site| network.column(site, "ill")[500..600].fill(f64::NAN));
        assert!(network.check(&Model::of("ill")).starts_with(verdict), "{people}");
    }
}

#[test]
fn a_scan_of_the_cases_or_the_controls_needs_the_consent_of_a_site_without_cases() {
    for status in [0.0, 1.0] {
        for is_part_first in [false, true] {
            let mut network = six_sites(Standard);
            add_disease(&mut network, "ill", [0, 0, 0, 0, 0, ALL]);
            network.add("level", |random, _, _| random.normal());
            let mut models =
                [Model::of("ill"), Model::of("level").keep("ill", status..status + 0.5)];
            models.rotate_left(is_part_first.into());
            assert_eq!(network.check(&models[0]), "admitted");
            assert!(
                network.check(&models[1]).starts_with("without cases"),
                "{status} {is_part_first}"
            );
            assert_eq!(network.approve(&models[1]), "admitted");
            assert_eq!(network.check_all(&models), ["admitted"; 2]);
        }
    }
}

/// Returns six sites, of which the last has no case of `ill`. `tenth` is a case's tenth, from 1 to 10. For a
/// control it is 0, or 11 for one in a hundred.
fn with_tenths_of_cases() -> Network {
    let mut network = six_sites(Standard);
    add_disease(&mut network, "ill", [0, 0, 0, 0, 0, ALL]);
    network.add("tenth", |random, _, _| random.below(10) as f64 + 1.0);
    for site in 0..6 {
        let ill = network.column(site, "ill").clone();
        for (person, tenth) in network.column(site, "tenth").iter_mut().enumerate() {
            if ill[person] == 0.0 {
                *tenth = if person % 100 == 7 { 11.0 } else { 0.0 };
            }
        }
    }
    (0..4).for_each(|at| network.add(&format!("level{at}"), |random, _, _| random.normal()));
    network
}

fn of_tenths(name: usize, tenths: std::ops::RangeInclusive<u8>) -> Model {
    let range = f64::from(*tenths.start())..f64::from(tenths.end() + 1);
    Model::of(&format!("level{name}")).keep("tenth", range)
}

#[test]
fn sets_that_nearly_give_the_cases_need_that_consent_in_any_order() {
    let attacks = [
        vec![of_tenths(0, 1..=5), of_tenths(1, 6..=10)],
        vec![of_tenths(0, 1..=9)],
        vec![of_tenths(0, 1..=11)],
        vec![of_tenths(0, 0..=1)],
        vec![of_tenths(0, 0..=4), of_tenths(1, 1..=4)],
    ];
    for (attack, sets) in attacks.iter().enumerate() {
        for place in 0..=sets.len() {
            let (mut network, mut models) = (with_tenths_of_cases(), sets.clone());
            models.insert(place, Model::of("ill"));
            let (last, earlier) = models.split_last().unwrap();
            assert_eq!(network.check_all(earlier), vec!["admitted"; earlier.len()]);
            assert!(network.check(last).starts_with("without cases"), "{attack} {place}");
            assert_eq!(network.approve(last), "admitted");
            assert_eq!(network.check_all(&models), vec!["admitted"; models.len()]);

            let verdicts = with_tenths_of_cases().check_all(&models);
            assert!(verdicts[sets.len()].starts_with("without cases"), "{attack} {verdicts:?}");
        }
    }
}

#[test]
fn a_held_set_does_not_let_a_like_one_of_the_same_job_pass() {
    let mut network = with_tenths_of_cases();
    assert_eq!(network.check(&Model::of("ill")), "admitted");
    let verdicts = network.check_all(&[of_tenths(0, 1..=10), of_tenths(1, 1..=11)]);
    assert!(verdicts.iter().all(|it| it != "admitted"), "{verdicts:?}");
}

#[test]
fn a_consent_to_most_cases_covers_unrelated_sets_but_not_the_other_cases() {
    let mut network = with_tenths_of_cases();
    assert_eq!(network.check(&Model::of("ill")), "admitted");
    assert_eq!(network.approve(&of_tenths(0, 1..=9)), "admitted");
    assert_eq!(network.check(&Model::of("height")), "admitted");
    assert!(network.check(&of_tenths(1, 10..=11)).starts_with("without cases"));
}

#[test]
fn a_consent_for_one_variant_does_not_cover_like_sets_at_the_others() {
    let mut network = with_tenths_of_cases();
    assert_eq!(network.check(&Model::of("ill")), "admitted");
    let variants = TestedVariants::new(Digest::default(), [3]);
    let narrow = Submission { variants, ..network.submission(&of_tenths(0, 1..=10)) };
    let hold = network.decide(std::slice::from_ref(&narrow)).remove(0);
    assert_eq!(summary(&network.decide(&[approved(&narrow, &hold)])[0].verdict), "admitted");
    for tenths in [1..=10, 1..=11] {
        let verdict = network.check(&of_tenths(1, tenths));
        assert!(verdict.starts_with("without cases"), "{verdict}");
    }
    // Halves of the cases add up only at the variants that they share.
    let halves = [
        (1..=5, 10..1000, "admitted"),
        (6..=10, 1000..1100, "admitted"),
        (6..=10, 999..1001, "without cases"),
    ];
    for (name, (tenths, variants, expected)) in (1..).zip(halves) {
        let variants = TestedVariants::new(Digest::default(), variants);
        let half = Submission { variants, ..network.submission(&of_tenths(name, tenths)) };
        let verdict = summary(&network.decide(&[half])[0].verdict);
        assert!(verdict.starts_with(expected), "{verdict}");
    }
}

#[test]
fn a_consent_for_one_trait_does_not_cover_another_in_other_people() {
    let mut network = with_tenths_of_cases();
    add_disease(&mut network, "other", [0, 0, 0, 0, 0, ALL]);
    (0..6).for_each(|site| network.column(site, "other")[..400].fill(f64::NAN));
    assert_eq!(network.check_all(&[Model::of("ill"), Model::of("other")]), ["admitted"; 2]);
    assert_eq!(network.approve(&of_tenths(0, 1..=10)), "admitted");
    let verdict = network.check(&Model::of("level1").keep("other", 1.0..2.0));
    assert!(verdict.starts_with("without cases"), "{verdict}");
}
