//! Turns one site's [`Derivatives`] into the numbers that it adds to the totals.
//!
//! Scalars are divided by the information at the null fit, and vectors by its square root. The site
//! eliminates its own columns, so the numbers have the same shape at every site.

use crate::{Derivatives, SiteModel};

// These are the positions of the scalars. The shared columns' entries of the three vectors follow.
pub(super) const GAIN: usize = 0;
pub(super) const SCORE: usize = 1;
/// The information and its first three derivatives start here.
pub(super) const INFORMATION: usize = 2;
/// From here on, the scalars are upper bounds that enter only the error bound.
pub(super) const REMAINDER_BOUND: usize = 6;
pub(super) const SLOPE_BOUND: usize = 7;
pub(super) const CHANGE_BOUND: usize = 8;
/// The squared lengths of the own columns' parts of the three vectors start here.
pub(super) const OWN_SQUARES: usize = 9;
pub(super) const SCALARS: usize = 12;

/// Returns how many numbers a site has for one variant.
pub(super) fn count(model: &SiteModel) -> usize {
    SCALARS + 3 * model.null.lengths.len()
}

/// Returns the covariates' score, the cross information and its slope. The first two are empty at
/// the null fit.
pub(super) fn vectors(derivatives: &Derivatives) -> [&[f64]; 3] {
    [
        &derivatives.covariate_score,
        &derivatives.cross_information,
        &derivatives.cross_information_slope,
    ]
}

/// Writes one variant's numbers over zeros. `scale` is its information at the null fit.
pub(super) fn write(model: &SiteModel, derivatives: &Derivatives, scale: f64, to: &mut [f64]) {
    let ([g, b, s], own) = (vectors(derivatives), model.own_columns());
    let product = |left: &[f64], right: &[f64]| model.own_product(left, right);
    let [information, second, third, fourth] = derivatives.information;
    let rank = f64::from(model.null.rank());
    // The own columns add half the squared length of G - Bt - St²/2 to the gain after a step t.
    let scalars = [
        derivatives.gain + 0.5 * product(g, g),
        derivatives.score - product(g, b),
        information - product(b, b) + product(g, s),
        second - 3.0 * product(b, s),
        third - 3.0 * product(s, s),
        fourth,
        derivatives.remainder_bound,
        derivatives.information_slope_bound * scale / rank,
        derivatives.information_change_bound * scale / rank,
        product(g, g),
        product(b, b),
        product(s, s),
    ];
    let (head, shared) = to.split_at_mut(SCALARS);
    head.copy_from_slice(&scalars.map(|sum| sum / scale));
    let (length, factor) = (shared.len() / 3, 1.0 / scale.sqrt());
    for (which, vector) in [g, b, s].into_iter().enumerate() {
        let entries = shared[which * length..].iter_mut().zip(vector.iter().skip(own));
        entries.for_each(|(number, entry)| *number = factor * entry);
    }
    // The sites' scores at the null fit are large, and add up to zero. Without them the range is small.
    if !g.is_empty() {
        let at_null = shared.iter_mut().zip(&model.null_score[own..]);
        at_null.for_each(|(number, score)| *number -= factor * score);
    }
}
