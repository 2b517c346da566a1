//! A site's own columns: its intercept and its site covariates, without the aliased ones.
//!
//! A categorical covariate is kept as one level number for each sample, so that the cost of a fit
//! hardly depends on the number of levels. Nothing in this module leaves the site.

use std::collections::BTreeMap;
use std::iter::repeat;
use std::sync::OnceLock;

use cofit_core::{Columns, SiteValues};

use super::precise_column::{PreciseColumn, times};
use crate::MIN_INDEPENDENT_SHARE;
use crate::elimination::Elimination;
use crate::linalg::{
    PackedTriangle, add_combinations, add_scaled, cross_products, dot, dots, gram_and_dots,
    orthonormalise_leading, product_of, total,
};
use crate::logistic::LogisticTerms;

/// The most Newton-Raphson steps, halved ones included, in a fit of the own columns.
const MAX_STEPS: usize = 300;
/// The first step of a fit changes no log odds by more than this, and the limit then doubles with
/// each step. Tuned for speed.
const MAX_FIRST_CHANGE: f64 = 4.0;
/// A column is *weak* if, under a regression's weights, those before it leave less than this share of
/// its squared length. Normal equations would lose too many of its digits.
const MIN_STRONG_SHARE: f64 = 1e-6;
/// If they leave less than this share of a sample's value, the rest is rounding error. Derived: it leaves
/// three digits.
const MIN_WEAK_VALUE_SHARE: f64 = 1e-13;
/// People with at most this weight need not move anybody else's value in a weak column. Tuned: see
/// `journal/bugs/nearly-separated-site-stalls.md`.
const MAX_NEGLIGIBLE_WEIGHT: f64 = 1e-10;
/// The most that the other columns may then explain of that column. Derived: they and the genotype meet it
/// only at those people, so no sum changes by more than about 1e-9.
const MAX_SQUARED_TILT: f64 = 1e-8;
/// Plain float64 serves the covariates if those before each leave this share of its variation. Derived:
/// rounding is then magnified less than the six times that a row's sums are allowed.
const MIN_PLAIN_SHARE: f64 = 0.03;

/// The own columns at the analysed samples. There are none without site intercepts.
///
/// The indicator columns come first, starting with the intercept, and then the numeric ones.
#[derive(Default)]
pub(crate) struct OwnColumns {
    /// For each categorical covariate, the indicator column in which each sample has a 1. A
    /// sample whose level is aliased has none.
    factors: Vec<Vec<Option<u32>>>,
    /// The number of indicator columns, counting the intercept.
    indicators: usize,
    /// The numeric covariates, each made orthonormal to all the columns before it.
    numeric: Vec<Vec<f64>>,
    /// The largest raw value of each numeric covariate, in the unit of its column. The column's
    /// rounding error is in proportion to it.
    raw_sizes: Vec<f64>,
    /// The places of the numeric site covariates that were dropped, in ascending order.
    pub(super) dropped: Vec<usize>,
    samples: usize,
    /// The Gram matrix without weights, once it has been needed.
    plain_gram: OnceLock<PackedTriangle>,
}

/// A weighted least-squares regression on the own columns.
pub(crate) struct OwnRegression<'a> {
    own: &'a OwnColumns,
    weights: Vec<f64>,
    /// The normal equations, in which the weak columns are singular.
    gram: Elimination,
    /// The weak columns, each made orthonormal to all others under the weights, by Gram-Schmidt.
    weak: Vec<Vec<f64>>,
}

impl OwnColumns {
    /// Builds the columns. One is dropped if its 1 - R² on those before it, within this site, is
    /// below [`MIN_INDEPENDENT_SHARE`].
    pub(crate) fn of(columns: &Columns) -> Self {
        let mut own = Self { samples: columns.analysed_count(), ..Self::default() };
        if !columns.site_intercepts || own.samples == 0 {
            return own;
        }
        own.indicators = 1;
        for covariate in &columns.site_covariates {
            if let SiteValues::Levels(levels) = &covariate.values {
                let analysed = levels.iter().zip(&columns.analysed).filter(|(_, is)| **is);
                own.add_factor(analysed.map(|(&level, _)| level));
            }
        }
        own.drop_aliased_levels();
        let numeric = || {
            let all = columns.site_covariates.iter().enumerate();
            all.filter_map(|(place, covariate)| match &covariate.values {
                SiteValues::Numbers(values) => Some((place, columns.of_analysed(values))),
                _ => None,
            })
        };
        // Centred columns are orthogonal to the intercept already, but not to other indicators.
        if !(own.factors.is_empty() && own.set_well_conditioned(numeric().map(|it| it.1).collect()))
        {
            let mut lows = Vec::new();
            numeric().for_each(|(place, values)| own.add_numeric(place, values, &mut lows));
        }
        own
    }

    /// Makes all numeric covariates orthonormal in plain float64, or returns false if too much would cancel.
    fn set_well_conditioned(&mut self, mut numeric: Vec<Vec<f64>>) -> bool {
        let sizes = Vec::from_iter(numeric.iter_mut().map(|it| (raw_size(it), standardise(it))));
        let factor = product_of(&orthonormalise_leading(&mut numeric, &vec![1.0; self.samples]));
        let is_clear = |i: usize| {
            i < factor.dimension() && factor[(i, i)] * factor[(i, i)] > MIN_PLAIN_SHARE * sizes[i].1
        };
        let are_clear = (0..numeric.len()).all(is_clear);
        if are_clear {
            self.raw_sizes = (0..numeric.len()).map(|i| sizes[i].0 / factor[(i, i)]).collect();
            self.numeric = numeric;
        }
        are_clear
    }

    fn add_factor(&mut self, levels: impl Iterator<Item = u32>) {
        let mut column_of = BTreeMap::new();
        let column = |level| {
            let next = (self.indicators + column_of.len()) as u32;
            Some(*column_of.entry(level).or_insert(next))
        };
        let factor = levels.map(column).collect();
        self.factors.push(factor);
        self.indicators += column_of.len();
    }

    fn drop_aliased_levels(&mut self) {
        let counts = self.gram(&vec![1.0; self.samples], None).0;
        let counts =
            Elimination::with_min_pivot_share(counts, self.indicators, MIN_INDEPENDENT_SHARE);
        let mut kept = 0..;
        let renumber = |column| if counts.is_singular(column) { None } else { kept.next() };
        let renumbered: Vec<Option<u32>> = (0..self.indicators).map(renumber).collect();
        for column in self.factors.iter_mut().flatten() {
            *column = column.and_then(|column| renumbered[column as usize]);
        }
        self.indicators = kept.start as usize;
    }

    /// Adds a covariate, with twice float64's digits. Rounding would otherwise tilt the span of nearly
    /// collinear ones, which no rule on a row's accuracy can see. `lows` has the columns' further digits.
    fn add_numeric(&mut self, place: usize, raw: Vec<f64>, lows: &mut Vec<Vec<f64>>) {
        let (raw_size, variation) = (raw_size(&raw), standardise(&mut raw.clone()));
        let (first, spread) = (raw[0], farthest_from(raw[0], &raw).max(1e-300));
        let (mut column, regression) = (PreciseColumn::new(raw), self.unweighted());
        column.add(repeat((-first, 0.0)));
        column.scale(spread.recip());
        for _ in 0..2 {
            let products = self.products(&column.high, &regression.weights);
            let parts = regression.gram.solve(&regression.gram.split(&products).0, &[]);
            column.add(repeat((-parts[0], 0.0)));
            for factor in &self.factors {
                column.add(factor.iter().map(|it| (it.map_or(0.0, |it| -parts[it as usize]), 0.0)));
            }
            for ((high, low), part) in
                self.numeric.iter().zip(&*lows).zip(&parts[self.indicators..])
            {
                column.add(high.iter().zip(low).map(|value| times(-part, value)));
            }
        }
        let left = dot(&column.high, &column.high);
        if left > MIN_INDEPENDENT_SHARE * variation {
            let scale = left.sqrt().recip();
            column.scale(scale);
            self.numeric.push(column.high);
            self.plain_gram.take();
            lows.push(column.low);
            self.raw_sizes.push(raw_size * scale);
        } else {
            self.dropped.push(place);
        }
    }

    /// Returns the number of columns, which are linearly independent.
    pub(crate) fn rank(&self) -> usize {
        self.indicators + self.numeric.len()
    }

    /// Returns the total size of the numeric covariates' terms in `combination`, which is a
    /// combination of the columns.
    pub(super) fn largest_terms(&self, combination: &[f64]) -> f64 {
        let sizes = self.numeric.iter().zip(&self.raw_sizes);
        sizes.map(|(column, size)| dot(column, combination).abs() * size).sum()
    }

    /// Returns the inner product of each column with `values`, under `weights`.
    fn products(&self, values: &[f64], weights: &[f64]) -> Vec<f64> {
        let mut products = self.indicator_products(values, weights);
        if !self.numeric.is_empty() {
            let weighted: Vec<f64> = values.iter().zip(weights).map(|(v, w)| v * w).collect();
            products.extend(dots(&self.numeric, &weighted));
        }
        products
    }

    /// Does the same for the indicator columns alone.
    fn indicator_products(&self, values: &[f64], weights: &[f64]) -> Vec<f64> {
        let terms = values.iter().zip(weights).map(|(value, weight)| value * weight);
        self.indicator_sums(dot(values, weights), terms)
    }

    /// Returns the sum of the samples' `terms` over each indicator column, given their `total`.
    fn indicator_sums(&self, total: f64, terms: impl Iterator<Item = f64> + Clone) -> Vec<f64> {
        let mut sums = vec![0.0; self.indicators];
        sums.iter_mut().take(1).for_each(|intercept| *intercept = total);
        for factor in &self.factors {
            for (column, term) in factor.iter().zip(terms.clone()) {
                if let Some(column) = column {
                    sums[*column as usize] += term;
                }
            }
        }
        sums
    }

    /// Returns the linear combination of the columns with these coefficients.
    fn times(&self, coefficients: &[f64]) -> Vec<f64> {
        self.combinations(&[coefficients]).remove(0)
    }

    /// Returns one such combination for each list of coefficients.
    fn combinations(&self, all: &[impl AsRef<[f64]>]) -> Vec<Vec<f64>> {
        let (mut combinations, mut of_numeric) = (Vec::new(), Vec::new());
        for coefficients in all.iter().map(AsRef::as_ref) {
            let mut values = vec![coefficients.first().copied().unwrap_or(0.0); self.samples];
            for factor in &self.factors {
                for (value, column) in values.iter_mut().zip(factor) {
                    *value += column.map_or(0.0, |column| coefficients[column as usize]);
                }
            }
            combinations.push(values);
            of_numeric.push(&coefficients[self.indicators..]);
        }
        add_combinations(&mut combinations, &of_numeric, &self.numeric);
        combinations
    }

    /// Returns the weighted Gram matrix, and the columns' plain products with any `residuals`.
    fn gram(&self, weights: &[f64], residuals: Option<&[f64]>) -> (PackedTriangle, Vec<f64>) {
        let mut gram = PackedTriangle::zeros(self.rank());
        if self.indicators > 0 {
            gram[(0, 0)] = total(weights);
        }
        for (place, factor) in self.factors.iter().enumerate() {
            for earlier in &self.factors[..=place] {
                for (pair, weight) in factor.iter().zip(earlier).zip(weights) {
                    if let (&Some(i), &Some(j)) = pair {
                        gram[(i as usize, j as usize)] += weight;
                    }
                }
            }
        }
        // An indicator's product with the intercept is its product with itself.
        (1..self.indicators).for_each(|i| gram[(i, 0)] = gram[(i, i)]);
        let others = Vec::from_iter([weights].into_iter().chain(residuals));
        let (numeric, dots) = gram_and_dots(&self.numeric, weights, &others);
        for (place, column) in self.numeric.iter().enumerate() {
            let terms = column.iter().zip(weights).map(|(value, weight)| value * weight);
            let indicators = self.indicator_sums(dots[0][place], terms);
            for (j, &product) in indicators.iter().chain(numeric.row(place)).enumerate() {
                gram[(self.indicators + place, j)] = product;
            }
        }
        let score = |all: &[f64]| {
            [self.indicator_sums(total(all), all.iter().copied()), dots[1].clone()].concat()
        };
        (gram, residuals.map(score).unwrap_or_default())
    }

    /// Prepares regressions with one weight for each sample.
    pub(crate) fn weighted(&self, weights: Vec<f64>) -> OwnRegression<'_> {
        self.regression(self.gram(&weights, None).0, weights)
    }

    /// Does the same, given the Gram matrix under those weights.
    fn regression(&self, products: PackedTriangle, weights: Vec<f64>) -> OwnRegression<'_> {
        let squares: Vec<f64> = (0..self.rank()).map(|j| products[(j, j)]).collect();
        let gram = Elimination::with_min_pivot_share(products, self.rank(), MIN_STRONG_SHARE);
        let mut regression = OwnRegression { own: self, weights, gram, weak: Vec::new() };
        for (j, square) in squares.into_iter().enumerate() {
            if !regression.gram.is_singular(j) {
                continue;
            }
            let unit: Vec<f64> = (0..self.rank()).map(|k| f64::from(k == j)).collect();
            let mut column = regression.weak_residual(&self.times(&unit), square);
            let left = regression.product(&column, &column);
            if left > 1e-200 {
                let scale = left.sqrt().recip();
                column.iter_mut().for_each(|value| *value *= scale);
                regression.weak.push(column);
            }
        }
        regression
    }

    /// Prepares ordinary least-squares regressions.
    pub(crate) fn unweighted(&self) -> OwnRegression<'_> {
        let ones = vec![1.0; self.samples];
        self.regression(self.plain_gram.get_or_init(|| self.gram(&ones, None).0).clone(), ones)
    }

    /// Adds the combination of the columns to `predictor` that maximises the logistic likelihood,
    /// by Newton-Raphson with step halving.
    ///
    /// The fit ends with the first step whose squared Newton decrement is below `tolerance`.
    pub(crate) fn maximise(&self, predictor: &mut [f64], outcome: &[f64], tolerance: f64) {
        let (mut best_loss, mut change) = (f64::INFINITY, Vec::new());
        let mut max_change = MAX_FIRST_CHANGE;
        for _ in 0..if self.rank() == 0 { 0 } else { MAX_STEPS } {
            let (loss, residuals, weights) = LogisticTerms::of_all(predictor, outcome);
            if loss > best_loss * (1.0 + 1e-12) {
                change.iter_mut().for_each(|part| *part *= 0.5);
                add_scaled(predictor, -1.0, &change);
                continue;
            }
            let (gram, score) = self.gram(&weights, Some(&residuals));
            let squared_decrement;
            (change, squared_decrement) = self.regression(gram, weights).step(&score, &residuals);
            if squared_decrement < tolerance {
                return add_scaled(predictor, 1.0, &change);
            }
            let shrink = max_change / largest(&change).max(max_change);
            change.iter_mut().for_each(|part| *part *= shrink);
            add_scaled(predictor, 1.0, &change);
            (best_loss, max_change) = (loss, (2.0 * max_change).min(1e12));
        }
    }
}

impl OwnRegression<'_> {
    /// Returns each sample's weight.
    pub(crate) fn weights(&self) -> &[f64] {
        &self.weights
    }

    /// Returns the weighted inner product of two columns.
    fn product(&self, left: &[f64], right: &[f64]) -> f64 {
        dot(&left.iter().zip(&self.weights).map(|(x, w)| x * w).collect::<Vec<_>>(), right)
    }

    /// Returns each sample's change in the Newton-Raphson step for these `residuals`, and the
    /// squared Newton decrement.
    pub(super) fn newton_step(&self, residuals: &[f64]) -> (Vec<f64>, f64) {
        self.step(&self.own.products(residuals, &vec![1.0; residuals.len()]), residuals)
    }

    /// Does the same, given the residuals' `products` with the own columns.
    fn step(&self, products: &[f64], residuals: &[f64]) -> (Vec<f64>, f64) {
        let mut score = self.gram.split(products).0;
        let mut change = self.own.times(&self.gram.solve(&score, &[]));
        for column in &self.weak {
            let part = dot(column, residuals) - self.product(column, &change);
            add_scaled(&mut change, part, column);
            score.push(part);
        }
        (change, dot(&score, &score))
    }

    /// Returns the residuals of a weak column whose weighted squared length is `square`. Those that are
    /// only rounding error are exactly zero.
    ///
    /// Such a column may move only a few people, whose weights all but vanish. Any rounding error at the
    /// other people would then outweigh them, in the column's score and in its products.
    fn weak_residual(&self, values: &[f64], square: f64) -> Vec<f64> {
        let (mut column, typical) = (values.to_vec(), (square / total(&self.weights)).sqrt());
        self.residualise(&mut column);
        self.undo_pull_of_weightless(&mut column);
        for (left, value) in column.iter_mut().zip(values) {
            if left.abs() < MIN_WEAK_VALUE_SHARE * (typical + value.abs()) {
                *left = 0.0;
            }
        }
        column
    }

    /// Changes a column of residuals to what it would be if the people of negligible weight had none,
    /// provided that it stays orthogonal. A column that only those people have is then zero elsewhere.
    fn undo_pull_of_weightless(&self, column: &mut [f64]) {
        let if_weighty =
            |(value, &weight): (&f64, &f64)| value * f64::from(weight > MAX_NEGLIGIBLE_WEIGHT);
        let of_others = Vec::from_iter(column.iter().zip(&self.weights).map(if_weighty));
        let mut change = of_others.clone();
        self.residualise(&mut change);
        add_scaled(&mut change, -1.0, &of_others);
        if self.product(&change, &change) < MAX_SQUARED_TILT * self.product(column, column) {
            add_scaled(column, 1.0, &change);
        }
    }

    /// Replaces `values` by their residuals.
    pub(crate) fn residualise(&self, values: &mut Vec<f64>) {
        self.residualise_all(std::slice::from_mut(values));
    }

    /// Does that to several columns, which share the passes over the own ones.
    pub(crate) fn residualise_all(&self, all: &mut [Vec<f64>]) {
        // The second pass removes the rounding error of the first, which grows with the values.
        for _ in 0..if self.own.rank() == 0 { 0 } else { 2 } {
            let with_numeric = cross_products(all, &self.own.numeric, &self.weights);
            let solve = |(values, with_numeric): (&Vec<f64>, Vec<f64>)| {
                let products = [self.own.indicator_products(values, &self.weights), with_numeric];
                self.gram.solve(&self.gram.split(&products.concat()).0, &[])
            };
            let coefficients = Vec::from_iter(all.iter().zip(with_numeric).map(solve));
            if self.own.rank() == 1 {
                for (values, intercept) in all.iter_mut().zip(coefficients.concat()) {
                    values.iter_mut().for_each(|value| *value -= intercept);
                }
            } else {
                for (values, fitted) in all.iter_mut().zip(self.own.combinations(&coefficients)) {
                    add_scaled(values, -1.0, &fitted);
                }
            }
            for column in &self.weak {
                for values in all.iter_mut().map(Vec::as_mut_slice) {
                    add_scaled(values, -self.product(column, values), column);
                }
            }
        }
    }

    /// Returns columns that span the own ones together with the intercept. Under the weights, they
    /// are orthonormal and have a mean of zero.
    pub(crate) fn whitened_covariates(&self) -> Vec<Vec<f64>> {
        let inverse = self.gram.inverse_factor(&PackedTriangle::default());
        let column = |i: usize| {
            let mut coefficients = inverse.row(i).to_vec();
            coefficients.resize(self.own.rank(), 0.0);
            coefficients
        };
        let strong = (1..self.own.rank()).filter(|&i| !self.gram.is_singular(i)).map(column);
        let mut columns = self.own.combinations(&Vec::from_iter(strong));
        columns.extend_from_slice(&self.weak);
        columns
    }
}

/// Centres `values`, scales them so that their squares cannot overflow, and returns their sum of
/// squares. That is exactly zero for a constant.
pub(super) fn standardise(values: &mut [f64]) -> f64 {
    let first = values.first().copied().unwrap_or(0.0);
    values.iter_mut().for_each(|value| *value -= first);
    let (mean, unit) = (total(values) / values.len() as f64, largest(values).max(1e-300));
    values.iter_mut().for_each(|value| *value = (*value - mean) / unit);
    dot(values, values)
}

/// Returns the largest absolute value, in the unit that [`standardise`] chooses.
fn raw_size(values: &[f64]) -> f64 {
    largest(values) / farthest_from(values[0], values)
}

/// Returns the largest absolute value.
pub(crate) fn largest(values: &[f64]) -> f64 {
    farthest_from(0.0, values)
}

/// Returns the largest distance of a value from `origin`, in a loop that can be vectorised.
fn farthest_from(origin: f64, values: &[f64]) -> f64 {
    let farther = |far: f64, value: &f64| {
        if (value - origin).abs() > far { (value - origin).abs() } else { far }
    };
    let ((eights, rest), mut lanes) = (values.as_chunks::<8>(), [0.0; 8]);
    for eight in eights {
        lanes.iter_mut().zip(eight).for_each(|(far, value)| *far = farther(*far, value));
    }
    rest.iter().fold(lanes.into_iter().fold(0.0, f64::max), farther)
}
