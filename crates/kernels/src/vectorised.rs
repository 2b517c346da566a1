//! Holds a design in the layouts of the vectorised kernels, and hands each task to the right one.

use std::sync::Arc;

use cofit_genotypes::{Chunk, SimdLevel};
use cofit_regression::{Design, Expansions, Partials, SiteBasis, Task, Work};

use crate::carriers::CarrierLimits;
use crate::first_read::{
    Buffers, CountTask, CountedSamples, FirstReadColumns, FirstReadTask, FirstReads, FirstReply,
    Preparation,
};
use crate::simd::register::with_registers;
use crate::tiled::{self, DesignRows, ExpansionTask, SampleBlock, TiledTask};

/// One thread's buffers for decoded dosages, which are reused from one call to the next.
#[derive(Default)]
pub struct Scratch {
    blocks: Vec<SampleBlock>,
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
        let count = |it| CountedSamples::new(it, &design.ancestry, ends_in_ancestry);
        let counted = limits.regressions(design).into_iter().map(count).collect();
        (Self { rows, counted, columns }, limits)
    }

    /// Returns the memory that the rows and columns take.
    pub(crate) fn memory_bytes(&self) -> usize {
        let counted: usize = self.counted.iter().map(CountedSamples::memory_bytes).sum();
        self.rows.memory_bytes()
            + counted
            + self.columns.as_ref().map_or(0, FirstReadColumns::memory_bytes)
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
                counts.push(CountTask { chunk, variants, samples, enough, scan });
            }
            Work::Expand(points) => {
                let columns = design.rows.columns();
                reads.push(FirstReadTask { chunk, scan: scan?, columns, variants, points });
            }
            Work::ExpandAt(_) => {}
            _ => others.push(TiledTask { chunk, design: &design.rows, task }),
        }
    }
    let work = FirstReads { counts: &counts, reads: &reads, buffers: &mut scratch.first_read };
    let (counts, reads) = with_registers(level, work)?;
    let (mut counts, mut reads) = (counts.into_iter(), reads.into_iter());
    let mut others = match others.is_empty() {
        true => Vec::new().into_iter(),
        false => tiled::answer(level, &others, &mut scratch.blocks)?.into_iter(),
    };
    let (mut replies, mut unread) = (Vec::new(), Vec::new());
    for &(_, design, task) in tasks {
        replies.push(match task.work() {
            Work::Count { .. } => Partials::Counts(counts.next()?),
            Work::Expand(_) => {
                let FirstReply { expansions, is_read } = reads.next()?;
                unread.push(Vec::from_iter((0..is_read.len()).filter(|&row| !is_read[row])));
                Partials::Expansions(expansions)
            }
            Work::ExpandAt(points) => {
                unread.push(Vec::from_iter(0..points.rows()));
                Partials::Expansions(Expansions::zeros(points.rows(), design.rows.columns()))
            }
            _ => others.next()?,
        });
    }
    let (mut unread, mut unfinished) = (unread.into_iter(), Vec::new());
    for (&(chunk, design, task), reply) in tasks.iter().zip(&mut replies) {
        if let Partials::Expansions(reply) = reply {
            let (rows, wanted) = (design.columns.as_ref().map(|_| &*design.rows)?, unread.next()?);
            unfinished.push(ExpansionTask { chunk, rows, task, wanted, reply });
        }
    }
    if !unfinished.is_empty() {
        tiled::complete_expansions(level, &mut unfinished, &mut scratch.blocks)?;
    }
    Some(replies)
}
