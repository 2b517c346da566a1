//! Applies the pooled null model to one site's samples, which gives that site's design.

use cofit_core::{Columns, Family};

use super::{AnalysedData, NullModel, centre};
use crate::design::{Design, DesignShape, MaleSamples};
use crate::linalg::{add_scaled, dot, total};
use crate::logistic::LogisticTerms;
use crate::task::CrossProducts;

/// The pooled [`NullModel`] together with the [`Design`] that it gives at this site.
pub struct SiteModel {
    pub(crate) null: NullModel,
    design: Design,
    shape: DesignShape,
    /// The unweighted means of the design's columns at this site.
    pub(crate) column_means: Vec<f64>,
    /// The cross products of a column of ones, weighted as in [`NullStats`](crate::NullStats).
    pub(crate) ones_products: CrossProducts,
}

impl SiteModel {
    /// Builds this site's design. `columns` must be the ones that `null` was fitted to.
    ///
    /// # Panics
    ///
    /// May panic if `columns` has fewer covariates than `null` was fitted to.
    pub fn new(null: &NullModel, columns: &Columns) -> Self {
        let data = AnalysedData::of(columns, null.offset);
        let samples = data.outcome.len();
        let mut shared = null.basis.columns(&data);
        let (outcome, predictor) = match null.family {
            Family::Logistic => {
                let predictor = data.logistic_predictor(&shared, &null.coefficients, &mut 0.0);
                if null.site_intercepts {
                    let terms = predictor.iter().zip(&data.outcome);
                    let weights: Vec<f64> =
                        terms.map(|(&p, &y)| LogisticTerms::at(p, y).weight).collect();
                    for column in &mut shared {
                        let mean = dot(column, &weights) / total(&weights);
                        column.iter_mut().for_each(|value| *value -= mean);
                    }
                }
                (data.outcome, predictor)
            }
            Family::Linear => {
                let mut residual = null.outcome_scale.apply(&data.outcome);
                if null.site_intercepts {
                    centre(&mut residual);
                }
                for (column, coefficient) in shared.iter().zip(&null.coefficients) {
                    add_scaled(&mut residual, -coefficient, column);
                }
                residual.iter_mut().for_each(|value| *value /= null.loss.sqrt());
                (residual, vec![0.0; samples])
            }
        };
        if null.site_intercepts {
            shared.insert(0, vec![1.0; samples]);
        }
        let column_means = shared.iter().map(|c| total(c) / samples.max(1) as f64).collect();
        let analysed = columns.analysed.clone();
        let males = columns.male.as_ref().zip(null.male_share);
        let males =
            males.map(|(male, share)| MaleSamples { indicator: columns.of_analysed(male), share });
        let (family, site_intercepts) = (null.family, null.site_intercepts);
        let design = Design {
            family,
            site_intercepts,
            analysed,
            outcome,
            predictor,
            columns: shared,
            males,
        };
        let (shape, ones_products) = (design.shape(), products_of_ones(&design));
        Self { null: null.clone(), design, shape, column_means, ones_products }
    }

    /// Returns the factor that whitens this site's own intercept, or zero if it has none.
    pub(crate) fn local_intercept_scale(&self) -> f64 {
        let weight = self.ones_products.with_itself;
        if self.null.site_intercepts && weight > 0.0 { 1.0 / weight.sqrt() } else { 0.0 }
    }

    /// Returns the design. Its vectors of numbers are empty after [`Self::drop_design_values`].
    pub fn design(&self) -> &Design {
        &self.design
    }

    /// Returns the design's shape, which stays valid after [`Self::drop_design_values`].
    pub fn shape(&self) -> DesignShape {
        self.shape
    }

    /// Frees the design's outcome, predictor and columns. Only workers read them, so a gateway
    /// calls this once it has serialised the design.
    pub fn drop_design_values(&mut self) {
        let Design { outcome, predictor, columns, .. } = &mut self.design;
        (*outcome, *predictor, *columns) = Default::default();
    }

    /// Returns the number of analysed samples at this site.
    pub(crate) fn sample_count(&self) -> usize {
        self.shape.samples
    }
}

/// Returns the cross products of a column of ones, with the null fit's weights and residuals.
fn products_of_ones(design: &Design) -> CrossProducts {
    let terms = |(&predictor, &outcome): (&f64, &f64)| match design.family {
        Family::Logistic => {
            let terms = LogisticTerms::at(predictor, outcome);
            (terms.weight, terms.residual)
        }
        Family::Linear => (1.0, outcome),
    };
    let (weights, residuals): (Vec<f64>, Vec<f64>) =
        design.predictor.iter().zip(&design.outcome).map(terms).unzip();
    let with_columns = design.columns.iter().map(|column| dot(column, &weights)).collect();
    CrossProducts { with_columns, with_outcome: total(&residuals), with_itself: total(&weights) }
}
