//! Turns a fit into the rows of its table.

use cofit_core::{Estimate, Expression, Method};
use cofit_protocol::Fit;
use cofit_protocol::analyst::ScanStatus;
use cofit_report::{p_text, real_text};

/// The columns of a fit's table.
pub(crate) const COLUMNS: [&str; 11] = [
    "TERM",
    "BETA",
    "SE",
    "Z",
    "LOG10P",
    "N",
    "N_CASES",
    "LOG_LIKELIHOOD",
    "P",
    "PARTIAL_R2",
    "AUC",
];
/// The columns that come before those in a study's table.
pub(crate) const NAME_COLUMNS: [&str; 3] = ["SCAN", "NAME", "TRAIT"];

/// One row's cells.
pub(crate) type Row = Vec<Option<String>>;

/// Returns a row for each term.
pub(super) fn rows(fit: &Fit) -> Vec<Row> {
    let row = |((term, estimate), unrounded): (&(String, _), &Option<Estimate>)| {
        let is_ranked = matches!(Expression::parse(term), Ok(Expression::Rint(_)));
        let linear = unrounded.filter(|it| it.method == Method::LeastSquares);
        let partial_r2 = linear.map(|it| it.chisq / (it.chisq + f64::from(fit.freedom)));
        let logistic = unrounded.filter(|_| is_ranked && linear.is_none() && !fit.is_cox);
        let auc = logistic.zip(fit.cohort.cases).map(|(it, cases)| {
            implied_auc(it.beta, f64::from(cases) / f64::from(fit.cohort.people))
        });
        let fractions = [partial_r2, auc].map(|it| it.map(|it| format!("{it:.6}")));
        [cells(term, *estimate, fit), fractions.into()].concat()
    };
    fit.terms.iter().zip(&fit.unrounded).map(row).collect()
}

/// Returns the AUC of a score of unit variance that is normal in cases and in controls, and has this log odds
/// ratio. It is Φ(βσ / √2), where the variance within each is what the distance βσ² of their means leaves.
fn implied_auc(beta: f64, case_share: f64) -> f64 {
    let spread = 4.0 * case_share * (1.0 - case_share) * beta * beta;
    let variance = 2.0 / (1.0 + (1.0 + spread).sqrt());
    0.5 * libm::erfc(-beta * variance.sqrt() / 2.0)
}

/// Returns the rows of a study's `scan`, which start with the [`NAME_COLUMNS`].
pub(super) fn named_rows(scan: &ScanStatus, fit: &Fit) -> impl Iterator<Item = Row> {
    let names = [Some(scan.id.to_string()), scan.name.clone(), Some(scan.phenotype.clone())];
    rows(fit).into_iter().map(move |row| [&names[..], &row].concat())
}

/// Returns a term's cells from `TERM` to `P`.
pub(super) fn cells(term: &str, estimate: Option<Estimate>, fit: &Fit) -> Row {
    vec![
        Some(term.into()),
        estimate.map(|it| real_text(it.beta)),
        estimate.map(|it| real_text(it.se)),
        estimate.map(|it| real_text(it.beta / it.se)),
        estimate.map(|it| real_text(it.log10p)),
        Some(fit.cohort.people.to_string()),
        fit.cohort.cases.map(|it| it.to_string()),
        fit.log_likelihood.map(real_text),
        estimate.map(|it| p_text(it.log10p)),
    ]
}
