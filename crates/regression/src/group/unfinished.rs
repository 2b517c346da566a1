//! Hands the fits that the shared stages could not finish to the stages for one scan.

use std::ops::RangeInclusive;

use cofit_core::Family;

use super::columns::named_by_all;
use super::first_visit::{FirstVisit, SharedFit};
use super::series::VECTORS;
use crate::batch::{Called, GenotypeColumn, NullProjection, SeriesStart};
use crate::linalg::{add_scaled, dot};
use crate::{GenotypeCoding, SiteModel};

/// The most that a start's site covariates may add to any sample's genotype. Profile rounds need a
/// bound on that which all sites know, and a start need not be exact. Tuned: few starts reach it.
const MAX_OWN_COMBINATION: f64 = 6.0;
/// Beyond this |β|, an exponential extrapolation is a better start than the polynomial. Tuned.
const MAX_POLYNOMIAL_BETA: f64 = 0.3;

/// Returns each of the subgroup's members' unfinished fits, in the order of their variants.
pub(super) fn collect(visit: &FirstVisit) -> Vec<Vec<Called>> {
    let designs = visit.subgroup.designs();
    let covariates = named_by_all(&designs);
    let in_members: Vec<Vec<Vec<f64>>> = designs
        .iter()
        .map(|design| covariates.iter().map(|one| design.coefficients_of(one)).collect())
        .collect();
    let mut all: Vec<Vec<Called>> = designs.iter().map(|_| Vec::new()).collect();
    for fit in &visit.fits {
        let column = GenotypeColumn {
            variant: visit.variants[fit.at],
            calls: fit.calls(),
            genotype: GenotypeCoding { mean: fit.mean, projection_coefficients: Vec::new() },
            length: fit.length(),
        };
        all[fit.member].push(Called { column, start: start(visit, fit, &in_members[fit.member]) });
    }
    all
}

/// Returns the start of a logistic fit's profile rounds. `direction_columns` has each of those as a
/// combination of the member's design.
fn start(
    visit: &FirstVisit,
    fit: &SharedFit,
    direction_columns: &[Vec<f64>],
) -> Option<SeriesStart> {
    let model = visit.model(fit);
    let null = &model.null;
    let solution = fit.solution.filter(|_| null.family == Family::Logistic)?;
    let (cross, slope) = visit.sums_of(fit)[VECTORS..].split_at(model.shape().columns);
    let [mut projection, mut slope] = [cross, slope].map(|whitened| {
        let mut coefficients = whitened.to_vec();
        coefficients[0] = model.whiten_own(whitened).first().copied().unwrap_or(whitened[0]);
        coefficients
    });
    add_scaled(&mut projection, -fit.filled_with, &direction_columns[0]);
    let coefficients = &visit.coefficients[fit.at * direction_columns.len()..];
    for (column, &coefficient) in direction_columns.iter().zip(coefficients) {
        add_scaled(&mut projection, coefficient, column);
    }
    // A site's intercept moves the centre of the dosages to its own mean, which is between 0 and 2.
    let largest = 2.0 + limit_own_columns(model, &mut projection, -fit.mean..=2.0 - fit.mean);
    let mut max_slope = limit_own_columns(model, &mut slope, -1.0..=1.0);
    max_slope += f64::from(null.site_intercepts);
    let shared = &projection[model.own_columns()..];
    let [information, third_moment, _] = solution.moments;
    let from_mean = null.weight() * fit.mean.min(2.0 - fit.mean).powi(2);
    let projection = NullProjection {
        cancellation: (information + dot(shared, shared) + from_mean) / information,
        projection_coefficients: projection,
        largest,
        projection_length: f64::INFINITY,
        score: fit.score,
        information,
        third_moment,
    };
    let beta = solution.maximum.map(|at| at.beta).filter(|beta| beta.abs() < MAX_POLYNOMIAL_BETA);
    Some(SeriesStart { projection, beta, slope, max_slope })
}

/// Keeps the coefficient of the site's intercept in `range`, and shrinks those of its covariates to
/// [`MAX_OWN_COMBINATION`]. Returns a bound on the combination, apart from a site's intercept, that
/// holds for every sample and is the same at every site.
fn limit_own_columns(
    model: &SiteModel,
    coefficients: &mut [f64],
    range: RangeInclusive<f64>,
) -> f64 {
    let (own, shared) = coefficients.split_at_mut(model.own_columns());
    let (leverage, length) = (&model.null.leverage, dot(shared, shared).sqrt());
    let Some((intercept, covariates)) = own.split_first_mut() else {
        return length * leverage.longest_row();
    };
    *intercept = intercept.clamp(*range.start(), *range.end());
    let excess = dot(covariates, covariates).sqrt() * model.longest_row / MAX_OWN_COMBINATION;
    covariates.iter_mut().for_each(|coefficient| *coefficient /= excess.max(1.0));
    length * leverage.longest + if leverage.longest_own > 0.0 { MAX_OWN_COMBINATION } else { 0.0 }
}
