//! Gives a row's usual cells as text, for a table of more scans than memory holds at once.

use cofit_core::{ExtraColumn, VariantIndex};

use super::layout::{Cell, InfoLayout, Layout, NativeLayout};
use super::table::printed;
use crate::Results;

fn fixed_columns(results: &Results) -> &'static [&'static str] {
    if results.has_info() { InfoLayout::COLUMNS } else { NativeLayout::COLUMNS }
}

/// Returns the columns of an export of `results`.
pub fn export_columns(results: &Results) -> Vec<&'static str> {
    let extra = results.extra_columns().map(ExtraColumn::name);
    fixed_columns(results).iter().copied().chain(extra).collect()
}

/// Returns a variant's cells in the [`export_columns`], as an export prints them. It must have a row.
pub fn export_cells(results: &Results, variant: VariantIndex) -> Vec<Option<String>> {
    let mut cells = Vec::new();
    InfoLayout::fill(results, variant, results.get(variant), &mut cells);
    cells.truncate(fixed_columns(results).len());
    cells.extend(results.extra_columns().zip(results.extra_cells(variant)).map(Cell::extra));
    let text = |cell| match cell {
        Cell::Missing => None,
        Cell::Text(text) => Some(text.to_string()),
        number => Some(printed(number)),
    };
    cells.into_iter().map(text).collect()
}
