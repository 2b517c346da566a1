//! Formats tables and numbers for the HTML report.

use crate::export::p_value;

/// Renders a table. A heading that starts with `#` marks a numeric column. Cells are not escaped.
pub(super) fn table<const N: usize>(
    headings: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let row = |tag: &str, cells: [String; N]| {
        let cells = cells.iter().zip(headings).map(|(cell, heading)| {
            let class = if heading.starts_with('#') { r#" class="number""# } else { "" };
            format!("<{tag}{class}>{cell}</{tag}>")
        });
        format!("<tr>{}</tr>\n", cells.collect::<String>())
    };
    let head = row("th", headings.map(|heading| heading.trim_start_matches('#').into()));
    let body: String = rows.into_iter().map(|cells| row("td", cells)).collect();
    format!("<div class=\"table\"><table>\n{head}{body}</table></div>\n")
}

pub(super) fn note(markup: &str) -> String {
    format!("<p class=\"note\">{markup}</p>\n")
}

/// Formats an integer with commas between thousands.
pub(super) fn grouped(count: impl Into<u64>) -> String {
    let digits = count.into().to_string();
    let groups = digits.as_bytes().rchunks(3).rev().map(String::from_utf8_lossy);
    groups.collect::<Vec<_>>().join(",")
}

/// Formats a number to about three significant digits.
pub fn rounded(value: f64) -> String {
    let text = match value.abs().log10().floor() {
        _ if value == 0.0 => "0".into(),
        power @ -4.0..6.0 => format!("{value:.*}", (2.0 - power).max(0.0) as usize),
        _ => format!("{value:.2e}"),
    };
    text.replace('-', "−")
}

/// Formats a p-value in scientific notation, from its -log10.
pub(super) fn scientific_p(log10p: f64) -> String {
    let (mantissa, exponent) = match p_value(log10p) {
        (9.95.., exponent) => (1.0, exponent.saturating_sub(1)),
        parts => parts,
    };
    format!("{mantissa:.1} × 10<sup>−{exponent}</sup>")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_are_formatted_for_readers() {
        assert_eq!([0u32, 999, 9_000_000].map(grouped), ["0", "999", "9,000,000"]);
        assert_eq!([-0.012345, 1234.4, 2e-7].map(rounded), ["−0.0123", "1234", "2.00e−7"]);
        assert_eq!(scientific_p(crate::summary::GENOME_WIDE_LOG10P), "5.0 × 10<sup>−8</sup>");
        assert_eq!(scientific_p(500.001), "1.0 × 10<sup>−500</sup>");
    }
}
