//! Everyone less two strata does not leave a difference of two versions that the last scan's sites cannot see.

use cofit_core::Policy::Standard;

use crate::cohort::Model;
use crate::combinations::derive;
use crate::network::Network;
use crate::{sites, six_sites};

const ORDERS: [[usize; 3]; 6] = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];

/// Adds `level`, and `again`, which differs in this many of each site's people.
fn with_versions(people: [usize; 6]) -> Network {
    let mut network = six_sites(Standard);
    network.add("level", |r, _, _| r.normal());
    derive(&mut network, "again", people, |it| it["level"]);
    network
}

/// Returns how many of the six orders of the trait, its men and the women of its version are admitted whole.
fn admitted_orders(make: impl Fn() -> Network) -> usize {
    let models = [Model::of("level"), Model::of("level").of_sex(1), Model::of("again").of_sex(0)];
    let is_admitted = |order: &&[usize; 3]| {
        let mut network = make();
        order.iter().all(|&at| network.check(&models[at]) == "admitted")
    };
    ORDERS.iter().filter(is_admitted).count()
}

#[test]
fn a_cohort_of_women_does_not_differ_in_one_person() {
    for (people, expected) in
        [([0, 0, 1, 0, 0, 0], 0), ([0, 0, 300, 0, 0, 0], 0), ([0; 6], 6), ([300; 6], 6)]
    {
        let admitted = admitted_orders(|| {
            let mut network = with_versions(people);
            network.column(2, "sex").fill(0.0);
            network
        });
        assert_eq!(admitted, expected, "{people:?}");
    }
}

#[test]
fn one_site_does_not_replace_all_its_values() {
    let admitted = admitted_orders(|| {
        let mut network = with_versions([0; 6]);
        network.column(2, "again").reverse();
        network
    });
    assert_eq!(admitted, 0);
}

#[test]
fn a_correction_passes_in_a_stratum_whose_complement_can_be_checked() {
    let mut network = with_versions([0, 0, 5, 0, 0, 0]);
    let models = [Model::of("level"), Model::of("again").of_sex(0)];
    assert_eq!(network.check_all(&models), ["admitted"; 2]);
}

fn in_two_groups(people: [usize; 6]) -> Network {
    let mut network = with_versions(people);
    (network.rules.min_group_size, network.groups) = (3, vec![sites("abc"), sites("def")]);
    network
}

#[test]
fn a_version_on_one_group_is_compared_with_everyone_at_that_groups_sites() {
    let held = [[0, 0, 0, 1, 0, 0], [0, 0, 0, 1, 1, 1], [0, 0, 0, 300, 300, 0]];
    let scans = [("abcdef", "level"), ("abc", "level"), ("def", "again")];
    for people in held.into_iter().chain([[0; 6], [0, 0, 0, 4, 3, 3]]) {
        for order in ORDERS {
            let mut network = in_two_groups(people);
            let is_admitted = order
                .map(|at| scans[at])
                .into_iter()
                .all(|(on, name)| network.check_on(on, &Model::of(name)) == "admitted");
            assert_eq!(is_admitted, !held.contains(&people), "{people:?}, {order:?}");
        }
    }
}

#[test]
fn a_version_to_which_its_sites_have_consented_runs_again_on_one_group() {
    for people in [[0, 0, 0, 1, 0, 0], [0, 0, 0, 1, 1, 1]] {
        let mut network = in_two_groups(people);
        assert_eq!(network.check(&Model::of("level")), "admitted");
        assert_eq!(network.approve(&Model::of("again")), "admitted");
        assert_eq!(network.check_on("def", &Model::of("again")), "admitted");
    }
}

#[test]
fn an_approval_or_a_rebuild_admits_a_correction_in_a_cohort_of_women() {
    for is_rebuilt in [false, true] {
        let mut network = with_versions([0; 6]);
        network.column(2, "sex").fill(0.0);
        assert_eq!(network.check(&Model::of("level")), "admitted");
        network.column(2, "level")[0] += 1.0;
        let women = Model::of("level").of_sex(0);
        if is_rebuilt {
            network.rebuild(&[]);
        } else {
            assert_eq!(network.approve(&women), "admitted");
        }
        assert_eq!(network.check(&women), "admitted");
    }
}

#[test]
fn a_covariate_does_not_differ_in_one_person_of_a_cohort_of_women() {
    let mut network = with_versions([0, 0, 1, 0, 0, 0]);
    network.column(2, "sex").fill(0.0);
    let [first, second] = ["level", "again"].map(|name| Model::of("y").and(name));
    assert_eq!(network.check(&first), "admitted");
    let verdicts = [second.of_sex(0), first.of_sex(1)].map(|model| network.check(&model));
    assert_ne!(verdicts, ["admitted"; 2], "the three scans leave one person's covariate");
}

#[test]
fn related_traits_may_share_two_sites() {
    let mut network = Network::new(Standard, &[1000; 8], 1);
    network.add("level", |r, _, _| r.normal());
    network.add("error", |r, _, _| 0.25 * r.normal());
    derive(&mut network, "again", [0; 8], |it| it["level"] + it["error"]);
    for site in 0..3 {
        network.column(site, "again").fill(f64::NAN);
        network.column(7 - site, "level").fill(f64::NAN);
    }
    assert_eq!(network.check_all(&["level", "again"].map(Model::of)), ["admitted"; 2]);
}

#[test]
fn a_cohort_with_five_men_does_not_differ_in_one_woman() {
    let admitted = admitted_orders(|| {
        let mut network = with_versions([0, 0, 1, 0, 0, 0]);
        network.column(2, "sex").fill(0.0);
        network.column(2, "sex")[1..6].fill(1.0);
        network
    });
    assert_eq!(admitted, 0, "the scans leave one person");
}

#[test]
fn a_cohort_without_the_last_of_three_strata_does_not_differ_in_one_person() {
    let mut network = with_versions([0, 0, 1, 0, 0, 0]);
    network.add("band", |_, site, person| (person % if site == 2 { 2 } else { 3 }) as f64);
    let band = |name, band: f64| Model::of(name).keep("band", band..band + 1.0);
    let models = [Model::of("level"), band("again", 0.0), band("level", 1.0), band("level", 2.0)];
    let verdicts = models.map(|model| network.check(&model));
    assert_ne!(verdicts, ["admitted"; 4], "the scans leave one person");
}
