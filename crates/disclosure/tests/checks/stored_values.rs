//! A site remembers whom a scan analysed after its files have changed, and holds what it cannot compare.

use cofit_core::Policy::{self, Standard, Strict};
use cofit_disclosure::checks::{CheckVerdict, RebuildScans};

use crate::cohort::Model;
use crate::combinations::derive;
use crate::damage::files_under;
use crate::network::Network;
use crate::six_sites;

const HELD: &str = "distance who is analysed";

/// Scans everyone, and women with a covariate that the sites then delete. Three people have no sex.
fn without_the_covariate_of_women(policy: Policy) -> Network {
    let mut network = six_sites(policy);
    network.add("bmi", |r, _, _| r.normal());
    (0..3).for_each(|site| network.column(site, "sex")[17] = 9.0);
    let models = [Model::of("y"), Model::of("y").and("bmi").of_sex(1)];
    assert_eq!(network.check_all(&models), ["admitted"; 2]);
    network.sites.iter_mut().for_each(|site| drop(site.files.columns.remove("bmi")));
    network
}

/// Leaves every site only the records, which the ledger restores after a lost disk.
fn lose_all_values(network: &mut Network) {
    for site in &mut network.sites {
        std::fs::remove_dir_all(site.directory.join("values")).unwrap();
        site.restart();
    }
}

fn reason_for_men(network: &mut Network) -> String {
    let submission = network.submission(&Model::of("y").of_sex(0));
    match network.decide(&[submission]).remove(0).verdict {
        CheckVerdict::Held(hold) => hold.to_string(),
        verdict => panic!("men are not held: {verdict:?}"),
    }
}

#[test]
fn a_rebuild_keeps_the_columns_that_it_cannot_recompute_and_takes_out_the_withdrawn() {
    for policy in [Standard, Strict] {
        let mut network = without_the_covariate_of_women(policy);
        network.sites[4].files.withdrawn[..8].fill(true);
        network.rebuild(&[]);
        assert_eq!(network.check(&Model::of("y").of_sex(0)), HELD);
        assert_eq!(network.check(&Model::of("y").of_sex(1)), "admitted");
    }
}

#[test]
fn stored_sets_outlast_reordered_and_deleted_samples() {
    let mut network = without_the_covariate_of_women(Standard);
    for site in &mut network.sites {
        site.files.people.reverse();
        site.files.columns.values_mut().for_each(|column| column.reverse());
    }
    assert!(reason_for_men(&mut network).contains("differs in too few"));
    for site in &mut network.sites {
        let kept = site.files.people.len() - 8;
        site.files.people.truncate(kept);
        site.files.withdrawn.truncate(kept);
        site.files.columns.values_mut().for_each(|column| column.truncate(kept));
    }
    assert!(reason_for_men(&mut network).contains("cannot be compared"));
    network.rebuild(&[]);
    assert!(reason_for_men(&mut network).contains("differs in too few"));
}

#[test]
fn the_sets_that_an_earlier_release_stored_are_kept() {
    let mut network = without_the_covariate_of_women(Standard);
    for site in &mut network.sites {
        std::fs::rename(site.directory.join("values"), site.directory.join("people")).unwrap();
        site.restart();
    }
    assert!(reason_for_men(&mut network).contains("differs in too few"));
}

#[test]
fn a_lost_set_holds_a_new_one_until_it_is_given_up_unless_three_sites_can_vouch_for_it() {
    for (losing, verdict) in [(3, "admitted"), (4, HELD)] {
        let mut network = without_the_covariate_of_women(Standard);
        network.sites[..losing].iter_mut().for_each(|site| site.lose_disk());
        assert!(reason_for_men(&mut network).contains("cannot be compared with scan scan2"));
        assert_eq!(network.check(&Model::of("y")), "admitted");
        assert_eq!(network.check(&Model::of("height")), verdict);
        network.rebuild(&[]);
        assert!(network.rebuild(&[]).accepted.is_empty());
        assert!(reason_for_men(&mut network).contains("cannot be compared with scan scan2"));
        assert_eq!(network.check(&Model::of("height")), verdict);
        network.rebuild_with(RebuildScans { given_up: &["scan2".into()], ..Default::default() });
        assert_eq!(network.check(&Model::of("height")), "admitted");
    }
}

#[test]
fn a_set_that_the_disk_and_the_files_have_lost_holds_scans_until_the_files_are_back() {
    for (policy, is_blank) in [(Standard, false), (Standard, true), (Strict, false)] {
        let mut network = without_the_covariate_of_women(policy);
        if is_blank {
            network.add("bmi", |_, _, _| f64::NAN);
        }
        lose_all_values(&mut network);
        network.rebuild(&[]);
        assert_eq!(network.check(&Model::of("y").of_sex(0)), HELD, "{policy:?} {is_blank}");
        network.add("bmi", |r, _, _| r.normal());
        network.rebuild(&[]);
        assert_eq!(network.check(&Model::of("height")), "admitted");
        assert_eq!(network.check(&Model::of("y").of_sex(0)), HELD);
    }
}

#[test]
fn a_rebuild_does_not_take_an_edited_set_for_the_lost_one_that_was_scanned() {
    let mut network = without_the_covariate_of_women(Standard);
    network.add("bmi", |r, site, at| if site == 0 && at >= 500 { f64::NAN } else { r.normal() });
    network.sites[0].lose_disk();
    network.rebuild(&[]);
    assert!(network.rebuild(&[]).accepted.is_empty());
    assert_eq!(network.check(&Model::of("height")), "admitted");
    assert_eq!(network.check(&Model::of("y").of_sex(0)), HELD);
    network.rebuild_with(RebuildScans { given_up: &["scan2".into()], ..Default::default() });
    // The edited scan could be repeated, and the men whom it lacks are nearly all the first site's.
    assert_eq!(network.check(&Model::of("y").of_sex(0)), "remainder y");
    assert_eq!(network.check(&Model::of("height").of_sex(0)), "admitted");
    assert_eq!(network.approve(&Model::of("y").of_sex(0)), "admitted");
}

#[test]
fn a_withdrawal_and_lost_disks_lose_no_set() {
    let mut network = six_sites(Standard);
    assert_eq!(network.check(&Model::of("y").of_sex(1)), "admitted");
    network.sites.iter_mut().for_each(|site| site.files.withdrawn[..8].fill(true));
    lose_all_values(&mut network);
    network.rebuild(&[]);
    assert_eq!(network.check(&Model::of("height")), "admitted");
}

/// A known issue.
#[test]
#[should_panic(expected = "the near copy was admitted")]
fn a_near_copy_of_a_trait_that_all_sites_have_erased_is_held() {
    let mut network = six_sites(Standard);
    assert_eq!(network.check(&Model::of("y")), "admitted");
    (0..3).for_each(|site| network.flip(site, "y", 0));
    for site in &mut network.sites {
        let values = site.files.columns.remove("y").unwrap();
        site.files.columns.insert("z".into(), values);
    }
    assert_ne!(network.check(&Model::of("z")), "admitted");
    network.rebuild(&[]);
    assert_ne!(network.check(&Model::of("z")), "admitted");
    (3..6).for_each(|site| network.flip(site, "z", 0));
    assert_ne!(network.check(&Model::of("z")), "admitted", "the near copy was admitted");
}

#[test]
fn a_rebuild_keeps_a_column_that_the_files_now_give_for_nobody() {
    let mut network = without_the_covariate_of_women(Standard);
    network.add("bmi", |_, _, _| f64::NAN);
    assert_eq!(network.rebuild(&[]).accepted.len(), 6);
    assert!(network.rebuild(&[]).accepted.is_empty());
    assert!(reason_for_men(&mut network).contains("differs in too few"));
}

#[test]
fn a_lost_trait_holds_its_versions_until_a_rebuild() {
    for losing in [1, 6] {
        let mut network = six_sites(Standard);
        network.add("z", |r, _, _| r.normal());
        assert_eq!(network.check(&Model::of("y")), "admitted");
        (0..6).for_each(|site| network.flip(site, "y", 0));
        for site in &network.sites[..losing] {
            std::fs::remove_dir_all(site.directory.join("values")).unwrap();
        }
        assert!(network.check(&Model::of("y")).starts_with("pair y: Version"));
        assert_eq!(network.check(&Model::of("z")) == "admitted", losing == 1);
        network.rebuild(&[]);
        assert_eq!(network.check_all(&["y", "z"].map(Model::of)), ["admitted"; 2]);
    }
}

#[test]
fn a_rebuild_erases_the_values_that_a_site_has_taken_out_of_its_files() {
    for (removed, blanked) in [("height", 0), ("", 3000), ("bmi", 1)] {
        let (mut network, value) = (six_sites(Standard), 171.234_567_f64);
        network.add("bmi", |r, _, _| r.normal());
        network.column(0, "height")[0] = value;
        assert_eq!(network.check(&Model::of("height").and("bmi")), "admitted");
        let is_stored = |network: &Network| {
            let holds =
                |path| std::fs::read(path).unwrap().windows(8).any(|it| it == value.to_le_bytes());
            files_under(&network.sites[0].directory).into_iter().any(holds)
        };
        assert!(is_stored(&network));
        network.column(0, "height")[..blanked].fill(f64::NAN);
        network.sites[0].files.columns.remove(removed);
        network.rebuild(&[]);
        assert!(!is_stored(&network), "{removed} {blanked}");
    }
}

#[test]
fn a_new_set_is_compared_with_the_people_who_were_scanned_before_a_refresh() {
    for policy in [Standard, Strict] {
        let mut network = six_sites(policy);
        network.add("p", |r, _, at| if at < 500 { r.normal() } else { f64::NAN });
        network.add(
            "z",
            |r, site, at| if at >= 500 || site < 3 && at == 0 { f64::NAN } else { r.normal() },
        );
        assert_eq!(network.check(&Model::of("p")), "admitted");
        network.add("p", |r, _, at| if at < 700 { r.normal() } else { f64::NAN });
        for person in 1..3 {
            network.sites[0].files.withdrawn[person] = true;
            network.rebuild(&[]);
        }
        assert_eq!(
            network.check_all(&["p", "height", "z"].map(Model::of)),
            ["admitted", "admitted", HELD]
        );
        assert_eq!(network.approve(&Model::of("z")), "admitted");
    }
}

#[test]
fn a_stray_file_beside_the_values_is_left_alone() {
    let mut network = six_sites(Standard);
    assert_eq!(network.check(&Model::of("y")), "admitted");
    let stray = network.sites[0].directory.join("values/.DS_Store");
    std::fs::write(&stray, []).unwrap();
    assert_eq!(network.check(&Model::of("height")), "admitted");
    assert!(stray.exists());
}

#[test]
fn a_lost_trait_holds_its_multiples_until_a_rebuild() {
    for lacking in [0, 40] {
        let mut network = six_sites(Standard);
        network.add("kg", |r, _, _| 70.0 + 10.0 * r.normal());
        network.add("other", |r, _, _| r.normal());
        assert_eq!(network.check_all(&["kg", "other"].map(Model::of)), ["admitted"; 2]);
        network.column(2, "kg")[0] += 15.0;
        std::fs::remove_dir_all(network.sites[2].directory.join("values")).unwrap();
        network.sites[2].restart();
        derive(&mut network, "pounds", [0; 6], |it| 2.2 * it["kg"]);
        derive(&mut network, "doubled", [0; 6], |it| 2.0 * it["other"]);
        network.add("new", |r, _, _| r.normal());
        // Enough people whom only one scan has would hide the correction. But the site that has lost
        // the earlier trait cannot subtract it, so all that is left seems to be its own.
        (0..6).for_each(|site| network.column(site, "pounds")[1..][..lacking].fill(f64::NAN));
        let expected = if lacking == 0 { "distance pounds" } else { "remainder pounds" };
        assert_eq!(network.check(&Model::of("pounds")), expected);
        assert_eq!(network.check_all(&["doubled", "new"].map(Model::of)), ["admitted"; 2]);
        network.rebuild(&[]);
        assert_eq!(network.check(&Model::of("pounds")), "admitted");
    }
}

#[test]
fn a_lost_trait_holds_a_multiple_that_lacks_some_controls() {
    let mut network = six_sites(Standard);
    (0..6).for_each(|site| network.column(site, "y")[..9].fill(0.0));
    assert_eq!(network.check(&Model::of("y")), "admitted");
    network.flip(2, "y", 20);
    std::fs::remove_dir_all(network.sites[2].directory.join("values")).unwrap();
    network.sites[2].restart();
    derive(&mut network, "tripled", [0; 6], |it| 3.0 * it["y"]);
    (0..6).for_each(|site| network.column(site, "tripled")[..9].fill(f64::NAN));
    assert_eq!(network.check(&Model::of("tripled")), "distance tripled");
}
