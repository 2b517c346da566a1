//! Defines the sums of the first pass and of the profile-likelihood rounds.
//!
//! Each function takes the analysed samples' dosages, NaN where missing, and overwrites them.

use cofit_core::Family;
use cofit_regression::linalg::{add_scaled, dot, total};
use cofit_regression::logistic::LogisticTerms;
use cofit_regression::{
    CrossProducts, Derivatives, Design, DosageCounts, GenotypeCoding, NullStats, ProfilePoint,
};

use super::sums::into_column;

/// Each sample's residual, and its weight with the weight's first three derivatives in the linear
/// predictor.
struct FittedTerms {
    residuals: Vec<f64>,
    weights: [Vec<f64>; 4],
}

impl FittedTerms {
    fn at(design: &Design, predictors: &[f64]) -> Self {
        let mut fit = Self { residuals: Vec::new(), weights: Default::default() };
        for (&predictor, &outcome) in predictors.iter().zip(&design.outcome) {
            let LogisticTerms { residual, weight: w, .. } = LogisticTerms::at(predictor, outcome);
            let slope = w * (1.0 - 2.0 * (outcome - residual));
            let (residual, weights) = match design.family {
                Family::Logistic => {
                    (residual, [w, slope, w * (1.0 - 6.0 * w), slope * (1.0 - 12.0 * w)])
                }
                Family::Linear => (outcome, [1.0, 0.0, 0.0, 0.0]),
            };
            fit.residuals.push(residual);
            fit.weights.iter_mut().zip(weights).for_each(|(all, one)| all.push(one));
        }
        fit
    }

    /// Returns, for each sample, a derivative of its weight times a power of its entry in `column`.
    fn weighted(&self, derivative: usize, column: &[f64], power: i32) -> Vec<f64> {
        self.weights[derivative].iter().zip(column).map(|(w, h)| w * h.powi(power)).collect()
    }

    fn products(&self, design: &Design, column: &[f64]) -> CrossProducts {
        CrossProducts {
            with_columns: with_columns(design, &self.weighted(0, column, 1)),
            with_outcome: dot(&self.residuals, column),
            with_itself: total(&self.weighted(0, column, 2)),
        }
    }

    fn derivatives(&self, design: &Design, column: &[f64]) -> Derivatives {
        Derivatives {
            score: dot(&self.residuals, column),
            information: [0, 1, 2, 3].map(|n| total(&self.weighted(n, column, n as i32 + 2))),
            cross_information_slope: with_columns(design, &self.weighted(1, column, 2)),
            ..Derivatives::default()
        }
    }
}

fn with_columns(design: &Design, column: &[f64]) -> Vec<f64> {
    design.columns.iter().map(|other| dot(other, column)).collect()
}

/// Computes the counts, and the products with the null fit of `dosage - major_homozygote`.
pub(crate) fn null_stats(design: &Design, major_homozygote: f64, dosages: &mut [f64]) -> NullStats {
    let fit = FittedTerms::at(design, &design.predictor);
    let missing_indicator: Vec<f64> =
        dosages.iter().map(|dosage| f64::from(dosage.is_nan())).collect();
    let counts = DosageCounts::of(&mut dosages.to_vec());
    let column = into_column(
        design,
        &GenotypeCoding { mean: major_homozygote, projection_coefficients: Vec::new() },
        dosages,
    );
    let (centred, missing) =
        (fit.products(design, column), Some(fit.products(design, &missing_indicator)));
    NullStats {
        counts,
        major_homozygote,
        centred,
        third_moment: total(&fit.weighted(1, column, 3)),
        missing,
    }
}

/// Computes the log-likelihood's derivatives at the null fit.
pub(crate) fn derivatives_at_null(
    design: &Design,
    genotype: &GenotypeCoding,
    dosages: &mut [f64],
) -> Derivatives {
    let (fit, column) =
        (FittedTerms::at(design, &design.predictor), into_column(design, genotype, dosages));
    Derivatives {
        remainder_bound: total(&fit.weighted(0, column, 6)),
        ..fit.derivatives(design, column)
    }
}

/// Computes the log-likelihood's derivatives at a point of the profile.
pub(crate) fn derivatives_at(
    design: &Design,
    point: &ProfilePoint,
    dosages: &mut [f64],
) -> Derivatives {
    let column = into_column(design, &point.genotype, dosages);
    let mut predictors = design.predictor.clone();
    add_scaled(&mut predictors, point.beta, column);
    point
        .covariate_change
        .iter()
        .zip(&design.columns)
        .for_each(|(&b, x)| add_scaled(&mut predictors, b, x));
    let (fit, null_weights) = (FittedTerms::at(design, &predictors), design.null_weights());

    let mut leverages = vec![design.constant_leverage(total(&null_weights)); column.len()];
    for other in &design.columns[1..] {
        leverages.iter_mut().zip(other).for_each(|(leverage, value)| *leverage += value * value);
    }
    let sizes: Vec<f64> = column.iter().map(|h| h.abs()).collect();
    let changes = fit.weights[0].iter().zip(null_weights).map(|(now, null)| (now - null).abs());
    let loss = |predictor: f64, outcome: f64| LogisticTerms::at(predictor, outcome).loss();
    let gain = |(i, &y): (usize, &f64)| loss(design.predictor[i], y) - loss(predictors[i], y);
    let mut derivatives = Derivatives {
        gain: total(&design.outcome.iter().enumerate().map(gain).collect::<Vec<f64>>()),
        covariate_score: with_columns(design, &fit.residuals),
        cross_information: with_columns(design, &fit.weighted(0, column, 1)),
        remainder_bound: total(&fit.weighted(0, &sizes, 5)),
        information_slope_bound: dot(&fit.weighted(0, &sizes, 1), &leverages),
        information_change_bound: dot(&changes.collect::<Vec<f64>>(), &leverages),
        ..fit.derivatives(design, column)
    };
    derivatives.information[3] = 0.0;
    derivatives
}
