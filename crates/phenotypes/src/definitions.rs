//! Makes sure that all sites' dictionaries give a scan's columns the same formulas and units.

use std::collections::BTreeSet;

use cofit_core::{Analysis, SiteName};
use serde::{Deserialize, Serialize};

use crate::table::Entry;
use crate::{ModelError, PhenotypeTable};

/// The words round a column's name and its formula, in the notice that records them. Signed plans
/// hold that notice and [`recorded_formula`] reads it, so they must not change.
const RECORD: [&str; 3] = ["column ", " is computed as ", " at each site"];

/// What one site's dictionary says about a column.
#[derive(Serialize, Deserialize)]
pub(crate) struct Definition {
    name: String,
    formula: Option<String>,
    /// It is `None` too if the site lacks the column.
    unit: Option<String>,
    /// A column that the formula reads, and that the site lacks.
    lacking_input: Option<String>,
}

/// Returns the site's definitions of the columns of `analysis`, and of their inputs.
pub(crate) fn of(table: &PhenotypeTable, analysis: &Analysis) -> Vec<Definition> {
    let names = BTreeSet::from_iter(analysis.columns().flat_map(|name| table.with_inputs(name)));
    let define = |name: &str| {
        let formula = table.formula(name);
        let unit = match table.entry(name) {
            Some(Entry::Quantitative { unit, .. }) => unit.clone(),
            _ => None,
        };
        let lacking = formula.and_then(|it| it.inputs().into_iter().find(|it| !table.has(it)));
        (formula.is_some() || unit.is_some()).then(|| Definition {
            name: name.into(),
            formula: formula.map(|formula| formula.text()),
            unit,
            lacking_input: lacking.map(String::from),
        })
    };
    names.into_iter().filter_map(define).collect()
}

/// Compares the sites' definitions, and returns the notices that record each formula.
///
/// # Errors
///
/// Fails if a site lacks a formula or has another, if two sites state different units, or if no site
/// has a formula's inputs.
pub(crate) fn agree(sites: &[(&SiteName, &[Definition])]) -> Result<Vec<String>, ModelError> {
    let names = BTreeSet::from_iter(sites.iter().flat_map(|it| it.1).map(|it| &it.name));
    let mut notices = Vec::new();
    for name in names {
        let own = sites.iter().map(|&(site, all)| (site, all.iter().find(|it| it.name == *name)));
        let own = Vec::from_iter(own);
        let formulas = own.iter().map(|&(site, it)| (site, it.and_then(|it| it.formula.as_ref())));
        let formula = common(name, "formula", formulas)?;
        let units = own.iter().filter_map(|&(site, it)| Some((site, it?)));
        let units = units.filter(|(_, it)| it.lacking_input.is_none());
        let unit = common(name, "unit", units.map(|(site, it)| (site, it.unit.as_ref())))?;
        let Some(formula) = formula else { continue };
        let unit = unit.map(|unit| format!(", in {unit}")).unwrap_or_default();
        let [start, middle, end] = RECORD;
        notices.push(format!("{start}{name}{middle}{formula}{end}{unit}"));
        let lacking = own.iter().filter_map(|&(site, it)| {
            let input = it?.lacking_input.as_ref()?;
            Some(format!("site {site} lacks the column {input}, which the formula of {name} reads"))
        });
        let lacking = Vec::from_iter(lacking);
        if let Some(first) = lacking.first().filter(|_| lacking.len() == sites.len()) {
            return Err(ModelError::Unsupported(format!(
                "no site can compute {name}: {first}. Check the formula in dictionary.tsv"
            )));
        }
        notices.extend(lacking);
    }
    Ok(notices)
}

/// Returns the formula that a model's `notices` record for the column `name`.
pub(crate) fn recorded_formula<'a>(notices: &'a [String], name: &str) -> Option<&'a str> {
    let [start, middle, end] = RECORD;
    notices.iter().find_map(|notice| {
        let rest = notice.strip_prefix(start)?.strip_prefix(name)?.strip_prefix(middle)?;
        Some(rest.split_once(end)?.0)
    })
}

/// Returns the formula or the unit, as `what` says, that all `sites` have for the column `name`.
fn common<'a>(
    name: &str,
    what: &str,
    sites: impl Iterator<Item = (&'a SiteName, Option<&'a String>)>,
) -> Result<Option<&'a String>, ModelError> {
    let sites = Vec::from_iter(sites);
    let count = |text| sites.iter().filter(|it| it.1 == text).count();
    let Some(&usual) = sites.iter().max_by_key(|it| count(it.1)) else { return Ok(None) };
    let Some(&odd) = sites.iter().find(|it| it.1 != usual.1) else { return Ok(usual.1) };
    let [odd, usual] = [odd, usual].map(|(site, text)| {
        (site.clone(), text.map_or(format!("no {what}"), |text| format!("the {what} {text}")))
    });
    Err(ModelError::DefinitionsDiffer { name: name.into(), odd, usual })
}
