//! Fits recorded scans at all their sites in one thread, and prints each site's CPU time by kind of work.
//!
//! ```text
//! cargo run --release -p cofit-kernels --example replay -- FOLDER VARIANTS [MAX_CHISQ]
//! ```
//!
//! `experiments/second-reads/record.py` makes the folder. A short variant list has far more than a
//! genome's share of associations, and `MAX_CHISQ` leaves those out of the timed run.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use cofit_core::sum::local_sums;
use cofit_core::{Columns, Digest, DisclosureThresholds, Outcome, Row};
use cofit_genotypes::Store;
use cofit_kernels::{PreparedDesign, Scratch};
use cofit_regression::{
    Ancestry, GroupMember, GroupWorkers, IterationBudget, NullModel, Partials, SiteModel, Task,
    Work, fit_group,
};
use futures::executor::block_on;
use futures::future::join_all;
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};

/// One site's worker.
struct Worker {
    store: Store,
    designs: Vec<PreparedDesign>,
    scratch: Scratch,
    /// The seconds and the rows of counts, first reads, second reads and all other work.
    spent: [(f64, usize); 4],
}

impl GroupWorkers for Worker {
    async fn run(&mut self, tasks: Vec<(usize, Task)>) -> Vec<Partials> {
        let mut requests = BTreeMap::<_, Vec<usize>>::new();
        for (place, (_, task)) in tasks.iter().enumerate() {
            let kind = match task.work() {
                Work::Count { .. } => 0,
                Work::Expand(_) => 1,
                Work::ExpandAt(_) => 2,
                _ => 3,
            };
            requests.entry((task.chunk(), kind)).or_default().push(place);
        }
        let mut replies = BTreeMap::new();
        for ((chunk, kind), places) in requests {
            let work = places.iter().map(|&place| (&self.designs[tasks[place].0], &tasks[place].1));
            let work = Vec::from_iter(work);
            let mut variants = Vec::from_iter(work.iter().flat_map(|it| it.1.variants()).copied());
            self.spent[kind].1 += variants.len();
            variants.sort_unstable();
            variants.dedup();
            let chunk = self.store.read(chunk, &variants).expect("the store is whole");
            let start = clock_gettime(ClockId::ThreadCPUTime);
            let answers = cofit_kernels::run(&chunk, &work, &mut self.scratch);
            let spent = clock_gettime(ClockId::ThreadCPUTime) - start;
            self.spent[kind].0 += spent.tv_sec as f64 + 1e-9 * spent.tv_nsec as f64;
            replies.extend(places.into_iter().zip(answers.expect("the records decode")));
        }
        replies.into_values().collect()
    }
}

/// Lists a folder's entries whose names contain `word`, in order.
fn entries(folder: &Path, word: &str) -> Vec<PathBuf> {
    let all = folder.read_dir().expect("the folder exists").flatten();
    let wanted = all.filter(|entry| entry.file_name().to_string_lossy().contains(word));
    let mut paths = Vec::from_iter(wanted.map(|entry| entry.path()));
    paths.sort();
    paths
}

fn read<T: serde::de::DeserializeOwned>(path: &Path) -> T {
    postcard::from_bytes(&std::fs::read(path).expect("the file exists")).expect("it is a recording")
}

fn load(site: &Path) -> (Vec<SiteModel>, Worker) {
    let prepare = |path: &PathBuf| {
        let (null, columns, ancestry, dither): (NullModel, Columns, Digest, Digest) = read(path);
        let ancestry: Arc<Ancestry> = read(&site.join(ancestry.to_string()));
        let mut model = SiteModel::with_ancestry(&null, &columns, ancestry).with_dither_key(dither);
        let design = PreparedDesign::new(model.design().clone());
        model.drop_design_values();
        (model, design)
    };
    let (models, designs) = entries(site, ".model").par_iter().map(prepare).unzip();
    let name = site.file_name().expect("it has a name").display();
    let store = Store::open(&site.with_file_name(format!("state/state/{name}-gateway/store")));
    let (store, scratch) = (store.expect("the site has a store"), Scratch::default());
    (models, Worker { store, designs, scratch, spent: Default::default() })
}

fn main() {
    let arguments = Vec::from_iter(std::env::args());
    let variants = Vec::from_iter(0..arguments[2].parse::<u32>().expect("a number"));
    let max_chisq = arguments.get(3).map_or(f64::INFINITY, |text| text.parse().expect("a number"));
    let mut sites: Vec<_> =
        entries(Path::new(&arguments[1]), "site").par_iter().map(|site| load(site)).collect();
    let (thresholds, budget) = (&DisclosureThresholds::default(), IterationBudget::UntilConverged);
    let mut lists = vec![variants.clone(); sites[0].0.len()];
    // The first run also computes what the designs leave until it is needed.
    for run in 1..=2 {
        println!("run {run}");
        let (sums, wanted) = (local_sums(sites.len()), &lists);
        let at_site = async |((models, worker), mut sum): (&mut (Vec<_>, Worker), _)| {
            worker.spent = Default::default();
            let members = models.iter().zip(wanted);
            let members = members.map(|(model, variants)| GroupMember { model, variants });
            fit_group(&Vec::from_iter(members), thresholds, budget, &mut sum, worker).await
        };
        let fitted = block_on(join_all(sites.iter_mut().zip(sums).map(at_site))).remove(0);
        let is_kept =
            |row: &&Row| !matches!(row.outcome, Outcome::Fitted(_, it) if it.chisq > max_chisq);
        for (list, batch) in lists.iter_mut().zip(fitted.expect("the sums are in range")) {
            *list = batch.rows.iter().filter(is_kept).map(|row| row.variant).collect();
        }
    }
    println!("people; ns a dosage and rows of: counts, first reads, second reads, the rest");
    for (models, worker) in &sites {
        let people = models[0].design().analysed.len();
        let dosages = (people * models.len() * variants.len()) as f64;
        let cell = |(seconds, rows): (f64, _)| format!("{:8.3} {rows:6}", 1e9 * seconds / dosages);
        println!("{people:7} {}", worker.spent.map(cell).join(" "));
    }
}
