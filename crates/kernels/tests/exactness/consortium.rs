//! Runs a cohort's scans at all of its sites, through [`fit_group`], real stores and the real kernels.

use std::collections::BTreeSet;

use cofit_core::sum::{LocalSum, local_sums};
use cofit_core::{
    Analysis, CHUNK_VARIANTS, Digest, DisclosureThresholds, Row, SecureSum, Segment, VariantIndex,
};
use cofit_genotypes::{Shard, Store, StoreWriter};
use cofit_kernels::{ChunkTask, Engine, PreparedDesign, Scratch, run_fused};
use cofit_regression::{
    Ancestry, Design, GroupMember, GroupWorkers, IterationBudget, NullFitError, Partials,
    ShareRule, SiteModel, Task, Work, fit_group, fit_null, leave_out_separated,
};
use futures::executor::block_on;
use futures::future::join_all;
use tempfile::TempDir;

use crate::cohort::{CHROMOSOME, Cohort, Scan};

/// A cohort whose null models have been fitted.
pub(crate) struct Consortium {
    sites: Vec<Site>,
    thresholds: DisclosureThresholds,
    /// The scans that have a null model, as indices into the cohort's. The methods number these from zero.
    pub scans: Vec<usize>,
}

struct Site {
    _folder: TempDir,
    store: Store,
    models: Vec<SiteModel>,
}

/// Every site's worker, which keeps its designs and buffers from one batch to the next.
pub(crate) struct Workers(Vec<(Vec<PreparedDesign>, Vec<Scratch>)>);

/// All that a batch gave or showed.
#[derive(Default)]
pub(crate) struct Batch {
    /// The rows of each member of the group.
    pub rows: Vec<Vec<Row>>,
    /// The words that were opened, in order.
    pub totals: Vec<i64>,
    /// The words that each site uploaded.
    pub uploads: Vec<Vec<i64>>,
    /// The bits of the sites' weights and of their totals, which each batch of a scan adds again.
    pub weights: BTreeSet<u64>,
    /// Each site's tasks, each with its scan and the digest of its reply.
    pub tasks: Vec<Vec<(usize, Task, Digest)>>,
}

impl Batch {
    /// Returns the variants of a scan for which any site's worker was given work of some kind.
    pub(crate) fn variants_with(&self, scan: usize, is_kind: fn(&Work) -> bool) -> BTreeSet<u32> {
        let tasks = self.tasks.iter().flatten().filter(|it| it.0 == scan && is_kind(it.1.work()));
        tasks.flat_map(|(_, task, _)| task.variants().iter().copied()).collect()
    }
}

impl Consortium {
    /// Writes the stores and fits the null models. If `withholds` is false, every variant is fitted.
    pub(crate) fn new(cohort: &Cohort, withholds: bool) -> Self {
        let mut sites = Vec::from_iter((0..cohort.sites.len()).map(|site| Site::new(cohort, site)));
        let mut scans = Vec::new();
        for (number, scan) in cohort.scans.iter().enumerate() {
            let sums = local_sums(sites.len()).into_iter();
            let models = block_on(join_all(sums.map(|sum| model_at(cohort, scan, withholds, sum))));
            let Ok(models) = Result::<Vec<_>, _>::from_iter(models) else { continue };
            for (site, model) in sites.iter_mut().zip(models) {
                site.models.push(model);
            }
            scans.push(number);
        }
        let mut thresholds = DisclosureThresholds::default();
        thresholds.min_carriers *= u32::from(withholds);
        Self { sites, thresholds, scans }
    }

    /// Says for each person of the cohort whether a scan analyses them.
    pub(crate) fn analysed(&self, scan: usize) -> Vec<bool> {
        self.sites.iter().flat_map(|site| site.models[scan].design().analysed.clone()).collect()
    }

    pub(crate) fn workers(&self, engine: Engine, threads: usize) -> Workers {
        self.workers_after(|_| {}, engine, threads)
    }

    /// Returns workers that take every scan for a huge one, and so round its columns most coarsely.
    pub(crate) fn coarse_workers(&self, engine: Engine, threads: usize) -> Workers {
        self.workers_after(
            |design| {
                design.pooled.unit_se = 0.0;
                if design.family.is_quantitative() {
                    design.pooled.samples = 1e9;
                }
            },
            engine,
            threads,
        )
    }

    /// Returns workers that round every scan's columns most finely.
    pub(crate) fn fine_workers(&self, engine: Engine, threads: usize) -> Workers {
        self.workers_after(|design| design.pooled.unit_se = 1e9, engine, threads)
    }

    fn workers_after(&self, edit: fn(&mut Design), engine: Engine, threads: usize) -> Workers {
        let prepare = |model: &SiteModel| {
            let sent = postcard::to_stdvec(model.design()).unwrap();
            let mut design = postcard::from_bytes(&sent).unwrap();
            edit(&mut design);
            PreparedDesign::with_engine(engine, design)
        };
        let worker = |site: &Site| {
            let buffers = (0..threads).map(|_| Scratch::default()).collect();
            (site.models.iter().map(prepare).collect(), buffers)
        };
        Workers(self.sites.iter().map(worker).collect())
    }

    /// Returns the reference kernel's answer to one site's task.
    pub(crate) fn reference(&self, site: usize, scan: usize, task: &Task) -> Partials {
        let Site { store, models, .. } = &self.sites[site];
        let design = PreparedDesign::with_engine(Engine::Reference, models[scan].design().clone());
        let chunk = store.read(task.chunk(), task.variants()).unwrap();
        cofit_kernels::run(&chunk, &[(&design, task)], &mut Scratch::default()).unwrap().remove(0)
    }

    /// Fits a group, which lists scans with their variants.
    pub(crate) fn fit(
        &self,
        group: &[(usize, &[VariantIndex])],
        budget: IterationBudget,
        workers: &mut Workers,
    ) -> Batch {
        let at_site = async |((site, worker), sum): ((&Site, &mut (_, _)), LocalSum)| {
            let member = |&(scan, variants)| GroupMember { model: &site.models[scan], variants };
            let members: Vec<GroupMember> = group.iter().map(member).collect();
            let mut sum =
                RecordedSum { sum, uploads: Vec::new(), totals: Vec::new(), weights: Vec::new() };
            let (designs, buffers): &mut (Vec<_>, Vec<_>) = worker;
            let scans = group.iter().map(|&(scan, _)| scan).collect();
            let mut worker =
                Worker { store: &site.store, designs, buffers, scans, log: Vec::new() };
            let rows = fit_group(&members, &self.thresholds, budget, &mut sum, &mut worker).await;
            let fitted = rows.expect("no site's sums are out of range").into_iter();
            (Vec::from_iter(fitted.map(|batch| batch.rows)), sum, worker.log)
        };
        let sites = self.sites.iter().zip(&mut workers.0).zip(local_sums(self.sites.len()));
        let mut batch = Batch::default();
        for (rows, sum, log) in block_on(join_all(sites.map(at_site))) {
            assert!(batch.rows.is_empty() || batch.rows == rows, "the sites disagree");
            (batch.rows, batch.totals) = (rows, sum.totals);
            batch.uploads.push(sum.uploads);
            batch.weights.extend(sum.weights.into_iter().map(f64::to_bits));
            batch.tasks.push(log);
        }
        batch
    }
}

impl Site {
    fn new(cohort: &Cohort, site: usize) -> Self {
        let (folder, people) = (tempfile::tempdir().unwrap(), &cohort.sites[site]);
        let ids = people.clone().map(|person| person.to_string()).collect();
        let count = cohort.variants.len() as u32;
        let writer =
            StoreWriter::create(folder.path(), Digest::default(), count, ids, Shard::WHOLE)
                .unwrap();
        for (chunk, variants) in (0..).zip(cohort.variants.chunks(CHUNK_VARIANTS as usize)) {
            writer.put_chunk(chunk, variants.iter().map(|it| it.record(people.clone()))).unwrap();
        }
        writer.finish().unwrap();
        Self { store: Store::open(folder.path()).unwrap(), _folder: folder, models: Vec::new() }
    }
}

async fn model_at(
    cohort: &Cohort,
    scan: &Scan,
    withholds: bool,
    mut sum: LocalSum,
) -> Result<SiteModel, NullFitError> {
    let people = &cohort.sites[sum.site_index()];
    let mut columns = scan.columns(people.clone());
    leave_out_separated(&mut columns);
    let null = loop {
        match fit_null(&columns, &mut sum).await {
            Err(NullFitError::Separated(separation)) => separation.leave_out(&mut columns),
            fitted => break fitted?,
        }
    };
    let null = null.with_options(&Analysis { firth: scan.firth, ..Analysis::default() });
    let variants = 0..cohort.variants.len() as u32;
    let segment = Segment { variants, chromosome: CHROMOSOME, hemizygous: true };
    let null = null.for_segment(&segment, &columns, &mut sum).await?;
    let secret = Digest::of("a test's secret", &sum.site_index());
    let dither_key = Digest::of("a test's dither key", &(secret, &null));
    let rule = withholds.then(|| ShareRule::new(&columns, true, secret, None));
    let components = scan.ancestry.iter().map(|all| all[people.clone()].to_vec());
    let is_male = |all: &Vec<f64>| all[people.clone()].iter().map(|&male| male == 1.0).collect();
    let halved = scan.male.as_ref().map(is_male);
    let ancestry = Ancestry::new(secret, vec![true; people.len()], components, halved);
    Ok(SiteModel::with_ancestry(&null, &columns, ancestry.into())
        .with_dither_key(dither_key)
        .with_share_rule(rule))
}

struct Worker<'a> {
    store: &'a Store,
    designs: &'a [PreparedDesign],
    /// One for each thread.
    buffers: &'a mut [Scratch],
    /// The scan of each member of the group.
    scans: Vec<usize>,
    log: Vec<(usize, Task, Digest)>,
}

impl GroupWorkers for Worker<'_> {
    async fn run(&mut self, tasks: Vec<(usize, Task)>) -> Vec<Partials> {
        let read =
            |(_, task): &(usize, Task)| self.store.read(task.chunk(), task.variants()).unwrap();
        let chunks = Vec::from_iter(tasks.iter().map(read));
        let work = Vec::from_iter(tasks.iter().zip(&chunks).map(|((member, task), chunk)| {
            ChunkTask { chunk, design: &self.designs[self.scans[*member]], task }
        }));
        let shares = work.chunks(work.len().div_ceil(self.buffers.len()).max(1));
        let replies: Vec<Partials> = match &mut *self.buffers {
            [only] => run_fused(&work, only).unwrap(),
            buffers => std::thread::scope(|threads| {
                let spawn =
                    |(share, buffer)| threads.spawn(move || run_fused(share, buffer).unwrap());
                let running = Vec::from_iter(shares.zip(buffers).map(spawn));
                running.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
            }),
        };
        for ((member, task), reply) in tasks.iter().zip(&replies) {
            self.log.push((self.scans[*member], task.clone(), Digest::of("a reply", reply)));
        }
        replies
    }
}

struct RecordedSum {
    sum: LocalSum,
    uploads: Vec<i64>,
    totals: Vec<i64>,
    weights: Vec<f64>,
}

impl SecureSum for RecordedSum {
    fn site_count(&self) -> usize {
        self.sum.site_count()
    }

    fn site_index(&self) -> usize {
        self.sum.site_index()
    }

    async fn sum_i64(&mut self, mine: Vec<i64>) -> Vec<i64> {
        self.uploads.extend(&mine);
        let totals = self.sum.sum_i64(mine).await;
        self.totals.extend(&totals);
        totals
    }

    async fn sum_f64(&mut self, mine: Vec<f64>) -> Vec<f64> {
        self.weights.extend(&mine);
        let totals = self.sum.sum_f64(mine).await;
        self.weights.extend(&totals);
        totals
    }
}
