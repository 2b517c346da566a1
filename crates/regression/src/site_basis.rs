//! Makes a scan's columns orthonormal at one site alone, under the null fit's weights.

use serde::{Deserialize, Serialize};

use crate::linalg::{
    PackedTriangle, add_combination, add_scaled, dot, dots, orthonormalise_leading, product_of,
    squared_lengths, substitute_columns, total, vectorised,
};
use crate::logistic::lesser_odds;
use crate::{AncestryCoordinates, Design};

/// A column is left out of the basis if the ones before it leave less than this share of its sum of
/// squares, which is then rounding error. A covariate that is constant at the site is the usual case.
const MAX_ALIASED_SHARE: f64 = 1e-26;

/// One scan's null fit at one site, in the form that the shared pass uses.
///
/// A gateway and its workers each compute it from the [`Design`], and get the same bits. The vectors
/// have one entry for each analysed sample.
pub struct SiteBasis {
    /// The columns z. They span the design's columns, and are orthonormal under `weights`. The first
    /// is constant and positive. There are none if the site analyses nobody.
    pub columns: Vec<Vec<f64>>,
    /// The fitted probabilities p and 1 - p, each to full precision. They are ½ in a linear model.
    pub probabilities: [Vec<f64>; 2],
    /// The null weights w, which are p (1 - p), or 1 in a linear model.
    pub weights: Vec<f64>,
    /// The null residuals r.
    pub residuals: Vec<f64>,
    /// Each sample's |z|², without the first column.
    pub leverages: Vec<f64>,
    /// Each of the design's columns, as a combination of the first few `columns`.
    pub design_columns: Vec<Vec<f64>>,
    /// The sums over all samples.
    pub summary: BasisSummary,
    /// The ancestry's columns in terms of the basis.
    pub ancestry: AncestryCoordinates,
    /// The factors that have made the design's leading columns orthonormal.
    factors: Vec<PackedTriangle>,
}

/// What the expansions and their error bounds need of a [`SiteBasis`], apart from the samples' values.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BasisSummary {
    /// The number of leading columns whose coefficients belong to this site alone.
    pub own: usize,
    /// The score of each column at the null fit, Σ r z.
    pub null_score: Vec<f64>,
    /// The sum of the weights.
    pub weight: f64,
    /// The square root of the greatest leverage.
    pub longest: f64,
    /// A bound on the norm of Σ w leverage z z', without the first column.
    pub fourth: f64,
    /// A bound on the norm of Σ |w'| z z'.
    pub skew: f64,
    /// The weighted mean of w' / w.
    pub slope_mean: f64,
    /// A bound on the square root of the norm of Σ w (w' / w - `slope_mean`)² z z'.
    pub slope_spread: f64,
    /// A bound on the square root of the norm of Σ w³ z z'.
    pub weight_spread: f64,
    /// Each of the design's shared columns, as a combination of the columns after the own ones.
    pub shared: Vec<Vec<f64>>,
}

impl BasisSummary {
    /// Bounds the length of Σ a (w' / w) z₀ z, for any numbers a, where w' / w may be taken at any point
    /// at which no weight has changed by more than the share `growth`.
    ///
    /// `plain` bounds the length of Σ a z, and `size` the root of Σ a² z₀² / w. The ratio is nearly
    /// constant if the trait is rare, so the Cauchy-Schwarz inequality is needed only for a small rest.
    #[inline]
    pub fn intercept_row(&self, plain: f64, size: f64, growth: f64) -> f64 {
        // The constant allows generously for what float32 does to `plain`.
        let rest = self.slope_spread + 2.0 * growth * self.weight_spread + 1e-4;
        self.slope_mean.abs() * plain / self.weight.sqrt() + rest * size
    }
}

/// All of a [`SiteBasis`] that takes a sum over the samples. With it, the rest takes one or two passes.
#[derive(Clone, Serialize, Deserialize)]
pub struct BasisOutline {
    factors: Vec<PackedTriangle>,
    summary: BasisSummary,
    ancestry: AncestryCoordinates,
}

impl SiteBasis {
    /// Computes the basis, in which each column depends only on the design's up to its own. `design` must be whole.
    pub fn new(design: &Design) -> Self {
        let ([mut p, mut q, mut weights, mut residuals], is_linear) =
            ([(); 4].map(|()| vec![0.0; design.predictor.len()]), design.family.is_quantitative());
        vectorised(
            #[inline(always)]
            || {
                for ((&eta, p), q) in design.predictor.iter().zip(&mut p).zip(&mut q) {
                    let odds = lesser_odds(eta.abs().min(700.0));
                    let likelier = 1.0 / (1.0 + odds);
                    let other = odds * likelier;
                    (*p, *q) = if eta > 0.0 { (likelier, other) } else { (other, likelier) };
                }
                let terms = p.iter().zip(&q).zip(&design.outcome);
                for (((&p, &q), &y), (weight, residual)) in
                    terms.zip(weights.iter_mut().zip(&mut residuals))
                {
                    *weight = if is_linear { 1.0 } else { p * q };
                    let logistic = if y > 0.0 { q } else { -p };
                    *residual = if is_linear { y } else { logistic };
                }
            },
        );

        let mut columns = design.columns.clone();
        let factors = match &design.basis {
            Some(known) => {
                for factor in &known.factors {
                    substitute_columns(factor, &mut columns[..factor.dimension()]);
                }
                known.factors.clone()
            }
            None => orthonormalise_leading(&mut columns, &weights),
        };
        let factor = product_of(&factors);
        let mut design_columns =
            Vec::from_iter((0..factor.dimension()).map(|i| factor.row(i).to_vec()));
        for mut rest in columns.split_off(factor.dimension()) {
            let squares = dot(&rest, &rest);
            let mut coordinates = remove_span(&columns, &weights, &mut rest);
            let length = dot(&weighted(&weights, &rest), &rest).sqrt();
            if dot(&rest, &rest) > MAX_ALIASED_SHARE * squares && length > 0.0 {
                rest.iter_mut().for_each(|value| *value /= length);
                columns.push(rest);
                coordinates.push(length);
            }
            design_columns.push(coordinates);
        }
        let leverages = squared_lengths(columns.get(1..).unwrap_or_default(), weights.len());
        let (summary, ancestry) = match design.basis.clone() {
            Some(known) => (known.summary, known.ancestry),
            None => {
                let ancestry = design.ancestry.coordinates(&design.analysed, &weights, &columns);
                (BasisSummary::default(), ancestry)
            }
        };
        let probabilities = [p, q];
        let mut basis = Self {
            columns,
            probabilities,
            weights,
            residuals,
            leverages,
            design_columns,
            summary,
            ancestry,
            factors,
        };
        if design.basis.is_none() {
            basis.summary = basis.summarise(design.own_columns());
        }
        basis
    }

    /// Takes the sums over all samples. The design has this many `own_columns`.
    fn summarise(&self, own_columns: usize) -> BasisSummary {
        let Self { columns, probabilities, weights, residuals, leverages, .. } = self;
        let (own, shared) = self.design_columns.split_at(own_columns);
        let own = own.last().map_or(0, Vec::len);
        let mut shared = Vec::from_iter(shared.iter().map(|column| column[own..].to_vec()));
        shared.iter_mut().for_each(|column| column.resize(columns.len() - own, 0.0));

        let (others, both) =
            (columns.get(1..).unwrap_or_default(), probabilities[0].iter().zip(&probabilities[1]));
        let (weight, ratios) = (total(weights), Vec::from_iter(both.clone().map(|(p, q)| q - p)));
        let slope_mean = dot(weights, &ratios) / weight;
        let spread = |values: &[f64], centre: f64| {
            let term = |(value, w): (&f64, &f64)| w * (value - centre) * (value - centre);
            let terms = Vec::from_iter(values.iter().zip(weights).map(term));
            PackedTriangle::gram(columns, &terms).norm_bound().sqrt()
        };
        let slopes = Vec::from_iter(both.zip(weights).map(|((p, q), w)| (w * (q - p)).abs()));
        BasisSummary {
            own,
            null_score: dots(columns, residuals),
            weight,
            longest: leverages.iter().copied().fold(0.0, f64::max).sqrt(),
            fourth: PackedTriangle::gram(others, &weighted(weights, leverages)).norm_bound(),
            skew: PackedTriangle::gram(columns, &slopes).norm_bound(),
            slope_mean,
            slope_spread: spread(&ratios, slope_mean),
            weight_spread: spread(weights, 0.0),
            shared,
        }
    }

    /// Returns what lets a worker compute this basis again quickly, and with the same bits.
    pub(crate) fn outline(&self) -> BasisOutline {
        let Self { factors, summary, ancestry, .. } = self;
        BasisOutline {
            factors: factors.clone(),
            summary: summary.clone(),
            ancestry: ancestry.clone(),
        }
    }

    /// Returns Σ w z x for a column x of the analysed samples. These are its coefficients on the basis.
    pub fn coordinates(&self, column: &[f64]) -> Vec<f64> {
        dots(&self.columns, &weighted(&self.weights, column))
    }
}

fn weighted(weights: &[f64], column: &[f64]) -> Vec<f64> {
    weights.iter().zip(column).map(|(w, x)| w * x).collect()
}

/// Replaces `column` by its residual on the orthonormal `basis`, and returns its coefficients.
fn remove_span(basis: &[Vec<f64>], weights: &[f64], column: &mut [f64]) -> Vec<f64> {
    let mut coordinates = vec![0.0; basis.len()];
    // The second sweep removes what rounding left of the first.
    for _ in 0..2 {
        let mut parts = dots(basis, &weighted(weights, column));
        add_scaled(&mut coordinates, 1.0, &parts);
        parts.iter_mut().for_each(|part| *part = -*part);
        add_combination(column, &parts, basis);
    }
    coordinates
}
