//! Rewrites a table with tabs between its cells, and with one line for each row.
//!
//! The `csv` crate does not serve here: it has no separator for a run of white space, and cannot
//! take both ways in which R escapes a quote.

use super::file::unquoted;

/// What stands between the cells of a table.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Separator {
    /// One character, so that two in a row enclose an empty cell.
    Each(char),
    /// Any run of spaces and tabs.
    WhiteSpace,
}

impl Separator {
    /// Returns the tab, comma or semicolon that makes `column` a cell of the `header`, or else white
    /// space.
    pub(super) fn of(header: &str, column: &str) -> Self {
        let has_column = |&separator: &Self| {
            with_tabs(header, separator).split('\t').any(|cell| is_named(unquoted(cell), column))
        };
        ['\t', ',', ';'].map(Self::Each).into_iter().find(has_column).unwrap_or(Self::WhiteSpace)
    }
}

/// Returns whether a `cell` of a header names `column`, in any case and perhaps after PLINK's `#`.
pub(super) fn is_named(cell: &str, column: &str) -> bool {
    cell.trim_start_matches('#').eq_ignore_ascii_case(column)
}

/// Replaces each `separator` outside double quotes by a tab. Tabs and line breaks inside quotes become
/// spaces, and each row keeps its line number.
pub(super) fn with_tabs(text: &str, separator: Separator) -> String {
    let (separator, padding) = match separator {
        Separator::Each(character) => (character, &[][..]),
        Separator::WhiteSpace => (' ', &[' ', '\t'][..]),
    };
    let is_end = |c: char| c == '\n' || c == separator || padding.contains(&c);
    let skip_padding = |text| str::trim_start_matches(text, padding);
    let (mut tabbed, mut rest, mut joined_lines) =
        (String::with_capacity(text.len()), skip_padding(text), 0);
    while !rest.is_empty() {
        let length = quoted_length(rest, separator, is_end).or_else(|| rest.find(is_end));
        let (cell, after) = rest.split_at(length.unwrap_or(rest.len()));
        joined_lines += cell.matches('\n').count();
        tabbed.extend(cell.chars().map(|c| if matches!(c, '\t' | '\n') { ' ' } else { c }));
        rest = skip_padding(after);
        if let Some(next_line) = rest.strip_prefix('\n') {
            tabbed.extend(std::iter::repeat_n('\n', 1 + std::mem::take(&mut joined_lines)));
            rest = skip_padding(next_line);
        } else if !rest.is_empty() {
            tabbed.push('\t');
            rest = rest.strip_prefix(separator).unwrap_or(rest);
        }
    }
    tabbed
}

/// Returns the length of the cell at the start of `text`, if it is properly quoted.
fn quoted_length(text: &str, separator: char, is_end: impl Fn(char) -> bool) -> Option<usize> {
    let mut rest = text.trim_start_matches(' ').strip_prefix('"')?;
    loop {
        let (inner, after) = rest.split_once('"')?;
        // R's `write.table` puts a backslash before a quote, and other programs double it.
        rest = match after.strip_prefix('"') {
            _ if inner.ends_with('\\') && separator.is_whitespace() => after,
            Some(after_pair) => after_pair,
            None => {
                return after.chars().next().is_none_or(is_end).then(|| text.len() - after.len());
            }
        };
    }
}
