//! The history outlasts lost disks and lost links.

use std::fs;
use std::pin::pin;

use cofit_core::Digest;
use cofit_disclosure::{Refusal, leave_out, settle_withdrawals};
use futures::channel::oneshot;
use futures::executor::block_on;
use futures::future::{Either, select};

use crate::cohort::Scan;
use crate::sites::Sites;
use crate::six_sites;
use crate::watch::Watched;

fn edit_is_refused(sites: &mut Sites) -> bool {
    sites.copy("height", "edited", |_, _| false);
    *sites.value("edited", 3, 7) += 1.0;
    matches!(sites.admit(&Scan::of("edited")), Err(Refusal::Leverage { .. }))
}

/// Every site loses its link as the total of `round` comes back. Says whether they got that far.
fn cut_after(sites: &mut Sites, round: usize, scan: &Scan) -> bool {
    sites.run(|site_index, sum| {
        let (cut, was_cut) = oneshot::channel();
        let mut sum = Watched::new(sum);
        sum.cut = Some((round, cut));
        let admission = pin!(site_index.admit(scan, false, &mut sum));
        matches!(block_on(select(admission, was_cut)), Either::Right(_))
    })
}

#[test]
fn one_sites_list_is_enough() {
    let mut sites = six_sites();
    let admission = sites.admit(&Scan::of("height")).unwrap();
    for at in 0..5 {
        fs::remove_dir_all(sites.archive(at).join("records")).unwrap();
        sites.restart(at);
    }
    assert!(edit_is_refused(&mut sites));
    assert_eq!(sites.admit(&Scan::of("height")), Ok(admission));
}

#[test]
fn a_lost_archive_is_rebuilt_from_unchanged_files_and_never_guessed() {
    let mut sites = six_sites();
    sites.admit(&Scan::of("height")).unwrap();
    let lose = |sites: &mut Sites| {
        fs::remove_dir_all(sites.archive(3)).unwrap();
        sites.restart(3);
    };
    lose(&mut sites);
    assert!(edit_is_refused(&mut sites));
    lose(&mut sites);
    *sites.value("height", 3, 7) += 1.0;
    let lost = [sites.gateways[3].name.clone()].into_iter().collect();
    assert_eq!(sites.admit(&Scan::of("height")), Err(Refusal::Archive { sites: lost }));
}

#[test]
fn a_history_long_enough_for_several_threads_is_mended_and_its_oldest_scan_still_counts() {
    let mut sites = six_sites();
    sites.admit(&Scan::of("height")).unwrap();
    for name in (0..60).map(|number| format!("trait{number}")) {
        sites.cohort.add(&name, |r, _, _| if r.chance(0.1) { f64::NAN } else { r.normal() });
        sites.admit(&Scan { covariates: vec!["age".into()], ..Scan::of(&name) }).unwrap();
    }
    assert!(edit_is_refused(&mut sites));
    let files = fs::read_dir(sites.archive(3)).unwrap().map(|entry| entry.unwrap().path());
    files.for_each(|path| drop(fs::remove_dir_all(path.join("columns"))));
    sites.restart(3);
    assert!(edit_is_refused(&mut sites));
}

#[test]
fn an_admission_cut_at_any_round_can_be_run_again() {
    let expected = six_sites().admit(&Scan::of("height"));
    for round in 1.. {
        let mut sites = six_sites();
        let was_cut = cut_after(&mut sites, round, &Scan::of("height"));
        (0..3).for_each(|at| sites.restart(at));
        assert_eq!(sites.admit(&Scan::of("height")), expected, "round {round}");
        assert!(edit_is_refused(&mut sites), "round {round}");
        if !was_cut {
            return assert!(round > 10);
        }
    }
}

#[test]
fn a_dry_run_leaves_no_record() {
    let mut sites = six_sites();
    let verdict = sites
        .run(|site_index, mut sum| block_on(site_index.admit(&Scan::of("height"), true, &mut sum)));
    assert!(verdict.is_ok());
    assert!(!edit_is_refused(&mut sites));
}

#[test]
fn a_withdrawal_is_honoured_at_once_wherever_it_is_cut_short() {
    for round in 1..=4 {
        let mut sites = six_sites();
        sites.admit(&Scan::of("y")).unwrap();
        for person in ["person3", "person4"] {
            sites.gateways[5].withdrawn.insert(person.into());
            cut_after(&mut sites, round, &Scan::of("y"));
            let admission = sites.admit(&Scan::of("y")).unwrap();
            assert_eq!(sites.admit(&Scan::of("y")), Ok(admission), "one wave is enough");
        }
        let left_out = sites.run_each(|site_index, mut sum| {
            let (people, gateway) = (&site_index.data.people, site_index.gateway);
            let (history, withdrawn) = (&mut gateway.history, &gateway.withdrawn);
            let settled = block_on(settle_withdrawals(
                &site_index.consortium,
                history,
                people,
                withdrawn,
                &mut sum,
            ));
            let mut columns = site_index.data.columns_of(&Scan::of("y"));
            leave_out(&mut columns, people, withdrawn, settled.unwrap(), Digest::default());
            assert!(site_index.at != 5 || !(columns.analysed[3] || columns.analysed[4]));
            people.len() - columns.analysed_count()
        });
        assert!((800..=1620).contains(&left_out.iter().sum::<usize>()), "{left_out:?}");
    }
}
