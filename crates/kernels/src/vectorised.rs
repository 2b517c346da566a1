//! Holds a design in the layouts of the vectorised kernels, and hands each task to the right one.

use std::ptr;
use std::sync::Arc;

use cofit_genotypes::{Chunk, SimdLevel};
use cofit_regression::{Design, Expansions, Partials, SiteBasis, Task, Work};

use crate::carriers::CarrierLimits;
use crate::first_read::{
    Buffers, CountTask, CountedSamples, Counting, FirstReadColumns, FirstReadTask, FirstReads,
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
        let limits = CarrierLimits::new(design, rows.site_covariates(design));
        let counted = limits.regressions(design).into_iter().map(CountedSamples::new).collect();
        (Self { rows, counted, columns }, limits)
    }

    fn is_linear(&self) -> bool {
        matches!(self.columns, Some(FirstReadColumns::Linear(_)))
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
    let (mut counts, mut others) = (Vec::new(), Vec::new());
    let (mut linear_reads, mut logistic_reads) = (Vec::new(), Vec::new());
    for &(chunk, design, task) in tasks {
        let (variants, scan) = (task.variants(), design.columns.as_ref());
        match task.work() {
            &Work::Count { group, enough } => counts.push((chunk, design, variants, group, enough)),
            Work::Expand(points) => {
                let columns = design.rows.columns();
                let reads =
                    if design.is_linear() { &mut linear_reads } else { &mut logistic_reads };
                let is_counted = tasks.iter().any(|other| {
                    ptr::eq(other.1, design) && matches!(other.2.work(), Work::Count { .. })
                });
                let counted = match &design.counted[..] {
                    [analysed] if is_counted => Some(analysed),
                    _ => None,
                };
                reads.push(FirstReadTask { chunk, scan: scan?, columns, variants, points, counted })
            }
            Work::ExpandAt(_) => {}
            _ => others.push(TiledTask { chunk, design: &design.rows, task }),
        }
    }
    let buffers = &mut scratch.first_read;
    // A linear read gives the counts their calls, and the counts give a logistic read its regressions.
    let linear_replies = with_registers(level, FirstReads(&linear_reads, buffers))?;
    let counts =
        Vec::from_iter(counts.into_iter().map(|(chunk, design, variants, group, enough)| {
            let samples = &design.counted[group as usize];
            let (mut scan, mut beside) = (None, None);
            match &design.columns {
                Some(FirstReadColumns::Logistic(columns)) => scan = Some(columns),
                Some(columns) => {
                    let mut reads = linear_reads.iter().zip(&linear_replies);
                    beside =
                        reads.find(|(it, _)| ptr::eq(it.chunk, chunk) && ptr::eq(it.scan, columns));
                }
                None => {}
            }
            let known = |variant| {
                beside.and_then(|(read, reply)| {
                    reply.calls[read.variants.binary_search(variant).ok()?]
                })
            };
            CountTask {
                chunk,
                variants,
                samples,
                enough,
                scan,
                known: variants.iter().map(known).collect(),
            }
        }));
    let mut counts = with_registers(level, Counting(&counts, buffers))?.into_iter();
    let mut logistic = with_registers(level, FirstReads(&logistic_reads, buffers))?.into_iter();
    let mut linear = linear_replies.into_iter();
    let mut others = match others.is_empty() {
        true => Vec::new().into_iter(),
        false => tiled::answer(level, &others, &mut scratch.blocks)?.into_iter(),
    };
    let (mut replies, mut unread) = (Vec::new(), Vec::new());
    for &(_, design, task) in tasks {
        replies.push(match task.work() {
            Work::Count { .. } => Partials::Counts(counts.next()?),
            Work::Expand(_) => {
                let reply = if design.is_linear() { linear.next()? } else { logistic.next()? };
                unread.push(reply.unread);
                Partials::Expansions(reply.expansions)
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
