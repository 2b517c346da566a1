//! Reads `recode.txt`, in which a site declares what the codes in its columns mean.
//!
//! Each line has a column's name and then replacements, as in `asthma 1=0 2=1 0=NA`.

use std::collections::BTreeMap;
use std::path::Path;

use super::cell::label_of;
use super::{TableError, TableErrorKind};

/// The label that replaces each declared one in a column. `None` is a missing value.
pub(super) type Replacements = BTreeMap<String, Option<String>>;

/// Returns the replacements of each column that `text` names.
pub(super) fn parse(path: &Path, text: &str) -> Result<BTreeMap<String, Replacements>, TableError> {
    let mut columns = BTreeMap::<_, Replacements>::new();
    for (line, text) in (1..).zip(text.lines().map(str::trim)) {
        if text.is_empty() || text.starts_with('#') {
            continue;
        }
        let malformed = || TableError::new(path, TableErrorKind::NotARecoding { line });
        let first_rule = text.find('=').and_then(|at| text[..at].rfind([' ', '\t']));
        let (name, rules) = text.split_at(first_rule.ok_or_else(malformed)?);
        let replacements = columns.entry(name.trim().to_owned()).or_default();
        for rule in rules.split_whitespace() {
            let (from, to) = rule.split_once('=').ok_or_else(malformed)?;
            let from = label_of(from.as_bytes()).ok_or_else(malformed)?;
            if replacements.insert(from, label_of(to.as_bytes())).is_some() {
                return Err(malformed());
            }
        }
    }
    Ok(columns)
}
