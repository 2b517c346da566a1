//! Reads `recode.txt`, in which a site declares what the codes in its columns mean.
//!
//! Each line has a column's name and then replacements, as in `asthma 1=0 2=1 0=NA`. A label
//! that has a space, a comma, a semicolon or an equals sign is in double quotes.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use super::cell::{code_of, is_fraction, label_of, lost_labels, number};
use super::decimal_mark::with_point;
use super::dictionary::Levels;
use super::file::unquoted;
use super::{TableError, TableErrorKind};

/// The quotes that people put round a code, besides the double ones that the file takes.
const OTHER_QUOTES: &str = "'`´‘’‚“”„«»";
/// What else they put round one.
const BRACKETS: &str = " ()[]{}";
/// What word processors and printed codebooks have for a minus sign.
const DASHES: [char; 4] = ['−', '–', '—', '‑'];
/// What people write between the ends of a range.
const RANGE_MARKS: [&str; 5] = ["-", "–", ":", "..", "/"];

/// The label that replaces each declared one in a column. `None` is a missing value.
pub(crate) type Replacements = BTreeMap<String, Option<String>>;

/// What a `recode.txt` declares.
#[derive(Default)]
pub(crate) struct Recodings {
    /// The replacements of each column that the file names.
    pub columns: BTreeMap<String, Replacements>,
    /// Each of those columns' codes, as the file spells them.
    pub spellings: BTreeMap<String, BTreeSet<String>>,
    /// The columns with `NA=NA`, which could mean that `NA` is missing or that it is true.
    pub unclear: BTreeSet<String>,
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

/// Returns what replaces a `cell`. A rule in the cell's own spelling outranks one for the same number.
pub(super) fn replacement<'a>(rules: &'a Replacements, cell: &[u8]) -> Option<&'a Option<String>> {
    str::from_utf8(cell).ok().and_then(|cell| rules.get(cell)).or_else(|| rules.get(&code_of(cell)))
}

/// Returns whether somebody who writes `code` may mean `cell`: in other quotes, dashes or case, or as one
/// of a list such as `6,7`, a range such as `97-99` or a bound such as `<0`. No replacement reads it so.
pub(super) fn may_stand_for(code: &str, cell: &str) -> bool {
    let value = number(cell.as_bytes());
    let bound = |text: &str| text.trim().replace(DASHES, "-").parse::<f64>().ok();
    let is_enclosing = |c| OTHER_QUOTES.contains(c) || BRACKETS.contains(c);
    let parts = code.split([',', ';', '|']).map(|it| it.trim_matches(is_enclosing));
    // The letters of `N/A` are no alternatives.
    let alternatives = code.split('/').filter(|it| it.len() > 1 || bound(it).is_some());
    let folded =
        |text: &str| text.to_lowercase().replace(['’', '‘', '´', '`'], "'").replace(DASHES, "-");
    let ends = |part: &str| {
        let at_most = || Some((f64::MIN, bound(part.strip_prefix("<=")?)?));
        let at_least =
            || Some((bound(part.strip_prefix(">=").or(part.strip_suffix('+'))?)?, f64::MAX));
        let below = || Some((f64::MIN, bound(part.strip_prefix('<')?)?.next_down()));
        let above = || Some((bound(part.strip_prefix('>')?)?.next_up(), f64::MAX));
        let mut marks = RANGE_MARKS.into_iter().flat_map(|mark| part.match_indices(mark));
        let range =
            marks.find_map(|(at, mark)| bound(&part[..at]).zip(bound(&part[at + mark.len()..])));
        range
            .or_else(below)
            .or_else(above)
            .or_else(at_most)
            .or_else(at_least)
            .or_else(|| bound(part).zip(bound(part)))
    };
    parts.chain(alternatives).any(|part| match ends(part).zip(value) {
        // A fraction that was stored in single precision is written with a tail, as 99.900002 is.
        Some(((one, other), value)) if one == other && one.fract() != 0.0 => {
            one as f32 == value as f32
        }
        Some(((one, other), value)) => one.min(other) <= value && value <= one.max(other),
        None => folded(part) == folded(cell),
    })
}

/// Returns whether a new `label` has quotes that the file takes as part of it, is `NA` in brackets or after
/// an arrow, or is a number with a dash for its sign.
pub(super) fn is_miswritten(label: &str) -> bool {
    let is_quote = |c| OTHER_QUOTES.contains(c);
    label.strip_prefix(is_quote).is_some_and(|rest| rest.ends_with(is_quote))
        || label != "NA" && label.trim_matches(|c| c == '>' || BRACKETS.contains(c)) == "NA"
        || label.strip_prefix(DASHES).is_some_and(|rest| rest.parse::<f64>().is_ok())
}

/// Makes one column's replacements from its `rules`, each with the number of its line. It fails with the
/// line that gives a code a second meaning. A label keeps its spelling if the rules or the dictionary's
/// `levels` tell it from the usual reading.
fn replacements(
    rules: &[(usize, [&str; 2])],
    levels: Option<&Levels>,
) -> Result<Replacements, usize> {
    let lost = lost_labels(&Vec::from_iter(rules.iter().map(|&(_, [from, _])| from)));
    let targets = rules.iter().map(|&(_, [_, to])| to);
    let distinct = lost_labels(&Vec::from_iter(targets.filter(|to| is_fraction(to))));
    let mut replacements = Replacements::new();
    for &(line, [from, to]) in rules {
        let is_verbatim = from == to && (lost.contains(from) || is_fraction(from))
            || distinct.contains(to)
            || levels.is_some_and(|levels| levels.verbatim.contains(to));
        let to = if is_verbatim { Some(to.into()) } else { label_of(to.as_bytes()) };
        if replacements.insert(from.into(), to.clone()).is_some_and(|earlier| earlier != to) {
            return Err(line);
        }
    }
    for (from, to) in replacements.clone() {
        replacements.entry(code_of(with_point(&from).unwrap_or(from).as_bytes())).or_insert(to);
    }
    Ok(replacements)
}

/// Parses the `text` of the file at `path`, given each column's `levels` in the dictionary.
pub(super) fn parse<'a>(
    path: &Path,
    text: &str,
    levels: impl Fn(&str) -> Option<&'a Levels>,
) -> Result<Recodings, TableError> {
    let malformed = |line| TableError::new(path, TableErrorKind::NotARecoding { line });
    let mut columns = BTreeMap::<_, Vec<_>>::new();
    for (line, text) in (1..).zip(text.lines().map(str::trim)) {
        if text.is_empty() || text.starts_with('#') {
            continue;
        }
        let first_rule = words(text).find(|word| word.contains('=')).and_then(|it| text.find(it));
        let (name, rules) =
            text.split_at(first_rule.filter(|&at| at > 0).ok_or_else(|| malformed(line))?);
        for rule in words(rules) {
            let sides = sides(rule).ok_or_else(|| malformed(line))?;
            columns.entry(unquoted(name.trim())).or_default().push((line, sides));
        }
    }
    let has_open_end = !text.ends_with(char::is_whitespace);
    let mut recodings = Recodings { has_open_end, ..Recodings::default() };
    for (name, rules) in columns {
        recodings
            .columns
            .insert(name.into(), replacements(&rules, levels(name)).map_err(malformed)?);
        recodings.spellings.insert(name.into(), rules.iter().map(|it| it.1[0].into()).collect());
        recodings.lines.insert(name.into(), rules[0].0);
        if rules.iter().any(|(_, sides)| *sides == ["NA"; 2]) {
            recodings.unclear.insert(name.into());
        }
    }
    Ok(recodings)
}
