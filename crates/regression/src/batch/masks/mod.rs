//! Fits burden masks, each of which is the sum of some variants that the scan has fitted.
//!
//! A fit uses the trait only through its products with the columns, and a mask's product is the sum of its
//! units'. So a mask needs no carrier filter, **provided that each unit is filled as in its own fit.** What a mask
//! adds are the products between its units, to which [`pairs`] applies. `journal/gene-tests.md` has the reasons.
//!
//! The kernels assume dosages up to 2. So masks take the exact rounds, and [`sums`] answers their tasks.

mod pairs;
mod sums;

use cofit_core::{CallStats, Columns, Estimate, Outcome, SecureSum};

pub use self::pairs::UnitPairs;
pub use self::sums::NonCarrierSums;
use self::sums::{DesignRows, MaskSums};
use super::calls::GenotypeColumn;
use super::model::Model;
use super::{BatchContext, BatchError, IterationBudget, WeightlessPeople, weightless};
use crate::linalg::compensated_total;
use crate::{Design, DosageCounts, GenotypeCoding, NullModel, SiteModel};

/// One site's people under one null model, which must not be Cox's or have conditioning variants.
pub struct MaskModel {
    model: SiteModel,
    rows: DesignRows,
    /// The place of each of the store's samples among the analysed ones, if it has one.
    places: Vec<Option<u32>>,
}

/// A sum of filled and centred units.
#[derive(Clone, Default)]
pub struct MaskColumn {
    /// The place and the value before centring of each analysed person whose value is not zero, in order.
    listed: Vec<(u32, f64)>,
    /// What centring takes from everybody.
    centre: f64,
    /// The sum of the units' pooled means.
    mean: f64,
    /// A public bound on the column's pooled length.
    length: f64,
    has_carrier: bool,
}

impl MaskColumn {
    /// Adds up some `units`.
    pub fn sum_of<'a>(units: impl Iterator<Item = &'a Self>) -> Self {
        let mut sum = Self::default();
        for unit in units {
            sum.listed.extend(&unit.listed);
            sum.centre += unit.centre;
            sum.mean += unit.mean;
            sum.length += unit.length;
            sum.has_carrier |= unit.has_carrier;
        }
        sum.listed.sort_by_key(|it| it.0);
        sum.listed.dedup_by(|later, kept| {
            kept.1 += if later.0 == kept.0 { later.1 } else { 0.0 };
            later.0 == kept.0
        });
        sum.listed.shrink_to_fit();
        sum
    }

    /// Returns whether one of this site's analysed people has half an allele of some unit.
    pub fn has_carrier(&self) -> bool {
        self.has_carrier
    }

    /// Returns the memory that the column takes.
    pub fn size_bytes(&self) -> usize {
        size_of_val(&self.listed[..])
    }
}

impl MaskModel {
    /// Prepares the fits. `columns` must be the ones that `null` was fitted to.
    pub fn new(null: &NullModel, columns: &Columns, weightless: Option<WeightlessPeople>) -> Self {
        let mut model = SiteModel::new(null, columns).with_weightless(weightless);
        model.takes_shared_pass = false;
        let mut next = 0..;
        let places =
            model.design().analysed.iter().map(|&is| if is { next.next() } else { None }).collect();
        Self { rows: DesignRows::new(model.design()), model, places }
    }

    /// Returns the design, from which the [`NonCarrierSums`] must come.
    pub fn design(&self) -> &Design {
        self.model.design()
    }

    /// Returns the column of one unit. `listed` has each of the store's samples whose dosage is not zero, with NaN if
    /// it is missing, unless all are. `calls` are those of the unit's row, unrounded.
    pub fn unit(&self, listed: Option<&[(u32, f64)]>, calls: CallStats) -> MaskColumn {
        let (design, mean) = (self.design(), 2.0 * calls.alt_frequency);
        let samples = design.outcome.len();
        let mut listed: Vec<_> = match listed {
            Some(all) => {
                all.iter().filter_map(|it| Some((self.places[it.0 as usize]?, it.1))).collect()
            }
            None if design.site_intercepts => Vec::new(),
            None => (0..samples as u32).map(|place| (place, f64::NAN)).collect(),
        };
        let dosages = Vec::from_iter(listed.iter().map(|it| it.1).filter(|it| !it.is_nan()));
        let own_calls = samples - (listed.len() - dosages.len());
        let fill = match design.site_intercepts {
            true => compensated_total(&dosages) / own_calls.max(1) as f64,
            false => mean,
        };
        listed.iter_mut().filter(|it| it.1.is_nan()).for_each(|it| it.1 = fill);
        listed.retain(|it| it.1 != 0.0);
        let (people, called) = (f64::from(self.model.counted_people()), f64::from(calls.samples));
        // These are the bounds of `pool_dosages`, with a margin for a coarse mean.
        let (mut length, mut centre) = ((called * (mean * (2.0 - mean) + 1e-6) + 1.0).sqrt(), fill);
        if let Some(males) = &design.males {
            listed.iter_mut().for_each(|it| it.1 *= 1.0 - 0.5 * males.indicator[it.0 as usize]);
            centre *= 1.0 - 0.5 * males.share;
            length += 0.5 * (2.0 * mean * called + 4.0 * (people - called) + 1.0).sqrt();
        }
        MaskColumn {
            listed,
            centre,
            mean,
            length,
            has_carrier: dosages.iter().any(|&it| it >= 0.5),
        }
    }

    /// Returns each mask's estimate, if it has one. Every site calls this at once and gets the same.
    ///
    /// # Errors
    ///
    /// Fails if a sum is out of range, or a total is malformed.
    ///
    /// # Cancel safety
    ///
    /// Dropping the future leaves `sum` out of step with the other sites.
    pub async fn fit(
        &self,
        masks: &[MaskColumn],
        non_carriers: &mut impl NonCarrierSums,
        sum: &mut impl SecureSum,
    ) -> Result<Vec<Option<Estimate>>, BatchError> {
        let (model, design) = (&self.model, self.design());
        let samples = model.null.sample_count();
        let column = |(variant, mask): (u32, &MaskColumn)| GenotypeColumn {
            variant,
            calls: CallStats { samples, alt_frequency: 0.5 * mask.mean.min(1.0), info: None },
            counted_calls: model.counted_people(),
            weightless: Default::default(),
            mean: mask.mean.min(1.0),
            genotype: GenotypeCoding::centred(mask.centre),
            has_own_fill: false,
            fill_squares: 0.0,
            own: DosageCounts::default(),
            fill_error: 0.0,
            length: mask.length,
            cancelled: 0.0,
            is_exact: false,
        };
        let mut columns = Vec::from_iter((0..).zip(masks).map(column));
        let workers = &mut MaskSums { design, rows: &self.rows, masks, non_carriers };
        let (mut context, mut rows) = (BatchContext { model, sum, workers }, Vec::new());
        if model.weightless.is_some() {
            // A projection would open a sum of squares over the people with weight alone.
            columns = weightless::clear_of_collinearity(&mut context, &mut columns).await?;
        }
        let budget = IterationBudget::UntilConverged;
        model.fit.fit_columns(&mut context, columns, budget, &mut rows).await?;
        let mut estimates = vec![None; masks.len()];
        for row in rows {
            if let Outcome::Fitted(_, estimate) = row.outcome {
                estimates[row.variant as usize] = Some(estimate);
            }
        }
        Ok(estimates)
    }
}
