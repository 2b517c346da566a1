//! Rewrites a table with tabs between its cells, and with one line for each row.
//!
//! The `csv` crate does not serve here: it has no separator for a run of white space, and cannot
//! take both ways in which R escapes a quote.

/// Replaces each `separator` outside double quotes by a tab. A space stands for any run of white
/// space. Tabs and line breaks inside quotes become spaces, and each row keeps its line number.
///
/// R's `write.csv2` and spreadsheets use semicolons where numbers have a decimal comma, so in such a
/// table those commas become points.
pub(super) fn with_tabs(text: &str, separator: char) -> String {
    let separators = [separator, if separator == ' ' { '\t' } else { separator }];
    let is_end = |c: char| c == '\n' || separators.contains(&c);
    let skip_padding =
        |text| if separator == ' ' { str::trim_start_matches(text, separators) } else { text };
    let (mut tabbed, mut rest, mut joined_lines) =
        (String::with_capacity(text.len()), skip_padding(text), 0);
    while !rest.is_empty() {
        let length = quoted_length(rest, separator, is_end).or_else(|| rest.find(is_end));
        let (cell, after) = rest.split_at(length.unwrap_or(rest.len()));
        if separator == ';' && has_decimal_comma(cell) {
            tabbed.push_str(&cell.replace(',', "."));
        } else {
            joined_lines += cell.matches('\n').count();
            tabbed.extend(cell.chars().map(|c| if matches!(c, '\t' | '\n') { ' ' } else { c }));
        }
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

fn has_decimal_comma(cell: &str) -> bool {
    cell.contains(',') && cell.trim_matches([' ', '"']).replacen(',', ".", 1).parse::<f64>().is_ok()
}
