//! Scans on former privacy groups hold later ones only if they have a column in common.

use cofit_core::Policy::Standard;

use crate::cohort::Model;
use crate::network::Network;
use crate::sites;

/// Returns seven sites in `groups`, with traits that a different tenth of people lack, and one that nobody does.
fn consortium(groups: &[&str]) -> Network {
    let mut network = Network::new(Standard, &[400; 7], 1);
    network.rules.min_group_size = 3;
    network.groups = groups.iter().map(|letters| sites(letters)).collect();
    for name in ["old", "first", "second"] {
        network.add(name, |r, _, _| if r.chance(0.1) { f64::NAN } else { r.normal() });
    }
    network.add("complete", |r, _, _| r.normal());
    network
}

impl Network {
    /// Changes the privacy groups, and has all their sites accept a rebuild.
    fn regroup(&mut self, groups: &[&str]) {
        self.groups = groups.iter().map(|letters| sites(letters)).collect();
        self.present = sites(&groups.concat());
        self.rebuild(&[]);
    }

    fn assert_admits(&mut self, letters: &str, name: &str) {
        let verdict = self.check_on(letters, &Model::of(name).and("age"));
        assert_eq!(verdict, "admitted", "{name} on {letters}");
    }
}

#[test]
fn a_scan_on_a_group_that_a_site_has_left_holds_no_other_trait() {
    let mut network = consortium(&["abcd", "efg"]);
    network.assert_admits("efg", "old");
    network.regroup(&["abcdef"]);
    for name in ["first", "second", "complete"] {
        network.assert_admits("abcdef", name);
    }
}

#[test]
fn a_scan_on_a_group_that_a_site_has_joined_holds_only_its_own_trait() {
    let mut network = consortium(&["abc", "def"]);
    network.assert_admits("def", "old");
    network.regroup(&["abc", "defg"]);
    for name in ["first", "second", "complete"] {
        network.assert_admits("abcdefg", name);
        network.assert_admits("abc", name);
    }
    // All sites, less the former second group, less the first, are the new site.
    network.assert_admits("abcdefg", "old");
    assert_eq!(network.check_on("abc", &Model::of("old")), "pair who is analysed: scan9");
}

#[test]
fn a_trait_on_both_former_groups_does_not_show_the_new_site_under_another_name() {
    let mut network = consortium(&["abc", "def"]);
    network.assert_admits("abc", "old");
    network.assert_admits("def", "old");
    network.regroup(&["abc", "defg"]);
    network.copy("old", "copy");
    assert!(network.check_on("abcdefg", &Model::of("copy")).starts_with("site sets"));
}

#[test]
fn a_site_that_changes_its_name_still_counts_in_earlier_scans() {
    let mut network = consortium(&["abc", "def"]);
    network.assert_admits("abcdef", "old");
    network.sites.pop();
    network.sites[5].name = "z".into();
    network.sites[5].restart();
    network.regroup(&["abc", "dez"]);
    network.assert_admits("abc", "old");
}

#[test]
fn a_trait_on_a_former_group_does_not_show_the_new_site_under_another_name() {
    let mut network = consortium(&["abc", "def"]);
    network.assert_admits("def", "old");
    network.regroup(&["abc", "defg"]);
    network.copy("old", "copy");
    network.assert_admits("abcdefg", "copy");
    let verdict = network.check_on("abc", &Model::of("copy"));
    assert_ne!(verdict, "admitted", "the three scans leave the new site");
}

#[test]
fn a_repeat_needs_an_approval_after_three_sites_have_left_together() {
    let mut network = consortium(&["abcd", "efg"]);
    network.assert_admits("abcdefg", "old");
    network.regroup(&["abcd"]);
    assert_eq!(network.approve(&Model::of("old").and("age")), "admitted");
    network.assert_admits("abcd", "old");
    network.assert_admits("abcd", "first");
}

#[test]
fn a_group_can_be_left_out_once_the_trait_has_been_weighed_in_it() {
    let mut network = consortium(&["abcdefg"]);
    network.assert_admits("abcdefg", "old");
    network.regroup(&["abcd", "efg"]);
    assert!(network.check_on("abcd", &Model::of("old")).starts_with("site sets"));
    network.assert_admits("abcd", "first");
    network.assert_admits("abcdefg", "old");
    network.assert_admits("abcd", "old");
}

#[test]
fn a_trait_on_a_former_group_and_on_the_other_is_held_on_all_sites() {
    let mut network = consortium(&["abc", "def"]);
    network.assert_admits("def", "old");
    network.regroup(&["abc", "defg"]);
    network.assert_admits("abc", "old");
    assert!(network.check_on("abcdefg", &Model::of("old")).starts_with("site sets"));
}

#[test]
fn the_strata_of_a_group_do_not_leave_the_site_that_has_joined_it() {
    for name in ["old", "complete"] {
        let mut network = consortium(&["abc", "def"]);
        network.assert_admits("def", name);
        network.regroup(&["abc", "defg"]);
        let [men, women] = [0, 1].map(|sex| Model::of(name).of_sex(sex));
        assert_eq!(network.check_on("defg", &men), "admitted");
        assert_eq!(network.check_on("defg", &women), "distance who is analysed", "{name}");
        assert_eq!(network.approve(&women), "admitted");
        let other = Model::of("first");
        for model in [other.clone(), other.clone().of_sex(0), other.of_sex(1)] {
            assert_eq!(network.check_on("defg", &model), "admitted");
        }
    }
}
