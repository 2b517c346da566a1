//! Rebuilds and changes of membership let no strata expose a person or a site, and end no work.

use cofit_core::Policy::{self, Standard, Strict};

use crate::cohort::Model;
use crate::network::{Network, approved};
use crate::{sites, six_sites, summary};

const HELD: &str = "distance who is analysed";

/// Returns the scans of everyone, men and women.
fn strata(name: &str) -> [Model; 3] {
    [Model::of(name), Model::of(name).of_sex(0), Model::of(name).of_sex(1)]
}

fn set_members(network: &mut Network, members: &str) {
    (network.present, network.groups) = (sites(members), vec![sites(members)]);
}

/// Scans the strata while many people's sex is unknown, sets it to `filled(person)`, and rebuilds.
fn with_sex_filled_in(policy: Policy, filled: impl Fn(usize, usize) -> f64) -> Network {
    let mut network = six_sites(policy);
    network.add("z", |r, _, _| r.normal());
    (0..6).for_each(|site| network.column(site, "sex")[..600].fill(9.0));
    assert_eq!(network.check_all(&strata("y")), ["admitted"; 3]);
    for site in 0..6 {
        (0..600).for_each(|person| network.column(site, "sex")[person] = filled(site, person));
    }
    network.rebuild(&[]);
    network
}

#[test]
fn strata_that_a_rebuild_has_changed_may_not_leave_one_person() {
    for policy in [Standard, Strict] {
        let mut network = with_sex_filled_in(policy, |_, person| (person % 2) as f64);
        assert_eq!(network.check_all(&strata("z")), ["admitted"; 3]);

        let filled =
            |site, person| if (site, person) == (2, 17) { 9.0 } else { (person % 2) as f64 };
        let mut network = with_sex_filled_in(policy, filled);
        assert_eq!(network.check_all(&strata("z")), ["admitted", "admitted", HELD]);
        assert_eq!(network.approve(&strata("z")[2]), "admitted");
        assert_eq!(network.check_all(&strata("z")), ["admitted"; 3]);
    }
}

#[test]
fn a_changed_stratum_that_is_held_does_not_excuse_that_of_another_trait() {
    for (left_out, verdict) in [(17, HELD), (usize::MAX, "admitted")] {
        let filled =
            |site, person| if (site, person) == (2, left_out) { 9.0 } else { (person % 2) as f64 };
        let mut network = with_sex_filled_in(Standard, filled);
        network
            .add("m", |r, _, at| if at != 17 && r.normal() > 1.3 { f64::NAN } else { r.normal() });
        let [everyone, men, women] = strata("m");
        assert_eq!(network.check_all(&[everyone, men]), ["admitted"; 2]);
        assert_eq!(network.check(&women), verdict);
        assert!(verdict != HELD || network.approve(&women) == "admitted");
        assert_eq!(network.check_all(&strata("m")), ["admitted"; 3]);
    }
}

/// Returns the verdict on men after all but one of the people of unknown sex have become men.
fn verdict_on_more_men(policy: Policy) -> String {
    let filled = |site, person| if (site, person) == (2, 17) { 9.0 } else { 0.0 };
    with_sex_filled_in(policy, filled).check(&strata("z")[1])
}

#[test]
fn a_changed_stratum_is_compared_with_a_later_one_that_has_not_changed() {
    assert_eq!(verdict_on_more_men(Standard), HELD);
}

#[test]
fn a_changed_stratum_is_compared_with_later_ones_under_strict() {
    assert_eq!(verdict_on_more_men(Strict), HELD, "the strata leave one person");
}

#[test]
fn a_changed_stratum_is_not_excused_by_its_complement_that_was_not_scanned_again() {
    for (policy, unknown, expected) in
        [(Standard, 1, HELD), (Strict, 1, HELD), (Standard, 0, "admitted")]
    {
        let mut network = six_sites(policy);
        (0..6).for_each(|site| network.column(site, "sex")[..600].fill(9.0));
        assert_eq!(network.check(&Model::of("y").keep("sex", 1.0..10.0)), "admitted");
        assert_eq!(network.check_all(&strata("y")), ["admitted"; 3]);
        (0..6).for_each(|site| network.column(site, "sex")[..600].fill(0.0));
        network.column(2, "sex")[..unknown].fill(9.0);
        network.rebuild(&[]);
        let men = &strata("y")[1];
        assert_eq!(network.check(men), expected, "{policy:?}");
        assert!(expected != HELD || network.approve(men) == "admitted");
        assert_eq!(network.check(men), "admitted");
    }
}

#[test]
fn a_stratum_is_tested_although_it_equals_an_earlier_covariate() {
    let mut network = six_sites(Standard);
    network.column(2, "sex")[17] = 9.0;
    let sexes = Vec::from_iter(network.sites.iter().map(|site| site.files.columns["sex"].clone()));
    network.add("female", |_, site, person| f64::from(sexes[site][person] == 1.0));
    let [everyone, men, women] = strata("y");
    assert_eq!(network.check(&everyone.and("female")), "admitted");
    // The covariate's sums already stand for the women.
    assert_eq!(network.approve(&men), "admitted");
    assert_eq!(network.check(&women), HELD);
}

#[test]
fn strata_go_on_after_each_rebuild_for_a_withdrawal() {
    for policy in [Standard, Strict] {
        let mut network = six_sites(policy);
        let mut models = [strata("y"), strata("height")].concat();
        for night in 0..3 {
            assert_eq!(network.check_all(&models), ["admitted"; 6]);
            network.sites[night].files.withdrawn[..8].fill(true);
            network.rebuild(&[]);
            models.reverse();
        }
    }
}

#[test]
fn strata_may_not_leave_a_site_that_has_left_until_their_whole_is_approved() {
    for (policy, name) in [(Standard, "y"), (Standard, "height"), (Strict, "y"), (Strict, "height")]
    {
        let (mut network, [everyone, men, women]) = (six_sites(policy), strata(name));
        assert_eq!(network.check(&everyone), "admitted");
        set_members(&mut network, "abcde");
        assert_eq!(network.check_all(&[men, women.clone()]), ["admitted", HELD]);
        network.rebuild(&[]);
        assert_eq!(network.check(&women), HELD);
        assert_eq!(network.approve(&everyone), "admitted");
        assert_eq!(network.check(&women), "admitted");
    }
}

#[test]
fn strata_may_not_leave_a_site_that_has_joined_until_it_accepts_a_rebuild() {
    for (policy, name) in [(Standard, "y"), (Standard, "height"), (Strict, "y"), (Strict, "height")]
    {
        let (mut network, [everyone, men, women]) = (six_sites(policy), strata(name));
        set_members(&mut network, "abcde");
        assert_eq!(network.check(&everyone), "admitted");
        set_members(&mut network, "abcdef");
        assert_eq!(network.check_all(&[men, women.clone()]), ["admitted", HELD]);
        network.rebuild(&[]);
        assert_eq!(network.check(&women), "admitted");
    }
}

#[test]
fn one_approval_releases_the_group_of_a_site_that_has_left() {
    let mut network = Network::new(Standard, &[500; 7], 1);
    network.add("y", |r, _, _| r.normal());
    network.add("z", |r, _, _| r.normal());
    let model = Model::of("y").and("age");
    (network.groups, network.present) = (vec![sites("abcd"), sites("efg")], sites("abcd"));
    assert_eq!(network.check(&model), "admitted");
    (network.groups[0], network.present) = (sites("abc"), sites("abc"));
    let submission = network.submission(&model);
    let hold = network.decide(std::slice::from_ref(&submission)).remove(0);
    assert!(summary(&hold.verdict).starts_with("pair "));
    network.present = sites("abcefg");
    assert_eq!(summary(&network.decide(&[approved(&submission, &hold)])[0].verdict), "admitted");
    network.present = sites("abc");
    assert_eq!(network.check_all(&[model, Model::of("z").and("age")]), ["admitted"; 2]);
}

/// Scans the strata, and then the women who have `part`, which site b lacks for some and consents to.
fn with_a_consented_stratum(policy: Policy) -> (Network, Model) {
    let mut network = six_sites(policy);
    network.add("z", |r, _, _| r.normal());
    network.add(
        "part",
        |r, site, person| if site == 1 && person > 2000 { f64::NAN } else { r.normal() },
    );
    (0..6).for_each(|site| network.column(site, "sex")[..600].fill(9.0));
    assert_eq!(network.check_all(&strata("y")), ["admitted"; 3]);
    let consented = Model::of("part").of_sex(1);
    assert_eq!(network.approve(&consented), "admitted");
    (network, consented)
}

#[test]
fn an_earlier_consent_does_not_excuse_a_stratum_that_a_rebuild_has_changed() {
    for policy in [Standard, Strict] {
        let (mut network, _) = with_a_consented_stratum(policy);
        (0..6).for_each(|site| network.column(site, "sex")[..600].fill(1.0));
        network.column(2, "sex")[17] = 9.0;
        network.rebuild(&[]);
        let women = &strata("z")[2];
        assert_eq!(network.check(women), HELD, "{policy:?}");
        assert_eq!(network.approve(women), "admitted");
        assert_eq!(network.check(women), "admitted");
    }
}

/// Scans everyone, men, women and the consented women in this `order`, and rebuilds for a withdrawal.
fn rebuilt_after(order: [usize; 4]) -> (Network, Vec<Model>) {
    let mut network = six_sites(Standard);
    let part = |site, person| site != 1 || person <= 2000;
    network.add("part", |r, site, person| if part(site, person) { r.normal() } else { f64::NAN });
    let models = [&strata("y")[..], &[Model::of("part").of_sex(1)]].concat();
    for model in order.map(|at| &models[at]) {
        assert!(network.check(model) == "admitted" || network.approve(model) == "admitted");
    }
    network.sites[0].files.withdrawn[..8].fill(true);
    network.rebuild(&[]);
    (network, models)
}

#[test]
fn a_consented_stratum_that_came_first_goes_on_after_a_rebuild() {
    for order in [[0, 1, 3, 2], [3, 2, 1, 0]] {
        let (mut network, models) = rebuilt_after(order);
        assert_eq!(network.check_all(&models), ["admitted"; 4], "{order:?}");
    }
    for order in [[0, 3, 1, 2], [3, 0, 1, 2]] {
        let (mut network, models) = rebuilt_after(order);
        for model in &models {
            assert!(network.check(model) == "admitted" || network.approve(model) == "admitted");
        }
        assert_eq!(network.check_all(&models), ["admitted"; 4], "{order:?}");
    }
}

#[test]
fn a_consented_stratum_does_not_hold_the_other_after_a_rebuild() {
    let orders = (0..256).map(|code| [0, 2, 4, 6].map(|shift| code >> shift & 3));
    let mut held = Vec::new();
    for order in orders.filter(|order| (0..4).all(|model| order.contains(&model))) {
        let (mut network, models) = rebuilt_after(order);
        let mut verdicts = vec![network.check(&models[1])];
        network.sites[2].files.withdrawn[..8].fill(true);
        network.rebuild(&[]);
        verdicts.extend(network.check_all(&models));
        held.extend((verdicts != ["admitted"; 5]).then_some((order, verdicts)));
    }
    assert_eq!(held, [], "the site has consented");
}

#[test]
fn a_consented_stratum_does_not_excuse_a_further_person_after_a_rebuild() {
    for site in [1, 2] {
        let (mut network, models) = rebuilt_after([0, 3, 1, 2]);
        let sex = &mut network.column(site, "sex")[100..];
        *sex.iter_mut().find(|sex| **sex == 0.0).unwrap() = 9.0;
        network.rebuild(&[]);
        assert_eq!(network.check(&models[1]), HELD, "site {site}");
    }
}

#[test]
fn a_consented_stratum_and_the_others_go_on_after_routine_rebuilds() {
    for (policy, is_filled) in
        [(Standard, false), (Standard, true), (Strict, false), (Strict, true)]
    {
        let (mut network, consented) = with_a_consented_stratum(policy);
        let mut models = [&strata("y")[..], &[consented]].concat();
        for night in 0..3 {
            for (site, person) in (0..6).flat_map(|site| (0..600).map(move |at| (site, at))) {
                network.column(site, "sex")[person] =
                    if is_filled { (person % 2) as f64 } else { 9.0 };
            }
            network.sites[night].files.withdrawn[700..708].fill(true);
            network.rebuild(&[]);
            assert_eq!(
                network.check_all(&models),
                ["admitted"; 4],
                "{policy:?} {is_filled} {night}"
            );
            models.reverse();
        }
    }
}

#[test]
fn a_lost_disk_and_an_edit_do_not_let_strata_leave_three_people() {
    let women_after = |loses_disk: bool, edits: bool| {
        let mut network = six_sites(Standard);
        (0..3).for_each(|site| network.column(site, "sex")[17..19].copy_from_slice(&[9.0, 0.0]));
        let [everyone, men, women] = strata("y");
        assert_eq!(network.check_all(&[everyone, men]), ["admitted"; 2]);
        if loses_disk {
            network.sites[2].lose_disk();
        }
        if edits {
            network.column(2, "sex")[18] = 9.0;
        }
        network.check(&women)
    };
    assert_eq!([women_after(true, false), women_after(false, true)], [HELD; 2]);
    assert_eq!(women_after(true, true), HELD, "the strata leave three people");
}
