//! Deterministic simulation testing of a whole consortium.
//!
//! The real coordinators, gateways, workers and client run on one thread with a paused clock, while
//! faults are injected by a schedule that is drawn from a seed. What the clients and the network
//! saw is then checked against each [`Promise`]. Only the network and the ledger's server are
//! simulated. Every schedule ends with a phase without faults, in which every scan must finish.
//!
//! # Example
//!
//! ```
//! use cofit_simulation::{Dataset, simulate};
//!
//! let report = simulate(&Dataset::new(), 0, None);
//! assert!(report.violations.is_empty());
//! ```

mod checkers;
mod client;
mod cluster;
mod dataset;
mod faults;
mod flaky_ledger;
mod network;
mod pooled;
mod trace;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use fastrand::Rng;
use futures::future::join_all;

pub use checkers::{Promise, Violation};
pub use dataset::Dataset;

use cluster::Cluster;

/// A bug that is introduced on purpose, to show that a checker can fail.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum InjectedBug {
    /// The ledger is rolled back, and every site loses the ledger position that it had witnessed.
    ForgetfulWitnesses,
    /// One site's store holds wrong dosages for one sample.
    WrongDosages,
    /// The nodes' charter has other privacy groups than the checkers expect.
    SplitGroups,
    /// A site uploads two different vectors under one mask.
    ReusedMask,
    /// The ledger tells a restarted coordinator that nothing has been published.
    ResumeFromScratch,
    /// A total includes one site's upload twice.
    DoubledUpload,
    /// Scans continue on a reduced site set although the analyst ruled that out.
    SilentReduction,
    /// One site is still down after the faults have ended.
    SiteStaysDown,
}

/// The result of running one schedule.
pub struct SimulationReport {
    /// The first violation of each promise that was broken.
    pub violations: Vec<Violation>,
    /// How often each fault and each notable event occurred, which shows what the schedules cover.
    pub counts: BTreeMap<String, u64>,
    /// A hash of the messages' times and recipients, for checking that a seed replays exactly.
    pub fingerprint: u64,
}

/// Runs the schedule of faults that `seed` determines, and checks every promise.
///
/// A seed replays exactly only in a build with `--cfg tokio_unstable`, which allows seeding Tokio's
/// scheduler.
///
/// # Panics
///
/// Panics if it is called inside a Tokio runtime, or if the temporary folder cannot be written.
pub fn simulate(dataset: &Arc<Dataset>, seed: u64, bug: Option<InjectedBug>) -> SimulationReport {
    runtime(seed).block_on(async {
        let mut rng = Rng::with_seed(seed);
        let cluster = Cluster::start(dataset.clone(), rng.fork(), bug);
        let scans: Vec<_> =
            (0..rng.usize(1..=3)).map(|_| client::run(&cluster, rng.fork())).collect();
        let (_, scans) =
            tokio::join!(biased; faults::inject(&cluster, rng.fork()), join_all(scans));
        if bug == Some(InjectedBug::ForgetfulWitnesses) || rng.u8(..4) == 0 {
            faults::roll_back_ledger(&cluster, &mut rng).await;
            for scan in &scans {
                client::observe(&cluster, scan).await;
            }
        }
        let trace = std::mem::take(&mut *lock(&cluster.trace));
        SimulationReport {
            violations: checkers::check(dataset, &trace),
            counts: trace.counts,
            fingerprint: trace.fingerprint,
        }
    })
}

fn runtime(seed: u64) -> tokio::runtime::Runtime {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    #[cfg(tokio_unstable)]
    builder.rng_seed(tokio::runtime::RngSeed::from_bytes(&seed.to_le_bytes()));
    #[cfg(not(tokio_unstable))]
    let _ = seed;
    builder.enable_time().start_paused(true).build().expect("a runtime without threads builds")
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a node panicked")
}
