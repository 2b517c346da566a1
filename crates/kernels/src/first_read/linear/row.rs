//! Turns one linear row's sums into its [`Expansion`].
//!
//! Below, f is a sample's factor, k the whole number nearest to the scan's mean code at this site, and x a code
//! less k. The column that is projected on the basis is `f x + k (f - mean f)`. It differs from the coded
//! dosage by a constant, and nothing cancels in it.

use cofit_regression::linalg::{add_scaled, dot};
use cofit_regression::{Expansion, ExpansionVectors};

use super::columns::{LinearColumns, RoundedColumn};
use crate::first_read::records::DenseRecord;

/// The number of standard deviations by which a vector of rounding errors may exceed its expected length.
const SIGMAS: f64 = 6.0;

// These are the numbers of the first columns of [`RowSums`].
const FACTORS: usize = 0;
const SQUARED_FACTORS: usize = 1;
const RESIDUALS: usize = 2;

/// The products of one record with one scan's columns.
pub(super) struct RowSums<'a> {
    /// The products of the called codes, less their denominator, with the factors, their squares, the residuals
    /// and each source after the constant.
    pub called: &'a [f64],
    /// Each column's negated sum over the samples without a call.
    pub uncalled: &'a [f64],
    /// The product of the squared factors with the squares of those codes.
    pub squares: i64,
}

impl RowSums<'_> {
    /// Fills in an expansion of zeros, for dosages that are not centred. `fill` replaces the missing ones,
    /// and `products` is working memory.
    pub(super) fn expand(
        &self,
        scan: &LinearColumns,
        record: &DenseRecord,
        (fill, products): (f64, &mut Vec<f64>),
        (expansion, vectors): (&mut Expansion, ExpansionVectors<&mut [f64]>),
    ) {
        let (one, summary) = (f64::from(record.denominator), &scan.summary);
        let [[sum, lacking, called], [squared_sum, squared_lacking, squared_called]] =
            [FACTORS, SQUARED_FACTORS].map(|column| {
                let [sum, lacking] = self.of(column);
                [sum, lacking, scan.factor_totals[column] - lacking]
            });
        let shift = (sum / called.max(1.0)).round();
        let centre = one + shift;
        let filled = if record.has_missing { fill * one - centre } else { 0.0 };

        // These are Σ f x, Σ f² x and Σ f² x², whose parts with a call are exact.
        let (factor, squared_factor) = (scan.factor_unit, scan.factor_unit * scan.factor_unit);
        let first = factor * ((sum - shift * called) + filled * lacking);
        let shifted = squared_sum - shift * squared_called;
        let weighted = squared_factor * (shifted + filled * squared_lacking);
        let second = (self.squares - shift as i64 * (squared_sum + shifted) as i64) as f64;
        let second = squared_factor * (second + filled * filled * squared_lacking);
        let [factors, squared_factors] = scan.factor_totals;
        let mean_factor = factor * factors / summary.weight;
        let spread = (squared_factors * summary.weight - factors * factors) / summary.weight;
        let halved = 2.0 * (weighted - mean_factor * first) + centre * squared_factor * spread;
        let unit = 1.0 / one;
        let squares = (second + centre * halved) * unit * unit;

        let product = |source: usize, column: &RoundedColumn| {
            let [sum, lacking] = self.of(RESIDUALS + source);
            let called = sum - shift * (column.total - lacking);
            unit * (called + filled * lacking + centre * column.with_factors)
        };
        let (residuals, own) = scan.rounded.split_first().expect("the residuals come first");
        let shared = scan.shared.iter().flat_map(|shared| &shared.rounded);
        let [sd, slack] = scan.basis_errors;
        products.clear();
        products.push(unit * first);
        for (source, column) in (1..).zip(own.iter().chain(shared)) {
            products.push(product(source, column));
        }
        scan.rows.to_basis_products(products);
        let ExpansionVectors { gamma, tangent, .. } = vectors;
        let root_weight = summary.weight.sqrt();
        tangent[0] = -unit * first / root_weight;
        add_scaled(&mut tangent[1..], -1.0, &products[1..]);
        let explained = dot(&tangent[1..], &tangent[1..]);
        expansion.phi[2] = -0.5 * (squares - tangent[0] * tangent[0] - explained);
        let constant = unit * centre * mean_factor * root_weight;
        tangent[0] -= constant;
        expansion.score = product(0, residuals) + constant * summary.null_score[0];
        expansion.phi[1] = expansion.score + dot(tangent, &summary.null_score);
        gamma[0].copy_from_slice(&summary.null_score);

        // A column's rounding errors are multiplied by x, which is no longer than this.
        let length = unit * second.sqrt() / factor;
        let (sd, tangent_length) = (sd * length, explained.sqrt());
        let error = (SIGMAS + ((tangent.len() - 1) as f64).sqrt()) * sd + slack;
        (expansion.phi_sd[1], expansion.phi_slack[1]) = (residuals.sd * length, residuals.slack);
        // The same errors are in Γ and in φ, which the verdict takes to be independent.
        expansion.gamma_sd[1][1] = std::f64::consts::SQRT_2 * sd;
        expansion.phi_sd[2] = expansion.gamma_sd[1][1] * (tangent_length + error);
        expansion.gamma_slack[1] = slack;
        expansion.phi_slack[2] = slack * tangent_length + error * error;
        (expansion.phi_degree, expansion.gamma_degree) = (2, [1; 2]);
    }

    /// Returns a column's product with the called codes, and its sum over the other samples.
    fn of(&self, column: usize) -> [f64; 2] {
        [self.called[column], -self.uncalled[column]]
    }
}
