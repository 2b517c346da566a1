//! Lost, damaged and forked histories.

use std::fs;
use std::path::{Path, PathBuf};

use cofit_core::Policy::{Standard, Strict};
use cofit_disclosure::checks::{History, HistoryError};

use crate::cohort::Model;
use crate::network::{Network, Site, Stopped};
use crate::{sites, six_sites};

/// Returns every file under a directory, in order.
pub(crate) fn files_under(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).into_iter().flatten().map(|entry| entry.unwrap().path());
    let mut files: Vec<_> =
        paths.flat_map(|p| if p.is_dir() { files_under(&p) } else { vec![p] }).collect();
    files.sort();
    files
}

pub(crate) fn flip_a_bit(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    let middle = bytes.len() / 2;
    bytes.iter_mut().skip(middle).take(1).for_each(|byte| *byte ^= 1);
    fs::write(path, bytes).unwrap();
}

impl Site {
    pub(crate) fn lose_disk(&mut self) {
        fs::remove_dir_all(&self.directory).unwrap();
        self.restart();
    }
}

#[test]
fn a_history_is_read_back_from_one_other_site_or_from_the_ledger() {
    for (policy, from_ledger) in
        [(Standard, false), (Standard, true), (Strict, false), (Strict, true)]
    {
        let mut network = six_sites(policy);
        assert_eq!(network.check(&Model::of("y")), "admitted");
        // Site a keeps running while its directory is emptied.
        fs::remove_dir_all(&network.sites[0].directory).unwrap();
        network.sites[1..if from_ledger { 6 } else { 5 }].iter_mut().for_each(Site::lose_disk);
        if from_ledger {
            network.sites[3].history.insert(network.ledger[0].clone()).unwrap();
        }
        assert_eq!(network.check(&Model::of("height")), "admitted");
        let files = files_under(&network.sites[0].directory);
        assert_eq!(
            files.iter().filter(|path| path.extension() == Some("record".as_ref())).count(),
            2
        );
        network.flip(1, "y", 0);
        assert_eq!(network.check(&Model::of("y")), "pair y: scan1");
    }
}

#[test]
fn a_record_that_is_damaged_everywhere_is_not_taken_for_an_empty_history() {
    let mut network = six_sites(Standard);
    assert_eq!(network.check(&Model::of("y")), "admitted");
    for site in &mut network.sites {
        files_under(&site.directory).iter().for_each(|path| flip_a_bit(path));
        site.restart();
    }
    network.flip(1, "y", 0);
    let submission = network.submission(&Model::of("y"));
    assert!(matches!(
        network.admit(&[submission]),
        Err(Stopped::Declined(HistoryError::Damaged(_)))
    ));
    network.sites[5].history.insert(network.ledger[0].clone()).unwrap();
    assert_eq!(network.check(&Model::of("y")), "pair y: scan1");
}

#[test]
fn a_damaged_record_is_set_aside_only_if_nothing_shows_that_it_was_signed() {
    let records = |site: &Site| {
        let files = files_under(&site.directory.join("records")).into_iter();
        Vec::from_iter(files.filter(|path| path.extension() == Some("record".as_ref())))
    };
    let mut network = six_sites(Standard);
    let submission = network.submission(&Model::of("y"));
    network.crashes = true;
    assert!(matches!(network.admit(&[submission]), Err(Stopped::Crashed)));
    for site in &mut network.sites {
        records(site).iter().for_each(|path| flip_a_bit(path));
        site.restart();
    }
    assert_eq!(network.check(&Model::of("y")), "admitted");

    // This record is known to be in a ledger, which has lost it like the other sites.
    network.sites[0].history.insert(network.ledger[0].clone()).unwrap();
    records(&network.sites[0]).iter().for_each(|path| flip_a_bit(path));
    network.sites[0].restart();
    network.sites[1..].iter_mut().for_each(Site::lose_disk);
    let submission = network.submission(&Model::of("y"));
    assert!(matches!(
        network.admit(&[submission]),
        Err(Stopped::Declined(HistoryError::Damaged(_)))
    ));
}

#[test]
fn a_consent_lasts_although_the_other_column_was_lost_with_a_key() {
    let mut network = Network::new(Standard, &[1500, 1200, 900], 1);
    for name in ["gone", "y", "z"] {
        network.add(name, |r, _, _| r.chance(0.3).into());
    }
    assert_eq!(network.check(&Model::of("gone")), "admitted");
    network.sites[2].files.columns.remove("gone");
    network.sites[2].secret = [99; 32];
    network.sites[2].restart();
    network.rebuild(&[]);
    assert_eq!(network.approve(&Model::of("y")), "admitted");
    network.rebuild(&[]);
    assert_eq!(network.check(&Model::of("y")), "admitted");
    // Any other column might still equal the lost one at that site.
    assert!(network.check(&Model::of("z")).starts_with("pair z"));
}

#[test]
fn a_site_with_a_new_key_stays_out_until_it_consents_to_a_rebuild() {
    for policy in [Standard, Strict] {
        let mut network = six_sites(policy);
        assert_eq!(network.check(&Model::of("y")), "admitted");
        (network.sites[2].secret, network.sites[2].consents) = ([99; 32], false);
        network.sites[2].restart();
        assert_eq!(network.rebuild(&[]).without_consent, sites("c"));
        let submission = network.submission(&Model::of("y"));
        assert!(matches!(
            network.admit(&[submission]),
            Err(Stopped::Declined(HistoryError::WrongKey))
        ));
        network.sites[2].consents = true;
        network.rebuild(&[]);
        assert_eq!(network.check_all(&[Model::of("y"), Model::of("height")]), ["admitted"; 2]);
        network.flip(2, "y", 0);
        assert!(network.check(&Model::of("y")).starts_with("pair y"));
    }
}

#[test]
fn sites_that_lost_values_which_their_files_no_longer_give_vote_no_until_a_rebuild() {
    let mut network = six_sites(Strict);
    assert_eq!(network.check(&Model::of("y")), "admitted");
    for site in 0..4 {
        network.flip(site, "y", 0);
        network.sites[site].lose_disk();
    }
    assert_eq!(network.check(&Model::of("height")), "distance who is analysed");
    network.rebuild(&[]);
    assert_eq!(network.check(&Model::of("height")), "admitted");
}

#[test]
fn a_rebuild_erases_a_withdrawn_persons_values() {
    let mut network = six_sites(Strict);
    let value = 171.234_567_f64;
    network.column(0, "height")[0] = value;
    assert_eq!(network.check(&Model::of("height")), "admitted");
    let is_stored = |site: &Site| {
        let holds =
            |path| fs::read(path).unwrap().windows(8).any(|bytes| bytes == value.to_le_bytes());
        files_under(&site.directory).into_iter().any(holds)
    };
    assert!(is_stored(&network.sites[0]));
    network.sites[0].files.withdrawn[0] = true;
    network.rebuild(&[]);
    assert!(!is_stored(&network.sites[0]));
}

#[test]
fn a_change_of_policy_keeps_the_history_and_stores_values_only_for_checks() {
    let mut network = six_sites(Standard);
    network.copy("y", "near");
    (0..6).for_each(|site| network.flip(site, "near", 0));
    assert_eq!(network.check(&Model::of("y")), "admitted");
    network.rules.policy = Strict;
    assert_eq!(
        network.check_all(&[Model::of("near"), Model::of("y")]),
        ["distance near", "admitted"]
    );
    let values = network.sites[0].directory.join("values");
    assert!(values.exists());
    network.rules.policy = Standard;
    History::delete_values(&network.sites[0].directory, Standard).unwrap();
    assert!(network.check(&Model::of("near")).starts_with("pair near: Version"));
    (0..6).for_each(|site| network.flip(site, "near", 1));
    assert_eq!(network.check(&Model::of("near")), "admitted");
    assert!(values.exists());
    History::delete_values(&network.sites[0].directory, "none".parse().unwrap()).unwrap();
    assert!(!values.exists());
}

#[test]
fn a_record_that_only_one_site_stored_still_counts() {
    let mut network = six_sites(Standard);
    let submission = network.submission(&Model::of("y"));
    network.crashes = true;
    assert!(matches!(network.admit(&[submission]), Err(Stopped::Crashed)));
    let has_record = |site: &&Site| !files_under(&site.directory.join("records")).is_empty();
    assert_eq!(network.sites.iter().filter(has_record).count(), 1);
    network.flip(0, "y", 0);
    assert_eq!(network.check(&Model::of("y")), "pair y: scan1");
}

#[test]
fn a_retry_after_a_crash_puts_its_columns_in_the_ledger() {
    let mut network = six_sites(Standard);
    let submission = [network.submission(&Model::of("y"))];
    network.crashes = true;
    network.admit(&submission).unwrap_err();
    network.admit(&submission).unwrap();
    network.sites.iter_mut().for_each(Site::lose_disk);
    network.sites[0].history.insert(network.ledger[0].clone()).unwrap();
    network.sites[..3].iter_mut().for_each(|site| site.files.withdrawn[0] = true);
    assert!(network.check(&Model::of("y")).starts_with("pair who is analysed"));
}

#[test]
fn records_that_did_not_see_each_other_lend_no_votes() {
    let mut network = six_sites(Strict);
    network.copy("y", "near");
    (0..6).for_each(|site| network.flip(site, "near", 0));
    assert_eq!(network.check(&Model::of("y")), "admitted");
    network.sites.iter_mut().for_each(Site::lose_disk);
    assert_eq!(network.check(&Model::of("near")), "admitted");
    network.sites[0].history.insert(network.ledger[0].clone()).unwrap();
    assert_eq!(network.check(&Model::of("y")), "distance y");
}
