//! The first round of a scan, which decides its family and whether it has enough samples.
//!
//! A rare label can select a stratum of one participant. If a scan of one participant failed in a
//! different way than a scan of none, the error would reveal whether that participant has a value
//! in some other column. So both fail here with the same error, before anything else depends on who
//! is analysed.

use cofit_core::defence::Defence;
use cofit_core::{Analysis, DisclosureThresholds, Family, SecureSum};

use crate::ModelError;
use crate::limits::MIN_SAMPLES;
use crate::records::SampleRecords;

/// The conclusions from the first round's totals.
pub(crate) struct SampleCounts {
    /// Whether too few samples have the trait, the covariates and the stratum's label.
    pub is_too_small: bool,
    /// Whether some samples have the label that marks males, but too few.
    pub has_few_males: bool,
    /// Whether every outcome is 0 or 1, and whether every one is 0, 1, 2 or -9.
    codings: [bool; 2],
}

impl SampleCounts {
    /// Runs the round. It reveals only sums of capped counts, and how many sites have an outcome
    /// outside each coding.
    pub(crate) async fn pooled(
        records: &SampleRecords,
        analysis: &Analysis,
        thresholds: &DisclosureThresholds,
        sum: &mut impl SecureSum,
    ) -> Self {
        let is_on = thresholds.min_difference > 0 && Defence::MinSampleCount.is_enabled();
        let minimum = if is_on { MIN_SAMPLES } else { 0 };
        let samples = records.complete.iter().filter(|&&is| is).take(minimum).count();
        let males = records.male.iter().flatten().filter(|&&is| is == 1.0).take(minimum).count();
        let is_outside = |coding: &[f64]| {
            analysis.family != Some(Family::Linear)
                && records.outcome.iter().any(|y| !y.is_nan() && !coding.contains(y))
        };
        let outside = [is_outside(&[0.0, 1.0]), is_outside(&[0.0, 1.0, 2.0, -9.0])];
        let mine = [samples as i64, males as i64, outside[0].into(), outside[1].into()];
        let totals = sum.sum_i64(mine.into()).await;
        let total = |at: usize| totals.get(at).copied().unwrap_or(0);
        Self {
            is_too_small: total(0) < minimum as i64,
            has_few_males: (1..minimum as i64).contains(&total(1)),
            codings: [total(2) == 0, total(3) == 0],
        }
    }

    /// Returns the family that the analysis asks for, or else the one that the trait's values
    /// imply.
    pub(crate) fn family(&self, analysis: &Analysis) -> Result<Family, ModelError> {
        match (analysis.family, self.codings) {
            (Some(Family::Linear), _) => Ok(Family::Linear),
            (_, [true, _]) => Ok(Family::Logistic),
            (_, [_, true]) => Err(ModelError::PlinkCoding(analysis.phenotype.clone())),
            (None, _) => Ok(Family::Linear),
            _ => Err(ModelError::NotBinary(analysis.phenotype.clone())),
        }
    }
}
