//! Answers the Newton-Raphson tasks of a Cox model.

mod light;
#[cfg(test)]
mod tests;
mod tiles;

use cofit_genotypes::{Dosages, SimdLevel};
use cofit_regression::linalg::{PackedTriangle, add_scaled};
use cofit_regression::{CoxDesign, CoxPoint, Design, Evaluation, Partials, Work};

use self::light::{LANES, LightBuffers, LightRound};
use self::tiles::Tiles;
use crate::simd::dispatch;
use crate::{ChunkTask, KernelError};

/// A Cox model's design. Each vector has an entry for each analysed sample.
pub(crate) struct CoxRows {
    design: CoxDesign,
    /// The index in the store.
    samples: Vec<u32>,
    /// The factor of the dosage: a half for a hemizygous male, and otherwise one.
    scales: Vec<f64>,
    /// The same samples, for light rounds.
    tiles: Tiles,
    /// The information on the columns at the null fit.
    null_information: PackedTriangle,
}

/// One thread's buffers.
#[derive(Default)]
pub(crate) struct CoxBuffers {
    decoded: [Dosages; LANES],
    vectors: LightBuffers,
}

impl CoxRows {
    /// Prepares a design that is whole.
    pub(crate) fn new(design: CoxDesign, logistic: &Design) -> Self {
        let halved = logistic.males.as_ref().map(|males| &*males.indicator);
        Self::from_parts(design, &logistic.analysed, halved)
    }

    fn from_parts(design: CoxDesign, analysed: &[bool], halved: Option<&[f64]>) -> Self {
        let CoxDesign { outcome, columns, .. } = &design;
        let (count, no_changes) = (outcome.len(), vec![0.0; columns.len()]);
        let samples = Vec::from_iter((0..).zip(analysed).filter_map(|(at, is)| is.then_some(at)));
        let scales =
            Vec::from_iter((0..count).map(|at| halved.map_or(1.0, |is| 1.0 - 0.5 * is[at])));
        Self {
            tiles: Tiles::new(&design, &samples, &scales),
            samples,
            scales,
            null_information: design.evaluate(columns, &no_changes).information,
            design,
        }
    }

    /// Computes all sums from their definitions. `columns` is a copy of the design's.
    fn full_round(
        &self,
        columns: &mut Vec<Vec<f64>>,
        point: &CoxPoint,
        decoded: &Dosages,
    ) -> Evaluation {
        let (mut dosages, mean) = (Vec::new(), point.genotype.fill);
        decoded.to_f64(&mut dosages);
        let centred = |(&sample, scale): (&u32, &f64)| {
            let dosage = dosages[sample as usize];
            scale * if dosage.is_nan() { mean } else { dosage } - mean
        };
        let mut genotype = Vec::from_iter(self.samples.iter().zip(&self.scales).map(centred));
        for (column, factor) in columns.iter().zip(&point.genotype.projection_coefficients).skip(1)
        {
            add_scaled(&mut genotype, -factor, column);
        }
        columns.push(genotype);
        let sums = self.design.evaluate(columns, &point.coefficients);
        columns.pop();
        sums
    }
}

impl ChunkTask<'_> {
    /// Returns the design and the points, if the task is a round of Cox regression.
    pub(crate) fn cox_points(&self) -> Option<(&CoxRows, &[CoxPoint])> {
        let Work::EvaluateCox(points) = self.task.work() else { return None };
        Some((self.design.cox.as_ref()?, points))
    }
}

/// Answers a task that has been checked, and that has [points](ChunkTask::cox_points).
pub(crate) fn answer(task: &ChunkTask, buffers: &mut CoxBuffers) -> Result<Partials, KernelError> {
    let (rows, points) = task.cox_points().ok_or(KernelError::Malformed)?;
    let (variants, CoxBuffers { decoded, vectors }) = (task.task.variants(), buffers);
    let (light, full): (Vec<_>, Vec<_>) = (0..points.len()).partition(|&at| !points[at].is_full);
    let mut replies = Vec::with_capacity(points.len());
    for places in light.chunks(LANES) {
        for (&at, decoded) in places.iter().zip(&mut *decoded) {
            task.chunk.decode(variants[at], decoded)?;
        }
        let variants = &Vec::from_iter(places.iter().map(|&at| &points[at]).zip(&*decoded));
        let level = task.design.level().unwrap_or(SimdLevel::Portable);
        replies.extend(places.iter().zip(dispatch(level, LightRound { rows, variants, vectors })));
    }
    let mut columns = if full.is_empty() { Vec::new() } else { rows.design.columns.clone() };
    for at in &full {
        task.chunk.decode(variants[*at], &mut decoded[0])?;
        replies.push((at, rows.full_round(&mut columns, &points[*at], &decoded[0])));
    }
    replies.sort_by_key(|(at, _)| **at);
    Ok(Partials::Evaluations(replies.into_iter().map(|(_, sums)| sums).collect()))
}
