//! A scan's sums have the same bits, whatever else is in the sitting.

use cofit_core::sum::local_sums;
use cofit_core::{DisclosureThresholds, Family};
use cofit_genotypes::SimdLevel;
use cofit_genotypes::Store;
use cofit_kernels::{ChunkTask, Engine, PreparedDesign, Scratch, run_fused};
use cofit_regression::{
    Design, IterationBudget, Partials, SiteModel, Task, Workers, fit_batch, fit_null,
};
use futures::executor::block_on;

use crate::cohort::{Cohort, Derivatives, normal};
use crate::sites::{columns_of, store_of, wire};
use crate::{ORDINARY, rng};

struct Recorder<'a> {
    store: &'a Store,
    design: PreparedDesign,
    tasks: Vec<Task>,
}

impl Workers for Recorder<'_> {
    async fn run(&mut self, tasks: Vec<Task>) -> Vec<Partials> {
        let answer = |task: &Task| {
            let chunk = self.store.read(task.chunk(), task.variants()).unwrap();
            cofit_kernels::run(&chunk, &[(&self.design, task)], &mut Scratch::default()).unwrap()
        };
        let answers = tasks.iter().flat_map(answer).collect();
        self.tasks.extend(tasks);
        answers
    }
}

/// The design of a scan at one site, and the first of its tasks.
async fn record(cohort: &Cohort, store: &Store) -> (Design, Vec<Task>) {
    let (columns, sum) = (columns_of(cohort, &cohort.people_at(0)), &mut local_sums(1).remove(0));
    let model = SiteModel::new(&fit_null(&columns, sum).await.unwrap(), &columns);
    let design = PreparedDesign::new(model.design().clone());
    let mut recorder = Recorder { store, design, tasks: Vec::new() };
    let rules = DisclosureThresholds { min_carriers: 0, ..DisclosureThresholds::default() };
    let variants: Vec<u32> = (0..cohort.variants.len() as u32).collect();
    fit_batch(&model, &rules, &variants, IterationBudget::UntilConverged, sum, &mut recorder).await;
    recorder.tasks.truncate(30);
    (model.design().clone(), recorder.tasks)
}

#[test]
fn scans_and_chunks_together_give_the_bits_that_they_give_alone() {
    let rng = &mut rng();
    let mut first = Cohort::new(Derivatives { sizes: &[2500], ..ORDINARY }, rng);
    first.add_hostile_variants(150, rng);
    for dosages in first.variants.iter_mut().step_by(5) {
        dosages.iter_mut().filter(|d| d.fract() > 0.0).for_each(|d| *d *= 1.0 - 1e-9 * rng.f64());
    }
    let mut second = Cohort::new(Derivatives { sizes: &[2500], covariates: 2, ..ORDINARY }, rng);
    second.variants = first.variants.clone();
    let outcome = first.outcome.iter().map(|_| normal(rng)).collect();
    let third = Cohort { family: Family::Linear, outcome, ..first.clone() };
    let (_folder, store) = store_of(&first, &first.people_at(0));
    let scans = [first, second, third].map(|cohort| block_on(record(&cohort, &store)));
    let whole = |chunk| store.inventory().variants_of(chunk).collect::<Vec<_>>();
    let chunks = [0, 1].map(|chunk| store.read(chunk, &whole(chunk)).unwrap());

    for level in [SimdLevel::Portable, SimdLevel::Avx2, SimdLevel::Avx512] {
        let designs =
            scans.each_ref().map(|scan| PreparedDesign::with(Engine::Tiled(level), scan.0.clone()));
        let mut jobs = Vec::new();
        for (design, (_, tasks)) in designs.iter().zip(&scans) {
            let job = |task| ChunkTask { chunk: &chunks[Task::chunk(task) as usize], design, task };
            jobs.extend(tasks.iter().map(job));
        }
        rng.shuffle(&mut jobs);
        let scratch = &mut Scratch::default();
        let together = run_fused(&jobs, scratch).unwrap();
        assert!(together.len() == jobs.len() && jobs.len() > 40);
        for (job, together) in jobs.iter().zip(&together) {
            assert!(wire(together) == wire(&run_fused(&[*job], scratch).unwrap()[0]), "{level:?}");
        }
    }
}
