//! Lets a site recompute lost values ahead of the checks.
//!
//! The checks recompute what they need from their [`ColumnSource`]. That fails for a column which rests on
//! genotypes that only an earlier scan used, since the source has not read those.

use std::collections::BTreeSet;

use super::column::ColumnSource;
use super::evaluate::Evaluator;
use super::history::{History, HistoryError, Known, Values, View};
use crate::Consortium;

/// Returns the recipes of those scans of the `history` that use genotypes, and of which a column's values are lost.
///
/// # Errors
///
/// Fails if the stored values cannot be opened.
pub fn recipes_with_lost_values(
    history: &History,
    source: &impl ColumnSource,
) -> Result<Vec<Vec<u8>>, HistoryError> {
    let mut recipes = BTreeSet::from_iter(history.recipes());
    recipes.retain(|recipe| {
        let analysis = source.analysis(recipe);
        analysis.is_some_and(|it| !it.conditioning.is_empty() || it.options.site_pcs > 0)
    });
    if recipes.is_empty() {
        return Ok(Vec::new());
    }
    let values = history.values.open(&history.digester(source.people()))?;
    let lost = View::of(history).entries.into_iter().filter_map(|known| {
        let recipe = &known.scan()?.recipe[..];
        (recipes.contains(recipe) && !values.has(known.current?)).then_some(recipe)
    });
    Ok(BTreeSet::from_iter(lost).into_iter().map(Vec::from).collect())
}

/// Stores the lost values of the scans with these `recipes` again, as far as `source` still gives them.
///
/// # Errors
///
/// Fails if the values cannot be written.
pub fn restore_values(
    consortium: &Consortium<'_>,
    history: &History,
    source: &impl ColumnSource,
    recipes: &[Vec<u8>],
) -> Result<(), HistoryError> {
    let view = View::of(history);
    let evaluator = Evaluator::new(consortium, history, &view, source)?;
    let is_wanted = |known: &&Known| known.scan().is_some_and(|it| recipes.contains(&it.recipe));
    evaluator.recompute_lost(view.entries.iter().filter(is_wanted));
    evaluator.values.as_ref().map_or(Ok(()), Values::check_writes)
}
