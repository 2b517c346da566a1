//! The first round: each variant's null-weighted regression on the design.
//!
//! It only sets the direction and the start. No estimate is made from these sums, so float32 and
//! half words will do.

use cofit_core::SecureSum;

use super::approach::{Approach, Start};
use crate::batch::calls::Column;
use crate::batch::rounds::Rounds;
use crate::batch::surveys::BatchNullStats;
use crate::fixed::{Format, Width};
use crate::linalg::dot;
use crate::{CrossProducts, Derivatives, Partials, ProfilePoint, SiteModel, Work, Workers};

/// A variant whose information is a smaller share of its raw squares needs exact sums.
const WORST_CANCELLATION: f64 = 400.0;
/// With this much information for its squared length, a column is far from collinear.
const LEAST_INFORMATION: f64 = 1e-6;

// The numbers that a site sends. The products with the shared columns follow.
const SQUARES: usize = 0;
const SQUARES_WITHIN_SITES: usize = 1;
const SCORE: usize = 2;
const CUBES: usize = 3;
const WITH_COLUMNS: usize = 4;

/// Returns the variants that are under way, and those that may be collinear.
pub(super) async fn round(
    rounds: &mut Rounds<'_, impl SecureSum, impl Workers>,
    columns: Vec<Column>,
    surveys: Option<&BatchNullStats<'_>>,
) -> (Vec<Approach>, Vec<Column>) {
    let model = rounds.model;
    let (own, people) = (model.null.own_columns(), f64::from(model.null.people()));
    // By Cauchy and Schwarz, since a weight is at most 1/4 and a residual at most 1.
    let format = |&Column { length, .. }: &Column| {
        let head = [0.25 * length * length, 0.25 * length * length, length * people.sqrt(), people];
        let with_columns = model.null.lengths.iter().map(|_| 0.5 * length);
        let format = Format::new(head.into_iter().chain(with_columns), Width::Narrow);
        format.with_halves(0..WITH_COLUMNS + model.null.lengths.len())
    };
    let formats: Vec<Format> = columns.iter().map(format).collect();
    let (mut site_means, mut mine) = (Vec::new(), Vec::new());
    for (products, third_moment) in sums(rounds, &columns, surveys).await {
        let CrossProducts { with_columns, with_outcome, with_itself } = products;
        let mean = with_columns[0] * model.own_scale() * model.own_scale();
        let head = [with_itself, with_itself - mean * with_columns[0], with_outcome, third_moment];
        mine.push([&head, &with_columns[own..]].concat());
        site_means.push(mean);
    }
    let totals = rounds.add(&formats, mine).await;

    let (mut approaches, mut doubtful) = (Vec::new(), Vec::new());
    for ((column, totals), site_mean) in columns.into_iter().zip(totals).zip(site_means) {
        match start(model, &column, &totals, site_mean) {
            Some(start) => approaches.push(Approach::new(&model.null, column, start)),
            None => doubtful.push(column),
        }
    }
    (approaches, doubtful)
}

/// This site's products and cubes. Where there was no survey, a probe at the null fit has them.
async fn sums(
    rounds: &mut Rounds<'_, impl SecureSum, impl Workers>,
    columns: &[Column],
    surveys: Option<&BatchNullStats<'_>>,
) -> Vec<(CrossProducts, f64)> {
    if let Some(surveys) = surveys {
        let surveyed = |column: &Column| {
            let survey = surveys.of(column.variant);
            (survey.centred(column.genotype.mean, rounds.model), survey.third_moment)
        };
        return columns.iter().map(surveyed).collect();
    }
    let request = |Column { variant, genotype, .. }: &Column| {
        let genotype = genotype.clone();
        (
            *variant,
            ProfilePoint {
                genotype,
                beta: 0.0,
                covariate_change: Vec::new(),
                precise: false,
                series_tolerance: 0.0,
            },
        )
    };
    let unpack = |reply| if let Partials::Derivatives(all) = reply { Some(all) } else { None };
    let shapes =
        rounds.ask(columns.iter().map(request).collect(), Work::DerivativesAt, unpack).await;
    let sums = |Derivatives {
                    score,
                    information: [with_itself, third_moment, ..],
                    cross_information,
                    ..
                }| {
        (
            CrossProducts { with_columns: cross_information, with_outcome: score, with_itself },
            third_moment,
        )
    };
    shapes.into_iter().map(sums).collect()
}

fn start(model: &SiteModel, column: &Column, totals: &[f64], site_mean: f64) -> Option<Start> {
    let (null, shared) = (&model.null, &totals[WITH_COLUMNS..]);
    let information = totals[SQUARES_WITHIN_SITES] - dot(shared, shared);
    let raw_squares =
        totals[SQUARES] + null.leverage.weight * column.minor_mean() * column.minor_mean();
    let is_clear = WORST_CANCELLATION * information > raw_squares
        && information > LEAST_INFORMATION * column.length * column.length;
    let covariates = &shared[1 - null.own_columns()..];
    is_clear.then(|| Start {
        projection_coefficients: [&[site_mean][..null.own_columns()], shared].concat(),
        // A dosage is within 2 of any mean of dosages.
        largest: 2.0 + dot(covariates, covariates).sqrt() * null.leverage.longest,
        explained_length: (totals[SQUARES] - information).max(0.0).sqrt(),
        score: totals[SCORE],
        information,
        third_moment: totals[CUBES],
        cancellation: raw_squares / information,
    })
}
