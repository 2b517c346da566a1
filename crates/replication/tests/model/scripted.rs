//! Schedules that random ones do not reach: upgrades, standbys and accepted losses.

use std::ops::Range;

use cofit_core::SiteSet;
use cofit_replication::{SiteState, Status};

use crate::world::{Checked, World};

/// Enough steps for any election and any copying here.
const SETTLING_STEPS: u32 = 200;

/// Returns a consortium whose first coordinator has published ten entries.
fn running(sites: usize, others: usize) -> World {
    let mut world = World::new(sites, others, 0);
    world.sites.iter_mut().for_each(|site| site.reaches[1] = false);
    (0..10).for_each(|_| world.append(0, None));
    assert_eq!(settle(&mut world), Some(10));
    world
}

/// Lets the consortium settle, and returns what the first coordinator has published.
fn settle(world: &mut World) -> Option<u64> {
    world.run(SETTLING_STEPS).expect("no promise is broken");
    world.coordinators[0].leader.published()
}

fn stop(world: &mut World, sites: Range<usize>) {
    for site in sites {
        world.sites[site].is_running = false;
        world.restart_site(site);
    }
}

fn start(world: &mut World, sites: Range<usize>) {
    world.sites[sites].iter_mut().for_each(|site| site.is_running = true);
}

fn names(world: &World, sites: Range<usize>) -> SiteSet {
    world.sites[sites].iter().map(|site| site.name.clone()).collect()
}

fn waive(world: &mut World, sites: Range<usize>, generation: u64) {
    let (waived, nonce) = (names(world, sites), world.rng.u64(..));
    world.coordinators[0].leader.raise_generation(generation);
    world.coordinators[0].leader.restart_without(nonce, waived);
}

fn lose_database(world: &mut World) {
    world.coordinators[0].database = world.empty.clone();
    world.restart_coordinator(0, world.empty.sites());
}

#[test]
fn twelve_of_fourteen_restarted_sites_refill_a_database_although_four_are_empty() {
    let mut world = running(14, 0);
    (0..4).for_each(|site| world.sites[site].disk = world.empty_disk());
    stop(&mut world, 0..14);
    lose_database(&mut world);
    start(&mut world, 0..11);
    assert_eq!(settle(&mut world), None);
    let missing = names(&world, 11..14);
    assert_eq!(world.coordinators[0].leader.status(), Status::Electing { missing });
    start(&mut world, 11..12);
    assert_eq!(settle(&mut world), Some(10));
}

#[test]
fn nothing_is_published_or_elected_with_the_help_of_a_standby_gateway() {
    let mut world = running(3, 0);
    world.switch_gateway(0);
    world.append(0, None);
    assert_eq!(settle(&mut world), Some(11));
    assert!(world.coordinators[0].leader.is_caught_up(&world.sites[0].name));
    world.sites[2].reaches[0] = false;
    world.append(0, None);
    assert_eq!(settle(&mut world), Some(11));
    lose_database(&mut world);
    assert_eq!(settle(&mut world), None);
    world.switch_gateway(0);
    assert_eq!(settle(&mut world), Some(12));
}

#[test]
fn a_standby_leaves_the_leader_alone_while_its_rounds_count() {
    let mut world = running(6, 0);
    let term = world.coordinators[0].leader.term();
    world.sites.iter_mut().for_each(|site| site.reaches[1] = true);
    for site in 0..6 {
        world.restart_site(site);
        assert_eq!(settle(&mut world), Some(10));
    }
    assert_eq!(world.coordinators[0].leader.term(), term);
    let published = world.published.head();
    assert_eq!(
        world.coordinators[1].leader.status(),
        Status::Standby { best: Some(published), published }
    );

    // The leader keeps two sites, and must let them go for the standby to have a quorum.
    stop(&mut world, 5..6);
    for site in 2..6 {
        world.sites[site].reaches[0] = false;
        world.close_link(site, 0);
    }
    settle(&mut world);
    assert_eq!(world.coordinators[1].leader.published(), Some(10));
}

#[test]
fn a_replaced_leader_cannot_make_an_emptied_site_count() {
    let mut world = running(3, 0);
    for site in 1..3 {
        world.sites[site].reaches = [false, true];
        world.close_link(site, 0);
    }
    settle(&mut world);
    (0..2).for_each(|coordinator| world.append(coordinator, None));
    settle(&mut world);
    assert_eq!(world.coordinators[1].leader.published(), Some(11));

    (world.sites[1].disk, world.sites[1].reaches) = (world.empty_disk(), [true, false]);
    world.restart_site(1);
    assert_eq!(settle(&mut world), Some(10));
}

/// The first site promises, loses its disk and becomes steady under the old leader, all before the
/// new one notices that its link is dead.
#[test]
fn a_promise_on_a_dead_link_elects_nobody() -> Checked {
    let mut world = running(3, 0);
    for site in 0..2 {
        world.sites[site].reaches = [false, true];
        world.close_link(site, 0);
    }
    while world.coordinators[1].leader.term().is_none() {
        assert!(world.now < 2 * SETTLING_STEPS, "no election begins");
        world.run(1)?;
    }
    world.sites[1].reaches = [true, false];
    settle(&mut world);

    world.max_notice_steps = u32::MAX / 2;
    (world.sites[0].disk, world.sites[0].reaches) = (world.empty_disk(), [true, false]);
    world.restart_site(0);
    settle(&mut world);
    assert!(world.sites[0].follower.is_steady());

    world.sites[1].reaches = [false, true];
    world.close_link(1, 0);
    world.append(0, None);
    assert_eq!(settle(&mut world), Some(11));
    assert!(matches!(world.coordinators[1].leader.status(), Status::Electing { .. }));
    Ok(())
}

#[test]
fn a_tail_that_the_database_lost_never_outranks_what_took_its_place() {
    let mut world = running(3, 0);
    (1..3).for_each(|site| world.sites[site].reaches[0] = false);
    (0..5).for_each(|_| world.append(0, None));
    assert_eq!(settle(&mut world), Some(10));

    world.coordinators[0].database = world.published.clone();
    for site in 0..3 {
        world.sites[site].reaches[0] = site > 0;
        world.close_link(site, 0);
    }
    world.append(0, None);
    assert_eq!(settle(&mut world), Some(11));

    world.sites[0].reaches[0] = true;
    stop(&mut world, 2..3);
    lose_database(&mut world);
    assert_eq!(settle(&mut world), Some(11));
}

#[test]
fn every_site_can_be_switched_off_the_moment_that_its_removal_is_published() -> Checked {
    let mut world = running(3, 3);
    world.append(0, Some(names(&world, 3..6)));
    while world.coordinators[0].leader.published() < Some(11) {
        assert!(world.now < 2 * SETTLING_STEPS, "the edition is never published");
        world.run(1)?;
    }
    stop(&mut world, 0..3);
    lose_database(&mut world);
    assert_eq!(settle(&mut world), Some(11));
    Ok(())
}

#[test]
fn an_edition_whose_sites_never_start_can_be_undone() {
    let mut world = running(3, 6);
    stop(&mut world, 3..9);
    world.append(0, Some(names(&world, 0..9)));
    assert_eq!(settle(&mut world), Some(10));
    world.append(0, Some(names(&world, 0..3)));
    assert_eq!(settle(&mut world), Some(12));
}

#[test]
fn the_new_sites_of_an_unpublished_edition_elect_nobody() {
    let mut world = running(3, 3);
    world.restart_coordinator(1, names(&world, 3..6));
    for linked in [0..1, 3..6] {
        world.sites[linked].iter_mut().for_each(|site| site.reaches[1] = true);
        (3..6).for_each(|site| world.restart_site(site));
        assert_eq!(settle(&mut world), Some(10));
        assert_eq!(world.coordinators[1].leader.term(), None);
    }
}

/// Returns sites that have only witnessed entry 100, and a database with its first `length` entries.
fn upgraded(length: usize) -> World {
    let mut world = World::new(6, 0, 0);
    (0..100).for_each(|_| world.append(0, None));
    for site in 0..6 {
        world.sites[site].reaches[1] = false;
        world.sites[site].disk.state =
            SiteState::witnessed(5, world.coordinators[0].database.head());
        world.restart_site(site);
    }
    world.coordinators[0].database.0.truncate(length + 1);
    world
}

#[test]
fn a_witnessed_ledger_uploads_itself() {
    let mut world = upgraded(100);
    assert_eq!(settle(&mut world), Some(100));
    lose_database(&mut world);
    assert_eq!(settle(&mut world), Some(100));
}

#[test]
fn a_ledger_that_lacks_a_witnessed_entry_waits_until_the_loss_is_accepted() {
    let mut world = upgraded(99);
    assert_eq!(settle(&mut world), None);
    waive(&mut world, 5..6, 5);
    assert_eq!(settle(&mut world), None);
    assert!(matches!(world.coordinators[0].leader.status(), Status::Behind { .. }));
    waive(&mut world, 0..0, 6);
    assert_eq!(settle(&mut world), Some(99));
}

#[test]
fn a_lost_majority_can_be_given_up_and_does_not_win_when_it_returns() {
    let mut world = running(7, 0);
    let agreed = world.published.clone();
    stop(&mut world, 0..3);
    (0..5).for_each(|_| world.append(0, None));
    for _ in 0..5 {
        world.restart_coordinator(0, world.empty.sites());
        assert_eq!(settle(&mut world), Some(15));
    }
    stop(&mut world, 3..7);
    start(&mut world, 0..3);
    world.published = agreed;
    lose_database(&mut world);
    assert_eq!(settle(&mut world), None);

    waive(&mut world, 3..7, 1);
    settle(&mut world);
    world.append(0, Some(names(&world, 0..3)));
    assert_eq!(settle(&mut world), Some(11));

    start(&mut world, 3..7);
    world.append(0, Some(names(&world, 0..7)));
    assert_eq!(settle(&mut world), Some(12));
    lose_database(&mut world);
    assert_eq!(settle(&mut world), Some(12));
}

/// Seven sites have the last entry, and none of them has been told that it is published.
#[test]
fn waiving_one_site_does_not_let_a_lagging_one_elect_alone() -> Checked {
    let mut world = running(14, 0);
    stop(&mut world, 7..14);
    world.append(0, None);
    while world.published.head().sequence < 11 {
        assert!(world.now < 2 * SETTLING_STEPS, "the entry is never published");
        world.run(1)?;
    }
    stop(&mut world, 0..7);
    lose_database(&mut world);
    start(&mut world, 12..13);
    waive(&mut world, 13..14, 0);
    settle(&mut world);
    assert!(matches!(world.coordinators[0].leader.status(), Status::Electing { .. }));
    start(&mut world, 0..13);
    assert_eq!(settle(&mut world), Some(11));
    Ok(())
}
