//! No trait or covariate differs from a combination of earlier ones in only a few people.

use std::collections::BTreeMap;

use cofit_core::Digest;
use cofit_core::Policy::{Standard, Strict};
use cofit_disclosure::checks::TestedVariants;

use crate::cohort::Model;
use crate::network::Network;
use crate::one_person::scan_and_correct;
use crate::{six_sites, summary};

type Row<'a> = BTreeMap<&'a str, f64>;

/// Adds a column by a `formula`, and raises it by one for this many of each site's first `people`.
pub(crate) fn derive<const SITES: usize>(
    network: &mut Network,
    name: &str,
    people: [usize; SITES],
    formula: impl Fn(Row) -> f64,
) {
    let all = Vec::from_iter(network.sites.iter().map(|site| site.files.columns.clone()));
    network.add(name, |_, site, person| {
        let row = all[site].iter().map(|(name, values)| (&name[..], values[person]));
        formula(row.collect()) + f64::from(person < people[site])
    });
}

fn with_lipids() -> Network {
    let mut network = six_sites(Standard);
    network.add("total", |r, _, _| 5.0 + r.normal());
    network.add("hdl", |r, _, _| 1.5 + 0.4 * r.normal());
    network
}

fn with_site_covariate(name: &str) -> Model {
    Model { site_covariates: vec![name.into()], ..Model::of("y") }
}

#[test]
fn a_rescaled_trait_may_not_differ_in_one_person_at_every_site() {
    let mut network = six_sites(Standard);
    let corrected = scan_and_correct(&mut network, [1; 6]);
    (0..6).for_each(|site| network.column(site, "corrected").iter_mut().for_each(|y| *y *= 3.0));
    assert_eq!(network.check(&corrected), "distance corrected");
    assert_eq!(network.approve(&corrected), "admitted");
    assert_eq!(network.check(&corrected.and("age")), "admitted");
}

#[test]
fn three_traits_differ_in_nobody_or_in_ten_people() {
    let held = [[0, 0, 0, 0, 0, 1], [1; 6], [3, 3, 3, 0, 0, 0]];
    for people in held.into_iter().chain([[0; 6], [4, 3, 3, 0, 0, 0]]) {
        let expected = if held.contains(&people) { "distance rest" } else { "admitted" };
        for scans_per_job in [1, 3] {
            let mut network = with_lipids();
            derive(&mut network, "rest", people, |it| it["total"] - 0.7 * it["hdl"] + 2.0);
            let models = ["total", "hdl", "rest"].map(Model::of);
            let verdicts = models.chunks(scans_per_job).flat_map(|job| network.check_all(job));
            assert_eq!(Vec::from_iter(verdicts), ["admitted", "admitted", expected], "{people:?}");
        }
    }
}

#[test]
fn the_rounding_of_another_unit_hides_nobody() {
    for (people, expected) in [(0, "admitted"), (1, "distance other")] {
        let mut network = with_lipids();
        derive(&mut network, "other", [0, people, 0, 0, 0, 0], |it| {
            (it["total"] * 386.7).round() / 1e3
        });
        assert_eq!(network.check_all(&["total", "other"].map(Model::of)), ["admitted", expected]);
    }
}

#[test]
fn the_rounding_at_a_large_site_hides_no_mistyped_value() {
    let mut network = Network::new(Standard, &[30_000, 9000, 9000, 1000, 1000], 1);
    network.add("mmol", |r, _, _| 3.5 + 0.8 * r.normal());
    derive(&mut network, "mg", [0; 5], |it| (38.67 * it["mmol"]).round());
    network.column(4, "mg")[0] += 200.0;
    assert_eq!(network.check_all(&["mmol", "mg"].map(Model::of)), ["admitted", "distance mg"]);
}

#[test]
fn a_rescaled_trait_may_not_be_adjusted_at_one_site_alone() {
    for (people, expected) in
        [([0, 0, 300, 0, 0, 0], "remainder adjusted"), ([0, 0, 300, 200, 100, 0], "admitted")]
    {
        let mut network = with_lipids();
        derive(&mut network, "adjusted", people, |it| -0.7 * it["total"]);
        assert_eq!(
            network.check_all(&["total", "adjusted"].map(Model::of)),
            ["admitted", expected]
        );
    }
}

/// A rare event's martingale residuals differ from it in this way.
#[test]
fn small_differences_in_all_cases_pass_although_one_site_has_few_cases() {
    let mut network = six_sites(Standard);
    network.add("event", |_, site, person| f64::from(person < if site < 5 { 40 } else { 6 }));
    network.add("time", |r, _, _| r.uniform());
    derive(&mut network, "residual", [0; 6], |it| it["event"] * (1.0 + 0.01 * it["time"]) - 0.01);
    assert_eq!(network.check_all(&["event", "residual"].map(Model::of)), ["admitted"; 2]);
}

#[test]
fn one_hold_names_a_near_multiple_and_its_outlier() {
    let mut network = with_lipids();
    derive(&mut network, "tripled", [0; 6], |it| 3.0 * it["total"]);
    network.column(0, "tripled")[0] += 500.0;
    assert_eq!(network.check(&Model::of("total")), "admitted");
    assert_eq!(network.check(&Model::of("tripled")), "distance tripled; outlier tripled");
}

#[test]
fn covariates_are_compared_whatever_their_names_and_whether_or_not_they_are_registered() {
    for (first, is_registered) in [("age", true), ("age", false), ("hdl", false)] {
        let mut network = with_lipids();
        derive(&mut network, "second", [1; 6], |it| it[first]);
        for site in network.sites.iter_mut().filter(|_| is_registered) {
            site.files.registered.push("second".into());
        }
        assert_eq!(network.check(&Model::of("height").and(first)), "admitted");
        assert_eq!(network.check(&Model::of("height").and("second")), "distance second");
    }
}

#[test]
fn the_strata_of_a_corrected_trait_do_not_add_up_to_nearly_the_original() {
    for last in 0..3 {
        let mut network = with_lipids();
        derive(&mut network, "corrected", [1; 6], |it| it["total"]);
        let corrected = Model::of("corrected");
        let mut models = [Model::of("total"), corrected.clone().of_sex(0), corrected.of_sex(1)];
        models.swap(last, 2);
        let held = format!("distance {}", models[2].outcome);
        assert_eq!(models.map(|it| network.check(&it)), ["admitted", "admitted", &held]);
    }
}

#[test]
fn the_strata_of_two_columns_are_added_up_too() {
    let mut network = with_lipids();
    derive(&mut network, "corrected", [1; 6], |it| it["total"]);
    let total = || Model::of("total");
    let models =
        [total().of_sex(0), total().keep("age", -99.0..50.0), total().keep("age", 50.0..199.0)];
    assert_eq!(network.check_all(&models), ["admitted"; 3]);
    assert_eq!(network.check(&Model::of("corrected").of_sex(1)), "distance corrected");
}

#[test]
fn site_covariates_of_two_scans_do_not_mark_one_person() {
    for (policy, people, expected) in [
        (Standard, 1, "distance second"),
        (Strict, 4, "distance second"),
        (Standard, 5, "admitted"),
    ] {
        let mut network = six_sites(policy);
        network.add("first", |r, _, _| r.normal());
        derive(&mut network, "second", [people, 0, 0, 0, 0, 0], |it| -2.0 * it["first"]);
        (1..6).for_each(|site| network.column(site, "second").reverse());
        let verdicts = ["first", "second"].map(|it| network.check(&with_site_covariate(it)));
        assert_eq!(verdicts, ["admitted", expected]);
    }
}

#[test]
fn merged_levels_of_a_site_covariate_do_not_mark_one_person() {
    for (people, expected) in [(0, "admitted"), (1, "distance batches")] {
        let mut network = six_sites(Standard);
        network.add("batch", |_, _, person| (1 + person % 8) as f64);
        derive(&mut network, "batches", [0, 0, people, 0, 0, 0], |it| 1.0 + it["batch"] % 3.0);
        let verdicts = ["batch", "batches"].map(|it| network.check(&with_site_covariate(it)));
        assert_eq!(verdicts, ["admitted", expected]);
    }
}

#[test]
fn an_approved_look_up_does_not_excuse_a_multiple_of_its_trait_at_other_variants() {
    let mut network = with_lipids();
    derive(&mut network, "corrected", [1; 6], |it| it["total"]);
    derive(&mut network, "doubled", [0; 6], |it| 2.0 * it["corrected"]);
    assert_eq!(network.check(&Model::of("total")), "admitted");
    assert_eq!(network.approve(&Model::of("corrected")), "admitted");
    let mut wider = network.submission(&Model::of("doubled"));
    wider.variants = TestedVariants::new(Digest::default(), 0..11);
    assert_eq!(summary(&network.decide(&[wider])[0].verdict), "distance doubled");
    assert_eq!(network.check(&Model::of("doubled")), "admitted");
}

#[test]
fn a_trait_is_not_held_for_one_that_is_held_itself() {
    let mut network = with_lipids();
    derive(&mut network, "doubled", [1; 6], |it| 2.0 * it["total"]);
    network.column(0, "hdl")[0] = 1e6;
    let models = [Model::of("total").and("hdl"), Model::of("doubled")];
    assert_eq!(network.check_all(&models), ["outlier hdl", "admitted"]);
}

#[test]
fn a_trait_that_is_held_does_not_excuse_its_multiple() {
    let mut network = with_lipids();
    derive(&mut network, "tripled", [1; 6], |it| 3.0 * it["total"]);
    derive(&mut network, "doubled", [0; 6], |it| 2.0 * it["tripled"]);
    let verdicts = network.check_all(&["total", "tripled", "doubled"].map(Model::of));
    assert_eq!(verdicts, ["admitted", "distance tripled", "distance doubled"]);
}

#[test]
fn a_rescaled_trait_is_compared_although_it_lacks_some_controls() {
    let mut network = six_sites(Standard);
    (0..6).for_each(|site| network.column(site, "y")[..9].fill(0.0));
    derive(&mut network, "tripled", [1; 6], |it| 3.0 * it["y"]);
    (0..6).for_each(|site| network.column(site, "tripled")[1..9].fill(f64::NAN));
    let verdicts = network.check_all(&["y", "tripled"].map(Model::of));
    assert_ne!(verdicts[1], "admitted", "the two traits differ in six people");
}

#[test]
fn people_below_a_limit_of_detection_hide_nobody_who_is_left_out_with_them() {
    for (people, scale, expected) in [
        (0, 1.0, "admitted"),
        (1, 1.0, "distance detected"),
        (1, -2.0, "distance detected"),
        (4, -2.0, "admitted"),
    ] {
        let mut network = with_lipids();
        (0..6).for_each(|site| network.column(site, "total")[..people].fill(6.0));
        derive(&mut network, "level", [0; 6], |it| it["total"].max(4.0));
        derive(&mut network, "detected", [0; 6], |it| {
            if it["level"] > 4.0 { scale * it["level"] } else { f64::NAN }
        });
        (0..6).for_each(|site| network.column(site, "detected")[..people].fill(f64::NAN));
        assert_eq!(
            ["level", "detected"].map(|it| network.check(&Model::of(it))),
            ["admitted", expected]
        );
        if people == 1 {
            assert_eq!(network.approve(&Model::of("detected")), "admitted");
        }
    }
}

#[test]
fn other_units_and_logarithms_pass_in_other_people() {
    let mut network = with_lipids();
    derive(&mut network, "mg", [0; 6], |it| (38.67 * it["total"]).round());
    derive(&mut network, "log", [0; 6], |it| (it["total"] + 1.0).ln());
    network.add("rank", |_, _, person| person as f64);
    let models = [
        Model::of("total"),
        Model::of("mg").and("height"),
        Model::of("mg").of_sex(0),
        Model::of("mg").keep("rank", 5.0..1e6),
        Model::of("log").keep("rank", 15.0..1e6),
    ];
    assert_eq!(network.check_all(&models), ["admitted"; 5]);
}

#[test]
fn a_large_mean_does_not_single_out_the_few_people_whom_a_small_site_leaves_out() {
    let mut network = six_sites(Standard);
    network.add("level", |r, _, _| 30.0 + r.normal());
    derive(&mut network, "lacks", [12, 8, 6, 2, 1, 1], |_| 0.0);
    let models = [Model::of("level"), Model::of("level").keep("lacks", 0.0..1.0)];
    assert_eq!(network.check_all(&models), ["admitted"; 2]);
}

#[test]
fn a_tiny_difference_counts_if_everybody_else_cancels_exactly() {
    let mut network = with_lipids();
    derive(&mut network, "scaled", [0, 1, 0, 0, 0, 0], |it| 1000.0 * it["total"]);
    assert_eq!(
        network.check_all(&["total", "scaled"].map(Model::of)),
        ["admitted", "distance scaled"]
    );
}

#[test]
fn a_sum_of_two_traits_is_compared_although_it_lacks_people_for_whom_both_are_zero() {
    let mut network = six_sites(Standard);
    for name in ["beer", "wine"] {
        network.add(name, |r, _, person| if person % 10 == 9 { 0.0 } else { r.uniform() });
    }
    derive(&mut network, "both", [1; 6], |it| {
        if it["beer"] > 0.0 { it["beer"] + it["wine"] } else { f64::NAN }
    });
    let verdicts = network.check_all(&["beer", "wine", "both"].map(Model::of));
    assert_ne!(verdicts[2], "admitted", "the three traits differ in six people");
}

/// A known issue.
#[test]
#[should_panic(expected = "the covariate differs in one called person")]
fn copies_at_some_sites_do_not_hide_the_nearest_column() {
    let mut network = with_lipids();
    network.sites.iter_mut().for_each(|site| site.files.drop_calls(0..2, |person| person >= 500));
    let totals = Vec::from_iter((0..6).map(|site| network.column(site, "total").clone()));
    network.add("again", |r, site, person| match person {
        500.. => 5.0 + r.normal(),
        _ => totals[site][person] + f64::from(site == 2 && person == 0),
    });
    let again = Vec::from_iter((0..6).map(|site| network.column(site, "again").clone()));
    for (name, sites) in [("first", 0..3), ("second", 3..6)] {
        network.add(name, |r, site, person| {
            if sites.contains(&site) { again[site][person] } else { 5.0 + r.normal() }
        });
    }
    let with = |name| Model::of("y").and(name);
    assert_eq!(
        network.check_all(&[Model::of("total"), with("first"), with("second")]),
        ["admitted"; 3]
    );
    assert_ne!(
        network.check(&with("again")),
        "admitted",
        "the covariate differs in one called person"
    );
}

#[test]
fn edits_at_the_people_whom_a_comparison_samples_hide_no_sites_difference() {
    for policy in [Standard, Strict] {
        let mut network = Network::new(policy, &[60_000, 8200, 8200, 8200, 8200], 1);
        network.add("y", |random, _, _| 120.0 + 10.0 * random.normal());
        network.add("edit", |random, site, at| {
            let (step, size, share_of_others) =
                if site == 0 { (30, 22.0, 0.07) } else { (5, 9.0, 0.0) };
            let is_edited = random.chance(if at % step == 0 { 0.32 } else { share_of_others });
            f64::from(is_edited) * size * random.normal().signum()
        });
        for site in 0..5 {
            let y = network.column(site, "y").clone();
            network.column(site, "edit").iter_mut().zip(y).for_each(|(it, y)| *it += y);
        }
        assert_eq!(network.check(&Model::of("y")), "admitted");
        assert_eq!(network.check(&Model::of("edit")), "remainder edit");
    }
}
