//! Computes a site's likelihood as if no sample carried the variant, without visiting any sample.
//!
//! A rare variant's fit changes the non-carriers' linear predictors only a little, and by a linear
//! combination δ of the design's columns. Their sums therefore follow from a Taylor expansion about
//! the null fit, whose coefficients are the design's weighted moments up to the fourth.
//! [`super::moments`] computes those once per scan, and they never leave the worker. The kernels
//! then visit only the carriers, and replace their terms.
//!
//! Notation: `x` is a sample's design row, `h` its genotype column, `r` and `w` its residual and
//! weight at the null fit, and `w'` the derivative of `w` in the linear predictor.

use cofit_regression::linalg::{PackedTriangle, add_scaled, dot};
use cofit_regression::{Evaluation, NewtonPoint};

use crate::simd::SimdVector;

/// The moments of a design over all of a site's analysed samples.
///
/// A *pair* is two columns, and pairs are in the order of a packed lower triangle.
pub(in crate::tiled) struct NonCarrierExpansion {
    /// The value of the design's first column.
    pub constant: f64,
    /// The negative log-likelihood at the null fit.
    pub loss: f64,
    /// The score at the null fit, Σ r x.
    pub score: Vec<f64>,
    /// The second moments, Σ w x x, by pair.
    pub second: Vec<f64>,
    /// The third moments, Σ w' x x x, by column and pair.
    pub third: Vec<f64>,
    /// The fourth moments, Σ w'' x x x x, by pair and pair.
    pub fourth: Vec<f64>,
    /// The largest Euclidean norm of any sample's covariates.
    pub max_row_norm: f64,
}

impl NonCarrierExpansion {
    /// Bounds the absolute value of a linear combination of the design's columns over all samples,
    /// by the Cauchy-Schwarz inequality.
    fn largest(&self, combination: &[f64]) -> f64 {
        let (constant, rest) = (combination[0] * self.constant, &combination[1..]);
        constant.abs() + dot(rest, rest).sqrt() * self.max_row_norm
    }

    /// Computes the loss, score and information at `point` as if every sample's genotype column were
    /// the combination `genotype` of the design's columns. Returns `None` if some linear predictor may change by more than the point's series
    /// radius.
    ///
    /// Firth's hat values enter the score but not the information. There they would only affect the
    /// direction of a step, and not the solution.
    pub(crate) fn evaluate<V: SimdVector>(
        &self,
        mut genotype: Vec<f64>,
        point: &NewtonPoint,
    ) -> Option<Evaluation> {
        let columns = self.score.len();
        genotype.resize(columns, 0.0);
        let without_genotype = |coefficients: &[f64]| {
            let mut folded = coefficients.to_vec();
            folded.resize(columns + 1, 0.0);
            let beta = folded.pop().unwrap_or(0.0);
            add_scaled(&mut folded, beta, &genotype);
            folded
        };
        let predictor_change = without_genotype(&point.coefficients);
        if self.largest(&predictor_change) > point.series_radius {
            return None;
        }
        let series = self.series::<V>(&predictor_change);
        let loss = self.loss - series.gain(self, &predictor_change);
        let mut score = series.score(self, &predictor_change);
        if let Some(root) = &point.hat_root {
            // Firth's term, Σ hat (1/2 - p) x, is half of Σ w' |Ax|² x.
            let mut form = vec![0.0; self.second.len()];
            for row in 0..root.dimension() {
                add_scaled(&mut form, 0.5, &outer(&without_genotype(root.row(row))));
            }
            let at_null = self.third.chunks(form.len()).map(|moments| dot(moments, &form));
            add_scaled(&mut score, 1.0, &at_null.collect::<Vec<f64>>());
            add_scaled(
                &mut score,
                1.0,
                &times(&contract::<V>(&self.fourth, &form), &predictor_change),
            );
        }
        score.push(dot(&genotype, &score));
        let mut packed = series.terms(self, [1.0, 1.0, 0.5]);
        let with_genotype = times(&packed, &genotype);
        packed.extend(&with_genotype);
        packed.push(dot(&genotype, &with_genotype));
        Some(Evaluation { loss, score, information: PackedTriangle::try_from(packed).ok()? })
    }

    fn series<V: SimdVector>(&self, predictor_change: &[f64]) -> SeriesTerms {
        SeriesTerms {
            third: contract::<V>(&self.third, predictor_change),
            fourth: contract::<V>(&self.fourth, &outer(predictor_change)),
        }
    }
}

/// The sums Σ w' δ x x and Σ w'' δ² x x by pair, for one change δ in the linear predictor.
struct SeriesTerms {
    third: Vec<f64>,
    fourth: Vec<f64>,
}

impl SeriesTerms {
    /// Returns `a` times the second moments, plus `b` times `self.third`, plus `c` times
    /// `self.fourth`.
    fn terms(&self, expansion: &NonCarrierExpansion, [a, b, c]: [f64; 3]) -> Vec<f64> {
        let terms = expansion.second.iter().zip(&self.third).zip(&self.fourth);
        terms.map(|((second, third), fourth)| a * second + b * third + c * fourth).collect()
    }

    /// Returns the gain in log-likelihood from the change, to fourth order.
    fn gain(&self, expansion: &NonCarrierExpansion, predictor_change: &[f64]) -> f64 {
        let curve = self.terms(expansion, [1.0 / 2.0, 1.0 / 6.0, 1.0 / 24.0]);
        dot(predictor_change, &expansion.score)
            - dot(predictor_change, &times(&curve, predictor_change))
    }

    /// Returns the score after the change, to third order.
    fn score(&self, expansion: &NonCarrierExpansion, predictor_change: &[f64]) -> Vec<f64> {
        let mut score = expansion.score.clone();
        let mean_information = self.terms(expansion, [1.0, 1.0 / 2.0, 1.0 / 6.0]);
        add_scaled(&mut score, -1.0, &times(&mean_information, predictor_change));
        score
    }
}

/// Returns the packed outer product of `vector` with its off-diagonal entries doubled. Its dot
/// product with a packed symmetric matrix is the quadratic form.
fn outer(vector: &[f64]) -> Vec<f64> {
    let factor = |i: usize, j: usize| if i == j { 1.0 } else { 2.0 } * vector[i] * vector[j];
    PackedTriangle::from_fn(vector.len(), factor).into()
}

/// Multiplies a packed symmetric matrix by a vector.
fn times(mut packed: &[f64], vector: &[f64]) -> Vec<f64> {
    let mut product = vec![0.0; vector.len()];
    for (i, &part) in vector.iter().enumerate() {
        let row;
        (row, packed) = packed.split_at(i + 1);
        product[i] = row.iter().zip(vector).map(|(a, b)| a * b).sum();
        add_scaled(&mut product[..i], part, row);
    }
    product
}

/// Contracts a tensor's first index with a vector: `Σ factors[i] rows[i]`.
fn contract<V: SimdVector>(rows: &[f64], factors: &[f64]) -> Vec<f64> {
    let mut sums = vec![0.0; rows.len() / factors.len()];
    V::enabled(
        #[inline(always)]
        || {
            for (row, &factor) in rows.chunks_exact(sums.len()).zip(factors) {
                for (sum, moment) in sums.iter_mut().zip(row) {
                    *sum += factor * moment;
                }
            }
        },
    );
    sums
}
