//! Adds up the dosages of variants that are stored as floats, without any rounding.

use cofit_genotypes::Dosages;
use cofit_regression::{CodeSum, Partials, SampleGroup};

use crate::{ChunkTask, KernelError};

/// Answers a task that asks for [`Work::SumCodes`](cofit_regression::Work::SumCodes). Few rows need it, so all
/// engines share this plain loop.
pub(crate) fn answer(one: &ChunkTask) -> Result<Partials, KernelError> {
    let limits = one.design.carrier_limits.as_ref().ok_or(KernelError::Malformed)?;
    let analysed = limits.of(SampleGroup::All).included();
    let (mut decoded, mut dosages, mut sums) = (Dosages::default(), Vec::new(), Vec::new());
    for &variant in one.task.variants() {
        one.chunk.decode(variant, &mut decoded)?;
        decoded.to_f64(&mut dosages);
        let called = dosages.iter().zip(analysed).filter(|(dosage, is)| **is && !dosage.is_nan());
        sums.push(CodeSum::of_floats(called.map(|(&dosage, _)| dosage)));
    }
    Ok(Partials::CodeSums(sums))
}
