//! Tallies a scan's sets of people among those who have calls, for the rule `few_people`.

use cofit_core::{Analysis, Columns, Covariate, Family};
use cofit_disclosure::checks::{PeopleSets, checked_columns};
use cofit_regression::{CalledPeople, Design, PatternOf, Tallies};

/// Returns those of a model's `columns` that its rows must be judged by.
///
/// Those of a linear model include its residuals, in which somebody can be extreme whose trait and covariates are not.
pub(super) fn of_model(columns: &Columns, design: &Design, halves_males: bool) -> Columns {
    let mut own = columns.clone();
    own.covariates.truncate(own.covariates.len() - design.conditioning.len());
    own.male.take_if(|_| !halves_males);
    if design.family == Family::Linear {
        let mut values = vec![0.0; own.analysed.len()];
        own.analysed_samples()
            .into_iter()
            .zip(&design.outcome)
            .for_each(|(at, &it)| values[at] = it);
        own.covariates.push(Covariate { name: "residuals".into(), values });
    }
    own
}

/// Tallies `columns`, which must lack the conditioning variants. Each of the `patterns` says whether a sample has
/// calls, and `pattern_of` finds a variant's.
pub(super) fn tally(
    columns: Columns,
    analysis: &Analysis,
    patterns: impl Iterator<Item = impl Fn(usize) -> bool>,
    pattern_of: PatternOf,
) -> CalledPeople {
    let analysed = columns.analysed_samples();
    let checked = checked_columns(columns, analysis, |_| false);
    let sets = PeopleSets::of(&checked);
    let among = |is_called: &dyn Fn(usize) -> bool| Tallies {
        people: analysed.iter().filter(|&&it| is_called(it)).count() as u32,
        columns: sets.tally(is_called),
    };
    let patterns = patterns.map(|it| among(&it)).collect();
    CalledPeople { everybody: among(&|_| true), patterns, pattern_of }
}
