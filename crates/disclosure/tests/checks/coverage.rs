//! What an approval or a consent covers besides its own scan.

use cofit_core::Digest;
use cofit_core::Policy::{Standard, Strict};
use cofit_disclosure::checks::{CheckResult, CoveredColumn, TestedVariants};

use crate::cohort::Model;
use crate::network::{Site, approved};
use crate::{sites, six_sites, summary};

fn in_clinic(outcome: &str, clinic: f64) -> Model {
    Model::of(outcome).and("age").keep("clinic", clinic..clinic + 1.0)
}

#[test]
fn an_approval_of_a_registered_covariates_outlier_covers_only_the_same_people() {
    let mut network = six_sites(Standard);
    network.add("clinic", |_, _, person| (person / 30) as f64);
    network.add("other", |r, _, _| r.chance(0.4).into());
    [0, 30].into_iter().for_each(|person| network.column(0, "age")[person] = 400.0);
    for (clinic, approved_scan) in [(0.0, "scan1"), (1.0, "scan3")] {
        assert_eq!(network.approve(&in_clinic("y", clinic)), "admitted");
        let repeat = network.submission(&in_clinic("other", clinic));
        let CheckResult { verdict, covered, .. } = network.decide(&[repeat]).remove(0);
        assert_eq!(summary(&verdict), "admitted");
        let [notice] = &Vec::from_iter(covered.iter().map(ToString::to_string))[..] else {
            panic!("{covered:?}")
        };
        assert_eq!(CoveredColumn::approved_scan_in(notice), Some(approved_scan));
    }
}

#[test]
fn an_approval_covers_only_the_same_people_among_the_scans_of_its_own_job() {
    let mut network = six_sites(Standard);
    network.add("clinic", |_, _, person| (person / 30) as f64);
    [0, 30].into_iter().for_each(|person| network.column(0, "age")[person] = 400.0);
    let mut scans = [0.0, 0.0, 1.0].map(|clinic| network.submission(&in_clinic("y", clinic)));
    scans[0] = approved(&scans[0], &network.decide(&scans)[0]);
    let verdicts = Vec::from_iter(network.decide(&scans).iter().map(|d| summary(&d.verdict)));
    assert_eq!(verdicts, ["admitted", "admitted", "outlier age"]);
}

#[test]
fn an_approved_registered_outlier_passes_in_a_rerun_but_not_in_another_stratum_of_a_group() {
    let mut network = six_sites(Standard);
    network.groups = vec![sites("abc"), sites("def")];
    network.add("clinic", |_, _, person| (person / 30) as f64);
    [0, 30].into_iter().for_each(|person| network.column(0, "age")[person] = 400.0);
    assert_eq!(network.approve(&in_clinic("y", 0.0)), "admitted");
    let mut repeat = network.submission(&in_clinic("y", 0.0));
    assert_eq!(summary(&network.decide(std::slice::from_ref(&repeat))[0].verdict), "admitted");
    (network.present, repeat.scan.sites) = (sites("abc"), sites("abc"));
    assert_eq!(summary(&network.decide(&[repeat])[0].verdict), "admitted");
    assert_eq!(network.check(&in_clinic("y", 1.0)), "outlier age");
}

#[test]
fn an_approval_of_outliers_does_not_outlive_the_values_even_in_its_own_scan() {
    for (policy, outlier) in [(Standard, 1e6), (Strict, 1e6), (Strict, 20.0)] {
        let mut network = six_sites(policy);
        network.add("score", |r, _, _| r.normal());
        network.column(0, "score")[0] = if policy == Strict { 20.0 } else { 100.0 };
        let submission = network.submission(&Model::of("score"));
        let hold = network.decide(std::slice::from_ref(&submission)).remove(0);
        let verdict = network.decide(&[approved(&submission, &hold)]).remove(0).verdict;
        assert_eq!(summary(&verdict), "admitted");
        network.rebuild(&[]);
        assert_eq!(network.check(&Model::of("score")), "admitted");

        network.column(3, "score")[7] = outlier;
        network.rebuild(&[]);
        assert_eq!(network.check(&Model::of("score")), "outlier score");
        assert_eq!(summary(&network.decide(&[submission])[0].verdict), "outlier score");
        assert_eq!(network.approve(&Model::of("score")), "admitted");
        assert_eq!(network.check(&Model::of("score")), "admitted");
    }
}

#[test]
fn an_approval_outlasts_withdrawals_but_not_its_outliers_or_an_edit_beside_them() {
    for (policy, column, edits) in
        [(Standard, "score", false), (Standard, "age", true), (Strict, "age", false)]
    {
        let mut network = six_sites(policy);
        network.add("score", |r, _, _| r.normal());
        (network.column(0, column)[0], network.column(1, column)[0]) = (1e8, 1e5);
        let model = Model::of("y").and(column);
        assert_eq!(network.approve(&model), "admitted");
        for person in [1, 2] {
            network.sites.iter_mut().for_each(|site| site.files.withdrawn[person] = true);
            network.rebuild(&[]);
            assert_eq!(network.check(&model), "admitted");
        }
        network.sites[0].files.withdrawn[if edits { 3 } else { 0 }] = true;
        network.column(0, column)[4] += f64::from(edits);
        network.rebuild(&[]);
        assert_eq!(network.check(&model), format!("outlier {column}"));
    }
}

#[test]
fn under_strict_an_approval_covers_no_far_person_whom_its_scan_left_out() {
    let mut network = six_sites(Strict);
    network.add("half", |_, _, person| (person % 2) as f64);
    [0, 1].into_iter().for_each(|person| network.column(0, "age")[person] = 300.0);
    let of = |half: f64| Model::of("y").and("age").keep("half", half..half + 1.0);
    assert_eq!(network.approve(&of(0.0)), "admitted");
    assert_eq!(network.check(&of(1.0)), "outlier age");
}

#[test]
fn a_hold_names_every_column_whose_outliers_its_approval_would_cover() {
    let mut network = six_sites(Standard);
    network.add("score", |r, _, _| r.normal());
    ["score", "age"].iter().for_each(|name| network.column(0, name)[0] = 1e6);
    assert_eq!(network.check(&Model::of("score").and("age")), "outlier score, age");
}

#[test]
fn an_approval_of_a_covariates_outlier_does_not_cover_it_as_the_trait() {
    for policy in [Standard, Strict] {
        let mut network = six_sites(policy);
        network.add("score", |r, _, _| r.normal());
        network.column(0, "score")[0] = 1e6;
        assert_eq!(network.approve(&Model::of("y").and("score")), "admitted");
        assert_eq!(network.check(&Model::of("y").and("score")), "admitted");
        assert_eq!(network.check(&Model::of("score")), "outlier score");
    }
}

#[test]
fn an_approval_lifts_only_the_checks_that_its_hold_named() {
    let mut network = six_sites(Strict);
    network.add("score", |r, _, _| r.normal());
    network.add("rare", |_, _, person| f64::from(person < 3));
    network.column(4, "score").fill(f64::NAN);
    network.column(0, "score")[7] = 30.0;
    let mut submission = network.submission(&Model::of("score").and("rare"));
    for expected in ["pair who is analysed: Everyone", "distance rare", "outlier score", "admitted"]
    {
        let decision = network.decide(std::slice::from_ref(&submission)).remove(0);
        assert_eq!(summary(&decision.verdict), expected);
        submission = approved(&submission, &decision);
    }
}

#[test]
fn an_approval_covers_only_its_own_variants() {
    for (policy, model, held) in [
        (Standard, Model::of("score"), "outlier score"),
        (Strict, Model::of("score"), "outlier score"),
        (Strict, Model::of("y").and("rare"), "distance rare"),
    ] {
        let mut network = six_sites(policy);
        network.add("score", |r, _, _| r.normal());
        network.add("rare", |_, _, person| f64::from(person < 3));
        network.column(0, "score")[0] = if policy == Strict { 20.0 } else { 1e6 };
        assert_eq!(network.approve(&model), "admitted");
        for (list, variants, expected) in [(0, 2..5, "admitted"), (0, 5..11, held), (1, 2..5, held)]
        {
            let mut submission = network.submission(&model);
            submission.variants = TestedVariants::new(Digest([list; 32]), variants);
            assert_eq!(summary(&network.decide(&[submission])[0].verdict), expected);
        }
    }
}

#[test]
fn a_scattered_list_of_variants_is_stored_as_a_bitmap_and_only_for_the_approved_scan() {
    const VARIANTS: u32 = 800_000;
    let mut network = six_sites(Standard);
    network.add("score", |r, _, _| r.normal());
    network.column(0, "score")[0] = 1e6;
    let mut submit = |variants: Vec<u32>, is_approved| {
        let mut submission = network.submission(&Model::of("score"));
        submission.variants = TestedVariants::new(Digest::default(), variants);
        if is_approved {
            let hold = network.decide(std::slice::from_ref(&submission)).remove(0);
            submission = approved(&submission, &hold);
        }
        let verdict = summary(&network.decide(&[submission])[0].verdict);
        network.sites.iter_mut().for_each(Site::restart);
        (verdict, postcard::to_stdvec(&network.ledger).unwrap().len())
    };
    let odd = Vec::from_iter((1..VARIANTS).step_by(2));
    let (verdict, first) = submit(odd.clone(), true);
    assert_eq!(verdict, "admitted");
    assert!(first < 7 * VARIANTS as usize / 8, "the history has {first} bytes");
    let (verdict, second) = submit(odd, false);
    assert_eq!(verdict, "admitted");
    assert!(second - first < 20_000, "a covered scan added {} bytes", second - first);
    assert_eq!(submit(vec![1, 9, VARIANTS - 1], false).0, "admitted");
    for other in [0, 8, VARIANTS - 2, VARIANTS + 1] {
        assert_eq!(submit(vec![other], false).0, "outlier score");
    }
}

#[test]
fn an_approval_of_the_distance_check_covers_no_values_that_a_rebuild_accepts_later() {
    let mut network = six_sites(Strict);
    network.add("rare", |_, _, person| f64::from(person < 6));
    let model = Model::of("y").and("rare");
    assert_eq!(network.approve(&model), "admitted");
    network.rebuild(&[]);
    assert_eq!(network.check(&model), "admitted");
    network.add("rare", |_, _, person| f64::from(person == 9));
    network.rebuild(&[]);
    assert_eq!(network.check(&model), "distance rare");
}

/// Release 0.2.0 recorded an approved column as `standard` records every column.
#[test]
fn a_distance_that_an_earlier_release_approved_covers_no_later_values() {
    let mut network = six_sites(Standard);
    network.add("rare", |_, _, person| f64::from(person < 6));
    let model = Model::of("y").and("rare");
    assert_eq!(network.check(&model), "admitted");
    network.rules = cofit_core::DisclosureThresholds::of(Strict);
    network.add("rare", |_, _, person| f64::from(person == 9));
    network.rebuild(&[]);
    assert_eq!(network.check(&model), "distance rare");
}

#[test]
fn a_column_without_recorded_votes_goes_on_in_its_own_scan_and_is_tested_in_any_other() {
    let mut network = six_sites(Standard);
    network.add("rare", |_, _, person| f64::from(person < 6));
    let (model, height) = (Model::of("y").and("rare"), Model::of("height").and("age"));
    let unfinished = [network.submission(&model)];
    assert_eq!(summary(&network.decide(&unfinished)[0].verdict), "admitted");
    let usual = [height.clone(), height.clone().of_sex(0), height.of_sex(1)];
    assert_eq!(network.check_all(&usual), ["admitted"; 3]);
    network.rules = cofit_core::DisclosureThresholds::of(Strict);
    assert_eq!(summary(&network.decide(&unfinished)[0].verdict), "admitted");
    assert_eq!(network.check_all(&usual), ["admitted"; 3]);
    assert_eq!(network.approve(&model), "admitted");
    assert_eq!(network.check(&model), "admitted");
}
