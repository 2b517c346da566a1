//! Turns a linear scan's sums into its [`Expansion`]s. Each lane has the row of one record.
//!
//! Below, f is a sample's factor, k the whole number nearest to the scan's mean code at this site, and x a code
//! less k. The column that is projected on the basis is `f x + k (f - mean f)`. It differs from the coded
//! dosage by a constant, and nothing cancels in it.

use cofit_regression::linalg::lanes::{LANES, Lanes, dot, from_fn};
use cofit_regression::{Expansion, GAMMA_TERMS};

use super::columns::LinearColumns;

/// The number of standard deviations by which a vector of rounding errors may exceed its expected length.
const SIGMAS: f64 = 6.0;

// These are the numbers of the first columns of [`RowSums`].
const FACTORS: usize = 0;
const SQUARED_FACTORS: usize = 1;
const RESIDUALS: usize = 2;

/// The products of some records with one scan's columns.
#[derive(Default)]
pub(super) struct RowSums {
    /// The products of the called codes, less their denominator, with the factors, their squares, the residuals
    /// and each source after the constant.
    pub called: Vec<Lanes>,
    /// Each column's negated sum over the samples without a call.
    pub uncalled: Vec<Lanes>,
    /// Two exact parts of the product of the squared factors with the squares of those codes.
    pub squares: [Lanes; 2],
    /// Working memory.
    products: Vec<Lanes>,
}

impl RowSums {
    /// Returns the scalars of the expansions for dosages that are not centred, and sets those of their `vectors`
    /// that differ between rows. The records have the denominators `one`, and any missing dosages take the `fills`.
    #[inline(always)]
    pub(super) fn expand(
        &mut self,
        scan: &LinearColumns,
        (one, fills): (Lanes, [Option<f64>; LANES]),
        vectors: &mut [Lanes],
    ) -> Expansion<Lanes, [u8; LANES]> {
        let (Self { called: sums, uncalled, squares, products }, summary) = (self, &scan.summary);
        let [factors, squared_factors] = scan.factor_totals;
        let (sum, lacking) = (sums[FACTORS], -uncalled[FACTORS]);
        let (squared_sum, squared_lacking) = (sums[SQUARED_FACTORS], -uncalled[SQUARED_FACTORS]);
        let (called, squared_called) = (factors - lacking, squared_factors - squared_lacking);
        let shift = (sum / called.max(1.0)).map(f64::round_ties_even);
        let centre = one + shift;
        let filled = Lanes::of(&fills, |fill| fill.unwrap_or(0.0)) * one - centre;
        let filled = filled.where_else(from_fn(|lane| fills[lane].is_some()), 0.0);

        // These are Σ f x, Σ f² x and Σ f² x², whose parts with a call are exact.
        let (factor, squared_factor) = (scan.factor_unit, scan.factor_unit * scan.factor_unit);
        let first = factor * ((sum - shift * called) + filled * lacking);
        let shifted = squared_sum - shift * squared_called;
        let weighted = squared_factor * (shifted + filled * squared_lacking);
        // What cancels here can be too long for float64, so it is not rounded before it has.
        let second = from_fn(|i| {
            (-shift.0[i]).mul_add(squared_sum.0[i] + shifted.0[i], squares[0].0[i])
                + squares[1].0[i]
        });
        let second = squared_factor * (Lanes(second) + filled.squared() * squared_lacking);
        let mean_factor = factor * factors / summary.weight;
        let spread = (squared_factors * summary.weight - factors * factors) / summary.weight;
        let halved = 2.0 * (weighted - mean_factor * first) + centre * squared_factor * spread;
        let unit = 1.0 / one;
        let squares = (second + centre * halved) * unit * unit;

        products.clear();
        let shared = scan.shared.as_ref().map_or(&[][..], |shared| &shared.rounded);
        for (number, column) in (RESIDUALS..).zip(scan.rounded.iter().chain(shared)) {
            let lacking = -uncalled[number];
            let called = sums[number] - shift * (column.total - lacking);
            products.push(unit * (called + filled * lacking + centre * column.with_factors));
        }
        let (residuals, score) =
            (&scan.rounded[0], std::mem::replace(&mut products[0], unit * first));
        let tangent = &mut vectors[(GAMMA_TERMS + 1) * products.len()..];
        scan.rows.write_basis_products(products, tangent);
        for entry in &mut *tangent {
            *entry = -*entry;
        }
        let (mut expansion, root_weight) =
            (Expansion::<Lanes, _>::default(), summary.weight.sqrt());
        tangent[0] = -unit * first / root_weight;
        let explained = dot(&tangent[1..], &tangent[1..]);
        expansion.phi[2] = -0.5 * (squares - tangent[0].squared() - explained);
        let constant = unit * centre * mean_factor * root_weight;
        tangent[0] -= constant;
        expansion.score = score + constant * summary.null_score[0];
        expansion.phi[1] = expansion.score + dot(tangent, &summary.null_score);

        // A column's rounding errors are multiplied by x, which is no longer than this.
        let (length, [sd, slack]) = (unit * second.sqrt() / factor, scan.basis_errors);
        let (sd, tangent_length) = (sd * length, explained.sqrt());
        let error = (SIGMAS + ((tangent.len() - 1) as f64).sqrt()) * sd + slack;
        expansion.phi_sd[1] = residuals.sd * length;
        expansion.phi_slack[1] = residuals.slack.into();
        // The same errors are in Γ and in φ, which the verdict takes to be independent.
        expansion.gamma_sd[1][1] = std::f64::consts::SQRT_2 * sd;
        expansion.phi_sd[2] = expansion.gamma_sd[1][1] * (tangent_length + error);
        expansion.gamma_slack[1] = slack.into();
        expansion.phi_slack[2] = slack * tangent_length + error.squared();
        (expansion.phi_degree, expansion.gamma_degree) = ([2; LANES], [[1; LANES]; 2]);
        expansion
    }
}
