//! Splits a cohort into sites that fit it together, each from a real store.
//!
//! One more site analyses nobody. It knows only the totals, so it gets the same rows only if every
//! decision follows from those.

use std::collections::BTreeMap;

use cofit_core::sum::{LocalSum, local_sums};
use cofit_core::{
    Analysis, CHUNK_VARIANTS, Columns, Covariate, Digest, DisclosureThresholds, Row, Segment,
    SiteCovariate, SiteValues,
};
use cofit_genotypes::{Dosages, MISSING, Shard, Store, StoreWriter};
use cofit_kernels::{Engine, PreparedDesign, Scratch};
use cofit_regression::{
    IterationBudget, NullFitError, NullModel, Partials, SiteModel, Task, Work, Workers, fit_batch,
    fit_null,
};
use futures::executor::block_on;
use tempfile::TempDir;

use crate::cohort::PooledCohort;

#[derive(Debug, PartialEq)]
pub(crate) struct ScanResult {
    pub null: NullModel,
    pub rows: Vec<Row>,
    /// The number of variants that were deferred to a second batch, which iterates until they
    /// converge.
    pub deferred: usize,
}

/// The variants that needed the exact stages, each with its shared coefficients in every Newton-Raphson
/// round.
pub(crate) type NewtonVariants = BTreeMap<u32, Vec<Vec<f64>>>;

/// Which kernels run, and whether the shortcuts are on.
#[derive(Clone, Copy, Debug)]
pub(crate) struct KernelSettings {
    pub engine: Engine,
    pub shortcuts: bool,
}

impl KernelSettings {
    pub(crate) fn usual() -> Self {
        Self { engine: Engine::from_env(), shortcuts: true }
    }
}

pub(crate) fn scan(
    cohort: &PooledCohort,
    min_carriers: u32,
) -> Result<(ScanResult, NewtonVariants), NullFitError> {
    scan_by(KernelSettings::usual(), cohort, min_carriers)
}

pub(crate) fn scan_by(
    settings: KernelSettings,
    cohort: &PooledCohort,
    min_carriers: u32,
) -> Result<(ScanResult, NewtonVariants), NullFitError> {
    let rules = &DisclosureThresholds { min_carriers, ..DisclosureThresholds::default() };
    let nobody = &PooledCohort { analysed: vec![false; cohort.site.len()], ..cohort.clone() };
    let mut scans: Vec<_> = std::thread::scope(|threads| {
        let sums = local_sums(cohort.sites + 1).into_iter().enumerate();
        let sites: Vec<_> = sums
            .map(|(site, sum)| {
                let (cohort, site) = if site < cohort.sites { (cohort, site) } else { (nobody, 0) };
                threads.spawn(move || block_on(scan_at(settings, cohort, site, rules, sum)))
            })
            .collect();
        sites.into_iter().map(|site| site.join().unwrap()).collect()
    });
    assert!(scans.iter().all(|scan| *scan == scans[0]), "the sites disagree");
    scans.remove(0)
}

async fn scan_at(
    settings: KernelSettings,
    cohort: &PooledCohort,
    site: usize,
    rules: &DisclosureThresholds,
    mut sum: LocalSum,
) -> Result<(ScanResult, NewtonVariants), NullFitError> {
    let samples = cohort.samples_at(site);
    let columns = columns_of(cohort, &samples);
    let null = fit_null(&columns, &mut sum).await?;
    let null = null.with_options(&Analysis { firth: cohort.firth, ..Analysis::default() });
    let null = if settings.shortcuts { null } else { null.without_shortcuts() };
    let on_x =
        Segment { variants: 0..cohort.variants.len() as u32, chromosome: 23, hemizygous: true };
    let null = null.for_segment(&on_x, &columns, &mut sum).await?;
    let model = SiteModel::new(&postcard::from_bytes(&wire(&null)).unwrap(), &columns);
    let (_folder, store) = store_of(cohort, &samples);
    let prepared = PreparedDesign::with_engine(
        settings.engine,
        postcard::from_bytes(&wire(model.design())).unwrap(),
    );
    let own_columns = usize::from(cohort.site_intercepts) + model.design().site_covariate_count;
    let mut worker = LocalWorker {
        store,
        prepared,
        own_columns,
        scratch: Scratch::default(),
        evaluated: BTreeMap::new(),
    };

    let mut variants: Vec<u32> = (0..cohort.variants.len() as u32).collect();
    let mut rows =
        fit_batch(&model, rules, &variants, IterationBudget::FirstPass, &mut sum, &mut worker)
            .await
            .unwrap();
    variants.retain(|&variant| rows.iter().all(|row| row.variant != variant));
    rows.extend(
        fit_batch(&model, rules, &variants, IterationBudget::UntilConverged, &mut sum, &mut worker)
            .await
            .unwrap(),
    );
    rows.sort_by_key(|row| row.variant);
    Ok((ScanResult { null, rows, deferred: variants.len() }, worker.evaluated))
}

pub(crate) fn wire(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).unwrap()
}

pub(crate) fn columns_of(cohort: &PooledCohort, samples: &[usize]) -> Columns {
    let mine =
        |all: &[f64]| samples.iter().map(|&i| all[i] * f64::from(cohort.analysed[i])).collect();
    let covariate = |(place, all): (usize, &Vec<f64>)| Covariate {
        name: format!("x{place}"),
        values: mine(all),
    };
    let numbers = cohort.site_covariates.iter().map(|all| match all[samples[0]].is_nan() {
        true => SiteValues::Absent,
        false => SiteValues::Numbers(mine(all)),
    });
    let levels = cohort.site_levels.iter();
    let levels = levels.map(|all| SiteValues::Levels(samples.iter().map(|&i| all[i]).collect()));
    let site_covariate = |(place, values)| SiteCovariate { name: format!("own{place}"), values };
    Columns {
        site_covariates: numbers.chain(levels).enumerate().map(site_covariate).collect(),
        family: cohort.family,
        site_intercepts: cohort.site_intercepts,
        analysed: samples.iter().map(|&i| cohort.analysed[i]).collect(),
        outcome: mine(&cohort.outcome),
        covariates: cohort.covariates.iter().enumerate().map(covariate).collect(),
        male: cohort.male.as_deref().map(mine),
        ..Columns::default()
    }
}

pub(crate) fn store_of(cohort: &PooledCohort, samples: &[usize]) -> (TempDir, Store) {
    let folder = tempfile::tempdir().unwrap();
    let (ids, count) =
        (samples.iter().map(usize::to_string).collect(), cohort.variants.len() as u32);
    let writer =
        StoreWriter::create(folder.path(), Digest::default(), count, ids, Shard::WHOLE).unwrap();
    let dosages = |all: &Vec<f64>| {
        let values: Vec<f64> = samples.iter().map(|&i| all[i]).collect();
        let code = |value: &f64| if value.is_nan() { MISSING } else { (value * 16384.0) as u16 };
        if values.iter().all(|value| value.is_nan()) {
            None
        } else if values.iter().any(|value| (value * 16384.0).fract() > 0.0) {
            Some(Dosages::Float(values))
        } else {
            Some(Dosages::Dense { codes: values.iter().map(code).collect(), denominator: 16384 })
        }
    };
    for (chunk, variants) in (0..).zip(cohort.variants.chunks(CHUNK_VARIANTS as usize)) {
        writer.put_chunk(chunk, variants.iter().map(dosages)).unwrap();
    }
    writer.finish().unwrap();
    let store = Store::open(folder.path()).unwrap();
    (folder, store)
}

pub(crate) struct LocalWorker {
    pub store: Store,
    pub prepared: PreparedDesign,
    pub scratch: Scratch,
    pub own_columns: usize,
    pub evaluated: NewtonVariants,
}

impl Workers for LocalWorker {
    async fn run(&mut self, tasks: Vec<Task>) -> Vec<Partials> {
        let answer = |task: &Task| {
            if let Work::CrossProducts(_) = task.work() {
                task.variants()
                    .iter()
                    .for_each(|&variant| _ = self.evaluated.entry(variant).or_default());
            }
            if let Work::Evaluate(points) = task.work() {
                let shared = points.iter().map(|at| at.coefficients[self.own_columns..].to_vec());
                // A site may ask for one point twice, with and without the series.
                for (&variant, point) in BTreeMap::from_iter(task.variants().iter().zip(shared)) {
                    self.evaluated.entry(variant).or_default().push(point);
                }
            }
            let chunk = self.store.read(task.chunk(), task.variants()).unwrap();
            cofit_kernels::run(&chunk, &[(&self.prepared, task)], &mut self.scratch).unwrap()
        };
        tasks.iter().flat_map(answer).collect()
    }
}
