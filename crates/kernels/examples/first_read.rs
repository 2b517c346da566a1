//! Times the counts and the first read of one chunk of dense records, in CPU time on one thread.
//!
//! ```text
//! cargo run --release -p cofit-kernels --example first_read -- PEOPLE VARIANTS LOGISTIC LINEAR [GRID [MISSING]]
//! ```
//!
//! `LOGISTIC` and `LINEAR` are numbers of scans, each with ten principal components and two more
//! covariates. `GRID` is the dosages' denominator, or 0 for floats, and `MISSING` the share of them that
//! is missing. `COFIT_SIMD=avx2` chooses the narrower instructions.

#[path = "../tests/first_read/site.rs"]
mod site;

use cofit_core::allocation::{CountingAllocator, allocated_bytes};
use cofit_kernels::{PreparedDesign, Scratch};
use cofit_regression::{NullPoint, SampleGroup, Task, Work};
use mimalloc::MiMalloc;
use rustix::time::{ClockId, clock_gettime};

use self::site::{Grid, ScanKind, Site};

/// The program uses this allocator too, which gives the designs their huge pages.
#[global_allocator]
static ALLOCATOR: CountingAllocator<MiMalloc> = CountingAllocator(MiMalloc);

/// Returns the seconds of CPU that `work` takes.
fn seconds<T>(work: impl FnOnce() -> T) -> (f64, T) {
    let now = || clock_gettime(ClockId::ThreadCPUTime);
    let (start, result) = (now(), work());
    let spent = now() - start;
    (spent.tv_sec as f64 + 1e-9 * spent.tv_nsec as f64, result)
}

fn main() {
    let numbers =
        Vec::from_iter(std::env::args().skip(1).map(|text| text.parse::<f64>().expect("a number")));
    let [people, variants, logistic, linear] = std::array::from_fn(|place| numbers[place] as usize);
    let grid = match numbers.get(4).map_or(16384, |&grid| grid as u16) {
        0 => Grid::Floats,
        denominator => Grid::Codes(denominator),
    };
    let rng = &mut fastrand::Rng::with_seed(1);
    let mut site = Site::new(people, 10, rng);
    for _ in 0..variants {
        site.add_variant(
            grid,
            0.05 + 0.45 * rng.f64().powi(2),
            numbers.get(5).map_or(0.0, |&it| it),
            rng,
        );
    }
    let chunk = &site.chunks()[0];
    let count = Task::new(
        (0..variants as u32).collect(),
        Work::Count { group: SampleGroup::All, enough: 10 },
    );
    let read = Task::new(
        count.variants().into(),
        Work::Expand(vec![NullPoint { mean: 0.5, exact: false }; variants]),
    );

    let (mut preparing, mut designs) = (0.0, Vec::new());
    for scan in 0..logistic + linear {
        let log_odds = (scan < logistic).then_some(-2.0);
        let design = site.design(
            ScanKind { log_odds, components: 10, has_other_covariates: true, halves_males: false },
            rng,
        );
        let (spent, prepared) = seconds(|| PreparedDesign::new(design));
        preparing += spent;
        designs.push(prepared);
    }
    let scratch = &mut Scratch::default();
    let mut time = |task: &Task| {
        let work = Vec::from_iter(designs.iter().map(|design| (design, task)));
        let (spent, _) =
            seconds(|| cofit_kernels::run(chunk, &work, scratch).expect("the records decode"));
        1e9 * spent / (people * variants * designs.len()) as f64
    };
    // Only the first count computes the regressions.
    let first_count = time(&count);
    let repeats = (2e9 / (people * variants * designs.len()) as f64).clamp(5.0, 2000.0) as usize;
    let [counts, reads] = [&count, &read].map(|task| {
        let mut times = Vec::from_iter((0..repeats).map(|_| time(task)));
        times.sort_by(f64::total_cmp);
        format!("{:.3} (best {:.3})", times[repeats / 2], times[0])
    });
    let (each, with_designs) = ((people * designs.len()) as f64, allocated_bytes());
    drop(designs);
    let bytes = with_designs - allocated_bytes();
    println!(
        "ns a dosage a scan: first read {reads}, counts {counts}, with regressions {first_count:.3}; \
         a person a scan: {:.0} ns to prepare, {:.0} bytes",
        1e9 * preparing / each,
        bytes as f64 / each
    );
}
