//! Two versions of a trait are also compared among the people who have calls.

use cofit_core::Policy::{Standard, Strict};
use cofit_core::{Digest, Policy};
use cofit_disclosure::checks::TestedVariants;

use crate::cohort::Model;
use crate::network::Network;
use crate::{six_sites, summary};

/// Adds `level`, and `again`, for which everybody without calls at two variants was measured again. This
/// many of each site's others were `corrected`, and the rest differ by the `noise`.
fn measured_twice(policy: Policy, corrected: [usize; 6], noise: f64) -> Network {
    let mut network = six_sites(policy);
    network.add("level", |r, _, _| 14.0 + r.normal());
    let levels = Vec::from_iter((0..6).map(|site| network.column(site, "level").clone()));
    network.add("again", |r, site, person| match person {
        500.. => 14.0 + r.normal(),
        _ => levels[site][person] + f64::from(person < corrected[site]) + noise * r.normal(),
    });
    network.sites.iter_mut().for_each(|site| site.files.drop_calls(0..2, |person| person >= 500));
    network
}

#[test]
fn called_people_differ_in_nobody_or_in_ten_at_three_sites() {
    let held = [[0, 0, 1, 0, 0, 0], [3, 3, 3, 0, 0, 0], [0, 50, 50, 0, 0, 0]];
    for policy in [Standard, Strict] {
        for people in held.into_iter().chain([[0; 6], [4, 3, 3, 0, 0, 0]]) {
            let mut network = measured_twice(policy, people, 0.0);
            let [first, second] = ["level", "again"].map(Model::of);
            let verdicts = network.check_all(&[first.clone(), second.clone()]);
            let expected = match held.iter().position(|&it| it == people) {
                Some(2) => "remainder again; distance again",
                Some(_) => "distance again",
                None => "admitted",
            };
            assert_eq!(verdicts, ["admitted", expected], "{policy:?}, {people:?}");
            if held.contains(&people) {
                assert_eq!(network.approve(&second), "admitted");
            }
            assert_eq!(network.check_all(&[second, first]), ["admitted"; 2], "{people:?}");
        }
    }
}

#[test]
fn tiny_changes_of_the_other_called_people_hide_nobody() {
    for (corrected, expected) in [(1, "distance again"), (0, "admitted")] {
        let mut network = measured_twice(Standard, [0, 0, corrected, 0, 0, 0], 0.003);
        assert_eq!(network.check(&Model::of("level")), "admitted");
        assert_eq!(network.check(&Model::of("again")), expected);
    }
}

#[test]
fn either_version_may_run_at_the_other_variants_only() {
    let mut network = measured_twice(Standard, [0, 0, 1, 0, 0, 0], 0.0);
    let [first, second] = ["level", "again"].map(Model::of);
    let elsewhere = |network: &mut Network, model| {
        let mut submission = network.submission(model);
        submission.variants = TestedVariants::new(Digest::default(), 2..10);
        summary(&network.decide(&[submission])[0].verdict)
    };
    assert_eq!(elsewhere(&mut network, &first), "admitted");
    assert_eq!(network.check(&second), "admitted");
    assert_eq!(network.check(&first), "distance level");
    assert_eq!(elsewhere(&mut network, &first), "admitted");
}

#[test]
fn one_approval_covers_a_called_person_whom_a_scan_lacks() {
    let mut network = measured_twice(Standard, [0; 6], 0.0);
    network.column(2, "again")[0] = f64::NAN;
    (0..6).for_each(|site| network.column(site, "again")[800..].fill(f64::NAN));
    assert_eq!(network.check(&Model::of("level")), "admitted");
    assert_eq!(network.approve(&Model::of("again")), "admitted");
}

#[test]
fn one_approval_covers_a_correction_after_a_scan_of_the_called_people() {
    let mut network = measured_twice(Standard, [0; 6], 0.0);
    network.add("position", |_, _, person| person as f64);
    let level = Model::of("level");
    let stratum = level.clone().keep("position", 0.0..500.0);
    assert_eq!(network.check_all(&[level.clone(), stratum]), ["admitted"; 2]);
    network.column(2, "level")[0] += 1.0;
    assert_eq!(network.approve(&level), "admitted");
}

#[test]
fn last_digits_elsewhere_do_not_hide_one_sites_called_people() {
    let mut network = measured_twice(Standard, [0, 0, 300, 0, 0, 0], 0.0);
    (3..6).for_each(|site| network.column(site, "again")[0] += 0.001);
    assert_eq!(network.check(&Model::of("level")), "admitted");
    let verdict = network.check(&Model::of("again"));
    assert_ne!(verdict, "admitted", "one site has nearly all of the difference");
}
