//! No sum is one site's own: the share check, and the pair check across site sets and at each variant.

use cofit_core::Policy::{self, Standard, Strict};
use cofit_disclosure::checks::{CheckVerdict, CloseDifference};
use cofit_disclosure::{Consortium, VariantCounts, take_census};

use crate::cohort::Model;
use crate::network::{Network, approved};
use crate::{sites, six_sites, summary};

/// Adds a normal trait that only the first `people(site)` people of each site have.
fn add_trait(network: &mut Network, name: &str, people: impl Fn(usize) -> usize) {
    network.add(name, |r, site, person| if person < people(site) { r.normal() } else { f64::NAN });
}

/// Returns nine sites in three groups.
fn three_groups() -> Network {
    let mut network = Network::new(Standard, &[400; 9], 1);
    network.rules.min_group_size = 3;
    network.groups = ["abc", "def", "ghi"].map(sites).into();
    network
}

impl Network {
    pub(crate) fn check_on(&mut self, letters: &str, model: &Model) -> String {
        self.present = sites(letters);
        let verdict = self.check(model);
        // The coordinator gives the absent sites the ledger's records before their next job.
        for site in &mut self.sites {
            self.ledger.iter().for_each(|record| site.history.insert(record.clone()).unwrap());
        }
        verdict
    }

    fn close_differences(&mut self, model: &Model) -> Vec<CloseDifference> {
        let submission = self.submission(model);
        let result = self.decide(&[submission]).remove(0);
        assert!(matches!(result.verdict, CheckVerdict::Admitted(_)), "{:?}", result.verdict);
        result.close_differences
    }
}

#[test]
fn a_trait_that_one_or_two_sites_supply_is_held() {
    let mut network = six_sites(Standard);
    network.add("filled", |r, site, _| if site == 0 { r.normal() } else { -999.0 });
    network.add("one_unit", |r, site, _| r.normal() * if site == 3 { 18.0 } else { 1.0 });
    network.add("two_units", |r, site, _| r.normal() * if site > 3 { 1000.0 } else { 1.0 });
    network.add("uneven", |r, site, _| r.normal() * if site == 0 { 3.0 } else { 1.0 });
    assert_eq!(
        network.check_all(&["filled", "one_unit", "two_units", "uneven"].map(Model::of)),
        [
            "share filled: Dominated",
            "share one_unit: Dominated",
            "share two_units: Dominated",
            "admitted"
        ]
    );
}

#[test]
fn only_the_exposed_site_must_consent_and_it_does_so_once() {
    for policy in [Standard, Strict] {
        let mut network = six_sites(policy);
        network
            .add("mg", |r, site, _| r.chance(0.5) as u8 as f64 * if site == 0 { 9.0 } else { 1.0 });
        network.sites.iter_mut().for_each(|site| site.consents = false);
        let submission = network.submission(&Model::of("mg"));
        let hold = network.decide(std::slice::from_ref(&submission)).remove(0);
        assert_eq!(summary(&hold.verdict), "share mg: Dominated");
        let again = [approved(&submission, &hold)];
        assert_eq!(summary(&network.decide(&again)[0].verdict), "consent a; absent ");
        network.sites[0].consents = true;
        assert_eq!(summary(&network.decide(&again)[0].verdict), "admitted");
        network.sites[0].consents = false;
        assert_eq!(network.check(&Model::of("mg").and("age")), "admitted");
    }
}

#[test]
fn a_scan_needs_people_at_as_many_sites_as_a_group_has_and_not_nearly_all_at_one() {
    let mut network = Network::new(Standard, &[3000, 800, 800, 800, 800, 800, 800, 800], 1);
    add_trait(&mut network, "lopsided", |site| if site == 0 { 3000 } else { 14 });
    add_trait(&mut network, "at_four", |site| if site < 4 { 700 } else { 0 });
    add_trait(&mut network, "at_five", |site| if site < 5 { 600 } else { 0 });
    let held = "share who is analysed: Dominated, lopsided: Dominated";
    assert_eq!(network.check(&Model::of("lopsided")), held);
    assert_eq!(network.check(&Model::of("at_four")), "share who is analysed: FewSites");
    assert_eq!(network.check(&Model::of("at_five")), "admitted");
    assert_eq!(network.approve(&Model::of("at_four")), "admitted");
}

#[test]
fn uneven_consortia_and_rare_traits_are_not_held() {
    for sizes in [&[1000, 9000, 50_000][..], &[40_000, 40_000, 1000], &[1000; 8]] {
        let mut network = Network::new(Standard, sizes, 1);
        add_trait(&mut network, "height", |_| usize::MAX);
        network.add("rare", |_, site, person| f64::from(person % 500 == 0 && site < 5));
        let models = ["height", "rare"].map(Model::of);
        assert_eq!(network.check_all(&models), ["admitted"; 2], "{sizes:?}");
        assert_eq!(network.check(&Model::of("height").of_sex(0)), "admitted");
    }
}

#[test]
fn the_limits_do_not_depend_on_how_many_people_the_sites_have_genotyped() {
    for (sizes, exposed) in [([500, 500, 9100], "c"), ([20_000, 20_000, 190], "a,b")] {
        let mut network = Network::new(Standard, &sizes, 1);
        add_trait(&mut network, "height", |_| usize::MAX);
        network.sites.iter_mut().for_each(|site| site.consents = false);
        assert_eq!(network.approve(&Model::of("height")), format!("consent {exposed}; absent "));
        network.sites.iter_mut().for_each(|site| site.consents = true);
        assert_eq!(network.approve(&Model::of("height")), "admitted");
        assert_eq!(network.check(&Model::of("height").and("age")), "admitted");
    }
}

#[test]
fn a_registered_site_covariate_must_vary_among_the_analysed_at_three_sites_or_none() {
    let held = "share statin: Dominated";
    for (varying, verdict) in [(0, "admitted"), (1, held), (2, held), (3, "admitted")] {
        let mut network = six_sites(Standard);
        network.sites.iter_mut().for_each(|site| site.files.registered.push("statin".into()));
        network.add("statin", |_, _, person| f64::from(person % 5 == 0));
        let has_ldl = |site, person: usize| site < varying || !person.is_multiple_of(5);
        network.add("ldl", |r, site, at| if has_ldl(site, at) { r.normal() } else { f64::NAN });
        let model = Model { site_covariates: vec!["statin".into()], ..Model::of("ldl") };
        assert_eq!(network.check(&model), verdict);
        if verdict == held {
            assert_eq!(network.approve(&model), "admitted");
            assert_eq!(network.check(&model), "admitted");
        }
    }
}

#[test]
fn one_approval_covers_the_outliers_and_the_few_sites_of_a_trait_with_three_cases() {
    let mut network = Network::new(Standard, &[500; 8], 1);
    network.add("rare", |_, site, person| f64::from(person == 0 && site < 3));
    assert_eq!(
        network.check(&Model::of("rare")),
        "outlier rare; share who has weight in the fit: FewSites"
    );
    assert_eq!(network.approve(&Model::of("rare")), "admitted");
}

#[test]
fn no_combination_of_site_sets_leaves_one_site() {
    let (all, ldl) = ("abcdefghi", Model::of("ldl"));
    for order in [[all, "abc", "def"], ["abc", "def", all], ["abcghi", all, "defghi"]] {
        let mut network = three_groups();
        add_trait(&mut network, "ldl", |site| if site < 7 { 300 } else { 0 });
        let verdicts = order.map(|letters| network.check_on(letters, &ldl));
        assert_eq!(verdicts, ["admitted", "admitted", "site sets who is analysed"], "{order:?}");
        assert_eq!(network.check_on(order[0], &ldl), "admitted");

        // An approved scan is checked on all sites, so that each can be asked.
        network.present = sites(order[2]);
        let submission = network.submission(&ldl);
        let hold = network.decide(std::slice::from_ref(&submission)).remove(0);
        network.present = sites(all);
        let verdict = &network.decide(&[approved(&submission, &hold)])[0].verdict;
        assert_eq!(summary(verdict), "admitted");

        let mut network = three_groups();
        add_trait(&mut network, "ldl", |_| 300);
        assert_eq!(order.map(|letters| network.check_on(letters, &ldl)), ["admitted"; 3]);
    }
}

#[test]
fn a_group_is_not_left_out_if_a_column_varies_at_only_one_of_its_sites() {
    for order in [["abcdefghi", "abcdef"], ["abcdef", "abcdefghi"]] {
        let mut network = three_groups();
        add_trait(&mut network, "height", |_| 400);
        network.add("dose", |r, site, _| if site < 7 { r.normal() } else { 5.0 });
        let model = Model::of("height").and("dose");
        assert_eq!(network.check_on(order[0], &model), "admitted");
        assert!(network.check_on(order[1], &model).contains(" dose"), "{order:?}");
    }
}

#[test]
fn a_group_is_not_left_out_if_one_of_its_sites_has_nearly_all_its_people() {
    for order in [["abcdefghi", "abcdef"], ["abcdef", "abcdefghi"]] {
        let mut network = three_groups();
        add_trait(&mut network, "ldl", |site| if site < 7 { 300 } else { 6 });
        assert_eq!(network.check_on(order[0], &Model::of("ldl")), "admitted");
        let verdict = network.check_on(order[1], &Model::of("ldl"));
        assert!(verdict.contains("who is analysed"), "{order:?}: {verdict}");
    }
}

#[test]
fn a_group_is_not_left_out_if_two_of_its_sites_have_nearly_all_its_trait() {
    let mut network = three_groups();
    network.add("ldl", |r, site, _| r.normal() * if site < 8 { 1.0 } else { 0.05 });
    assert_eq!(network.check(&Model::of("ldl")), "admitted");
    assert!(network.check_on("abcdef", &Model::of("ldl")).starts_with("pair ldl"));
}

/// Returns three groups, of which one site has nearly all the last one's people with `ldl`.
fn dominated_group() -> Network {
    let mut network = three_groups();
    add_trait(&mut network, "ldl", |site| if site < 7 { 300 } else { 6 });
    network
}

#[test]
fn a_filter_does_not_leave_out_a_group_that_one_site_dominates() {
    let (all, north) = (Model::of("ldl"), Model::of("ldl").keep("region", 0.0..2.0));
    for order in [[&all, &north], [&north, &all]] {
        let mut network = dominated_group();
        network.add("region", |_, site, _| (site / 3) as f64);
        assert_eq!(network.check(order[0]), "admitted");
        assert_eq!(network.check(order[1]), "site sets who is analysed");
        assert_eq!(network.approve(order[1]), "admitted");
        assert_eq!(order.map(|model| network.check(model)), ["admitted"; 2]);
        // Three sites of another group hide the one.
        assert_eq!(network.check(&Model::of("ldl").keep("region", 0.0..1.0)), "admitted");
    }
}

#[test]
fn a_filter_that_keeps_a_few_people_of_a_dominated_group_is_held_too() {
    let mut network = dominated_group();
    network.add("kept", |_, site, person| f64::from(site < 6 || person < 2));
    assert_eq!(network.check(&Model::of("ldl")), "admitted");
    let filtered = Model::of("ldl").keep("kept", 1.0..2.0);
    assert_eq!(network.check(&filtered), "outlier ldl");
    // An approval of the group's six people does not cover its dominant site.
    assert_eq!(network.approve(&filtered), "site sets ldl");
}

/// Returns a scan of a trait with these `cases` at the last three of eight sites, and one without them.
fn with_and_without(policy: Policy, cases: [usize; 3]) -> (Network, [Model; 2]) {
    let mut network = Network::new(policy, &[2000; 8], 1);
    let cases = [&[500; 5][..], &cases].concat();
    network.add("y", |_, site, person| f64::from(person < cases[site]));
    network.add("site", |_, site, _| site as f64);
    (network, [Model::of("y"), Model::of("y").keep("site", 0.0..5.0)])
}

#[test]
fn a_filter_does_not_leave_out_sites_of_which_one_or_two_have_nearly_all_the_cases() {
    for (cases, first) in [([200, 2, 2], 0), ([200, 2, 2], 1), ([500, 500, 1], 0)] {
        let (mut network, mut models) = with_and_without(Standard, cases);
        models.rotate_left(first);
        assert_eq!(network.check_all(&models), ["admitted", "site sets y"]);
        network.sites.iter_mut().for_each(|site| site.restart());
        assert_eq!(network.check(&models[1]), "site sets y");
    }
    let (mut network, models) = with_and_without(Strict, [200, 2, 2]);
    assert_eq!(network.check_all(&models), ["admitted", "distance who is analysed"]);
}

#[test]
fn a_difference_that_one_site_dominates_needs_its_consent_once() {
    let (mut network, models) = with_and_without(Standard, [200, 2, 2]);
    assert_eq!(network.check(&models[0]), "admitted");
    network.sites[5].consents = false;
    assert_eq!(network.approve(&models[1]), "consent f; absent ");
    network.sites[5].consents = true;
    assert_eq!(network.approve(&models[1]), "admitted");
    assert_eq!(network.check_all(&models.map(|model| model.and("age"))), ["admitted"; 2]);
}

#[test]
fn a_filter_that_keeps_some_people_of_those_sites_is_weighed_too() {
    let (mut network, [all, _]) = with_and_without(Standard, [200, 2, 2]);
    network.add("kept", |_, site, person| f64::from(site < 5 || person % 100 == 0));
    assert_eq!(network.check(&all), "admitted");
    assert_eq!(network.check(&all.keep("kept", 1.0..2.0)), "site sets y");
}

#[test]
fn shared_differences_and_a_stratum_of_a_rare_trait_are_not_held() {
    for cases in [[200, 30, 30], [4, 3, 3], [1, 2, 7]] {
        let (mut network, models) = with_and_without(Standard, cases);
        assert_eq!(models.map(|model| network.check(&model)), ["admitted"; 2]);
        assert_eq!(network.check(&Model::of("y").of_sex(0)), "admitted");
    }
}

#[test]
fn a_difference_is_weighed_although_every_site_has_a_part_in_it() {
    let (mut network, [all, _]) = with_and_without(Standard, [500, 2, 2]);
    network.add("kept", |_, site, person| f64::from(site < 5 && person > 0));
    assert_eq!(network.check(&all), "admitted");
    let verdict = network.check(&all.keep("kept", 1.0..2.0));
    assert_ne!(verdict, "admitted", "the two scans differ by nearly one site");
}

#[test]
fn a_rebuild_notes_the_dominated_group_of_a_scan_that_it_enters() {
    let mut network = dominated_group();
    let earlier = network.submission(&Model::of("ldl")).scan;
    network.rebuild(&[earlier]);
    assert!(network.check_on("abcdef", &Model::of("ldl")).starts_with("pair who is analysed"));
}

#[test]
fn a_repeat_notes_a_dominated_group_that_the_first_scan_did_not() {
    let mut network = dominated_group();
    let groups = std::mem::replace(&mut network.groups, vec![network.present.clone()]);
    assert_eq!(network.check(&Model::of("ldl")), "admitted");
    network.groups = groups;
    assert_eq!(network.check(&Model::of("ldl")), "admitted");
    assert!(network.check_on("abcdef", &Model::of("ldl")).starts_with("pair who is analysed"));
}

#[test]
fn a_variant_needs_three_holders_or_none_among_the_sites_at_which_a_few_people_differ() {
    let mut network = Network::new(Standard, &[400; 8], 1);
    add_trait(&mut network, "height", |_| 400);
    add_trait(&mut network, "ldl", |site| if site < 5 { 400 } else { 0 });
    network.copy("height", "corrected");
    (5..8).for_each(|site| network.column(site, "corrected")[..4].rotate_left(1));
    let census = network.run(async |consortium: &Consortium, site, sum| {
        let counts = |holders| VariantCounts { present: site.files.index < holders, carriers: 9 };
        Ok(take_census(consortium, &[5, 6, 7, 8].map(counts), sum).await.eligibility)
    });
    let (census, all) = (census.unwrap(), network.present.clone());
    let mut allowed = |name| {
        let close = network.close_differences(&Model::of(name));
        [0, 1, 2, 3].map(|variant| close.iter().all(|it| it.allows(&census, &all, variant)))
    };
    for _ in 0..2 {
        assert_eq!(allowed("ldl"), [true; 4]);
        assert_eq!(allowed("height"), [true; 4]);
        assert_eq!(allowed("corrected"), [true, false, false, true]);
    }
}

#[test]
fn a_rare_trait_with_cases_at_three_sites_needs_their_consent() {
    let mut network = Network::new(Standard, &[1000; 8], 1);
    network.add("rare", |_, site, person| f64::from(person % 100 == 0 && site < 3));
    network.sites.iter_mut().for_each(|site| site.consents = false);
    assert_eq!(network.approve(&Model::of("rare")), "consent a,b,c; absent ");
}

#[test]
fn a_dominated_group_is_noticed_without_a_repeat_of_the_earlier_scan() {
    let mut network = dominated_group();
    let groups = std::mem::replace(&mut network.groups, vec![network.present.clone()]);
    assert_eq!(network.check(&Model::of("ldl")), "admitted");
    network.groups = groups;
    network.rebuild(&[]);
    let verdict = network.check_on("abcdef", &Model::of("ldl"));
    assert_ne!(verdict, "admitted", "the two scans differ by nearly one site");
}

#[test]
fn a_filter_does_not_leave_out_only_a_few_cases() {
    let (mut network, [all, most]) = with_and_without(Standard, [2, 2, 2]);
    network.add("kept", |_, _, person| f64::from(person > 0 && person < 1900));
    assert_eq!(network.check(&all), "admitted");
    for model in [most, all.keep("kept", 1.0..2.0)] {
        assert!(network.check(&model).starts_with("pair y: Version"));
        assert_eq!(network.approve(&model), "admitted");
    }
}
