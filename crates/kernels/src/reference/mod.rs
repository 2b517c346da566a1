//! The sums as they are defined: in float64, one variant at a time, visiting everybody.

mod light;
mod sums;

use cofit_genotypes::{Chunk, Dosages, StoreError};
use cofit_regression::{Design, DosageCounts, Partials, Task, Work};

pub(crate) fn answer(chunk: &Chunk, design: &Design, task: &Task) -> Result<Partials, StoreError> {
    let variants = Variants { chunk, design, task };
    let origin = |at: usize| f64::from(chunk.major_homozygote(task.variants()[at]));
    Ok(match task.work() {
        Work::Count => Partials::Counts(variants.map(|_, dosages| DosageCounts::of(dosages))?),
        Work::CountMales => {
            Partials::Counts(variants.map(|_, dosages| sums::count_males(design, dosages))?)
        }
        Work::NullStats { .. } => Partials::NullStats(
            variants.map(|at, dosages| light::survey(design, origin(at), dosages))?,
        ),
        Work::CrossProducts(genotypes) => Partials::CrossProducts(
            variants.map(|at, dosages| sums::multiply(design, &genotypes[at], dosages))?,
        ),
        Work::DerivativesAtNull(genotypes) => Partials::Derivatives(
            variants.map(|at, dosages| light::expand(design, &genotypes[at], dosages))?,
        ),
        Work::DerivativesAt(probes) => Partials::Derivatives(
            variants.map(|at, dosages| light::probe(design, &probes[at], dosages))?,
        ),
        Work::Evaluate(points) => Partials::Evaluations(
            variants.map(|at, dosages| sums::evaluate(design, &points[at], dosages))?,
        ),
    })
}

struct Variants<'a> {
    chunk: &'a Chunk,
    design: &'a Design,
    task: &'a Task,
}

impl Variants<'_> {
    /// CallStats `kernel` with each variant's place in the task and its analysed people's dosages.
    fn map<T>(&self, kernel: impl Fn(usize, &mut [f64]) -> T) -> Result<Vec<T>, StoreError> {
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
