//! Writes chosen rows of one or many scans as one table, between columns of the caller's own.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::io::{self, Write};
use std::path::Path;

use cofit_core::{ExtraColumn, Outcome, VariantIndex};

use super::layout::{Cell, InfoLayout, Layout, NativeLayout, further_cells, further_columns};
use super::{text, write_atomically};
use crate::{Results, SetAside, VariantStatus};

/// One row of a table.
pub struct TableRow<'a> {
    /// The cells before the usual columns. `None` is written as `NA`.
    pub before: Vec<Option<&'a str>>,
    /// The scan.
    pub results: &'a Results,
    /// The variant, which must have a row in an export.
    pub variant: VariantIndex,
    /// The cells after the usual columns. A column for which there is none gets the scan's own
    /// extra column of that name, or else `NA`.
    pub after: Vec<Option<&'a str>>,
}

/// Writes `rows` under the headings `before`, the usual columns and `after`. The usual columns are
/// those that an export of any of the `scans` has. The file is bgzipped if its name ends in `.gz`.
///
/// # Errors
///
/// Fails if the file cannot be written. An earlier file at `path` is then as it was.
pub fn write_table<'a>(
    path: &Path,
    headings: (&[&str], &[&str]),
    scans: &[&Results],
    rows: impl Iterator<Item = TableRow<'a>>,
) -> io::Result<()> {
    write_turned_table(path, headings, scans, rows.map(|row| (row, None)))
}

/// Does what [`write_table`] does. A row may come with whether its effect allele is REF, which turns the signs of
/// its `BETA` and `Z`, and gives its cells in any columns `EFFECT_ALLELE` and `EFFECT_FREQ` among `after`.
///
/// # Errors
///
/// Fails in the same way.
pub fn write_turned_table<'a>(
    path: &Path,
    (before, after): (&[&str], &[&str]),
    scans: &[&Results],
    rows: impl Iterator<Item = (TableRow<'a>, Option<bool>)>,
) -> io::Result<()> {
    let has_info = scans.iter().any(|scan| scan.has_info());
    let fixed = if has_info { InfoLayout::COLUMNS } else { NativeLayout::COLUMNS };
    let extra = BTreeSet::from_iter(scans.iter().flat_map(|scan| scan.extra_columns()));
    let set_aside = scans.iter().any(|scan| scan.set_aside.is_some()).then_some(SetAside::COLUMN);
    let extra = extra.into_iter().map(ExtraColumn::name).chain(set_aside);
    let extra = Vec::from_iter(extra.filter(|name| !after.contains(name)));
    let write = |out: &mut dyn Write| {
        writeln!(out, "{}", [before, fixed, &extra, after].concat().join("\t"))?;
        let (mut usual, mut line) = (Vec::new(), Vec::new());
        for (row, is_turned) in rows {
            let TableRow { results, variant, .. } = row;
            let mut status = results.get(variant);
            if let (VariantStatus::Published(_, Outcome::Fitted(_, estimate)), Some(true)) =
                (&mut status, is_turned)
            {
                estimate.beta = 0.0 - estimate.beta;
            }
            InfoLayout::fill(results, variant, status, &mut usual);
            let of_scan = |name: &&str| {
                if let Some(cell) = is_turned.and_then(|it| effect_cell(name, &row, it)) {
                    return cell;
                }
                let mut cells = further_columns(results).zip(further_cells(results, variant));
                cells.find(|(column, _)| column == name).map_or(Cell::Missing, |(_, cell)| cell)
            };
            let own = |text: &Option<&'a str>| text.map_or(Cell::Missing, as_text);
            let cells = (row.before.iter().map(own))
                .chain(usual.drain(..).take(fixed.len()))
                .chain(extra.iter().map(of_scan))
                .chain(after.iter().enumerate().map(|(place, name)| {
                    row.after.get(place).copied().flatten().map_or_else(|| of_scan(name), as_text)
                }));
            line.clear();
            for cell in cells {
                text::print::<NativeLayout>(&cell, &mut line);
                line.push(b'\t');
            }
            line.pop();
            line.push(b'\n');
            out.write_all(&line)?;
        }
        Ok(())
    };
    write_text(path, write)
}

/// Writes a table whose cells are all the caller's own. `None` is written as `NA`.
///
/// # Errors
///
/// Fails as [`write_table`] does.
pub fn write_plain_table(
    path: &Path,
    headings: &[&str],
    rows: impl IntoIterator<Item = Vec<Option<String>>>,
) -> io::Result<()> {
    write_text(path, |out| {
        writeln!(out, "{}", headings.join("\t"))?;
        rows.into_iter().try_for_each(|row| {
            let cell =
                |text: &Option<String>| printed(text.as_deref().map_or(Cell::Missing, as_text));
            writeln!(out, "{}", Vec::from_iter(row.iter().map(cell)).join("\t"))
        })
    })
}

/// Returns a number as exports print it.
pub fn real_text(value: f64) -> String {
    printed(value.into())
}

/// Returns the p-value with this -log10 as exports print it.
pub fn p_text(log10p: f64) -> String {
    printed(Cell::p_value(log10p))
}

pub(super) fn printed(cell: Cell) -> String {
    let mut bytes = Vec::new();
    text::print::<NativeLayout>(&cell, &mut bytes);
    String::from_utf8_lossy(&bytes).into()
}

/// Replaces a file, which is bgzipped if its name ends in `.gz`.
fn write_text(path: &Path, write: impl FnOnce(&mut dyn Write) -> io::Result<()>) -> io::Result<()> {
    write_atomically(path, |file| match path.extension().is_some_and(|it| it == "gz") {
        true => {
            let mut compressed = noodles_bgzf::io::Writer::new(file);
            write(&mut compressed).and_then(|()| compressed.finish().map(drop))
        }
        false => write(file),
    })
}

/// Returns a row's cell in the column `name`, if that is one of the effect allele's.
fn effect_cell<'a>(name: &str, row: &TableRow<'a>, is_turned: bool) -> Option<Cell<'a>> {
    let (variant, calls) =
        (row.results.list.get(row.variant), row.results.get(row.variant).calls());
    let frequency = calls.map(|it| it.alt_frequency).filter(|it| !it.is_nan());
    // Rounding keeps the digits that the subtraction would blur.
    let turned = |frequency: f64| ((1.0 - frequency) * 1e12).round() / 1e12;
    match (name, is_turned) {
        ("EFFECT_ALLELE", true) => Some(variant.reference.into()),
        ("EFFECT_ALLELE", false) => Some(variant.alternate.into()),
        ("EFFECT_FREQ", true) => Some(frequency.map(turned).into()),
        ("EFFECT_FREQ", false) => Some(frequency.into()),
        _ => None,
    }
}

fn as_text(text: &str) -> Cell<'_> {
    Cell::Text(text_cell(text))
}

/// Returns a user's text as one cell, which a spreadsheet does not take for a formula.
pub(crate) fn text_cell(text: &str) -> Cow<'_, str> {
    let is_formula = text.trim_start().starts_with(['=', '+', '-', '@'])
        && !(text.starts_with('-') && text.parse().is_ok_and(f64::is_finite));
    let mark = if is_formula { "'" } else { "" };
    match (text.contains(['"', '\t', '\r', '\n']), mark) {
        (false, "") => text.into(),
        (false, _) => format!("{mark}{text}").into(),
        (true, _) => format!("\"{mark}{}\"", text.replace('"', "\"\"")).into(),
    }
}
