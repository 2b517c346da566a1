//! Null models for segments of the genome that have their own offset or their own coding of males.

use cofit_core::{Columns, Family, SecureSum, Segment};
use serde::{Deserialize, Serialize};

use super::combinations::CountingShares;
use super::sharing::offset_voters;
use super::{AnalysedData, NullFitError, NullModel, add, fit_with};
use crate::linalg::total;

/// Selects the offset column of one chromosome, such as REGENIE's leave-one-chromosome-out
/// prediction.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ChromosomeOffset {
    pub chromosome: u8,
    /// The factor that converts the offset to the scale of the linear predictor.
    pub unit: f64,
}

impl NullModel {
    /// Returns the null model for one segment, given that `self` is the model for the rest of the
    /// genome.
    ///
    /// # Errors
    ///
    /// Returns a [`NullFitError`] if the model cannot be fitted with the segment's offset.
    ///
    /// # Cancel safety
    ///
    /// Dropping the future leaves `sum` out of step with the other sites, so it must not be used
    /// again.
    pub async fn for_segment(
        &self,
        segment: &Segment,
        columns: &Columns,
        sum: &mut impl SecureSum,
    ) -> Result<Self, NullFitError> {
        self.fit_segment(segment, columns, None, sum).await
    }

    /// Is like [`Self::for_segment`], but also tests that the offsets, and what they leave, are shared. This
    /// site `consents` if it allows results that are nearly its own.
    ///
    /// # Errors
    ///
    /// Also fails as [`fit_null_if_shared`](super::fit_null_if_shared) does.
    pub async fn for_segment_if_shared(
        &self,
        segment: &Segment,
        columns: &Columns,
        consents: bool,
        sum: &mut impl SecureSum,
    ) -> Result<Self, NullFitError> {
        self.fit_segment(segment, columns, Some(consents), sum).await
    }

    /// Applies the tests only if it is told whether this site `consents`.
    async fn fit_segment(
        &self,
        segment: &Segment,
        columns: &Columns,
        consents: Option<bool>,
        sum: &mut impl SecureSum,
    ) -> Result<Self, NullFitError> {
        let mut null = if columns.offsets.contains_key(&segment.chromosome) {
            let offset =
                ChromosomeOffset { chromosome: segment.chromosome, unit: self.offset_unit() };
            let Self { firth, test, info, .. } = *self;
            let mut partly_shared = self.partly_shared.clone();
            if let Some(consents) = consents {
                partly_shared
                    .extend(offset_voters(self, segment.chromosome, columns, consents, sum).await?);
            }
            let data = AnalysedData::of(columns, Some(offset));
            let (fitted, at_site) = fit_with(&data, Some(offset), sum).await?;
            if consents.is_some() {
                let counting = CountingShares::pool(self, columns, sum).await;
                counting.test(&fitted, at_site, &data, sum).await?;
            }
            let shortcuts = self.shortcuts && fitted.shortcuts;
            Self { shortcuts, firth, test, info, partly_shared, ..fitted }
        } else {
            self.clone()
        };
        if let Some(male) = columns.male.as_ref().filter(|_| segment.hemizygous) {
            null.male_share = Some(add(sum, vec![total(male)]).await[0] / f64::from(self.samples));
        }
        Ok(null)
    }

    /// Returns the unit of REGENIE's predictions. For a quantitative trait, REGENIE predicts the
    /// residual on the covariates, scaled to unit variance.
    pub(super) fn offset_unit(&self) -> f64 {
        let freedom = f64::from(self.samples - self.rank() + 1);
        match self.family {
            Family::Logistic => 1.0,
            Family::Linear => self.outcome_scale.spread * (self.loss / freedom).sqrt(),
        }
    }
}
