//! Looks for signs that a file shares people with another input, or has the trait on another scale.
//!
//! Neither can be proved from estimates, so these give notices. They use evenly spaced common variants.

use std::io;

use super::{InputRow, MetaAnalysis};

/// The most variants that are read. In a genome they are 150 kb apart.
const MAX_SAMPLED_VARIANTS: u32 = 20_000;
/// The variants are cut into this many runs, whose means are nearly independent despite linkage.
const RUNS: usize = 25;
const MIN_RUN_VARIANTS: usize = 8;
/// A squared Z counts for at most this, so that true differences hide no overlap. It lowers the mean by 0.5%.
const MAX_SQUARED_Z: f64 = 9.0;
/// Overlap is suspected if the mean is below this, and that many standard errors below one. The values are choices.
const MAX_SUSPECT_MEAN: f64 = 0.9;
const MIN_SUSPECT_SHORTFALL: f64 = 5.0;
/// A mean below this is of nearly the same people, since no genomic control explains it.
const MAX_COPY_MEAN: f64 = 0.1;
/// The most that two cohorts' residual deviations may differ by without a notice. It is a choice.
const MAX_SCALE_RATIO: f64 = 2.0;

impl MetaAnalysis {
    /// Returns a notice for each file whose estimates do not fit the others'.
    ///
    /// # Errors
    ///
    /// Fails if a file nearly copies another input, or if a temporary file cannot be read.
    pub fn doubts(&self) -> io::Result<Vec<String>> {
        let step = self.list.len().div_ceil(MAX_SAMPLED_VARIANTS).max(1);
        let (mut samples, mut notices) = (Vec::<Vec<_>>::new(), Vec::new());
        for input in self.inputs.iter().filter(|_| self.scans < self.inputs.len()) {
            let variants = (0..self.list.len()).step_by(step as usize);
            samples.push(variants.map(|variant| input.row(variant)).collect::<io::Result<_>>()?);
        }
        for (place, sample) in samples.iter().enumerate().skip(self.scans) {
            let label = &self.inputs[place].label;
            for (other, earlier) in self.inputs.iter().zip(&samples[..place]) {
                let mean = deflation(sample, earlier);
                if mean.is_some_and(|mean| mean < MAX_COPY_MEAN) {
                    return Err(io::Error::other(format!(
                        "{label} has nearly the estimates of {}, so its people would count twice; leave one out",
                        other.label
                    )));
                }
                notices.extend(mean.map(|mean| {
                    format!(
                        "{label} seems to share people with {}: their differences have {:.0}% of the \
                         variance that disjoint people give. If so, the combined p-values are too \
                         small. Genomic control in the file also lowers that share",
                        other.label,
                        100.0 * mean
                    )
                }));
            }
            match (scale(sample), scale(&samples[0])) {
                (Some(own), Some(other)) if self.is_linear && (own / other).max(other / own) > MAX_SCALE_RATIO => {
                    notices.push(format!(
                        "the trait's deviation in {label} seems {:.2} times that in {}; if its unit or \
                         transformation differs, the combined rows are wrong",
                        own / other,
                        self.inputs[0].label
                    ));
                }
                // That scale is at least 2 for a log odds ratio, and at most a half for a 0/1 trait.
                (Some(own), _) if !self.is_linear && own < 1.0 => notices.push(format!(
                    "{label} has standard errors too small for log odds ratios; if it is a linear fit, \
                     as by BOLT-LMM, convert it first"
                )),
                _ => {}
            }
        }
        Ok(notices)
    }
}

fn is_usable(row: &InputRow) -> bool {
    row.effect().is_some() && (row.frequency.is_nan() || (0.05..0.95).contains(&row.frequency))
}

/// Returns the mean squared Z of two inputs' differences, if it is clearly below one. Shared people lower it,
/// and effects that are shared or differ cannot (Chen et al. 2017, Eur J Hum Genet 25:137).
fn deflation(one: &[InputRow], other: &[InputRow]) -> Option<f64> {
    let pairs = one.iter().zip(other).filter(|(a, b)| is_usable(a) && is_usable(b));
    let squares = pairs.map(|(a, b)| ((a.beta - b.beta) / a.se.hypot(b.se)).powi(2));
    let squares = Vec::from_iter(squares.map(|square| square.min(MAX_SQUARED_Z)));
    let length = Some(squares.len() / RUNS).filter(|&length| length >= MIN_RUN_VARIANTS)?;
    let mean_of = |values: &[f64]| values.iter().sum::<f64>() / values.len() as f64;
    let means = Vec::from_iter(squares.chunks_exact(length).map(mean_of));
    let (mean, count) = (mean_of(&means), means.len() as f64);
    let variance = means.iter().map(|it| (it - mean).powi(2)).sum::<f64>() / (count - 1.0) / count;
    (mean < MAX_SUSPECT_MEAN && 1.0 - mean > MIN_SUSPECT_SHORTFALL * variance.sqrt())
        .then_some(mean)
}

/// Returns the median of SE × √(2 N f (1 − f)), which for a linear fit is the residuals' deviation.
fn scale(rows: &[InputRow]) -> Option<f64> {
    let of_row =
        |it: &InputRow| it.se * (2.0 * it.people * it.frequency * (1.0 - it.frequency)).sqrt();
    let scales = rows.iter().filter(|row| is_usable(row)).map(of_row);
    let mut scales = Vec::from_iter(scales.filter(|scale| *scale > 0.0));
    scales.sort_unstable_by(f64::total_cmp);
    (scales.len() >= RUNS).then(|| scales[scales.len() / 2])
}
