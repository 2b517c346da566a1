//! Deterministic simulation testing of a whole consortium.
//!
//! The real coordinators, gateways, workers and client run on one thread with a paused clock, while
//! faults are injected by a schedule that is drawn from a seed. What the clients and the network
//! saw is then checked against each [`Promise`]. Only the network and the ledger's server are
//! simulated. Every schedule ends with a phase without faults, in which every scan must finish.
//!
//! `cargo run --release -p cofit-simulation` runs 10,000 schedules, in about 3.5 hours of CPU. A
//! seed fixes the faults and the timing, but not the keys and masks.
//!
//! The `strict` policy, refused consents and accepted losses are not simulated, and an earlier
//! release's code never runs. A paused process is only isolated. `tests/faults` and `tests/upgrade`
//! cover real pauses, the two real databases, and earlier stores and histories.
//!
//! # Example
//!
//! ```
//! use cofit_simulation::{Dataset, simulate};
//!
//! let report = simulate(&Dataset::new(), 0, None);
//! assert!(report.violations.is_empty());
//! ```

mod amendments;
mod checkers;
mod client;
mod cluster;
mod copy_files;
mod cox;
mod dataset;
mod earlier_release;
mod faults;
mod flaky_ledger;
mod lost_disks;
mod network;
mod pooled;
mod site_pcs;
mod trace;
mod witnesses;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use fastrand::Rng;
use futures::future::{join, join_all};
use tokio::time::{sleep, timeout};

pub use checkers::{Promise, Violation};
pub use dataset::Dataset;

use amendments::Amendment;
use cluster::Cluster;
use dataset::NEW_ANALYST;

/// The virtual time within which the faults and amendments must end. Only an amendment that never
/// reaches a site takes that long.
const MAX_FAULTY_TIME: Duration = Duration::from_secs(900);
/// The virtual time within which every scan must finish after the faults have ended.
const MAX_TIME_TO_FINISH: Duration = Duration::from_secs(180);

/// What happens to the consortium in one schedule.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Scenario {
    /// It meets random faults.
    Faults,
    /// Its charter is amended, during random faults.
    AmendmentsWithFaults,
    /// Its charter is amended, and nothing else disturbs it.
    Amendments,
    /// It starts from the ledger of release 0.1.0, and meets random faults.
    Upgrade,
    /// One site keeps restarting, while a site of the other privacy group is slow.
    Flapping,
    /// One site has one fault, which is either well within the timeout or far beyond it.
    LostSite,
    /// Its coordinators and sites lose their disks. This is never drawn, but asked for.
    LostDisks,
    /// The files of its sites' copies of the ledger are damaged. This too must be asked for.
    DamagedCopies,
    /// Its two coordinators come to use two primaries of their database. This too must be asked for.
    FormerPrimary,
    /// Its sites delete surplus copies of rows. This too must be asked for.
    Surplus,
    /// Its scan is retired to archives, and recalled. This too must be asked for.
    Retirement,
}

impl Scenario {
    fn loses_databases(self) -> bool {
        matches!(
            self,
            Self::LostDisks
                | Self::DamagedCopies
                | Self::FormerPrimary
                | Self::Surplus
                | Self::Retirement
        )
    }

    /// Draws a scenario, or returns the one in which `bug` shows.
    fn draw(rng: &mut Rng, bug: Option<InjectedBug>) -> Self {
        match (bug, rng.u8(..16)) {
            (Some(InjectedBug::ScanStoppedByAmendment | InjectedBug::SecondHistoryServed), _)
            | (None, 0) => Self::Amendments,
            (Some(InjectedBug::SlowSiteDropped), _) | (None, 1) => Self::Flapping,
            (Some(InjectedBug::EmptiedByUpgrade), _) | (None, 2..4) => Self::Upgrade,
            (Some(InjectedBug::SoundSiteLost | InjectedBug::TimeoutIgnored), _) | (None, 8..10) => {
                Self::LostSite
            }
            (None, 4..8) => Self::AmendmentsWithFaults,
            _ => Self::Faults,
        }
    }
}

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
    /// The ledger counts every entry as witnessed as soon as it is written.
    UnwitnessedRows,
    /// The ledger gets batches without their fencing token.
    NoFencingToken,
    /// The sites never read their withdrawal lists.
    IgnoredWithdrawals,
    /// A site is stopped for a while when it accepts an amendment.
    ScanStoppedByAmendment,
    /// The slow site is cut off, and the site that restarts is left alone.
    SlowSiteDropped,
    /// The upgraded consortium starts with an empty ledger and no witnessed positions.
    EmptiedByUpgrade,
    /// Another site is cut off than the one that is recorded as at fault.
    SoundSiteLost,
    /// Scans have a much longer site timeout than the analyst chose.
    TimeoutIgnored,
    /// A disaster takes the disk of every site.
    EveryDiskLost,
    /// Six of seven sites go back and publish a second history, and the seventh never objects.
    SecondHistoryServed,
    /// No coordinator runs in the time that a site has to get back what damage has cost it.
    CopyNeverMended,
    /// A site deletes one of the last five copies of a batch.
    NeededCopyDeleted,
    /// The sites delete a scan before any archive has it.
    DeletedBeforeArchived,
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
/// Panics if a node does, if it is called inside a Tokio runtime, or if the temporary folder cannot be written.
pub fn simulate(dataset: &Arc<Dataset>, seed: u64, bug: Option<InjectedBug>) -> SimulationReport {
    let mut rng = Rng::with_seed(seed);
    simulate_scenario(dataset, Scenario::draw(&mut rng, bug), (seed, rng), bug)
}

/// Does what [`simulate`] does, for a schedule in which coordinators and sites lose their disks.
pub fn simulate_lost_disks(
    dataset: &Arc<Dataset>,
    seed: u64,
    bug: Option<InjectedBug>,
) -> SimulationReport {
    simulate_scenario(dataset, Scenario::LostDisks, (seed, Rng::with_seed(seed)), bug)
}

/// Does what [`simulate`] does, for a schedule in which the sites' copies of the ledger are damaged.
pub fn simulate_damaged_copies(
    dataset: &Arc<Dataset>,
    seed: u64,
    bug: Option<InjectedBug>,
) -> SimulationReport {
    simulate_scenario(dataset, Scenario::DamagedCopies, (seed, Rng::with_seed(seed)), bug)
}

/// Does what [`simulate`] does, for a schedule in which a database's former primary goes on committing.
pub fn simulate_former_primary(
    dataset: &Arc<Dataset>,
    seed: u64,
    bug: Option<InjectedBug>,
) -> SimulationReport {
    simulate_scenario(dataset, Scenario::FormerPrimary, (seed, Rng::with_seed(seed)), bug)
}

/// Does what [`simulate`] does, for a schedule in which sites delete surplus copies of rows.
pub fn simulate_surplus(
    dataset: &Arc<Dataset>,
    seed: u64,
    bug: Option<InjectedBug>,
) -> SimulationReport {
    simulate_scenario(dataset, Scenario::Surplus, (seed, Rng::with_seed(seed)), bug)
}

/// Does what [`simulate`] does, for a schedule in which a scan is retired and recalled.
pub fn simulate_retirement(
    dataset: &Arc<Dataset>,
    seed: u64,
    bug: Option<InjectedBug>,
) -> SimulationReport {
    simulate_scenario(dataset, Scenario::Retirement, (seed, Rng::with_seed(seed)), bug)
}

/// Does what [`simulate`] does, for a schedule that has only random faults.
pub fn simulate_faults(
    dataset: &Arc<Dataset>,
    seed: u64,
    bug: Option<InjectedBug>,
) -> SimulationReport {
    simulate_scenario(dataset, Scenario::Faults, (seed, Rng::with_seed(seed)), bug)
}

fn simulate_scenario(
    dataset: &Arc<Dataset>,
    scenario: Scenario,
    (seed, mut rng): (u64, Rng),
    bug: Option<InjectedBug>,
) -> SimulationReport {
    runtime(seed).block_on(async {
        let cluster = Cluster::start(dataset.clone(), scenario, rng.fork(), bug);
        lock(&cluster.trace).count(&format!("scenario: {scenario:?}"));
        let ran = match scenario {
            Scenario::LostDisks => lost_disks::run(&cluster, rng).await,
            Scenario::DamagedCopies => lost_disks::damaged_copies::run(&cluster, rng).await,
            Scenario::FormerPrimary => lost_disks::former_primary::run(&cluster, rng).await,
            Scenario::Surplus => lost_disks::surplus::run(&cluster, rng).await,
            Scenario::Retirement => lost_disks::retirement::run(&cluster, rng).await,
            _ => run(&cluster, rng).await,
        };
        if ran.is_err()
            && let Some(report) = cluster.health().await
        {
            let (editions, sites) = (report.published_editions, report.sites);
            tracing::debug!(editions, without_log = %report.sites_without_log, ?sites, "stuck");
        }
        let mut trace = std::mem::take(&mut *lock(&cluster.trace));
        trace.stuck = ran.err();
        if scenario.loses_databases() {
            trace.forget_unpublished_commits();
        }
        SimulationReport {
            violations: checkers::check(dataset, &trace),
            counts: trace.counts,
            fingerprint: trace.fingerprint,
        }
    })
}

/// Runs a schedule's scans, faults and amendments, and then exports every scan.
///
/// # Errors
///
/// Returns what did not end in time.
async fn run(cluster: &Cluster, mut rng: Rng) -> Result<(), &'static str> {
    let amendments = match cluster.scenario {
        Scenario::Amendments | Scenario::AmendmentsWithFaults => {
            amendments::draw(&mut rng, cluster.bug)
        }
        _ => Vec::new(),
    };
    let mut analysts = vec!["analyst"; rng.usize(1..=3)];
    if amendments.contains(&Amendment::AddAnalyst) {
        analysts[0] = NEW_ANALYST;
    }
    let scans = join_all(analysts.iter().map(|name| client::run(cluster, name, rng.fork())));
    let (amending, faults) =
        (amendments::make(cluster, &amendments, rng.fork()), faults::inject(cluster, rng.fork()));
    let deadline = async {
        if timeout(MAX_FAULTY_TIME, join(amending, faults)).await.is_err() {
            return "the first freeze or an amendment was never finished";
        }
        faults::end(cluster);
        sleep(MAX_TIME_TO_FINISH).await;
        "a client never got a complete scan"
    };
    let (_, backup) = tokio::select! {
        biased;
        finished = join(scans, faults::take_backup(cluster, rng.fork())) => finished,
        stuck = deadline => return Err(stuck),
    };
    let needs_rollback = matches!(
        cluster.bug,
        Some(InjectedBug::ForgetfulWitnesses | InjectedBug::SecondHistoryServed)
    );
    if needs_rollback || rng.u8(..4) == 0 {
        faults::roll_back(cluster, backup, rng.fork()).await;
    }
    client::export_all(cluster).await;
    Ok(())
}

fn runtime(seed: u64) -> tokio::runtime::Runtime {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    #[cfg(tokio_unstable)]
    builder
        .rng_seed(tokio::runtime::RngSeed::from_bytes(&seed.to_le_bytes()))
        .unhandled_panic(tokio::runtime::UnhandledPanic::ShutdownRuntime);
    #[cfg(not(tokio_unstable))]
    let _ = seed;
    builder.enable_time().start_paused(true).build().expect("a runtime without threads builds")
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a node panicked")
}
