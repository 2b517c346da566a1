//! Holds a design in the layouts of the vectorised kernels, and hands each task to the right one.

use cofit_genotypes::{Chunk, SimdLevel};
use cofit_regression::{Design, Expansions, Partials, SampleGroup, SiteBasis, Task, Work};

use crate::first_read::{
    Buffers, CountTask, CountedSamples, Counting, FirstReadTask, FirstReads, FirstReply,
    Preparation, ScanColumns,
};
use crate::reference;
use crate::simd::register::with_registers;
use crate::tiled::{self, RowMajorDesign, SampleBlock, TiledTask};

/// One thread's buffers for decoded dosages, which are reused from one call to the next.
#[derive(Default)]
pub struct Scratch {
    blocks: Vec<SampleBlock>,
    first_read: Buffers,
}

/// A design in the layouts of the vectorised kernels.
pub(crate) struct VectorLayouts {
    rows: RowMajorDesign,
    /// The analysed samples, and then the males and the females if the males' dosages are halved.
    counted: Vec<CountedSamples>,
    /// This is `None` if the scan does not use the shared pass at this site.
    columns: Option<ScanColumns>,
    /// The design and its basis, from which the reference kernel gives the other expansions.
    plain: (Design, SiteBasis),
}

impl VectorLayouts {
    /// Prepares a design that is whole.
    pub(crate) fn new(level: SimdLevel, design: Design) -> Self {
        let mut counted = vec![CountedSamples::new(&design.analysed)];
        if let Some(males) = &design.males {
            counted.extend([1.0, 0.0].map(|sex| {
                let mut sexes = males.indicator.iter();
                let chosen = design.analysed.iter().map(|&is| is && sexes.next() == Some(&sex));
                CountedSamples::new(&Vec::from_iter(chosen))
            }));
        }
        let basis = SiteBasis::new(&design);
        let columns = (design.basis_columns > 0 && !basis.columns.is_empty())
            .then(|| with_registers(level, Preparation(&design, &basis)));
        Self { rows: RowMajorDesign::new(&design), counted, columns, plain: (design, basis) }
    }

    /// Returns the memory that the first read's columns take.
    pub(crate) fn column_bytes(&self) -> usize {
        self.columns.as_ref().map_or(0, ScanColumns::memory_bytes)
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
    let (mut counts, mut first_reads, mut others) = (Vec::new(), Vec::new(), Vec::new());
    for &(chunk, design, task) in tasks {
        let (variants, scan) = (task.variants(), design.columns.as_ref());
        match task.work() {
            &Work::Count { group, enough } => {
                let samples = &design.counted[match group {
                    SampleGroup::All => 0,
                    SampleGroup::Males => 1,
                    SampleGroup::Females => 2,
                }];
                counts.push(CountTask { chunk, variants, samples, enough, scan });
            }
            Work::Expand(points) => {
                first_reads.push(FirstReadTask { chunk, scan: scan?, variants, points })
            }
            Work::ExpandAt(_) => {}
            _ => others.push(TiledTask { chunk, design: &design.rows, task }),
        }
    }
    let buffers = &mut scratch.first_read;
    let mut counts = with_registers(level, Counting(&counts, buffers))?.into_iter();
    let mut first_reads = with_registers(level, FirstReads(&first_reads, buffers))?.into_iter();
    let mut others = match others.is_empty() {
        true => Vec::new().into_iter(),
        false => tiled::answer(level, &others, &mut scratch.blocks)?.into_iter(),
    };
    let reply = |&(chunk, design, task): &VectorTask| match task.work() {
        Work::Count { .. } => counts.next().map(Partials::Counts),
        Work::Expand(points) => {
            let FirstReply { mut expansions, unread } = first_reads.next()?;
            let variants = unread.iter().map(|&row| task.variants()[row]).collect();
            let work = Work::Expand(unread.iter().map(|&row| points[row]).collect());
            let rest = plainly(chunk, design, &Task::new(variants, work))?;
            unread
                .iter()
                .enumerate()
                .for_each(|(from, &row)| expansions.copy_row(row, &rest, from));
            Some(Partials::Expansions(expansions))
        }
        Work::ExpandAt(_) => plainly(chunk, design, task).map(Partials::Expansions),
        _ => others.next(),
    };
    tasks.iter().map(reply).collect()
}

fn plainly(chunk: &Chunk, design: &VectorLayouts, task: &Task) -> Option<Expansions> {
    reference::expansion::answer(chunk, &design.plain.0, &design.plain.1, task).ok()
}
