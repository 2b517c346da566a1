//! Computes the sums directly from their definitions: in float64, one variant at a time, over all
//! samples. The tests use these kernels as a check on the tiled ones.

pub(crate) mod expansion;
mod sums;

use cofit_genotypes::{Chunk, Dosages, StoreError};
use cofit_regression::{Design, DosageCounts, DosageRegression, Partials, SiteBasis, Task, Work};

/// Computes the sums that `task` asks for. The design has one of the `regressions` for each group of samples.
pub(crate) fn answer(
    chunk: &Chunk,
    design: &Design,
    regressions: &[DosageRegression],
    task: &Task,
) -> Result<Partials, StoreError> {
    let variants = TaskVariants { chunk, design, task };
    Ok(match task.work() {
        Work::Count { group, .. } => Partials::Counts(variants.map(|_, dosages| {
            let samples = (0..design.analysed.len()).filter(|&sample| design.analysed[sample]);
            let listed = samples.zip(dosages.iter().copied());
            let variation = regressions[*group as usize].variation_of(f64::NAN, listed);
            DosageCounts { variation, ..sums::count(design, *group, dosages) }
        })?),
        Work::CountParts { .. }
        | Work::SumCodes(_)
        | Work::EvaluateCox(_)
        | Work::CountWeightless => {
            unreachable!("all engines share this work")
        }
        Work::CrossProducts(genotypes) => Partials::CrossProducts(
            variants.map(|at, dosages| sums::cross_products(design, &genotypes[at], dosages))?,
        ),
        Work::Expand(_) | Work::ExpandAt(_) => {
            Partials::Expansions(expansion::answer(chunk, design, &SiteBasis::new(design), task)?)
        }
        Work::Evaluate(points) => Partials::Evaluations(
            variants.map(|at, dosages| sums::evaluate(design, &points[at], dosages))?,
        ),
    })
}

struct TaskVariants<'a> {
    chunk: &'a Chunk,
    design: &'a Design,
    task: &'a Task,
}

impl TaskVariants<'_> {
    /// Calls `kernel` with each variant's index in the task and its analysed samples' dosages.
    fn map<T>(&self, mut kernel: impl FnMut(usize, &mut [f64]) -> T) -> Result<Vec<T>, StoreError> {
        let (mut decoded, mut dosages) = (Dosages::default(), Vec::new());
        let one = |(at, &variant)| {
            self.chunk.decode(variant, &mut decoded)?;
            decoded.to_f64(&mut dosages);
            let mut analysed = self.design.analysed.iter();
            dosages.retain(|_| analysed.next() == Some(&true));
            Ok(kernel(at, &mut dosages))
        };
        self.task.variants().iter().enumerate().map(one).collect()
    }
}
