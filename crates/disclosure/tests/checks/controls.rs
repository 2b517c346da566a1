//! A binary trait's cases and controls are compared like the people whom a scan analyses.

use cofit_core::Digest;
use cofit_core::Policy::Standard;
use cofit_disclosure::checks::TestedVariants;

use crate::cohort::Model;
use crate::combinations::derive;
use crate::network::Network;
use crate::{six_sites, summary};

/// Adds `level`, which all who have this `status` of `y` have, but for this many at each site.
fn lacked_by(status: f64, people: [usize; 6]) -> Network {
    let mut network = six_sites(Standard);
    network.add("level", |r, _, _| r.normal());
    for (site, count) in people.into_iter().enumerate() {
        network.column(site, "y")[..count].fill(status);
        network.column(site, "level")[..count].fill(f64::NAN);
    }
    derive(
        &mut network,
        "level",
        [0; 6],
        |it| if it["y"] == status { it["level"] } else { f64::NAN },
    );
    network
}

#[test]
fn a_trait_of_cases_or_of_controls_lacks_nobody_or_ten_people_at_three_sites() {
    let held = [[0, 0, 1, 0, 0, 0], [3, 3, 3, 0, 0, 0], [0, 50, 50, 0, 0, 0]];
    for people in held.into_iter().chain([[0; 6], [4, 3, 3, 0, 0, 0]]) {
        for (status, order) in [(0.0, ["y", "level"]), (0.0, ["level", "y"]), (1.0, ["y", "level"])]
        {
            let (mut network, [first, second]) = (lacked_by(status, people), order.map(Model::of));
            assert_eq!(network.check(&first), "admitted");
            if held.contains(&people) {
                assert_eq!(network.approve(&second), "admitted");
            }
            assert_eq!(network.check_all(&[second, first]), ["admitted"; 2], "{people:?}");
        }
    }
}

#[test]
fn a_filter_that_drops_many_cases_does_not_drop_one_control_too() {
    for controls in [0, 1] {
        let mut network = six_sites(Standard);
        network.column(2, "y")[0] = 0.0;
        derive(&mut network, "treated", [0, 0, controls, 0, 0, 0], |it| it["y"] * it["sex"]);
        let verdicts =
            network.check_all(&[Model::of("y"), Model::of("y").keep("treated", 0.0..1.0)]);
        assert_eq!(verdicts[1].starts_with("pair y"), controls == 1, "{verdicts:?}");
    }
}

#[test]
fn controls_are_also_compared_among_the_people_who_have_calls() {
    for (lacking, order) in [(1, ["y", "level"]), (1, ["level", "y"]), (0, ["y", "level"])] {
        let mut network = lacked_by(0.0, [0, 0, lacking, 0, 0, 0]);
        for site in 0..6 {
            network.sites[site].files.drop_calls(0..2, |person| person >= 500);
            network.column(site, "level")[500..].fill(f64::NAN);
        }
        let [first, second] = order.map(Model::of);
        assert_eq!(network.check(&first), "admitted");
        if lacking > 0 {
            assert!(network.check(&second).starts_with("distance"));
            let mut elsewhere = network.submission(&second);
            elsewhere.variants = TestedVariants::new(Digest::default(), 2..10);
            assert_eq!(summary(&network.decide(&[elsewhere])[0].verdict), "admitted");
            assert_eq!(network.approve(&second), "admitted");
        }
        assert_eq!(network.check_all(&[second, first]), ["admitted"; 2]);
    }
}
