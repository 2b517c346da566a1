//! Writes a site's design as combinations of its covariates, from which a worker computes it in one pass.
//!
//! [`NullColumns::new`] copes with any covariates, by dozens of passes over the samples. Its results are
//! linear in the covariates, so a regression on a few thousand people finds their coefficients. The gateway
//! checks these on everybody, and then takes the combinations for its own design too.

use cofit_core::{Columns, Family, SiteValues, chosen_values};
use serde::{Deserialize, Serialize};

use super::NullModel;
use super::data::outcome_and_offset;
use super::null_columns::NullColumns;
use crate::elimination::Elimination;
use crate::linalg::{PackedTriangle, add_combinations, add_scaled, cross_products, total};
use crate::logistic::LogisticTerms;

/// The coefficients are first sought among about this many people. Tuned for speed.
const SAMPLED_PEOPLE: usize = 4096;
/// A covariate is left out if those before it leave less than this share of its variation. Derived: its
/// terms would cancel by more than [`MAX_RELATIVE_ERROR`] allows.
const MIN_INDEPENDENT_SHARE: f64 = 1e-4;
/// The most by which a combination may miss a value, as a share of its size plus its column's mean size.
/// Derived: that is about ten times what rounding does to the design in any case.
const MAX_RELATIVE_ERROR: f64 = 2e-14;
/// The samples that are computed together. Their covariates and results then fit the L2 cache.
const STRETCH_SAMPLES: usize = 2048;

/// The coefficients of a design. Each list has one for a constant of 1, and then one for each of the
/// [`covariates`] less its centre.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Mixture {
    centres: Vec<f64>,
    /// The value of the first column.
    constant: f64,
    /// A list for each further column, and a last one for the fitted vector less its [`known_part`].
    coefficients: Vec<Vec<f64>>,
    /// The number of the site's own columns.
    own: usize,
}

impl Mixture {
    /// Looks for coefficients that give `exact` up to rounding, and returns them with what they do give.
    /// There are none with a categorical site covariate, or with nearly collinear or extreme ones.
    pub(super) fn find(
        null: &NullModel,
        columns: &Columns,
        exact: &NullColumns,
    ) -> Option<(Self, NullColumns)> {
        let has_levels =
            columns.site_covariates.iter().any(|it| matches!(it.values, SiteValues::Levels(_)));
        let constant = *exact.columns[0].first().filter(|_| !has_levels)?;
        // A sample can lack a rare level of a shared covariate.
        let mut steps = vec![exact.outcome.len().div_ceil(SAMPLED_PEOPLE), 1];
        steps.dedup();
        steps.into_iter().find_map(|step| {
            let (centres, coefficients) = regress(null, columns, exact, step);
            let mixture = Self { centres, constant, coefficients, own: exact.own };
            let mixed = mixture.apply(null, columns);
            let are_close = vectors(null, exact).zip(vectors(null, &mixed)).all(is_close);
            are_close.then_some((mixture, mixed))
        })
    }

    /// Computes the design's vectors. They have the same bits on every processor.
    pub(super) fn apply(&self, null: &NullModel, columns: &Columns) -> NullColumns {
        let samples = columns.analysed_count();
        let mut all = Vec::from_iter(self.coefficients.iter().map(|_| Vec::with_capacity(samples)));
        let slopes = Vec::from_iter(self.coefficients.iter().map(|it| &it[1..]));
        for (number, analysed) in columns.analysed.chunks(STRETCH_SAMPLES).enumerate() {
            let centred = |(values, centre): (&Vec<f64>, &f64)| {
                let mut values =
                    chosen_values(&values[number * STRETCH_SAMPLES..][..analysed.len()], analysed);
                values.iter_mut().for_each(|value| *value -= centre);
                values
            };
            let terms = Vec::from_iter(covariates(columns).zip(&self.centres).map(centred));
            let (start, count) = (all[0].len(), analysed.iter().filter(|&&is| is).count());
            let mut stretches = Vec::from_iter(all.iter_mut().zip(&self.coefficients).map(
                |(vector, coefficients)| {
                    vector.resize(start + count, coefficients[0]);
                    &mut vector[start..]
                },
            ));
            add_combinations(&mut stretches, &slopes, &terms);
        }
        let mut fitted = all.pop().expect("the fitted vector comes last");
        add_scaled(&mut fitted, 1.0, &known_part(null, columns));
        all.insert(0, vec![self.constant; samples]);
        let (outcome, weights, predictor) = match null.family {
            Family::Logistic => {
                let outcome = columns.of_analysed(&columns.outcome);
                let weights = LogisticTerms::of_all(&fitted, &outcome).2;
                (outcome, weights, fitted)
            }
            Family::Linear => (fitted, vec![1.0; samples], vec![0.0; samples]),
        };
        NullColumns { outcome, predictor, weights, columns: all, own: self.own }
    }
}

/// Iterates over the numeric covariates, the site's own first.
fn covariates(columns: &Columns) -> impl Iterator<Item = &Vec<f64>> {
    let own = columns.site_covariates.iter().filter_map(|covariate| match &covariate.values {
        SiteValues::Numbers(values) => Some(values),
        SiteValues::Absent | SiteValues::Levels(_) => None,
    });
    own.chain(columns.covariates.iter().map(|covariate| &covariate.values))
}

/// Iterates over the vectors that a [`Mixture`] gives. The last is the *fitted* one: a logistic model's
/// predictor, or a linear model's residuals.
fn vectors<'a>(null: &NullModel, design: &'a NullColumns) -> impl Iterator<Item = &'a Vec<f64>> {
    let fitted = if null.family.is_binary() { &design.predictor } else { &design.outcome };
    design.columns[1..].iter().chain([fitted])
}

/// Returns the part of the fitted vector that does not come from the covariates. It is empty if it is zero.
fn known_part(null: &NullModel, columns: &Columns) -> Vec<f64> {
    match (null.family, outcome_and_offset(columns, null.offset)) {
        (Family::Logistic, (_, offset)) => offset,
        (Family::Linear, (outcome, _)) => {
            null.outcome_scale.apply(&outcome).iter().map(|it| it / null.loss.sqrt()).collect()
        }
    }
}

/// Returns the centres and the coefficients of a [`Mixture`], from one analysed sample in `step`.
fn regress(
    null: &NullModel,
    columns: &Columns,
    exact: &NullColumns,
    step: usize,
) -> (Vec<f64>, Vec<Vec<f64>>) {
    let sampled = |values: &Vec<f64>| Vec::from_iter(values.iter().copied().step_by(step));
    let mut rests = Vec::from_iter(vectors(null, exact).map(sampled));
    let fitted = rests.last_mut().expect("the fitted vector comes last");
    add_scaled(fitted, -1.0, &sampled(&known_part(null, columns)));

    let people = Vec::from_iter(columns.analysed_samples().into_iter().step_by(step));
    let (ones, mut centres) = (vec![1.0; people.len()], Vec::new());
    let mut terms = vec![ones.clone()];
    for all in covariates(columns) {
        let mut values = Vec::from_iter(people.iter().map(|&it| all[it]));
        let centre = total(&values) / people.len() as f64;
        values.iter_mut().for_each(|value| *value -= centre);
        centres.push(centre);
        terms.push(values);
    }
    let gram = PackedTriangle::gram(&terms, &ones);
    let gram = Elimination::with_min_pivot_share(gram, terms.len(), MIN_INDEPENDENT_SHARE);
    let mut coefficients = vec![vec![0.0; terms.len()]; rests.len()];
    // The second pass removes the rounding error of the first.
    for _ in 0..2 {
        let solve = |products: &Vec<f64>| gram.solve(&gram.split(products).0, &[]);
        let mut parts = Vec::from_iter(cross_products(&rests, &terms, &ones).iter().map(solve));
        coefficients.iter_mut().zip(&parts).for_each(|(sum, part)| add_scaled(sum, 1.0, part));
        parts.iter_mut().flatten().for_each(|part| *part = -*part);
        add_combinations(&mut rests, &parts, &terms);
    }
    (centres, coefficients)
}

/// Returns whether each `mixed` value is within [`MAX_RELATIVE_ERROR`] of the `exact` one.
fn is_close((exact, mixed): (&Vec<f64>, &Vec<f64>)) -> bool {
    let sampled = exact.iter().step_by(exact.len().div_ceil(SAMPLED_PEOPLE));
    let typical = sampled.clone().map(|value| value.abs()).sum::<f64>() / sampled.len() as f64;
    let is_near = |(exact, mixed): (&f64, &f64)| {
        (exact - mixed).abs() <= MAX_RELATIVE_ERROR * (exact.abs() + typical)
    };
    exact.iter().zip(mixed).fold(typical.is_finite(), |all, pair| all & is_near(pair))
}

#[cfg(test)]
mod tests {
    use cofit_core::sum::local_sums;
    use cofit_core::{Covariate, SiteCovariate};

    use super::*;
    use crate::fit_null;
    use crate::null::AnalysedData;

    const PEOPLE: u32 = 20_000;

    fn each(value: impl Fn(f64) -> f64) -> Vec<f64> {
        (0..PEOPLE).map(|person| value(person.into())).collect()
    }

    /// Returns whether a model with age, a component and this shared covariate has a mixture.
    fn has_mixture(family: Family, site_intercepts: bool, further: Vec<f64>) -> bool {
        let age = each(|it| 60.0 + 9.0 * libm::sin(it));
        let values = SiteValues::Numbers(each(|it| 0.01 * libm::cos(it * it)));
        let own = site_intercepts.then(|| SiteCovariate { name: "pc".into(), values });
        let mut columns = Columns {
            family,
            site_intercepts,
            analysed: (0..PEOPLE).map(|person| person % 7 != 3).collect(),
            outcome: each(|it| f64::from(libm::sin(0.37 * it * it) + 0.3 * libm::sin(it) > 0.5)),
            covariates: [age, further].map(|values| Covariate { name: "x".into(), values }).into(),
            site_covariates: own.into_iter().collect(),
            ..Columns::default()
        };
        columns.restore_invariants();
        let null = futures::executor::block_on(fit_null(&columns, &mut local_sums(1).remove(0)));
        let null = null.unwrap();
        let exact = NullColumns::new(&null, &AnalysedData::of(&columns, None));
        Mixture::find(&null, &columns, &exact).is_some()
    }

    #[test]
    fn usual_covariates_have_a_mixture_and_nearly_collinear_ones_have_none() {
        for family in [Family::Logistic, Family::Linear] {
            for site_intercepts in [false, true] {
                let has = |further| has_mixture(family, site_intercepts, further);
                assert!(has(each(|it| it % 2.0)) && has(each(|_| 5.0)));
                assert!(has(each(|it| f64::from(it % 35.0 == 1.0))), "the sample lacks these");
                assert!(!has(each(|it| libm::sin(it) + 1e-4 * libm::cos(3.0 * it))));
            }
        }
    }
}
