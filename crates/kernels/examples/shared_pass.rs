//! Times the shared tasks on one core, for a chunk of common variants.
//!
//! ```text
//! cargo run --release -p cofit-kernels --example shared_pass -- SAMPLES SCANS [SITE_COVARIATES] [MISSING_SHARE]
//! ```
//!
//! One scan in five is quantitative, and all have 11 covariates. `COFIT_SIMD` selects the kernel.

#[path = "../tests/shared/cohort.rs"]
mod cohort;

use std::time::{Duration, Instant};

use cofit_core::CHUNK_VARIANTS;
use cofit_kernels::{Engine, PreparedGroup, Scratch};
use cofit_regression::{GroupShape, SeriesRequest, SharedTask, SharedWork};

use crate::cohort::{Site, Trait};

/// Each task is repeated for this long, and its fastest run counts.
const TIME_FOR_EACH_TASK: Duration = Duration::from_secs(2);

fn main() {
    let argument = |at, usual: f64| std::env::args().nth(at).map_or(usual, |a| a.parse().unwrap());
    let [samples, scans, site_covariates] =
        [argument(1, 50_000.0), argument(2, 30.0), argument(3, 0.0)].map(|count| count as usize);
    let rng = &mut fastrand::Rng::with_seed(1);
    let site = Site::new(samples, 11, rng);
    let mut designs = Vec::from_iter((0..scans).map(|scan| {
        let case_rate = (scan % 5 != 4).then_some(0.1);
        site.design(
            Trait { case_rate, analysed: 0.95, covariates: 11, site_covariates, batches: None },
            rng,
        )
    }));
    // The site stands for one of many in a large consortium.
    designs.iter_mut().for_each(|design| design.needs_fine_cross = false);
    let variants = Vec::from_iter((0..CHUNK_VARIANTS).map(|_| {
        let frequency = 0.03 * 16f64.powf(rng.f64());
        Some(site.variant(frequency, [0.2, argument(4, 0.0)], Some(16_384), rng))
    }));
    let (chunk, designs, start) = (site.chunk(&variants), Vec::from_iter(&designs), Instant::now());
    let group = PreparedGroup::new(Engine::from_env(), &designs).unwrap();
    println!("prepared {} MB in {:.2?}", group.memory_bytes() >> 20, start.elapsed());

    let (rows, columns) = (variants.len() * scans, GroupShape::of(&designs).direction_columns);
    let request = SeriesRequest {
        coefficients: vec![0.0625; variants.len() * columns],
        means: (0..rows).map(|_| 0.3 + 0.001 * rng.f64()).collect(),
    };
    let mut scratch = Scratch::default();
    for (name, work) in
        [("tally", SharedWork::Tally { enough: 1000 }), ("series", SharedWork::Series(request))]
    {
        let task = SharedTask { chunk: 0, variants: (0..CHUNK_VARIANTS).collect(), work };
        let (first, mut fastest) = (Instant::now(), Duration::MAX);
        while first.elapsed() < TIME_FOR_EACH_TASK {
            let start = Instant::now();
            group.answer(&chunk, &task, &mut scratch).unwrap();
            fastest = fastest.min(start.elapsed());
        }
        let for_each_row = fastest.as_secs_f64() / rows as f64;
        let for_each_dosage = 1e9 * for_each_row / samples as f64;
        println!(
            "{name}: {for_each_dosage:.3} ns a dosage a scan, {:.2} µs a row",
            1e6 * for_each_row
        );
    }
}
