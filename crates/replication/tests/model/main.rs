//! Runs the real [`Leader`] and [`Follower`] through random and scripted schedules.
//!
//! `MODEL_SEEDS=1000..6000` chooses other random schedules, and `--nocapture` shows a tally.
//!
//! [`Leader`]: cofit_replication::Leader
//! [`Follower`]: cofit_replication::Follower

mod scripted;
mod storm;
mod world;

use std::collections::BTreeMap;
use std::ops::Range;

use storm::Storm;

const KEPT: &str = "every promise was kept";

fn seeds() -> Range<u64> {
    let Ok(range) = std::env::var("MODEL_SEEDS") else { return 0..300 };
    let (first, end) = range.split_once("..").expect("MODEL_SEEDS is FIRST..END");
    first.parse().expect("a seed")..end.parse().expect("a seed")
}

/// Returns the seeds that led to each outcome.
fn outcomes(sites: usize, extra_disks: usize) -> BTreeMap<&'static str, Vec<u64>> {
    let (mut outcomes, mut entries, mut editions, mut terms) =
        (BTreeMap::<_, Vec<_>>::new(), 0, 0, 0);
    for seed in seeds() {
        let mut storm = Storm::new(sites, extra_disks, seed);
        outcomes.entry(storm.run().err().unwrap_or(KEPT)).or_default().push(seed);
        let published = &storm.world.published.0;
        entries += published.len() - 1;
        editions += published.windows(2).filter(|pair| pair[0].sites != pair[1].sites).count();
        terms += storm.world.coordinators[0].leader.term().unwrap_or_default().number;
    }
    let counts: Vec<_> = outcomes.iter().map(|(outcome, seeds)| (seeds.len(), outcome)).collect();
    println!("{sites} sites: {entries} entries, {editions} editions, {terms} terms: {counts:?}");
    assert!(editions > 0, "the schedules never changed the sites");
    outcomes
}

fn keeps_every_promise(sites: usize) {
    for (outcome, seeds) in outcomes(sites, 0) {
        assert!(outcome == KEPT, "seed {}: {outcome}", seeds[0]);
    }
}

#[test]
fn three_sites_keep_every_promise() {
    keeps_every_promise(3);
}

#[test]
fn six_sites_keep_every_promise() {
    keeps_every_promise(6);
}

#[test]
fn fourteen_sites_keep_every_promise() {
    keeps_every_promise(14);
}

#[test]
fn sites_keep_every_promise_while_their_standby_gateways_come_and_go() {
    for (sites, seed) in seeds().map(|seed| ([3, 6, 14][seed as usize % 3], seed)) {
        let mut storm = Storm::new(sites, 0, seed);
        storm.has_standbys = true;
        assert_eq!(storm.run(), Ok(()), "seed {seed}");
    }
}

#[test]
fn the_model_notices_when_one_disk_too_many_is_lost() {
    assert!(outcomes(3, 1).contains_key("a new leader lacks a published entry"));
}
