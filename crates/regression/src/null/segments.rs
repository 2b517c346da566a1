//! Null models for stretches of the genome with their own offset, or their own coding of males.

use cofit_core::{Columns, Family, SecureSum, Segment};
use serde::{Deserialize, Serialize};

use super::{NullFitError, NullModel, add, fit_with};
use crate::linalg::total;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Offset {
    pub chromosome: u8,
    /// What one unit of the offset is on the scale of the linear predictor.
    pub unit: f64,
}

impl NullModel {
    /// The model for one segment, where this is the model for the rest of the genome.
    pub async fn for_segment(
        &self,
        segment: &Segment,
        columns: &Columns,
        sum: &mut impl SecureSum,
    ) -> Result<Self, NullFitError> {
        let mut null = if columns.offsets.contains_key(&segment.chromosome) {
            let offset = Offset { chromosome: segment.chromosome, unit: self.offset_unit() };
            let Self { shortcuts, firth, info, .. } = *self;
            Self { shortcuts, firth, info, ..fit_with(columns, Some(offset), sum).await? }
        } else {
            self.clone()
        };
        if let Some(male) = columns.male.as_ref().filter(|_| segment.hemizygous) {
            null.male_share = Some(add(sum, vec![total(male)]).await[0] / f64::from(self.people));
        }
        Ok(null)
    }

    /// REGENIE predicts a quantitative trait's residual on the covariates, scaled to unit variance.
    fn offset_unit(&self) -> f64 {
        let freedom = f64::from(self.people - self.rank() + 1);
        match self.family {
            Family::Logistic => 1.0,
            Family::Linear => self.outcome_scale.spread * (self.loss / freedom).sqrt(),
        }
    }
}
