//! Adds up the dosages of the samples that count in `N` without weight in the fit.

use cofit_genotypes::Dosages;
use cofit_regression::{Partials, WeightlessSums};

use crate::{ChunkTask, KernelError};

/// Answers a task that asks for [`Work::CountWeightless`](cofit_regression::Work::CountWeightless). Such samples are
/// at small sites or in small batches, so all engines share this plain loop.
pub(crate) fn answer(one: &ChunkTask) -> Result<Partials, KernelError> {
    let (mut decoded, mut dosages, mut all) = (Dosages::default(), Vec::new(), Vec::new());
    for &variant in one.task.variants() {
        one.chunk.decode(variant, &mut decoded)?;
        decoded.to_f64(&mut dosages);
        let mut sums = WeightlessSums::default();
        for sample in &one.design.weightless {
            let dosage = dosages.get(sample.index as usize).ok_or(KernelError::Malformed)?;
            sums.add(*dosage, sample.is_case);
        }
        all.push(sums);
    }
    Ok(Partials::Weightless(all))
}
