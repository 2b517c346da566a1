//! Shows what each site's worker spends on a week's scans, without a cluster. It is made for profiling.
//!
//! ```text
//! cofit synth --preset borealis --variants 1000000 --no-genotypes --out DATA
//! for site in $(ls DATA/sites); do
//!     cofit synth --preset borealis --variants 1000000 --site $site --store DATA/sites/$site/store --shard 0/230
//! done
//! cargo build --release -p cofit-kernels --example replay
//! target/release/examples/replay DATA                  # fits all sites, and records their tasks
//! target/release/examples/replay DATA --site site14    # runs one site's recorded tasks again
//! ```
//!
//! A shard of a long list has chunks from all over the genome, so hardly any row is associated, as in a
//! real scan. Times are the CPU time of the site's thread, without the gateway's work and the network.
//! For a harder week, give each `cofit synth` the options `--preset diverse --exact-zeros --hard-traits`.
//! `COFIT_SIMD=avx2` chooses the narrower instructions.

mod rows;
mod site;
mod worker;

use std::path::{Path, PathBuf};

use clap::Parser;
use cofit_core::allocation::CountingAllocator;
use cofit_core::sum::{LocalSum, local_sums};
use cofit_core::{Digest, DisclosureThresholds, Row};
use cofit_regression::{GroupMember, IterationBudget, NullModel, fit_group};
use futures::executor::block_on;
use mimalloc::MiMalloc;
use serde::Serialize;
use serde::de::DeserializeOwned;

use self::site::{Scan, Site};
use self::worker::{Costs, Job, Worker};

/// The program uses this allocator too.
#[global_allocator]
static ALLOCATOR: CountingAllocator<MiMalloc> = CountingAllocator(MiMalloc);

/// The chunks of one job.
const JOB_CHUNKS: usize = 4;

#[derive(Parser)]
struct Options {
    /// The folder of `cofit synth`, with a `store` in each site's folder
    data: PathBuf,
    /// Give the principal components shared coefficients, and not each site's own
    #[arg(long)]
    shared: bool,
    /// The traits, separated by commas [default: the week's 30]
    #[arg(long, value_delimiter = ',')]
    traits: Vec<String>,
    /// The chunks to time. One more comes first, to build what the kernels make on first use
    #[arg(long, default_value_t = 16)]
    chunks: usize,
    /// Compare the rows with this file, or write them to it if it does not exist
    #[arg(long)]
    rows: Option<PathBuf>,
    /// Only run this site's tasks again, as the last fit with these options recorded them
    #[arg(long)]
    site: Option<String>,
    /// How often to do so
    #[arg(long, default_value_t = 3, requires = "site")]
    turns: usize,
    /// Take each first read only when it is asked for. Otherwise its time is among that of the counts
    #[arg(long)]
    two_visits: bool,
    /// The chunks to count in one run. A large site's worker takes more than one while it reads ahead
    #[arg(long, default_value_t = 1)]
    joint_chunks: usize,
    /// The folder for null fits and recorded tasks
    #[arg(long, default_value = "target/replay")]
    work: PathBuf,
}

impl Options {
    /// Returns the path of a file that belongs to these data and covariates.
    fn work_file(&self, name: &str) -> PathBuf {
        let data = self.data.canonicalize().expect("the data folder exists");
        self.work.join(format!("{}-{name}", Digest::of("replay", &(data, self.shared))))
    }

    fn null_file(&self, scan: &Scan) -> PathBuf {
        self.work_file(&format!("{}.null", scan.outcome))
    }

    fn tasks_file(&self, site: &str) -> PathBuf {
        self.work_file(&format!("{site}-{}.tasks", &Digest::of("", &self.traits).to_string()[..8]))
    }
}

fn load<T: DeserializeOwned>(path: &Path) -> Option<T> {
    postcard::from_bytes(&std::fs::read(path).ok()?).ok()
}

fn save(path: &Path, value: &impl Serialize) {
    let bytes = postcard::to_stdvec(value).expect("it serialises");
    std::fs::write(path, bytes).expect("the work folder is writable");
}

/// Fits the scans at one site, in step with the others. Returns its worker's costs, and each scan's rows.
fn fit(
    options: &Options,
    name: &str,
    scans: &[(Scan, Option<NullModel>)],
    mut sum: LocalSum,
) -> (Costs, Vec<NullModel>, Vec<Vec<Row>>) {
    let site = Site::open(options, name);
    let null = |(scan, known): &(Scan, Option<NullModel>)| {
        known.clone().unwrap_or_else(|| site.fit_null(scan, &mut sum))
    };
    let nulls = Vec::from_iter(scans.iter().map(null));
    let (mut worker, mut models) = (Worker::new(&site.store, options), Vec::new());
    for ((scan, _), null) in scans.iter().zip(&nulls) {
        let (mut model, columns) = site.model(scan, null);
        worker.prepare(&model, null, &columns);
        model.drop_design_values();
        models.push(model);
    }
    let inventory = site.store.inventory();
    let (first, timed) = inventory.chunks.split_at(1);
    let timed = &timed[..options.chunks.min(timed.len())];
    let mut rows = vec![Vec::new(); scans.len()];
    for chunks in [first].into_iter().chain(timed.chunks(JOB_CHUNKS)) {
        let variants = Vec::from_iter(chunks.iter().flat_map(|it| inventory.variants_of(it.0)));
        let members =
            Vec::from_iter(models.iter().map(|model| GroupMember { model, variants: &variants }));
        let (rules, budget) = (DisclosureThresholds::default(), IterationBudget::UntilConverged);
        worker.start_job(variants.len() * scans.len());
        let fitted = block_on(fit_group(&members, &rules, budget, &mut sum, &mut worker));
        let fitted = fitted.expect("the batch is fitted");
        rows.iter_mut().zip(fitted).for_each(|(rows, batch)| rows.extend(batch.rows));
    }
    save(&options.tasks_file(name), &worker.jobs);
    (worker.costs(), nulls, rows)
}

fn fit_all(options: &Options, scans: Vec<(Scan, Option<NullModel>)>) {
    let folders = std::fs::read_dir(options.data.join("sites")).expect("the data have sites");
    let mut names =
        Vec::from_iter(folders.flatten().flat_map(|folder| folder.file_name().into_string()));
    names.sort();
    let results = std::thread::scope(|scope| {
        let (sites, scans) = (names.iter().zip(local_sums(names.len())), &scans);
        let threads = Vec::from_iter(
            sites.map(|(it, sum)| scope.spawn(move || fit(options, it, scans, sum))),
        );
        Vec::from_iter(threads.into_iter().map(|it| it.join().expect("no site panicked")))
    });
    worker::print_table(names.iter().zip(&results).map(|(name, result)| (&name[..], &result.0)));
    let (_, nulls, rows) = &results[0];
    scans.iter().zip(nulls).for_each(|((scan, _), null)| save(&options.null_file(scan), null));
    rows::report(scans.iter().map(|it| &it.0.outcome[..]).zip(rows), options.rows.as_deref());
}

fn replay(options: &Options, name: &str, scans: &[(Scan, Option<NullModel>)]) {
    const UNRECORDED: &str = "run once without --site, and with the same other options";
    let jobs: Vec<Job> = load(&options.tasks_file(name)).expect(UNRECORDED);
    let site = Site::open(options, name);
    let turn = |_| {
        // New designs remember nothing of the last turn.
        let mut worker = Worker::new(&site.store, options);
        for (scan, null) in scans {
            let null = null.as_ref().expect(UNRECORDED);
            let (model, columns) = site.model(scan, null);
            worker.prepare(&model, null, &columns);
        }
        worker.replay(&jobs);
        worker.costs()
    };
    let turns = Vec::from_iter((0..options.turns).map(turn));
    worker::print_table(turns.iter().map(|costs| (name, costs)));
}

fn main() {
    let options = Options::parse();
    std::fs::create_dir_all(&options.work).expect("the work folder can be made");
    let scans = Vec::from_iter(Scan::of_week(&options.traits).into_iter().map(|scan| {
        let null = load(&options.null_file(&scan));
        (scan, null)
    }));
    match &options.site {
        Some(name) => replay(&options, name, &scans),
        None => fit_all(&options, scans),
    }
}
