//! Reads `recode.txt`, in which a site declares what the codes in its columns mean.
//!
//! Each line has a column's name and then replacements, as in `asthma 1=0 2=1 0=NA`.

use std::collections::BTreeMap;
use std::path::Path;

use super::cell::label_of;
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

/// Parses the `text` of the file at `path`.
pub(super) fn parse(path: &Path, text: &str) -> Result<Recodings, TableError> {
    let (mut columns, mut lines) = (BTreeMap::<_, Replacements>::new(), BTreeMap::new());
    for (line, text) in (1..).zip(text.lines().map(str::trim)) {
        if text.is_empty() || text.starts_with('#') {
            continue;
        }
        let malformed = || TableError::new(path, TableErrorKind::NotARecoding { line });
        let first_rule = text.find('=').and_then(|at| text[..at].rfind([' ', '\t']));
        let (name, rules) = text.split_at(first_rule.ok_or_else(malformed)?);
        let replacements = columns.entry(name.trim().to_owned()).or_default();
        lines.entry(name.trim().to_owned()).or_insert(line);
        for rule in rules.split_whitespace() {
            let (from, to) = rule.split_once('=').ok_or_else(malformed)?;
            let from = label_of(from.as_bytes()).ok_or_else(malformed)?;
            let to = label_of(to.as_bytes());
            if replacements.insert(from, to.clone()).is_some_and(|earlier| earlier != to) {
                return Err(malformed());
            }
        }
    }
    Ok(Recodings { columns, lines, has_open_end: !text.ends_with(char::is_whitespace) })
}
