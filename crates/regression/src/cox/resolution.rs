//! Decides whether float64 has really found a site's part of the null fit.
//!
//! A climb also comes to rest where one extreme value drowns everybody else's information on a covariate,
//! and rounded sums cannot tell that from a covariate without any. So the raw values say how many columns vary
//! among people who are at risk together, and the fit must have information on every one of them.

use cofit_core::{Columns, RiskSets, SiteValues};

use crate::elimination::Elimination;
use crate::linalg::{PackedTriangle, add_combination, dot};

/// The largest sum of squares of a column whose information is one. Derived: the information then keeps
/// about seven digits. An ordinary column has about the number of people for each event.
const MAX_WHITENED_SQUARE: f64 = 1e9;
/// A raw column is a combination of those before it if they leave less than this share of its squared length.
/// Tuned to exceed the rounding error.
const MIN_VARYING_SHARE: f64 = 1e-12;

/// Returns whether no combination of the `design`'s columns has lost its information in rounding.
///
/// `own` is the site's information, and `shared` is the inverse factor of the pooled one.
pub(super) fn is_resolved(
    data: &Columns,
    sets: &RiskSets,
    design: &[Vec<f64>],
    own: &Elimination,
    shared: &PackedTriangle,
) -> bool {
    let whiten = own.inverse_factor(shared);
    let is_informed = |at: usize| {
        let mut column = vec![0.0; sets.spans.len()];
        add_combination(&mut column, whiten.row(at), &design[..=at]);
        dot(&column, &column) <= MAX_WHITENED_SQUARE
    };
    let lacks_only_the_constant = rank(own) + 1 == own.own();
    (lacks_only_the_constant || absorbs_the_rest(data, sets, rank(own)))
        && (0..design.len()).all(is_informed)
}

/// Returns whether the baseline hazard leaves at most `kept` dimensions of the site covariates. Besides the
/// constant, it absorbs whatever differs only between periods that nobody's follow-up links.
fn absorbs_the_rest(data: &Columns, sets: &RiskSets, kept: usize) -> bool {
    let mut order = Vec::from_iter(0..sets.spans.len());
    order.sort_by_key(|&sample| sets.spans[sample].start);
    let (mut first_of_period, mut first, mut end) = (vec![0; order.len()], 0, 0);
    for sample in order {
        if sets.spans[sample].start >= end {
            first = sample;
        }
        (first_of_period[sample], end) = (first, end.max(sets.spans[sample].end));
    }
    let within_periods = |values: &[f64]| {
        let values = data.of_analysed(values);
        Vec::from_iter(values.iter().zip(&first_of_period).map(|(x, &first)| x - values[first]))
    };
    let mut columns = Vec::new();
    for covariate in &data.site_covariates {
        match &covariate.values {
            SiteValues::Absent => {}
            SiteValues::Numbers(values) => columns.push(within_periods(values)),
            SiteValues::Levels(levels) => {
                columns.extend((2..=levels.iter().copied().max().unwrap_or(0)).map(|level| {
                    within_periods(&Vec::from_iter(levels.iter().map(|&it| f64::from(it == level))))
                }));
            }
        }
    }
    let products = PackedTriangle::from_fn(columns.len(), |i, j| dot(&columns[i], &columns[j]));
    rank(&Elimination::with_min_pivot_share(products, columns.len(), MIN_VARYING_SHARE)) <= kept
}

fn rank(elimination: &Elimination) -> usize {
    (0..elimination.own()).filter(|&at| !elimination.is_singular(at)).count()
}
