//! Checks that a scan's sums in two scan groups never differ at one site alone.
//!
//! A coordinator chooses the groups, and can run a variant twice. A site that subtracts the two totals
//! gets a sum over the sites at which the scan's residualised genotype has changed.

use std::ops::Range;

use crate::cohort::PooledCohort;
use crate::groups::{IsAsked, SiteResult, check, fit_some, week};

/// A variant that every member asks for, unless a test says otherwise.
const VARIANT: u32 = 1;
/// The index of the scan whose sums are compared.
const MEMBER: usize = 2;
const MEMBERS_SITES: Range<usize> = 2..5;

/// Returns five scans with site intercepts, without the hostile variants.
fn ordinary_week() -> Vec<PooledCohort> {
    let mut scans = week(true, 0, 8);
    scans.iter_mut().for_each(|scan| scan.variants.truncate(8));
    scans
}

/// Returns two scans of the leader's people at `leaders_sites`, without covariates. Three scans at
/// [`MEMBERS_SITES`] follow, which are enough to share a pass among themselves.
fn scans(leaders_sites: Range<usize>) -> Vec<PooledCohort> {
    let week = ordinary_week();
    let [mut leader, mut member] = [0, 1].map(|scan| week[scan].clone());
    leader.covariates.clear();
    leave_out(&mut leader, |_, site| !leaders_sites.contains(&site));
    leave_out(&mut member, |_, site| !MEMBERS_SITES.contains(&site));
    let mut second = leader.clone();
    second.outcome.iter_mut().step_by(2).for_each(|outcome| *outcome = 0.0);
    vec![leader, second, member.clone(), member.clone(), member]
}

/// Leaves out the people whom `is_left_out` chooses by their index and their site.
fn leave_out(cohort: &mut PooledCohort, is_left_out: impl Fn(usize, usize) -> bool) {
    let people = cohort.analysed.iter_mut().zip(&cohort.site).enumerate();
    people.for_each(|(person, (is, &site))| *is &= !is_left_out(person, site));
}

fn run(scans: &[PooledCohort], is_asked: IsAsked) -> Vec<SiteResult> {
    fit_some(scans, is_asked, 0, |_| ())
}

/// Asserts that the member's residualised genotype is unchanged, or changes substantially at all of
/// its three sites.
fn assert_no_site_stands_out(first: &[SiteResult], second: &[SiteResult]) {
    let change = |site: usize| {
        let [first, second] = [first, second].map(|run| run[site].direction(MEMBER, VARIANT));
        first.iter().zip(second).map(|(a, b)| (a - b).abs()).fold(0.0, f64::max)
    };
    let changes = Vec::from_iter(MEMBERS_SITES.map(change));
    let is_hidden = |&largest: &f64| changes.iter().all(|&other| largest <= 10.0 * other);
    assert!(changes.iter().all(is_hidden), "the sites' directions change by {changes:?}");
}

/// When the leader does not ask for the variant, the second scan supplies the same mean dosage.
#[test]
fn a_leader_that_shares_one_site_with_a_member_does_not_single_it_out() {
    let scans = scans(0..3);
    let without_leader = run(&scans, |scan, variant| (scan, variant) != (0, VARIANT));
    assert_no_site_stands_out(&run(&scans, |_, _| true), &without_leader);
    check(&scans);
}

/// The two leaders differ at three sites, as the pair check allows.
#[test]
fn two_leaders_that_differ_at_one_of_a_members_sites_do_not_single_it_out() {
    let mut scans = scans(0..5);
    let first = run(&scans, |_, _| true);
    leave_out(&mut scans[0], |person, site| person % 3 == 0 && site <= 2);
    leave_out(&mut scans[1], |person, site| person % 3 == 0 && site <= 2);
    assert_no_site_stands_out(&first, &run(&scans, |_, _| true));
}

/// At the last site, the variant has calls only in a batch of people that one scan alone analyses.
#[test]
fn another_scans_calls_at_one_site_do_not_single_it_out() {
    let mut scans = ordinary_week();
    let is_in_batch = |person: usize, site: usize| site == 4 && person.is_multiple_of(2);
    for (index, scan) in scans.iter_mut().enumerate() {
        let dosages = scan.variants[VARIANT as usize].iter_mut().zip(&scan.site).enumerate();
        let uncalled = dosages.filter(|(person, (_, site))| **site == 4 && person % 2 == 1);
        uncalled.for_each(|(_, (dosage, _))| *dosage = f64::NAN);
        leave_out(scan, |person, site| index < 4 && is_in_batch(person, site));
    }
    let without_last = run(&scans, |scan, variant| (scan, variant) != (4, VARIANT));
    assert_no_site_stands_out(&run(&scans, |_, _| true), &without_last);
    check(&scans);
}
