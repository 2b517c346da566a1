//! Parses a cell of a phenotype file as a number or a label.

use std::collections::{BTreeMap, BTreeSet};

use unicode_normalization::UnicodeNormalization;

/// The largest absolute value of a number. Larger ones could overflow the range of a secure sum,
/// and are not real measurements.
pub(crate) const MAX_ABS_VALUE: f64 = 1e60;

/// Returns the cell without padding, or the quotes that R and spreadsheets add. R's `format` pads
/// inside the quotes.
pub(super) fn unquoted(cell: &[u8]) -> &[u8] {
    match cell.trim_ascii() {
        [b'"', inner @ .., b'"'] => inner.trim_ascii(),
        trimmed => trimmed,
    }
}

/// Returns whether the cell is what R, pandas, a spreadsheet, a database, SPSS, SAS or Stata writes
/// for a missing value.
pub(super) fn is_missing(cell: &[u8]) -> bool {
    const WORDS: [&str; 10] = ["", ".", "NA", "na", "NaT", "<NA>", "\\N", "#N/A", "#NULL!", "._"];
    const WORDS_IN_ANY_CASE: [&str; 3] = ["NaN", "N/A", "NULL"];
    WORDS.iter().any(|word| word.as_bytes() == cell)
        || WORDS_IN_ANY_CASE.iter().any(|word| word.as_bytes().eq_ignore_ascii_case(cell))
        || matches!(cell, [b'.', letter] if letter.is_ascii_alphabetic())
}

/// Returns the cell as `recode.txt` refers to it: as its label, or as the word for a missing value.
pub(super) fn code_of(cell: &[u8]) -> String {
    label_of(cell).unwrap_or_else(|| String::from_utf8_lossy(cell).into())
}

/// Returns the cell as a label, or `None` if it is missing. Numbers get one spelling, so that one
/// site's 1.0 matches another's 1, and -0.0 matches 0. So do accents, which Unicode can write in two ways.
pub(crate) fn label_of(cell: &[u8]) -> Option<String> {
    let cell = cell.trim_ascii();
    match number(cell) {
        Some(value) if value.is_nan() => None,
        Some(value) if value.abs() < 1e15 => Some((value + 0.0).to_string()),
        _ if cell.is_ascii() => Some(String::from_utf8_lossy(cell).into()),
        _ => Some(String::from_utf8_lossy(cell).nfc().collect()),
    }
}

/// Returns whether the text is a number that is not whole.
pub(super) fn is_fraction(text: &str) -> bool {
    number(text.as_bytes()).is_some_and(|value| value.fract().abs() > 0.0)
}

/// Returns those of the declared `labels` that [`label_of`] would lose, as missing values or as two
/// spellings of one number. `NA` is not among them, since declarations use it for a missing value.
pub(super) fn lost_labels<'a>(labels: &[&'a str]) -> BTreeSet<&'a str> {
    let mut spellings = BTreeMap::<_, BTreeSet<_>>::new();
    for &label in labels.iter().filter(|label| !matches!(**label, "" | "NA")) {
        spellings.entry(label_of(label.as_bytes())).or_default().insert(label);
    }
    spellings.retain(|label, all| label.is_none() || all.len() > 1);
    spellings.into_values().flatten().collect()
}

/// Returns the cell's number, NaN if it is missing, or `None` if it is not a number in range. The
/// logical values of R and pandas are 0 and 1.
pub(crate) fn number(cell: &[u8]) -> Option<f64> {
    short_decimal(cell).or_else(|| match cell {
        _ if is_missing(cell) => Some(f64::NAN),
        _ if cell.eq_ignore_ascii_case(b"false") => Some(0.0),
        _ if cell.eq_ignore_ascii_case(b"true") => Some(1.0),
        _ => str::from_utf8(cell).ok()?.parse().ok().filter(|it: &f64| it.abs() <= MAX_ABS_VALUE),
    })
}

/// Parses a plain decimal of at most 15 characters, as most cells are (Clinger's fast path). Both
/// operands of the division are exact, so the result is correctly rounded.
fn short_decimal(cell: &[u8]) -> Option<f64> {
    let (sign, text) = cell.strip_prefix(b"-").map_or((1.0, cell), |text| (-1.0, text));
    if text.len() > 15 || !text.last()?.is_ascii_digit() {
        return None;
    }
    let (mut digits, mut divisor) = (0i64, 0i64);
    for &byte in text {
        match byte {
            b'0'..=b'9' => (digits, divisor) = (10 * digits + i64::from(byte - b'0'), 10 * divisor),
            b'.' if divisor == 0 => divisor = 1,
            _ => return None,
        }
    }
    Some(sign * digits as f64 / divisor.max(1) as f64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_decimals_are_read_as_any_other_number() {
        for text in [
            "0",
            "-0",
            "-.5",
            "0.3",
            "-0.0042712",
            "999999999999999",
            "1.0000000000001",
            "1.2.3",
            "-",
            "5.",
        ] {
            let wanted = text.parse::<f64>().ok().map(f64::to_bits);
            assert_eq!(number(text.as_bytes()).map(f64::to_bits), wanted, "{text}");
        }
    }
}
