//! An approval or a consent covers no more people or variants than its hold showed.

use std::ops::Range;

use cofit_core::Digest;
use cofit_core::Policy::Standard;
use cofit_disclosure::checks::{CheckResult, CheckVerdict, Submission, TestedVariants};

use crate::cohort::Model;
use crate::network::{Network, approved};
use crate::{six_sites, summary};

/// Returns sites with a trait `p`, and a copy `q` of it that site a lacks for this many `people`.
fn near_traits(people: usize) -> Network {
    let mut network = six_sites(Standard);
    network.add("p", |r, _, person| if person < 700 { r.normal() } else { f64::NAN });
    network.copy("p", "q");
    network.column(0, "q")[..people].fill(f64::NAN);
    network
}

fn decide(network: &mut Network, submission: &Submission) -> CheckResult {
    network.decide(std::slice::from_ref(submission)).remove(0)
}

fn marks_few_people(network: &mut Network, submission: &Submission) -> bool {
    match decide(network, submission).verdict {
        CheckVerdict::Held(hold) => hold.cause.findings().iter().any(|it| it.few_people.is_some()),
        verdict => panic!("the scan is not held: {verdict:?}"),
    }
}

#[test]
fn an_earlier_look_up_may_not_grow_into_the_variants_of_an_approved_scan() {
    let mut network = near_traits(1);
    let look_up = |network: &mut Network, variants: Range<u32>| {
        let mut submission = network.submission(&Model::of("q"));
        submission.variants = TestedVariants::new(Digest::default(), variants);
        summary(&decide(network, &submission).verdict)
    };
    assert_eq!([3..4, 5..7].map(|it| look_up(&mut network, it)), ["admitted"; 2]);
    assert_eq!(network.approve(&Model::of("p")), "admitted");
    assert_eq!([3..4, 6..7, 10..20].map(|it| look_up(&mut network, it)), ["admitted"; 3]);
    assert_eq!(network.approve(&Model::of("q")), "admitted");
    assert_eq!(network.check_all(&["p", "q"].map(Model::of)), ["admitted"; 2]);
}

#[test]
fn a_consent_ends_once_an_edit_leaves_a_few_people_of_its_difference() {
    for (blanked, is_held) in [(30, false), (45, true)] {
        let mut network = near_traits(46);
        assert_eq!(network.check(&Model::of("p")), "admitted");
        assert_eq!(network.approve(&Model::of("q")), "admitted");
        network.column(0, "p")[..blanked].fill(f64::NAN);
        network.rebuild(&[]);
        assert_eq!(network.check(&Model::of("p")).starts_with("pair"), is_held);
        assert!(!is_held || network.approve(&Model::of("p")) == "admitted");
    }
}

#[test]
fn an_approval_ends_once_an_edit_leaves_a_few_people_of_its_difference() {
    let mut network = near_traits(46);
    assert_eq!(network.check(&Model::of("p")), "admitted");
    let submission = network.submission(&Model::of("q"));
    assert!(!marks_few_people(&mut network, &submission));
    let once = approved(&submission, &decide(&mut network, &submission));
    network.column(0, "p")[..45].fill(f64::NAN);
    network.rebuild(&[]);
    assert!(marks_few_people(&mut network, &once));
    let twice = approved(&once, &decide(&mut network, &once));
    assert_eq!(summary(&decide(&mut network, &twice).verdict), "admitted");
}

#[test]
fn a_hold_counts_the_people_who_differ_from_the_published_version() {
    let mut network = near_traits(1);
    assert_eq!(network.check(&Model::of("p")), "admitted");
    network.column(0, "p")[100..145].fill(f64::NAN);
    let submission = network.submission(&Model::of("q"));
    assert!(marks_few_people(&mut network, &submission));
    network.rebuild(&[]);
    assert!(marks_few_people(&mut network, &submission));
}

#[test]
fn a_withdrawal_does_not_make_a_large_difference_seem_small() {
    let mut network = near_traits(46);
    assert_eq!(network.check(&Model::of("p")), "admitted");
    network.sites[0].files.withdrawn[100] = true;
    network.rebuild(&[]);
    let submission = network.submission(&Model::of("q"));
    assert!(!marks_few_people(&mut network, &submission));
}

#[test]
fn a_hold_marks_a_covariate_that_differs_in_a_few_people() {
    for (people, is_few) in [(1, true), (40, false)] {
        let mut network = near_traits(0);
        network.column(0, "q")[..people].iter_mut().for_each(|value| *value += 1.0);
        assert_eq!(network.check(&Model::of("y").and("p")), "admitted");
        let submission = network.submission(&Model::of("y").and("q"));
        assert_eq!(marks_few_people(&mut network, &submission), is_few);
    }
}

#[test]
fn a_consent_to_one_sites_difference_does_not_cover_a_few_people_at_three() {
    let mut network = near_traits(46);
    network.copy("q", "r");
    (0..3).for_each(|site| network.column(site, "r")[100] = f64::NAN);
    network.add("z", |r, _, _| r.normal());
    let models = [Model::of("p"), Model::of("z").keep("r", -9.0..9.0)];
    assert_eq!(network.check_all(&models), ["admitted"; 2]);
    assert_eq!(network.approve(&Model::of("q")), "distance who is analysed");
}

#[test]
fn an_approved_look_up_of_a_near_copy_does_not_release_other_variants() {
    let mut network = near_traits(0);
    (0..6).for_each(|site| network.column(site, "q")[0] += 1.0);
    assert_eq!(network.check(&Model::of("p")), "admitted");
    let mut one = network.submission(&Model::of("q"));
    one.variants = TestedVariants::new(Digest::default(), [3]);
    let one = approved(&one, &decide(&mut network, &one));
    assert_eq!(summary(&decide(&mut network, &one).verdict), "admitted");
    assert_eq!(network.check(&Model::of("p")), "admitted");
    assert_eq!(network.approve(&Model::of("q")), "admitted");
    assert_eq!(network.check(&Model::of("q")), "admitted");
}

#[test]
fn an_earlier_look_up_may_not_grow_once_a_set_close_to_it_is_approved() {
    let mut network = near_traits(0);
    network.add(
        "z",
        |r, site, at| if at >= 700 || site < 3 && at == 0 { f64::NAN } else { r.normal() },
    );
    let mut one = network.submission(&Model::of("p"));
    one.variants = TestedVariants::new(Digest::default(), [3]);
    assert_eq!(summary(&decide(&mut network, &one).verdict), "admitted");
    assert_eq!(network.approve(&Model::of("z")), "admitted");
    assert_eq!(summary(&decide(&mut network, &one).verdict), "admitted");
    assert_eq!(network.approve(&Model::of("p")), "admitted");
    assert_eq!(network.check_all(&["p", "z"].map(Model::of)), ["admitted"; 2]);
}

#[test]
fn a_consent_ends_once_an_edit_comes_near_the_people_who_were_scanned() {
    let mut network = near_traits(46);
    assert_eq!(network.check(&Model::of("p")), "admitted");
    assert_eq!(network.approve(&Model::of("q")), "admitted");
    network.column(0, "q")[..45].fill(0.5);
    network.column(0, "p")[700..800].fill(0.5);
    network.rebuild(&[]);
    assert!(network.check(&Model::of("q")).starts_with("pair who is analysed"));
}

#[test]
fn one_approval_releases_a_trait_without_three_of_its_people() {
    let mut network = near_traits(0);
    (0..3).for_each(|site| network.column(site, "q")[0] = f64::NAN);
    assert_eq!(network.check(&Model::of("p")), "admitted");
    assert_eq!(network.approve(&Model::of("q")), "admitted");
}
