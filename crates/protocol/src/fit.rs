//! Defines a *fit*, which is a scan of no variants, and reads any scan's covariates' estimates from its plan.

use std::collections::BTreeSet;

use cofit_core::Estimate;

use crate::rounding::rounded_estimate;
use crate::{Admitted, Cohort, DataVersion, ScanRequest};

/// The log-likelihood is a multiple of one over this.
const LIKELIHOOD_STEPS: f64 = 1e7;

/// The model without a variant, rounded as rows are.
pub struct Fit {
    /// The name and any estimate of each shared covariate, each further level and each conditioning variant.
    pub terms: Vec<(String, Option<Estimate>)>,
    /// The same estimates before rounding, for arithmetic.
    pub unrounded: Vec<Option<Estimate>>,
    /// The people.
    pub cohort: Cohort,
    /// The log-likelihood, which is the partial one in a Cox model.
    pub log_likelihood: Option<f64>,
    /// The residual degrees of freedom.
    pub freedom: u32,
    /// Whether the estimates are log hazard ratios.
    pub is_cox: bool,
    /// The version of the sites' data, unless a release up to 0.5.0 made the plan.
    pub data: Option<DataVersion>,
}

impl ScanRequest {
    /// Returns whether this asks only for the model without a variant, and so ends with its plan.
    pub fn is_fit(&self) -> bool {
        self.variants.count() == 0 && !self.dry_run
    }
}

/// A row of a fit's table: the coefficient of one requested column, less that of any `reference` column.
#[derive(Debug, PartialEq)]
struct Term {
    name: String,
    column: usize,
    reference: Option<usize>,
}

impl Admitted {
    /// Returns the plan's null fit, which has no offsets.
    pub fn fit(&self) -> Fit {
        let (null, cox) = (&self.null_model, self.details.0.cox.as_ref());
        let (terms, columns) = self.terms();
        let contrasts = Vec::from_iter(terms.iter().map(|it| (it.column, it.reference)));
        let (unrounded, freedom) =
            (null.contrasts(columns, &contrasts, cox), null.residual_freedom() + 1);
        let estimates = unrounded.iter().map(|&it| rounded_estimate(it?, freedom));
        let rounded = |value: f64| (value * LIKELIHOOD_STEPS).round() / LIKELIHOOD_STEPS;
        Fit {
            terms: terms.into_iter().map(|it| it.name).zip(estimates).collect(),
            unrounded,
            cohort: self.cohort(),
            log_likelihood: null.log_likelihood(cox).map(rounded),
            freedom,
            is_cox: cox.is_some(),
            data: self.details.0.data.clone(),
        }
    }

    /// Returns the terms, and the number of columns that were requested.
    fn terms(&self) -> (Vec<Term>, usize) {
        let (model, analysis) = (&self.recipe.model, self.recipe.model.analysis());
        let kept = BTreeSet::from_iter(self.null_model.covariate_means().map(|it| it.0));
        let plain =
            |(name, column): (&String, _)| Term { name: name.clone(), column, reference: None };
        let mut terms = Vec::from_iter(analysis.covariates.iter().zip(0..).map(plain));
        let mut next = terms.len();
        for (place, (name, levels)) in analysis.categorical.iter().zip(model.levels()).enumerate() {
            let empty = self.details.0.empty_levels.get(place).map_or(&[][..], Vec::as_slice);
            terms.extend(level_terms(name, levels, next, empty, &kept));
            next += levels.len().saturating_sub(1);
        }
        terms.extend(analysis.conditioning.iter().map(|it| &it.name).zip(next..).map(plain));
        (terms, next + analysis.conditioning.len())
    }
}

/// Returns the terms of a categorical covariate, whose second level has the column `first`.
///
/// The first level has no column, and the fit has only `kept` some of the others. All levels without a column
/// share one coefficient of zero, so the reference is all of those that are not `empty`. If that is not the first
/// level alone, the terms name it. A single one is exchanged for the first level that has people.
fn level_terms(
    name: &str,
    levels: &[String],
    first: usize,
    empty: &[u32],
    kept: &BTreeSet<usize>,
) -> Vec<Term> {
    let column = |level: usize| first + level - 1;
    let present = Vec::from_iter((0..levels.len()).filter(|&it| !empty.contains(&(it as u32))));
    let lacks_column = |level: &usize| *level == 0 || !kept.contains(&column(*level));
    let (references, subtracted) =
        match Vec::from_iter(present.iter().copied().filter(lacks_column)) {
            one if one.len() == 1 && one[0] != 0 => (vec![present[0]], Some(present[0])),
            others => (others, None),
        };
    let named = Vec::from_iter(references.iter().map(|&it| levels[it].as_str())).join(" and ");
    let term = |level: usize| {
        let is_compared = present.contains(&level) && !references.contains(&level);
        let against =
            if is_compared && references != [0] { format!(" vs {named}") } else { "".into() };
        let reference = subtracted.filter(|_| is_compared).map(column);
        Term {
            name: format!("{name}={}{against}", levels[level]),
            column: column(level),
            reference,
        }
    };
    (1..levels.len()).filter(|&level| Some(level) != subtracted).map(term).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_term_names_any_reference_but_the_first_level() {
        let terms = |empty: &[u32], kept: &[usize]| {
            let (levels, kept) = (["a", "b", "c", "d"].map(String::from), kept.iter().copied());
            let terms = level_terms("x", &levels, 1, empty, &kept.collect());
            Vec::from_iter(terms.iter().map(|it| format!("{} {:?}", it.name, it.reference)))
        };
        assert_eq!(terms(&[3], &[1, 2]), ["x=b None", "x=c None", "x=d None"]);
        assert_eq!(terms(&[0], &[1, 2]), ["x=c vs b Some(1)", "x=d vs b Some(1)"]);
        assert_eq!(terms(&[0, 3], &[1]), ["x=c vs b Some(1)", "x=d None"]);
        // The first level is a whole site, or an earlier release has not said that it is empty.
        assert_eq!(terms(&[], &[1, 2]), ["x=b vs a and d None", "x=c vs a and d None", "x=d None"]);
    }
}
