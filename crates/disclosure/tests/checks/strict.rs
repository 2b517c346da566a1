//! The distance check.

use cofit_core::Policy::{Standard, Strict};
use cofit_disclosure::checks::CheckVerdict;
use cofit_disclosure::{Consortium, VariantCounts, take_census};

use crate::cohort::Model;
use crate::network::Network;
use crate::six_sites;

#[test]
fn men_women_and_everyone_pass_in_any_order_alone_or_together() {
    let everyone = Model::of("height").and("age").and("score");
    let models = [everyone.clone().of_sex(0), everyone.clone().of_sex(1), everyone];
    for order in [[0, 1, 2], [1, 0, 2], [0, 2, 1], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        for together in [1, 3] {
            let mut network = six_sites(Strict);
            network.add("score", |r, _, _| r.normal());
            network.column(5, "sex").fill(0.0);
            for models in order.map(|index| models[index].clone()).chunks(together) {
                assert_eq!(network.check_all(models), vec!["admitted"; together], "{order:?}");
            }
        }
    }
}

#[test]
fn men_women_and_everyone_are_held_if_one_person_is_neither() {
    let mut network = six_sites(Strict);
    network.column(3, "sex")[0] = 2.0;
    network.column(3, "height")[0] = 180.0;
    let everyone = Model::of("height");
    let verdicts =
        network.check_all(&[everyone.clone().of_sex(0), everyone.clone().of_sex(1), everyone]);
    assert_eq!(verdicts, ["admitted", "admitted", "distance who is analysed"]);
}

#[test]
fn strata_that_omit_110_or_2000_of_620000_people_are_held_only_under_strict() {
    let sizes = [206_000, 150_000, 110_000, 80_000, 44_000, 30_000];
    for (policy, expected) in
        [(Strict, ["distance who is analysed", "distance score"]), (Standard, ["admitted"; 2])]
    {
        let mut network = Network::new(policy, &sizes, 1);
        network.add("score", |r, _, _| r.normal());
        network.add("rank", |r, _, _| 620_000.0 * r.uniform());
        assert_eq!(network.check(&Model::of("score")), "admitted");
        let omitting = |people| Model::of("score").keep("rank", people..1e6);
        assert_eq!([110.0, 2000.0].map(|people| network.check(&omitting(people))), expected);
    }
}

#[test]
fn a_difference_that_one_site_pads_with_its_own_people_is_held() {
    let mut network = six_sites(Strict);
    assert_eq!(network.check(&Model::of("y")), "admitted");
    network.column(0, "y")[..500].fill(f64::NAN);
    (1..5).for_each(|site| network.column(site, "y")[..20].fill(f64::NAN));
    assert_eq!(network.check(&Model::of("y")), "distance who is analysed");
}

#[test]
fn conditioning_on_one_variant_in_each_sex_and_on_its_near_copy_in_everyone_is_held() {
    let mut network = six_sites(Strict);
    network.add("first", |r, _, _| f64::from(r.chance(0.3)) + f64::from(r.chance(0.3)));
    network.copy("first", "second");
    network.column(2, "second")[0] += 1.0;
    let models = [0, 1].map(|sex| Model::of("y").and("first").of_sex(sex));
    assert_eq!(network.check_all(&models), ["admitted"; 2]);
    assert_eq!(network.check(&Model::of("y").and("second")), "distance second");
    assert_eq!(network.check(&Model::of("y").and("first")), "admitted");
}

#[test]
fn a_copy_of_a_registered_covariate_within_a_stratum_is_held() {
    let mut network = six_sites(Strict);
    network.copy("age", "years");
    (0..6).for_each(|site| network.column(site, "years")[0] += 1.0);
    assert_eq!(network.check(&Model::of("height").and("age").and("years")), "distance years");
}

#[test]
fn a_site_covariate_lends_no_votes_to_the_same_values_as_a_trait() {
    let mut network = six_sites(Strict);
    network.copy("y", "near");
    (0..6).for_each(|site| network.flip(site, "near", 0));
    assert_eq!(
        network.check(&Model { site_covariates: vec!["near".into()], ..Model::of("y") }),
        "admitted"
    );
    assert_eq!(network.check(&Model::of("near")), "distance near");
}

#[test]
fn a_held_scan_neither_completes_a_combination_nor_takes_anothers_distance() {
    let mut network = six_sites(Strict);
    network.add("typo", |r, site, person| {
        if site == 0 && person < 30 { 1e3 * r.normal().powi(9) } else { r.normal() }
    });
    network.add("half", |_, _, person| (person % 2) as f64);
    network.add("rest", |_, _, person| f64::from(person % 2 == 0 && person > 0));
    let of = |stratum| Model::of("y").keep(stratum, 1.0..2.0);
    assert_eq!(
        network.check_all(&[of("half").and("typo"), of("rest")]),
        ["outlier typo", "admitted"]
    );
    // With the people of "half", "rest" would give everyone but one person at each site.
    assert_eq!(network.check(&of("half")), "distance who is analysed");
}

#[test]
fn a_variant_is_allowed_only_if_three_voters_hold_it() {
    let mut network = six_sites(Strict);
    network.add("rare", |r, site, _| r.chance(if site < 3 { 0.1 } else { 0.01 }).into());
    let census = network.run(async |consortium: &Consortium, site, sum| {
        let counts = |lacking| VariantCounts { present: site.files.index != lacking, carriers: 9 };
        Ok(take_census(consortium, &[counts(9), counts(4), counts(1)], sum).await.eligibility)
    });
    let census = census.unwrap();
    // The second scan is a repeat, and takes the votes of the first.
    for _ in 0..2 {
        let submission = network.submission(&Model::of("rare"));
        let CheckVerdict::Admitted(voters) = network.decide(&[submission]).remove(0).verdict else {
            panic!("held")
        };
        assert_eq!(
            [0, 1, 2].map(|variant| voters.allow(Strict, &census, &network.present, variant)),
            [true, true, false]
        );
    }
}
