//! Runs the first schedules of each kind, and shows that each checker can fail.

use std::sync::Arc;

use cofit_simulation::{
    Dataset, InjectedBug, Promise, simulate, simulate_damaged_copies, simulate_faults,
    simulate_former_primary, simulate_lost_disks, simulate_retirement, simulate_surplus,
};

fn keeps_every_promise(dataset: &Arc<Dataset>, seeds: std::ops::Range<u64>) {
    for seed in seeds {
        let violations = simulate(dataset, seed, None).violations;
        assert!(violations.is_empty(), "seed {seed}: {violations:?}");
    }
}

fn keeps_what_disks_lose(dataset: &Arc<Dataset>, seeds: std::ops::Range<u64>) {
    for seed in seeds {
        let violations = simulate_lost_disks(dataset, seed, None).violations;
        assert!(violations.is_empty(), "seed {seed}: {violations:?}");
    }
}

#[test]
fn the_first_schedules_keep_every_promise() {
    let dataset = &Dataset::new();
    std::thread::scope(|scope| {
        for first in (0..232).step_by(29) {
            scope.spawn(move || keeps_every_promise(dataset, first..first + 29));
        }
    });
}

#[test]
fn deferred_fits_keep_every_promise() {
    let dataset = &Dataset::with_firth();
    std::thread::scope(|scope| {
        for first in (0..174).step_by(29) {
            scope.spawn(move || keeps_every_promise(dataset, first..first + 29));
        }
    });
}

#[test]
fn codings_and_case_frequencies_keep_every_promise() {
    let dataset = &Dataset::with_model_options();
    std::thread::scope(|scope| {
        for first in (0..40).step_by(10) {
            scope.spawn(move || keeps_every_promise(dataset, first..first + 10));
        }
    });
}

#[test]
fn site_pcs_keep_every_promise() {
    let dataset = &Dataset::with_site_pcs();
    std::thread::scope(|scope| {
        scope.spawn(|| keeps_what_disks_lose(dataset, 0..8));
        for first in (0..30).step_by(10) {
            scope.spawn(move || keeps_every_promise(dataset, first..first + 10));
        }
    });
}

#[test]
fn conditional_scans_keep_every_promise() {
    let dataset = &Dataset::with_conditioning();
    std::thread::scope(|scope| {
        scope.spawn(|| keeps_what_disks_lose(dataset, 0..8));
        for first in (0..45).step_by(15) {
            scope.spawn(move || keeps_every_promise(dataset, first..first + 15));
        }
        let refuses =
            |seed| simulate_faults(dataset, seed, None).counts.contains_key("twins refused");
        assert!((0..64).any(refuses));
    });
}

#[test]
fn cox_regression_keeps_every_promise() {
    let dataset = &Dataset::with_cox_models();
    std::thread::scope(|scope| {
        for first in (0..30).step_by(10) {
            scope.spawn(move || keeps_every_promise(dataset, first..first + 10));
        }
    });
}

#[test]
fn the_first_schedules_of_lost_disks_keep_every_promise() {
    let dataset = &Dataset::new();
    std::thread::scope(|scope| {
        for first in (0..64).step_by(16) {
            scope.spawn(move || keeps_what_disks_lose(dataset, first..first + 16));
        }
    });
}

#[test]
fn no_answer_goes_back_after_a_failover_of_the_database() {
    let dataset = &Dataset::new();
    for seed in 0..48 {
        let violations = simulate_former_primary(dataset, seed, None).violations;
        assert!(violations.is_empty(), "seed {seed}: {violations:?}");
    }
}

#[test]
fn the_first_schedules_of_damaged_copies_keep_every_promise() {
    let dataset = &Dataset::new();
    std::thread::scope(|scope| {
        for first in (0..48).step_by(12) {
            scope.spawn(move || {
                for seed in first..first + 12 {
                    let violations = simulate_damaged_copies(dataset, seed, None).violations;
                    assert!(violations.is_empty(), "seed {seed}: {violations:?}");
                }
            });
        }
    });
}

#[test]
fn surplus_copies_are_deleted_and_no_other_is() {
    let dataset = &Dataset::new();
    for seed in 0..16 {
        let violations = simulate_surplus(dataset, seed, None).violations;
        assert!(violations.is_empty(), "seed {seed}: {violations:?}");
    }
    let violations = simulate_surplus(dataset, 0, Some(InjectedBug::NeededCopyDeleted)).violations;
    assert!(
        violations.iter().any(|it| it.promise == Promise::Kept && it.what.contains("4 copies"))
    );
}

#[test]
fn no_step_of_a_retirement_or_a_recall_loses_a_row() {
    let dataset = &Dataset::new();
    for seed in 0..16 {
        let violations = simulate_retirement(dataset, seed, None).violations;
        assert!(violations.is_empty(), "seed {seed}: {violations:?}");
    }
    let found =
        simulate_retirement(dataset, 0, Some(InjectedBug::DeletedBeforeArchived)).violations;
    assert!(
        found.iter().any(|it| it.promise == Promise::Kept && it.what.contains("both archives"))
    );
}

#[test]
fn a_copy_that_is_never_mended_is_noticed() {
    let (dataset, bug) = (&Dataset::new(), Some(InjectedBug::CopyNeverMended));
    for lack in ["entries", "copies at"] {
        let mut violations =
            (0..64).flat_map(|seed| simulate_damaged_copies(dataset, seed, bug).violations);
        assert!(violations.any(|it| it.promise == Promise::Kept && it.what.contains(lack)));
    }
}

#[test]
fn tests_of_heterogeneity_keep_every_promise() {
    let dataset = &Dataset::with_loci();
    std::thread::scope(|scope| {
        scope.spawn(|| keeps_what_disks_lose(dataset, 0..4));
        for first in (0..24).step_by(8) {
            scope.spawn(move || {
                for seed in first..first + 8 {
                    let violations = simulate_faults(dataset, seed, None).violations;
                    assert!(violations.is_empty(), "seed {seed}: {violations:?}");
                }
            });
        }
    });
}

#[test]
fn polygenic_offsets_keep_every_promise() {
    let dataset = &Dataset::polygenic();
    std::thread::scope(|scope| {
        scope.spawn(|| keeps_what_disks_lose(dataset, 0..4));
        for first in (0..18).step_by(6) {
            scope.spawn(move || {
                for seed in first..first + 6 {
                    let violations = simulate_faults(dataset, seed, None).violations;
                    assert!(violations.is_empty(), "seed {seed}: {violations:?}");
                }
            });
        }
    });
}

#[test]
fn a_removal_waits_for_the_copies_at_sites_that_reconnect() {
    keeps_what_disks_lose(&Dataset::new(), 530..531);
}

#[test]
fn a_shared_database_gets_its_term_back() {
    keeps_what_disks_lose(&Dataset::new(), 904..905);
}

#[test]
fn a_copy_of_the_leaders_database_does_not_pass_for_a_shared_one() {
    keeps_what_disks_lose(&Dataset::new(), 2920..2921);
}

#[test]
fn a_group_can_leave_while_everything_restarts() {
    keeps_what_disks_lose(&Dataset::new(), 302_699..302_700);
}

#[test]
fn a_freeze_keeps_its_list_when_the_database_is_set_aside() {
    keeps_what_disks_lose(&Dataset::new(), 703_433..703_434);
}

#[test]
fn a_second_history_is_refused_once_a_site_that_remembers_is_back() {
    keeps_every_promise(&Dataset::new(), 400_535..400_536);
}

#[test]
fn an_analyst_is_told_of_a_rollback_that_no_site_in_reach_knows_of() {
    let violations = simulate_faults(&Dataset::with_loci(), 106, None).violations;
    assert!(violations.is_empty(), "{violations:?}");
}

#[test]
fn a_second_history_that_is_served_is_noticed() {
    let (dataset, bug) = (&Dataset::new(), Some(InjectedBug::SecondHistoryServed));
    let mut violations = (0..64).flat_map(|seed| simulate(dataset, seed, bug).violations);
    assert!(violations.any(|found| found.what.contains("was not refused as rolled back")));
}

#[test]
fn a_coordinator_keeps_its_key_for_the_sites_that_are_leaving() {
    keeps_every_promise(&Dataset::new(), 701_605..701_606);
}

#[test]
fn a_lost_batch_that_is_written_again_in_its_place_is_published_once() {
    keeps_what_disks_lose(&Dataset::new(), 704_228..704_229);
}

#[test]
fn the_loss_of_every_disk_is_noticed() {
    let (dataset, bug) = (&Dataset::new(), Some(InjectedBug::EveryDiskLost));
    let mut violations =
        (0..64).flat_map(|seed| simulate_lost_disks(dataset, seed, bug).violations);
    assert!(violations.any(|found| found.promise == Promise::Kept));
}

#[test]
fn a_declining_site_times_out_while_the_pass_waits_for_admissions() {
    keeps_every_promise(&Dataset::new(), 9_004_720..9_004_721);
}

#[test]
fn a_hung_site_times_out_although_it_repeats_rounds_from_kept_sums() {
    keeps_every_promise(&Dataset::new(), 9_005_736..9_005_737);
}

#[test]
fn an_admission_without_a_site_gives_it_no_new_timeout() {
    keeps_every_promise(&Dataset::new(), 9_101_063..9_101_064);
}

#[cfg(tokio_unstable)]
#[test]
fn a_seed_replays_exactly() {
    let dataset = &Dataset::new();
    for seed in 0..4 {
        assert_eq!(
            simulate(dataset, seed, None).fingerprint,
            simulate(dataset, seed, None).fingerprint
        );
    }
}

/// Some bugs show only under a particular fault, so each is tried on schedules until one catches
/// it.
#[test]
fn each_checker_catches_an_injected_bug() {
    let dataset = &Dataset::new();
    let bugs = [
        (InjectedBug::ForgetfulWitnesses, Promise::Durable),
        (InjectedBug::WrongDosages, Promise::Exact),
        (InjectedBug::SplitGroups, Promise::Private),
        (InjectedBug::ReusedMask, Promise::Private),
        (InjectedBug::ResumeFromScratch, Promise::Unmixed),
        (InjectedBug::DoubledUpload, Promise::Unmixed),
        (InjectedBug::SilentReduction, Promise::Declared),
        (InjectedBug::SiteStaysDown, Promise::Live),
        (InjectedBug::UnwitnessedRows, Promise::Witnessed),
        (InjectedBug::NoFencingToken, Promise::Unmixed),
        (InjectedBug::IgnoredWithdrawals, Promise::FailsClosed),
        (InjectedBug::ScanStoppedByAmendment, Promise::Declared),
        (InjectedBug::SlowSiteDropped, Promise::Declared),
        (InjectedBug::EmptiedByUpgrade, Promise::Lasting),
        (InjectedBug::SoundSiteLost, Promise::Patient),
        (InjectedBug::TimeoutIgnored, Promise::TimesOut),
    ];
    std::thread::scope(|scope| {
        for (bug, promise) in bugs {
            scope.spawn(move || {
                let mut violations =
                    (0..200).flat_map(|seed| simulate(dataset, seed, Some(bug)).violations);
                assert!(violations.any(|found| found.promise == promise), "{bug:?} went unnoticed");
            });
        }
    });
}
