//! The page that shows a study's tables, and links to each scan's own report.

use cofit_report::{Page, rounded};

use super::table::{Row, Table};
use super::{FIGURES, Tables};

/// The most rows that the page shows of one table.
const MAX_ROWS: usize = 2000;
/// The most characters of a cell.
const MAX_CELL_LENGTH: usize = 200;

/// Starts the page of the named study.
pub(super) fn titled(study: &str) -> Page {
    Page::new(&format!("Study {study}"))
}

/// Returns the whole page. `thresholds` says what was sought, and `problems` what the report lacks.
pub(super) fn page(study: &str, tables: &Tables, thresholds: &str, problems: &[String]) -> Page {
    let mut page = titled(study);
    if !problems.is_empty() {
        page.warning("This report is not whole. The end of the page says what it lacks.");
    }
    page.note(&format!("{thresholds} The files beside this page have all columns and digits."));
    let traits = ["NAME", "MODEL", "#N", "#N_CASES", "#N_ESTIMATES", "#LAMBDA", "#N_LOCI", "NOTES"];
    add(&mut page, "Traits", traits, &tables.traits, |_| true);
    let drawn = tables.traits.rows.iter().filter(|it| it.contains_key("N_LOCI"));
    page.links(drawn.map(|it| (it["NAME"].clone(), format!("{FIGURES}/{}.html", it["NAME"]))));
    let loci = ["NAME", "ID", "CHROM", "#POS", "ALT", "#ALT_FREQ", "#BETA", "#SE", "#P", "GENE"];
    add(&mut page, "Loci", loci, &tables.loci, |_| true);
    let signals = ["NAME", "#LOCUS", "ID", "#BETA_COND", "#P_COND", "CREDIBLE_SET", "FLAGS"];
    add(&mut page, "Signals", signals, &tables.signals, |_| true);
    let genes = ["NAME", "GENE", "#N_UNITS", "BEST_MASK", "#LOG10P_GENE"];
    add(&mut page, "Significant genes", genes, &tables.genes, |_| true);
    let pairs = ["NAME_1", "LEAD_1", "NAME_2", "LEAD_2", "#PP_H4", "FLAGS_1", "FLAGS_2"];
    add(&mut page, "Signals that are probably shared", pairs, &tables.coloc, |row| {
        let probability = row.get("PP_H4").and_then(|it| it.parse::<f64>().ok());
        probability.is_some_and(|it| it > crate::scan::coloc::MIN_SHARED_PROBABILITY)
    });
    add(&mut page, "Fits", ["NAME", "TERM", "#BETA", "#SE", "#P", "#N"], &tables.fits, |_| true);
    if !problems.is_empty() {
        page.heading("What this report lacks");
        problems.iter().for_each(|problem| page.warning(problem));
    }
    page
}

/// Adds a section with some `columns` of a table. Those with numbers start with `#`.
fn add<const N: usize>(
    page: &mut Page,
    heading: &str,
    columns: [&str; N],
    table: &Table,
    is_shown: impl Fn(&Row) -> bool,
) {
    if table.is_unused() {
        return;
    }
    page.heading(heading);
    let rows = Vec::from_iter(table.rows.iter().filter(|row| is_shown(row)));
    let cells = |row: &&Row| {
        columns.map(|column| match (row.get(column.trim_start_matches('#')), column) {
            (None, _) => String::new(),
            (Some(cell), column) if column.starts_with('#') => short_number(cell),
            (Some(cell), _) => short_text(cell),
        })
    };
    match rows.len() {
        0 => return page.note("There are none."),
        1..=MAX_ROWS => {}
        all => page.note(&format!("These are the first {MAX_ROWS} of {all}.")),
    }
    page.table(columns, rows.iter().take(MAX_ROWS).map(cells));
}

/// Rounds a number that has a fraction. A p-value's exponent may be beyond those of floating point.
fn short_number(cell: &str) -> String {
    let (digits, exponent) = cell.split_at(cell.find('e').unwrap_or(cell.len()));
    let value = digits.parse().ok().filter(|_| digits.contains('.'));
    value.map_or(cell.into(), |value| rounded(value) + exponent)
}

/// Lets a list wrap, and cuts a long one.
fn short_text(cell: &str) -> String {
    let end = if cell.chars().count() > MAX_CELL_LENGTH { "…" } else { "" };
    format!("{cell:.MAX_CELL_LENGTH$}{end}").replace(", ", ",").replace(',', ", ")
}
