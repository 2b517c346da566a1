//! Checks that a scan's sums are the same, bit for bit, on every instruction set and whatever else is
//! in the fused run.

use cofit_core::sum::local_sums;
use cofit_core::{DisclosureThresholds, Family};
use cofit_genotypes::SimdLevel;
use cofit_genotypes::Store;
use cofit_kernels::{ChunkTask, Engine, PreparedDesign, Scratch, run_fused};
use cofit_regression::{
    Design, IterationBudget, Partials, SiteModel, Task, Workers, fit_batch, fit_null,
};
use futures::executor::block_on;

use crate::cohort::{CohortShape, PooledCohort, normal};
use crate::sites::{columns_of, store_of, wire};
use crate::{ORDINARY, rng};

pub(crate) struct TaskRecorder<'a> {
    pub store: &'a Store,
    pub design: PreparedDesign,
    pub tasks: Vec<Task>,
}

impl Workers for TaskRecorder<'_> {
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
async fn record(cohort: &PooledCohort, store: &Store) -> (Design, Vec<Task>) {
    let (columns, sum) = (columns_of(cohort, &cohort.samples_at(0)), &mut local_sums(1).remove(0));
    let model = SiteModel::new(&fit_null(&columns, sum).await.unwrap(), &columns);
    let design = PreparedDesign::new(model.design().clone());
    let mut recorder = TaskRecorder { store, design, tasks: Vec::new() };
    let rules = DisclosureThresholds { min_carriers: 0, ..DisclosureThresholds::default() };
    let variants: Vec<u32> = (0..cohort.variants.len() as u32).collect();
    fit_batch(&model, &rules, &variants, IterationBudget::UntilConverged, sum, &mut recorder)
        .await
        .unwrap();
    recorder.tasks.truncate(60);
    (model.design().clone(), recorder.tasks)
}

#[test]
fn sums_have_the_same_bits_in_any_company_and_on_any_instruction_set() {
    let rng = &mut rng();
    let mut first = PooledCohort::new(CohortShape { sizes: &[2500], ..ORDINARY }, rng);
    first.add_hostile_variants(150, rng);
    for dosages in first.variants.iter_mut().step_by(5) {
        dosages.iter_mut().filter(|d| d.fract() > 0.0).for_each(|d| *d *= 1.0 - 1e-9 * rng.f64());
    }
    let mut second =
        PooledCohort::new(CohortShape { sizes: &[2500], covariates: 2, ..ORDINARY }, rng);
    second.variants = first.variants.clone();
    let outcome = first.outcome.iter().map(|_| normal(rng)).collect();
    let third = PooledCohort { family: Family::Linear, outcome, ..first.clone() };
    let (_folder, store) = store_of(&first, &first.samples_at(0));
    let scans = [first, second, third].map(|cohort| block_on(record(&cohort, &store)));
    let whole = |chunk| store.inventory().variants_of(chunk).collect::<Vec<_>>();
    let chunks = [0, 1].map(|chunk| store.read(chunk, &whole(chunk)).unwrap());

    let mut portable = Vec::new();
    for level in [SimdLevel::Portable, SimdLevel::Avx2, SimdLevel::Avx512] {
        let designs = scans
            .each_ref()
            .map(|scan| PreparedDesign::with_engine(Engine::Tiled(level), scan.0.clone()));
        let mut tasks_to_fuse = Vec::new();
        for (design, (_, tasks)) in designs.iter().zip(&scans) {
            let chunk_task =
                |task| ChunkTask { chunk: &chunks[Task::chunk(task) as usize], design, task };
            tasks_to_fuse.extend(tasks.iter().map(chunk_task));
        }
        let scratch = &mut Scratch::default();
        let alone = |one: &ChunkTask| wire(&run_fused(&[*one], scratch).unwrap()[0]);
        let alone: Vec<_> = tasks_to_fuse.iter().map(alone).collect();
        if level == SimdLevel::Portable {
            portable = alone.clone();
        }
        assert!(alone == portable, "{level:?} differs from the portable code");
        let mut shuffled: Vec<_> = tasks_to_fuse.into_iter().zip(alone).collect();
        rng.shuffle(&mut shuffled);
        let (tasks_to_fuse, alone): (Vec<_>, Vec<_>) = shuffled.into_iter().unzip();
        let fused = run_fused(&tasks_to_fuse, scratch).unwrap();
        assert!(fused.len() == tasks_to_fuse.len() && tasks_to_fuse.len() > 40);
        assert!(fused.iter().map(wire).eq(alone), "{level:?} differs in company");
    }
}
