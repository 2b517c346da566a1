//! Looks for signs that a file shares people with another input, or has its effects on another scale or reversed.
//!
//! Overlap and scale are judged at evenly spaced common variants among those that the inputs have, which may be a
//! small part of the list.

use std::io;

use cofit_core::ModelKind;

use super::arithmetic::median;
use super::hits::SharedLoci;
use super::{Input, InputRow, MetaAnalysis};

/// The most variants that are read. In a genome they are 150 kb apart.
const MAX_SAMPLED_VARIANTS: usize = 20_000;
/// How many rows of an input are read at a time.
const BLOCK_VARIANTS: u32 = 1 << 16;
/// With too few variants for runs, a file is a copy if at least so many have the same effect and standard error,
/// within this share of the standard error. The values are choices.
const MIN_COPIED_VARIANTS: usize = 3;
const MAX_COPY_DIFFERENCE: f64 = 0.02;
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
/// The most that two cohorts' residual deviations may differ by, unless their effects agree. It is a choice.
const MAX_SCALE_RATIO: f64 = 2.0;
/// Derived: the deviation is at least 2 for a log odds ratio, 1 for a log hazard ratio, and at most a half for a
/// linear fit of a 0/1 trait.
const MIN_RATIO_SCALE: f64 = 0.7;
const MIN_SCALE_VARIANTS: usize = 3;
/// A file without p-values is misread if, in some run, the variants at which it differs from a scan outnumber the
/// others by this many. In a genome, that takes 6 Mb. The value is a choice.
const MIN_DIFFERING_EXCESS: usize = 40;

impl MetaAnalysis {
    /// Returns a notice for each file whose estimates do not fit the others'.
    ///
    /// # Errors
    ///
    /// Fails if a file nearly copies another input, if its signs or its scale are systematically not the scans', or
    /// if a temporary file cannot be read.
    pub fn doubts(&self) -> io::Result<Vec<String>> {
        let (mut usable, mut notices) = (Vec::new(), Vec::new());
        for input in self.inputs.iter().filter(|_| self.scans < self.inputs.len()) {
            usable.push(usable_variants(input, self.list.len())?);
        }
        let mut scans_scales = Vec::new();
        for (input, own) in self.inputs.iter().zip(&usable).take(self.scans) {
            scans_scales.extend(scale(&sample(input, own, own)?));
        }
        let files = usable.iter().enumerate().skip(self.scans);
        for ((place, own), loci) in files.zip(self.shared_loci()?) {
            let (input, label) = (&self.inputs[place], &self.inputs[place].label);
            for (other, theirs) in self.inputs.iter().zip(&usable[..place]) {
                let [sample, earlier] = [input, other].map(|it| sample(it, own, theirs));
                let (sample, earlier) = (sample?, earlier?);
                let mean = deflation(&sample, &earlier);
                if mean.is_some_and(|mean| mean < MAX_COPY_MEAN) || are_copies(&sample, &earlier) {
                    return Err(io::Error::other(format!(
                        "{label} has nearly the estimates of {}, so its people would count twice; leave one out",
                        other.label
                    )));
                }
                if input.is_unchecked
                    && !other.is_unchecked
                    && differ_throughout_a_run(&sample, &earlier)
                {
                    return Err(io::Error::other(format!(
                        "{label}: over a long run, most of its effects differ from those of {}; check that \
                         BETA holds no ratios or Z scores, and give it a column P if it is right",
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
            let own_scale = scale(&sample(input, own, own)?);
            for verdict in [loci.check_signs(), self.check_scale(own_scale, &scans_scales, &loci)] {
                let labelled = |finding| format!("{label}: {finding}");
                notices.extend(verdict.map_err(|it| io::Error::other(labelled(it)))?.map(labelled));
            }
        }
        Ok(notices)
    }

    /// Fails if a file with this `own` [`scale`] has another than the scans, and returns a notice if that is open.
    fn check_scale(
        &self,
        own: Option<f64>,
        of_scans: &[f64],
        loci: &SharedLoci,
    ) -> Result<Option<String>, String> {
        let is_linear = self.model == ModelKind::Linear;
        let advice = if is_linear {
            "convert BETA and SE to the scans' unit and transformation"
        } else {
            "if it is a linear fit, as by BOLT-LMM, convert BETA and SE to log odds ratios"
        };
        let factor = |ratio: f64| ratio.max(ratio.recip());
        let ratios = own.into_iter().flat_map(|own| of_scans.iter().map(move |it| own / it));
        let nearest = ratios.min_by(|a, b| factor(*a).total_cmp(&factor(*b)));
        // This is the fault that the standard errors show, if they can show one.
        let by_errors = if is_linear {
            nearest.map(|ratio| {
                (factor(ratio) > MAX_SCALE_RATIO).then(|| {
                    format!("the trait's deviation seems {ratio:.3} times that in the scans")
                })
            })
        } else {
            let fault = "its standard errors are too small for log odds ratios";
            own.map(|own| (own < MIN_RATIO_SCALE).then(|| fault.into()))
        };
        let by_effects = loci.median_ratio().map(|ratio| {
            format!("where both have an effect, its own is typically {ratio:.3} times the scans'")
        });
        match (by_errors, by_effects) {
            _ if loci.show_same_scale() => Ok(None),
            (Some(Some(fault)), _) => Err(format!("{fault}; {advice}, or correct its N")),
            (None, Some(fault)) if loci.show_other_scale() => Err(format!(
                "{fault}; {advice}, or give it a column N if the cohorts truly differ so"
            )),
            (Some(None), finding) => Ok(finding.filter(|_| loci.show_other_scale())),
            (None, finding) => Ok(Some(format!(
                "its scale is unchecked, since that needs a column N and common variants, or three loci{}",
                finding.map(|it| format!("; {it}")).unwrap_or_default()
            ))),
        }
    }
}

fn is_usable(row: &InputRow) -> bool {
    row.effect().is_some() && (row.frequency.is_nan() || (0.05..0.95).contains(&row.frequency))
}

/// Returns a bit for each of the list's variants, which is set if `input` has a usable row.
fn usable_variants(input: &Input, variants: u32) -> io::Result<Vec<u64>> {
    let mut words = Vec::new();
    for start in (0..variants).step_by(BLOCK_VARIANTS as usize) {
        let rows = input.read(start..variants.min(start.saturating_add(BLOCK_VARIANTS)))?;
        let word = |rows: &[InputRow]| {
            rows.iter().rfold(0, |word, row| word << 1 | u64::from(is_usable(row)))
        };
        words.extend(rows.chunks(64).map(word));
    }
    Ok(words)
}

/// Returns the rows of `input` at evenly spaced variants among those that are set in both `one` and `other`.
fn sample(input: &Input, one: &[u64], other: &[u64]) -> io::Result<Vec<InputRow>> {
    let words = one.iter().zip(other).map(|(a, b)| a & b);
    let count: usize = words.clone().map(|word| word.count_ones() as usize).sum();
    let set_in = |(word, place): (u64, u32)| {
        (0..64).filter(move |bit| word >> bit & 1 == 1).map(move |bit| 64 * place + bit)
    };
    let variants =
        words.zip(0..).flat_map(set_in).step_by(count.div_ceil(MAX_SAMPLED_VARIANTS).max(1));
    variants.map(|variant| input.row(variant)).collect()
}

fn are_copies(one: &[InputRow], other: &[InputRow]) -> bool {
    let is_same = |(a, b): (&InputRow, &InputRow)| {
        (a.beta - b.beta).abs().max((a.se - b.se).abs()) <= MAX_COPY_DIFFERENCE * a.se
    };
    one.len() >= MIN_COPIED_VARIANTS && one.iter().zip(other).all(is_same)
}

fn differ_throughout_a_run(one: &[InputRow], other: &[InputRow]) -> bool {
    let mut excess = 0_usize;
    one.iter().zip(other).any(|(a, b)| {
        let differs = squared_difference(a, b) > MAX_SQUARED_Z;
        excess = if differs { excess + 1 } else { excess.saturating_sub(1) };
        excess >= MIN_DIFFERING_EXCESS
    })
}

/// Returns the squared Z of two rows' difference.
fn squared_difference(one: &InputRow, other: &InputRow) -> f64 {
    ((one.beta - other.beta) / one.se.hypot(other.se)).powi(2)
}

/// Returns the mean squared Z of two inputs' differences, if it is clearly below one. Shared people lower it,
/// and effects that are shared or differ cannot (Chen et al. 2017, Eur J Hum Genet 25:137).
fn deflation(one: &[InputRow], other: &[InputRow]) -> Option<f64> {
    let pairs = one.iter().zip(other);
    let squares = pairs.map(|(a, b)| squared_difference(a, b));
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
    median(rows.iter().map(of_row), MIN_SCALE_VARIANTS)
}
