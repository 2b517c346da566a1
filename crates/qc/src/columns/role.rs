//! Decides which of a scan's columns are compared, and what each is used for.

use std::collections::BTreeSet;

use cofit_core::{Analysis, Condition, Expression};
use cofit_phenotypes::{PhenotypeTable, is_principal_component, usual_label};

use crate::is_sex_column;
use crate::sex::words;

/// The words in the name of a column that says where people or their samples come from.
const WORDS_FOR_ORIGIN: &str = "ancestry ethnicity ethnic race population pop superpop superpopulation \
    origin country region centre center site clinic hospital cohort study batch array chip plate platform \
    wave visit phase freeze";

/// What a scan uses a column for. It follows from the request alone, so that all sites agree on it.
#[derive(Clone, Default)]
pub(super) struct Role {
    pub is_trait: bool,
    pub is_sex: bool,
    /// Whether only its labels are read, so that their numbers have no scale.
    pub is_levels: bool,
    /// Whether its name is that of groups, such as ancestries or batches, of which each site has its own share.
    pub names_origins: bool,
    /// The labels by which people are chosen.
    pub selected: BTreeSet<String>,
    /// Whether a filter leaves out one label, and so keeps any code for a missing value.
    pub keeps_others: bool,
}

impl Role {
    pub(super) fn of(name: &str, analysis: &Analysis) -> Self {
        let selectors = analysis.stratum.iter().chain(&analysis.males);
        let mut selected =
            Vec::from_iter(selectors.filter(|it| it.column == name).map(|it| &it.label));
        let mut keeps_others = false;
        for filter in analysis.filters.iter().filter(|it| it.column == name) {
            if let Condition::Equal(label) | Condition::NotEqual(label) = &filter.condition {
                selected.push(label);
                keeps_others |= matches!(filter.condition, Condition::NotEqual(_));
            }
        }
        let has_labels = !selected.is_empty() || analysis.categorical.iter().any(|it| it == name);
        Self {
            is_trait: analysis.phenotype == name,
            is_sex: is_sex_column(name) || analysis.males.iter().any(|it| it.column == name),
            is_levels: has_labels && !analysis.numeric_columns().contains(&name),
            names_origins: names_origins(name),
            selected: selected.into_iter().map(|it| usual_label(it)).collect(),
            keeps_others,
        }
    }
}

/// Returns whether a column's name says that it records where people or their samples come from.
pub(super) fn names_origins(name: &str) -> bool {
    words(name).any(|word| WORDS_FOR_ORIGIN.split_whitespace().any(|it| it == word))
}

/// Returns the columns of the files whose values must mean the same at every site.
///
/// That leaves out site covariates and ranked columns, which are only compared within a site, and a Cox model's
/// [times](super::time_origin). Principal components and scores are exempt, since a site of another ancestry truly differs in them.
pub(super) fn compared_columns<'a>(
    analysis: &'a Analysis,
    table: &'a PhenotypeTable,
) -> BTreeSet<&'a str> {
    let unranked = |text: &'a String| {
        Expression::parse(text).map(|it| unranked_columns(&it)).unwrap_or_default()
    };
    let outcome = Some(&analysis.phenotype).filter(|_| !analysis.options.rint_residuals);
    let categorical =
        analysis.categorical.iter().filter(|it| cofit_core::decile_argument(it).is_none());
    let labels = categorical.chain(analysis.selecting_columns());
    let others = analysis.covariates.iter().flat_map(unranked).chain(labels.map(String::as_str));
    let others = others.filter(|name| !is_principal_component(name));
    let read = outcome.into_iter().flat_map(unranked).chain(others);
    let is_written = |name: &&str| {
        table.with_inputs(name).all(|input| input == *name) && table.score(name).is_none()
    };
    read.flat_map(|name| table.with_inputs(name)).filter(is_written).collect()
}

fn unranked_columns<'a>(expression: &Expression<'a>) -> Vec<&'a str> {
    match expression {
        Expression::Rint(_) => Vec::new(),
        Expression::Log(inner) | Expression::Power(inner, _) => unranked_columns(inner),
        Expression::Product(factors) => factors.iter().flat_map(unranked_columns).collect(),
        Expression::Column(_) | Expression::Number(_) | Expression::Arithmetic(..) => {
            expression.columns()
        }
    }
}

/// Returns the column of an expression that reads only one. A poll asks about that, since an analyst could vary the
/// expression until an answer turned on one person's value.
pub(super) fn only_column(text: &str) -> Option<&str> {
    let columns = Expression::parse(text).ok()?.columns();
    columns.first().copied().filter(|first| columns.iter().all(|it| it == first))
}

/// Returns the column of a trait that is ranked. It has no profile, and looks the same if it is reversed.
pub(super) fn ranked_trait(analysis: &Analysis) -> Option<&str> {
    let is_ranked = analysis.options.rint_residuals
        || Expression::parse(&analysis.phenotype).is_ok_and(|it| it.has_rint());
    only_column(&analysis.phenotype).filter(|it| is_ranked && !is_principal_component(it))
}
