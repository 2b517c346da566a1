//! A scan on all sites, less one on each privacy group, leaves nobody or ten people at three sites.

use cofit_core::Policy::Standard;

use crate::cohort::Model;
use crate::network::Network;
use crate::{sites, six_sites};

const HELD: &str = "distance who is analysed";

/// Returns two groups, and `weight`, which this many of each site's people with a `height` lack.
fn in_two_groups(lacking: [usize; 6]) -> Network {
    let mut network = six_sites(Standard);
    (network.rules.min_group_size, network.groups) = (3, vec![sites("abc"), sites("def")]);
    network.add("weight", |r, site, at| if at < lacking[site] { f64::NAN } else { r.normal() });
    for site in 0..6 {
        network.column(site, "height")[..60].fill(170.0);
    }
    network
}

/// Runs the scans of all sites, the first group and the second in this `order`, and returns the last verdict.
fn last_verdict(network: &mut Network, order: [usize; 3]) -> String {
    let height = || Model::of("height");
    let scans = [("abcdef", height()), ("abc", height()), ("def", height().and("weight"))];
    let [first, second, last] = order.map(|at| network.check_on(scans[at].0, &scans[at].1));
    assert_eq!([first, second], ["admitted"; 2]);
    last
}

#[test]
fn everyone_less_each_group_is_nobody_or_ten_people_at_three_sites() {
    let held = [[0, 0, 0, 1, 0, 0], [0, 0, 0, 3, 3, 3], [0, 0, 0, 60, 0, 0]];
    for lacking in held.into_iter().chain([[0; 6], [0, 0, 0, 4, 3, 3]]) {
        for order in [[0, 1, 2], [1, 0, 2], [1, 2, 0], [2, 1, 0]] {
            let expected = if held.contains(&lacking) { HELD } else { "admitted" };
            let verdict = last_verdict(&mut in_two_groups(lacking), order);
            assert_eq!(verdict, expected, "{lacking:?}, {order:?}");
        }
    }
}

#[test]
fn a_withdrawal_holds_the_last_group_until_an_approval_or_a_rebuild() {
    for is_rebuilt in [false, true] {
        let (mut network, height) = (in_two_groups([0; 6]), Model::of("height"));
        assert_eq!(network.check_on("abcdef", &height), "admitted");
        assert_eq!(network.check_on("abc", &height), "admitted");
        network.sites[3].files.withdrawn[0] = true;
        assert_eq!(network.check_on("def", &height), HELD);
        if is_rebuilt {
            network.present = sites("abcdef");
            network.rebuild(&[]);
        } else {
            assert_eq!(network.approve(&height), "admitted");
        }
        assert_eq!(network.check_on("def", &height), "admitted");
    }
}

#[test]
fn reruns_of_many_traits_on_each_group_are_admitted() {
    let mut network = in_two_groups([20, 20, 20, 1, 0, 0]);
    let models = [
        Model::of("y"),
        Model::of("height"),
        Model::of("height").of_sex(0),
        Model::of("y").of_sex(1),
    ];
    // This one is close to `y` in the second group, but never runs on the first.
    assert_eq!(network.check_on("abcdef", &Model::of("weight")), "admitted");
    for on in ["abcdef", "abc", "def", "abcdef"] {
        for model in &models {
            assert_eq!(network.check_on(on, model), "admitted", "{model:?} on {on}");
        }
    }
}

/// A known issue.
#[test]
#[should_panic(expected = "the three scans leave one person")]
fn the_last_scan_is_held_although_it_lacks_the_group_that_differs() {
    let verdict = last_verdict(&mut in_two_groups([0, 0, 0, 1, 0, 0]), [0, 2, 1]);
    assert_ne!(verdict, "admitted", "the three scans leave one person");
}

#[test]
fn an_unrelated_scan_of_the_group_does_not_excuse_a_complete_trait() {
    let mut network = in_two_groups([20, 20, 20, 1, 0, 0]);
    for (on, name) in [("abcdef", "weight"), ("abc", "weight"), ("def", "height")] {
        assert_eq!(network.check_on(on, &Model::of(name)), "admitted");
    }
    assert_eq!(network.check_on("def", &Model::of("y")), HELD);
    assert_eq!(network.approve(&Model::of("y")), "admitted");
    assert_eq!(network.check_on("def", &Model::of("y")), "admitted");
}

#[test]
fn a_complete_trait_that_has_run_on_a_group_can_run_there_again() {
    let mut network = in_two_groups([20, 20, 20, 1, 0, 0]);
    let scans =
        [("def", "height"), ("def", "y"), ("abcdef", "weight"), ("abc", "weight"), ("def", "y")];
    for (on, name) in scans {
        assert_eq!(network.check_on(on, &Model::of(name)), "admitted", "{name} on {on}");
    }
}
