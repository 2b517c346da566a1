//! What the size, pair and outlier checks hold, and what they let pass.

use cofit_core::Policy::{Standard, Strict};
use cofit_disclosure::checks::{CheckVerdict, Submission};

use crate::cohort::Model;
use crate::network::Network;
use crate::{sites, six_sites, summary};

#[test]
fn ordinary_scans_pass_and_a_duplicate_adds_no_record() {
    for policy in [Standard, Strict] {
        let mut network = six_sites(policy);
        let y = Model::of("y").and("age").and("sex");
        let models = [y.clone(), Model::of("height").and("age"), y.clone().and("height"), y];
        assert_eq!(network.check_all(&models), ["admitted"; 4]);
        assert_eq!(network.check_all(&models), ["admitted"; 4]);
        assert_eq!(network.ledger.len(), 1);
    }
}

#[test]
fn thirty_scans_take_as_many_rounds_as_one() {
    for policy in [Standard, Strict] {
        let rounds = [1, 30].map(|count| {
            let mut network = six_sites(policy);
            let names: Vec<String> = (0..count).map(|index| format!("trait{index}")).collect();
            names.iter().for_each(|name| network.add(name, |r, _, _| r.normal()));
            let models: Vec<_> = names.iter().map(|name| Model::of(name).and("age")).collect();
            assert_eq!(network.check_all(&models), vec!["admitted"; count]);
            network.cost.rounds
        });
        assert_eq!(rounds[0], rounds[1]);
    }
}

#[test]
fn a_long_history_adds_few_bytes_to_a_job_and_still_holds_a_near_copy() {
    let mut network = Network::new(Standard, &[300; 3], 1);
    let names = Vec::from_iter((0..220).map(|index| format!("trait{index}")));
    for name in &names {
        network.add(name, |r, _, _| if r.chance(0.2) { f64::NAN } else { r.normal() });
    }
    let mut bytes_of = |names: &[String]| {
        let (models, before) =
            (Vec::from_iter(names.iter().map(|n| Model::of(n))), network.cost.bytes);
        assert_eq!(network.check_all(&models), vec!["admitted"; names.len()]);
        network.cost.bytes - before
    };
    let [_, early, _, late] =
        [0..10, 10..20, 20..210, 210..220].map(|range| bytes_of(&names[range]));
    // The 190 sets of people take about 3,000 bytes. Comparing all pairs would take 6,000 more.
    assert!(late < early + 4500, "{early} bytes, and then {late}");

    network.sites[0].files.columns.get_mut("trait30").unwrap().iter_mut().for_each(|y| *y += 1.0);
    assert_ne!(network.check_all(&[Model::of("trait30")]), ["admitted"]);
}

#[test]
fn a_job_leaves_scans_for_later_once_it_has_too_many_pairs_of_columns() {
    let mut network = Network::new(Standard, &[100; 3], 1);
    network.add("y", |r, _, _| r.uniform());
    let mut wide = Model::of("y");
    for name in (0..1500).map(|index| format!("x{index}")) {
        network.add(&name, |r, _, _| r.uniform());
        wide = wide.and(&name);
    }
    let submissions = [(); 3].map(|()| network.submission(&wide));
    let decisions = network.admit(&submissions).unwrap();
    let is_deferred = decisions.iter().map(|result| result.verdict == CheckVerdict::Deferred);
    assert_eq!(Vec::from_iter(is_deferred), [false, false, true]);
    assert!(matches!(
        network.admit(&submissions[2..]).unwrap()[0].verdict,
        CheckVerdict::Admitted(_)
    ));
}

#[test]
fn a_correction_is_held_also_with_other_site_covariates_or_in_the_same_job() {
    for policy in [Standard, Strict] {
        let mut network = six_sites(policy);
        network.add("batch", |r, _, _| 1.0 + r.below(4) as f64);
        network.copy("y", "corrected");
        network.flip(2, "corrected", 7);
        let together = network.check_all(&[Model::of("y"), Model::of("corrected")]);
        assert_eq!(together, ["admitted", "pair corrected: scan1"]);
        network.flip(2, "y", 7);
        assert_eq!(network.check(&Model::of("y")), "pair y: scan1");
        let with_batch = Model { site_covariates: vec!["batch".into()], ..Model::of("y") };
        assert_eq!(network.check(&with_batch), "pair y: scan1");
    }
}

#[test]
fn a_truncated_file_and_a_complete_trait_that_one_site_lacks_are_held() {
    for policy in [Standard, Strict] {
        let mut network = six_sites(policy);
        assert_eq!(network.check(&Model::of("height")), "admitted");
        network.column(1, "height")[2000..].fill(f64::NAN);
        assert_eq!(network.check(&Model::of("height")), "pair who is analysed: scan1");
        network.column(4, "y").fill(f64::NAN);
        assert_eq!(network.check(&Model::of("y")), "pair who is analysed: Everyone");
    }
}

#[test]
fn a_complete_trait_that_three_sites_lacked_is_held_when_only_one_does_after_a_rebuild() {
    for policy in [Standard, Strict] {
        let mut network = six_sites(policy);
        network.rules.min_group_size = 3;
        network.copy("y", "partial");
        (3..6).for_each(|site| network.column(site, "partial").fill(f64::NAN));
        let model = Model::of("partial");
        assert_eq!(
            if policy == Strict { network.approve(&model) } else { network.check(&model) },
            "admitted"
        );
        (3..5)
            .for_each(|site| *network.column(site, "partial") = network.column(site, "y").clone());
        network.rebuild(&[]);
        assert_eq!(network.check(&model), "pair who is analysed: Everyone");
    }
}

#[test]
fn withdrawals_at_three_sites_hide_nothing_until_a_rebuild_accepts_them() {
    for policy in [Standard, Strict] {
        let mut network = six_sites(policy);
        let models = [Model::of("y").and("age"), Model::of("height").and("sex").of_sex(1)];
        assert_eq!(network.check_all(&models), ["admitted"; 2]);
        network.sites[..3].iter_mut().for_each(|site| site.files.withdrawn[..9].fill(true));
        assert!(network.check_all(&models).iter().all(|verdict| verdict.starts_with("pair who")));
        network.sites[2].consents = false;
        let rebuilt = network.rebuild(&[]);
        assert_eq!((rebuilt.accepted, rebuilt.without_consent), (sites("ab"), sites("c")));
        assert!(network.check(&models[0]).starts_with("pair who"));
        network.sites[2].consents = true;
        assert_eq!(network.rebuild(&[]).accepted, sites("c"));
        assert_eq!(network.check_all(&models), ["admitted"; 2]);
    }
}

#[test]
fn withdrawals_from_before_the_first_scan_hold_nothing() {
    let mut network = six_sites(Standard);
    network.sites[0].files.withdrawn[3] = true;
    assert_eq!(network.check(&Model::of("y").and("age")), "admitted");
    assert_eq!(network.check(&Model::of("y")), "admitted");
}

#[test]
fn a_scan_of_nobody_is_held_exactly_like_a_scan_of_two_people() {
    let mut network = six_sites(Standard);
    network.add("label", |_, site, person| f64::from(site == 0 && person < 2));
    let verdicts = [1.0..2.0, 2.0..3.0].map(|range| {
        let submission = network.submission(&Model::of("age").keep("label", range));
        network.decide(&[submission]).remove(0).verdict
    });
    assert_eq!((summary(&verdicts[0]), &verdicts[0]), ("size".into(), &verdicts[1]));
}

#[test]
fn a_covariate_that_two_sites_have_is_held_with_the_remedy() {
    let mut network = six_sites(Standard);
    network.add("array", |r, site, _| f64::from(site < 2 && r.chance(0.5)));
    let submission = network.submission(&Model::of("y").and("array"));
    let verdict = network.decide(&[submission]).remove(0).verdict;
    assert_eq!(summary(&verdict), "pair array: Zero");
    let cofit_disclosure::checks::CheckVerdict::Held(hold) = verdict else { unreachable!() };
    assert!(
        ["pair check", "covariate array", "--site-covar"]
            .iter()
            .all(|s| hold.to_string().contains(s))
    );
}

#[test]
fn outliers_are_held_by_their_share_and_under_strict_by_their_distance() {
    for (policy, deviations, expected) in [
        (Standard, 30.0, "admitted"),
        (Standard, 100.0, "outlier score"),
        (Standard, 1e200, "outlier score"),
        (Strict, -10.0, "admitted"),
        (Strict, -14.0, "outlier score"),
    ] {
        let mut network = six_sites(policy);
        network.add(
            "score",
            |r, site, person| if (site, person) == (5, 0) { deviations } else { r.normal() },
        );
        assert_eq!(network.check(&Model::of("y").and("score")), expected);
    }
}

#[test]
fn a_rebuilt_typo_and_a_registered_outlier_in_a_stratum_are_still_outliers() {
    let mut network = six_sites(Standard);
    network.column(0, "age")[0] = 400.0;
    network.add("clinic", |_, _, person| f64::from(person < 30));
    assert_eq!(network.check(&Model::of("y").and("age").and("height")), "admitted");
    assert_eq!(network.check(&Model::of("y").and("age").keep("clinic", 1.0..2.0)), "outlier age");
    network.column(1, "height")[0] = 17000.0;
    network.rebuild(&[]);
    assert_eq!(network.check(&Model::of("y").and("height")), "outlier height");
}

#[test]
fn a_site_covariate_with_a_level_of_four_people_is_held() {
    for (people, expected) in [(4, "outlier batch"), (5, "admitted")] {
        let mut network = six_sites(Standard);
        network.add("batch", |r, site, person| {
            if site == 3 && person < people { 9.0 } else { 1.0 + r.below(3) as f64 }
        });
        assert_eq!(
            network.check(&Model { site_covariates: vec!["batch".into()], ..Model::of("y") }),
            expected
        );
    }
}

#[test]
fn neither_a_held_scan_nor_a_dry_run_hinders_another() {
    for policy in [Standard, Strict] {
        let mut network = six_sites(policy);
        network.copy("y", "corrected");
        network.flip(0, "corrected", 0);
        network.add("typo", |r, site, person| if site + person == 0 { 1e6 } else { r.normal() });
        let dry_run = Submission { dry_run: true, ..network.submission(&Model::of("y")) };
        assert_eq!(summary(&network.decide(&[dry_run])[0].verdict), "admitted");
        assert!(network.ledger.is_empty());
        let verdicts = network.check_all(&[Model::of("y").and("typo"), Model::of("corrected")]);
        assert_eq!(verdicts, ["outlier typo", "admitted"]);
    }
}

#[test]
fn a_site_that_cannot_compute_one_scan_fails_only_that_scan() {
    let mut network = six_sites(Standard);
    network.sites[1].files.columns.remove("height");
    let verdicts = network.check_all(&[Model::of("height"), Model::of("y")]);
    assert_eq!(verdicts, ["Failed(\"site b: no column height\")", "admitted"]);
}
