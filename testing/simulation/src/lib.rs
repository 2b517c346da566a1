//! Runs the real coordinators, gateways, workers and client on one thread with a paused clock,
//! breaks things by a seeded schedule, and checks what was seen against each promise.
//!
//! Only the wires and the ledger's server are simulated. A last phase without faults follows every
//! schedule, in which every scan must finish.

mod checkers;
mod client;
mod cluster;
mod faults;
mod flaky_ledger;
mod network;
mod pooled;
mod trace;
mod world;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use fastrand::Rng;
use futures::future::join_all;

pub use checkers::{Promise, Violation};
pub use world::World;

use cluster::Cluster;

/// A defect put in on purpose, to show that a checker can fail.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Plant {
    /// The ledger goes back in time, and every site forgets what it witnessed.
    ForgetfulWitnesses,
    /// One worker's shard holds a few wrong dosages.
    WrongDosages,
    /// The nodes allow site sets that split the charter's groups.
    SplitGroups,
    /// A site answers twice under one mask.
    ReusedMask,
    /// The ledger does not tell a new driver what is published.
    ResumeFromScratch,
    /// A total holds one site's upload twice.
    DoubledUpload,
    /// Scans reduce their site set though the analyst said to refuse.
    SilentReduction,
    /// A site never comes back.
    StaysDown,
}

pub struct Outcome {
    pub violations: Vec<Violation>,
    /// How often each fault and each kind of ending came up, to show what a sample covers.
    pub counts: BTreeMap<String, u64>,
    /// Equal for two runs that sent the same frames at the same times.
    pub fingerprint: u64,
}

pub fn simulate(world: &Arc<World>, seed: u64, plant: Option<Plant>) -> Outcome {
    runtime(seed).block_on(async {
        let mut rng = Rng::with_seed(seed);
        let cluster = Cluster::start(world.clone(), rng.fork(), plant);
        let scans: Vec<_> =
            (0..rng.usize(1..=3)).map(|_| client::run(&cluster, rng.fork())).collect();
        let (_, scans) =
            tokio::join!(biased; faults::inflict(&cluster, rng.fork()), join_all(scans));
        if plant == Some(Plant::ForgetfulWitnesses) || rng.u8(..4) == 0 {
            faults::turn_back_the_ledger(&cluster, &mut rng).await;
            for scan in &scans {
                client::look(&cluster, scan).await;
            }
        }
        let trace = std::mem::take(&mut *lock(&cluster.trace));
        Outcome {
            violations: checkers::check(world, &trace),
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
