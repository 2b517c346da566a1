//! Fits burden masks, each of which is the sum of some variants that the scan has fitted.
//!
//! A fit uses the trait only through its products with the columns, and a mask's product is the sum of its
//! units'. So a mask needs no gate, **provided that each unit is filled as in its own fit.**
//! `journal/gene-tests.md` has the reasons.
//!
//! The kernels assume dosages up to 2. So masks take the exact rounds, and their sums are computed here.

use cofit_core::{CallStats, Columns, Estimate, Outcome, SecureSum};

use super::calls::GenotypeColumn;
use super::model::Model;
use super::{BatchContext, BatchError, IterationBudget, WeightlessPeople, weightless};
use crate::linalg::{add_combination, add_scaled, dot, dots, gram_and_dots};
use crate::logistic::LogisticTerms;
use crate::{
    CrossProducts, Design, DosageCounts, Evaluation, GenotypeCoding, NewtonPoint, NullModel,
    Partials, SiteModel, Task, Work, Workers,
};

/// One site's people under one null model, which must not be Cox's or have conditioning variants.
pub struct MaskModel(SiteModel);

/// A sum of filled and centred units.
#[derive(Clone, Default)]
pub struct MaskColumn {
    /// Each analysed person's value.
    values: Vec<f64>,
    /// The sum of the units' pooled means.
    mean: f64,
    /// A public bound on the column's pooled length.
    length: f64,
}

impl MaskColumn {
    /// Adds another unit.
    pub fn add(&mut self, unit: &Self) {
        self.values.resize(unit.values.len(), 0.0);
        add_scaled(&mut self.values, 1.0, &unit.values);
        self.mean += unit.mean;
        self.length += unit.length;
    }
}

impl MaskModel {
    /// Prepares the fits. `columns` must be the ones that `null` was fitted to.
    pub fn new(null: &NullModel, columns: &Columns, weightless: Option<WeightlessPeople>) -> Self {
        Self(SiteModel::new(&null.clone().without_shortcuts(), columns).with_weightless(weightless))
    }

    /// Returns the column of one unit, given a dosage or NaN for each sample of the store, and the unrounded
    /// `calls` of its row.
    pub fn unit(&self, mut dosages: Vec<f64>, calls: CallStats) -> MaskColumn {
        let (design, mean) = (self.0.design(), 2.0 * calls.alt_frequency);
        let mut analysed = design.analysed.iter();
        dosages.retain(|_| analysed.next() == Some(&true));
        dosages.resize(design.outcome.len(), f64::NAN);
        let fill = match design.site_intercepts {
            true => DosageCounts::of(&mut dosages.clone()).mean(),
            false => mean,
        };
        dosages.iter_mut().for_each(|it| *it = if it.is_nan() { 0.0 } else { *it - fill });
        let (people, called) = (f64::from(self.0.counted_people()), f64::from(calls.samples));
        // These are the bounds of `pool_dosages`, with a margin for a coarse mean.
        let mut length = (called * (mean * (2.0 - mean) + 1e-6) + 1.0).sqrt();
        if let Some(males) = &design.males {
            for (centred, male) in dosages.iter_mut().zip(&males.indicator) {
                *centred -= 0.5 * (male * *centred + (male - males.share) * fill);
            }
            length += 0.5 * (2.0 * mean * called + 4.0 * (people - called) + 1.0).sqrt();
        }
        MaskColumn { values: dosages, mean, length }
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
        sum: &mut impl SecureSum,
    ) -> Result<Vec<Option<Estimate>>, BatchError> {
        let (model, design) = (&self.0, self.0.design());
        let samples = model.null.sample_count();
        let column = |(variant, mask): (u32, &MaskColumn)| GenotypeColumn {
            variant,
            calls: CallStats { samples, alt_frequency: 0.5 * mask.mean.min(1.0), info: None },
            counted_calls: model.counted_people(),
            weightless: Default::default(),
            mean: mask.mean.min(1.0),
            genotype: GenotypeCoding::centred(0.0),
            has_own_fill: false,
            fill_squares: 0.0,
            own: DosageCounts::default(),
            fill_error: 0.0,
            length: mask.length,
            cancelled: 0.0,
            is_exact: false,
        };
        let mut columns = Vec::from_iter((0..).zip(masks).map(column));
        let workers = &mut MaskSums { design, masks, columns: design.columns.clone() };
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

/// Answers the exact rounds' tasks, in which a variant is the place of a mask.
struct MaskSums<'a> {
    design: &'a Design,
    masks: &'a [MaskColumn],
    /// The design's columns, to which an evaluation adds its mask for a moment.
    columns: Vec<Vec<f64>>,
}

impl MaskSums<'_> {
    fn column(&self, mask: u32, coding: &GenotypeCoding) -> Vec<f64> {
        let mut values = self.masks[mask as usize].values.clone();
        let factors = Vec::from_iter(coding.projection_coefficients.iter().map(|it| -it));
        add_combination(&mut values, &factors, &self.columns[..factors.len()]);
        values
    }

    fn cross_products(&self, mask: u32, coding: &GenotypeCoding) -> CrossProducts {
        let column = self.column(mask, coding);
        CrossProducts {
            with_columns: dots(&self.columns, &column),
            with_outcome: dot(&self.design.outcome, &column),
            with_itself: dot(&column, &column),
        }
    }

    fn evaluate(&mut self, mask: u32, point: &NewtonPoint) -> Evaluation {
        self.columns.push(self.column(mask, &point.genotype));
        let (mut predictor, outcome) = (self.design.predictor.clone(), &self.design.outcome);
        add_combination(&mut predictor, &point.coefficients, &self.columns);
        let (loss, mut residuals, mut weights) = LogisticTerms::of_all(&predictor, outcome);
        if let Some(root) = &point.hat_root {
            let mut squares = vec![0.0; outcome.len()];
            for row in 0..root.dimension() {
                predictor.fill(0.0);
                add_combination(&mut predictor, root.row(row), &self.columns[..=row]);
                squares.iter_mut().zip(&predictor).for_each(|(sum, it)| *sum += it * it);
            }
            for (person, square) in squares.into_iter().enumerate() {
                let hat = (weights[person] * square).min(1.0);
                residuals[person] += hat * (0.5 - outcome[person] + residuals[person]);
                weights[person] *= 1.0 + hat;
            }
        }
        let (information, mut scores) = gram_and_dots(&self.columns, &weights, &[&residuals]);
        self.columns.pop();
        Evaluation { loss, score: scores.swap_remove(0), information }
    }
}

impl Workers for MaskSums<'_> {
    async fn run(&mut self, tasks: Vec<Task>) -> Vec<Partials> {
        let answer = |task: Task| {
            let masks = task.variants().iter().copied();
            match task.work() {
                Work::CrossProducts(all) => Partials::CrossProducts(
                    masks.zip(all).map(|(mask, it)| self.cross_products(mask, it)).collect(),
                ),
                Work::Evaluate(all) => Partials::Evaluations(
                    masks.zip(all).map(|(mask, it)| self.evaluate(mask, it)).collect(),
                ),
                // A mask has no whole codes, and the exact rounds ask for nothing else.
                _ => Partials::CodeSums(vec![None; masks.len()]),
            }
        };
        tasks.into_iter().map(answer).collect()
    }
}
