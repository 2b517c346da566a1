//! Reads `recode.txt`, in which a site declares what the codes in its columns mean.
//!
//! Each line has a column's name and then replacements, as in `asthma 1=0 2=1 0=NA`. A label
//! that has a space, a comma, a semicolon or an equals sign is in double quotes.

use std::collections::BTreeMap;
use std::path::Path;

use super::cell::{code_of, label_of};
use super::file::unquoted;
use super::{TableError, TableErrorKind};

/// The label that replaces each declared one in a column. `None` is a missing value.
pub(crate) type Replacements = BTreeMap<String, Option<String>>;

/// What a `recode.txt` declares.
#[derive(Default)]
pub(crate) struct Recodings {
    /// The replacements of each column that the file names.
    pub columns: BTreeMap<String, Replacements>,
    /// The number of the first line for each of those columns.
    pub lines: BTreeMap<String, usize>,
    /// Whether the text stops right after its last character, as one that was cut there would.
    pub has_open_end: bool,
}

/// Splits `text` at each separator that is outside double quotes.
fn split_unquoted(text: &str, is_separator: fn(char) -> bool) -> impl Iterator<Item = &str> {
    let mut is_quoted = false;
    text.split(move |c: char| {
        is_quoted ^= c == '"';
        !is_quoted && is_separator(c)
    })
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    split_unquoted(text, char::is_whitespace).filter(|word| !word.is_empty())
}

/// Returns the two sides of a replacement. A comma or semicolon after one is refused, because
/// `-3=NA, -1=NA` would otherwise give people the label `NA,`.
fn sides(rule: &str) -> Option<[&str; 2]> {
    let [from, to] = Vec::from_iter(split_unquoted(rule, |c| c == '='))[..] else { return None };
    let is_one_label = split_unquoted(to, |c| c == ',' || c == ';').count() == 1;
    (!from.is_empty() && is_one_label).then(|| [from, to].map(unquoted))
}

/// Parses the `text` of the file at `path`.
pub(super) fn parse(path: &Path, text: &str) -> Result<Recodings, TableError> {
    let (mut columns, mut lines) = (BTreeMap::<_, Replacements>::new(), BTreeMap::new());
    for (line, text) in (1..).zip(text.lines().map(str::trim)) {
        if text.is_empty() || text.starts_with('#') {
            continue;
        }
        let malformed = || TableError::new(path, TableErrorKind::NotARecoding { line });
        let first_rule = words(text).find(|word| word.contains('=')).and_then(|it| text.find(it));
        let (name, rules) = text.split_at(first_rule.filter(|&at| at > 0).ok_or_else(malformed)?);
        let name = unquoted(name.trim());
        let replacements = columns.entry(name.to_owned()).or_default();
        lines.entry(name.to_owned()).or_insert(line);
        for rule in words(rules) {
            let [from, to] = sides(rule).ok_or_else(malformed)?;
            let (from, to) = (code_of(from.as_bytes()), label_of(to.as_bytes()));
            if replacements.insert(from, to.clone()).is_some_and(|earlier| earlier != to) {
                return Err(malformed());
            }
        }
    }
    Ok(Recodings { columns, lines, has_open_end: !text.ends_with(char::is_whitespace) })
}
