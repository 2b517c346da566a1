//! Finds the scans whose traits correlate, so that most of one cancels when the other is subtracted.
//!
//! A trait counts both as it is and as its covariates leave it, since adding a multiple of a covariate to
//! a trait changes no row. Thousands of traits have millions of pairs, so each site compares *sketches* of
//! about a thousand people. They are drawn by coordinated threshold sampling: all sketches take people in the
//! same secret order, and each favours its own extreme values, such as a rare disease's cases.
//!
//! The sites open only votes.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use cofit_core::{Analysis, Digest};

use super::sample::People;
use crate::checks::column::{ColumnSource, Role};

/// Two traits correlate at a site if their coefficient exceeds this. It is a policy choice.
const MIN_CORRELATION: f64 = 0.5;
/// The votes that make two traits correlated. A site gives one for the coefficient alone, and all if it is sure.
pub(super) const VOTES_NEEDED: usize = 3;
/// The test statistic at which a site is sure. Chance gives it to under one pair in 10,000.
const MIN_SURE_STATISTIC: f64 = 4.0;
/// The fewest people that two sketches must share at a site that votes.
const MIN_SHARED_PEOPLE: usize = 20;
/// The expected size of a sketch. It gives a correlation a standard error of about 0.03.
const SKETCH_PEOPLE: f64 = 1024.0;
/// A trait is taken to have at least this share of its variance among the shared people. The sketches of
/// two rare diseases share few of their cases, and would otherwise be compared by their controls alone.
const MIN_SHARE_OF_VARIANCE: f64 = 0.25;
/// A regressor is left out if the earlier ones leave under this share of its squares.
const MIN_INDEPENDENT_SHARE: f64 = 1e-9;
/// How often the means of the levels are taken off in turn, if several covariates are categorical.
const CENTRING_SWEEPS: usize = 8;

/// The sketches of the last job, by a digest of all that each was made from.
pub(super) type SketchCache = Mutex<BTreeMap<Digest, Arc<Sketch>>>;

/// One person of a sketch.
struct Drawn {
    person: u32,
    chance: f32,
    /// The trait and its residual, each standardised over the scan's people at this site.
    values: [f32; 2],
}

/// A sample of one scan's people at this site, in the order of the store.
#[derive(Default)]
pub(super) struct Sketch {
    drawn: Vec<Drawn>,
    /// The variance of the trait among all the scan's people.
    pub variance: f64,
}

/// One covariate's values for everybody at this site.
pub(super) struct Regressor {
    pub values: Vec<f64>,
    is_categorical: bool,
}

impl Regressor {
    /// Lists the covariates of `analysis` by their names, each with the role in which it is read.
    pub(super) fn names(analysis: &Analysis) -> impl Iterator<Item = (&str, Role)> {
        let numeric = analysis.covariates.iter().chain(&analysis.site_covariates);
        let categorical = analysis.categorical.iter().chain(&analysis.site_categorical);
        let numeric = numeric.map(|name| (&**name, Role::Covariate));
        numeric.chain(categorical.map(|name| (&**name, Role::SiteCategorical)))
    }

    /// Reads a covariate from the site's present files, unless they lack it or it is constant.
    pub(super) fn read(source: &dyn ColumnSource, (name, role): (&str, Role)) -> Option<Self> {
        let values = source.registered(name, role).ok()?;
        let mut present = values.iter().filter(|it| !it.is_nan());
        let first = present.next()?;
        let varies = present.any(|it| it != first);
        varies.then_some(Self { values, is_categorical: role == Role::SiteCategorical })
    }

    /// Returns the values of some `people`, with zero for a missing one.
    fn of(&self, people: &[usize]) -> Vec<f64> {
        let value = |&person: &usize| Some(self.values[person]).filter(|it| it.is_finite());
        people.iter().map(|it| value(it).unwrap_or(0.0)).collect()
    }
}

impl Sketch {
    /// Draws a sketch of the `analysed` people. `order` has a secret number in [0, 1) for each person.
    pub(super) fn new(
        outcome: &[f64],
        analysed: &People,
        regressors: &[&Regressor],
        order: &[f64],
    ) -> Self {
        let everyone = || (0..outcome.len()).filter(|&it| analysed.contains(it));
        let count = f64::from(analysed.count());
        let mean = everyone().map(|it| outcome[it]).sum::<f64>() / count;
        let variance = everyone().map(|it| (outcome[it] - mean).powi(2)).sum::<f64>() / count;
        if !variance.is_normal() {
            return Self::default();
        }
        let score = |person: usize| (outcome[person] - mean) / variance.sqrt();
        let chance =
            |person| (SKETCH_PEOPLE * (1.0 + score(person).powi(2)) / (2.0 * count)).min(1.0);
        let people = Vec::from_iter(everyone().filter(|&it| order[it] < chance(it)));

        // Each person stands for the reciprocal of their chance, so the regression is weighted.
        let roots = Vec::from_iter(people.iter().map(|&it| chance(it).recip().sqrt()));
        let (categorical, numeric): (Vec<&Regressor>, _) =
            regressors.iter().partition(|it| it.is_categorical);
        let mut factors = Vec::from_iter(categorical.iter().map(|it| it.of(&people)));
        factors.push(vec![0.0; people.len()]);
        let centred = |column| centred_and_weighted(column, &factors, &roots);
        let scores = centred(people.iter().map(|&it| score(it)).collect());
        let residuals = residuals(scores, numeric.iter().map(|it| centred(it.of(&people))));
        let deviation = (dot(&residuals, &residuals) / dot(&roots, &roots)).sqrt();
        let drawn = people.iter().zip(residuals).zip(&roots).map(|((&person, residual), root)| {
            let residual = residual / root / deviation.max(MIN_INDEPENDENT_SHARE.sqrt());
            let values = [score(person) as f32, residual as f32];
            Drawn { person: person as u32, chance: chance(person) as f32, values }
        });
        Self { drawn: drawn.collect(), variance }
    }

    /// Estimates the share of the trait's variation that these `people` have.
    pub(super) fn share_of(&self, people: &People) -> f64 {
        let squares = |it: &Drawn| f64::from(it.values[0].powi(2) / it.chance);
        let theirs = self.drawn.iter().filter(|it| people.contains(it.person as usize));
        theirs.map(squares).sum::<f64>() / self.drawn.iter().map(squares).sum::<f64>()
    }

    /// Returns this site's votes that the two traits correlate among the people whom both scans analyse.
    pub(super) fn votes(&self, other: &Self) -> usize {
        let (ours, theirs) = (&self.drawn[..], &other.drawn[..]);
        let mut matches = vec![(0, 0); ours.len().min(theirs.len()) + 1];
        let (mut i, mut j, mut shared) = (0, 0, 0);
        // This merge has no branch, which would be mispredicted half of the time.
        while let (Some(a), Some(b)) = (ours.get(i), theirs.get(j)) {
            matches[shared] = (i, j);
            shared += usize::from(a.person == b.person);
            (i, j) = (i + usize::from(a.person <= b.person), j + usize::from(b.person <= a.person));
        }
        let mut moments = [Moments::default(); 2];
        for (a, b) in matches[..shared].iter().map(|&(i, j)| (&ours[i], &theirs[j])) {
            let weight = f64::from(a.chance.min(b.chance)).recip();
            for (kind, moments) in moments.iter_mut().enumerate() {
                moments.add(weight, a.values[kind].into(), b.values[kind].into());
            }
        }
        if shared < MIN_SHARED_PEOPLE { 0 } else { moments[0].votes().max(moments[1].votes()) }
    }
}

/// Weighted sums over pairs of standardised values.
#[derive(Clone, Copy, Default)]
struct Moments {
    weight: f64,
    sums: [f64; 2],
    squares: [f64; 2],
    products: f64,
    /// The squares of the terms of `products`, which estimate its variance if the two are unrelated.
    squared_products: f64,
}

impl Moments {
    fn add(&mut self, weight: f64, x: f64, y: f64) {
        self.weight += weight;
        for (at, value) in [x, y].into_iter().enumerate() {
            self.sums[at] += weight * value;
            self.squares[at] += weight * value * value;
        }
        self.products += weight * x * y;
        self.squared_products += (weight * x * y).powi(2);
    }

    fn votes(&self) -> usize {
        let covariation = (self.products - self.sums[0] * self.sums[1] / self.weight).abs();
        let [x, y] = [0, 1].map(|at| {
            let variation = self.squares[at] - self.sums[at].powi(2) / self.weight;
            variation.max(MIN_SHARE_OF_VARIANCE * self.weight)
        });
        if covariation <= MIN_CORRELATION * (x * y).sqrt() {
            0
        } else if covariation < MIN_SURE_STATISTIC * self.squared_products.sqrt() {
            1
        } else {
            VOTES_NEEDED
        }
    }
}

/// Takes the weighted mean of each level of the `factors` off the `values`, by alternating projections, and then
/// multiplies each by the root of its weight.
fn centred_and_weighted(mut values: Vec<f64>, factors: &[Vec<f64>], roots: &[f64]) -> Vec<f64> {
    // One factor is the intercept, which any other includes.
    let sweeps = if factors.len() > 2 { CENTRING_SWEEPS } else { 1 };
    for levels in std::iter::repeat_n(factors, sweeps).flatten() {
        let mut sums = BTreeMap::<u64, [f64; 2]>::new();
        for ((level, value), root) in levels.iter().zip(&values).zip(roots) {
            let [weight, sum] = sums.entry(level.to_bits()).or_default();
            (*weight, *sum) = (*weight + root * root, *sum + root * root * value);
        }
        for (level, value) in levels.iter().zip(&mut values) {
            let [weight, sum] = sums[&level.to_bits()];
            *value -= sum / weight;
        }
    }
    values.iter().zip(roots).map(|(value, root)| value * root).collect()
}

/// Returns what a regression on the `columns` leaves of `values`, by modified Gram-Schmidt.
fn residuals(mut values: Vec<f64>, columns: impl Iterator<Item = Vec<f64>>) -> Vec<f64> {
    let remove = |from: &mut [f64], unit: &[f64]| {
        let length = dot(from, unit);
        from.iter_mut().zip(unit).for_each(|(x, u)| *x -= length * u);
    };
    let mut basis = Vec::<Vec<f64>>::new();
    for mut column in columns {
        let before = dot(&column, &column);
        basis.iter().for_each(|unit| remove(&mut column, unit));
        let after = dot(&column, &column);
        if after > MIN_INDEPENDENT_SHARE * before {
            column.iter_mut().for_each(|x| *x /= after.sqrt());
            remove(&mut values, &column);
            basis.push(column);
        }
    }
    values
}

fn dot(one: &[f64], other: &[f64]) -> f64 {
    one.iter().zip(other).map(|(a, b)| a * b).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEOPLE: usize = 200_000;

    fn uniform(seed: u64) -> Vec<f64> {
        crate::checks::dominance::secret_draws(&seed, PEOPLE)
    }

    fn sketch(value: impl Fn(usize) -> f64, regressors: &[&Regressor]) -> Sketch {
        let everyone = People::from_flags((0..PEOPLE).map(|_| true));
        Sketch::new(&Vec::from_iter((0..PEOPLE).map(value)), &everyone, regressors, &uniform(0))
    }

    #[test]
    fn traits_correlate_above_one_half() {
        let [y, noise] = [1, 2].map(uniform);
        let with = |r: f64| sketch(|it| r * y[it] + (1.0 - r * r).sqrt() * noise[it], &[]);
        let votes = [0.0, 0.4, 0.6, -0.9].map(|r| with(1.0).votes(&with(r)));
        assert_eq!(votes, [0, 0, VOTES_NEEDED, VOTES_NEEDED]);
    }

    #[test]
    fn a_multiple_of_a_covariate_disguises_no_trait() {
        let (y, age) = (uniform(1), Regressor { values: uniform(2), is_categorical: false });
        let disguised = |regressors| sketch(|it| y[it] + 30.0 * age.values[it], regressors);
        let plain = sketch(|it| y[it], &[]);
        assert_eq!(
            [plain.votes(&disguised(&[])), plain.votes(&disguised(&[&age]))],
            [0, VOTES_NEEDED]
        );
    }

    #[test]
    fn nor_does_a_covariate_of_many_levels() {
        let (y, effects) = (uniform(1), uniform(2));
        let values = (0..PEOPLE).map(|it| (it % 200) as f64).collect();
        let batch = Regressor { values, is_categorical: true };
        let disguised = sketch(|it| y[it] + 30.0 * effects[it % 200], &[&batch]);
        assert_eq!(sketch(|it| y[it], &[]).votes(&disguised), VOTES_NEEDED);
    }

    #[test]
    fn diseases_of_one_person_in_5000_are_compared_by_their_cases() {
        let risk = uniform(1);
        let disease =
            |from: f64| sketch(|it| f64::from((from..from + 2e-4).contains(&risk[it])), &[]);
        assert_eq!([2e-5, 0.5].map(|from| disease(0.0).votes(&disease(from))), [VOTES_NEEDED, 0]);
    }
}
