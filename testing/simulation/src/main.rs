//! Runs many simulated fault schedules in parallel, and prints the seeds that break a promise.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use clap::Parser;
use cofit_simulation::{
    Dataset, simulate, simulate_damaged_copies, simulate_faults, simulate_former_primary,
    simulate_lost_disks, simulate_retirement, simulate_surplus,
};
use tokio::time::Instant;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;

/// Runs seeded fault schedules against the real nodes.
#[derive(Parser)]
struct Args {
    /// The seed of the first schedule
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// How many schedules to run, with consecutive seeds
    #[arg(long, default_value_t = 10_000)]
    schedules: u64,
    /// How many schedules to run at once [default: one for each core]
    #[arg(long)]
    threads: Option<usize>,
    /// Run the schedules in which coordinators and sites lose their disks
    #[arg(long)]
    lost_disks: bool,
    /// Run the schedules in which the files of the sites' copies of the ledger are damaged
    #[arg(long, conflicts_with = "lost_disks")]
    damaged_copies: bool,
    /// Run the schedules in which a shared database's former primary goes on committing
    #[arg(long, conflicts_with_all = ["lost_disks", "damaged_copies"])]
    former_primary: bool,
    /// Run the schedules in which sites delete surplus copies of rows
    #[arg(long, conflicts_with_all = ["lost_disks", "damaged_copies", "former_primary"])]
    surplus: bool,
    /// Run the schedules in which a scan is retired to archives, and recalled
    #[arg(long, conflicts_with_all = ["lost_disks", "damaged_copies", "former_primary", "surplus"])]
    retirement: bool,
    /// Run genome-wide scans that test heterogeneity, at nine sites
    #[arg(long)]
    loci: bool,
    /// Run genome-wide scans with polygenic offsets
    #[arg(long, conflicts_with = "loci")]
    polygenic: bool,
    /// Run scans that condition on a variant
    #[arg(long, conflicts_with_all = ["loci", "polygenic"])]
    conditional: bool,
    /// Scan the disease by Cox regression
    #[arg(long, conflicts_with_all = ["loci", "polygenic", "conditional"])]
    cox: bool,
    /// Fit the disease's separated variants with Firth's penalty, in deferred jobs.
    #[arg(long)]
    firth: bool,
    /// Start no more schedules once one has failed
    #[arg(long)]
    fail_fast: bool,
    /// Print the faults and the nodes' logs
    #[arg(long)]
    verbose: bool,
}

/// Stamps each line of the log with the simulation's time, in seconds since the given instant.
struct VirtualTime(Instant);

impl FormatTime for VirtualTime {
    fn format_time(&self, line: &mut Writer<'_>) -> std::fmt::Result {
        write!(line, "{:7.3}", self.0.elapsed().as_secs_f64())
    }
}

fn main() -> ExitCode {
    let args = Args::parse();
    let dataset = if args.loci {
        Dataset::with_loci()
    } else if args.polygenic {
        Dataset::polygenic()
    } else if args.firth {
        Dataset::with_firth()
    } else if args.cox {
        Dataset::with_cox_models()
    } else if args.conditional {
        Dataset::with_conditioning()
    } else {
        Dataset::new()
    };
    if args.verbose {
        tracing_subscriber::fmt()
            .with_max_level(tracing::Level::DEBUG)
            .with_timer(VirtualTime(Instant::now()))
            .with_ansi(false)
            .init();
    }
    let [next, passed, failed] = [0; 3].map(AtomicU64::new);
    let totals = Mutex::new(BTreeMap::new());
    let simulate = match (args.lost_disks, args.loci || args.polygenic) {
        _ if args.damaged_copies => simulate_damaged_copies,
        _ if args.former_primary => simulate_former_primary,
        _ if args.surplus => simulate_surplus,
        _ if args.retirement => simulate_retirement,
        (true, _) => simulate_lost_disks,
        (_, true) => simulate_faults,
        _ => simulate,
    };
    let work = || {
        while let taken = next.fetch_add(1, Relaxed)
            && taken < args.schedules
            && !(args.fail_fast && failed.load(Relaxed) > 0)
        {
            let seed = args.first_seed + taken;
            let Ok(outcome) = catch_unwind(AssertUnwindSafe(|| simulate(&dataset, seed, None)))
            else {
                println!("seed {seed}: panicked");
                failed.fetch_add(1, Relaxed);
                continue;
            };
            for violation in &outcome.violations {
                println!("seed {seed}: {:?}: {}", violation.promise, violation.what);
            }
            if outcome.violations.is_empty() { &passed } else { &failed }.fetch_add(1, Relaxed);
            let mut totals = totals.lock().expect("no schedule panicked");
            outcome.counts.into_iter().for_each(|(what, n)| *totals.entry(what).or_insert(0) += n);
        }
    };
    let threads =
        args.threads.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));

    for (what, count) in totals.into_inner().expect("no schedule panicked") {
        println!("{count:>10}  {what}");
    }
    let failed = failed.into_inner();
    println!("{} passed, {failed} failed", passed.into_inner());
    if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
