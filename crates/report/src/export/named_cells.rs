//! Gives a row's usual cells as text, for a table of more scans than memory holds at once.

use cofit_core::VariantIndex;

use super::layout::{Cell, InfoLayout, Layout, NativeLayout, further_cells, further_columns};
use super::table::printed;
use crate::Results;

fn fixed_columns(results: &Results) -> &'static [&'static str] {
    if results.has_info() { InfoLayout::COLUMNS } else { NativeLayout::COLUMNS }
}

/// Returns the columns of an export of `results`.
pub fn export_columns(results: &Results) -> Vec<&'static str> {
    fixed_columns(results).iter().copied().chain(further_columns(results)).collect()
}

/// Returns a variant's cells in the [`export_columns`], as an export prints them. It must have a row.
pub fn export_cells(results: &Results, variant: VariantIndex) -> Vec<Option<String>> {
    let mut cells = Vec::new();
    InfoLayout::fill(results, variant, results.get(variant), &mut cells);
    cells.truncate(fixed_columns(results).len());
    cells.extend(further_cells(results, variant));
    let text = |cell| match cell {
        Cell::Missing => None,
        Cell::Text(text) => Some(text.to_string()),
        number => Some(printed(number)),
    };
    cells.into_iter().map(text).collect()
}
