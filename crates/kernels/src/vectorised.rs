//! Holds a design in the layouts of the vectorised kernels, and hands each task to the right one.

use std::sync::Arc;

use cofit_genotypes::{Chunk, SimdLevel};
use cofit_regression::{
    Centring, Design, Expansions, PackedExpansions, Partials, SampleGroup, SiteBasis, Task, Work,
};

use crate::carriers::CarrierLimits;
use crate::first_read::{
    Buffers, CountTask, CountedSamples, FirstReadColumns, FirstReadTask, FirstReads, FirstReply,
    Preparation,
};
use crate::simd::register::with_registers;
use crate::tiled::{self, DesignRows, ExpansionTask, Spares, SparseTask, TiledTask};

/// One thread's buffers for decoded dosages, which are reused from one call to the next.
#[derive(Default)]
pub struct Scratch {
    tiled: Spares,
    first_read: Buffers,
    pub(crate) cox: crate::cox::CoxBuffers,
}

/// A design in the layouts of the vectorised kernels.
pub(crate) struct VectorLayouts {
    pub rows: Arc<DesignRows>,
    /// The analysed samples, and then the males and the females if the males' dosages are halved.
    counted: Vec<CountedSamples>,
    /// This is `None` if the scan does not use the shared pass at this site.
    pub columns: Option<FirstReadColumns>,
}

impl VectorLayouts {
    /// Prepares a design that is whole, together with its limits, which share its rows.
    pub(crate) fn new(level: SimdLevel, design: &Design) -> (Self, CarrierLimits) {
        let basis = (design.basis_columns > 0).then(|| SiteBasis::new(design));
        let basis = basis.filter(|basis| !basis.columns.is_empty());
        let rows = Arc::new(DesignRows::new(design, basis.as_ref()));
        let columns = basis.map(|it| with_registers(level, Preparation(design, &it, rows.clone())));
        let covariates = rows.site_covariates(design);
        let ends_in_ancestry = covariates.is_some() && rows.shared_sources() > 0;
        let limits = CarrierLimits::new(design, covariates);
        let count = |(group, regression)| {
            let scan = columns.as_ref().filter(|_| group == SampleGroup::All as usize);
            CountedSamples::new(regression, &design.ancestry, ends_in_ancestry, scan)
        };
        let counted = limits.regressions(design).into_iter().enumerate().map(count).collect();
        (Self { rows, counted, columns }, limits)
    }
}

/// A task that suits its design.
pub(crate) type VectorTask<'a> = (&'a Chunk, &'a VectorLayouts, &'a Task);

/// Answers tasks on the same samples, in order. Returns `None` if a record does not decode.
pub(crate) fn answer(
    level: SimdLevel,
    tasks: &[VectorTask],
    scratch: &mut Scratch,
) -> Option<Vec<Partials>> {
    let (mut counts, mut reads, mut others) = (Vec::new(), Vec::new(), Vec::new());
    for &(chunk, design, task) in tasks {
        let (variants, scan) = (task.variants(), design.columns.as_ref());
        match task.work() {
            &Work::Count { group, enough } => {
                let samples = &design.counted[group as usize];
                let counts_all = group == SampleGroup::All;
                counts.push(CountTask { chunk, variants, samples, enough, counts_all, scan });
            }
            Work::Expand(points) => {
                let own_columns = task.own_columns();
                reads.push(FirstReadTask { chunk, scan: scan?, own_columns, variants, points });
            }
            Work::ExpandAt(_) => {}
            _ => others.push(TiledTask { chunk, design: &design.rows, task }),
        }
    }
    let work = FirstReads { counts: &counts, reads: &reads, buffers: &mut scratch.first_read };
    let (counts, reads) = with_registers(level, work)?;
    let (mut counts, mut reads) =
        (counts.into_iter(), expand(level, tasks, reads, scratch)?.into_iter());
    let mut others = match others.is_empty() {
        true => Vec::new().into_iter(),
        false => tiled::answer(level, &others, &mut scratch.tiled)?.into_iter(),
    };
    let reply = |&(.., task): &VectorTask| match task.work() {
        Work::Count { .. } => counts.next().map(Partials::Counts),
        Work::Expand(_) | Work::ExpandAt(_) => reads.next(),
        _ => others.next(),
    };
    tasks.iter().map(reply).collect()
}

/// Answers those of the `tasks` that ask for expansions, given what the planes have found for each first read.
fn expand(
    level: SimdLevel,
    tasks: &[VectorTask],
    mut first_reads: Vec<FirstReply>,
    Scratch { tiled: spares, first_read: Buffers { packer, .. }, .. }: &mut Scratch,
) -> Option<Vec<Partials>> {
    let is_first = |task: &Task| matches!(task.work(), Work::Expand(_));
    let firsts = tasks.iter().filter(|it| is_first(it.2)).zip(&mut first_reads);
    let mut sparse = Vec::from_iter(firsts.map(|(&(chunk, design, task), reply)| SparseTask {
        chunk,
        rows: &design.rows,
        task,
        is_read: &mut reply.is_read,
    }));
    if !sparse.is_empty() {
        let parts = tiled::expand_sparse(level, &mut sparse, (packer, spares))?;
        first_reads.iter_mut().zip(parts).for_each(|(reply, part)| reply.parts.extend(part));
    }

    // Each task comes with the rows that are still wanted, and with any others.
    let (mut first_reads, mut all) = (first_reads.into_iter(), Vec::new());
    for &(chunk, design, task) in tasks {
        let (wanted, parts) = match task.work() {
            Work::Expand(_) => {
                let FirstReply { parts, is_read } = first_reads.next()?;
                (Vec::from_iter((0..is_read.len()).filter(|&row| !is_read[row])), Some(parts))
            }
            Work::ExpandAt(points) => (Vec::from_iter(0..points.rows()), None),
            _ => continue,
        };
        let rows = design.columns.as_ref().map(|_| &*design.rows)?;
        let reply = Expansions::zeros(wanted.len(), rows.columns());
        all.push((ExpansionTask { chunk, rows, task, wanted, reply }, parts));
    }
    let (mut unfinished, parts): (Vec<_>, Vec<_>) = all.into_iter().unzip();
    if unfinished.iter().any(|task| !task.wanted.is_empty()) {
        tiled::complete_expansions(level, &mut unfinished, spares)?;
    }
    let finish = |(ExpansionTask { rows, task, wanted, reply, .. }, parts): (_, Option<Vec<_>>)| {
        let Some(mut parts) = parts else { return Partials::Expansions(reply) };
        parts.extend((!wanted.is_empty()).then(|| packer.pack(&reply, task, &wanted)));
        let centring = Centring::new(&rows.summary, rows.male_share);
        Partials::Packed(PackedExpansions::join(rows.columns(), centring, parts))
    };
    Some(unfinished.into_iter().zip(parts).map(finish).collect())
}
