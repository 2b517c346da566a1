//! Cases, controls and the levels of shared covariates are sets of people, each of which needs ten.

use cofit_core::Policy::Standard;

use crate::cohort::Model;
use crate::network::Network;
use crate::{sites, six_sites};

/// Adds a column that is `rare` for the first so many people of each site, and otherwise `usual`.
fn add_rare(network: &mut Network, name: &str, [usual, rare]: [f64; 2], people: [usize; 6]) {
    network.add(name, |_, site, person| if person < people[site] { rare } else { usual });
}

fn in_two_groups() -> Network {
    let mut network = Network::new(Standard, &[1000; 6], 1);
    network.groups = vec![sites("abc"), sites("def")];
    network.rules.min_group_size = 3;
    network
}

#[test]
fn a_trait_needs_ten_cases_and_ten_controls() {
    for coding in [[0.0, 1.0], [1.0, 0.0]] {
        for (people, verdict) in
            [([2, 2, 2, 1, 1, 1], "outlier rare"), ([2, 2, 2, 2, 1, 1], "admitted")]
        {
            let mut network = six_sites(Standard);
            add_rare(&mut network, "rare", coding, people);
            assert_eq!(network.check(&Model::of("rare")), verdict);
        }
    }
}

#[test]
fn each_level_of_a_shared_covariate_needs_ten_people_however_it_is_coded() {
    for coding in [[0.0, 1.0], [2.0, 1.0], [10.0, 20.0]] {
        let mut network = six_sites(Standard);
        add_rare(&mut network, "drug", coding, [1; 6]);
        network.sites.iter_mut().for_each(|it| it.files.registered.push("drug".into()));
        let model = Model::of("y").and("drug");
        assert_eq!(network.check(&model), "outlier drug");
        assert_eq!(network.approve(&model), "admitted");
        assert_eq!(network.check(&model), "admitted");
    }
}

#[test]
fn each_privacy_group_needs_ten_cases_and_no_outlier() {
    let mut network = in_two_groups();
    add_rare(&mut network, "rare", [0.0, 1.0], [5, 5, 5, 3, 3, 3]);
    assert_eq!(network.check(&Model::of("rare")), "outlier rare");
    network.add("weight", |r, _, _| r.normal());
    // That is 20% of the variance among everybody, and 33% in the group.
    network.column(4, "weight")[0] = 1500.0_f64.sqrt();
    assert_eq!(network.check(&Model::of("weight")), "outlier weight");
    network.groups = vec![sites("abcdef")];
    assert_eq!(network.check_all(&[Model::of("rare"), Model::of("weight")]), ["admitted"; 2]);
}

/// Returns sites at which 200 people are young, of whom `young_users` are among the users of a drug.
fn with_young_users(coding: [f64; 2], young_users: [usize; 6], is_registered: bool) -> Network {
    let mut network = six_sites(Standard);
    network.add("ldl", |r, _, _| r.normal());
    network.add("old", |_, _, person| f64::from(person >= 200));
    network.add("drug", |_, site, person| {
        coding[usize::from(person < young_users[site] || (200..240).contains(&person))]
    });
    for site in &mut network.sites {
        site.files.registered.extend(is_registered.then(|| "drug".into()));
    }
    network
}

#[test]
fn a_level_differs_in_nobody_or_in_ten_people_between_two_scans() {
    let all = Model::of("ldl").and("drug");
    let old = all.clone().keep("old", 1.0..2.0);
    for (coding, is_registered) in [([0.0, 1.0], true), ([1.0, 2.0], false), ([20.0, 10.0], true)] {
        for (users, verdict) in
            [([0, 1, 0, 0, 0, 0], "distance drug"), ([0; 6], "admitted"), ([2; 6], "admitted")]
        {
            for [first, second] in [[&all, &old], [&old, &all]] {
                let mut network = with_young_users(coding, users, is_registered);
                assert_eq!(network.check(first), "admitted");
                assert_eq!(network.check(second), verdict, "{coding:?} {users:?}");
            }
            let mut network = with_young_users(coding, users, is_registered);
            assert_eq!(network.check_all(&[all.clone(), old.clone()]), ["admitted", verdict]);
        }
    }
}

#[test]
fn an_approval_of_a_level_covers_repeats_and_no_other_people() {
    let mut network = with_young_users([0.0, 1.0], [0, 1, 0, 0, 0, 0], true);
    let all = Model::of("ldl").and("drug");
    let old = all.clone().keep("old", 1.0..2.0);
    // A scan without the covariate opens no total of its levels.
    assert_eq!(network.check_all(&[Model::of("ldl"), old.clone()]), ["admitted"; 2]);
    assert_eq!(network.approve(&all), "admitted");
    assert_eq!(network.check_all(&[all.clone(), old]), ["admitted"; 2]);
    network.add("kept", |_, site, person| f64::from(person < 600 && (site, person) != (3, 200)));
    assert_eq!(network.check(&all.keep("kept", 1.0..2.0)), "distance drug");
}

#[test]
fn the_reference_level_is_compared_too() {
    for (is_registered, was_a_number) in [(false, false), (true, false), (true, true)] {
        let mut network = with_young_users([0.0, 1.0], [0, 1, 0, 0, 0, 0], false);
        if was_a_number {
            network.add("kind", |r, _, _| r.below(3) as f64);
            network.sites.iter_mut().for_each(|it| it.files.registered.push("kind".into()));
            assert_eq!(network.check(&Model::of("ldl").and("kind")), "admitted");
        }
        for (name, sex) in [("kind=b", 0.0), ("kind=c", 1.0)] {
            for files in network.sites.iter_mut().map(|it| &mut it.files) {
                let people = files.columns["drug"].iter().zip(&files.columns["sex"]);
                let dummy =
                    people.map(|(&drug, &own)| f64::from(drug == 0.0 && own == sex)).collect();
                files.columns.insert(name.into(), dummy);
                files.registered.extend(is_registered.then(|| name.into()));
            }
        }
        let all = Model::of("ldl").and("kind=b").and("kind=c");
        assert_eq!(network.check(&all), "admitted");
        assert_eq!(network.check(&all.keep("old", 1.0..2.0)), "distance kind=b");
    }
}

#[test]
fn a_level_is_also_compared_among_the_people_who_have_calls() {
    let mut network = with_young_users([0.0, 1.0], [5, 4, 4, 4, 4, 4], true);
    network.sites.iter_mut().for_each(|it| it.files.drop_calls(0..5, |person| person < 4));
    let plain = [Model::of("ldl"), Model::of("ldl").keep("old", 1.0..2.0)];
    assert_eq!(network.check_all(&plain), ["admitted"; 2]);
    let adjusted = plain.map(|it| it.and("drug"));
    assert_eq!(network.check_all(&adjusted), ["admitted", "distance drug"]);
}
