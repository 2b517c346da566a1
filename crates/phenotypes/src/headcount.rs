//! The first round of a scan, which settles its family and whether it is of enough people.
//!
//! A rare label can make a stratum of one person. If a scan of one then failed otherwise than a
//! scan of nobody, that would tell whether this person has a value in some other column. So both
//! end here, alike, before anything else is made to depend on who is analysed.

use cofit_core::defence::Defence;
use cofit_core::{Analysis, DisclosureThresholds, Family, SecureSum};

use crate::ModelError;
use crate::levels::MIN_PEOPLE;
use crate::records::Records;

/// Totals over the sites.
pub(crate) struct Headcount {
    /// Too few have the trait, the covariates and the stratum's label.
    pub is_too_small: bool,
    /// Some have the label that marks males, but too few.
    pub has_few_males: bool,
    /// Whether every outcome is 0 or 1, and whether every one is 0, 1, 2 or -9.
    codings: [bool; 2],
}

impl Headcount {
    /// Opens only capped counts, and how many sites have an outcome outside each coding.
    pub async fn take(
        records: &Records,
        analysis: &Analysis,
        rules: &DisclosureThresholds,
        sum: &mut impl SecureSum,
    ) -> Self {
        let is_on = rules.min_difference > 0 && Defence::Headcount.is_enabled();
        let least = if is_on { MIN_PEOPLE } else { 0 };
        let people = records.complete.iter().filter(|&&is| is).take(least).count();
        let males = records.male.iter().flatten().filter(|&&is| is == 1.0).take(least).count();
        let is_outside = |coding: &[f64]| {
            analysis.family != Some(Family::Linear)
                && records.outcome.iter().any(|y| !y.is_nan() && !coding.contains(y))
        };
        let outside = [is_outside(&[0.0, 1.0]), is_outside(&[0.0, 1.0, 2.0, -9.0])];
        let mine = [people as i64, males as i64, outside[0].into(), outside[1].into()];
        let totals = sum.sum_i64(mine.into()).await;
        let total = |at: usize| totals.get(at).copied().unwrap_or(0);
        Self {
            is_too_small: total(0) < least as i64,
            has_few_males: (1..least as i64).contains(&total(1)),
            codings: [total(2) == 0, total(3) == 0],
        }
    }

    pub fn family(&self, analysis: &Analysis) -> Result<Family, ModelError> {
        match (analysis.family, self.codings) {
            (Some(Family::Linear), _) => Ok(Family::Linear),
            (_, [true, _]) => Ok(Family::Logistic),
            (_, [_, true]) => Err(ModelError::PlinkCoding(analysis.phenotype.clone())),
            (None, _) => Ok(Family::Linear),
            _ => Err(ModelError::NotBinary(analysis.phenotype.clone())),
        }
    }
}
