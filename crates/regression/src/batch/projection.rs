//! Each variant's unweighted regression on the design. It finds the collinear variants, and for a
//! linear trait it is the whole fit.

use cofit_core::{Estimate, Family, Method, Outcome, Row, SecureSum};

use super::calls::Column;
use super::rounds::Rounds;
use super::surveys::BatchNullStats;
use crate::fixed::{Format, Width};
use crate::linalg::dot;
use crate::tails::student_log10p;
use crate::{COLLINEAR_BELOW, CrossProducts, NullModel, Partials, SiteModel, Work, Workers};

/// Below this 1 - R², a variant is replaced by its residual, since sums over it would cancel.
const NEARLY_COLLINEAR: f64 = 1e-3;
/// The error in a least-squares BETA or SE that is worth a second, wider round.
const TOLERATED_ERROR: f64 = 1e-8;
/// The error in a BETA or SE that no published estimate may have.
const PROMISED_ERROR: f64 = 1e-6;
/// The relative rounding error of a site's sums.
const SUM_ERROR: f64 = 4e-15;

// The numbers that a site sends. The products with the shared columns follow.
const SQUARES: usize = 0;
const SQUARES_WITHIN_SITES: usize = 1;
const WITH_OUTCOME: usize = 2;
const WITH_COLUMNS: usize = 3;

pub(crate) struct Projected {
    pub column: Column,
    /// The column's sum of squares, and what the design leaves of it.
    squares: f64,
    unexplained: f64,
    with_outcome: f64,
    /// This site's coefficients for the design's columns.
    projection_coefficients: Vec<f64>,
    /// The errors in `unexplained` and `with_outcome`.
    errors: [f64; 2],
    /// The length of the terms that cancel to leave the column's residual.
    cancelled: f64,
}

/// Returns the variants that are not collinear, in order.
pub(crate) async fn project(
    rounds: &mut Rounds<'_, impl SecureSum, impl Workers>,
    columns: Vec<Column>,
    surveys: Option<&BatchNullStats<'_>>,
    rows: &mut Vec<Row>,
) -> Vec<Projected> {
    let null = &rounds.model.null;
    let mut collinear = |column: &Column| {
        rows.push(Row { variant: column.variant, outcome: Outcome::Collinear(column.calls) });
    };
    let (mut clear, mut doubtful, mut originals) = (Vec::new(), Vec::new(), Vec::new());
    for mut one in round(rounds, columns, surveys, Width::Narrow).await {
        if one.squares <= 1e-20 * f64::from(null.people()) {
            collinear(&one.column);
        } else if one.is_exact_enough(null) {
            clear.push(one);
        } else {
            one.column.genotype.projection_coefficients = one.projection_coefficients;
            // A residual is no longer than its column. Wide words can spare the margin.
            one.column.length *= 1024.0;
            doubtful.push(one.column);
            originals.push((one.squares, one.cancelled));
        }
    }
    for (one, (variation, cancelled)) in
        round(rounds, doubtful, None, Width::Wide).await.into_iter().zip(originals)
    {
        if one.unexplained < COLLINEAR_BELOW * variation {
            collinear(&one.column);
        } else {
            clear.push(Projected { cancelled, ..one });
        }
    }
    clear.sort_by_key(|one| one.column.variant);
    clear
}

/// This site's products, from the surveys where they are exact enough, and else from its workers.
async fn products(
    rounds: &mut Rounds<'_, impl SecureSum, impl Workers>,
    columns: &[Column],
    surveys: Option<&BatchNullStats<'_>>,
) -> Vec<CrossProducts> {
    let model = rounds.model;
    let surveyed = |c: &Column| surveys?.of(c.variant).centred_exactly(c.genotype.mean, model);
    let known: Vec<Option<CrossProducts>> = columns.iter().map(surveyed).collect();
    let unknown = columns.iter().zip(&known).filter(|(_, known)| known.is_none());
    let requests = unknown.map(|(c, _)| (c.variant, c.genotype.clone())).collect();
    let unpack = |reply| if let Partials::CrossProducts(all) = reply { Some(all) } else { None };
    let mut asked = rounds.ask(requests, Work::CrossProducts, unpack).await.into_iter();
    known.into_iter().filter_map(|known| known.or_else(|| asked.next())).collect()
}

async fn round(
    rounds: &mut Rounds<'_, impl SecureSum, impl Workers>,
    columns: Vec<Column>,
    surveys: Option<&BatchNullStats<'_>>,
    width: Width,
) -> Vec<Projected> {
    let (model, site_count) = (rounds.model, rounds.sum.site_count());
    let products = products(rounds, &columns, surveys).await;
    // By Cauchy and Schwarz. Centring a column within its site only shortens it.
    let format = |&Column { length, .. }: &Column| {
        let with_columns = model.null.lengths.iter().map(|other| other * length);
        Format::new(
            [length * length, length * length, length].into_iter().chain(with_columns),
            width,
        )
    };
    let formats: Vec<Format> = columns.iter().map(format).collect();
    let mine = products.iter().map(|products| contribution(model, products)).collect();
    let totals = rounds.add(&formats, mine).await;

    let mut projected = Vec::with_capacity(columns.len());
    for (((mut column, mine), format), totals) in
        columns.into_iter().zip(products).zip(formats).zip(totals)
    {
        let orthonormal = model.null.to_orthonormal.times(&totals[WITH_COLUMNS..]);
        let mut projection_coefficients = model.null.to_orthonormal.transposed_times(&orthonormal);
        let error = |index| format.error(index, site_count);
        let from_columns: f64 = projection_coefficients
            .iter()
            .enumerate()
            .map(|(j, c)| 2.0 * c.abs() * error(WITH_COLUMNS + j))
            .sum();
        let terms = model.null.basis.terms_along(&projection_coefficients)
            * f64::from(model.null.people()).sqrt();
        if model.null.site_intercepts {
            let mean = mine.with_columns[0] / model.people().max(1) as f64;
            projection_coefficients
                .insert(0, mean - dot(&projection_coefficients, &model.column_means[1..]));
        }
        let squares = totals[SQUARES];
        column.length = (squares.max(0.0) + error(SQUARES)).sqrt();
        // Columns made from nearly collinear covariates are only so orthonormal.
        let from_basis = 2.0 * f64::EPSILON * terms * column.length;
        projected.push(Projected {
            squares,
            unexplained: totals[SQUARES_WITHIN_SITES] - dot(&orthonormal, &orthonormal),
            with_outcome: totals[WITH_OUTCOME],
            projection_coefficients,
            errors: [
                error(SQUARES_WITHIN_SITES) + from_columns + from_basis + SUM_ERROR * squares,
                error(WITH_OUTCOME),
            ],
            cancelled: column.length + terms,
            column,
        });
    }
    projected
}

fn contribution(model: &SiteModel, products: &CrossProducts) -> Vec<f64> {
    let own = model.null.own_columns();
    let total = if model.null.site_intercepts { products.with_columns[0] } else { 0.0 };
    let between = total * total / model.people().max(1) as f64;
    let with_outcome =
        if model.null.family == Family::Linear { products.with_outcome } else { 0.0 };
    let shared = products.with_columns.iter().zip(&model.column_means).skip(own);
    [products.with_itself, products.with_itself - between, with_outcome]
        .into_iter()
        .chain(shared.map(|(product, mean)| product - total * mean))
        .collect()
}

impl Projected {
    fn is_exact_enough(&self, null: &NullModel) -> bool {
        if self.unexplained < NEARLY_COLLINEAR * self.squares + 1e6 * self.errors[0] {
            return false;
        }
        null.family == Family::Logistic
            || self.least_squares(null).is_some_and(|estimate| {
                let relative = self.errors[0] / self.unexplained;
                let absolute = trait_length(null) * self.errors[1] / self.unexplained;
                (estimate.beta.abs() + estimate.se) * relative + absolute < TOLERATED_ERROR
            })
    }

    /// `None` if the variant explains the trait so exactly that rounding is all that is left, or if
    /// the estimate is too large for float64 to give it as well as promised.
    pub fn least_squares(&self, null: &NullModel) -> Option<Estimate> {
        let slope = self.with_outcome / self.unexplained;
        let left = 1.0 - slope * self.with_outcome;
        let freedom = f64::from(null.people() - null.rank());
        let beta = trait_length(null) * slope;
        let se = trait_length(null) * (left / freedom / self.unexplained).sqrt();
        // A typical error, not a bound: a bound would turn away many estimates that are right.
        let in_trait = null.outcome_scale.spread * null.basis.terms_along(&null.coefficients);
        let magnified = libm::hypot(se * self.cancelled, in_trait) / self.unexplained.sqrt();
        let rounding = f64::EPSILON * (2.0 * beta.abs() + se + magnified);
        (left > 1e-13 && rounding < PROMISED_ERROR).then(|| {
            let log10p = student_log10p(beta / se, freedom);
            Estimate { beta, se, log10p, method: Method::LeastSquares }
        })
    }
}

/// The length of the null fit's residual, in the trait's own units.
fn trait_length(null: &NullModel) -> f64 {
    null.outcome_scale.spread * null.loss.sqrt()
}
