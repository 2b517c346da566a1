//! A lying coordinator, a curious site and strangers, against real nodes on in-memory links.
//!
//! Each attack runs twice: it must succeed with one defence removed, and be foiled with it in place.
//! A release build has no way to remove one, so there this suite is empty.
#![cfg(debug_assertions)]

mod access;
mod changes;
mod coefficients;
mod exhaustion;
mod forgeries;
mod keys;
mod memory;
mod oracles;
mod scope;
mod totals;

mod liar;
mod network;
mod world;

use cofit_core::defence::{self, Defence};

/// `Ok` if the attacker got what it was after, or else what stopped it.
type Outcome = Result<(), String>;

fn achieved(success: bool, otherwise: &str) -> Outcome {
    if success { Ok(()) } else { Err(otherwise.into()) }
}

/// Runs every node on this thread, which is all that a removed defence affects.
fn run<T>(removed: impl IntoIterator<Item = Defence>, scenario: impl Future<Output = T>) -> T {
    defence::remove(removed);
    defence::take_plaintexts();
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    runtime.unwrap().block_on(scenario)
}

/// The attack works without `defence`, and with it fails for a reason that holds `foiled_by`.
#[track_caller]
fn needs(defence: Defence, foiled_by: &str, attack: impl AsyncFn() -> Outcome) {
    assert_eq!(run(Some(defence), attack()), Ok(()), "the attack must work without {defence:?}");
    let reason = run(None, attack()).expect_err("the attack worked against every defence");
    assert!(reason.contains(foiled_by), "it failed for another reason: {reason}");
}
