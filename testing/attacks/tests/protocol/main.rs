//! Attacks by a malicious coordinator, a curious site, analysts and strangers, against real nodes
//! on in-memory links.
//!
//! Most attacks run twice. They must succeed with one defence removed, which shows that the attack
//! is real, and must fail with it in place. A release build cannot remove a defence, so there this
//! suite is empty.
#![cfg(debug_assertions)]

mod access;
mod cancels;
mod changes;
mod coefficients;
mod earlier_releases;
mod exhaustion;
mod false_claims;
mod false_freezes;
mod forgeries;
mod former_keys;
mod keys;
mod long_lists;
mod memory;
mod mixtures;
mod open_bugs;
mod oracles;
mod other_releases;
mod padding;
mod readers;
mod relays;
mod retirement;
mod saved_rounds;
mod scan_groups;
mod scheduling;
mod scope;
mod slow_disks;
mod timeouts;
mod totals;
mod witnesses;

mod attacker;
mod network;
mod scripted_follower;
mod stalling_ledger;
mod testbed;

use cofit_core::defence::{self, Defence};

/// `Ok` if the attacker reached its goal, and otherwise the reason why it did not.
type AttackResult = Result<(), String>;

/// Converts a test of the attacker's goal into an [`AttackResult`].
fn achieved(success: bool, otherwise: &str) -> AttackResult {
    if success { Ok(()) } else { Err(otherwise.into()) }
}

/// Runs a scenario in virtual time with some defences removed. Removal affects only this thread, so
/// every node runs on it.
fn run<T>(removed: impl IntoIterator<Item = Defence>, scenario: impl Future<Output = T>) -> T {
    defence::remove(removed);
    defence::take_plaintexts();
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    runtime.unwrap().block_on(scenario)
}

/// Asserts that the attack succeeds without `defence`, and with it fails for a reason that contains
/// `expected_reason`.
#[track_caller]
fn needs(defence: Defence, expected_reason: &str, attack: impl AsyncFn() -> AttackResult) {
    assert_eq!(run(Some(defence), attack()), Ok(()), "the attack must work without {defence:?}");
    let reason = run(None, attack()).expect_err("the attack worked against every defence");
    assert!(reason.contains(expected_reason), "it failed for another reason: {reason}");
}
